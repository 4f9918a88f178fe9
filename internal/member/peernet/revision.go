package peernet

import (
	"encoding/binary"
	"errors"
	"fmt"

	"holloway.example/rootcast/internal/model/wire"
)

// Every release up to 0.8.0 sends the same hello, and rejects an addition to it. So a dialer declares its wire.Revision right after
// its first ping, in a FrameStatus with ID 0. Those releases send another frame there.
//
// Invariant: only the hello and the first ping of a connection are handled before its sender is known to have wire.OldestRevision.

// refusalLogTicks separates the log messages about one peer, which redials at once.
const refusalLogTicks = 200

var errOldRelease = errors.New("the peer runs a release before 0.9.0")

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

// isRevisionFrame reports whether the frame is a request with ID 0.
func isRevisionFrame(kind FrameType, body []byte) bool {
	return kind == FrameStatus && len(body) > 0 && body[0] == 0
}

func (p *Inbound) handleRevisionFrame(body []byte) error {
	var message StatusMessage
	if err := p.network.Codec.Parse(body, &message); err != nil {
		return err
	}
	revision, _ := binary.Uvarint(message.Content)
	if revision < wire.OldestRevision {
		return errOldRelease
	}
	p.Revision = uint32(min(revision, wire.Revision))
	return nil
}

// logClose reports err, for which a frame of type kind closes the connection.
func (p *Inbound) logClose(kind FrameType, err error) {
	switch n := p.network; {
	case !errors.Is(err, errOldRelease):
		n.Logger.Warn("closed a peer connection", "peer", p.name, "frame_type", uint8(kind), "error", err)
	case n.TickCount >= p.Peer.nextRefusalLogTick:
		p.Peer.nextRefusalLogTick = n.TickCount + refusalLogTicks
		n.Logger.Error(fmt.Sprintf("refused a member: %v; to upgrade from such a release, %s", err, wire.UpgradeStep), "peer", p.name)
	}
}
