package member

import (
	"errors"
	"fmt"

	"holloway.example/rootcast/internal/event"
)

// peerState holds the connections with another member. Each side dials its own
// links and sends only on those, so the two never negotiate who connects.
type peerState struct {
	Peer
	raftID        uint64
	control, bulk link
	// inbound holds the newest accepted connection of each channel, or nil.
	inbound [channelCount]*peerConn
	pins    peerPins
}

// updatePeers makes the peers equal to the other members of the known membership, and dials them.
func (r *Replica) updatePeers() {
	for _, peer := range r.peers {
		if r.known.findID(peer.raftID).name != peer.Name {
			if r.consensus != nil {
				r.consensus.removePeer(peer)
			}
			peer.close()
		}
	}
	var peers []*peerState
	for _, member := range r.known.list {
		if member.name == r.config.Name {
			continue
		}
		peer := r.findPeer(member.name)
		if peer == nil || peer.raftID != member.raftID {
			peer = r.newPeerState(member.raftID)
		}
		peer.Peer = Peer{Name: member.name, Address: r.config.findAddress(member), IsLearner: !member.isVoter}
		if peers = append(peers, peer); peer.Address == "" && r.known.isConfirmed {
			r.logger.Warn("cannot dial a member: the cluster file lacks it, and no change has recorded its address", "peer", peer.Name)
		}
	}
	if r.peers = peers; r.phase >= phaseClosing {
		return
	}
	for _, peer := range peers {
		peer.control.dial()
		peer.bulk.dial()
	}
}

func (r *Replica) newPeerState(raftID uint64) *peerState {
	peer := &peerState{raftID: raftID}
	if r.consensus != nil {
		r.consensus.remotes[peer] = &remote{contactTime: r.quorumTime}
	}
	peer.bulk = link{replica: r, peer: peer, channel: channelBulk, onClose: func(error) {
		if r.consensus != nil {
			r.consensus.handleBulkLoss(peer)
		}
	}}
	peer.control = link{replica: r, peer: peer, channel: channelControl, onClose: func(err error) {
		r.logger.Debug("peer connection closed", "peer", peer.Name, "error", err)
		// The bulk link has a longer timeout, and most likely the same fault.
		peer.bulk.HandleClose(err)
	}}
	return peer
}

func (p *peerState) isConnected() bool { return p.inbound[channelControl] != nil }

func (p *peerState) close() {
	p.control.close()
	p.bulk.close()
	for index, inbound := range p.inbound {
		if inbound != nil {
			inbound.conn.Close()
			p.inbound[index] = nil
		}
	}
}

// findPeer returns the peer with name, or nil.
func (r *Replica) findPeer(name string) *peerState {
	for _, peer := range r.peers {
		if peer.Name == name {
			return peer
		}
	}
	return nil
}

// findPeerByID returns the peer with raftID, or nil.
func (r *Replica) findPeerByID(raftID uint64) *peerState {
	return r.findPeer(r.known.findID(raftID).name)
}

// AcceptPeer is the event.Acceptor for event.ServicePeer. It closes a connection
// from anyone but another member of the known membership, after at most one announcement.
func (r *Replica) AcceptPeer(conn event.Conn, remote event.Peer) event.Handler {
	inbound := &peerConn{replica: r, conn: conn, name: remote.Name}
	if remote.Role != event.RoleMember {
		r.logger.Warn("refused a peer connection: expected another member", "peer", remote.Name, "role", remote.Role)
		conn.Close()
	}
	return inbound
}

// peerConn is an accepted connection from a peer.
type peerConn struct {
	replica *Replica
	conn    event.Conn
	name    string
	peer    *peerState   // nil until the hello matches a member
	hello   helloMessage // zero until the first frame
}

func newFrameError(kind frameType) error { return fmt.Errorf("unexpected frame type %d", kind) }

