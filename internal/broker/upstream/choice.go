package upstream

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"holloway.example/rootcast/internal/broker/role"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/flow"
	"holloway.example/rootcast/internal/server"
)

const (
	// suspectSilence is the silence after which another parent is tried, and
	// heartbeatTimeout the silence after which a link is closed even without one.
	suspectSilence   = 5 * server.HeartbeatInterval / 2
	heartbeatTimeout = 5 * time.Second
	// deadLeaderSilence is shorter, since the retries of commits on that link wait for it to close.
	deadLeaderSilence = 2 * time.Second
	// MaxQuorumAge is the time without a majority after which a broker looks for another parent: about two election timeouts.
	MaxQuorumAge = 1500 * time.Millisecond
	// A role.TopRelay also leaves a follower that reports a quorum age above laggingQuorumAge, plus twice the lowest flow.Baseline of the others.
	laggingQuorumAge = 400 * time.Millisecond
	// A second candidate starts after dialStagger, since the fault that hit the parent may have hit the first one's server.
	dialStagger       = 100 * time.Millisecond
	maxCandidateCount = 2
	// A candidate's timeout grows with each pass over the parents, so that a slow
	// parent is not flooded with handshakes that are abandoned.
	dialTimeout     = time.Second
	maxDialPass     = 5
	passBackoff     = 60 * time.Millisecond
	idleLinkTimeout = 30 * time.Second
	// rebalanceInterval is the mean time between attempts to return to the preferred parent.
	rebalanceInterval = 5 * time.Second
	// leaderRebalanceInterval is the same for a relay that reads from the leader.
	leaderRebalanceInterval = time.Second
)

var (
	errSilent       = errors.New("no heartbeat arrived in time")
	errStalled      = errors.New("heartbeats arrive, but a probe got no reply in time")
	errReplaced     = errors.New("another connection replaced it")
	errSlow         = errors.New("another parent answers sooner")
	errStoreChanged = errors.New("the parent changed stores")
	errIdle         = errors.New("it was idle")
	errReconfigured = errors.New("the cluster file or the store's members changed")
)

// updateLinks closes dead links, dials a candidate if one is due, and sets the timer for its next call.
func (u *Upstream) updateLinks() {
	now := u.loop.Now()
	u.updateTime = now
	pause := u.electionPause.measureRemaining(u.parent, u.leader, now)
	if pause > 0 {
		u.callbacks.SetCommitsPaused(true)
	}
	u.closeDeadLinks(now)
	var delay time.Duration
	health := u.parent.getHealth()
	if health <= lagging {
		u.outage = outageSearch{}
		if u.parent.leaderName != "" && u.parent.leaderName != u.lastLeaderName {
			u.observeNewLeader()
		}
		u.lastLeaderName = cmp.Or(u.parent.leaderName, u.lastLeaderName)
	}
	switch {
	case health == healthy:
		u.dialCount, u.nextDialTime = 0, 0
		delay = u.parent.getSilenceLimit() - u.parent.measureSilence()
		// During an election, parent.leaderName is empty, so getRank cannot rank the leader last.
		if len(u.candidates) == 0 && now >= u.nextRebalance && pause == 0 {
			u.dialPreferredParent()
		}
		u.probeFileMember(now)
	case health == withoutQuorum && now < u.outage.resumeTime:
		delay = min(u.outage.resumeTime-now, server.HeartbeatInterval)
	case len(u.candidates) >= maxCandidateCount, len(u.candidates) > 0 && (u.parent == nil || u.getPass() > 2):
		// Overlapping candidates would add to a storm of handshakes at start-up, or in a long outage.
		delay = server.HeartbeatInterval
	case len(u.candidates) > 0 && now < u.candidates[0].lastHeard+dialStagger:
		delay = u.candidates[0].lastHeard + dialStagger - now
	case now < u.nextDialTime:
		delay = u.nextDialTime - now
	default:
		delay = u.dialNextParent(health)
	}
	if pause > 0 {
		delay = min(delay, pause)
	} else {
		u.callbacks.SetCommitsPaused(false)
	}
	u.timer.Reset(delay)
}

