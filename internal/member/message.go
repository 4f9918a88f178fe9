package member

import "holloway.example/rootcast/internal/wire"

type statusMessage struct {
	id   uint64
	json []byte // a kv.MemberStatus
}

// Code implements wire.Layout.
func (m *statusMessage) Code(c *wire.Codec) {
	c.Uint64(&m.id)
	c.Bytes(&m.json)
}
