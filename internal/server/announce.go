package server

import (
	"cmp"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
)

const (
	// HeartbeatInterval is the longest time for which a server sends nothing to a broker.
	HeartbeatInterval = 250 * time.Millisecond
	// A child is idle once idleHeartbeatCount heartbeats have followed its last reply. Besides heartbeats, idle
	// children get one announcement in idleAnnouncePeriod heartbeats, so they wake less than 5 times a second.
	idleHeartbeatCount, idleAnnouncePeriod = 2, 8
	// maxAnnounceBacklogBytes is the unwritten output past which a child is skipped.
	// It then receives one coalesced announcement when it has caught up.
	maxAnnounceBacklogBytes = 256 << 10
	// A heartbeat that is minPause late shows a pause of the process. The input that waited is read within backlogDuration.
	minPause, backlogDuration = 2 * time.Second, 500 * time.Millisecond
)

// announcer sends the head to subscribers when it changes, and to every broker as a heartbeat.
type announcer struct {
	loop           event.Loop
	head           *Head
	connections    *connectionSet
	describeQuorum func() (age time.Duration, leader string)
	broker         BrokerBackend // nil on a member
	throttle       throttle
	heartbeatTimer event.Timer
	hasHeartbeats  bool
	changes        changeLog
	message        wire.Announce // scratch space
	// heartbeatTime is when heartbeatTimer is due.
	heartbeatTime, backlogEndTime time.Duration
	// Idle children get the next new head at once if heartbeatCount has reached nextIdleAnnouncement.
	heartbeatCount, nextIdleAnnouncement uint64
}

func newAnnouncer(loop event.Loop, head *Head, connections *connectionSet, interval time.Duration, describeQuorum func() (time.Duration, string)) *announcer {
	a := &announcer{loop: loop, head: head, connections: connections, describeQuorum: describeQuorum}
	a.throttle.init(loop, interval, func() { a.broadcast(false) })
	a.heartbeatTimer = loop.NewTimer(func() {
		a.detectPause(loop.TurnTime())
		a.hasHeartbeats = false
		a.heartbeatCount++
		if a.broadcast(true) > 0 {
			a.startHeartbeats(loop.TurnTime())
		}
	})
	return a
}

// detectPause reports whether a frame from a child broker may have waited through a pause of this process.
func (a *announcer) detectPause(now time.Duration) bool {
	if now-a.heartbeatTime >= minPause {
		a.backlogEndTime = now + backlogDuration
	}
	return now < a.backlogEndTime
}

func (a *announcer) startHeartbeats(now time.Duration) {
	if !a.hasHeartbeats {
		a.hasHeartbeats, a.heartbeatTime = true, now+HeartbeatInterval
		a.heartbeatTimer.Reset(HeartbeatInterval)
	}
}

// schedule arranges an announcement of a new head. A server without child brokers stays asleep. Only a member
// then keeps the changes, so that a relay which moves to it keeps its cache and those of its leaves.
func (a *announcer) schedule(previousVersion uint64, changes *wire.Changes) {
	if !a.hasHeartbeats && a.broker != nil {
		a.changes.reset()
		return
	}
	a.changes.add(previousVersion, changes, a.loop.TurnTime())
	if a.hasHeartbeats {
		a.connections.filters.matchKeys(changes.Keys)
		a.throttle.trigger()
	}
}

// broadcast returns the number of child brokers.
func (a *announcer) broadcast(isHeartbeat bool) (brokerCount int) {
	includesIdle := !isHeartbeat && a.heartbeatCount >= a.nextIdleAnnouncement
	if includesIdle {
		a.nextIdleAnnouncement = a.heartbeatCount + idleAnnouncePeriod
	}
	for _, c := range a.connections.open {
		if !c.isWelcomed || !c.isBroker() {
			continue
		}
		brokerCount++
		switch {
		case c.isStandby, c.conn.QueuedBytes() > maxAnnounceBacklogBytes:
		case isHeartbeat:
			a.announce(c)
		case includesIdle, a.heartbeatCount < c.idleHeartbeat:
			a.sendNewHead(c)
		}
	}
	return brokerCount
}

// announceNewHead brings a subscriber up to the head. It precedes every reply, so a
// child has a version by the time that it reads a reply that names it.
func (a *announcer) announceNewHead(c *connection) {
	c.idleHeartbeat = a.heartbeatCount + idleHeartbeatCount
	a.sendNewHead(c)
}

func (a *announcer) sendNewHead(c *connection) {
	if c.isSubscribed && c.needsAnnouncement(a.head.Version()) {
		a.announce(c)
	} else if !c.isSubscribed {
		a.sendNewPolicy(c)
	}
}

// AnnounceQuorum sends a heartbeat at once, so that children learn of a new leader.
func (s *Server) AnnounceQuorum() { s.announcer.broadcast(true) }

func (a *announcer) announce(c *connection) {
	if c.awaitsUsers {
		return
	}
	announce := &a.message
	*announce = wire.Announce{Head: a.describeHead(), Changes: wire.Changes{From: a.head.Version()}}
	if c.isSubscribed {
		announce.Changes = a.changes.getChanges(c.announcedVersion, a.head.Version())
		if c.filter != nil && c.announcedVersion < a.head.Version() {
			c.filter.filterChanges(&announce.Changes, a.head.Version())
		}
		c.announcedVersion = max(c.announcedVersion, a.head.Version())
	}
	if a.broker != nil && c.isBroker() {
		fallback, _ := a.broker.OpenFallback()
		announce.FallbackRoot = fallback.Root
	}
	a.sendNewPolicy(c)
	a.sendNewTimelines(c)
	c.send(0, announce)
}

// sendNewPolicy precedes each Welcome and Announce, and each reply on a connection without announcements.
func (a *announcer) sendNewPolicy(c *connection) {
	if policy := a.head.Policy; c.hasPolicySubscription && c.sentPolicy != policy {
		delta := cmp.Or(c.sentPolicy, &kv.Policy{}).DiffGrants(policy)
		c.send(0, &wire.PolicyDelta{GrantDelta: c.filterDelta(delta)})
		c.sentPolicy = policy
	}
}

func (a *announcer) describeHead() wire.Head {
	quorumAge, leader := a.describeQuorum()
	return wire.Head{Root: a.head.Root, LogIndex: a.head.logIndex, QuorumAge: quorumAge, Leader: leader}
}
