package resp

import (
	"slices"
	"sync"

	"holloway.example/rootcast/internal/model/kv"
)

// valueHeaderBytes is the most that a reply adds to an inline value.
const valueHeaderBytes = 9

// Cache is the entry cache of the broker in this process.
type Cache interface {
	// ReadCached returns the items of keys from a snapshot at least as new as minimum, if user may read them.
	// It may be called, and the items used, only within a callback of Broker.Post.
	ReadCached(user uint32, minimum kv.Token, keys [][]byte) (snapshot kv.Token, items []kv.Item, isAnswered bool)
}

// cachedRead answers a connection's pending GETs from the Cache, which saves the socket
// and the codec between the gateway and its broker (journal/redis-gateway.md).
type cachedRead struct {
	// run is allocated once. It appends the replies and sets snapshot, or sets snapshot to zero.
	run      func()
	done     sync.WaitGroup
	snapshot kv.Token
	// requiredBytes is the reservation that the replies lacked, or 0.
	requiredBytes int
}

// runCachedRead posts appendCachedValues to the broker's loop, which owns the connection's fields until that returns.
func (c *connection) runCachedRead() {
	c.cachedRead.done.Add(1)
	c.gateway.broker.Post(c.cachedRead.run)
	c.cachedRead.done.Wait()
}

func (c *connection) appendCachedValues() {
	defer c.cachedRead.done.Done()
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
	c.runCachedRead()
	if c.cachedRead.requiredBytes > 0 && c.output.reservation.tryGrowTo(c.cachedRead.requiredBytes) {
		c.runCachedRead()
	}
	snapshot, session := c.cachedRead.snapshot, c.user.session
	if snapshot.IsZero() || snapshot.Version > session.Token().Version && session.Observe(snapshot) != nil {
		c.output.buffer = c.output.buffer[:replyStart]
		return false
	}
	return true
}
