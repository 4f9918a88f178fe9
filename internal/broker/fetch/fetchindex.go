package fetch

const (
	minFetchSlotCount     = 64
	maxIdleFetchSlotCount = 8 << 10
)

// fetchIndex maps fingerprints to fetches. Each fetched key is looked up, set and removed once, which costs
// several times less with open addressing than in a Go map. The zero value is empty.
//
// Invariant: at most half of the slots are used, and no slot is empty between an entry and its fingerprint's home slot.
type fetchIndex struct {
	slots []fetchSlot // empty, or a power of two
	count int
}

type fetchSlot struct {
	fetch       *keyFetch // nil in an empty slot
	fingerprint uint32
}

// findIndex returns the slot of a fingerprint, or the empty one where it belongs.
func (x *fetchIndex) findIndex(keyFingerprint uint32) int {
	mask := len(x.slots) - 1
	index := int(keyFingerprint) & mask
	for x.slots[index].fetch != nil && x.slots[index].fingerprint != keyFingerprint {
		index = (index + 1) & mask
	}
	return index
}

func (x *fetchIndex) get(keyFingerprint uint32) *keyFetch {
	if x.count == 0 {
		return nil
	}
	return x.slots[x.findIndex(keyFingerprint)].fetch
}

func (x *fetchIndex) set(keyFingerprint uint32, fetch *keyFetch) {
	if 2*x.count >= len(x.slots) {
		x.resize(max(2*len(x.slots), minFetchSlotCount))
	}
	slot := &x.slots[x.findIndex(keyFingerprint)]
	if slot.fetch == nil {
		x.count++
	}
	*slot = fetchSlot{fetch, keyFingerprint}
}

func (x *fetchIndex) resize(slotCount int) {
	previous := x.slots
	x.slots = make([]fetchSlot, slotCount)
	for _, slot := range previous {
		if slot.fetch != nil {
			x.slots[x.findIndex(slot.fingerprint)] = slot
		}
	}
}

// remove does nothing unless the fingerprint maps to fetch.
func (x *fetchIndex) remove(keyFingerprint uint32, fetch *keyFetch) {
	gap, mask := x.findIndex(keyFingerprint), len(x.slots)-1
	if x.slots[gap].fetch != fetch {
		return
	}
	for index := (gap + 1) & mask; x.slots[index].fetch != nil; index = (index + 1) & mask {
		if (index-int(x.slots[index].fingerprint))&mask >= (index-gap)&mask {
			x.slots[gap], gap = x.slots[index], index
		}
	}
	x.slots[gap] = fetchSlot{}
	x.count--
	if x.count == 0 && len(x.slots) > maxIdleFetchSlotCount {
		x.resize(minFetchSlotCount)
	}
}