// HandleFrame implements event.Handler.
func (p *peerConn) HandleFrame(frame []byte) {
	if p.replica.phase != phaseRunning && p.replica.phase != phaseHandingOver {
		p.HandleClose(nil)
	} else if err := p.dispatch(frameType(frame[0]), frame[1:]); err != nil {
		p.closeWithError(frameType(frame[0]), err)
	}
}

func (p *peerConn) closeWithError(kind frameType, err error) {
	p.replica.logger.Warn("closed a peer connection", "peer", p.name, "frame_type", uint8(kind), "error", err)
	p.HandleClose(err)
}

// HandleClose implements event.Handler.
func (p *peerConn) HandleClose(error) {
	p.conn.Close()
	if p.peer == nil || p.peer.inbound[p.hello.channel] != p {
		return
	}
	p.peer.inbound[p.hello.channel] = nil
	if p.replica.consensus != nil {
		p.replica.consensus.handleInboundLoss(p)
	}
}

func (p *peerConn) dispatch(kind frameType, body []byte) error {
	r := p.replica
	if isFirst := p.hello.protocol == 0; isFirst != (kind == frameHello) {
		return errors.New("expected exactly one hello, as the first frame")
	}
	switch {
	case kind == frameHello:
		return p.handleHello(body)
	case kind == framePing:
		return p.handlePing(body)
	case p.peer == nil:
		return p.newUnknownMemberError()
	}
	switch kind {
	case frameStatus:
		return r.answerStatus(p.peer, body)
	case frameStatusReply:
		return r.handleStatusReply(p.peer, body)
	case frameRecovery:
		return r.handleRecovery(p.peer, body)
	case framePins:
		return p.handlePinReport(body)
	case frameSnapshotFetch:
		return p.handleSnapshotFetch(body)
	case frameSnapshotReply:
		return p.handleSnapshotReply(body)
	}
	if r.consensus != nil && p.hello.identity.store == r.identity.store {
		return r.consensus.dispatch(p, kind, body)
	}
	if p.hello.channel == channelTransfer {
		return errors.New("cannot accept a checkpoint: Raft is stopped, or the store differs")
	}
	return nil
}

func (p *peerConn) handleHello(body []byte) error {
	r := p.replica
	if len(body) > 0 && body[0] != peerProtocolVersion {
		return fmt.Errorf("peer protocol version is %d, expected %d", body[0], peerProtocolVersion)
	}
	var hello helloMessage
	if err := r.codec.Parse(body, &hello); err != nil {
		return err
	}
	if hello.channel >= channelCount {
		return fmt.Errorf("unknown channel %d", hello.channel)
	}
	if hello.channel == channelControl && hello.identity.store != r.identity.store && min(hello.identity.store, r.identity.store) != 0 {
		r.logger.Warn("peer belongs to another store", "peer", p.name,
			"peer_store", hello.identity.store, "store", r.identity.store)
	}
	p.hello = hello
	p.attachToPeer()
	return nil
}

// handlePing also serves an unknown sender: it may have been added, or have to learn that it was removed.
func (p *peerConn) handlePing(body []byte) error {
	wasAttached := p.peer != nil
	if _, err := p.replica.handleAnnouncement(body); err != nil {
		return err
	}
	p.conn.Send(p.replica.encodeAnnouncement(framePong))
	if !wasAttached && !p.attachToPeer() {
		return p.newUnknownMemberError()
	}
	p.reportPins()
	return nil
}

// attachToPeer reports whether the hello matches a member.
func (p *peerConn) attachToPeer() bool {
	peer := p.replica.findPeer(p.name)
	if peer == nil || peer.raftID != p.hello.identity.raftID {
		return false
	}
	if previous := peer.inbound[p.hello.channel]; previous != nil {
		previous.HandleClose(nil)
	}
	p.peer, peer.inbound[p.hello.channel] = peer, p
	if p.replica.isMember() {
		peer.control.dial()
		peer.bulk.dial()
	}
	return true
}

func (p *peerConn) newUnknownMemberError() error {
	return fmt.Errorf("membership version %d has no member %q with Raft ID %d", p.replica.known.version, p.name, p.hello.identity.raftID)
}
