package broker

import (
	"time"

	"holloway.example/rootcast/internal/cache"
	"holloway.example/rootcast/internal/fingerprint"
)

const (
	// Above usualDemandBytes, the entry cache gives up spareYieldFactor times the demand. The factor covers the demand's garbage.
	usualDemandBytes = 4 << 20
	spareYieldFactor = 3
	// maxYieldedBytes is about what a leaf's node cache and buffers can yield. Above it the entry cache shrinks too.
	maxYieldedBytes = 25 << 20
	// shrunkEntryCacheBytes is the entry cache's size until the demand has been lower for entryCacheRestoreDelay.
	shrunkEntryCacheBytes  = 2 << 20
	entryCacheRestoreDelay = 5 * time.Second
)

// SetGatewayBytes records the memory of the process's Redis gateway. Caches and buffers yield to it,
// and then new requests. It returns the memory of the broker's own requests, watches and connections.
// It runs on the loop. See journal/broker-memory.md.
func (b *Broker) SetGatewayBytes(byteCount int) (retainedBytes int) {
	b.server.SetExternalBytes(byteCount)
	return b.demandBytes - byteCount
}

// SetBufferBytes records the memory of the loop's input and output, to which the entry cache yields. It runs on the loop.
func (b *Broker) SetBufferBytes(byteCount int) {
	b.bufferBytes = byteCount
	b.yieldSpareEntries()
}

func (b *Broker) yieldSpareEntries() {
	b.entries.Yield(spareYieldFactor * max(b.demandBytes+b.bufferBytes-usualDemandBytes, 0))
}

// yieldMemory shrinks what can be evicted, given that demandBytes cannot.
func (b *Broker) yieldMemory(demandBytes int) {
	b.demandBytes = demandBytes
	b.yieldSpareEntries()
	if b.nodes.Yield(demandBytes); b.config.YieldBuffers != nil {
		b.config.YieldBuffers(demandBytes)
	}
	if demandBytes <= maxYieldedBytes || !b.config.isCacheElastic {
		return
	}
	if b.restoreTimer == nil {
		b.restoreTimer = b.loop.NewTimer(b.restoreEntryCache)
		b.replaceEntryCache(cache.NewEntries(shrunkEntryCacheBytes, 0))
	}
	b.restoreTimer.Reset(entryCacheRestoreDelay)
}

func (b *Broker) restoreEntryCache() {
	if b.demandBytes > maxYieldedBytes {
		b.restoreTimer.Reset(entryCacheRestoreDelay)
		return
	}
	_, entries := b.config.newCaches()
	b.restoreTimer = nil
	b.replaceEntryCache(entries)
}

func (b *Broker) replaceEntryCache(entries *cache.Entries) {
	// The server's scratch items may alias the old ring.
	b.server.DropReadScratch()
	b.entries = entries
	b.entries.Reset(fingerprint.Hasher(b.server.Store()))
}