// listDialOrder returns the parents' indexes for one pass: the relays and then the members, each from the current
// parent's successor on. An unhealthy parent is last, in case only its connection is at fault.
func (u *Upstream) listDialOrder() []int {
	var relays, members, current []int
	parents, firstIndex := u.config.Parents, 0
	if u.parent != nil {
		current, firstIndex = []int{u.parent.parentIndex}, u.parent.parentIndex+1
	}
	for offset := range len(parents) - len(current) {
		if index := (firstIndex + offset) % len(parents); parents[index].IsRelay {
			relays = append(relays, index)
		} else {
			members = append(members, index)
		}
	}
	return slices.Concat(relays, members, current)
}

// dialNextParent continues the pass over the parents.
func (u *Upstream) dialNextParent(health linkHealth) (updateDelay time.Duration) {
	parentCount := len(u.config.Parents)
	index := u.listDialOrder()[u.dialCount%parentCount]
	isFirstPass, isLeader := u.getPass() == 1, u.config.Role == role.TopRelay && u.config.Parents[index].Name == u.lastLeaderName
	isSkipped := u.skipsParent(index)
	u.dialCount++
	u.reportUnreachableStore()
	if u.dialCount%parentCount == 0 {
		u.nextDialTime = u.loop.Now() + u.addJitter(time.Duration(u.getPass())*passBackoff*time.Duration(1+absent-health))
		u.pauseSearch()
	}
	// When every follower lags, the leader can least afford their reads. A silent parent may share the leader's fault.
	if isSkipped || isLeader && (health == lagging || isFirstPass) {
		return 0
	}
	u.candidates = append(u.candidates, u.dial(index, parentLink))
	return dialStagger
}

// dialFasterParent starts a move to the parent with index, unless another is in progress.
func (u *Upstream) dialFasterParent(index int) {
	if !slices.Contains(u.candidates, u.faster) && len(u.candidates) < maxCandidateCount {
		u.faster = u.dial(index, parentLink)
		u.candidates = append(u.candidates, u.faster)
	}
}

// getRank orders the parents by preference, from 0. The current parent, which must exist, names the leader.
func (u *Upstream) getRank(parentIndex int) int {
	config := &u.config
	if config.Role == role.TopRelay && config.Parents[parentIndex].Name == u.parent.leaderName {
		return len(config.Parents)
	}
	return parentIndex
}

// dialPreferredParent dials one of the two best parents that rank before the current one, if there is any.
// A relay leaves the leader for any other member, because the two best may be the minority that caused the election.
// It tries the former leader last, which may have handed over for being slow.
func (u *Upstream) dialPreferredParent() {
	var indexes, slowIndexes []int
	parents, mustLeave := u.config.Parents, u.isReadingFromLeader()
	isOffRelays := parents[0].IsRelay && !parents[u.parent.parentIndex].IsRelay
	if !mustLeave && !isOffRelays && !u.returnBackoff.HasEnded(u.loop.Now()) {
		return
	}
	for index, parent := range parents {
		switch isFast := u.standbys.mayReturnTo(index); {
		case u.getRank(index) >= u.getRank(u.parent.parentIndex), u.config.isFormerMember(index):
		case mustLeave && parent.Name == u.formerLeaderName:
			slowIndexes = append(slowIndexes, index)
		case mustLeave && !isFast:
			slowIndexes = slices.Insert(slowIndexes, 0, index)
		case mustLeave || isFast && len(indexes) < 2:
			indexes = append(indexes, index)
		}
	}
	indexes = append(indexes, slowIndexes...)
	if len(indexes) > 0 {
		u.scheduleRebalance()
		u.candidates = append(u.candidates, u.dial(indexes[u.rebalanceCount%len(indexes)], parentLink))
		u.rebalanceCount++
	}
}

func (u *Upstream) findLowestBaseline() time.Duration { return u.standbys.findLowestBaseline() }

func (u *Upstream) isReadingFromLeader() bool {
	return u.getRank(u.parent.parentIndex) == len(u.config.Parents)
}

func (u *Upstream) scheduleRebalance() {
	interval := rebalanceInterval
	if u.isReadingFromLeader() {
		interval = leaderRebalanceInterval
	}
	u.nextRebalance = u.loop.Now() + u.addJitter(interval)
}

