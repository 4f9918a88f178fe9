package member

import (
	"holloway.example/rootcast/internal/member/apply"
	"holloway.example/rootcast/internal/wire"
)

// reportMessage is sent periodically to every peer.
type reportMessage struct {
	isCheckpointing bool
	// digests holds the newest sampled digest and the newest digest.
	digests [2]apply.IndexedDigest
}

// Code implements wire.Layout.
func (m *reportMessage) Code(c *wire.Codec) {
	c.Bool(&m.isCheckpointing)
	for index := range m.digests {
		c.Uint64(&m.digests[index].Index)
		c.Array(m.digests[index].Digest[:])
	}
}

type statusMessage struct {
	id   uint64
	json []byte // a kv.MemberStatus
}

// Code implements wire.Layout.
func (m *statusMessage) Code(c *wire.Codec) {
	c.Uint64(&m.id)
	c.Bytes(&m.json)
}
