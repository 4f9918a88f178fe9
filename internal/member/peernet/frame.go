package peernet

import (
	"encoding/binary"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/recovery/rejoin"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
)

// ProtocolVersion is the version of the frames between members. A frame is a
// FrameType byte and the message's fields.
const ProtocolVersion = 2

// FrameType is the first byte of a frame.
type FrameType uint8

// The values are part of the wire format. Only FramePong, FrameChunkReply and FrameDuplicate travel from acceptor to dialer.
const (
	FrameHello         FrameType = iota + 1 // Hello
	FramePing                               // announcement
	FramePong                               // announcement
	FrameRaft                               // raftMessage
	FrameForward                            // forwardMessage
	FrameForwardReply                       // forwardReply
	FrameReport                             // reportMessage
	FrameStatus                             // StatusMessage
	FrameStatusReply                        // StatusMessage
	FrameTransferStart                      // raftMessage with a MsgSnap
	FrameChunk                              // chunkMessage
	FrameChunkReply                         // no fields
	FrameProgress                           // Progress
	FrameRecovery                           // rejoin.Message
	_
	_
	_
	FramePins          // pinReport
	FrameSnapshotFetch // snapshotFetch
	FrameSnapshotReply // snapshotReply
	FrameEcho          // echoMessage
	FrameEchoReply     // echoMessage
	FrameWithdraw      // withdrawMessage
	_                  // Release 0.8.0 sends it only to a member of another store.
	FrameRecoveries    // rejoin.RecoveryEpochs, unless empty
	// FrameDuplicate is the last frame of a connection that was refused because the acceptor dials another process of that name.
	FrameDuplicate // DuplicateNotice
	// The following ones are sent from statemachine.LevelCapacity on.
	FrameForwardFragment // forwardFragment
	FramePadding         // any bytes, which are ignored
	FrameRateQuery       // no fields
	FrameRateReply       // rateReply
	FramePackedAppend    // raftMessage with a MsgApp, whose one entry has the data of statemachine.Packer
	// FrameStripeMarker is sent from wire.RevisionIntegrity on. Its one byte is the Channel of a stripe, whose next append it stands for.
	FrameStripeMarker
)

// NewFrameError returns the error for a frame that its connection must not carry.
func NewFrameError(kind FrameType) error { return fmt.Errorf("unexpected frame type %d", kind) }

// Channel is the purpose of a connection. Each has its own, so heartbeats never queue behind bulk data.
type Channel uint8

// The values are part of the wire format.
const (
	ChannelControl     Channel = iota // heartbeats, votes, acknowledgments, status
	ChannelBulk                       // log entries and forwarded batches
	ChannelTransfer                   // one checkpoint
	channelFirstStripe                // packed appends of ChannelBulk, from wire.RevisionIntegrity on
	// channelProbe carries one FramePadding, from wire.RevisionIntegrity on.
	channelProbe = channelFirstStripe + stripeCount
	channelCount = channelProbe + 1
)

// Identity is what a member claims on its connections. Raft traffic is accepted
// only from the same store. Recovery epochs need no field: they are part of the Raft term.
type Identity struct {
	Store  kv.StoreID
	RaftID uint64
}

// Hello is the first frame of a connection. The protocol version is its
// first byte in every version.
type Hello struct {
	Protocol uint8
	Channel  Channel
	Identity Identity
	// IsUndialed means that the sender has no recent ping from the acceptor, which may therefore
	// dial another process of the same name.
	IsUndialed bool
}

// Code implements wire.Layout.
func (m *Hello) Code(c *wire.Codec) {
	wire.Uint(c, &m.Protocol)
	wire.Uint(c, &m.Channel)
	wire.Uint(c, &m.Identity.Store)
	c.Uint64(&m.Identity.RaftID)
	if c.HasTrailer(m.IsUndialed) {
		c.Bool(&m.IsUndialed)
	}
}

// DuplicateNotice lets a refused process detect that another one has recovered under its Raft ID.
type DuplicateNotice struct {
	Store      kv.StoreID
	Recoveries rejoin.RecoveryEpochs
}

// Code implements wire.Layout.
func (m *DuplicateNotice) Code(c *wire.Codec) {
	wire.Uint(c, &m.Store)
	m.Recoveries.Code(c)
}

// Freshness tells a follower how current its leader is.
type Freshness struct {
	// QuorumAge is the time since the sender had contact with a majority.
	QuorumAge time.Duration
	// CommitIndex is the sender's. Raft's own field stops at what the follower holds.
	CommitIndex uint64
}

