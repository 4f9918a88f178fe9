package barrier

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/RaduBerinde/btreemap"
	"github.com/zeebo/xxh3"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/replicated"
)

const (
	// retainedRoundBytes estimates the memory of a RetainedRound apart from its name, ranks and values.
	retainedRoundBytes = 320
	// retainedChunkBytes keeps a checkpoint's record far below the largest.
	retainedChunkBytes = 4 << 20
)

// RetainedRound holds the values of an allgather's last round, from LevelIntegrity on. It ends once each rank has sent a receipt,
// at the barrier's next release, with a deletion of its prefix, or by EvictRetainedRounds. Its slices are immutable.
type RetainedRound struct {
	name           string
	version, owner uint64
	// RecallVersion is the last snapshot with the values after that of the release, or zero. RecallTime is its log time.
	RecallVersion uint64
	RecallTime    time.Duration
	// unreceived has a bit for each rank without a receipt.
	unreceived []byte
	// values has each rank's wire.Caller and sized value.
	values     []byte
	valuesHash uint64
}

// GatheredValue is the value of one rank.
type GatheredValue struct {
	Caller wire.Caller
	Data   []byte
}

// ListValues yields the values in rank order.
func (r *RetainedRound) ListValues() iter.Seq[GatheredValue] {
	return func(yield func(GatheredValue) bool) {
		for rest := r.values; len(rest) > 0; {
			var caller uint64
			var data []byte
			caller, rest, _ = replicated.SplitUvarint(rest)
			if data, rest, _ = replicated.SplitSized(rest); !yield(GatheredValue{wire.Caller(caller), data}) {
				return
			}
		}
	}
}

// MeasureKeys bounds the count and the size of the values as keys, in constant time.
func (r *RetainedRound) MeasureKeys() (keyCount, byteCount int) {
	keyCount = 8 * len(r.unreceived)
	return keyCount, keyCount*len(kv.FormatGatherKey(r.name, 0)) + len(r.values)
}

func (r *RetainedRound) measureBytes() uint64 {
	return uint64(retainedRoundBytes + len(r.name) + len(r.unreceived) + len(r.values))
}

func (r *RetainedRound) computeChecksum() uint64 {
	return replicated.HashNumbers(xxh3.HashString(r.name), r.version, r.owner, r.RecallVersion, uint64(r.RecallTime), xxh3.Hash(r.unreceived), r.valuesHash)
}

// retainedKey orders an owner's rounds by age.
type retainedKey struct{ owner, version uint64 }

func compareRetainedKeys(a, b retainedKey) int {
	return cmp.Or(cmp.Compare(a.owner, b.owner), cmp.Compare(a.version, b.version))
}

// retainedIndex is derived from State.retained.
type retainedIndex struct {
	names      *btreemap.BTreeMap[retainedKey, string]
	ownerBytes map[uint64]uint64
	totalBytes uint64
	// importedValues holds the chunks that the next records complete.
	importedValues []byte
}

func newRetainedIndex() retainedIndex {
	return retainedIndex{names: btreemap.New[retainedKey, string](replicated.BTreeDegree, compareRetainedKeys), ownerBytes: map[uint64]uint64{}}
}

// findOldest returns the name of the oldest round of owner, which has one.
func (x *retainedIndex) findOldest(owner uint64) (name string) {
	for _, name = range x.names.Ascend(btreemap.GE(retainedKey{owner: owner}), btreemap.Max[retainedKey]()) {
		break
	}
	return name
}

// GetRetainedBytes returns the memory of all retained rounds.
func (t *Table) GetRetainedBytes() uint64 { return t.retainedIndex.totalBytes }

// FindRetainedRound returns the round of name that was released at version.
func (s *State) FindRetainedRound(name string, version uint64) (RetainedRound, bool) {
	_, round, isFound := s.retained.Get(name)
	return round, isFound && round.version == version
}

// FindGatherOutcome returns what is recorded of the round of name that was released at version.
func (s *State) FindGatherOutcome(name string, version uint64) wire.GatherOutcome {
	// A release has a version of its own.
	if ended, isFound := s.findOutcome(name, s.findPosition(version-1)); isFound && ended.version == version {
		return ended.gatherOutcome
	}
	return wire.GatherUnknown
}

// RetainValues follows the Release of complete at version. It copies values, unless they exceed limitBytes.
func (t *Table) RetainValues(complete *Round, version uint64, values iter.Seq[GatheredValue], limitBytes uint64) {
	round := RetainedRound{name: complete.name, version: version, owner: complete.owner, unreceived: slices.Clone(complete.bitset)}
	var collected []GatheredValue
	var byteCount uint64
	for value := range values {
		if byteCount += uint64(binary.MaxVarintLen64 + binary.MaxVarintLen32 + len(value.Data)); round.measureBytes()+byteCount > limitBytes {
			return
		}
		collected = append(collected, value)
	}
	round.values = make([]byte, 0, byteCount)
	for _, value := range collected {
		round.values = replicated.AppendSized(binary.AppendUvarint(round.values, uint64(value.Caller)), value.Data)
	}
	round.valuesHash = xxh3.Hash(round.values)
	t.StoreRetainedRound(round)
	t.EvictRetainedRounds(limitBytes)
}

