package statemachine

import (
	"fmt"
	"hash/maphash"
	"math/bits"
	"slices"
	"sort"
	"time"
	"unsafe"

	"github.com/zeebo/xxh3"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/prefetch"
	"holloway.example/rootcast/internal/state/replicated"
)

// A segment is sealed at these sizes, or at an eighth of the table's limits if that is less.
const (
	maxSegmentRecords = 4096
	maxSegmentBytes   = 256 << 10
	minSegmentCount   = 8
)

// deduplicationTime is how long a record may use the scaled limits. It is what the unscaled ones last at 40,000 commits a second.
const deduplicationTime = 52 * time.Second

// maxPrefetchedChains keeps the prefetched part of the index within a processor's first cache and its TLB.
const maxPrefetchedChains = 32

// batchPrefetchBytes is how far prefetchChains loads a batch ahead of its parsing. Another core wrote it.
const batchPrefetchBytes = 2 << 10

type commitRecord struct {
	id    wire.CommitID
	reply wire.CommitReply
	// user is the wire.CommitBody.User of the first attempt.
	user uint32
	// bodyHash is that of hashCommitBody, or zero below LevelAccounting.
	bodyHash uint64
}

// matchesAttempt reports whether attempt repeats the recorded commit. A broker that the client's user owns forwards an attempt
// without a user, so user 0 matches every user, but only with the same body. Two restricted users never match.
func (r *commitRecord) matchesAttempt(attempt *commitRecord) bool {
	isSameBody := r.bodyHash == attempt.bodyHash || r.bodyHash == 0
	return r.id == attempt.id && (r.user == attempt.user || (r.user == 0 || attempt.user == 0) && isSameBody)
}

