package peernet

import (
	"bytes"
	"errors"
	"fmt"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/model/wire"
)

// Some networks give one TCP connection only a part of a machine's bandwidth. So a bulk link that cannot keep up with the log
// opens stripes, which are further connections that take packed appends in turn with it. In the place of each such append, the bulk link
// carries a FrameStripeMarker. The acceptor thus handles all frames in the order in which they were sent. See journal/striped-links.md.
//
// Invariant: a stripe is used only after it and the bulk link have had a pong, and from then on the dialer closes them together.
// So the acceptor has replaced their predecessors, and a marker never takes an append that was sent for another.

const (
	stripeCount = 3
	// minStripedBytes is the size of an entry that pays for the packet of its marker.
	minStripedBytes = 16 << 10
	// Stripes are used only after a tick in which the links wrote minTickBytes of such entries. Each connection adds
	// its window to the queue of the machine's link, and on a slower one that delays heartbeats and replies by seconds.
	minTickBytes = 512 << 10
)

var errSlowStripe = errors.New("one stripe is much slower than another")

func (c Channel) isStripe() bool { return c >= channelFirstStripe && c < channelProbe }

// stripeSet holds the dialer's side of the stripes to one peer.
type stripeSet struct {
	links [stripeCount]Link
	// lastIndex selects the link that took the last append: one of links, or the bulk link for stripeCount.
	lastIndex int
	// offeredBytes is the output that was unwritten at the last tick, plus the entries of sendStriped since then.
	offeredBytes int
	// isFast is set if the links wrote minTickBytes between the last two ticks.
	isFast bool
}

func (n *Network) createStripes(peer *Peer) {
	for index := range peer.stripes.links {
		stripe := &peer.stripes.links[index]
		*stripe = n.NewLink(peer, channelFirstStripe+Channel(index), func(err error) {
			if stripe.pongStore != 0 {
				peer.Bulk.HandleClose(err)
			}
		})
	}
}

func (l *Link) hasPong() bool { return l.Conn != nil && l.pongStore != 0 }

// tickStripes dials the stripes if a fast bulk link still has the appends of an earlier batch of events.
func (p *Peer) tickStripes() {
	if p.Bulk.Conn == nil {
		return
	}
	s, queuedBytes := &p.stripes, p.MeasureBulkQueue()
	s.isFast, s.offeredBytes = s.offeredBytes-queuedBytes >= minTickBytes, queuedBytes
	isNeeded := s.isFast && p.Bulk.hasPong() && queuedBytes >= minStripedBytes && p.GetRevision() >= wire.RevisionIntegrity
	for index := range s.links {
		if stripe := &s.links[index]; stripe.Conn != nil {
			stripe.Tick()
		} else if isNeeded && p.Bulk.Conn != nil {
			stripe.Dial()
		}
	}
	if s.hasSlowStripe() {
		p.Bulk.HandleClose(errSlowStripe)
	}
}

// hasSlowStripe reports whether one stripe is backlogged while another answers promptly. All frames of the
// bulk link wait for the first, and new connections may take other paths.
func (s *stripeSet) hasSlowStripe() bool {
	var hasSlow, hasFast bool
	for index := range s.links {
		if stripe := &s.links[index]; stripe.hasPong() {
			hasSlow = hasSlow || stripe.IsBacklogged()
			hasFast = hasFast || stripe.pacer.MeasureDelay(stripe.network.Loop.Now()) < stripe.network.Config.GetElectionTimeout()
		}
	}
	return hasSlow && hasFast
}

func (p *Peer) closeStripes() {
	p.stripes.isFast, p.stripes.offeredBytes = false, 0
	for index := range p.stripes.links {
		p.stripes.links[index].Close()
	}
}

// MeasureBulkQueue returns the unwritten output of the bulk link, which must be connected, and of its stripes.
func (p *Peer) MeasureBulkQueue() int {
	byteCount := p.Bulk.Conn.QueuedBytes()
	for index := range p.stripes.links {
		if conn := p.stripes.links[index].Conn; conn != nil {
			byteCount += conn.QueuedBytes()
		}
	}
	return byteCount
}

