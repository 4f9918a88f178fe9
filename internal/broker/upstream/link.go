package upstream

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"holloway.example/rootcast/internal/broker/role"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/transport"
	"holloway.example/rootcast/internal/server"
)

const (
	// SharedRequestTimeout is the timeout of an upstream request that serves several downstream ones.
	SharedRequestTimeout = 3 * time.Second
	// maxScratchBytes is the largest encoding buffer that is reused.
	maxScratchBytes = 128 << 10
	// leaderWriteInterval separates the writes of all relays together to the leader, on a network that is slow enough.
	leaderWriteInterval = 100 * time.Microsecond
	refusalLogInterval  = 10 * time.Second
	// A link refuses requests past these bounds.
	maxCallsPerLink = 1 << 19
	maxBacklogBytes = 8 << 20
)

var errNoParent = kv.Errorf(kv.CodeUnavailable, "the broker has no connection to a parent")

// ReplyHandler receives the body of a reply, or an error.
type ReplyHandler func(messageType wire.Type, body []byte, err error)

// QueryHandler is server.Server.AnswerQuery.
type QueryHandler func(messageType wire.Type, id uint64, body []byte, revision uint32, send func(wire.Message)) error

type pendingCall struct {
	// handle is nil for a probe of requestProgress.
	handle                              ReplyHandler
	isCommit, isWideRead, needsMajority bool
}

// linkObserver receives the events of links other than replies.
type linkObserver interface {
	GetStatusLink() *Link
	collectEvidence() wire.Evidence
	findLowestBaseline() time.Duration
	handleWelcome(l *Link, welcome *wire.Welcome)
	handleAnnounce(l *Link, announce *wire.Announce, hasLeaderChanged bool)
	handleRoster(l *Link, roster *wire.Roster)
	// handleLateCall is called when a call other than a long poll has caused a probe.
	handleLateCall(l *Link)
	// handlePathSymptom is called when a request that needs the majority has failed or is late, or with isStall, when requests do not arrive.
	handlePathSymptom(l *Link, isStall bool)
	// handleSlowFrame is called for each part of a frame that has been incomplete for suspectSilence. It must not close l.
	handleSlowFrame(l *Link)
	// removeLink precedes the failure of a closed link's calls. updateLinks follows it if the peer or the network closed the link.
	removeLink(l *Link, reason error)
	updateLinks()
}

// dialer opens links, and holds what they share.
type dialer struct {
	loop               event.Loop
	config             Config
	head               *server.Head
	observer           linkObserver
	answerQuery        QueryHandler
	nextRefusalLogTime time.Duration
	silenceLimit       silenceLimit
	grantUsers         []uint32 // of the last SubscribeUsers
	// The remaining fields are scratch space.
	codec    wire.Codec
	frame    []byte
	announce wire.Announce
}

func (d *dialer) addJitter(mean time.Duration) time.Duration {
	return mean/2 + time.Duration(d.config.Random.Int64N(int64(mean)))
}

