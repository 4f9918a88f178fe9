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
	changes        changeLog
	filters        filterTable
	message        wire.Announce // scratch space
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

// schedule arranges an announcement of a new head. A server without child brokers keeps no changes and stays asleep.
func (a *announcer) schedule(previousVersion uint64, changes *wire.Changes) {
	if !a.hasHeartbeats {
		a.changes.reset()
		return
	}
	a.changes.add(previousVersion, changes)
	a.filters.matchKeys(changes.Keys, len(a.changes.keys.data))
	a.throttle.trigger()
}

// broadcast returns the number of child brokers.
func (a *announcer) broadcast(isHeartbeat bool) (brokerCount int) {
	for _, c := range a.server.connections {
		if !c.isWelcomed || !c.isBroker() {
			continue
		}
		brokerCount++
		switch {
		case c.isStandby, c.conn.QueuedBytes() > maxAnnounceBacklogBytes:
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
	} else if !c.isSubscribed {
		c.sendNewPolicy()
	}
}

// AnnounceQuorum sends a heartbeat at once, so that children learn of a new leader.
func (s *Server) AnnounceQuorum() { s.announcer.broadcast(true) }

func (c *connection) announce() {
	s := c.server
	announce := &s.announcer.message
	*announce = wire.Announce{Head: s.describeHead(), Changes: wire.Changes{From: s.Version()}}
	if c.isSubscribed {
		announce.Changes = s.announcer.changes.getChanges(c.announcedVersion, s.Version())
		if c.filter != nil && c.announcedVersion < s.Version() {
			s.announcer.filters.filterChanges(c, &announce.Changes)
		}
		c.announcedVersion = max(c.announcedVersion, s.Version())
	}
	c.sendNewPolicy()
	c.send(0, announce)
}
