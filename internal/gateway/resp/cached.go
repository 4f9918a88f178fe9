package resp

import (
	"slices"

	"holloway.example/rootcast/internal/kv"
)

// valueHeaderBytes is the most that a reply adds to an inline value.
const valueHeaderBytes = 9

// Cache is the entry cache of the broker in this process.
type Cache interface {
	// ReadCached returns the items of keys from a snapshot at least as new as minimum, if user may read them.
	// It may be called, and the items used, only within Broker.RunExclusively.
	ReadCached(user uint32, minimum kv.Token, keys [][]byte) (snapshot kv.Token, items []kv.Item, isAnswered bool)
}

// cachedRead answers a connection's pending GETs from the Cache, which saves the socket
// and the codec between the gateway and its broker (journal/redis-gateway.md).
type cachedRead struct {
	// run is allocated once. It appends the replies and sets snapshot, or sets snapshot to zero.
	run      func()
	snapshot kv.Token
	// requiredBytes is the reservation that the replies lacked, or 0.
	requiredBytes int
}

func (c *connection) appendCachedValues() {
	snapshot, items, isAnswered := c.gateway.broker.Cache.ReadCached(c.user.uid, c.user.session.Token(), c.batch.Keys())
	replyBytes := len(c.output.buffer)
	for _, item := range items {
		replyBytes += len(item.Data) + valueHeaderBytes
		isAnswered = isAnswered && !item.IsChunked()
	}
	c.cachedRead.snapshot, c.cachedRead.requiredBytes = kv.Token{}, 0
	if !isAnswered {
		return
	}
	if replyBytes > max(2*c.output.bufferLimitBytes, c.output.reservation.byteCount) {
		c.cachedRead.requiredBytes = replyBytes
		return
	}
	c.output.buffer = slices.Grow(c.output.buffer, replyBytes-len(c.output.buffer))
	for _, item := range items {
		c.output.appendValue(item.Data, item.Exists())
	}
	c.cachedRead.snapshot = snapshot
}

// tryCachedRead appends the replies to the pending GETs and raises the session's token, unless any GET needs the client.
func (c *connection) tryCachedRead() bool {
	if c.needsLatest() {
		return false
	}
	replyStart := len(c.output.buffer)
	c.gateway.broker.RunExclusively(c.cachedRead.run)
	if c.cachedRead.requiredBytes > 0 && c.output.reservation.tryGrowTo(c.cachedRead.requiredBytes) {
		c.gateway.broker.RunExclusively(c.cachedRead.run)
	}
	snapshot, session := c.cachedRead.snapshot, c.user.session
	if snapshot.IsZero() || snapshot.Version > session.Token().Version && session.Observe(snapshot) != nil {
		c.output.buffer = c.output.buffer[:replyStart]
		return false
	}
	return true
}
