package member

import (
	"holloway.example/rootcast/internal/event"
	"holloway.example/rootcast/internal/member/apply"
	"holloway.example/rootcast/internal/wire"
)

// forwardMessage asks the leader of term to propose batch. It is never sent twice.
type forwardMessage struct {
	id    uint64
	term  uint64
	batch []byte
}

// Code implements wire.Layout.
func (m *forwardMessage) Code(c *wire.Codec) {
	c.Uint64(&m.id)
	c.Uint64(&m.term)
	c.Bytes(&m.batch)
}

// forwardReply has CodeOK if the batch entered the leader's log. With any other code it is in no log.
type forwardReply struct {
	id      uint64
	refusal wire.Error
}

// Code implements wire.Layout.
func (m *forwardReply) Code(c *wire.Codec) {
	c.Uint64(&m.id)
	m.refusal.Code(c)
}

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

// chunkMessage carries records of a checkpoint. Each gets one FrameChunkReply;
// the last gets it once the checkpoint is installed.
type chunkMessage struct {
	records [][]byte
	isLast  bool
}

// Code implements wire.Layout.
func (m *chunkMessage) Code(c *wire.Codec) {
	wire.Slice(c, &m.records, maxChunkRecords, (*wire.Codec).Bytes)
	c.Bool(&m.isLast)
}

const maxChunkRecords = 1 << 16

// maxBatchBytes leaves room in a frame for the headers around one batch.
const maxBatchBytes = event.MaxFrameBytes - 4096
