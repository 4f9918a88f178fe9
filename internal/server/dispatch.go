package server

import (
	"bytes"
	"cmp"
	"slices"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
)

// Accept implements event.Acceptor.
func (s *Server) Accept(conn event.Conn, peer event.Peer) event.Handler {
	c := &connection{sender: s.sender, conn: conn, peer: peer}
	s.access.startHelloTimer(c)
	if paced, isPaced := conn.(event.PacedConn); isPaced {
		paced.PaceLargeInput(s.Background)
	}
	if !s.access.isRestrictedPeer(peer) {
		s.connections.add(c, &share{})
		return &connectionHandler{s, c}
	}
	holder := s.memory.openUserShare(peer.UID)
	if err := s.memory.checkConnection(holder); err != nil {
		s.loop.Defer(func() { s.connections.close(c, err) })
	}
	s.connections.add(c, holder)
	return &connectionHandler{s, c}
}

// connectionHandler is the event.Handler that passes the events of one connection to its server.
type connectionHandler struct {
	server     *Server
	connection *connection
}

func (h *connectionHandler) HandleClose(error) { h.server.connections.remove(h.connection) }

// HandleFrame closes the connection on a protocol violation.
func (h *connectionHandler) HandleFrame(frame []byte) {
	s, c := h.server, h.connection
	// The server's owner may have closed c while it handled this frame. Only a revoked user is still answered.
	if c.isClosed && c.account == nil {
		return
	}
	messageType, id, body, err := wire.SplitFrame(frame)
	if err == nil {
		c.usage.countRequest(messageType, len(frame))
		if len(s.sender.meters) > 0 && c.usage != nil {
			s.sender.meters.countRequest(c, messageType, id, body, len(frame))
		}
		err = s.dispatch(c, messageType, id, body)
	}
	if err == nil {
		return
	}
	if kv.CodeOf(err) == kv.CodeOK {
		err = kv.Errorf(kv.CodeInvalidArgument, "frame of type %d and %d bytes: %v", messageType, len(frame), err)
	}
	s.options.Logger.Warn("closing connection", "role", c.peer.Role, "name", c.peer.Name, "error", err)
	s.connections.close(c, err)
}

func (s *Server) dispatch(c *connection, messageType wire.Type, id uint64, body []byte) error {
	switch {
	case !c.hasHello && messageType == wire.TypeHello:
		c.hasHello = true
		return s.handleHello(c, id, body)
	case c.isWelcomed && messageType == wire.TypeEvidence:
		return s.handleEvidence(c, body)
	case !c.isWelcomed || id == 0:
		return wire.ErrMalformed
	case messageType == wire.TypeUnpin:
		return s.trees.handleUnpin(c, &s.codec, body)
	case messageType == wire.TypeGrantUsers:
		return s.announcer.handleGrantUsers(c, &s.codec, body)
	case c.isClosed: // by closeRevokedConnection
		if messageType != wire.TypeWithdraw && messageType != wire.TypeGatherReceipt {
			c.send(id, wire.NewError(s.access.describeGrantChange(c.account)))
		}
		return nil
	case messageType == wire.TypeStatus:
		return startRequest(s, c, id, body, s.serveStatus)
	case messageType == wire.TypeSurvey:
		return startRequest(s, c, id, body, s.serveSurvey)
	case messageType == wire.TypeSurveyQuery:
		return s.handleSurveyQuery(c, id)
	case messageType == wire.TypeSurveyReport:
		return s.surveys.handleReport(c, id, body)
	case messageType == wire.TypeUsageQuery:
		return s.handleUsageQuery(c, id, body)
	case messageType == wire.TypeUsageReport:
		return s.usageQueries.handleReport(c, id, body)
	case c.revision == 0:
		c.send(id, wire.NewError(kv.Errorf(kv.CodeInvalidArgument, "the client is of release 0.3.0: build it with release 0.8.0 or later")))
		return nil
	case s.Store() == 0:
		c.send(id, wire.NewError(kv.Errorf(kv.CodeUnavailable, "the server has no root yet")))
		return nil
	}
	return s.dispatchStoreRequest(c, messageType, id, body)
}