// observeNewLeader leaves a parent that has become the leader at once, since it needs its network for the
// election's backlog. A return to the former leader waits until rounds have measured that.
func (u *Upstream) observeNewLeader() {
	u.formerLeaderName, u.rebalanceCount = u.lastLeaderName, 0
	for index, parent := range u.config.Parents {
		if parent.Name == u.formerLeaderName && index != u.parent.parentIndex {
			u.standbys.standbys[index].score = flow.UnmeasuredScore
		}
	}
	if u.isReadingFromLeader() {
		u.nextRebalance = 0
	} else {
		u.scheduleRebalance()
	}
}

// delayReturn is called before the parent is left for its latency.
func (u *Upstream) delayReturn() {
	minDelay := flow.MinFollowerBackoff
	if u.config.Parents[u.parent.parentIndex].IsRelay {
		minDelay = flow.MinRelayBackoff
	}
	now := u.loop.Now()
	u.returnBackoff.RecordMove(u.addJitter(minDelay), now)
	u.standbys.standbys[u.parent.parentIndex].leaveTime = now
}

// getPass returns the number of the current pass over the parents, from 1 to maxDialPass.
func (u *Upstream) getPass() int {
	return min(1+u.dialCount/len(u.config.Parents), maxDialPass)
}

func (u *Upstream) closeDeadLinks(now time.Duration) {
	for len(u.candidates) > 0 && now-u.candidates[0].lastHeard >= time.Duration(u.getPass())*dialTimeout {
		if oldest := u.candidates[0]; u.overdueCandidate == nil && u.parent.getHealth() > lagging {
			u.dropFailedCandidate(oldest, errSilent)
			u.overdueCandidate = oldest
		} else {
			oldest.close(errSilent)
		}
	}
	if u.leader != nil && now-u.leader.lastHeard >= deadLeaderSilence {
		u.leader.close(errSilent)
	}
	for _, l := range []*Link{u.parent, u.bulk, u.upload, u.rootless, u.overdueCandidate} {
		if l != nil && now-l.lastHeard >= heartbeatTimeout {
			l.close(errSilent)
		}
	}
	for _, l := range []*Link{u.bulk, u.upload, u.leader} {
		if l != nil && l.progress.isStalled() {
			l.close(errStalled)
		} else if l != nil && len(l.calls) == 0 && now-l.lastUsed >= idleLinkTimeout {
			l.close(errIdle)
		}
	}
	if u.leader != nil && u.leader.GetParentName() != u.parent.leaderName {
		u.leader.close(errors.New("it is no longer the leader"))
	}
	u.standbys.closeUnusedLinks(now)
}

func (u *Upstream) handleWelcome(l *Link, welcome *wire.Welcome) {
	if u.parent != nil && l.parentIndex == u.parent.parentIndex {
		u.parent.hasBulkDialFailed = false
	}
	if l.kind != parentLink {
		if l.store != u.head.Store {
			l.close(errStoreChanged)
		}
		return
	}
	u.removeCandidate(l)
	switch storeErr := cmp.Or(u.checkStore(l, welcome.Succession), u.checkHistory(l)); {
	case l.store == 0 && u.parent == nil && (u.rootless == nil || len(u.rootless.calls) == 0):
		u.rootless.close(errReplaced)
		u.rootless = l
	case l.store != 0 && storeErr != nil:
		u.refuseStore(l, storeErr)
	case !u.isBetterParent(l, welcome):
		l.close(errReplaced)
	case u.needsCheck(l):
		u.checkCandidate(l)
	case u.isUnordered(welcome) && l.confirmedStore != l.store:
		u.confirmStore(l)
	default:
		reason := u.countParentChange(l)
		// A new connection to the same peer does not show that its path works.
		var failure *pathFailure
		if u.parent != nil {
			u.silenceLimit.recordSilence(u.parent.measureSilence(), u.loop.Now())
			if l.parentIndex == u.parent.parentIndex && l.store == u.head.Store {
				failure = u.paths.failure
			}
		}
		// The commits in flight to the leader do not depend on the parent.
		var leader *Link
		if l.store == u.head.Store {
			leader, u.leader = u.leader, nil
		}
		if l == u.faster && u.parent != nil {
			u.counters.SlowParentMoves++
			u.delayReturn()
			u.standbys.frameGuard.recordMove(&u.parent.partialFrame, u.loop.Now())
			u.parent.close(errSlow)
		}
		for _, replaced := range append([]*Link{u.parent, u.rootless, u.overdueCandidate}, u.candidates...) {
			replaced.close(errReplaced)
		}
		u.parent, u.leader, u.rebalanceCount, u.outage, u.paths.failure = l, leader, 0, outageSearch{}, failure
		u.recordQuorumTime()
		u.standbys.clearGains()
		u.standbys.standbys[l.parentIndex].stallCount, u.standbys.standbys[l.parentIndex].nextDialTime = 0, 0
		u.scheduleRebalance()
		u.config.Logger.Info("connected to parent", "parent", l.GetParentName(), "store", l.store.String(),
			"version", welcome.Head.Root.Version, "reason", reason.String())
		l.announcements = &u.announcements
		u.counters.ParentConnections++
		if l.store != u.head.Store {
			u.standbys.reset(len(u.config.Parents), errStoreChanged)
			u.standbys.newestVersion, u.acknowledged = 0, wire.AssignedVersion{}
		}
		u.callbacks.AdoptParent(welcome, l.describeHead(), l == u.faster)
	}
	u.updateLinks()
}