// Code implements wire.Layout.
func (r *commitRecord) Code(c *wire.Codec) {
	c.Array(r.id.Client[:])
	c.Uint64(&r.id.Sequence)
	r.reply.Code(c)
	if c.HasTrailer(r.user != 0 || r.bodyHash != 0) {
		wire.Uint(c, &r.user)
	}
	if c.HasTrailer(r.bodyHash != 0) {
		c.Uint64(&r.bodyHash)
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
	// firstPartNumber and partCount are those of the manifests' parts in commitTable.parts.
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

// commitLog is the replicated part of a commitTable. A copy is immutable: sealed
// is appended to or replaced, and its elements never change.
type commitLog struct {
	sealed []segment
	active segment
	// horizon is the log index of the last evicted record.
	horizon uint64
	// sealedChecksum is the sum of the sealed segments' checksums.
	sealedChecksum uint64
}

// commitTable records the outcome of each commit, and evicts whole segments in log order.
//
// Invariant: every commit decided at a log index above horizon has a record.
type commitTable struct {
	commitLog
	limits     Limits
	totalBytes uint64
	// These are set for each entry from LevelCapacity on. The scaled limits apply to the records within deduplicationTime of logTime.
	logTime                  time.Duration
	scaledCount, scaledBytes uint64
	// lastPartIndex is at least the log index of every record whose ID is a part's. It only spares lookups, so it may differ between members.
	lastPartIndex uint64

	seed  maphash.Seed
	index commitIndex
	// parts has, for each part of a manifest, a link with that manifest's offset. It has no heads before the first.
	parts commitIndex

	codec   wire.Codec
	record  commitRecord
	encoded []byte
	cursors []uint64 // reused by prefetchChains
}

func newCommitTable(limits Limits) commitTable {
	return commitTable{
		commitLog: commitLog{active: segment{firstNumber: 1, firstPartNumber: 1}},
		limits:    limits, seed: maphash.MakeSeed(), index: newCommitIndex(1, minIndexSize), parts: newCommitIndex(1, 0),
	}
}

func (t *commitTable) hashID(id wire.CommitID) uint64 { return maphash.Comparable(t.seed, id) }

// findReply returns the reply of the newest record that matches attempt.
func (t *commitTable) findReply(attempt *commitRecord) (wire.CommitReply, bool) {
	for number := range t.index.findCandidates(t.hashID(attempt.id)) {
		if record := t.readRecord(number); record.matchesAttempt(attempt) {
			return record.reply, true
		}
	}
	return wire.CommitReply{}, false
}

// prefetchChains reads the parts of the index that the first maxPrefetchedChains commits in batch will need. Each pass advances
// all chains by one link, so that their cache misses overlap. It has no other effect.
func (t *commitTable) prefetchChains(batch []byte) {
	cursors := t.cursors[:0]
	for next, rest, ok := splitCommand(batch); ok && len(cursors) < maxPrefetchedChains; next, rest, ok = splitCommand(rest) {
		prefetch.Range(unsafe.SliceData(next.body), batchPrefetchBytes, min(len(next.body), batchPrefetchBytes))
		// A wire.CommitBody starts with its ID.
		var id wire.CommitID
		if next.kind == commandCommit {
			id.Sequence, _, _ = replicated.SplitUvarint(next.body[copy(id.Client[:], next.body):])
			cursors = append(cursors, t.hashID(id))
		}
	}
	t.cursors = cursors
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

func (t *commitTable) readRecord(number uint64) *commitRecord {
	return t.parseRecord(t.findSegment(number, func(s *segment) uint64 { return s.firstNumber }), t.index.locateLink(number).getOffset())
}

// findSegment returns the last segment whose first number is at most number.
func (t *commitTable) findSegment(number uint64, getFirstNumber func(*segment) uint64) *segment {
	if number >= getFirstNumber(&t.active) {
		return &t.active
	}
	return &t.sealed[sort.Search(len(t.sealed), func(index int) bool { return getFirstNumber(&t.sealed[index]) > number })-1]
}

func (t *commitTable) parseRecord(holder *segment, offset uint32) *commitRecord {
	encoded, _, _ := replicated.SplitSized(holder.data[offset:])
	record := new(commitRecord)
	if err := t.codec.Parse(encoded, record); err != nil {
		panic("statemachine: a deduplication record changed in memory")
	}
	return record
}

// recordReply records the outcome of the commit that was decided at logIndex.
func (t *commitTable) recordReply(record commitRecord, logIndex uint64) {
	if t.active.count > min(maxSegmentRecords-1, t.limits.CommitRecordCount/minSegmentCount) ||
		uint64(len(t.active.data)) > min(maxSegmentBytes, t.limits.CommitRecordBytes/minSegmentCount) {
		t.sealSegment()
	}
	t.record = record
	t.encoded = t.codec.Append(t.encoded[:0], &t.record)
	t.evictSegments(uint64(len(t.encoded)))
	t.appendRecord(&t.record, t.encoded)
	t.active.lastIndex, t.active.lastTime = logIndex, t.logTime
	if record.id.IsPart() {
		t.lastPartIndex = logIndex
	}
}

func (t *commitTable) appendRecord(record *commitRecord, encoded []byte) {
	if headCount := len(t.index.heads); headCount <= maxRebuiltRecords && t.index.countRecords() == uint64(headCount) {
		t.growIndex()
	}
	offset := len(t.active.data)
	t.index.addRecord(t.hashID(record.id), offset)
	if record.bodyHash == manifestBodyHash {
		t.indexParts(record, offset)
	}
	t.active.data = replicated.AppendSized(t.active.data, encoded)
	t.active.count++
	t.active.recordsHash = xxh3.HashSeed(encoded, t.active.recordsHash)
	t.totalBytes += uint64(len(t.active.data) - offset)
}

func (t *commitTable) growIndex() {
	headCount := maxRebuiltRecords
	if len(t.index.heads) == maxRebuiltRecords {
		headCount = max(2*maxRebuiltRecords, headsPerRecord<<bits.Len64(t.limits.CommitRecordCount-1))
	}
	grown := newCommitIndex(t.index.firstNumber, headCount)
	for number := t.index.firstNumber; number < t.index.nextNumber; number++ {
		grown.addRecord(t.hashID(t.readRecord(number).id), int(t.index.locateLink(number).getOffset()))
	}
	t.index = grown
}

func (t *commitTable) sealSegment() {
	t.sealed = append(t.sealed, t.active)
	t.sealedChecksum += t.active.computeChecksum()
	size := min(len(t.active.data), maxSegmentBytes)
	t.active = segment{firstNumber: t.index.nextNumber, firstPartNumber: t.parts.nextNumber, data: make([]byte, 0, size+size/16)}
}

// evictSegments makes room for a record of addedBytes.
func (t *commitTable) evictSegments(addedBytes uint64) {
	evictedCount := 0
	for ; evictedCount < len(t.sealed); evictedCount++ {
		oldest, maxCount, maxBytes := &t.sealed[evictedCount], t.limits.CommitRecordCount, t.limits.CommitRecordBytes
		if oldest.lastTime != 0 && t.logTime-oldest.lastTime < deduplicationTime {
			maxCount, maxBytes = t.scaledCount, t.scaledBytes
		}
		if t.index.countRecords() < maxCount && t.parts.countRecords() < maxPartCount && t.totalBytes+addedBytes <= maxBytes {
			break
		}
		t.sealedChecksum -= oldest.computeChecksum()
		t.totalBytes -= uint64(len(oldest.data)) + oldest.partCount*partLinkBytes
		t.parts.removeOldest(oldest.partCount)
		t.index.removeOldest(oldest.count)
		t.horizon = oldest.lastIndex
	}
	if evictedCount > 0 {
		// Reslicing would keep the evicted data reachable.
		t.sealed = slices.Clone(t.sealed[evictedCount:])
	}
}

// scaleCommitTable passes the table the log time and the limits for the next entry.
func (m *Machine) scaleCommitTable() {
	t := &m.commits
	t.logTime, t.scaledCount, t.scaledBytes = m.logTime, m.scaleLimit(m.limits.CommitRecordCount), m.scaleLimit(m.limits.CommitRecordBytes)
}

// commitAuthor describes a successful commit.
type commitAuthor struct {
	version uint64
	user    uint32
}

// listAuthors returns the recorded commits that succeeded, in order of version.
func (t *commitTable) listAuthors() (authors []commitAuthor) {
	for number := t.index.firstNumber; number < t.index.nextNumber; number++ {
		record := t.readRecord(number)
		if record.reply.Result == kv.CodeOK {
			authors = append(authors, commitAuthor{record.reply.Version, record.user})
		}
	}
	return authors
}

// importSegment makes an exported segment the active one.
func (t *commitTable) importSegment(imported *segment) error {
	if t.active.count > 0 {
		t.sealSegment()
	}
	for rest := imported.data; len(rest) > 0; {
		var encoded []byte
		encoded, rest, _ = replicated.SplitSized(rest)
		t.record = commitRecord{}
		if err := t.codec.Parse(encoded, &t.record); err != nil {
			return err
		}
		if len(t.active.data) > maxSegmentBytes {
			return fmt.Errorf("a record starts at offset %d of its segment, expected at most %d", len(t.active.data), maxSegmentBytes)
		}
		t.appendRecord(&t.record, encoded)
	}
	t.active.lastTime = imported.lastTime
	t.active.lastIndex, t.lastPartIndex = imported.lastIndex, max(t.lastPartIndex, imported.lastIndex)
	return nil
}
