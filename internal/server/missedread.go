package server

import (
	"slices"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/wire"
)

// A server keeps up to maxFreeReadCount reads for reuse, of those within the other two bounds.
const (
	maxFreeReadCount    = 512
	maxFreeReadKeyCount = 24
	maxFreeReadKeyBytes = 1 << 10
)

// lookup is a result of Backend.LookupKeys. The items' Data may have become invalid.
type lookup struct {
	items          []kv.Item
	missingIndexes []int
}

// missedRead holds all the memory of a read that the head satisfies and that needs a fetch, so that a miss
// allocates nothing. It is reused once its request has no reference, but not within the callback that released the last one.
type missedRead struct {
	entryRead
	ownRequest request
	keyBytes   []byte
}

// startMissedRead admits message, which it copies. result is the lookup of its keys at the head.
func (c *connection) startMissedRead(id uint64, message *wire.Read, result lookup) {
	s, keyBytes := c.server, 0
	for _, key := range message.Keys {
		keyBytes += len(key)
	}
	if err := s.requests.checkCapacity(c, wire.TypeRead, keyBytes); err != nil {
		c.send(id, wire.NewError(err))
		return
	}
	m := s.takeMissedRead()
	m.keys, m.keyBytes = appendKeyCopies(slices.Grow(m.keys[:0], len(message.Keys)), slices.Grow(m.keyBytes[:0], keyBytes), message.Keys)
	m.ownRequest = request{cost: cap(m.keyBytes) + cap(m.keys)*keyOverheadBytes, minVersion: message.Freshness.Version, owner: m}
	s.requests.insert(&m.ownRequest, c, id, message)
	m.fetchCount = 0
	m.continueFrom(result)
}

func (s *Server) takeMissedRead() *missedRead {
	if last := len(s.freeReads) - 1; last >= 0 {
		m := s.freeReads[last]
		s.freeReads[last], s.freeReads = nil, s.freeReads[:last]
		return m
	}
	m := new(missedRead)
	m.init(s, &m.ownRequest, nil, func(reply *wire.ReadReply) { m.request.replyWithItems(reply, m.keys...) })
	return m
}

func (m *missedRead) recycle() {
	if s := m.server; len(s.freeReads) < maxFreeReadCount && cap(m.keys) <= maxFreeReadKeyCount && cap(m.keyBytes) <= maxFreeReadKeyBytes {
		s.freeReads = append(s.freeReads, m)
	}
}