func (u *Upstream) handleAnnounce(l *Link, announce *wire.Announce, hasLeaderChanged bool) {
	switch l {
	case u.parent:
		if err := u.checkHistory(l); err != nil {
			u.refuseStore(l, err)
			u.updateLinks()
			return
		}
		u.recordQuorumTime()
		u.announcements.receive(announce, l.describeHead(), u.config.AnnounceDelay, u.config.Random)
		u.standbys.checkSampledFetch(l)
		// Heartbeats restart the timer before it is due, so that it never wakes an idle broker.
		if hasLeaderChanged || l.getHealth() != healthy || l.lastHeard-u.updateTime >= server.HeartbeatInterval {
			u.timer.Stop()
			u.updateLinks()
		}
	case u.leader:
		// A follower's quorum age omits the time in transit, so a broker without commits has no other measure of its lag.
		u.observeVersion(l.version)
		if hasLeaderChanged {
			u.updateLinks()
		}
	}
}

// recordQuorumTime is called with each head that the parent reports.
func (u *Upstream) recordQuorumTime() {
	if !u.parent.progress.isStalled() {
		u.quorumTime = max(u.quorumTime, u.parent.lastHeard-u.parent.quorumAge)
	}
}

// handleLateCall compares the relays, because a quiet broker has too few requests to start a round.
func (u *Upstream) handleLateCall(l *Link) {
	if l == u.parent && l.IsToRelay() {
		u.standbys.startDueRound()
	}
}

// handleSlowFrame compares the parents, because the heartbeats that would lead to a round are queued behind the frame.
func (u *Upstream) handleSlowFrame(l *Link) {
	if l == u.parent {
		u.standbys.scheduleRound()
	}
}

func (u *Upstream) isBetterParent(candidate *Link, welcome *wire.Welcome) bool {
	health, currentHealth := candidate.getHealth(), u.parent.getHealth()
	switch store := u.head.Store; {
	case candidate.store == 0, candidate.isProbe && (candidate.store == store || !u.isSuccessor(welcome)):
		return false
	case store != 0 && candidate.store != store:
		// Only a group that has a majority may replace the store.
		return health <= lagging && (currentHealth > lagging || u.isSuccessor(welcome))
	case u.replacesFailedPath(candidate):
		return health <= lagging
	case currentHealth == withoutQuorum && health == withoutQuorum:
		return u.hasBetterVersion(candidate)
	case currentHealth == withoutQuorum:
		// The margin keeps a broker from moving between parents that lost the majority together.
		return health < currentHealth && candidate.quorumAge < u.parent.quorumAge-MaxQuorumAge/2 && !u.waitsForRelay(candidate)
	case candidate == u.faster:
		return health <= currentHealth
	case currentHealth == lagging:
		// The margin keeps a relay from alternating between followers that lag alike.
		return candidate.quorumAge < laggingQuorumAge/2
	case health == healthy && currentHealth == healthy:
		return u.getRank(candidate.parentIndex) < u.getRank(u.parent.parentIndex)
	default:
		return health < currentHealth
	}
}

