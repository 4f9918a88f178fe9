package promises

import (
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"sync"
	"time"

	"holloway.example/rootcast/client"
)

// keyState is a key as a client saw it, or as the model has it. The zero value is an absent key.
type keyState struct {
	modifiedVersion uint64
	size            int
	checksum        uint32
}

func describeValue(modifiedVersion uint64, value []byte) keyState {
	return keyState{modifiedVersion, len(value), crc32.ChecksumIEEE(value)}
}

type writeKind int

const (
	putKind writeKind = iota
	appendKind
	addKind
	deleteKind
	deletePrefixKind
)

// write is one operation. An addition adds 1, and the value of a put or an append is derived from the commit's ID.
type write struct {
	kind writeKind
	key  string
	size int
}

// generateValue starts each block but the first with its offset, so that a misplaced chunk or page changes the checksum.
func generateValue(commitID int64, size int) []byte {
	const blockBytes = 4 << 10
	pattern := fmt.Appendf(nil, "<%d>", commitID)
	value := slices.Repeat(pattern, size/len(pattern)+1)[:size]
	for offset := blockBytes; offset < size; offset += blockBytes {
		copy(value[offset:], fmt.Sprint("@", offset))
	}
	return value
}

// call is what every record has.
type call struct {
	label            string
	start, end, stop time.Time // stop is the deadline
	err              error
	// version is that of the reply, and minVersion the newest that the caller had written, read or been handed.
	version, minVersion uint64
	// allowedError, unless nil, is a further final error that the call may return.
	allowedError error
}

// commitRecord is one transaction. Each also appends one byte to the key markerPrefix+id, so that the
// final listing shows whether, how often and at which version it was applied.
type commitRecord struct {
	call
	id     int64
	writes []write
	// conditionKey, unless empty, must have conditionVersion: 0 for an absent key.
	conditionKey     string
	conditionVersion uint64
	sums             []int64
	// revokedVersion, unless 0, is a version from which the commit must not be applied.
	revokedVersion uint64
}

// readRecord is one point read, listing or state of a watcher.
type readRecord struct {
	call
	// coveredTime, unless zero, is the time before which every acknowledged commit must be visible.
	coveredTime time.Time
	isExact     bool // version must equal minVersion
	// prefix, unless empty, says that keys holds every present key under it.
	prefix string
	keys   map[string]keyState
	// isVersionUnknown is true for an empty listing, which names no snapshot.
	isVersionUnknown bool
	// isVersionUpperBound is true if version is that of a later token, which must cover the read of the one key.
	isVersionUpperBound bool
}

func (r *readRecord) addEntries(entries ...client.Entry) {
	for _, entry := range entries {
		if len(r.keys) > 0 && entry.Snapshot.Version != r.version {
			r.err = fmt.Errorf("one reply has the snapshots %d and %d", r.version, entry.Snapshot.Version)
		}
		r.version, r.keys[entry.Key] = entry.Snapshot.Version, describeValue(entry.ModifiedVersion, entry.Value)
	}
}

// history is everything that the clients sent and got back.
type history struct {
	mutex   sync.Mutex
	commits []*commitRecord
	reads   []*readRecord
	// emptyVersion is that of a read before the first commit.
	emptyVersion uint64
	// otherVersions holds the versions of barrier rounds, policy changes and commits without a marker.
	otherVersions []uint64
	// maxUnseenVersions bounds the versions that no client can observe: expiries and unacknowledged grants.
	maxUnseenVersions int
	// counts holds the number of calls by label and result.
	counts map[string]int
}

func (h *history) updateLocked(update func()) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	update()
}

func (h *history) countCall(label string) { h.updateLocked(func() { h.counts[label]++ }) }

// accountForVersions records a commit that has no marker. If it is applied, it causes one expiry, whose version is unseen.
func (h *history) accountForVersions(version uint64, err error) { h.accountForCommit(version, 1, err) }

// accountForCommit is accountForVersions for a commit that causes expiryCount expiries.
func (h *history) accountForCommit(version uint64, expiryCount int, err error) {
	h.updateLocked(func() {
		switch {
		case err == nil:
			h.otherVersions = append(h.otherVersions, version)
			h.maxUnseenVersions += expiryCount
		case errors.Is(err, client.ErrOutcomeUnknown):
			h.maxUnseenVersions += 1 + expiryCount
		}
	})
}

func (h *history) addCommit(record *commitRecord) {
	record.end = time.Now()
	h.updateLocked(func() { h.commits = append(h.commits, record) })
}

func (h *history) addRead(record *readRecord) {
	record.end = time.Now()
	h.updateLocked(func() { h.reads = append(h.reads, record) })
}
