package server

import (
	"slices"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
)

// maxSharedItemBytes bounds the buffer of sharedItems, which stays allocated.
const maxSharedItemBytes = maxScratchBytes

// sharedItems holds the encoded items of one large reply, which connections write without a copy. The children
// of a relay often read the same keys, and then share it, also at different versions. See journal/exchange.md.
//
// Invariant: encoded does not change while one of conns has unwritten output.
type sharedItems struct {
	encoded []byte
	conns   []event.Conn
}

// shareEncoding returns the encoding of items, of at most maxBytes, for conn to write. It returns nil while other items are unwritten.
func (s *sharedItems) shareEncoding(conn event.Conn, items []kv.Item, maxBytes int) []byte {
	s.conns = slices.DeleteFunc(s.conns, func(other event.Conn) bool { return other.QueuedBytes() == 0 })
	if !wire.IsEncodingOf(s.encoded, items) {
		if len(s.conns) > 0 {
			return nil
		}
		if cap(s.encoded) < maxBytes {
			s.encoded = make([]byte, 0, maxBytes)
		}
		s.encoded = wire.AppendItems(s.encoded[:0], items)
	}
	if !slices.Contains(s.conns, conn) {
		s.conns = append(s.conns, conn)
	}
	return s.encoded
}

func (c *connection) sendWideReply(id uint64, reply *wire.ReadReply) (frameBytes int) {
	s, replyBytes := c.sender, measureReadReply(reply)
	c.conn.PrepareSend(replyBytes)
	if replyBytes <= maxNarrowReplyBytes {
		return c.sendFrame(slices.Grow(s.frame[:0], replyBytes), id, reply)
	}
	var encoded []byte
	if replyBytes <= maxSharedItemBytes {
		encoded = s.sharedItems.shareEncoding(c.conn, reply.Items, replyBytes)
	}
	if encoded == nil {
		encoded = wire.AppendItems(make([]byte, 0, replyBytes), reply.Items)
	}
	s.frame = wire.AppendReplyHead(s.frame[:0], id, reply)
	c.conn.SendParts(s.frame, encoded, nil)
	return len(s.frame) + len(encoded)
}