// Link is one connection to a parent. Every call on it is completed exactly once:
// by the parent, which enforces the request's timeout, or when the link closes.
type Link struct {
	*dialer
	parentIndex int // in Config.Parents
	kind        linkKind
	conn        event.Conn
	// handler injects Config.LinkDelay.
	handler *transport.DelayedHandler
	// announcements is nil unless the link is the parent.
	announcements *announcementQueue

	calls  map[uint64]pendingCall
	lastID uint64
	// lastShortCallID is that of the newest call that is no long poll.
	lastShortCallID uint64
	progress        requestProgress
	partialFrame    partialFrame
	load            fetchLoad
	// wideReadCount is the number of calls with isWideRead.
	wideReadCount int

	// policy is that of the parent's last reported head.
	policy     *kv.Policy
	namesUsers bool // wire.Hello.NamesUsers
	store      kv.StoreID
	revision   uint32 // wire.Welcome.Revision
	isWelcomed bool
	isClosed   bool
	quorumAge  time.Duration // as last reported
	leaderName string        // as last reported
	lastHeard  time.Duration
	lastUsed   time.Duration
	// version is the peer's last reported one, which it has had since versionTime.
	version     uint64
	versionTime time.Duration
	// memberRoot is the newest root that the peer can fetch from, as of its last announcement.
	memberRoot wire.Root
	// hasBulkDialFailed is set on the parent link from a failed dial of the bulk link until the peer accepts a connection.
	hasBulkDialFailed bool
	// sampledCallID, unless zero, is that of an open fetch for a version that this broker had.
	// sampledAt is when it was sent, or when a large frame last made progress.
	sampledCallID uint64
	sampledAt     time.Duration
	// evidence is this broker's when it dialed.
	evidence wire.Evidence
	// timelines, which may be nil, describes the peer's last reported head.
	timelines *wire.Timelines
	// replyTimeline is the last that the peer has sent.
	replyTimeline wire.ReplyTimeline
	// isProbe is set if the link may become the parent only for a successor of the broker's store.
	isProbe bool
	// confirmedStore, unless zero, is a store whose majority answered a request through this peer just before the dial.
	confirmedStore kv.StoreID
	// isChecked is set if the peer passed checkPath just before the dial. replacedFailure, unless nil, caused that check.
	isChecked       bool
	replacedFailure *pathFailure
	// minVersion is what the peer must have to replace a parent that works: this broker's version at the dial, or before that check.
	minVersion uint64
	// checkCount is the number of open calls of checkPath. checkTime is when the first started, or the last ended.
	checkCount int
	checkTime  time.Duration
	// isCheckingRead is set while one of them has a pathCheck.read.
	isCheckingRead bool
	// renewalCallID, unless zero, is that of an open renewal, which was sent at renewalTime.
	renewalCallID uint64
	renewalTime   time.Duration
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
var writeIntervals = [...]int{parentLink: 1, bulkLink: 0, leaderLink: 8, standbyLink: 1}

func (d *dialer) dial(parentIndex int, kind linkKind) *Link {
	endpoint, shouldSubscribe := d.config.Parents[parentIndex], kind == parentLink
	if d.config.Role == role.TopRelay {
		endpoint.WriteIntervalRoundTrips = writeIntervals[kind]
	}
	l := &Link{dialer: d, parentIndex: parentIndex, kind: kind, calls: map[uint64]pendingCall{}, policy: &kv.Policy{}}
	l.lastUsed = d.loop.Now()
	// An injected delay does not count as silence.
	l.lastHeard = l.lastUsed + d.config.LinkDelay.Base + d.config.LinkDelay.Jitter
	l.handler = transport.NewDelayedHandler(d.loop, d.config.LinkDelay, d.config.Random, l)
	l.conn = d.loop.Dial(endpoint, l.handler)
	if kind == leaderLink {
		l.conn.LimitWriteInterval(time.Duration(max(d.config.MemberChildCount, 1)) * leaderWriteInterval)
	}
	l.evidence, l.namesUsers = d.observer.collectEvidence(), kind != bulkLink && d.config.FilterGrants
	l.minVersion = l.evidence.Head.Version
	l.send(wire.Revision, &wire.Hello{
		Protocol: wire.ProtocolVersion, Subscribe: shouldSubscribe, WithPolicy: kind != bulkLink, NamesUsers: l.namesUsers,
		IsStandby: kind == standbyLink, Since: l.evidence.Head, Filter: d.config.FilterAnnouncements,
	})
	return l
}

func (l *Link) send(id uint64, message wire.Message) {
	frame, frameBytes := l.codec.SendFrame(l.conn, l.frame, id, message)
	l.progress.recordSentFrame(frameBytes)
	if len(frame) <= maxScratchBytes {
		l.frame = frame
	}
}

// Call sends a request on l, which may be nil, and passes its reply to done.
func Call[R any, Reply interface {
	*R
	wire.Message
}](l *Link, request wire.Request, done func(Reply, error),
) {
	err := l.StartCall(request, func(messageType wire.Type, body []byte, err error) {
		reply := Reply(new(R))
		if err == nil {
			err = l.ParseReply(messageType, body, reply)
		}
		done(reply, err)
	})
	if err != nil {
		done(nil, err)
	}
}

// ParseReply decodes the arguments of a ReplyHandler into reply.
func (l *Link) ParseReply(messageType wire.Type, body []byte, reply wire.Message) error {
	if messageType != reply.Type() || l.codec.Parse(body, reply) != nil {
		return l.describeLoss(reply.Type() == wire.TypeCommitReply, wire.ErrMalformed)
	}
	if commitReply, isCommitReply := reply.(*wire.CommitReply); isCommitReply {
		commitReply.TimelineID = l.replyTimeline.ID
	}
	return nil
}

// StartCall sends a request on l, which may be nil. If it returns an error, nothing was sent and handle is not called.
func (l *Link) StartCall(request wire.Request, handle ReplyHandler) error {
	switch {
	case l == nil || l.isClosed:
		return errNoParent
	case len(l.calls) >= maxCallsPerLink || l.conn.QueuedBytes() > maxBacklogBytes:
		return kv.Errorf(kv.CodeOverloaded, "the link to the parent has %d open requests and %d unsent bytes", len(l.calls), l.conn.QueuedBytes())
	}
	if l.revision < wire.RevisionIntegrity {
		wire.OmitUser(request)
	}
	l.sendCall(request, handle)
	if !isLongPoll(request.Type()) {
		l.lastShortCallID = l.lastID
	}
	if l.progress.awaitedID == 0 {
		l.progress.startWait(l.lastID, l.loop.TurnTime())
	}
	return nil
}

func (l *Link) sendCall(request wire.Request, handle ReplyHandler) {
	l.lastID++
	messageType := request.Type()
	call := pendingCall{isCommit: messageType == wire.TypeCommit, needsMajority: needsMajority(messageType), handle: handle}
	if messageType == wire.TypeRenew && l.renewalCallID == 0 {
		l.renewalCallID, l.renewalTime = l.lastID, l.loop.TurnTime()
	}
	if read, isRead := request.(*wire.Read); isRead && len(read.Keys) > wire.MaxNarrowReadKeys {
		call.isWideRead = true
		l.wideReadCount++
	}
	l.calls[l.lastID] = call
	l.send(l.lastID, request)
}

// HandleFrame implements event.Handler.
func (l *Link) HandleFrame(frame []byte) {
	now := l.loop.TurnTime()
	if l.announcements != nil {
		l.silenceLimit.recordSilence(now-l.lastHeard, now)
	}
	l.lastHeard = now
	l.partialFrame.finishFrame(l.wideReadCount > 1, l.lastHeard)
	messageType, id, body, err := wire.SplitFrame(frame)
	if err == nil {
		err = l.dispatch(messageType, id, body)
	}
	if err != nil {
		l.HandleClose(err)
	}
}

func (l *Link) dispatch(messageType wire.Type, id uint64, body []byte) error {
	var cause error
	if messageType == wire.TypeError {
		var reply wire.Error
		if err := l.codec.Parse(body, &reply); err != nil {
			return err
		}
		cause = &reply.Cause
		if id == 0 {
			return cause
		}
	}
	switch {
	case messageType == wire.TypeWelcome && !l.isWelcomed:
		var welcome wire.Welcome
		if err := l.codec.Parse(body, &welcome); err != nil {
			return err
		}
		if err := welcome.CheckRevision("the parent", wire.OldestRevision); err != nil {
			l.logRefusal(err)
			return err
		}
		l.isWelcomed, l.store, l.quorumAge = true, welcome.Store, welcome.Head.QuorumAge
		l.leaderName, l.revision = welcome.Head.Leader, welcome.Revision
		l.version, l.versionTime = welcome.Head.Root.Version, l.lastHeard
		l.SendEvidence(&l.evidence)
		l.sendGrantUsers()
		l.observer.handleWelcome(l, &welcome)
	case messageType == wire.TypeSurveyQuery, messageType == wire.TypeUsageQuery:
		// A server that has no root queries its subscribers too, although it is not their parent.
		if l.kind == parentLink {
			return l.answerQuery(messageType, id, body, l.revision, func(report wire.Message) { l.sendReport(id, report) })
		}
	case messageType == wire.TypeProgress:
		// The other links carry small requests, so their latency counts.
		if l.kind == bulkLink {
			l.progress.waitDuration = 0
		}
	case messageType == wire.TypeRoster && l.isWelcomed:
		roster := new(wire.Roster)
		if err := l.codec.Parse(body, roster); err != nil {
			return err
		}
		l.observer.handleRoster(l, roster)
	case messageType == wire.TypeTimelines:
		l.timelines = new(wire.Timelines)
		return l.codec.Parse(body, l.timelines)
	case messageType == wire.TypeReplyTimeline:
		return l.codec.Parse(body, &l.replyTimeline)
	case messageType == wire.TypePolicy:
		var message wire.PolicyDelta
		if err := l.codec.Parse(body, &message); err != nil {
			return err
		}
		l.policy = l.policy.ApplyDelta(message.GrantDelta)
	case messageType == wire.TypeAnnounce && l.isWelcomed:
		return l.handleAnnounce(body)
	default:
		return l.finishCall(messageType, id, body, cause)
	}
	return nil
}

// finishCall delivers a reply. cause is nil unless that is an error.
func (l *Link) finishCall(messageType wire.Type, id uint64, body []byte, cause error) error {
	pending, isKnown := l.calls[id]
	if !isKnown {
		return fmt.Errorf("frame of type %d answers unknown request %d", messageType, id)
	}
	delete(l.calls, id)
	l.progress.recordReply(id, l.lastID, len(body), l.lastHeard)
	if pending.isWideRead {
		l.wideReadCount--
	}
	if pending.isWideRead && cause == nil {
		l.send(id, &wire.Receipt{})
	}
	if pending.handle == nil {
		return nil
	}
	l.lastUsed = l.lastHeard
	if cause == nil && l.announcements != nil {
		l.announcements.release()
	}
	if id == l.sampledCallID {
		l.sampledCallID = 0
	}
	if id == l.renewalCallID {
		l.renewalCallID = 0
	}
	if cause != nil && l.isPathSymptom(pending, cause) {
		l.observer.handlePathSymptom(l, false)
	}
	pending.handle(messageType, body, cause)
	return nil
}

// sendReport answers the query with id. If l has closed, the present parent, or else the server without a root, gets a usage report, since the whole tree runs that query.
func (l *Link) sendReport(id uint64, report wire.Message) {
	target, parent := l, l.observer.GetStatusLink()
	if usageReport, isUsage := report.(*wire.UsageReport); isUsage && l.isClosed && parent != nil {
		// That parent counts only the final reports of the children that it has queried.
		target, usageReport.IsFinal = parent, false
	}
	if target.conn.QueuedBytes() <= server.MaxSurveyBacklogBytes {
		target.send(id, report)
	}
}

// logRefusal reports a parent of an old release also while the broker has another parent, and during a long outage.
func (l *Link) logRefusal(err error) {
	if now := l.loop.Now(); now >= l.nextRefusalLogTime {
		l.nextRefusalLogTime = now + refusalLogInterval
		l.config.Logger.Error("refused a parent", "parent", l.GetParentName(), "error", err)
	}
}

func (l *Link) handleAnnounce(body []byte) error {
	l.announce.FallbackRoot = wire.Root{} // Parse keeps an omitted trailer.
	if err := l.codec.Parse(body, &l.announce); err != nil {
		return err
	}
	l.memberRoot = cmp.Or(l.announce.FallbackRoot, l.announce.Head.Root)
	hasLeaderChanged := l.announce.Head.Leader != l.leaderName
	l.quorumAge, l.leaderName = l.announce.Head.QuorumAge, l.announce.Head.Leader
	if version := l.announce.Head.Root.Version; version != l.version {
		l.version, l.versionTime = version, l.lastHeard
	}
	if l.progress.recordHeartbeat(l.lastHeard) {
		l.sendProbe()
		if _, isOpen := l.calls[l.lastShortCallID]; isOpen {
			l.observer.handleLateCall(l)
		}
	}
	if l.isDelayingRenewals() {
		l.observer.handlePathSymptom(l, l.progress.isLate())
	}
	l.observer.handleAnnounce(l, &l.announce, hasLeaderChanged)
	return nil
}

// HandleClose implements event.Handler.
func (l *Link) HandleClose(err error) {
	l.close(err)
	l.observer.updateLinks()
}

// close fails the open calls. It does nothing on a nil or closed link.
func (l *Link) close(reason error) {
	if l == nil || l.isClosed {
		return
	}
	l.isClosed = true
	l.conn.Close()
	l.handler.Stop()
	l.observer.removeLink(l, reason)
	for _, id := range slices.Sorted(maps.Keys(l.calls)) {
		if pending := l.calls[id]; pending.handle != nil {
			pending.handle(0, nil, l.describeLoss(pending.isCommit, reason))
		}
	}
	l.calls = nil
}

// describeLoss returns the error of a request that was sent and will get no reply.
func (l *Link) describeLoss(isCommit bool, reason error) error {
	code := kv.CodeUnavailable
	if isCommit {
		code = kv.CodeOutcomeUnknown
	}
	return kv.Errorf(code, "lost the connection to parent %s: %v", l.GetParentName(), reason)
}

// Policy returns the policy of the peer's last reported head.
func (l *Link) Policy() *kv.Policy { return l.policy }

// Store returns the peer's store.
func (l *Link) Store() kv.StoreID { return l.store }

// IsToRelay reports whether the peer is a relay.
func (l *Link) IsToRelay() bool { return l.config.Parents[l.parentIndex].IsRelay }

// IsClosed reports whether the link has closed.
func (l *Link) IsClosed() bool { return l.isClosed }

// GetRevision returns the highest wire.Revision of both ends. It is 0 before the Welcome, and for a nil link.
func (l *Link) GetRevision() uint32 {
	if l == nil {
		return 0
	}
	return l.revision
}

// GetLastCallID returns the ID of the call that was started last.
func (l *Link) GetLastCallID() uint64 { return l.lastID }

// WithdrawCall sends a wire.Withdraw for the call with id.
func (l *Link) WithdrawCall(id uint64) { l.send(id, &wire.Withdraw{}) }

// SampleFetch makes a role.TopRelay time the last call, unless it times another. That must be a fetch for a version that this broker has.
func (l *Link) SampleFetch() {
	if l.config.Role == role.TopRelay && l.sampledCallID == 0 {
		l.sampledCallID, l.sampledAt = l.lastID, l.loop.Now()
	}
}

// GetParentName returns the name of the peer.
func (l *Link) GetParentName() string { return l.config.Parents[l.parentIndex].Name }

// hasOverdueFetch detects a connection that carries heartbeats and little else. The send window keeps a working one's fetches far below suspectSilence.
func (l *Link) hasOverdueFetch() bool {
	delay := &l.config.LinkDelay
	return l.sampledCallID != 0 && l.loop.Now()-l.sampledAt >= suspectSilence+delay.Base+delay.Jitter
}

// linkHealth orders links from best to worst.
type linkHealth int

const (
	healthy linkHealth = iota
	lagging
	withoutQuorum
	silent
	absent
)

func (l *Link) getHealth() linkHealth {
	switch {
	case l == nil:
		return absent
	case l.measureSilence() >= l.getSilenceLimit(), l.progress.isStalled():
		return silent
	case l.quorumAge > MaxQuorumAge:
		return withoutQuorum
	case l.config.Role == role.TopRelay && l.quorumAge > laggingQuorumAge && l.quorumAge > laggingQuorumAge+2*l.observer.findLowestBaseline(),
		l.hasBulkDialFailed:
		return lagging
	default:
		return healthy
	}
}

func (l *Link) getSilenceLimit() time.Duration {
	if l.kind != parentLink {
		return suspectSilence
	}
	return l.silenceLimit.getLimit(l.loop.Now())
}

func (l *Link) measureSilence() time.Duration {
	return l.loop.Now() - l.lastHeard - l.config.LinkDelay.Jitter
}
