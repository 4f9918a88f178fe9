package peernet

import (
	"errors"
	"fmt"
	"slices"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
)

// FrameHandler handles the body of a frame, which is valid only during the call. An error closes the connection.
type FrameHandler func(inbound *Inbound, body []byte) error

type layoutPointer[Message any] interface {
	*Message
	wire.Layout
}

// Deliver decodes body and passes the message, which may alias body, to handle.
func Deliver[Message any, Pointer layoutPointer[Message]](inbound *Inbound, body []byte, handle func(*Inbound, Pointer)) error {
	message := Pointer(new(Message))
	err := inbound.network.Codec.Parse(body, message)
	if err == nil {
		handle(inbound, message)
	}
	return err
}

// NewHandler returns a FrameHandler whose messages handle may keep.
func NewHandler[Message any, Pointer layoutPointer[Message]](handle func(*Inbound, Pointer)) FrameHandler {
	return func(inbound *Inbound, body []byte) error { return Deliver(inbound, slices.Clone(body), handle) }
}

// Accept is an event.Acceptor. It closes a connection from anyone but another member of Known, after at most one announcement.
func (n *Network) Accept(conn event.Conn, remote event.Peer) event.Handler {
	if remote.Role != event.RoleMember {
		n.Logger.Warn("refused a peer connection: expected another member", "peer", remote.Name, "role", remote.Role)
		conn.Close()
	}
	return &Inbound{network: n, Conn: conn, name: remote.Name}
}

// Inbound is an accepted connection from a peer.
type Inbound struct {
	network   *Network
	Conn      event.Conn
	name      string
	Peer      *Peer // nil until the hello matches a member
	Hello     Hello // zero until the first frame
	hasPinged bool
	// receiveTick is the tick of the last input, and progressTick that of the last ping or of a later FrameProgress.
	receiveTick, progressTick int
	// Revision is the highest wire.Revision of both ends, or 0 until the peer has declared its own.
	Revision uint32
	queue    frameQueue
}

// HandleFrame implements event.Handler.
func (p *Inbound) HandleFrame(frame []byte) {
	if p.network.Phase != base.PhaseRunning && p.network.Phase != base.PhaseHandingOver {
		p.HandleClose(nil)
	} else if err := p.receiveFrame(frame); err != nil {
		p.closeWithError(FrameType(frame[0]), err)
	} else {
		p.reportProgress()
	}
}

func (p *Inbound) receiveFrame(frame []byte) error {
	if p.needsOrdering(FrameType(frame[0])) {
		return p.orderFrame(frame)
	}
	return p.dispatch(FrameType(frame[0]), frame[1:])
}

func (p *Inbound) closeWithError(kind FrameType, err error) {
	p.logClose(kind, err)
	p.HandleClose(err)
}

// HandleClose implements event.Handler.
func (p *Inbound) HandleClose(error) {
	p.Conn.Close()
	if p.Peer == nil || p.Peer.Inbound[p.Hello.Channel] != p {
		return
	}
	p.Peer.Inbound[p.Hello.Channel] = nil
	if p.Hello.Channel.isStripe() {
		p.Peer.deliverOrderedFrames() // It closes a bulk connection that waits for p.
	} else if p.network.Consensus != nil {
		p.network.Consensus.HandleInboundLoss(p)
	}
}

func (p *Inbound) dispatch(kind FrameType, body []byte) error {
	switch n := p.network; {
	case (p.Hello.Protocol == 0) != (kind == FrameHello):
		return errors.New("expected exactly one hello, as the first frame")
	case kind == FrameHello:
		return p.handleHello(body)
	case kind == FramePing && (!p.hasPinged || p.Revision != 0):
		return p.handlePing(body)
	case p.Peer == nil:
		return p.newUnknownMemberError()
	case isRevisionFrame(kind, body):
		return p.handleRevisionFrame(body)
	case p.Revision == 0:
		return errOldRelease
	case n.Handlers[kind] != nil:
		return n.Handlers[kind](p, body)
	case n.Consensus != nil && p.Hello.Identity.Store == n.Known.Self.Store:
		return n.Consensus.HandleFrame(p, kind, body)
	case p.Hello.Channel == ChannelTransfer:
		return errors.New("cannot accept a checkpoint: Raft is stopped, or the store differs")
	}
	return nil
}