// Code implements wire.Layout.
func (m *Freshness) Code(c *wire.Codec) {
	c.Duration(&m.QuorumAge)
	c.Uint64(&m.CommitIndex)
}

type raftMessage struct {
	Freshness
	protobuf []byte
}

// Code implements wire.Layout.
func (m *raftMessage) Code(c *wire.Codec) {
	m.Freshness.Code(c)
	c.Bytes(&m.protobuf)
}

// Codec encodes frames into one reused buffer. It is not safe for concurrent use.
type Codec struct {
	wire.Codec
	frame []byte
}

// Encode returns a frame that is valid until the next call.
func (f *Codec) Encode(kind FrameType, message wire.Layout) []byte {
	f.releaseLargeBuffer()
	f.frame = f.Append(append(f.frame[:0], byte(kind)), message)
	return f.frame
}

// EncodeRaft is Encode for a raftMessage. It marshals message in place, because
// each copy of a large entry delays the loop's heartbeats.
func (f *Codec) EncodeRaft(kind FrameType, message *raftpb.Message, sender Freshness) []byte {
	header := binary.AppendUvarint(f.Encode(kind, &sender), uint64(proto.Size(message)))
	var err error
	f.frame, err = proto.MarshalOptions{}.MarshalAppend(header, message)
	base.MustSucceed(err)
	return f.frame
}

// encodeAppendHead is EncodeRaft for a message with one entry, whose data it leaves out. That must end the frame.
func (f *Codec) encodeAppendHead(kind FrameType, message *raftpb.Message, sender Freshness) []byte {
	const messageEntriesField, entryDataField = 7, 4
	entries := message.GetEntries()
	entry, dataBytes := entries[0], len(entries[0].GetData())
	// Protobuf allows any order of fields, so one that ends with the data can follow the others.
	marshalWithField := func(others proto.Message, field protowire.Number, fieldHead []byte) []byte {
		head, err := proto.Marshal(others)
		base.MustSucceed(err)
		head = protowire.AppendVarint(protowire.AppendTag(head, field, protowire.BytesType), uint64(len(fieldHead)+dataBytes))
		return append(head, fieldHead...)
	}
	head := marshalWithField(&raftpb.Entry{Term: entry.Term, Index: entry.Index, Type: entry.Type}, entryDataField, nil)
	message.Entries = nil
	head = marshalWithField(message, messageEntriesField, head)
	message.Entries = entries
	return append(binary.AppendUvarint(f.Encode(kind, &sender), uint64(len(head)+dataBytes)), head...)
}

// releaseLargeBuffer drops a buffer that a connection may still share.
func (f *Codec) releaseLargeBuffer() {
	if cap(f.frame) > event.MaxCopiedFrameBytes {
		f.frame = nil
	}
}

// DecodeRaft returns a message that does not alias body.
func (f *Codec) DecodeRaft(body []byte) (*raftpb.Message, Freshness, error) {
	var envelope raftMessage
	if err := f.Parse(body, &envelope); err != nil {
		return nil, Freshness{}, err
	}
	message := new(raftpb.Message)
	return message, envelope.Freshness, proto.Unmarshal(envelope.protobuf, message)
}

// Announcement is the body of every ping and pong.
type Announcement struct {
	Store        kv.StoreID
	Epoch        uint64
	Members      []byte // empty unless confirmed
	AppliedIndex uint64
	Generation   uint64
	// IsCurrent means that the sender's cluster file names Generation, or that the sender's process has served the restored or forced Store.
	IsCurrent bool
}

// The second field of an Announcement holds the generation below these flags. Every earlier
// release parses it as a count of forced recoveries, so such a peer stays connected, and can be told to upgrade.
const (
	hasGenerationFlag = 1 << 63
	isCurrentFlag     = 1 << 62
)

// Code implements wire.Layout.
func (m *Announcement) Code(c *wire.Codec) {
	wire.Uint(c, &m.Store)
	field := m.Generation
	if field > 0 {
		field |= hasGenerationFlag
	}
	if m.IsCurrent && field > 0 {
		field |= isCurrentFlag
	}
	if c.Uint64(&field); field&hasGenerationFlag != 0 {
		m.Generation, m.IsCurrent = field&(isCurrentFlag-1), field&isCurrentFlag != 0
	}
	c.Uint64(&m.Epoch)
	c.Bytes(&m.Members)
	c.Uint64(&m.AppliedIndex)
	if rejoin.SkipLineage(c) {
		c.Bool(new(bool))
	}
}
