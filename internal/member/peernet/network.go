// Package peernet connects a member to its peers: it keeps the links, encodes frames, and routes those that arrive.
// Everything in it belongs to the member's loop.
package peernet

import (
	"math"
	"time"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/membership"
	"holloway.example/rootcast/internal/member/recovery/rejoin"
)

// View is the newest membership that the member knows to be committed, and its own identity.
type View struct {
	membership.Set
	// IsConfirmed means that Set is of the store Self.Store. Otherwise it only says whom to ask.
	IsConfirmed bool
	// Name and Self are the member's own.
	Name string
	Self Identity
	// Recoveries is all that the member has heard in the store Self.Store. Each link carries it before any Raft message.
	Recoveries rejoin.RecoveryEpochs
}

// IsMember reports whether Set includes this member under its current Raft ID.
func (v *View) IsMember() bool { return v.FindID(v.Self.RaftID).Name == v.Name }

// IsRemoved reports whether the data directory belongs to a former member.
func (v *View) IsRemoved() bool {
	return v.IsConfirmed && v.Self.RaftID < v.NextID && !v.IsMember()
}

// Consensus is a running Raft instance.
type Consensus interface {
	// HandleFrame receives the frames, from peers of the same store, whose type has no FrameHandler.
	HandleFrame(inbound *Inbound, kind FrameType, body []byte) error
	// HandleBulkLoss means that frames on peer.Bulk may have been lost.
	HandleBulkLoss(peer *Peer)
	// HandleFragmentDelivery means that the window of a link may have room.
	HandleFragmentDelivery()
	HandleInboundLoss(inbound *Inbound)
	AddPeer(peer *Peer)
	// RemovePeer is called while Network.Peers still includes peer.
	RemovePeer(peer *Peer)
}

// Network holds a member's connections. After UpdatePeers, Peers has exactly the other members of Known.
type Network struct {
	*base.Env
	Known             *View // read-only
	BuildAnnouncement func() *Announcement
	// HandleAnnouncement decodes the body of a ping or a pong. It may remove any peer, the sender included.
	HandleAnnouncement  func(sender string, kind FrameType, body []byte) (Announcement, error)
	OnPing              func(*Inbound)
	OnPong              func(name string, message Announcement)
	IsServingWithLeader func() bool
	// OnDuplicate receives FrameDuplicate.
	OnDuplicate func(DuplicateNotice)
	Handlers    [math.MaxUint8 + 1]FrameHandler // by FrameType
	Consensus   Consensus                       // nil while Raft is stopped

	Codec Codec
	Peers []*Peer // in name order
	// QuorumTime is the time of the last contact with a majority. Consensus advances it.
	QuorumTime time.Duration
}

// Peer holds the connections with another member. Each side dials its own
// links and sends only on those, so the two never negotiate who connects.
type Peer struct {
	base.Peer
	RaftID        uint64
	Control, Bulk Link
	stripes       stripeSet
	probe         pathProbe
	// Inbound holds the newest accepted connection of each channel, or nil.
	Inbound [channelCount]*Inbound
	// inboundExpiryTick is the tick from which the peer no longer counts as dialing this process.
	inboundExpiryTick int
	// hasRefusedDuplicate is true from a FrameDuplicate until the peer dials this process.
	hasRefusedDuplicate bool
	nextRefusalLogTick  int
	// PartialFrameTick is when a part of an incomplete frame last arrived from the peer.
	PartialFrameTick int
	// progressExpiryTicks holds, for each channel, the tick from which the peer's last Progress no longer counts.
	progressExpiryTicks [channelCount]int
}

// HandlePartialFrame implements event.PartialFrameHandler.
func (p *Inbound) HandlePartialFrame(_, _ int) {
	if p.Peer != nil && (p.Hello.Channel == ChannelBulk || p.Hello.Channel.isStripe()) {
		p.Peer.PartialFrameTick = p.network.TickCount
	}
	p.reportProgress()
}

// IsConnected reports whether the peer's control connection to this member is open.
func (p *Peer) IsConnected() bool { return p.Inbound[ChannelControl] != nil }

// IsReachable is IsConnected, but false for a paused peer. Its connection stays open, and only the pings on Control time out.
func (p *Peer) IsReachable() bool { return p.IsConnected() && !p.Control.HasFailed }

// recordInbound notes that the peer has dialed or pinged this process at tick.
func (p *Peer) recordInbound(tick int) {
	p.inboundExpiryTick, p.hasRefusedDuplicate = tick+silenceTicks, false
}