// dispatchStoreRequest takes the messages that need a root.
func (s *Server) dispatchStoreRequest(c *connection, messageType wire.Type, id uint64, body []byte) error {
	switch messageType {
	case wire.TypeRead:
		return s.reads.handleRead(c, id, body)
	case wire.TypeWaitKey:
		return startRequest(s, c, id, body, s.keyWaits.serveWaitKey)
	case wire.TypeList:
		return startRequest(s, c, id, body, s.trees.serveList)
	case wire.TypeReadValue:
		return startRequest(s, c, id, body, s.trees.serveReadValue)
	case wire.TypePin:
		return startRequest(s, c, id, body, s.trees.servePin)
	case wire.TypeFetch:
		return startRequest(s, c, id, body, s.trees.serveFetch)
	case wire.TypeCommit:
		if len(body) <= wire.MaxSmallCommitBytes {
			s.Background.CountSmallRequest()
			if c.account == nil && c.evidence == nil {
				return s.commits.handleSmallCommit(s.requests, c, id, body)
			}
		}
		return startRequest(s, c, id, body, s.commits.serveCommit)
	case wire.TypeReserve:
		return startRequest(s, c, id, body, s.requests.rates.serveReserve)
	case wire.TypeReadIndex:
		return startRequest(s, c, id, body, func(r *Request, message *wire.ReadIndex) { s.confirmer.serveReadIndex(r, message, s.arrivalSets) })
	case wire.TypeWatch:
		return startRequest(s, c, id, body, s.watches.serveWatch)
	case wire.TypeInspect:
		return startRequest(s, c, id, body, s.serveInspect)
	case wire.TypeListWaits:
		return startRequest(s, c, id, body, s.serveListWaits)
	case wire.TypeListGrants:
		return startRequest(s, c, id, body, s.serveListGrants)
	case wire.TypeRenew:
		return startRequest(s, c, id, body, s.renewals.serveRenew)
	case wire.TypeArrive:
		return startRequest(s, c, id, body, s.arrivalSets.serveArrive)
	case wire.TypeFence:
		s.Background.CountSmallRequest()
		return startRequest(s, c, id, body, s.fences.serveFence)
	case wire.TypeGatherReceipt:
		return s.fences.handleGatherReceipt(c, body)
	case wire.TypeGatherRecall:
		return startRequest(s, c, id, body, s.fences.serveGatherRecall)
	case wire.TypeArrivalSets:
		if !c.isBroker() {
			return wire.ErrMalformed
		}
		if s.announcer.detectPause(s.loop.TurnTime()) {
			// Their broker may have died since. A live one sends them again.
			c.send(id, wire.NewError(kv.Errorf(kv.CodeUnavailable, "the parent was paused, so the barrier arrivals may be outdated")))
			return nil
		}
		return startRequest(s, c, id, body, s.arrivalSets.serveArrivalSets)
	case wire.TypeReceipt:
		s.WideReads.handleReceipt(c, id)
		return nil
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
}](s *Server, c *connection, id uint64, body []byte, serve func(*Request, P),
) error {
	message := P(new(M))
	// The body of a commit or a fence was copied by the time that serve returns.
	isCopied := message.Type() == wire.TypeCommit || message.Type() == wire.TypeFence
	if len(body) <= event.MaxCopiedFrameBytes && (!isCopied || c.account != nil || c.evidence != nil) {
		body = bytes.Clone(body)
	}
	if err := s.codec.Parse(body, message); err != nil {
		return err
	}
	holder := s.memory.selectHolder(c, message)
	if err := s.memory.checkCapacity(holder, message.Type(), len(body)); err != nil {
		c.send(id, wire.NewError(err))
		return nil
	}
	r := s.requests.add(c, holder, id, message, len(body))
	switch {
	case c.account != nil:
		s.serveRestricted(r, message, func() { serve(r, message) })
	case c.evidence != nil && (message.Type() == wire.TypeCommit || message.Type() == wire.TypeReadIndex):
		s.serveAfterEvidence(r, func() { serve(r, message) })
	default:
		serve(r, message)
	}
	return nil
}

// serveRestricted calls serve if the user may send message. A message type without a rule is refused.
// pointReader.admitRead has the rule of a wire.Read.
func (s *Server) serveRestricted(r *Request, message wire.Request, serve func()) {
	switch message := message.(type) {
	case *wire.Status, *wire.ListGrants, *wire.Fence: // fenceTable.authorizePart has the rule of a wire.Fence.
		serve()
	case *wire.Inspect:
		s.access.authorize(r, func(access kv.Access) error { return access.CheckRead(message.Prefix) }, serve)
	case *wire.ListWaits:
		s.access.authorize(r, func(access kv.Access) error { return access.CheckRead(message.Prefix) }, serve)
	case *wire.Pin:
		s.access.authorizeSnapshot(r, message.Version, serve)
	case *wire.WaitKey:
		s.access.authorizeRead(r, &message.Freshness, serve, message.Key)
	case *wire.List:
		s.access.authorizeRead(r, &message.Freshness, serve, message.Prefix)
	case *wire.Watch:
		// A comparison returns the items at Until, even if that is below Since.
		s.access.authorizeSnapshot(r, min(message.Since, cmp.Or(message.Until, message.Since)), serve, []byte(message.Target.Key))
	case *wire.ReadValue:
		s.access.authorizeSnapshot(r, message.Version, func() { s.reads.verifyManifest(r, message, wire.ModeAtLeast, serve) }, message.Key)
	case *wire.ReadIndex:
		if message.Barrier == "" {
			serve()
		} else {
			s.access.authorize(r, func(access kv.Access) error { return access.CheckRead(message.Barrier) }, serve)
		}
	case *wire.Arrive:
		// An arrival carries no user into the log, so the latest policy must pass it here.
		s.access.authorize(r, func(access kv.Access) error { return access.CheckWrite(message.Name) }, func() {
			s.confirmer.resolveFreshness(r, wire.Freshness{Mode: wire.ModeLatest}, serve)
		})
	case *wire.GatherRecall:
		s.access.authorize(r, func(access kv.Access) error { return access.CheckWrite(message.Name) }, serve)
	case *wire.Renew:
		s.access.authorize(r, kv.Access.CheckAnyWrite, serve)
	case *wire.Commit:
		s.commits.serveRestrictedCommit(r, message)
	case *wire.Survey:
		r.Fail(errSurveyDenied)
	default:
		r.Fail(kv.Errorf(kv.CodePermissionDenied, "a request of type %d needs full access, which user %d lacks", message.Type(), r.connection.account.user))
	}
}