func (p *Inbound) handleHello(body []byte) error {
	n := p.network
	if len(body) > 0 && body[0] != ProtocolVersion {
		return fmt.Errorf("peer protocol version is %d, expected %d", body[0], ProtocolVersion)
	}
	var hello Hello
	if err := n.Codec.Parse(body, &hello); err != nil {
		return err
	}
	if hello.Channel >= channelCount {
		return fmt.Errorf("unknown channel %d", hello.Channel)
	}
	p.Hello, p.progressTick = hello, n.TickCount
	p.attachToPeer()
	return nil
}

// handlePing also serves an unknown sender: it may have been added, or have to learn that it was removed.
func (p *Inbound) handlePing(body []byte) error {
	wasAttached := p.Peer != nil
	message, err := p.network.HandleAnnouncement(p.name, FramePing, body)
	if err != nil {
		return err
	}
	if !p.hasPinged && p.Hello.Channel == ChannelControl {
		p.logStoreMismatch(&message)
	}
	p.hasPinged, p.progressTick = true, p.network.TickCount
	p.Conn.Send(p.network.Codec.Encode(FramePong, p.network.BuildAnnouncement()))
	if !wasAttached && !p.attachToPeer() {
		if known := p.network.Known; p.isDuplicate() {
			p.Conn.Send(p.network.Codec.Encode(FrameDuplicate, &DuplicateNotice{Store: known.Self.Store, Recoveries: known.Recoveries}))
			return errDuplicate
		}
		return p.newUnknownMemberError()
	}
	p.Peer.recordInbound(p.network.TickCount)
	p.network.OnPing(p)
	return nil
}

// logStoreMismatch is silent if only one disk is provisional, because that one takes the ID of its peers' store by itself.
func (p *Inbound) logStoreMismatch(peer *Announcement) {
	isProvisional := func(m *Announcement) bool { return len(m.Members) == 0 && m.AppliedIndex > 0 }
	switch own := p.network.BuildAnnouncement(); {
	case peer.Store == own.Store || min(peer.Store, own.Store) == 0 || isProvisional(own) != isProvisional(peer):
	case isProvisional(own):
		p.network.Logger.Error("peer was bootstrapped with other members, another quota, store_id or certificate authority, or another release, so no store can start; "+
			"empty the data directories, and bootstrap all members from one cluster file", "peer", p.name)
	default:
		p.network.Logger.Warn("peer belongs to another store", "peer", p.name,
			"peer_store", peer.Store, "peer_generation", peer.Generation, "store", own.Store, "generation", own.Generation)
	}
}

// findPeer returns the member that the hello matches, or nil.
func (p *Inbound) findPeer() *Peer {
	if peer := p.network.FindName(p.name); peer != nil && peer.RaftID == p.Hello.Identity.RaftID {
		return peer
	}
	return nil
}

// isDuplicate reports whether this member has a working link to another process than the sender: one that holds
// this member's store while the sender holds another or none, or one with a connection that an undialed sender would replace.
// A restarted peer is a duplicate only until that link fails, or its replacement reaches the peer.
func (p *Inbound) isDuplicate() bool {
	peer := p.findPeer()
	if peer == nil || peer.Control.Conn == nil || peer.Control.HasFailed {
		return false
	}
	ownStore, senderStore := p.network.Known.Self.Store, p.Hello.Identity.Store
	// Without a leader, the dialed process may itself have just changed stores, in a bootstrap or a forced recovery.
	if senderStore != ownStore && peer.Control.pongStore == ownStore && (senderStore == 0 || p.network.IsServingWithLeader()) {
		return true
	}
	return p.Hello.IsUndialed && peer.Inbound[p.Hello.Channel] != nil
}

// attachToPeer reports whether the hello matches a member, and is no duplicate.
func (p *Inbound) attachToPeer() bool {
	peer := p.findPeer()
	if peer == nil || p.isDuplicate() {
		return false
	}
	peer.recordInbound(p.network.TickCount)
	if previous := peer.Inbound[p.Hello.Channel]; previous != nil {
		previous.HandleClose(nil)
	}
	p.Peer, peer.Inbound[p.Hello.Channel] = peer, p
	if p.network.Known.IsMember() {
		peer.Control.Dial()
		peer.Bulk.Dial()
	}
	return true
}

func (p *Inbound) newUnknownMemberError() error {
	return fmt.Errorf("membership version %d has no member %q with Raft ID %d", p.network.Known.Version, p.name, p.Hello.Identity.RaftID)
}
