package server

import (
	"time"

	"holloway.example/rootcast/internal/event"
	"holloway.example/rootcast/internal/wire"
)

const (
	// HeartbeatInterval is the longest time for which a server sends nothing to a broker.
	HeartbeatInterval = 250 * time.Millisecond
	// maxAnnounceBacklogBytes is the unwritten output past which a child is skipped.
	// It then receives one coalesced announcement when it has caught up.
	maxAnnounceBacklogBytes = 256 << 10
)

// announcer sends the head to subscribers when it changes, and to every broker as a heartbeat.
type announcer struct {
	server         *Server
	throttle       throttle
	heartbeatTimer event.Timer
	hasHeartbeats  bool
}

func (a *announcer) init(s *Server) {
	a.server = s
	a.throttle.init(s.loop, s.options.AnnounceInterval, func() { a.broadcast(false) })
	a.heartbeatTimer = s.loop.NewTimer(func() {
		a.hasHeartbeats = false
		if a.broadcast(true) > 0 {
			a.startHeartbeats()
		}
	})
}

func (a *announcer) startHeartbeats() {
	if !a.hasHeartbeats {
		a.hasHeartbeats = true
		a.heartbeatTimer.Reset(HeartbeatInterval)
	}
}

// schedule arranges an announcement of a new head. A server without child brokers stays asleep.
func (a *announcer) schedule() {
	if a.hasHeartbeats {
		a.throttle.trigger()
	}
}

// broadcast returns the number of child brokers.
func (a *announcer) broadcast(isHeartbeat bool) (brokerCount int) {
	for _, c := range a.server.connections {
		if !c.isWelcomed || !c.isBroker() {
			continue
		}
		brokerCount++
		switch {
		case c.conn.QueuedBytes() > maxAnnounceBacklogBytes:
		case isHeartbeat:
			c.announce()
		default:
			c.announceNewHead()
		}
	}
	return brokerCount
}

// announceNewHead brings a subscriber up to the head. It precedes every reply, so a
// child has a version by the time that it reads a reply that names it.
func (c *connection) announceNewHead() {
	if c.isSubscribed && c.announcedVersion < c.server.Version() {
		c.announce()
	}
}

func (c *connection) announce() {
	c.send(0, &wire.Announce{Head: c.server.describeHead()})
	c.announcedVersion = max(c.announcedVersion, c.server.Version())
}
