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

// selectVictim returns the index of the least recently requested or renewed pin, so a pin that was adopted never displaces
// one of this member's readers. Past Limits.PinBytes, it spares the readers other than the one whose pins retain most.
// It also spares the pins without a reader if that one has half of the limit.
func (s *pinSet) selectVictim(now time.Duration, limits Limits, oldest *windowEntry) int {
	hasReader := func(p *pin) bool { return p.hasReader && max(p.requestedUntil, p.releasedUntil) > now }
	isCandidate := func(*pin) bool { return true }
	readerBytes := map[uint32]uint64{}
	s.visitRetainedBytes(oldest, func(p *pin, byteCount uint64) {
		if hasReader(p) {
			readerBytes[p.reader] += byteCount
		}
	})
	if len(*s) <= limits.PinCount && len(readerBytes) > 0 {
		largest := slices.MaxFunc(slices.Sorted(maps.Keys(readerBytes)), func(a, b uint32) int { return cmp.Compare(readerBytes[a], readerBytes[b]) })
		isCandidate = func(p *pin) bool {
			if hasReader(p) {
				return p.reader == largest
			}
			return largest == 0 || readerBytes[largest] <= limits.PinBytes/2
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