// StoreRetainedRound replaces the retained round of the same barrier.
func (t *Table) StoreRetainedRound(round RetainedRound) {
	t.dropRetainedRound(round.name)
	t.retained.ReplaceOrInsert(round.name, round)
	index := &t.retainedIndex
	index.names.ReplaceOrInsert(retainedKey{round.owner, round.version}, round.name)
	index.ownerBytes[round.owner] += round.measureBytes()
	index.totalBytes += round.measureBytes()
	t.checksum += round.computeChecksum()
}

func (t *Table) dropRetainedRound(name string) {
	_, round, isFound := t.retained.Delete(name)
	if !isFound {
		return
	}
	index := &t.retainedIndex
	index.names.Delete(retainedKey{round.owner, round.version})
	if index.ownerBytes[round.owner] -= round.measureBytes(); index.ownerBytes[round.owner] == 0 {
		delete(index.ownerBytes, round.owner)
	}
	index.totalBytes -= round.measureBytes()
	t.checksum -= round.computeChecksum()
}

// RecordReceipts notes that ranks have the values of the round of name that was released at version.
func (t *Table) RecordReceipts(name string, version uint64, ranks []uint32) {
	round, isFound := t.FindRetainedRound(name, version)
	if !isFound {
		return
	}
	round.unreceived = slices.Clone(round.unreceived)
	for _, rank := range ranks {
		if int(rank/8) < len(round.unreceived) {
			round.unreceived[rank/8] &^= 1 << (rank % 8)
		}
	}
	if slices.Max(round.unreceived) == 0 {
		t.dropRetainedRound(name)
	} else {
		t.StoreRetainedRound(round)
	}
}

// EvictRetainedRounds drops the oldest round of the owner with the most bytes, until all fit in limitBytes.
func (t *Table) EvictRetainedRounds(limitBytes uint64) {
	for index := &t.retainedIndex; index.totalBytes > limitBytes; {
		var largestOwner, largestBytes uint64
		for owner, byteCount := range index.ownerBytes {
			if cmp.Or(cmp.Compare(byteCount, largestBytes), cmp.Compare(owner, largestOwner)) > 0 {
				largestOwner, largestBytes = owner, byteCount
			}
		}
		t.dropRetainedRound(index.findOldest(largestOwner))
	}
}

// dropRetainedRounds drops the rounds whose name starts with prefix, and satisfies mayDrop.
func (t *Table) dropRetainedRounds(prefix string, mayDrop func(name string) bool) {
	var names []string
	for name := range t.retained.Ascend(btreemap.GE(prefix), btreemap.Max[string]()) {
		if !strings.HasPrefix(name, prefix) {
			break
		}
		names = append(names, name)
	}
	for _, name := range names {
		if mayDrop(name) {
			t.dropRetainedRound(name)
		}
	}
}

// retainedRecord is a RetainedRound in a checkpoint, with one chunk of its values. followingBytes of them are in the next records.
type retainedRecord struct {
	RetainedRound
	followingBytes uint64
}

// Code implements wire.Layout.
func (r *retainedRecord) Code(c *wire.Codec) {
	c.String(&r.name)
	c.Uint64(&r.version)
	c.Uint64(&r.owner)
	c.Uint64(&r.RecallVersion)
	c.Int64((*int64)(&r.RecallTime))
	c.Bytes(&r.unreceived)
	c.Bytes(&r.values)
	c.Uint64(&r.followingBytes)
}

func (s *State) exportRetainedRounds(emitRecord replicated.EmitFunc) {
	for _, round := range s.retained.Ascend(btreemap.Min[string](), btreemap.Max[string]()) {
		record := retainedRecord{round, uint64(len(round.values))}
		for record.values = range slices.Chunk(round.values, retainedChunkBytes) {
			record.followingBytes -= uint64(len(record.values))
			emitRecord(replicated.RecordRetainedRound, &record)
		}
	}
}

func (t *Table) importRetainedRound(codec *wire.Codec, body []byte) error {
	var record retainedRecord
	if err := codec.Parse(body, &record); err != nil {
		return err
	} else if len(record.unreceived) == 0 {
		return wire.ErrMalformed
	}
	index := &t.retainedIndex
	if index.importedValues = append(index.importedValues, record.values...); record.followingBytes == 0 {
		record.values, record.unreceived, record.valuesHash = index.importedValues, slices.Clone(record.unreceived), xxh3.Hash(index.importedValues)
		index.importedValues = nil
		t.StoreRetainedRound(record.RetainedRound)
	}
	return nil
}
