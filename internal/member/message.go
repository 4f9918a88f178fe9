package member

import (
	"encoding/binary"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"holloway.example/rootcast/internal/event"
	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/wire"
)

// peerProtocolVersion is the version of the frames between members. A frame is a
// frameType byte and the message's fields.
const peerProtocolVersion = 2

type frameType uint8

// The values are part of the wire format. Only framePong and frameChunkReply travel from acceptor to dialer.
const (
	frameHello         frameType = iota + 1 // helloMessage
	framePing                               // announcement, or no fields from the first release
	framePong                               // likewise
	frameRaft                               // raftMessage
	frameForward                            // forwardMessage
	frameForwardReply                       // forwardReply
	frameReport                             // reportMessage
	frameStatus                             // statusMessage without JSON
	frameStatusReply                        // statusMessage
	frameTransferStart                      // raftMessage with a MsgSnap
	frameChunk                              // chunkMessage
	frameChunkReply                         // no fields
	frameGrace                              // ignored; only release 0.3.0 sends it
	frameRecovery                           // rejoin.Message
	// Release 0.3.0 has three more types, which it sends only to a peer that asks for them.
	_
	_
	_
	// The following ones are sent from statemachine.LevelIsolation on.
	framePins          // pinReport
	frameSnapshotFetch // snapshotFetch
	frameSnapshotReply // snapshotReply
	frameEcho          // echoMessage
	frameEchoReply     // echoMessage
	frameWithdraw      // withdrawMessage
)

// channel is the purpose of a connection. Each has its own, so heartbeats never queue behind bulk data.
type channel uint8

const (
	channelControl  channel = iota // heartbeats, votes, acknowledgments, status
	channelBulk                    // log entries and forwarded batches
	channelTransfer                // one checkpoint
	channelCount
)

// identity is what a member claims on its connections. Raft traffic is accepted
// only from the same store. Recovery epochs need no field: they are part of the Raft term.
type identity struct {
	store  kv.StoreID
	raftID uint64
}

// helloMessage is the first frame of a connection. The protocol version is its
// first byte in every version.
type helloMessage struct {
	protocol uint8
	channel  channel
	identity identity
}

// Code implements wire.Layout.
func (m *helloMessage) Code(c *wire.Codec) {
	wire.Uint(c, &m.protocol)
	wire.Uint(c, &m.channel)
	wire.Uint(c, &m.identity.store)
	c.Uint64(&m.identity.raftID)
}

// freshness tells a follower how current its leader is.
type freshness struct {
	// quorumAge is the time since the sender had contact with a majority.
	quorumAge time.Duration
	// commitIndex is the sender's. Raft's own field stops at what the follower holds.
	commitIndex uint64
}

// Code implements wire.Layout.
func (m *freshness) Code(c *wire.Codec) {
	c.Duration(&m.quorumAge)
	c.Uint64(&m.commitIndex)
}

type raftMessage struct {
	freshness
	protobuf []byte
}

// Code implements wire.Layout.
func (m *raftMessage) Code(c *wire.Codec) {
	m.freshness.Code(c)
	c.Bytes(&m.protobuf)
}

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
	digests [2]indexedDigest
}

// Code implements wire.Layout.
func (m *reportMessage) Code(c *wire.Codec) {
	c.Bool(&m.isCheckpointing)
	for index := range m.digests {
		c.Uint64(&m.digests[index].index)
		c.Array(m.digests[index].digest[:])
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

// chunkMessage carries records of a checkpoint. Each gets one frameChunkReply;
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

const (
	maxChunkRecords = 1 << 16
	// maxBatchBytes leaves room in a frame for the headers around one batch.
	maxBatchBytes = event.MaxFrameBytes - 4096
	// maxScratchBytes is the largest encoding buffer that is reused. A connection may still share a larger one.
	maxScratchBytes = event.MaxCopiedFrameBytes
)

// frameCodec encodes frames into one reused buffer. It is not safe for concurrent use.
type frameCodec struct {
	wire.Codec
	frame []byte
}

// encode returns a frame that is valid until the next call.
func (f *frameCodec) encode(kind frameType, message wire.Layout) []byte {
	f.releaseLargeBuffer()
	f.frame = f.Append(append(f.frame[:0], byte(kind)), message)
	return f.frame
}

// encodeRaft is encode for a raftMessage. It marshals message in place, because
// each copy of a large entry delays the loop's heartbeats.
func (f *frameCodec) encodeRaft(kind frameType, message *raftpb.Message, sender freshness) []byte {
	header := binary.AppendUvarint(f.encode(kind, &sender), uint64(proto.Size(message)))
	var err error
	f.frame, err = proto.MarshalOptions{}.MarshalAppend(header, message)
	mustSucceed(err)
	return f.frame
}

// encodeAppendHead is encodeRaft for a message with one entry, whose data it leaves out. That must end the frame.
func (f *frameCodec) encodeAppendHead(message *raftpb.Message, sender freshness) []byte {
	const messageEntriesField, entryDataField = 7, 4
	entries := message.GetEntries()
	entry, dataBytes := entries[0], len(entries[0].GetData())
	// Protobuf allows any order of fields, so one that ends with the data can follow the others.
	marshalWithField := func(others proto.Message, field protowire.Number, fieldHead []byte) []byte {
		head, err := proto.Marshal(others)
		mustSucceed(err)
		head = protowire.AppendVarint(protowire.AppendTag(head, field, protowire.BytesType), uint64(len(fieldHead)+dataBytes))
		return append(head, fieldHead...)
	}
	head := marshalWithField(&raftpb.Entry{Term: entry.Term, Index: entry.Index, Type: entry.Type}, entryDataField, nil)
	message.Entries = nil
	head = marshalWithField(message, messageEntriesField, head)
	message.Entries = entries
	return append(binary.AppendUvarint(f.encode(frameRaft, &sender), uint64(len(head)+dataBytes)), head...)
}

// releaseLargeBuffer frees the memory that a large frame left behind.
func (f *frameCodec) releaseLargeBuffer() {
	if cap(f.frame) > maxScratchBytes {
		f.frame = nil
	}
}

// decodeRaft returns a message that does not alias body.
func (f *frameCodec) decodeRaft(body []byte) (*raftpb.Message, freshness, error) {
	var envelope raftMessage
	if err := f.Parse(body, &envelope); err != nil {
		return nil, freshness{}, err
	}
	message := new(raftpb.Message)
	return message, envelope.freshness, proto.Unmarshal(envelope.protobuf, message)
}
