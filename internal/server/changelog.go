package server

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"holloway.example/rootcast/internal/model/fingerprint"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

const (
	// A changeLog keeps the writes of changeRetention, so a subscriber's cache survives a pause of 3 s and the heartbeats around it.
	changeRetention = 3*time.Second + 2*HeartbeatInterval
	// It keeps older ones while it is within minChangeBytes and minChangeRecords.
	minChangeBytes, minChangeRecords = 512 << 10, 16 << 10
	// maxChangeBytes also bounds an announcement. It covers changeRetention at 600,000 keys a second.
	maxChangeBytes, maxChangeRecords = 8 << 20, 256 << 10
)

// changeLog holds the fingerprints of recent writes, once for all subscribers. Each
// subscriber has only a version as its cursor, which gives coalescing and replay after a reconnect.
//
// Invariant: the records are contiguous, and the last one ends at the server's head.
type changeLog struct {
	records           []changeRecord
	keys, directories fingerprintBuffer
}

// changeRecord is the start of the writes that follow a version.
type changeRecord struct {
	from                       uint64
	keyOffset, directoryOffset int
	addTime                    time.Duration
}

// fingerprintBuffer is the retained suffix of a stream of bytes.
type fingerprintBuffer struct {
	data        []byte // a window of storage
	storage     []byte
	startOffset int
}

// appendBytes invalidates the results of getSuffix. It allocates only when the retained suffix has grown, or has shrunk to a quarter.
func (b *fingerprintBuffer) appendBytes(added []byte) {
	if size := len(b.data) + len(added); size > cap(b.data) {
		if size+size/8 > len(b.storage) || len(b.storage) > max(4*size, minChangeBytes) {
			b.storage = make([]byte, size+size/4)
		}
		b.data = b.storage[:copy(b.storage, b.data)]
	}
	b.data = append(b.data, added...)
}

func (b *fingerprintBuffer) getEndOffset() int { return b.startOffset + len(b.data) }

func (b *fingerprintBuffer) getSuffix(offset int) []byte { return b.data[offset-b.startOffset:] }

func (b *fingerprintBuffer) dropBefore(offset int) {
	b.data, b.startOffset = b.getSuffix(offset), offset
}

func (l *changeLog) reset() { *l = changeLog{} }

// add records the step from the server's previous head to its new one.
func (l *changeLog) add(previousVersion uint64, changes *wire.Changes, now time.Duration) {
	if changes.From > previousVersion || len(changes.Keys)+len(changes.Directories) > maxChangeBytes {
		l.reset()
		return
	}
	l.records = append(l.records, changeRecord{previousVersion, l.keys.getEndOffset(), l.directories.getEndOffset(), now})
	l.keys.appendBytes(changes.Keys)
	l.directories.appendBytes(changes.Directories)
	for l.mustDropOldest(now) {
		l.records = l.records[1:]
		l.keys.dropBefore(l.records[0].keyOffset)
		l.directories.dropBefore(l.records[0].directoryOffset)
	}
}

// mustDropOldest is false if the only record is the one that was added at now.
func (l *changeLog) mustDropOldest(now time.Duration) bool {
	limitBytes, limitRecords := maxChangeBytes, maxChangeRecords
	if now-l.records[0].addTime > changeRetention {
		limitBytes, limitRecords = minChangeBytes, minChangeRecords
	}
	return len(l.records) > limitRecords || len(l.keys.data)+len(l.directories.data) > limitBytes
}

// getChanges returns the writes after version, up to the head. If the log starts
// later, the result starts at the head, which makes the subscriber drop its entries.
// The result is valid until the next add.
func (l *changeLog) getChanges(version, headVersion uint64) wire.Changes {
	index, isExact := slices.BinarySearchFunc(l.records, version, func(record changeRecord, version uint64) int {
		return cmp.Compare(record.from, version)
	})
	if !isExact {
		index--
	}
	if index < 0 || version >= headVersion {
		return wire.Changes{From: headVersion}
	}
	record := l.records[index]
	return wire.Changes{
		From: record.from, Keys: l.keys.getSuffix(record.keyOffset), Directories: l.directories.getSuffix(record.directoryOffset),
	}
}

// DescribeChanges sets changes to the writes between two versions. It aliases keyFingerprints, which
// is a result of fingerprint.Hasher.AppendKey, and reuses the memory of changes.Directories.
func DescribeChanges(changes *wire.Changes, store kv.StoreID, from, to uint64, keyFingerprints []byte, prefixes []string) {
	*changes = wire.Changes{From: to, Directories: changes.Directories[:0]}
	if len(keyFingerprints)/fingerprint.Size+len(prefixes) > fingerprint.MaxStepCount {
		return
	}
	changes.From, changes.Keys = from, keyFingerprints
	hasher := fingerprint.Hasher(store)
	for _, prefix := range prefixes {
		directoryFingerprint, hasDirectory := hasher.HashPrefix(prefix)
		if !hasDirectory {
			changes.From = to
		}
		changes.Directories = binary.LittleEndian.AppendUint32(changes.Directories, directoryFingerprint)
	}
}
