// Package dedup records the outcome of each commit, so that every retry gets the outcome of the first attempt.
package dedup

import (
	"encoding/binary"
	"hash/maphash"
	"math/bits"
	"slices"
	"sort"
	"time"

	"github.com/zeebo/xxh3"

	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/replicated"
)

// A segment is sealed at these sizes, or at an eighth of the table's limits if that is less.
const (
	maxSegmentRecords = 4096
	maxSegmentBytes   = 256 << 10
	MinSegmentCount   = 8
)

// RetentionTime is how long a record may use the scaled limits. It is what the unscaled ones last at 40,000 commits a second.
const RetentionTime = 52 * time.Second

// Limits bounds the records of a Table. Past either, the oldest are evicted.
type Limits struct{ RecordCount, RecordBytes uint64 }

// Attempt identifies a commit.
type Attempt struct {
	ID wire.CommitID
	// User is its wire.CommitBody.User, and BodyHash the result of HashBody.
	User     uint32
	BodyHash uint64
}

// HashBody returns a nonzero hash of body without the user that ends it, or zero below LevelAccounting.
// The hash has 56 bits, so that it takes at most 8 bytes of a record.
func HashBody(body []byte, user uint32, level replicated.Level) uint64 {
	if level.LacksBodyHashes() {
		return 0
	}
	if user != 0 {
		var encoded [binary.MaxVarintLen32]byte
		body = body[:len(body)-binary.PutUvarint(encoded[:], uint64(user))]
	}
	return xxh3.Hash(body)>>8 | 1
}

// commitRecord is the first attempt of a commit, and its outcome.
type commitRecord struct {
	Attempt
	reply wire.CommitReply
}

// matchesAttempt reports whether attempt repeats the recorded commit. A broker that the client's user owns forwards an attempt
// without a user, so user 0 matches every user, but only with the same body. Two restricted users never match.
func (r *commitRecord) matchesAttempt(attempt *Attempt) bool {
	isSameBody := r.BodyHash == attempt.BodyHash || r.BodyHash == 0
	return r.ID == attempt.ID && (r.User == attempt.User || (r.User == 0 || attempt.User == 0) && isSameBody)
}

// Code implements wire.Layout.
func (r *commitRecord) Code(c *wire.Codec) {
	c.Array(r.ID.Client[:])
	c.Uint64(&r.ID.Sequence)
	r.reply.Code(c)
	if c.HasTrailer(r.User != 0 || r.BodyHash != 0) {
		wire.Uint(c, &r.User)
	}
	if c.HasTrailer(r.BodyHash != 0) {
		c.Uint64(&r.BodyHash)
	}
}

// segment holds consecutive records, each preceded by its size. data only grows,
// so a copy of a segment is immutable.
type segment struct {
	data []byte
	// lastIndex is the log index of the last record, and lastTime its log time, or zero below LevelCapacity.
	lastIndex uint64
	lastTime  time.Duration
	// firstNumber is the number of the first record. Numbers are local to a process.
	firstNumber uint64
	count       uint64
	recordsHash uint64
	// firstPartNumber and partCount are those of the manifests' parts in Table.parts.
	firstPartNumber, partCount uint64
}

// Code implements wire.Layout, for the fields that cannot be derived.
func (s *segment) Code(c *wire.Codec) {
	c.Uint64(&s.lastIndex)
	c.Bytes(&s.data)
	c.OptionalLogTime(&s.lastTime)
}

func (s *segment) computeChecksum() uint64 {
	return replicated.HashNumbers(s.recordsHash+uint64(s.lastTime), s.lastIndex)
}

// State is the replicated part of a Table. A copy is immutable: sealed
// is appended to or replaced, and its elements never change.
type State struct {
	sealed []segment
	active segment
	// horizon is the log index of the last evicted record.
	horizon uint64
	// sealedChecksum is the sum of the sealed segments' checksums.
	sealedChecksum uint64
	// archived is set only in a copy.
	archived replicated.ArchiveState
}

