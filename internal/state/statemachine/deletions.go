package statemachine

import (
	"github.com/zeebo/xxh3"

	"holloway.example/rootcast/internal/model/wire"
)

// maxDeletionCount bounds the deletions that kv.ConditionUnchangedSince can see.
const maxDeletionCount = 1 << 16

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
	wire.Slice(c, &l.records, maxDirectoryRecords, func(c *wire.Codec, record *deletion) {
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
	if len(t.records) == maxDeletionCount {
		oldest := t.records[0]
		t.records, t.horizon = t.records[1:], oldest.version
		t.checksum -= hashNumbers(oldest.hash, oldest.version)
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
	t.checksum += hashNumbers(record.hash, record.version)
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

func (t *deletionTable) mayHaveDeleted(key string, afterVersion uint64, level FeatureLevel) bool {
	if level.lacksDeletionTags() {
		return t.mayHaveDeletedUntagged(key, afterVersion)
	}
	for length := range len(key) + 1 {
		if t.tagVersions[length] > afterVersion && t.newestVersions[hashWithTag(key[:length], length)] > afterVersion {
			return true
		}
	}
	return max(t.horizon, t.newestVersions[hashWithTag(key, keyTag)]) > afterVersion
}

// recordKeyDeletion records a deletion at m.version.
func (m *Machine) recordKeyDeletion(key string) {
	if m.level.lacksDeletionTags() {
		m.recordUntaggedDeletion(key, keySeed)
	} else {
		m.deletions.addRecord(deletion{hashWithTag(key, keyTag), m.version})
	}
	if m.level >= LevelCapacity {
		m.directories.recordDeletion(key, false, m.version)
	}
}

// recordPrefixDeletion records a deletion at m.version.
func (m *Machine) recordPrefixDeletion(prefix string) {
	if m.level.lacksDeletionTags() {
		m.recordUntaggedDeletion(prefix, directorySeed)
	} else {
		m.deletions.addRecord(deletion{hashWithTag(prefix, len(prefix)), m.version})
	}
	if m.level >= LevelCapacity {
		m.directories.recordDeletion(prefix, true, m.version)
	}
}
