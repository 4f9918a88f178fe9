package peernet

import (
	"cmp"
	"errors"

	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/flow"
)

const (
	redialTicks = 2
	pingTicks   = 4
	pongTicks   = 30
	// silenceTicks without a pong or a FrameProgress close a link.
	silenceTicks = pingTicks + pongTicks
)

var (
	errPingTimeout = errors.New("ping timed out")
	errDuplicate   = errors.New("the acceptor is connected to another process with the dialer's name and Raft ID")
)

// Link is an outgoing connection to a peer. Pings detect a connection that drops
// everything silently, which TCP would take minutes to notice or to recover from. A slow one stays open.
type Link struct {
	network *Network
	Peer    *Peer
	channel Channel
	// onClose is called when the connection fails. Frames sent on it may be lost.
	onClose func(err error)
	// OnChunkReply is set on ChannelTransfer only.
	OnChunkReply func()

	Conn event.Conn // nil while disconnected
	// HasFailed is true from a failure until the next pong.
	HasFailed bool
	// idleTicks counts from the last dial, failure or pong, and unpingedTicks from the last ping.
	idleTicks, unpingedTicks int
	pacer                    flow.Pacer
	// pongStore is the store in the last pong since the dial, or 0.
	pongStore kv.StoreID
}

// Dial connects unless the link is connected, or the peer's address is unknown.
func (l *Link) Dial() {
	address := cmp.Or(l.network.Config.DialAddresses[l.Peer.Name], l.Peer.Address)
	if l.Conn != nil || address == "" {
		return
	}
	l.Conn = l.network.Loop.Dial(event.Endpoint{Name: l.Peer.Name, Address: address, Service: event.ServicePeer}, l)
	l.idleTicks = 0
	isUndialed := !l.Peer.hasRecentInbound(l.network.TickCount)
	l.pongStore = 0
	l.SendMessage(FrameHello, &Hello{Protocol: ProtocolVersion, Channel: l.channel, Identity: l.network.Known.Self, IsUndialed: isUndialed})
	l.sendPing(0)
	l.declareRevision()
	l.sendRecoveries()
}

func (l *Link) sendRecoveries() {
	if recoveries := &l.network.Known.Recoveries; !recoveries.IsEmpty() {
		l.SendMessage(FrameRecoveries, recoveries)
	}
}

// sendPing takes the size of the fragment that the ping follows, or zero. It does nothing on a disconnected link.
func (l *Link) sendPing(fragmentBytes int) {
	if l.Conn != nil {
		l.unpingedTicks = 0
		l.pacer.RecordPing(fragmentBytes, l.network.Loop.Now())
		l.Conn.Send(l.network.encodeAnnouncement(FramePing))
	}
}

// Send drops frame if the link is disconnected.
func (l *Link) Send(frame []byte) {
	if l.Conn != nil {
		l.pacer.RecordFrame(len(frame))
		l.Conn.Send(frame)
	}
}

// SendMessage encodes message, and drops it if the link is disconnected.
func (l *Link) SendMessage(kind FrameType, message wire.Layout) {
	l.Send(l.network.Codec.Encode(kind, message))
}

// Close disconnects without calling onClose.
func (l *Link) Close() {
	if l.Conn != nil {
		l.Conn.Close()
		l.Conn, l.idleTicks, l.pacer = nil, 0, flow.Pacer{}
	}
	if l.channel == ChannelBulk {
		l.Peer.closeStripes()
	}
}

// Tick redials, pings, or detects a ping timeout.
func (l *Link) Tick() {
	l.idleTicks++
	l.unpingedTicks++
	switch {
	case l.Conn == nil:
		// The peers refuse a process that is not a member or is a duplicate, and log each attempt.
		if l.idleTicks >= base.RetryTicks || l.idleTicks >= redialTicks && l.network.Known.IsMember() && !l.Peer.hasRefusedDuplicate {
			l.Dial()
		}
	case l.idleTicks >= silenceTicks && l.network.TickCount >= l.Peer.progressExpiryTicks[l.channel]:
		l.HandleClose(errPingTimeout)
	case l.unpingedTicks >= pingTicks:
		// A peer that receives pings reports no progress, so a link that loses only its pongs times out.
		l.sendPing(0)
	}
}

// HandleFrame implements event.Handler.
func (l *Link) HandleFrame(frame []byte) {
	switch kind := FrameType(frame[0]); {
	case kind == FramePong:
		l.HasFailed = false
		l.idleTicks = 0
		if l.pacer.RecordPong(l.network.Loop.Now()) && l.network.Consensus != nil {
			l.network.Consensus.HandleFragmentDelivery()
		}
		if message, err := l.network.HandleAnnouncement(l.Peer.Name, kind, frame[1:]); err != nil {
			l.HandleClose(err)
		} else {
			l.pongStore = message.Store
			l.network.OnPong(l.Peer.Name, message)
		}
	case kind == FrameDuplicate:
		var notice DuplicateNotice
		err := l.network.Codec.Parse(frame[1:], &notice)
		if err == nil {
			l.Peer.hasRefusedDuplicate, err = !l.Peer.hasRecentInbound(l.network.TickCount), errDuplicate
			l.network.OnDuplicate(notice)
		}
		l.HandleClose(err)
	case kind == FrameChunkReply && l.OnChunkReply != nil:
		l.OnChunkReply()
	default:
		l.HandleClose(NewFrameError(kind))
	}
}

// HandleClose implements event.Handler.
func (l *Link) HandleClose(err error) {
	if l.Conn != nil {
		l.Close()
		l.HasFailed = true
		l.onClose(err)
	}
}

// SendRaft sends message on a connected link. It shares a large entry, which Raft puts in a message of its own.
func (l *Link) SendRaft(kind FrameType, message *raftpb.Message, sender Freshness) {
	var data []byte
	if entries := message.GetEntries(); len(entries) == 1 {
		data = entries[0].GetData()
	}
	switch {
	case kind == FramePackedAppend && l.channel == ChannelBulk && len(data) >= minStripedBytes:
		l.Peer.sendStriped(l.network.Codec.encodeAppendHead(kind, message, sender), data)
	case len(data) > base.MaxCopiedBatchBytes:
		l.SendShared(l.network.Codec.encodeAppendHead(kind, message, sender), data)
	default:
		l.Send(l.network.Codec.EncodeRaft(kind, message, sender))
	}
}

// SendShared sends one frame on a connected link. Nobody may modify shared afterwards.
func (l *Link) SendShared(head, shared []byte) {
	l.pacer.RecordFrame(len(shared))
	l.Conn.SendParts(head, shared, nil)
}
