package upstream

import (
	"slices"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/server"
)

const (
	// checkTimeout is that of a client's first attempt.
	checkTimeout = 2 * time.Second
	// A link has maxCheckCount checks open only if its peer does not even enforce their timeout.
	maxCheckCount = int(checkTimeout/server.HeartbeatInterval) + 2
	// A link that ends no check is closed after stalledCheckTimeout. That doubles up to maxStallCount
	// times, because a peer that is short of CPU time would otherwise spend it on handshakes.
	stalledCheckTimeout, maxStallCount = checkTimeout + dialTimeout, 3
	// The paddingFrameCount frames of one write fill a jumbo packet, and none needs the peer's input budget.
	paddingFrameCount, paddingFrameBytes = 5, 1900
)

// padding is a wire.Withdraw with a body, which the peer ignores.
type padding struct{}

var paddingBody = make([]byte, paddingFrameBytes)

// Type implements wire.Message.
func (padding) Type() wire.Type { return wire.TypeWithdraw }

// Code implements wire.Layout.
func (padding) Code(c *wire.Codec) { c.Bytes(&paddingBody) }

// pathCheck holds the parameters of Link.checkPath.
type pathCheck struct {
	timeout time.Duration
	// isPadded adds full-size packets towards the peer.
	isPadded bool
	// read, unless it is nil, is a fetch that has failed through the parent, and is repeated. acceptsReadResult judges its outcome.
	read              wire.Request
	acceptsReadResult func(err error) bool
}

// checkPath reports whether the needed requests get through l, a standby link that may be nil. It sends a ReadIndex, and a renewal of
// no lease, which passes through the log like a commit or an arrival. Padding and check.read follow only if both succeed.
// A link has at most one check with a read open, because that may be large.
func (l *Link) checkPath(check pathCheck, done func(hasPassed bool)) {
	hasRead := check.read != nil
	if l == nil || l.checkCount == maxCheckCount || hasRead && l.isCheckingRead {
		done(false)
		return
	}
	l.isCheckingRead = l.isCheckingRead || hasRead
	if l.checkCount++; l.checkCount == 1 {
		l.checkTime = l.loop.Now()
	}
	finishCheck := func(hasPassed bool) {
		l.checkCount, l.checkTime = l.checkCount-1, l.loop.Now()
		l.isCheckingRead = l.isCheckingRead && !hasRead
		done(hasPassed)
	}
	openCount, hasPassed := 2, true
	recordResult := func(err error) {
		openCount, hasPassed = openCount-1, hasPassed && err == nil
		switch {
		case openCount > 0:
		case hasPassed && (check.isPadded || hasRead):
			l.checkLargePackets(check, finishCheck)
		default:
			finishCheck(hasPassed)
		}
	}
	Call(l, &wire.ReadIndex{Timeout: check.timeout}, func(_ *wire.ReadIndexReply, err error) { recordResult(err) })
	Call(l, &wire.Renew{Timeout: check.timeout}, func(_ *wire.RenewReply, err error) { recordResult(err) })
}

// checkLargePackets is the second step of checkPath.
func (l *Link) checkLargePackets(check pathCheck, done func(hasPassed bool)) {
	if check.isPadded {
		l.lastID++
		for range paddingFrameCount {
			l.send(l.lastID, padding{})
		}
	}
	if check.read == nil {
		// A refusal also shows that the padding has arrived.
		Call(l, &wire.Read{Timeout: SharedRequestTimeout}, func(*wire.ReadReply, error) { done(!l.isClosed) })
	} else if l.StartCall(check.read, func(_ wire.Type, _ []byte, err error) { done(check.acceptsReadResult(err)) }) != nil {
		done(false)
	}
}

// isReadSymptom takes the outcome of a fetch for a version that this broker has. Other errors are answers, or admission control.
func isReadSymptom(err error) bool {
	code := kv.CodeOf(err)
	return code == kv.CodeUnavailable || code == kv.CodeNotFresh
}

// needsMajority reports whether a request of messageType fails on a path that checkPath fails on.
func needsMajority(messageType wire.Type) bool {
	return messageType == wire.TypeRenew || messageType == wire.TypeReadIndex || messageType == wire.TypeArrivalSets || messageType == wire.TypeCommit
}

// isPathSymptom takes the peer's refusal of call. Admission control refuses commits on a path that works.
func (l *Link) isPathSymptom(call pendingCall, refusal error) bool {
	return l.quorumAge > MaxQuorumAge || call.needsMajority && (!call.isCommit || kv.CodeOf(refusal) != kv.CodeOverloaded)
}

