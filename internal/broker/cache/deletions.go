package cache

import (
	"bytes"

	"holloway.example/rootcast/internal/model/fingerprint"
)

// deletionTable holds the position that an entryRing had at the last deletion of each directory.
type deletionTable struct {
	// slots is indexed by the low bits of a directory's fingerprint.
	slots []deletionSlot
	// usedSlots has a bit for each slot, which is clear if the slot invalidates no record. Unlike slots, it stays in the CPU cache.
	usedSlots    []uint64
	lastPosition uint64
	shared       sharedDirectory
}

// sharedDirectory is the parent of the last key's directory. The keys of a read tend to share it, and then need one hash each.
type sharedDirectory struct {
	prefix []byte
	// seed hashes the directories of a key, and hasher those after prefix.
	seed, hasher fingerprint.Hasher
	// position is that of the last deletion of a directory in prefix.
	position uint64
}

func (d *sharedDirectory) reset(seed fingerprint.Hasher) {
	*d = sharedDirectory{prefix: d.prefix[:0], seed: seed, hasher: seed}
}

// deletionSlot holds the values of entryRing.end at deletions of the directories that share it. One deletion
// invalidates only its own directory. Two invalidate the older records of all, which is more than they must.
type deletionSlot struct {
	// newest is the tag and the position of the last deletion, and otherPosition that of the last one with another tag.
	newest, otherPosition uint64
}

// getTag returns deletionSlot.newest for position 0.
func getTag(directoryFingerprint uint32) uint64 {
	return uint64(directoryFingerprint) << 32 &^ positionMask
}

// newDeletionTable takes a power of two.
func newDeletionTable(slotCount int) deletionTable {
	return deletionTable{slots: make([]deletionSlot, slotCount), usedSlots: make([]uint64, (slotCount+63)/64)}
}

func (t *deletionTable) recordDeletion(directoryFingerprint uint32, position uint64) {
	index := int(directoryFingerprint) & (len(t.slots) - 1)
	slot, tag := &t.slots[index], getTag(directoryFingerprint)
	if slot.newest^tag > positionMask {
		slot.otherPosition = slot.newest & positionMask
	}
	slot.newest, t.lastPosition = tag|position, position
	t.usedSlots[index/64] |= 1 << (index % 64)
	t.shared.reset(0)
}

// findLastDeletion returns the position below which records of key are invalid. It may omit deletions up to validFrom.
func (t *deletionTable) findLastDeletion(seed fingerprint.Hasher, key []byte, validFrom uint64) uint64 {
	shared := &t.shared
	if shared.seed != seed || !bytes.HasPrefix(key, shared.prefix) {
		shared.reset(seed)
	}
	hasher, position := shared.hasher, shared.position
	for start := len(shared.prefix); ; {
		nameBytes := bytes.IndexByte(key[start:], '/')
		if nameBytes < 0 {
			return position
		}
		if start > len(shared.prefix) {
			shared.prefix, shared.hasher, shared.position = append(shared.prefix, key[len(shared.prefix):start]...), hasher, position
		}
		hasher, start = hasher.EnterDirectory(key[start:start+nameBytes]), start+nameBytes+1
		position = max(position, t.findPosition(uint32(hasher), validFrom))
	}
}

func (t *deletionTable) findPosition(directoryFingerprint uint32, validFrom uint64) uint64 {
	index := int(directoryFingerprint) & (len(t.slots) - 1)
	word, bit := &t.usedSlots[index/64], uint64(1)<<(index%64)
	if *word&bit == 0 {
		return 0
	}
	slot := &t.slots[index]
	if slot.newest&positionMask <= validFrom {
		*word &^= bit
	}
	if position := slot.newest ^ getTag(directoryFingerprint); position <= positionMask {
		return position
	}
	return slot.otherPosition
}
