package server

import (
	"bytes"
	"maps"
	"slices"

	"holloway.example/rootcast/internal/event"
	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/wire"
)

// maxScratchBytes is the largest encoding buffer that a server keeps for reuse.
const maxScratchBytes = 2 << 20

// connection is one client or child broker.
type connection struct {
	server *Server
	conn   event.Conn
	peer   event.Peer
	index  int // in server.connections

	hasHello     bool
	isWelcomed   bool
	isSubscribed bool
	isClosed     bool
	// revision is the wire.Revision that both ends have.
	revision uint32
	// announcedVersion is the version that a subscriber has once it has read what was sent.
	announcedVersion      uint64
	filter                *keyFilter // nil unless the subscriber asked for one
	hasPolicySubscription bool
	answersProbes         bool
	isStandby             bool
	sentPolicy            *kv.Policy

	requests []*request          // unanswered
	arrivals map[uint64]*arrival // by request ID
	*share
	// account is nil unless the user is restricted. helloTimer then runs until the Welcome.
	account    *account
	helloTimer event.Timer
	// wideReadPosition is the priority of the connection's last read in the wideReadQueue.
	wideReadPosition uint64
	usage            *userUsage
}

// Accept implements event.Acceptor.
func (s *Server) Accept(conn event.Conn, peer event.Peer) event.Handler {
	c := &connection{server: s, conn: conn, peer: peer, index: len(s.connections), share: &share{}}
	c.startHelloTimer()
	s.PaceLargeInput(conn)
	s.connections = append(s.connections, c)
	return c
}

// PaceLargeInput makes the large frames that conn receives background traffic of the server's loop.
func (s *Server) PaceLargeInput(conn event.Conn) {
	if paced, isPaced := conn.(event.PacedConn); isPaced {
		paced.PaceLargeInput(s.background)
	}
}

// HandleFrame implements event.Handler. A protocol violation closes the connection.
func (c *connection) HandleFrame(frame []byte) {
	messageType, id, body, err := wire.SplitFrame(frame)
	if err == nil {
		c.usage.countRequest(messageType, len(frame))
		err = c.dispatch(messageType, id, body)
	}
	if err == nil {
		return
	}
	if kv.CodeOf(err) == kv.CodeOK {
		err = kv.Errorf(kv.CodeInvalidArgument, "frame of type %d and %d bytes: %v", messageType, len(frame), err)
	}
	c.server.options.Logger.Warn("closing connection", "role", c.peer.Role, "name", c.peer.Name, "error", err)
	c.close(err)
}

func (c *connection) dispatch(messageType wire.Type, id uint64, body []byte) error {
	s := c.server
	switch {
	case !c.hasHello && messageType == wire.TypeHello:
		c.hasHello = true
		return c.handleHello(body)
	case !c.isWelcomed || id == 0:
		return wire.ErrMalformed
	case messageType == wire.TypeStatus:
		return startRequest(c, id, body, s.serveStatus)
	case messageType == wire.TypeSurvey:
		return startRequest(c, id, body, s.serveSurvey)
	case messageType == wire.TypeProbe:
		return c.handleProbe(id)
	case messageType == wire.TypeProbeReport:
		return c.handleProbeReport(id, body)
	case s.store == 0:
		c.send(id, wire.NewError(kv.Errorf(kv.CodeUnavailable, "the server has no root yet")))
		return nil
	}
	switch messageType {
	case wire.TypeRead:
		if c.isStandby && c.refuseProbe(id, body) || s.tryLocalRead(c, id, body) {
			return nil
		}
		return startRequest(c, id, body, s.serveRead)
	case wire.TypeWaitKey:
		return startRequest(c, id, body, s.serveWaitKey)
	case wire.TypeList:
		return startRequest(c, id, body, s.serveList)
	case wire.TypeReadValue:
		return startRequest(c, id, body, s.serveReadValue)
	case wire.TypePin:
		return startRequest(c, id, body, s.servePin)
	case wire.TypeFetch:
		return startRequest(c, id, body, s.serveFetch)
	case wire.TypeCommit:
		if len(body) <= wire.MaxSmallCommitBytes {
			s.background.CountSmallRequest()
		}
		return startRequest(c, id, body, s.serveCommit)
	case wire.TypeConfirm:
		return startRequest(c, id, body, s.routeConfirm)
	case wire.TypeWatch:
		return startRequest(c, id, body, s.serveWatch)
	case wire.TypeInspect:
		return startRequest(c, id, body, s.serveInspect)
	case wire.TypeListGrants:
		return startRequest(c, id, body, s.serveListGrants)
	case wire.TypeRenew:
		return startRequest(c, id, body, s.serveRenew)
	case wire.TypeArrive:
		return startRequest(c, id, body, s.serveArrive)
	case wire.TypeHolds:
		if !c.isBroker() {
			return wire.ErrMalformed
		}
		return startRequest(c, id, body, s.serveHolds)
	case wire.TypeWithdraw:
		c.handleWithdraw(id)
		return nil
	default:
		return wire.ErrMalformed
	}
}

