package slab

// BlockSet is a set of blocks, at one bit for each slot of their slabs. The zero value is empty. It is not safe for concurrent use.
type BlockSet struct{ slots []*slotBitmap }

// Add inserts block.
func (s *BlockSet) Add(block Block) {
	for len(s.slots) <= int(block.slabIndex) {
		s.slots = append(s.slots, nil)
	}
	if s.slots[block.slabIndex] == nil {
		s.slots[block.slabIndex] = new(slotBitmap)
	}
	s.slots[block.slabIndex][block.slot/64] |= 1 << (block.slot % 64)
}

// Contains reports whether block was added.
func (s *BlockSet) Contains(block Block) bool {
	return int(block.slabIndex) < len(s.slots) && s.slots[block.slabIndex] != nil &&
		s.slots[block.slabIndex][block.slot/64]&(1<<(block.slot%64)) != 0
}
