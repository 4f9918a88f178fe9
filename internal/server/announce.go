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
	announce := wire.Announce{Head: a.server.describeHead()}
	for _, c := range a.server.connections {
		if !c.isWelcomed || !c.isBroker() {
			continue
		}
		brokerCount++
		if (c.isSubscribed || isHeartbeat) && c.conn.QueuedBytes() <= maxAnnounceBacklogBytes {
			c.send(0, &announce)
		}
	}
	return brokerCount
}