// startRequest decodes body, and serves it. Any message but a commit outlives the call.
func startRequest[M any, P interface {
	*M
	wire.Request
}](c *connection, id uint64, body []byte, serve func(*request, P),
) error {
	if err := c.server.requests.checkCapacity(c, P(nil).Type(), len(body)); err != nil {
		c.send(id, wire.NewError(err))
		return nil
	}
	message := P(new(M))
	// forwardCommit or the backend has copied a commit by the time that serve returns.
	if len(body) <= event.MaxCopiedFrameBytes && (message.Type() != wire.TypeCommit || c.account != nil) {
		body = bytes.Clone(body)
	}
	if err := c.server.codec.Parse(body, message); err != nil {
		return err
	}
	if r := c.server.requests.add(c, id, message, len(body)); c.account == nil {
		serve(r, message)
	} else {
		c.server.serveRestricted(r, message, func() { serve(r, message) })
	}
	return nil
}

func (c *connection) handleHello(body []byte) error {
	s := c.server
	var hello wire.Hello
	// Protocol is decoded even if the fields after it belong to another version.
	err := s.codec.Parse(body, &hello)
	switch {
	case hello.Protocol != wire.ProtocolVersion:
		return kv.Errorf(kv.CodeInvalidArgument, "protocol version %d is not supported: the server speaks version %d",
			hello.Protocol, wire.ProtocolVersion)
	case err != nil:
		return err
	case hello.Subscribe && !c.isBroker():
		return kv.Errorf(kv.CodePermissionDenied, "role %q may not subscribe to announcements", c.peer.Role)
	case !hello.Subscribe && hello.Since.Store != 0 && hello.Since.Store != s.store:
		// A broker sends on a second link before it has the Welcome, and those requests belong to its store.
		return kv.Errorf(kv.CodeUnavailable, "the connection is for store %s, and the server has store %s", hello.Since.Store, s.store)
	case hello.Subscribe && s.options.HasPartialChanges:
		return kv.Errorf(kv.CodeUnavailable, "this broker receives filtered announcements, so it cannot be a parent")
	}
	return c.admitUser(&hello)
}

func (c *connection) sendWelcome(hello *wire.Hello) {
	s := c.server
	c.isWelcomed, c.isSubscribed, c.announcedVersion = true, hello.Subscribe, s.Version()
	c.hasPolicySubscription, c.answersProbes = c.isBroker() && hello.WithPolicy, hello.Subscribe && hello.AnswersProbes
	c.isStandby = hello.IsStandby
	if hello.HasRevision {
		c.revision = wire.Revision
	}
	c.trackUsage(hello)
	c.sendNewPolicy()
	c.send(0, &wire.Welcome{Store: s.store, Head: s.describeHead(), Revision: c.revision})
	if hello.Subscribe && hello.Filter {
		c.filter = s.announcer.filters.allocateFilter()
	}
	if hello.Since.Store == s.store {
		c.announcedVersion = hello.Since.Version
		c.announceNewHead()
	}
	if c.isBroker() {
		s.announcer.startHeartbeats()
	}
}

func (c *connection) isBroker() bool { return c.peer.Role == event.RoleBroker }

func (c *connection) send(id uint64, message wire.Message) {
	s := c.server
	s.counters.countMessage(message)
	var frameBytes int
	reply, isRead := message.(*wire.ReadReply)
	isWide := isRead && len(reply.Items) > maxNarrowReadKeys
	if isWide && !reply.IsShared() {
		frameBytes = c.sendWideReply(id, reply)
	} else {
		frameBytes = c.sendFrame(s.frame, id, message)
	}
	c.usage.countReply(frameBytes)
	if isWide && frameBytes > maxNarrowReplyBytes {
		s.wideReads.addReceiver(c)
	}
}

// sendFrame encodes message into buffer, which becomes the server's scratch space unless it is too large.
func (c *connection) sendFrame(buffer []byte, id uint64, message wire.Message) (frameBytes int) {
	frame, frameBytes := c.server.codec.SendFrame(c.conn, buffer, id, message)
	if cap(frame) <= maxScratchBytes {
		c.server.frame = frame
	}
	return frameBytes
}

func (c *connection) close(reason error) {
	c.send(0, wire.NewError(reason))
	c.conn.Close()
	c.HandleClose(reason)
}

// HandleClose implements event.Handler.
func (c *connection) HandleClose(error) {
	if c.isClosed {
		return
	}
	c.isClosed = true
	c.usage.removeConnection()
	c.stopHelloTimer()
	for len(c.requests) > 0 {
		c.requests[0].finish()
	}
	for _, id := range slices.Sorted(maps.Keys(c.arrivals)) {
		c.arrivals[id].hold.scheduleRenewal()
	}
	s := c.server
	s.announcer.filters.releaseFilter(c.filter)
	c.filter = nil
	var moved *connection
	s.connections, moved = swapRemove(s.connections, c.index)
	moved.index = c.index
}

// swapRemove moves the last element to index, and returns the shortened slice and that element.
func swapRemove[T any](elements []*T, index int) (remaining []*T, moved *T) {
	last := len(elements) - 1
	moved = elements[last]
	elements[index], elements[last] = moved, nil
	return elements[:last], moved
}
