package resp

import (
	"slices"

	"holloway.example/rootcast/internal/kv"
)

// Cache is the entry cache of the broker in this process.
type Cache interface {
	// ReadCached returns the items of keys from a snapshot at least as new as minimum, or false. Call it on the loop.
	ReadCached(minimum kv.Token, keys [][]byte) (snapshot kv.Token, items []kv.Item, isAnswered bool)
}

// cachedRead answers a connection's pending GETs on the broker's loop, which saves the
// socket and the codec between the gateway and its broker (journal/redis-gateway.md).
// The loop owns the connection's batch and output from Post until it sends on done.
type cachedRead struct {
	// run is allocated once. It sends the snapshot of the replies that it appended, or zero.
	run  func()
	done chan kv.Token
}

func (c *connection) prepareCachedRead() {
	c.cachedRead.done = make(chan kv.Token, 1)
	c.cachedRead.run = func() {
		snapshot, items, isAnswered := c.gateway.broker.Cache.ReadCached(c.user.session.Token(), c.batch.Keys())
		if !isAnswered || slices.ContainsFunc(items, kv.Item.IsChunked) {
			snapshot, items = kv.Token{}, nil
		}
		for _, item := range items {
			c.output.appendValue(item.Data, item.Exists())
		}
		c.cachedRead.done <- snapshot
	}
}

// tryCachedRead appends the replies to the pending GETs, unless any of them needs the client.
func (c *connection) tryCachedRead() bool {
	if !c.isEstablished {
		return false
	}
	replyStart := len(c.output.buffer)
	c.gateway.broker.Post(c.cachedRead.run)
	snapshot, session := <-c.cachedRead.done, c.user.session
	if snapshot.IsZero() || snapshot.Version > session.Token().Version && session.Observe(snapshot) != nil {
		c.output.buffer = c.output.buffer[:replyStart]
		return false
	}
	return true
}