// sendStriped is Bulk.SendShared for a packed append. The link with the shortest queue takes it, and equal ones take turns.
func (p *Peer) sendStriped(head, shared []byte) {
	s := &p.stripes
	var selected *Link
	for offset, previousIndex := 1, s.lastIndex; offset <= stripeCount+1; offset++ {
		index, candidate := (previousIndex+offset)%(stripeCount+1), &p.Bulk
		if index < stripeCount {
			candidate = &s.links[index]
		}
		if (index == stripeCount || s.isFast && candidate.hasPong()) && (selected == nil || candidate.Conn.QueuedBytes() < selected.Conn.QueuedBytes()) {
			selected, s.lastIndex = candidate, index
		}
	}
	s.offeredBytes += len(shared)
	if selected.SendShared(head, shared); selected != &p.Bulk {
		p.Bulk.pacer.RecordFrame(len(shared)) // The next pong of the bulk link confirms it.
		p.Bulk.Send([]byte{byte(FrameStripeMarker), byte(selected.channel)})
	}
}

// frameQueue holds the frames of a connection that wait for those of another.
type frameQueue struct {
	frames    [][]byte
	byteCount int
}

func (q *frameQueue) popFrame() []byte {
	frame := q.frames[0]
	q.frames[0], q.frames, q.byteCount = nil, q.frames[1:], q.byteCount-len(frame)
	return frame
}

// needsOrdering reports whether a frame of kind must pass through p.queue.
func (p *Inbound) needsOrdering(kind FrameType) bool {
	return p.Peer != nil && p.Revision != 0 && (p.Hello.Channel.isStripe() && kind == FramePackedAppend ||
		p.Hello.Channel == ChannelBulk && (kind == FrameStripeMarker || len(p.queue.frames) > 0))
}

// orderFrame handles frame, and those that waited for it, or keeps a copy.
func (p *Inbound) orderFrame(frame []byte) error {
	q := &p.queue
	if q.byteCount > base.MaxBacklogBytes {
		return fmt.Errorf("%d bytes wait for another connection of the peer, and the limit is %d", q.byteCount, base.MaxBacklogBytes)
	}
	q.frames, q.byteCount = append(q.frames, frame), q.byteCount+len(frame)
	p.Peer.deliverOrderedFrames()
	if last := len(q.frames) - 1; last >= 0 {
		q.frames[last] = bytes.Clone(frame)
	}
	return nil
}

// deliverOrderedFrames handles the queued frames of the bulk connection, up to a marker whose append has not arrived.
func (p *Peer) deliverOrderedFrames() {
	for bulk := p.Inbound[ChannelBulk]; bulk != nil && bulk == p.Inbound[ChannelBulk] && len(bulk.queue.frames) > 0; {
		source := bulk
		if marker := bulk.queue.frames[0]; FrameType(marker[0]) == FrameStripeMarker {
			if source = bulk.findStripe(marker[1:]); source == nil {
				bulk.closeWithError(FrameStripeMarker, fmt.Errorf("marker %x names no open stripe", marker[1:min(len(marker), 3)]))
				return
			} else if len(source.queue.frames) == 0 {
				return
			}
			bulk.queue.popFrame()
		}
		frame := source.queue.popFrame()
		if err := bulk.dispatch(FrameType(frame[0]), frame[1:]); err != nil {
			bulk.closeWithError(FrameType(frame[0]), err)
		}
	}
}

// findStripe returns the connection that the body of a FrameStripeMarker on p names, or nil.
func (p *Inbound) findStripe(body []byte) *Inbound {
	if len(body) != 1 || !Channel(body[0]).isStripe() {
		return nil
	}
	if stripe := p.Peer.Inbound[body[0]]; stripe != nil && stripe.Hello.Identity == p.Hello.Identity {
		return stripe
	}
	return nil
}
