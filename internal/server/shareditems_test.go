package server

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
)

// unwrittenConn holds its last frame, and the shared part of it by reference.
type unwrittenConn struct {
	event.Conn
	head, shared []byte
}

func (c *unwrittenConn) Send(frame []byte) { c.SendParts(frame, nil, nil) }
func (c *unwrittenConn) SendParts(head, shared, _ []byte) {
	c.head, c.shared = bytes.Clone(head), shared
}
func (*unwrittenConn) PrepareSend(int)    {}
func (c *unwrittenConn) QueuedBytes() int { return len(c.head) + len(c.shared) }

func TestOnlyEqualItemsShareUnwrittenOutput(t *testing.T) {
	item := kv.Item{Version: 300, Size: 256, Data: make([]byte, 256)}
	items := slices.Repeat([]kv.Item{item}, 1000)
	for name, lastItems := range map[string][]kv.Item{
		"version": {{Version: 301, Size: item.Size, Data: item.Data}},
		"size":    {{Version: item.Version, Size: 257, Data: item.Data}},
		"data":    {{Version: item.Version, Size: item.Size, Data: bytes.Repeat([]byte{1}, 256)}},
		"length":  {{Version: item.Version, Size: item.Size, Data: item.Data[1:]}},
		"count":   nil,
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestHost(func() time.Duration { return 0 }, Options{}).server
			expectedFrames := map[*unwrittenConn][]byte{}
			sendItems := func(items []kv.Item) *unwrittenConn {
				conn, id := new(unwrittenConn), uint64(len(s.connections.open)+1)
				reply := &wire.ReadReply{Version: 1000 * id, Items: items}
				s.Accept(conn, childPeer)
				s.connections.open[id-1].send(id, reply)
				expectedFrames[conn] = new(wire.Codec).AppendFrame(nil, id, reply)
				for other, expected := range expectedFrames {
					if other.head != nil && !bytes.Equal(slices.Concat(other.head, other.shared), expected) {
						t.Fatalf("after reply %d, a queued frame differs from the encoding of its reply", id)
					}
				}
				return conn
			}
			otherItems := slices.Concat(items[1:], lastItems)
			first, second := sendItems(items), sendItems(items)
			buffer := &first.shared[0]
			if &second.shared[0] != buffer {
				t.Error("equal items have two buffers, expected one")
			}
			*second = unwrittenConn{}
			sendItems(otherItems)
			*first = unwrittenConn{}
			if &sendItems(otherItems).shared[0] != buffer {
				t.Error("the written buffer was not reused")
			}
		})
	}
}
