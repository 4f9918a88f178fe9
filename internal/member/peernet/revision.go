package peernet

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

// Every release up to 0.8.0 sends the same hello, and rejects an addition to it. So a dialer declares its wire.Revision after
// its first ping, in a FrameStatus with ID 0. Those releases take that for a request, and their status tells them apart.
//
// Invariant: only the hello and the pings of a connection are handled before its sender is known to have wire.OldestRevision.

const (
	// revisionTimeoutTicks and maxDeferredBytes bound the wait for the status of a peer that declares no revision.
	revisionTimeoutTicks = 2 * pongTicks
	maxDeferredBytes     = 4 << 20
	// refusalLogTicks separates the log messages about one peer, which redials at once.
	refusalLogTicks = 200
)

var (
	errOldRelease     = errors.New("the peer runs a release before 0.8.0")
	errUnknownRelease = errors.New("the peer has not reported its release, so it is unreachable from this member, or runs a release before 0.8.0")
)

// StatusMessage is the body of FrameStatus and FrameStatusReply.
type StatusMessage struct {
	ID uint64
	// Content is a kv.MemberStatus as JSON in a reply, and the sender's revision as a varint in a request with ID 0.
	Content []byte
}

// Code implements wire.Layout.
func (m *StatusMessage) Code(c *wire.Codec) {
	c.Uint64(&m.ID)
	c.Bytes(&m.Content)
}

func (l *Link) declareRevision() {
	l.SendMessage(FrameStatus, &StatusMessage{Content: binary.AppendUvarint(nil, wire.Revision)})
}

// GetRevision returns the highest wire.Revision of both this build and the peer, or 0 while that is unknown.
func (p *Peer) GetRevision() uint32 {
	if control := p.Inbound[ChannelControl]; control != nil {
		return control.Revision
	}
	return 0
}

// isRevisionFrame reports whether the frame is a StatusMessage with ID 0.
func isRevisionFrame(kind FrameType, body []byte) bool {
	return (kind == FrameStatus || kind == FrameStatusReply) && len(body) > 0 && body[0] == 0
}

func (p *Inbound) handleRevisionFrame(kind FrameType, body []byte) error {
	var message StatusMessage
	if err := p.network.Codec.Parse(body, &message); err != nil {
		return err
	}
	if kind == FrameStatus {
		revision, _ := binary.Uvarint(message.Content)
		if revision < wire.OldestRevision {
			return wire.ErrMalformed
		}
		p.setRevision(uint32(min(revision, wire.Revision)))
		return nil
	}
	var status kv.MemberStatus
	if err := json.Unmarshal(message.Content, &status); err != nil {
		return err
	}
	if !status.SupportsForcedUpgrade {
		return errOldRelease
	}
	for _, inbound := range p.Peer.Inbound {
		if inbound != nil && inbound.Revision == 0 {
			inbound.setRevision(wire.OldestRevision)
		}
	}
	return nil
}

// setRevision also handles the deferred frames, until one of them closes the connection.
func (p *Inbound) setRevision(revision uint32) {
	frames := p.deferredFrames
	p.Revision, p.deferredFrames = revision, nil
	for _, frame := range frames {
		if p.Peer.Inbound[p.Hello.Channel] == p {
			p.HandleFrame(frame)
		}
	}
}

// deferFrame receives each frame of a connection without a Revision. Dropping it would not tell the sender of the loss.
func (p *Inbound) deferFrame(kind FrameType, body []byte) error {
	if p.Peer.GetRevision() == wire.OldestRevision {
		p.setRevision(wire.OldestRevision)
		return p.dispatch(kind, body)
	}
	if p.deferredBytes += 1 + len(body); p.deferredBytes > maxDeferredBytes {
		return errUnknownRelease
	}
	if len(p.deferredFrames) == 0 {
		p.Peer.Control.declareRevision()
	}
	p.deferredFrames = append(p.deferredFrames, slices.Concat([]byte{byte(kind)}, body))
	return nil
}

// repeatStatusRequest is called at each ping. The peer drops its reply while its own link is closed.
func (p *Inbound) repeatStatusRequest() error {
	switch {
	case p.Revision != 0 || !p.hasPinged || p.Peer == nil:
	case p.Peer.GetRevision() == wire.OldestRevision:
		p.setRevision(wire.OldestRevision)
	case p.network.TickCount-p.acceptTick > revisionTimeoutTicks:
		return errUnknownRelease
	default:
		p.Peer.Control.declareRevision()
	}
	return nil
}

// logClose reports err, for which a frame of type kind closes the connection.
func (p *Inbound) logClose(kind FrameType, err error) {
	switch n := p.network; {
	case !errors.Is(err, errOldRelease) && !errors.Is(err, errUnknownRelease):
		n.Logger.Warn("closed a peer connection", "peer", p.name, "frame_type", uint8(kind), "error", err)
	case n.TickCount >= p.Peer.nextRefusalLogTick:
		p.Peer.nextRefusalLogTick = n.TickCount + refusalLogTicks
		n.Logger.Error(fmt.Sprintf("refused a member: %v; to upgrade from such a release, %s", err, wire.UpgradeStep), "peer", p.name)
	}
}
