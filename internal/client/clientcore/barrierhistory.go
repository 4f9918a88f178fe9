package clientcore

import (
	"hash/maphash"
	"slices"
)

// maxHistoryEntries keeps a BarrierHistory to 1 KiB. An eviction can cause only a refusal.
const maxHistoryEntries = 64

var historySeed = maphash.MakeSeed()

// BarrierHistory records the last outcome that one caller got for each of its most recently
// used names and ranks. The zero value is empty. It is not safe for concurrent use.
type BarrierHistory struct {
	entries []historyEntry // the least recently used first
}

type historyEntry struct {
	keyHash uint64
	// round is the wire.Resumption.Round of the next call without a ticket.
	round uint64
}

func (h *BarrierHistory) findEntry(key barrierKey) historyEntry {
	keyHash := maphash.Comparable(historySeed, key)
	for _, entry := range h.entries {
		if entry.keyHash == keyHash {
			return entry
		}
	}
	return historyEntry{keyHash: keyHash}
}

// recordOutcome follows the release or deletion of an arrival with position as its Round.
func (h *BarrierHistory) recordOutcome(key barrierKey, position uint64) {
	previous := h.findEntry(key)
	h.entries = slices.DeleteFunc(h.entries, func(entry historyEntry) bool { return entry == previous })
	if len(h.entries) == maxHistoryEntries {
		h.entries = slices.Delete(h.entries, 0, 1)
	}
	h.entries = append(h.entries, historyEntry{previous.keyHash, max(previous.round, position+1)})
}
