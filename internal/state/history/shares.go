package history

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/budget"
)

// minShareDivisor sets the part of Limits.PinCount that a restricted user gets even if nothing is free.
const minShareDivisor = 64

// checkShare returns an error unless user may request another version. It owns no more pins than remain free, so that it evicts none.
// Their bytes refuse nothing: they follow from the writes of all users, and a new pin retains none. selectVictim divides them.
func (s *pinSet) checkShare(user uint32, now time.Duration, maxCount int) error {
	ownedCount, totalCount := 0, 0
	for index := range *s {
		p := &(*s)[index]
		if p.requestedUntil > now {
			totalCount++
		}
		if p.owner == user && p.ownedUntil > now {
			ownedCount++
		}
	}
	if ownedCount >= max(maxCount/minShareDivisor, 1) && !budget.IsWithinShare(ownedCount+1, totalCount, maxCount) {
		return kv.Errorf(kv.CodeOverloaded, "user %d has pinned %d versions within %s, and %d of the member's %d pins are free",
			user, ownedCount, wire.PinDuration, maxCount-totalCount, maxCount)
	}
	return nil
}

// readerTotals has the bytes that pins retain, by their reader.
type readerTotals map[uint32]uint64

// findLargest returns zero if t is empty.
func (t readerTotals) findLargest() (largest uint32) {
	for _, reader := range slices.Sorted(maps.Keys(t)) {
		if _, exists := t[largest]; !exists || t[reader] > t[largest] {
			largest = reader
		}
	}
	return largest
}

// selectVictim returns the index of the least recently requested or renewed pin, so a pin that was adopted never displaces
// one of this member's readers. Past Limits.PinBytes, it spares this member's readers other than the one whose pins retain most,
// and likewise the readers of the adopted pins. If the former is a restricted user with half of the limit, it spares all other pins.
func (s *pinSet) selectVictim(now time.Duration, limits Limits, oldest *windowEntry) int {
	isLocal := func(p *pin) bool { return p.hasReader && max(p.requestedUntil, p.releasedUntil) > now }
	isAdopted := func(p *pin) bool { return p.hasReader && max(p.keptUntil, p.sharedUntil) > now }
	localBytes, adoptedBytes := readerTotals{}, readerTotals{}
	s.visitRetainedBytes(oldest, func(p *pin, byteCount uint64) {
		if isLocal(p) {
			localBytes[p.reader] += byteCount
		} else if isAdopted(p) {
			adoptedBytes[p.reader] += byteCount
		}
	})
	localReader, adoptedReader := localBytes.findLargest(), adoptedBytes.findLargest()
	isCandidate := func(p *pin) bool {
		switch {
		case len(*s) > limits.PinCount:
			return true
		case isLocal(p):
			return p.reader == localReader
		case localReader != 0 && localBytes[localReader] > limits.PinBytes/2:
			return false
		default:
			return !isAdopted(p) || p.reader == adoptedReader
		}
	}
	compareAges := func(a, b *pin) int {
		return cmp.Or(cmp.Compare(max(a.requestedUntil, a.releasedUntil, now), max(b.requestedUntil, b.releasedUntil, now)),
			cmp.Compare(a.getExpiry(), b.getExpiry()))
	}
	victim := -1
	for index := range *s {
		if p := &(*s)[index]; isCandidate(p) && (victim < 0 || compareAges(p, &(*s)[victim]) < 0) {
			victim = index
		}
	}
	return victim
}
