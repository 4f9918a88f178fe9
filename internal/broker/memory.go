package broker

import (
	"cmp"
	"time"

	"holloway.example/rootcast/internal/broker/cache"
	"holloway.example/rootcast/internal/platform/budget"
)

const (
	// minimalEntryCacheBytes is the entry cache's size until the memory budget has not needed its memory for entryCacheRestoreDelay.
	minimalEntryCacheBytes = 2 << 20
	entryCacheRestoreDelay = 5 * time.Second
)

// attachMemoryBudget sets b.memory to the configured memory budget, or else to a new one, and gives it the limits of the broker's role.
func (b *Broker) attachMemoryBudget() {
	b.memory = cmp.Or(b.config.Server.Memory, budget.New(nil))
	b.memory.SetLimits(budget.BrokerLimits(b.config.Role.IsRelay()))
	b.memory.AttachBroker(b)
}

// CountRequestBytes implements budget.Broker.
func (b *Broker) CountRequestBytes() int { return b.server.CountRequestBytes() }

// ShrinkSpareEntries implements budget.Broker.
func (b *Broker) ShrinkSpareEntries(byteCount int) { b.backend.Cache.Shrink(byteCount) }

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
