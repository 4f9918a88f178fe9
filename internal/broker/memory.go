package broker

import (
	"cmp"
	"time"

	"holloway.example/rootcast/internal/broker/cache"
	"holloway.example/rootcast/internal/platform/budget"
	"holloway.example/rootcast/internal/platform/event"
)

const (
	// minimalEntryCacheBytes is the entry cache's size until the memory budget has not needed its memory for entryCacheRestoreDelay.
	minimalEntryCacheBytes = 2 << 20
	entryCacheRestoreDelay = 5 * time.Second
	// blockMemoryFactor covers the garbage of evicted blocks. At 1, a leaf that streams collects after every few.
	blockMemoryFactor = 1.5
	// blockIdleTimeout is how long, within a factor of two, an unused block keeps spare bytes.
	blockIdleTimeout = 30 * time.Second
)

// spareMemory is the state of Config.spareCacheBytes.
type spareMemory struct {
	// takenBytes is the last argument of ShrinkSpareEntries.
	takenBytes int
	// releaseTimer is set while blocks use spare bytes.
	releaseTimer event.Timer
}

// attachMemoryBudget sets b.memory to the configured memory budget, or else to a new one, and gives it the limits of the broker's role.
func (b *Broker) attachMemoryBudget() {
	b.memory = cmp.Or(b.config.Server.Memory, budget.New(nil))
	b.memory.SetLimits(budget.BrokerLimits(b.config.Role.IsRelay()))
	b.memory.AttachBroker(b)
}

// CountRequestBytes implements budget.Broker.
func (b *Broker) CountRequestBytes() int { return b.server.CountRequestBytes() }

// ShrinkSpareEntries implements budget.Broker.
func (b *Broker) ShrinkSpareEntries(byteCount int) {
	b.spare.takenBytes = byteCount
	b.divideSpareBytes()
}

// divideSpareBytes gives the node cache's blocks what they use of the spare bytes, and the entry cache the rest.
func (b *Broker) divideSpareBytes() {
	b.nodes.SetSpareBytes(int(float64(max(b.config.spareCacheBytes-b.spare.takenBytes, 0)) / blockMemoryFactor))
	borrowedBytes := b.nodes.GetBorrowedBytes()
	b.backend.Cache.Shrink(b.spare.takenBytes + int(float64(borrowedBytes)*blockMemoryFactor))
	if borrowedBytes > 0 && b.spare.releaseTimer == nil {
		b.spare.releaseTimer = b.loop.NewTimer(func() {
			b.spare.releaseTimer = nil
			b.nodes.ReleaseIdleBlocks()
			b.divideSpareBytes()
		})
		b.spare.releaseTimer.Reset(blockIdleTimeout)
	}
}

// ShrinkCaches implements budget.Broker.
func (b *Broker) ShrinkCaches(byteCount int) {
	b.nodes.Shrink(byteCount)
	if !b.memory.NeedsMinimalEntryCache() || !b.config.isCacheElastic {
		return
	}
	if b.restoreTimer == nil {
		b.restoreTimer = b.loop.NewTimer(b.restoreEntryCache)
		b.replaceEntryCache(cache.NewEntries(minimalEntryCacheBytes, 0))
	}
	b.restoreTimer.Reset(entryCacheRestoreDelay)
}

func (b *Broker) restoreEntryCache() {
	if b.memory.NeedsMinimalEntryCache() {
		b.restoreTimer.Reset(entryCacheRestoreDelay)
		return
	}
	_, entries := b.config.newCaches()
	b.restoreTimer = nil
	b.replaceEntryCache(entries)
}

func (b *Broker) replaceEntryCache(entries *cache.Entries) {
	// Scratch items may alias the old ring.
	b.server.DropReadScratch()
	b.backend.DropScratch()
	b.backend.SetCache(entries)
}