// isDelayingRenewals reports whether a renewal is late on l, or would wait behind requests that the peer has not read.
func (l *Link) isDelayingRenewals() bool {
	return l.progress.isLate() || l.renewalCallID != 0 && l.loop.TurnTime()-l.renewalTime >= linkProbeDelay
}

// pathMonitor replaces a parent that sends heartbeats, while fetches, or the requests that need the majority, do not get through it.
//
// A failed or late request starts checks of the parent, and the first that passes ends them. After a grace period, the other
// parents are checked in turn. The broker moves once one of them has passed for another grace period, and the parent has not.
// So an election, an outage or an overload of the store moves nobody. See journal/path-checks.md.
type pathMonitor struct {
	// timer is set while failure is not nil.
	timer   event.Timer
	failure *pathFailure
	// passTime is when the parent last ended a failure.
	passTime time.Duration
	// isReadSymptomDeferred belongs to ObserveFailedRead.
	isReadSymptomDeferred bool
}

// pathFailure lasts from a symptom until the parent passes a check or another peer replaces it, or the symptoms cease.
type pathFailure struct {
	startTime, symptomTime time.Duration
	// hasStall is set if requests did not arrive at the parent, whose checks are then padded.
	hasStall bool
	// read, which may be nil, is the first fetch that failed, until its version expires.
	read wire.Request
	// checkCount counts the turns of the other parents.
	checkCount int
	// alternative, unless it is nil, has passed its checks, and is dialed if it passes one that starts after moveTime.
	alternative *Link
	moveTime    time.Duration
}

// handlePathSymptom does not send, because l may be delivering a reply.
func (u *Upstream) handlePathSymptom(l *Link, isStall bool) {
	m, now := &u.paths, u.loop.TurnTime()
	if l != u.parent && l != u.bulk && l != u.upload || m.failure == nil && now < m.passTime+linkProbeDelay {
		return
	}
	if m.failure == nil {
		m.failure = &pathFailure{startTime: now}
		m.timer.Reset(u.addJitter(server.HeartbeatInterval / 2))
	}
	m.failure.symptomTime, m.failure.hasStall = now, m.failure.hasStall || isStall
}

// ObserveFailedRead takes the error of a fetch for version on l, which may be nil. The result of copyRequest must stay valid.
// If the parent's link has closed, the error is a symptom only if the broker has just reconnected to the same peer.
func (u *Upstream) ObserveFailedRead(l *Link, version uint64, err error, copyRequest func() wire.Request) {
	m := &u.paths
	if l == nil || l.kind == standbyLink || l.quorumAge > MaxQuorumAge || version > u.head.Version() || !isReadSymptom(err) || m.isReadSymptomDeferred {
		return
	}
	name, request := l.GetParentName(), copyRequest()
	// A refusal is not repeated before a return: the fault is beyond the peer, where the reply would stall its other clients.
	if l.isClosed {
		u.standbys.standbys[l.parentIndex].lostRead = request
	}
	m.isReadSymptomDeferred = true
	u.loop.Defer(func() {
		m.isReadSymptomDeferred = false
		if u.parent == nil || u.parent.GetParentName() != name {
			return
		}
		if u.handlePathSymptom(u.parent, false); m.failure != nil && m.failure.read == nil {
			m.failure.read = request
		}
	})
}

// getGracePeriod lets a relay replace its member before its leaves replace the relay. The parent must exist.
func (u *Upstream) getGracePeriod() time.Duration {
	if u.parent.IsToRelay() {
		return MaxQuorumAge
	}
	return MaxQuorumAge / 2
}

// advancePathChecks runs once in each server.HeartbeatInterval of a pathFailure.
func (u *Upstream) advancePathChecks() {
	m, now := &u.paths, u.loop.Now()
	failure := m.failure
	if failure == nil || now-failure.symptomTime >= heartbeatTimeout {
		m.failure = nil
		return
	}
	m.timer.Reset(server.HeartbeatInterval)
	check := pathCheck{checkTimeout, failure.hasStall, failure.read, func(err error) bool { return !isReadSymptom(err) }}
	u.standbys.openLink(u.parent.parentIndex).checkPath(check, func(hasPassed bool) {
		if hasPassed && m.failure == failure {
			m.failure, m.passTime = nil, u.loop.Now()
		}
	})
	if failure.alternative != nil && failure.alternative.isClosed {
		failure.alternative = nil
	}
	if failure.alternative != nil {
		u.checkAlternative(failure, failure.alternative.parentIndex)
	} else if indexes := u.listAlternatives(); len(indexes) > 0 && now-failure.startTime >= u.getGracePeriod() {
		u.checkAlternative(failure, indexes[failure.checkCount%len(indexes)])
		failure.checkCount++
	}
}

