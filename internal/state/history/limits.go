package history

import (
	"cmp"
	"time"
)

const (
	// minPinCount is the default Limits.PinCount of the smallest member, and the most transient pins of any.
	minPinCount = 4096
	// A larger member keeps a pin for each memoryBytesPerPin. All of them must fit in a report to its peers.
	maxPinCount       = 1 << 16
	memoryBytesPerPin = 8 << 20
	// The window may retain baseWindowBytes, a part of the store, and windowBytesPerVersion for each of its versions.
	// So it grows with the rate of small commits, but a bulk load does not fill the member's memory with it.
	baseWindowBytes       = 256 << 20
	windowBytesPerVersion = 16 << 10
	// basePinBytes is what pins may retain besides pinnedTreeCount copies of the store. A deletion does not
	// lower that bound while an earlier version is pinned, because it would evict the pins that it has just charged.
	basePinBytes    = 1 << 30
	pinnedTreeCount = 2
)

// Limits bounds the old snapshots of one member. A zero field selects
// the default, which follows the size of the store and Memory. See journal/history-budget.md.
type Limits struct {
	// Window is how long a snapshot stays after it was superseded. The default is 10 s.
	Window time.Duration
	// WindowBytes bounds the memory that only the window retains. Past it, the oldest snapshots leave early.
	WindowBytes uint64
	// PinBytes bounds the estimated memory that only pins retain. Past it, the pins of the user who retains most end early.
	PinBytes uint64
	// PinCount bounds the pinned versions, and so the work that they add to each update. Past it, the least recently renewed pins end early.
	PinCount int
}

// getTransientPinCount returns how many of the pins may be transient.
func (l Limits) getTransientPinCount() int { return min(l.PinCount, minPinCount) }

// Memory describes the memory of a member.
type Memory struct {
	LimitBytes uint64
	// NodeBytes is the part of LimitBytes that is for the nodes of all trees.
	NodeBytes uint64
	// GrowthRate is the bytes a second by which the window may raise the size of all trees, or zero for no limit.
	GrowthRate uint64
}

// defaultMemory is for a process that does not know its limit.
var defaultMemory = Memory{LimitBytes: 4 << 30, NodeBytes: 1 << 62}

// growthPacer is a token bucket for the size of the newest tree and the window together. A window that
// grew faster than new pages become resident would make commits wait for page faults. See journal/peak-tail.md.
type growthPacer struct {
	allowedBytes uint64
	refillTime   time.Duration
}

// refill adds the time until now at bytesPerSecond. usedBytes is the size that was last allowed, and at most baseWindowBytes accrue above it.
func (p *growthPacer) refill(usedBytes, bytesPerSecond uint64, now time.Duration) {
	addedBytes := uint64(min(max(now-p.refillTime, 0).Seconds()*float64(bytesPerSecond), baseWindowBytes))
	p.allowedBytes, p.refillTime = min(max(p.allowedBytes, usedBytes)+addedBytes, usedBytes+baseWindowBytes), max(now, p.refillTime)
}

// computeLimits returns h.limits with its defaults. The window must not be empty.
//
// No memory is reserved for pins. They use what the newest tree and the window leave of NodeBytes, less a margin for garbage.
func (h *History) computeLimits() Limits {
	newest := &h.window[len(h.window)-1]
	treeBytes, memory := newest.tree.Size().Footprint, h.memory
	neededBytes := baseWindowBytes + treeBytes/16 + (newest.version-h.window[0].version)*windowBytesPerVersion
	if memory.GrowthRate != 0 {
		neededBytes = min(neededBytes, max(baseWindowBytes+treeBytes/16, h.growth.allowedBytes-min(treeBytes, h.growth.allowedBytes)))
	}
	freeBytes := memory.NodeBytes - min(treeBytes+h.windowBytes, memory.NodeBytes)
	return Limits{
		Window:      h.limits.Window,
		WindowBytes: cmp.Or(h.limits.WindowBytes, min(neededBytes, (memory.LimitBytes+treeBytes)/16)),
		PinBytes:    cmp.Or(h.limits.PinBytes, min(basePinBytes+pinnedTreeCount*max(treeBytes, h.maxPinnedTreeBytes), max(freeBytes-freeBytes/8, memory.LimitBytes/16))),
		PinCount:    cmp.Or(h.limits.PinCount, int(min(max(memory.LimitBytes/memoryBytesPerPin, minPinCount), maxPinCount))),
	}
}
