package history

import (
	"runtime"
	"slices"

	"holloway.example/rootcast/internal/platform/slab"
)

// maxMovedBytes bounds the copy that one update waits for.
const maxMovedBytes = 8 << 20

// blockOwner keeps slab blocks valid while it is reachable.
type blockOwner struct{ blocks []slab.Block }

func freeBlocks(blocks []slab.Block) {
	for _, block := range blocks {
		slab.Free(block)
	}
}

// exceedsBaseWindow reports whether the window has passed baseWindowBytes, as it does under many small commits.
func (h *History) exceedsBaseWindow() bool {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return h.windowBytes > baseWindowBytes
}

// moveOffHeap returns a copy of l whose bodies are in slab blocks. It returns l if they are too large.
// The commit path's own threads fault on each new page of the Go heap, while slabs are populated ahead. See journal/cold-memory.md.
//
// The caller must not hold History.mutex, which the callback of slab.Limit takes.
func (l *CommitList) moveOffHeap() CommitList {
	totalBytes := 0
	for _, span := range l.spans {
		if totalBytes += int(span.size); span.size > slab.MaxBytes || totalBytes > maxMovedBytes {
			return *l
		}
	}
	allocator := slab.AcquireAllocator()
	defer allocator.Release()
	moved := CommitList{spans: slices.Clone(l.spans), owner: new(blockOwner)}
	var free []byte // the end of the last source
	for index := range moved.spans {
		span := &moved.spans[index]
		if index == 0 || int(span.size) > len(free) {
			memory, block := allocator.Allocate(min(totalBytes, slab.MaxBytes))
			free, moved.sources, moved.owner.blocks = memory, append(moved.sources, memory), append(moved.owner.blocks, block)
		}
		copy(free, l.getBody(*span))
		last := len(moved.sources) - 1
		span.sourceIndex, span.offset = uint32(last), uint32(len(moved.sources[last])-len(free))
		free, totalBytes = free[span.size:], totalBytes-int(span.size)
	}
	runtime.AddCleanup(moved.owner, freeBlocks, moved.owner.blocks)
	return moved
}