// Table records the outcome of each commit, and evicts whole segments in log order.
//
// Invariant: every commit decided at a log index above horizon has a record.
type Table struct {
	State
	limits     Limits
	totalBytes uint64
	// These are set for each entry from LevelCapacity on. The scaled limits apply to the records within RetentionTime of logTime.
	logTime      time.Duration
	scaledLimits Limits
	// HasArchive is set for each entry from LevelIntegrity on. The archive shares the limit on bytes, of which it can keep half.
	HasArchive bool
	archive    replicated.Archive

	// These differ between members, and no result depends on them.
	seed  maphash.Seed
	index commitIndex
	// parts has, for each part of a manifest, a link with that manifest's offset. It has no heads before the first.
	parts commitIndex
	// newestPartRecords has, by group, the number in index of the newest record whose ID is a part's.
	newestPartRecords [partGroupSlotCount]uint64

	codec      wire.Codec
	record     commitRecord
	encoded    []byte
	cursors    []uint64 // reused by PrefetchChains
	partHashes []uint64 // reused by indexParts
}

// NewTable returns an empty table.
func NewTable(limits Limits) Table {
	return Table{
		State:  State{active: segment{firstNumber: 1, firstPartNumber: 1}},
		limits: limits, archive: replicated.NewArchive(), seed: maphash.MakeSeed(), index: newCommitIndex(1, minIndexSize), parts: newCommitIndex(1, 0),
	}
}

func (t *Table) hashID(id wire.CommitID) uint64 { return maphash.Comparable(t.seed, id) }

// FindReply returns the reply of the newest record that matches attempt.
func (t *Table) FindReply(attempt *Attempt) (wire.CommitReply, bool) {
	if attempt.ID.IsPart() && !t.mayHavePartRecord(attempt.ID.GetGroup()) {
		return wire.CommitReply{}, false
	}
	for number := range t.index.findCandidates(t.hashID(attempt.ID), t.index.firstNumber) {
		if record := t.readRecord(number); record.matchesAttempt(attempt) {
			return t.resolveReply(record), true
		}
	}
	return wire.CommitReply{}, false
}

// AddPrefetch adds the commit with body to those of the next PrefetchChains.
func (t *Table) AddPrefetch(body []byte) {
	// A wire.CommitBody starts with its ID.
	var id wire.CommitID
	id.Sequence, _, _ = replicated.SplitUvarint(body[copy(id.Client[:], body):])
	t.cursors = append(t.cursors, t.hashID(id))
}

// PrefetchChains reads the parts of the index that the commits of AddPrefetch will need. Each pass advances
// all chains by one link, so that their cache misses overlap. It has no other effect.
func (t *Table) PrefetchChains() {
	cursors := t.cursors
	t.cursors = cursors[:0]
	for index, hash := range cursors {
		cursors[index] = t.index.findNewest(hash)
	}
	for len(cursors) > 0 {
		cursors = slices.DeleteFunc(cursors, func(number uint64) bool { return number == 0 })
		for index, number := range cursors {
			cursors[index] = t.index.findOlder(number)
		}
	}
}

func (t *Table) readRecord(number uint64) *commitRecord {
	return t.parseRecord(t.findSegment(number, func(s *segment) uint64 { return s.firstNumber }), t.index.locateLink(number).getOffset())
}

// findSegment returns the last segment whose first number is at most number.
func (t *Table) findSegment(number uint64, getFirstNumber func(*segment) uint64) *segment {
	if number >= getFirstNumber(&t.active) {
		return &t.active
	}
	return &t.sealed[sort.Search(len(t.sealed), func(index int) bool { return getFirstNumber(&t.sealed[index]) > number })-1]
}

func (t *Table) parseRecord(holder *segment, offset uint32) *commitRecord {
	encoded, _, _ := replicated.SplitSized(holder.data[offset:])
	record := new(commitRecord)
	if err := t.codec.Parse(encoded, record); err != nil {
		panic("statemachine: a deduplication record changed in memory")
	}
	return record
}

// RecordReply records the outcome of the commit that was decided at logIndex.
func (t *Table) RecordReply(attempt Attempt, reply wire.CommitReply, logIndex uint64) {
	if t.active.count > min(maxSegmentRecords-1, t.limits.RecordCount/MinSegmentCount) ||
		uint64(len(t.active.data)) > min(maxSegmentBytes, t.limits.RecordBytes/MinSegmentCount) {
		t.sealSegment()
	}
	t.record = commitRecord{attempt, reply}
	t.encoded = t.codec.Append(t.encoded[:0], &t.record)
	t.archiveReply(logIndex)
	t.evictSegments(uint64(len(t.encoded)))
	t.appendRecord(&t.record, t.encoded)
	if maxBytes := t.scaledLimits.RecordBytes; t.archive.GetTotalBytes() > maxBytes/2 {
		t.archive.EvictRecords(maxBytes - min(t.totalBytes, maxBytes/2))
	}
	t.active.lastIndex, t.active.lastTime = logIndex, t.logTime
}

