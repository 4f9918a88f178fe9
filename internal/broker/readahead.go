package broker

import (
	"bytes"
	"math/bits"
	"time"

	"holloway.example/rootcast/internal/wire"
)

const (
	// Read-ahead starts at readAheadMissCount distinct misses in one range within readAheadWindow.
	readAheadMissCount = 6
	readAheadWindow    = 50 * time.Millisecond
	readAheadEntries   = 128
	missRangeCount     = 256
)

// missRange tracks the recent misses in one key range.
type missRange struct {
	prefixFingerprint uint32
	start             time.Duration
	keyBits           uint64 // one bit for each distinct key, by fingerprint
}

// getRangePrefix returns the prefix that key shares with about a hundred neighbours:
// up to the last two digits of its last number, or else its directory.
func getRangePrefix(key []byte) []byte {
	end := bytes.LastIndexAny(key, "0123456789")
	if end < 0 {
		return key[:bytes.LastIndexByte(key, '/')+1]
	}
	if end > 0 && key[end-1] >= '0' && key[end-1] <= '9' {
		end--
	}
	return key[:end]
}

// observeMiss fetches the range around key into the entry cache if misses cluster there. Only a member
// lists at its head, so only the child of a member reads ahead, also for its own children's misses.
func (b *Broker) observeMiss(key []byte) {
	hasher, now, prefix := b.getHasher(), b.loop.Now(), getRangePrefix(key)
	prefixFingerprint := hasher.HashKey(prefix)
	tracked := &b.missRanges[prefixFingerprint%missRangeCount]
	if tracked.prefixFingerprint != prefixFingerprint || now-tracked.start > readAheadWindow {
		*tracked = missRange{prefixFingerprint: prefixFingerprint, start: now}
	}
	previousCount := bits.OnesCount64(tracked.keyBits)
	tracked.keyBits |= 1 << (hasher.HashKey(key) % 64)
	parent := b.upstream.parent
	if previousCount >= readAheadMissCount || bits.OnesCount64(tracked.keyBits) < readAheadMissCount ||
		parent == nil || parent.leaderName == "" {
		return
	}
	request := &wire.List{
		Timeout: sharedRequestTimeout, Freshness: wire.Freshness{Version: b.server.Version()},
		Prefix: prefix, MaxEntries: readAheadEntries,
	}
	call(b, parent, request, func(reply *wire.ListReply, err error) {
		if err == nil && reply.Version == b.server.Version() {
			for _, entry := range reply.Entries {
				b.entries.Put(entry.Key, entry.Item)
			}
		}
	})
}
