package broker

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"holloway.example/rootcast/internal/broker/role"
	"holloway.example/rootcast/internal/event"
	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/transport"
	"holloway.example/rootcast/internal/wire"
)

const (
	// maxScratchBytes is the largest encoding buffer that is reused.
	maxScratchBytes = 128 << 10
	// leaderWriteInterval separates the writes of all relays together to the leader, on a network that is slow enough.
	leaderWriteInterval = 100 * time.Microsecond
	// A link refuses requests past these bounds.
	maxCallsPerLink = 1 << 19
	maxBacklogBytes = 8 << 20
)

// replyHandler receives the body of a reply, or an error.
type replyHandler func(messageType wire.Type, body []byte, err error)

type pendingCall struct {
	handle   replyHandler
	isCommit bool
}

// link is one connection to a parent. Every call on it is completed exactly once:
// by the parent, which enforces the request's timeout, or when the link closes.
type link struct {
	broker      *Broker
	parentIndex int // in Config.Parents
	kind        linkKind
	conn        event.Conn
	// handler injects Config.LinkDelay.
	handler *transport.DelayedHandler

	calls  map[uint64]pendingCall
	lastID uint64

	// policy is that of the parent's last reported head.
	policy     *kv.Policy
	store      kv.StoreID
	revision   uint32 // the parent's wire.Revision, and zero before its Welcome
	isWelcomed bool
	isClosed   bool
	quorumAge  time.Duration // as last reported
	leaderName string        // as last reported
	lastHeard  time.Duration
	lastUsed   time.Duration
	// sampledFetch, unless nil, is an open fetch that was sent at sampledAt, for a version that this broker had.
	sampledFetch *keyFetch
	sampledAt    time.Duration
	// dialVersion is this broker's version when it dialed.
	dialVersion uint64
}

// linkKind says what a link carries.
type linkKind int

const (
	parentLink linkKind = iota // announcements and small requests
	bulkLink
	leaderLink
	standbyLink
)

// writeIntervals holds a relay's event.Endpoint.WriteIntervalRoundTrips. Packets, not bytes, saturate a member's network
// first, and every relay writes to the leader. See journal/packet-rate.md.
var writeIntervals = [...]int{parentLink: 1, bulkLink: 0, leaderLink: 8, standbyLink: 0}

func (b *Broker) dial(parentIndex int, kind linkKind) *link {
	endpoint, shouldSubscribe := b.config.Parents[parentIndex], kind == parentLink
	if b.config.Role == role.TopRelay {
		endpoint.WriteIntervalRoundTrips = writeIntervals[kind]
	}
	l := &link{broker: b, parentIndex: parentIndex, kind: kind, calls: map[uint64]pendingCall{}, policy: &kv.Policy{}}
	l.lastUsed = b.loop.Now()
	// An injected delay does not count as silence.
	l.lastHeard = l.lastUsed + b.config.LinkDelay.Base + b.config.LinkDelay.Jitter
	l.handler = transport.NewDelayedHandler(b.loop, b.config.LinkDelay, b.config.Random, l)
	l.conn = b.loop.Dial(endpoint, l.handler)
	if kind == leaderLink {
		l.conn.LimitWriteInterval(time.Duration(max(b.config.MemberChildCount, 1)) * leaderWriteInterval)
	}
	if kind == bulkLink {
		b.server.PaceLargeInput(l.conn)
	}
	since := kv.Token{Store: b.server.Store(), Version: b.server.Version()}
	l.dialVersion = since.Version
	l.send(0, &wire.Hello{
		Protocol: wire.ProtocolVersion, Subscribe: shouldSubscribe, WithPolicy: kind != bulkLink, AnswersProbes: shouldSubscribe,
		HasRevision: true, IsStandby: kind == standbyLink, Since: since, Filter: b.config.FilterAnnouncements,
	})
	return l
}

func (l *link) send(id uint64, message wire.Message) {
	b := l.broker
	if frame, _ := b.codec.SendFrame(l.conn, b.frame, id, message); len(frame) <= maxScratchBytes {
		b.frame = frame
	}
}

// call sends a request on l, which may be nil, and passes its reply to done.
func call[R any, Reply interface {
	*R
	wire.Message
}](b *Broker, l *link, request wire.Request, done func(Reply, error),
) {
	isCommit := request.Type() == wire.TypeCommit
	err := l.startCall(request, func(messageType wire.Type, body []byte, err error) {
		reply := Reply(new(R))
		if err == nil && (messageType != reply.Type() || b.codec.Parse(body, reply) != nil) {
			err = l.describeLoss(isCommit, wire.ErrMalformed)
		}
		done(reply, err)
	})
	if err != nil {
		done(nil, err)
	}
}

