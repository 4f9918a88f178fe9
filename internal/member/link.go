package member

import (
	"cmp"
	"encoding/binary"
	"errors"

	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/event"
)

const (
	redialTicks = 2
	pingTicks   = 4
	// A ping times out after pongTicks, plus one tick for each slowLinkBytesPerTick that were sent before it.
	pongTicks            = 30
	slowLinkBytesPerTick = 16 << 10
)

var errPingTimeout = errors.New("ping timed out")

// link is an outgoing connection to a peer. Pings detect a connection that drops
// everything silently, which TCP would take minutes to notice or to recover from.
type link struct {
	replica *Replica
	peer    *peerState
	channel channel
	// onClose is called when the connection fails. Frames sent on it may be lost.
	onClose func(err error)
	// onChunkReply is set on channelTransfer only.
	onChunkReply func()

	conn event.Conn // nil while disconnected
	// idleTicks counts from the last dial, failure, ping or pong.
	idleTicks int
	// timeoutTicks is nonzero while a ping is unanswered.
	timeoutTicks   int
	bytesSincePing int
}

// dial connects unless the link is connected, or the peer's address is unknown.
func (l *link) dial() {
	address := cmp.Or(l.replica.config.DialAddresses[l.peer.Name], l.peer.Address)
	if l.conn != nil || address == "" {
		return
	}
	l.conn = l.replica.loop.Dial(event.Endpoint{Name: l.peer.Name, Address: address, Service: event.ServicePeer}, l)
	l.idleTicks, l.timeoutTicks, l.bytesSincePing = 0, 0, 0
	l.send(l.replica.codec.encode(frameHello,
		&helloMessage{protocol: peerProtocolVersion, channel: l.channel, identity: l.replica.identity}))
	l.send(l.replica.encodeAnnouncement(framePing))
}

// send drops frame if the link is disconnected.
func (l *link) send(frame []byte) {
	if l.conn != nil {
		l.bytesSincePing += len(frame)
		l.conn.Send(frame)
	}
}

// close disconnects without calling onClose.
func (l *link) close() {
	if l.conn != nil {
		l.conn.Close()
		l.conn, l.idleTicks = nil, 0
	}
}

func (l *link) tick() {
	l.idleTicks++
	switch {
	case l.conn == nil:
		// The peers refuse a process that is not a member, and log each attempt.
		if l.idleTicks >= retryTicks || l.idleTicks >= redialTicks && l.replica.isMember() {
			l.dial()
		}
	case l.timeoutTicks > 0:
		if l.idleTicks >= l.timeoutTicks {
			l.HandleClose(errPingTimeout)
		}
	case l.idleTicks >= pingTicks:
		l.timeoutTicks = pongTicks + l.bytesSincePing/slowLinkBytesPerTick
		l.idleTicks, l.bytesSincePing = 0, 0
		l.conn.Send(l.replica.encodeAnnouncement(framePing))
	}
}

// HandleFrame implements event.Handler.
func (l *link) HandleFrame(frame []byte) {
	switch kind := frameType(frame[0]); {
	case kind == framePong:
		l.idleTicks, l.timeoutTicks = 0, 0
		if message, err := l.replica.handleAnnouncement(frame[1:]); err != nil {
			l.HandleClose(err)
		} else {
			l.replica.observePong(l.peer.Name, message)
		}
	case kind == frameChunkReply && l.onChunkReply != nil:
		l.onChunkReply()
	default:
		l.HandleClose(newFrameError(kind))
	}
}

// HandleClose implements event.Handler.
func (l *link) HandleClose(err error) {
	if l.conn != nil {
		l.close()
		l.onClose(err)
	}
}

// sendForward sends message on a connected link. It shares a large batch if isImmutable, since a copy would delay the loop.
func (l *link) sendForward(message *forwardMessage, isImmutable bool) {
	if !isImmutable || len(message.batch) <= MaxCopiedBatchBytes {
		l.send(l.replica.codec.encode(frameForward, message))
		return
	}
	// The last byte of head is the length of an empty batch.
	head := l.replica.codec.encode(frameForward, &forwardMessage{id: message.id, term: message.term})
	l.sendShared(binary.AppendUvarint(head[:len(head)-1], uint64(len(message.batch))), message.batch)
}

// sendRaft sends message on a connected link. It shares a large entry, which Raft puts in a message of its own.
func (l *link) sendRaft(message *raftpb.Message, sender freshness) {
	if entries := message.GetEntries(); len(entries) == 1 && len(entries[0].GetData()) > MaxCopiedBatchBytes {
		l.sendShared(l.replica.codec.encodeAppendHead(message, sender), entries[0].GetData())
	} else {
		l.send(l.replica.codec.encodeRaft(frameRaft, message, sender))
	}
}

// sendShared sends one frame on a connected link. Nobody may modify shared afterwards.
func (l *link) sendShared(head, shared []byte) {
	l.bytesSincePing += len(shared)
	l.conn.SendParts(head, shared, nil)
}