func (t *Table) appendRecord(record *commitRecord, encoded []byte) {
	if headCount := len(t.index.heads); headCount <= maxRebuiltRecords && t.index.countRecords() == uint64(headCount) {
		t.growIndex()
	}
	offset := len(t.active.data)
	if record.ID.IsPart() {
		t.newestPartRecords[record.ID.GetGroup()%partGroupSlotCount] = t.index.nextNumber
	}
	t.index.addRecord(t.hashID(record.ID), offset)
	if record.BodyHash == manifestBodyHash {
		t.indexParts(record, offset)
	}
	t.active.data = replicated.AppendSized(t.active.data, encoded)
	t.active.count++
	t.active.recordsHash = xxh3.HashSeed(encoded, t.active.recordsHash)
	t.totalBytes += uint64(len(t.active.data) - offset)
}

func (t *Table) growIndex() {
	headCount := maxRebuiltRecords
	if len(t.index.heads) == maxRebuiltRecords {
		headCount = max(2*maxRebuiltRecords, headsPerRecord<<bits.Len64(t.limits.RecordCount-1))
	}
	grown := newCommitIndex(t.index.firstNumber, headCount)
	for number := t.index.firstNumber; number < t.index.nextNumber; number++ {
		grown.addRecord(t.hashID(t.readRecord(number).ID), int(t.index.locateLink(number).getOffset()))
	}
	t.index = grown
}

func (t *Table) sealSegment() {
	t.sealed = append(t.sealed, t.active)
	t.sealedChecksum += t.active.computeChecksum()
	size := min(len(t.active.data), maxSegmentBytes)
	t.active = segment{firstNumber: t.index.nextNumber, firstPartNumber: t.parts.nextNumber, data: make([]byte, 0, size+size/16)}
}

// evictSegments makes room for a record of addedBytes.
func (t *Table) evictSegments(addedBytes uint64) {
	evictedCount := 0
	for ; evictedCount < len(t.sealed); evictedCount++ {
		oldest, maxCount, maxBytes := &t.sealed[evictedCount], t.limits.RecordCount, t.limits.RecordBytes
		if oldest.lastTime != 0 && t.logTime-oldest.lastTime < RetentionTime {
			maxCount, maxBytes = t.scaledLimits.RecordCount, t.scaledLimits.RecordBytes
		}
		if t.index.countRecords() < maxCount && t.parts.countRecords() < maxPartCount && t.totalBytes+min(t.archive.GetTotalBytes(), maxBytes/2)+addedBytes <= maxBytes {
			break
		}
		t.sealedChecksum -= oldest.computeChecksum()
		t.totalBytes -= uint64(len(oldest.data)) + oldest.partCount*partLinkBytes
		t.parts.removeOldest(oldest.partCount)
		t.index.removeOldest(oldest.count)
		t.horizon = oldest.lastIndex
		t.archive.RemoveUpTo(t.horizon - 1) // The next segment may start within that entry.
	}
	if evictedCount > 0 {
		// Reslicing would keep the evicted data reachable.
		t.sealed = slices.Clone(t.sealed[evictedCount:])
	}
}

// SetRecordBytes replaces Limits.RecordBytes. The next record evicts those beyond it.
func (t *Table) SetRecordBytes(maxBytes uint64) { t.limits.RecordBytes = maxBytes }

// ScaleLimits sets the log time of the next records, and the limits for the records within RetentionTime of it.
func (t *Table) ScaleLimits(logTime time.Duration, scaled Limits) {
	t.logTime, t.scaledLimits = logTime, scaled
}

// Usage describes the size of a Table. RecordBytes counts against its Limits, and IndexBytes does not.
type Usage struct{ RecordCount, PartCount, RecordBytes, IndexBytes uint64 }

// GetUsage takes constant time.
func (t *Table) GetUsage() Usage {
	return Usage{t.index.countRecords(), t.parts.countRecords(), t.totalBytes + t.archive.GetTotalBytes(), uint64(4*len(t.index.heads) + 8*linksPerPage*len(t.index.pages))}
}