func (p *Peer) hasRecentInbound(tick int) bool { return tick < p.inboundExpiryTick }

func (p *Peer) close() {
	p.Control.Close()
	p.Bulk.Close()
	p.probe.stop()
	for index, inbound := range p.Inbound {
		if inbound != nil {
			inbound.Conn.Close()
			p.Inbound[index] = nil
		}
	}
}

// UpdatePeers makes the peers equal to the other members of the known membership, and dials them.
func (n *Network) UpdatePeers() {
	for _, peer := range n.Peers {
		if n.Known.FindID(peer.RaftID).Name != peer.Name {
			if n.Consensus != nil {
				n.Consensus.RemovePeer(peer)
			}
			peer.close()
		}
	}
	var peers []*Peer
	for _, member := range n.Known.List {
		if member.Name == n.Config.Name {
			continue
		}
		peer := n.FindName(member.Name)
		if peer == nil || peer.RaftID != member.RaftID {
			peer = n.newPeer(member.RaftID)
		}
		peer.Peer = base.Peer{Name: member.Name, Address: member.FindAddress(&n.Config), IsLearner: !member.IsVoter}
		peers = append(peers, peer)
		if peer.Address == "" && n.Known.IsConfirmed {
			n.Logger.Warn("cannot dial a member: the cluster file lacks it, and no change has recorded its address", "peer", peer.Name)
		}
	}
	n.Peers = peers
	if n.Phase >= base.PhaseClosing {
		return
	}
	for _, peer := range peers {
		peer.Control.Dial()
		peer.Bulk.Dial()
	}
}

func (n *Network) newPeer(raftID uint64) *Peer {
	peer := &Peer{RaftID: raftID}
	if n.Consensus != nil {
		n.Consensus.AddPeer(peer)
	}
	peer.Bulk = n.NewLink(peer, ChannelBulk, func(error) {
		peer.probe.isActive = !peer.Control.HasFailed
		if n.Consensus != nil {
			n.Consensus.HandleBulkLoss(peer)
		}
	})
	peer.Control = n.NewLink(peer, ChannelControl, func(err error) {
		n.Logger.Debug("peer connection closed", "peer", peer.Name, "error", err)
		// The bulk link most likely has the same fault.
		peer.Bulk.HandleClose(err)
		peer.probe.stop()
	})
	peer.probe.link = n.NewLink(peer, channelProbe, func(error) { peer.probe.hasFailed = true })
	n.createStripes(peer)
	return peer
}

// NewLink returns a disconnected link, which the caller must tick.
func (n *Network) NewLink(peer *Peer, channel Channel, onClose func(error)) Link {
	return Link{network: n, Peer: peer, channel: channel, onClose: onClose}
}

// FindName returns the peer with name, or nil.
func (n *Network) FindName(name string) *Peer {
	for _, peer := range n.Peers {
		if peer.Name == name {
			return peer
		}
	}
	return nil
}

// FindID returns the peer with RaftID, or nil.
func (n *Network) FindID(raftID uint64) *Peer {
	return n.FindName(n.Known.FindID(raftID).Name)
}

// Tick redials and pings the peers.
func (n *Network) Tick() {
	for _, peer := range n.Peers {
		peer.Control.Tick()
		peer.Bulk.Tick()
		peer.tickStripes()
		peer.tickProbe()
	}
	n.Codec.releaseLargeBuffer()
}

// CloseConnections closes all connections of Peers, without telling Consensus.
func (n *Network) CloseConnections() {
	for _, peer := range n.Peers {
		peer.close()
	}
}

func (n *Network) encodeAnnouncement(kind FrameType) []byte {
	return n.Codec.Encode(kind, n.BuildAnnouncement())
}

// BroadcastAnnouncement pings every peer on both links.
func (n *Network) BroadcastAnnouncement() {
	for _, peer := range n.Peers {
		peer.Control.sendPing(0)
		peer.Bulk.sendPing(0)
	}
}

// BroadcastRecoveries sends Known.Recoveries to every peer on both links.
func (n *Network) BroadcastRecoveries() {
	for _, peer := range n.Peers {
		peer.Control.sendRecoveries()
		peer.Bulk.sendRecoveries()
	}
}

// States holds what one part of a member knows about each peer.
type States[State any] map[*Peer]*State

// Get returns the state of peer, which starts as the zero value.
func (s *States[State]) Get(peer *Peer) *State {
	state := (*s)[peer]
	if state == nil {
		if *s == nil {
			*s = States[State]{}
		}
		state = new(State)
		(*s)[peer] = state
	}
	return state
}
