package replicated

import (
	"bytes"
	"cmp"
	"strings"

	"github.com/RaduBerinde/btreemap"
	"github.com/zeebo/xxh3"

	"holloway.example/rootcast/internal/model/wire"
)

const (
	// archiveOverheadBytes estimates the memory of an ArchiveRecord besides its key and value.
	archiveOverheadBytes = 192
	// evictionStepCount sets the part of its limit that an Archive evicts from one owner before it searches for the largest again.
	evictionStepCount = 256
)

// ArchiveRecord is an element of an Archive. Position orders the records of one owner.
type ArchiveRecord struct {
	Key             string
	Owner, Position uint64
	Value           []byte // immutable
}

// Code implements wire.Layout.
func (r *ArchiveRecord) Code(c *wire.Codec) {
	c.String(&r.Key)
	c.Uint64(&r.Owner)
	c.Uint64(&r.Position)
	c.Bytes(&r.Value)
}

func (r *ArchiveRecord) measureBytes() uint64 {
	return uint64(archiveOverheadBytes + len(r.Key) + len(r.Value))
}

func (r *ArchiveRecord) computeChecksum() uint64 {
	return HashNumbers(xxh3.HashString(r.Key), r.Owner, r.Position, xxh3.Hash(r.Value))
}

func compareAges(a, b *ArchiveRecord) int {
	return cmp.Or(cmp.Compare(a.Owner, b.Owner), cmp.Compare(a.Position, b.Position), strings.Compare(a.Key, b.Key))
}

// ArchiveState is the replicated part of an Archive.
type ArchiveState struct {
	byKey    *btreemap.BTreeMap[string, *ArchiveRecord]
	checksum uint64
}

// FindValue returns the value of key, or nil.
func (s *ArchiveState) FindValue(key string) []byte {
	if _, record, isFound := s.byKey.Get(key); isFound {
		return record.Value
	}
	return nil
}

// GetChecksum returns the sum of the records' checksums, so zero if there are none.
func (s *ArchiveState) GetChecksum() uint64 { return s.checksum }

// ExportRecords emits each record with kind.
func (s *ArchiveState) ExportRecords(kind byte, emitRecord EmitFunc) {
	for _, record := range s.byKey.Ascend(btreemap.Min[string](), btreemap.Max[string]()) {
		emitRecord(kind, record)
	}
}

// Archive holds outcomes for retries, and evicts the oldest of the owner who has the most. So no owner shortens the time for which
// a smaller one's are kept. It has no horizon: its user must not conclude anything from the absence of a record.
type Archive struct {
	ArchiveState
	byAge      *btreemap.BTreeMap[*ArchiveRecord, struct{}]
	ownerBytes map[uint64]uint64
	totalBytes uint64
}

// NewArchive returns an empty archive.
func NewArchive() Archive {
	return Archive{
		ArchiveState: ArchiveState{byKey: btreemap.New[string, *ArchiveRecord](BTreeDegree, strings.Compare)},
		byAge:        btreemap.New[*ArchiveRecord, struct{}](BTreeDegree, compareAges), ownerBytes: map[uint64]uint64{},
	}
}

// CaptureState returns an immutable copy in constant time.
func (a *Archive) CaptureState() ArchiveState { return ArchiveState{a.byKey.Clone(), a.checksum} }

// GetTotalBytes returns the estimated memory of the records.
func (a *Archive) GetTotalBytes() uint64 { return a.totalBytes }

// PutRecord replaces the record of added.Key, and evicts nothing.
func (a *Archive) PutRecord(added *ArchiveRecord) {
	if _, old, isFound := a.byKey.Get(added.Key); isFound {
		a.removeRecord(old)
	}
	a.byKey.ReplaceOrInsert(added.Key, added)
	a.byAge.ReplaceOrInsert(added, struct{}{})
	a.ownerBytes[added.Owner] += added.measureBytes()
	a.totalBytes += added.measureBytes()
	a.checksum += added.computeChecksum()
}

// ImportRecord adds a record of ExportRecords. It does not retain body.
func (a *Archive) ImportRecord(codec *wire.Codec, body []byte) error {
	imported := new(ArchiveRecord)
	err := codec.Parse(bytes.Clone(body), imported)
	if err == nil {
		a.PutRecord(imported)
	}
	return err
}

func (a *Archive) removeRecord(old *ArchiveRecord) {
	a.byKey.Delete(old.Key)
	a.byAge.Delete(old)
	if a.ownerBytes[old.Owner] -= old.measureBytes(); a.ownerBytes[old.Owner] == 0 {
		delete(a.ownerBytes, old.Owner)
	}
	a.totalBytes -= old.measureBytes()
	a.checksum -= old.computeChecksum()
}

// removeOldest removes the oldest records of owner while isDue holds.
func (a *Archive) removeOldest(owner uint64, isDue func(oldest *ArchiveRecord) bool) {
	for oldest := a.findOldest(owner); oldest != nil && isDue(oldest); oldest = a.findOldest(owner) {
		a.removeRecord(oldest)
	}
}

// findOldest returns nil if owner has no record.
func (a *Archive) findOldest(owner uint64) *ArchiveRecord {
	for record := range a.byAge.Ascend(btreemap.GE(&ArchiveRecord{Owner: owner}), btreemap.Max[*ArchiveRecord]()) {
		if record.Owner == owner {
			return record
		}
		break
	}
	return nil
}

// RemoveUpTo removes the records whose Position is at most position.
func (a *Archive) RemoveUpTo(position uint64) {
	for owner := range a.ownerBytes {
		a.removeOldest(owner, func(oldest *ArchiveRecord) bool { return oldest.Position <= position })
	}
}

// EvictRecords brings the archive within limitBytes.
func (a *Archive) EvictRecords(limitBytes uint64) {
	for a.totalBytes > limitBytes {
		var largest, largestBytes uint64
		for owner, byteCount := range a.ownerBytes {
			if byteCount > largestBytes || byteCount == largestBytes && owner < largest {
				largest, largestBytes = owner, byteCount
			}
		}
		startBytes := a.totalBytes
		a.removeOldest(largest, func(*ArchiveRecord) bool { return startBytes-a.totalBytes <= limitBytes/evictionStepCount })
	}
}
