package txn

import (
	"github.com/zeebo/xxh3"

	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/replicated"
)

// MaxDeletionCount bounds the deletions that kv.ConditionUnchangedSince can see.
const MaxDeletionCount = 1 << 16

// The high bits of a record's hash are a tag: the length of a deleted prefix, or keyTag.
// A lookup therefore hashes only those prefixes of its key whose length a newer deletion had.
const (
	tagShift = 53
	keyTag   = 1<<(64-tagShift) - 1
)

func hashWithTag(name string, tag int) uint64 {
	return uint64(tag)<<tagShift | xxh3.HashString(name)>>(64-tagShift)
}

// deletion records that the key or prefix with hash was deleted at version.
type deletion struct{ hash, version uint64 }

// deletionLog is the replicated part of a deletionTable. Its records never change, so a copy shares them.
type deletionLog struct {
	records []deletion // oldest first
	// horizon is the version after which every deletion has a record.
	horizon  uint64
	checksum uint64 // of records
}

// Code implements wire.Layout.
func (l *deletionLog) Code(c *wire.Codec) {
	c.Uint64(&l.horizon)
	wire.Slice(c, &l.records, MaxDirectoryRecords, func(c *wire.Codec, record *deletion) {
		c.Uint64(&record.hash)
		c.Uint64(&record.version)
	})
}

// deletionTable tells whether an absent key may have existed after a version, which the tree cannot.
type deletionTable struct {
	deletionLog
	newestVersions map[uint64]uint64 // by the hashes in records
	// tagVersions has the newest version of each tag. That of an evicted record is at most horizon, so it decides nothing.
	tagVersions [keyTag + 1]uint64
}

func (t *deletionTable) addRecord(record deletion) {
	if len(t.records) == MaxDeletionCount {
		oldest := t.records[0]
		t.records, t.horizon = t.records[1:], oldest.version
		t.checksum -= replicated.HashNumbers(oldest.hash, oldest.version)
		if t.newestVersions[oldest.hash] == oldest.version {
			delete(t.newestVersions, oldest.hash)
		}
	}
	t.appendRecord(record)
}

func (t *deletionTable) appendRecord(record deletion) {
	if t.newestVersions == nil {
		t.newestVersions = map[uint64]uint64{}
	}
	t.records = append(t.records, record)
	t.checksum += replicated.HashNumbers(record.hash, record.version)
	t.newestVersions[record.hash], t.tagVersions[record.hash>>tagShift] = record.version, record.version
}

func (t *deletionTable) importLog(codec *wire.Codec, body []byte) error {
	var decoded deletionLog
	err := codec.Parse(body, &decoded)
	t.restoreLog(&decoded)
	return err
}

func (t *deletionTable) restoreLog(decoded *deletionLog) {
	t.horizon = decoded.horizon
	for _, record := range decoded.records {
		t.appendRecord(record)
	}
}

// mayHaveDeleted also returns the cost of the prefixes of key that it has hashed. The tags that decide this are newer than the horizon, so all members have them.
func (t *deletionTable) mayHaveDeleted(key string, afterVersion uint64, level replicated.Level) (isDeleted bool, cost Cost) {
	if level.LacksDeletionTags() {
		return t.mayHaveDeletedUntagged(key, afterVersion), Cost{}
	}
	if max(t.horizon, t.newestVersions[hashWithTag(key, keyTag)]) > afterVersion {
		return true, Cost{}
	}
	for length := range len(key) + 1 {
		if t.tagVersions[length] > afterVersion {
			cost.ScannedCount++
			if t.newestVersions[hashWithTag(key[:length], length)] > afterVersion {
				return true, cost
			}
		}
	}
	return false, cost
}

// recordDeletion records the deletion of a key or a prefix at version, and returns the cost of its directory records.
func (k *Keyspace) recordDeletion(name string, isPrefix bool, version uint64, level replicated.Level) (cost Cost) {
	switch {
	case level.LacksDeletionLog():
	case level.LacksDeletionTags():
		k.deletions.recordUntaggedDeletion(name, isPrefix, version)
	case isPrefix:
		k.deletions.addRecord(deletion{hashWithTag(name, len(name)), version})
	default:
		k.deletions.addRecord(deletion{hashWithTag(name, keyTag), version})
	}
	if level >= replicated.LevelCapacity {
		cost = k.directories.recordDeletion(name, isPrefix, version, level)
	}
	return cost
}

// GetDeletionHorizon returns the version after which every deletion has a record.
func (k *Keyspace) GetDeletionHorizon() uint64 { return k.deletions.horizon }

// MayHaveDeleted returns false only if no deletion after afterVersion covered key.
func (k *Keyspace) MayHaveDeleted(key string, afterVersion uint64, level replicated.Level) bool {
	isDeleted, _ := k.deletions.mayHaveDeleted(key, afterVersion, level)
	return isDeleted
}

// RaiseLevel follows the rise from the level previous to level, at version.
func (k *Keyspace) RaiseLevel(previous, level replicated.Level, version uint64) {
	if previous.LacksDeletionLog() {
		k.deletions.horizon = version
	} else if previous.LacksDeletionTags() && !level.LacksDeletionTags() {
		k.deletions.discardRecords()
	}
	if previous < replicated.LevelCapacity && level >= replicated.LevelCapacity {
		k.directories.horizon = version
	}
}