// startCall sends a request on l, which may be nil. If it returns an error, nothing was sent and handle is not called.
func (l *link) startCall(request wire.Request, handle replyHandler) error {
	switch {
	case l == nil || l.isClosed:
		return errNoParent
	case len(l.calls) >= maxCallsPerLink || l.conn.QueuedBytes() > maxBacklogBytes:
		return kv.Errorf(kv.CodeOverloaded, "the link to the parent has %d open requests and %d unsent bytes", len(l.calls), l.conn.QueuedBytes())
	}
	l.lastID++
	l.calls[l.lastID] = pendingCall{isCommit: request.Type() == wire.TypeCommit, handle: handle}
	l.send(l.lastID, request)
	return nil
}

// HandleFrame implements event.Handler.
func (l *link) HandleFrame(frame []byte) {
	l.lastHeard = l.broker.loop.TurnTime()
	messageType, id, body, err := wire.SplitFrame(frame)
	if err == nil {
		err = l.dispatch(messageType, id, body)
	}
	if err != nil {
		l.HandleClose(err)
	}
}

func (l *link) dispatch(messageType wire.Type, id uint64, body []byte) error {
	b := l.broker
	var cause error
	if messageType == wire.TypeError {
		var reply wire.Error
		if err := b.codec.Parse(body, &reply); err != nil {
			return err
		}
		if cause = &reply.Cause; id == 0 {
			return cause
		}
	}
	switch {
	case messageType == wire.TypeWelcome && !l.isWelcomed:
		var welcome wire.Welcome
		if err := b.codec.Parse(body, &welcome); err != nil {
			return err
		}
		l.isWelcomed, l.store, l.quorumAge = true, welcome.Store, welcome.Head.QuorumAge
		l.leaderName, l.revision = welcome.Head.Leader, welcome.Revision
		b.upstream.handleWelcome(l, &welcome)
	case messageType == wire.TypeProbe:
		l.answerProbe(id)
	case messageType == wire.TypePolicy:
		var message wire.PolicyDelta
		if err := b.codec.Parse(body, &message); err != nil {
			return err
		}
		l.policy = l.policy.ApplyDelta(message.GrantDelta)
	case messageType == wire.TypeAnnounce && l.isWelcomed:
		return l.handleAnnounce(body)
	default:
		pending, isKnown := l.calls[id]
		if !isKnown {
			return fmt.Errorf("frame of type %d answers unknown request %d", messageType, id)
		}
		delete(l.calls, id)
		l.lastUsed = l.lastHeard
		if cause == nil && l == b.upstream.parent {
			b.announcements.release()
		}
		pending.handle(messageType, body, cause)
	}
	return nil
}

func (l *link) handleAnnounce(body []byte) error {
	b := l.broker
	if err := b.codec.Parse(body, &b.announce); err != nil {
		return err
	}
	hasLeaderChanged := b.announce.Head.Leader != l.leaderName
	l.quorumAge, l.leaderName = b.announce.Head.QuorumAge, b.announce.Head.Leader
	if l == b.upstream.parent {
		b.announcements.receive(&b.announce, l.policy)
		b.standbys.checkSampledFetch(l)
		if hasLeaderChanged || b.upstream.getHealth(l) != healthy {
			b.upstream.updateLinks()
		}
	} else if l == b.upstream.leader && hasLeaderChanged {
		b.upstream.updateLinks()
	}
	return nil
}

// HandleClose implements event.Handler.
func (l *link) HandleClose(err error) {
	l.close(err)
	l.broker.upstream.updateLinks()
}

// close fails the open calls. It does nothing on a nil or closed link.
func (l *link) close(reason error) {
	if l == nil || l.isClosed {
		return
	}
	l.isClosed = true
	l.conn.Close()
	l.handler.Stop()
	l.broker.upstream.removeLink(l, reason)
	for _, id := range slices.Sorted(maps.Keys(l.calls)) {
		l.calls[id].handle(0, nil, l.describeLoss(l.calls[id].isCommit, reason))
	}
	l.calls = nil
}

// describeLoss returns the error of a request that was sent and will get no reply.
func (l *link) describeLoss(isCommit bool, reason error) error {
	code := kv.CodeUnavailable
	if isCommit {
		code = kv.CodeOutcomeUnknown
	}
	return kv.Errorf(code, "lost the connection to parent %s: %v", l.getParentName(), reason)
}

func (l *link) getParentName() string { return l.broker.config.Parents[l.parentIndex].Name }

// hasOverdueFetch detects a connection that carries heartbeats and little else. The send window keeps a working one far from that.
func (l *link) hasOverdueFetch() bool {
	delay := &l.broker.config.LinkDelay
	return l.sampledFetch != nil && l.broker.loop.Now()-l.sampledAt >= suspectSilence+delay.Base+delay.Jitter
}