// listAlternatives returns the indexes of the other parents, in order of preference.
func (u *Upstream) listAlternatives() []int {
	indexes := slices.DeleteFunc(u.listDialOrder(), func(index int) bool { return index == u.parent.parentIndex || u.config.isFormerMember(index) })
	slices.SortFunc(indexes, func(a, b int) int { return u.getRank(a) - u.getRank(b) })
	return indexes
}

// checkAlternative dials the parent with index once that has passed every check of a grace period. A single pass proves little: an
// overloaded store has moments in which every path works.
func (u *Upstream) checkAlternative(failure *pathFailure, index int) {
	l, state, startTime := u.standbys.openLink(index), &u.standbys.standbys[index], u.loop.Now()
	state.isSuspect = true
	check := pathCheck{timeout: checkTimeout}
	if !u.standbys.isCompared(index) {
		// In an overload, the shorter paths to the leader or past the relays fail last. Their servers can then least afford more children.
		check.timeout = lateLinkLatency
	}
	if l != failure.alternative {
		check.isPadded, check.read = true, failure.read
		check.acceptsReadResult = func(err error) bool {
			if kv.CodeOf(err) == kv.CodeSnapshotExpired {
				failure.read = nil // No parent could pass with it. The next fetch that fails replaces it.
			}
			return err == nil && u.loop.Now()-startTime < check.timeout
		}
	}
	l.checkPath(check, func(hasPassed bool) {
		state.isSuspect = !hasPassed
		switch {
		case u.paths.failure != failure:
		case hasPassed && failure.alternative == nil:
			failure.alternative, failure.moveTime = l, u.loop.Now()+u.getGracePeriod()
		case l != failure.alternative:
		case !hasPassed:
			failure.alternative = nil
		case startTime >= failure.moveTime:
			failure.alternative = nil
			u.dialCheckedParent(index).replacedFailure = failure
		}
	})
}

func (u *Upstream) dialCheckedParent(index int) *Link {
	l := u.dial(index, parentLink)
	l.isChecked, u.candidates = true, append(u.candidates, l)
	return l
}

// replacesFailedPath reports whether candidate was dialed for a pathFailure that still lasts.
func (u *Upstream) replacesFailedPath(candidate *Link) bool {
	return candidate.replacedFailure != nil && candidate.replacedFailure == u.paths.failure
}

// needsCheck reports whether candidate must pass a check to replace a parent that works. A suspect must, because its heartbeats
// need not show its fault. So must a peer that is behind this broker, since only a check tells an idle relay from a lagging one.
func (u *Upstream) needsCheck(candidate *Link) bool {
	isBehind := candidate != u.faster && candidate.version < candidate.minVersion
	return candidate.replacedFailure == nil && candidate.store == u.head.Store && u.parent.getHealth() <= lagging &&
		(isBehind || u.standbys.standbys[candidate.parentIndex].isSuspect)
}

// checkCandidate closes candidate, which discards its announcements, and dials its peer again if that passes a check without delay.
func (u *Upstream) checkCandidate(candidate *Link) {
	index, isFaster := candidate.parentIndex, candidate == u.faster
	candidate.close(errReplaced)
	state := &u.standbys.standbys[index]
	if state.isCheckingCandidate || candidate.isChecked {
		return
	}
	state.isCheckingCandidate = true
	l := u.standbys.openLink(index)
	l.checkPath(pathCheck{lateLinkLatency + 2*u.findLowestBaseline(), true, state.lostRead, func(error) bool { return !l.isClosed }}, func(hasPassed bool) {
		state.isCheckingCandidate = false
		if hasPassed {
			state.isSuspect, state.lostRead = false, nil
			checked := u.dialCheckedParent(index)
			if checked.minVersion = candidate.minVersion; isFaster {
				u.faster = checked
			}
		}
	})
}

// GetRenewalLink returns a link to the parent on which no other request delays a renewal, or nil without a parent.
func (u *Upstream) GetRenewalLink() *Link {
	if u.parent != nil && u.parent.isDelayingRenewals() {
		if l := u.standbys.openLink(u.parent.parentIndex); l != nil && l.isWelcomed {
			return l
		}
	}
	return u.parent
}