func (s *Server) handleHello(c *connection, id uint64, body []byte) error {
	var hello wire.Hello
	// Protocol is decoded even if the fields after it belong to another version.
	err := s.codec.Parse(body, &hello)
	if err == nil {
		c.revision, err = hello.NegotiateRevision(id, c.isBroker())
	}
	switch {
	case hello.Protocol != wire.ProtocolVersion:
		return kv.Errorf(kv.CodeInvalidArgument, "protocol version %d is not supported: the server speaks version %d",
			hello.Protocol, wire.ProtocolVersion)
	case err != nil:
		return err
	case hello.Subscribe && !c.isBroker():
		return kv.Errorf(kv.CodePermissionDenied, "role %q may not subscribe to announcements", c.peer.Role)
	case !hello.Subscribe && hello.Since.Store != 0 && hello.Since.Store != s.Store():
		// A broker sends on a second link before it has the Welcome, and those requests belong to its store.
		return kv.Errorf(kv.CodeUnavailable, "the connection is for store %s, and the server has store %s", hello.Since.Store, s.Store())
	case hello.Subscribe && s.options.HasPartialChanges:
		return kv.Errorf(kv.CodeUnavailable, "this broker receives filtered announcements, so it cannot be a parent")
	case hello.WithPolicy && s.options.HasPartialPolicy:
		return kv.Errorf(kv.CodeUnavailable, "this broker has only the grants of its own users, so it cannot be a parent")
	}
	return s.access.admitUser(c, hello.User, func() { s.sendWelcome(c, &hello) })
}

func (s *Server) sendWelcome(c *connection, hello *wire.Hello) {
	c.isWelcomed, c.isSubscribed, c.announcedVersion = true, hello.Subscribe, s.Version()
	c.hasPolicySubscription, c.isStandby = c.isBroker() && hello.WithPolicy, hello.IsStandby
	if !c.isBroker() {
		c.user = cmp.Or(hello.User, c.peer.UID)
		c.usage = s.usage.addConnection(formatUser(c.user))
	}
	if c.hasPolicySubscription && hello.NamesUsers {
		s.announcer.startNamedUsers(c)
	}
	s.announcer.sendNewPolicy(c)
	s.announcer.sendNewTimelines(c)
	welcome := wire.Welcome{Store: s.Store(), Head: s.announcer.describeHead(), Revision: c.revision}
	if c.isBroker() && s.Store() != 0 {
		welcome.Succession = s.Head.Succession
	}
	if !c.isBroker() && c.revision >= wire.RevisionCapacity {
		welcome.MergerID = s.fences.mergerID
	}
	c.send(0, &welcome)
	s.sendRoster(c)
	if hello.Subscribe {
		s.connections.subscriberCount++
	}
	if hello.Subscribe && hello.Filter {
		c.filter = s.connections.filters.allocateFilter()
	}
	if hello.Since.Store == s.Store() {
		c.announcedVersion = hello.Since.Version
		s.announcer.announceNewHead(c)
	}
	if c.isBroker() {
		s.announcer.startHeartbeats(s.loop.TurnTime())
		// Requests can precede the wire.Evidence, and a broker below wire.RevisionIntegrity sends none.
		s.addEvidence(c, wire.Evidence{Head: hello.Since})
	}
}

func (s *Server) serveStatus(r *Request, message *wire.Status) {
	s.backend.CollectStatus(message, forwardReply[*wire.StatusReply](r))
}

// Inspector is a Backend that answers wire.Inspect, under the same rules.
type Inspector interface {
	Inspect(message *wire.Inspect, done func(*wire.InspectReply, error))
}

func (s *Server) serveInspect(r *Request, message *wire.Inspect) {
	message.User = cmp.Or(r.GetRestrictedUser(), message.User)
	if inspector, canInspect := s.backend.(Inspector); !canInspect {
		r.Fail(kv.Errorf(kv.CodeInvalidArgument, "the server has no barriers or leases to inspect"))
	} else if r.proceed(kv.CheckLimit("prefix size in bytes", len(message.Prefix), kv.MaxKeyBytes)) {
		inspector.Inspect(message, forwardReply[*wire.InspectReply](r))
	}
}

func (s *Server) serveListGrants(r *Request, _ *wire.ListGrants) {
	account := r.connection.account
	if account == nil {
		r.reply(&wire.GrantsReply{})
		return
	}
	s.confirmer.resolveFreshness(r, wire.Freshness{Mode: wire.ModeLatest}, func() {
		r.reply(&wire.GrantsReply{Grants: slices.Collect(account.access.FindGrants())})
	})
}
