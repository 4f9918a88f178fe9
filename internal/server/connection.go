package server

import (
	"maps"
	"slices"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
)

// maxScratchBytes is the largest encoding buffer that a server keeps for reuse.
const maxScratchBytes = 2 << 20

// connection is one client or child broker.
type connection struct {
	sender *sender
	conn   event.Conn
	peer   event.Peer
	index  int // in connectionSet.open

	hasHello     bool
	isWelcomed   bool
	isSubscribed bool
	isClosed     bool
	// revision is the result of wire.Hello.NegotiateRevision.
	revision uint32
	// announcedVersion is the version that a subscriber has once it has read what was sent.
	announcedVersion      uint64
	isAhead               bool       // announcedVersion was above the head at the last needsAnnouncement
	filter                *keyFilter // nil unless the subscriber asked for one
	hasPolicySubscription bool
	isStandby             bool
	sentPolicy            *kv.Policy
	sentTimelines         *wire.Timelines
	sentReplyTimelineID   uint64
	evidence              *openEvidence // may be nil
	// With namesUsers, the child has only the grants of grantUsers. A subscriber gets no announcement while awaitsUsers.
	namesUsers, awaitsUsers bool
	grantUsers              []uint32
	// idleHeartbeat is the announcer.heartbeatCount from which the child is idle.
	idleHeartbeat uint64
	// nextProgressTime is the earliest time for another wire.Progress.
	nextProgressTime time.Duration

	requests []*Request          // unanswered
	arrivals map[uint64]*arrival // by request ID
	watchers map[uint64]*watcher // by request ID
	*share
	// account is nil unless the user is restricted. helloTimer then runs until the Welcome.
	account    *account
	helloTimer event.Timer
	// bytesAfterWatchReply is the size of the frames that have followed the last large wire.WatchReply.
	bytesAfterWatchReply int
	usage                *userUsage
	// user is a client's Unix user, and sampleCount the number of its requests whose replies a meter awaits.
	user        uint32
	sampleCount int
}

func (c *connection) isBroker() bool { return c.peer.Role == event.RoleBroker }

// HandlePartialFrame implements event.PartialFrameHandler. A broker's probe waits behind a large commit, however slow the link is.
func (h *connectionHandler) HandlePartialFrame(_, _ int) {
	c := h.connection
	if !c.isBroker() || c.isSubscribed || !c.isWelcomed {
		return
	}
	if now := h.server.loop.TurnTime(); now >= c.nextProgressTime {
		c.nextProgressTime = now + HeartbeatInterval
		c.send(0, &wire.Progress{})
	}
}

// sender holds what the connections of a server share to encode and count their messages.
type sender struct {
	counters    *Counters
	wideReads   *WideReadQueue
	codec       wire.Codec
	frame       []byte
	sharedItems sharedItems
	meters      meterList
}

func (c *connection) send(id uint64, message wire.Message) {
	s := c.sender
	s.counters.countMessage(message)
	var frameBytes int
	reply, isRead := message.(*wire.ReadReply)
	isWide := isRead && len(reply.Items) > MaxNarrowReadKeys
	if isWide && !reply.IsShared() {
		frameBytes = c.sendWideReply(id, reply)
	} else {
		frameBytes = c.sendFrame(s.frame, id, message)
	}
	c.usage.countReply(frameBytes)
	c.countFrame(message, frameBytes)
	if c.sampleCount > 0 {
		s.meters.countReply(c, id, frameBytes)
	}
	if isWide && frameBytes > maxNarrowReplyBytes {
		s.wideReads.addReceiver(c)
	}
	if isWide && c.isSubscribed {
		s.wideReads.awaitReceipt(c, id, frameBytes)
	}
}

// sendFrame encodes message into buffer, which becomes the sender's scratch space unless it is too large.
func (c *connection) sendFrame(buffer []byte, id uint64, message wire.Message) (frameBytes int) {
	frame, frameBytes := c.sender.codec.SendFrame(c.conn, buffer, id, message)
	if cap(frame) <= maxScratchBytes {
		c.sender.frame = frame
	}
	return frameBytes
}

// connectionSet holds the open connections, and the filters of those that subscribe.
type connectionSet struct {
	memory  *memoryLedger
	open    []*connection
	filters filterTable
	// subscriberCount is the number of open connections with isSubscribed.
	subscriberCount int
}

func (s *connectionSet) add(c *connection, holder *share) {
	c.index, s.open = len(s.open), append(s.open, c)
	s.memory.addConnection(c, holder)
}

func (s *connectionSet) close(c *connection, reason error) {
	c.send(0, wire.NewError(reason))
	c.conn.Close()
	s.remove(c)
}

// remove finishes the requests of a connection that has closed. A second call does nothing.
func (s *connectionSet) remove(c *connection) {
	if c.isClosed {
		return
	}
	c.isClosed = true
	c.usage.removeConnection()
	c.stopHelloTimer()
	if c.account != nil {
		c.account.connectionCount--
	}
	for len(c.requests) > 0 {
		c.requests[0].finish()
	}
	for _, id := range slices.Sorted(maps.Keys(c.arrivals)) {
		c.arrivals[id].arrivalSet.scheduleRenewal()
	}
	if c.isSubscribed {
		s.subscriberCount--
	}
	s.filters.releaseFilter(c.filter)
	c.filter = nil
	var moved *connection
	s.open, moved = swapRemove(s.open, c.index)
	moved.index = c.index
	s.memory.removeConnection(c)
}

// swapRemove moves the last element to index, and returns the shortened slice and that element.
func swapRemove[T any](elements []*T, index int) (remaining []*T, moved *T) {
	last := len(elements) - 1
	moved = elements[last]
	elements[index], elements[last] = moved, nil
	return elements[:last], moved
}
