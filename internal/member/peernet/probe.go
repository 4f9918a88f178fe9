package peernet

import (
	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/model/wire"
)

const (
	// probeBytes exceeds the largest IP packet, so a probe has packets of the full size at any MTU.
	probeBytes = 64 << 10
	// probeIntervalTicks is the least time from a successful probe to one that RequestProbe starts.
	probeIntervalTicks = 2 * base.RetryTicks
)

// pathProbe tests whether the path to a peer carries large packets, which pings do not show. It follows each failure of the
// bulk link alone, and is repeated until it succeeds. It has its own connection, so a lost probe delays no other frame.
// See journal/path-probes.md.
type pathProbe struct {
	link Link
	// isActive is true until a probe succeeds or the control link fails, and hasFailed from the first failure until then.
	isActive, hasFailed bool
	nextRequestTick     int
}

// RequestProbe tests the path to the peer, unless a test has just succeeded.
func (p *Peer) RequestProbe() {
	if p.Control.network.TickCount >= p.probe.nextRequestTick {
		p.probe.isActive = true
	}
}

// IsProbing reports whether the path to the peer is suspected of losing large packets.
func (p *Peer) IsProbing() bool { return p.probe.isActive }

// HasFailedProbe reports whether pings reach the peer, and large packets do not.
func (p *Peer) HasFailedProbe() bool { return p.probe.hasFailed }

func (p *Peer) tickProbe() {
	switch probe, link := &p.probe, &p.probe.link; {
	case !probe.isActive:
	case p.Control.HasFailed || p.GetRevision() < wire.RevisionIntegrity:
		probe.stop()
	case link.Conn == nil && probe.hasFailed && link.idleTicks < redialTicks:
		link.idleTicks++
	case link.Conn == nil:
		if link.Dial(); link.Conn != nil {
			link.sendPadding(probeBytes)
		}
	case link.HasFragments():
		link.Tick()
	default:
		probe.stop()
		probe.nextRequestTick = link.network.TickCount + probeIntervalTicks
	}
}

func (p *pathProbe) stop() {
	p.link.Close()
	p.isActive, p.hasFailed = false, false
}