// hasBetterVersion compares candidate with the parent, while neither has a majority. A parent that is behind this broker answers no
// fetch, and the newest member answers the most tokens. A relay finds that member itself, and a parent that advances may catch up.
func (u *Upstream) hasBetterVersion(candidate *Link) bool {
	parent, version := u.parent, u.head.Version()
	if candidate.version <= parent.version || parent.lastHeard-parent.versionTime < MaxQuorumAge {
		return false
	}
	return parent.version < version && version <= candidate.version || !parent.IsToRelay() && !candidate.IsToRelay()
}

// removeLink drops a link that has closed.
func (u *Upstream) removeLink(l *Link, reason error) {
	logger := u.config.Logger
	switch l {
	case u.parent:
		logger.Warn("disconnected from parent", "parent", l.GetParentName(), "error", reason)
		u.parent, l.announcements, u.paths.failure = nil, nil, nil
		u.standbys.standbys[l.parentIndex].isSuspect = true
		u.lossReason = classifyParentLoss(reason)
		u.announcements.discard()
		u.bulk.close(reason)
		u.upload.close(reason)
		u.leader.close(reason)
	case u.leader:
		u.leader = nil
	case u.bulk:
		u.bulk = nil
		u.recordBulkLoss(l, reason)
	case u.upload:
		u.upload = nil
		u.recordBulkLoss(l, reason)
	case u.standbys.standbys[l.parentIndex].link:
		u.standbys.standbys[l.parentIndex].link = nil
		u.delayMemberRedial(l, reason)
	case u.rootless:
		u.rootless = nil
	default:
		u.dropFailedCandidate(l, reason)
	}
}

// recordBulkLoss marks the parent if l, a bulkLink, has closed before its Welcome. A later silence is a symptom, since
// the parent link, which is still open, carries only small packets.
func (u *Upstream) recordBulkLoss(l *Link, reason error) {
	if l.isWelcomed && u.parent != nil && errors.Is(reason, errSilent) {
		u.handlePathSymptom(u.parent, true)
	}
	if !l.isWelcomed && u.parent != nil && !u.parent.hasBulkDialFailed {
		u.config.Logger.Warn("cannot open a second connection to parent", "parent", l.GetParentName(), "error", reason)
		u.parent.hasBulkDialFailed = true
	}
}

// dropFailedCandidate logs only the first pass, so that a long outage does not fill the log.
func (u *Upstream) dropFailedCandidate(l *Link, reason error) {
	if u.removeCandidate(l) && u.parent == nil && !errors.Is(reason, errReplaced) && u.dialCount <= len(u.config.Parents) {
		u.config.Logger.Warn("cannot connect to parent", "parent", l.GetParentName(), "error", reason)
	}
}

// removeCandidate also clears overdueCandidate, for which it returns false.
func (u *Upstream) removeCandidate(l *Link) (wasCandidate bool) {
	if l == u.overdueCandidate {
		u.overdueCandidate = nil
	}
	index := slices.Index(u.candidates, l)
	if index >= 0 {
		u.candidates = slices.Delete(u.candidates, index, index+1)
	}
	return index >= 0
}

// countParentChange is called before candidate replaces the parent, if there is one.
func (u *Upstream) countParentChange(candidate *Link) ParentChangeReason {
	reason := reasonPreferred
	switch health, store := u.parent.getHealth(), u.head.Store; {
	case store != 0 && candidate.store != store:
		reason = reasonStoreChanged
	case health == absent:
		reason = u.lossReason
	case health == silent:
		reason = reasonSilent
	case health == lagging && u.parent.hasBulkDialFailed:
		reason = reasonDisconnected
	case health == withoutQuorum, health == lagging, u.replacesFailedPath(candidate):
		reason = reasonNoQuorum
	case candidate == u.faster:
		reason = reasonSlow
	case u.isReadingFromLeader():
		reason = reasonParentIsLeader
	}
	u.counters.ParentChanges[reason]++
	return reason
}
