package broker

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"holloway.example/rootcast/internal/broker/role"
	"holloway.example/rootcast/internal/event"
	"holloway.example/rootcast/internal/flow"
	"holloway.example/rootcast/internal/server"
	"holloway.example/rootcast/internal/wire"
)

const (
	// suspectSilence is the silence after which another parent is tried, and
	// deadSilence the silence after which a link is closed even without one.
	suspectSilence = 5 * server.HeartbeatInterval / 2
	deadSilence    = 5 * time.Second
	// deadLeaderSilence is shorter, since the retries of commits on that link wait for it to close.
	deadLeaderSilence = 2 * time.Second
	// MaxQuorumAge is the time without a majority after which a broker looks for another parent: about two election timeouts.
	MaxQuorumAge = 1500 * time.Millisecond
	// A role.TopRelay also leaves a follower that reports a quorum age above laggingQuorumAge.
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

// linkHealth orders links from best to worst.
type linkHealth int

const (
	healthy linkHealth = iota
	lagging
	withoutQuorum
	silent
	absent
)

var (
	errSilent       = errors.New("no heartbeat arrived in time")
	errReplaced     = errors.New("another connection replaced it")
	errSlow         = errors.New("another parent answers sooner")
	errStoreChanged = errors.New("the parent changed stores")
	errIdle         = errors.New("it was idle")
)

// upstream chooses the broker's parent.
//
// It dials a candidate when the parent is unhealthy, is slower than an alternative, or is not
// the preferred one, and switches only if the candidate turns out better. A broker
// therefore keeps serving eventual reads while no parent has a majority.
type upstream struct {
	broker *Broker
	// parent carries announcements and small requests, and bulk carries nodes and
	// large commits to the same server. Each may be nil.
	parent, bulk *link
	candidates   []*link // oldest first
	// faster is the last element of candidates that was dialed for its latency.
	faster *link
	// leader carries small commits if the parent is a follower. It is dialed no sooner than nextLeaderDial.
	leader         *link
	nextLeaderDial time.Duration
	// rootless is a link to a server without a root, kept for Status while there is no parent.
	rootless *link

	// dialCount counts the candidates since the parent was last healthy.
	dialCount    int
	nextDialTime time.Duration
	// nextRebalance is when to dial the preferred parent, if the parent is another.
	nextRebalance time.Duration
	// rebalanceCount counts those dials since the parent changed.
	rebalanceCount int
	// returnBackoff delays them after a move to a faster parent.
	returnBackoff flow.Backoff
	lastHealthy   time.Duration
	// lastLeaderName is the last leader that a parent named, and formerLeaderName the one before.
	lastLeaderName, formerLeaderName string

	timer         event.Timer
	electionPause electionPause
	lossReason    ParentChangeReason // of the last parent
}

func (u *upstream) init(b *Broker) {
	u.broker = b
	u.timer = b.loop.NewTimer(u.updateLinks)
}

func (u *upstream) getHealth(l *link) linkHealth {
	switch {
	case l == nil:
		return absent
	case u.measureSilence(l) >= suspectSilence:
		return silent
	case l.quorumAge > MaxQuorumAge:
		return withoutQuorum
	case l.quorumAge > laggingQuorumAge && u.broker.config.Role == role.TopRelay:
		return lagging
	default:
		return healthy
	}
}

func (u *upstream) measureSilence(l *link) time.Duration {
	return u.broker.loop.Now() - l.lastHeard - u.broker.config.LinkDelay.Jitter
}

func (u *upstream) getQuorumAge() time.Duration {
	if u.getHealth(u.parent) <= withoutQuorum {
		return u.parent.quorumAge
	}
	return u.broker.loop.Now() - u.lastHealthy
}

// updateLinks closes dead links, dials a candidate if one is due, and sets the timer for its next call.
func (u *upstream) updateLinks() {
	now := u.broker.loop.Now()
	pause := u.electionPause.measureRemaining(u.parent, u.leader, now)
	if pause > 0 {
		u.broker.server.SetCommitsPaused(true)
	}
	u.closeDeadLinks(now)
	delay := suspectSilence
	health := u.getHealth(u.parent)
	if health <= lagging {
		if u.parent.leaderName != "" && u.parent.leaderName != u.lastLeaderName {
			u.observeNewLeader()
		}
		u.lastHealthy, u.lastLeaderName = u.parent.lastHeard, cmp.Or(u.parent.leaderName, u.lastLeaderName)
	}
	switch {
	case health == healthy:
		u.dialCount, u.nextDialTime = 0, 0
		delay -= u.measureSilence(u.parent)
		// During an election, the ranks lack the leader.
		if len(u.candidates) == 0 && now >= u.nextRebalance && pause == 0 {
			u.dialPreferredParent()
		}
	case len(u.candidates) == maxCandidateCount, len(u.candidates) > 0 && (u.parent == nil || u.getPass() > 2):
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
		u.broker.server.SetCommitsPaused(false)
	}
	u.timer.Reset(delay)
}

// dialNextParent continues the pass over the parents. An unhealthy parent is tried last, in case only its connection is at fault.
func (u *upstream) dialNextParent(health linkHealth) (updateDelay time.Duration) {
	b, index := u.broker, u.dialCount
	if u.parent != nil {
		index += u.parent.parentIndex + 1
	}
	parentCount := len(b.config.Parents)
	index %= parentCount
	isFirstPass, isLeader := u.getPass() == 1, b.config.Role == role.TopRelay && b.config.Parents[index].Name == u.lastLeaderName
	if u.dialCount++; u.dialCount%parentCount == 0 {
		u.nextDialTime = b.loop.Now() + u.addJitter(time.Duration(u.getPass())*passBackoff*time.Duration(1+absent-health))
	}
	// When every follower lags, the leader can least afford their reads. A silent parent may share the leader's fault.
	if isLeader && (health == lagging || isFirstPass) {
		return 0
	}
	u.candidates = append(u.candidates, b.dial(index, parentLink))
	return dialStagger
}

// dialFasterParent starts a move to the parent with index, unless another is in progress.
func (u *upstream) dialFasterParent(index int) {
	if !slices.Contains(u.candidates, u.faster) && len(u.candidates) < maxCandidateCount {
		u.faster = u.broker.dial(index, parentLink)
		u.candidates = append(u.candidates, u.faster)
	}
}

// getRank orders the parents by preference, from 0. The current parent, which must exist, names the leader.
func (u *upstream) getRank(parentIndex int) int {
	config := &u.broker.config
	if config.Role == role.TopRelay && config.Parents[parentIndex].Name == u.parent.leaderName {
		return len(config.Parents)
	}
	return parentIndex
}

// dialPreferredParent dials one of the two best parents that rank before the current one, if there is any.
// A relay leaves the leader for any other member, because the two best may be the minority that caused the election.
// It tries the former leader last, which may have handed over for being slow.
func (u *upstream) dialPreferredParent() {
	var indexes, slowIndexes []int
	parents, mustLeave := u.broker.config.Parents, u.isReadingFromLeader()
	isOffRelays := parents[0].IsRelay && !parents[u.parent.parentIndex].IsRelay
	if !mustLeave && !isOffRelays && !u.returnBackoff.HasEnded(u.broker.loop.Now()) {
		return
	}
	for index, parent := range parents {
		switch isFast := u.broker.standbys.mayReturnTo(index); {
		case u.getRank(index) >= u.getRank(u.parent.parentIndex):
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
		u.candidates = append(u.candidates, u.broker.dial(indexes[u.rebalanceCount%len(indexes)], parentLink))
		u.rebalanceCount++
	}
}

func (u *upstream) isReadingFromLeader() bool {
	return u.getRank(u.parent.parentIndex) == len(u.broker.config.Parents)
}

func (u *upstream) scheduleRebalance() {
	interval := rebalanceInterval
	if u.isReadingFromLeader() {
		interval = leaderRebalanceInterval
	}
	u.nextRebalance = u.broker.loop.Now() + u.addJitter(interval)
}

// observeNewLeader leaves a parent that has become the leader at once, since it needs its network for the
// election's backlog. A return to the former leader waits until rounds have measured that.
func (u *upstream) observeNewLeader() {
	u.formerLeaderName, u.rebalanceCount = u.lastLeaderName, 0
	if u.isReadingFromLeader() {
		u.nextRebalance = 0
	} else {
		u.scheduleRebalance()
	}
}

// delayReturn is called before the parent is left for its latency.
func (u *upstream) delayReturn() {
	minDelay := flow.MinFollowerBackoff
	if u.broker.config.Parents[u.parent.parentIndex].IsRelay {
		minDelay = flow.MinRelayBackoff
	}
	now := u.broker.loop.Now()
	u.returnBackoff.RecordMove(u.addJitter(minDelay), now)
	u.broker.standbys.standbys[u.parent.parentIndex].leaveTime = now
}

// getPass returns the number of the current pass over the parents, from 1 to maxDialPass.
func (u *upstream) getPass() int {
	return min(1+u.dialCount/len(u.broker.config.Parents), maxDialPass)
}

func (u *upstream) addJitter(mean time.Duration) time.Duration {
	return mean/2 + time.Duration(u.broker.config.Random.Int64N(int64(mean)))
}

func (u *upstream) closeDeadLinks(now time.Duration) {
	for len(u.candidates) > 0 && now-u.candidates[0].lastHeard >= time.Duration(u.getPass())*dialTimeout {
		u.candidates[0].close(errSilent)
	}
	if u.leader != nil && now-u.leader.lastHeard >= deadLeaderSilence {
		u.leader.close(errSilent)
	}
	for _, l := range []*link{u.parent, u.bulk, u.rootless} {
		if l != nil && now-l.lastHeard >= deadSilence {
			l.close(errSilent)
		}
	}
	for _, l := range []*link{u.bulk, u.leader} {
		if l != nil && len(l.calls) == 0 && now-l.lastUsed >= idleLinkTimeout {
			l.close(errIdle)
		}
	}
	if u.leader != nil && u.leader.getParentName() != u.parent.leaderName {
		u.leader.close(errors.New("it is no longer the leader"))
	}
	u.broker.standbys.closeUnusedLinks(now)
}

func (u *upstream) handleWelcome(l *link, welcome *wire.Welcome) {
	b := u.broker
	if l.kind != parentLink {
		if l.store != b.server.Store() {
			l.close(errStoreChanged)
		}
		return
	}
	u.removeCandidate(l)
	switch {
	case l.store == 0 && u.parent == nil && (u.rootless == nil || len(u.rootless.calls) == 0):
		u.rootless.close(errReplaced)
		u.rootless = l
	case u.isBetterParent(l, welcome.Head.Root.Version):
		reason := u.countParentChange(l)
		// The commits in flight to the leader do not depend on the parent.
		var leader *link
		if l.store == b.server.Store() {
			leader, u.leader = u.leader, nil
		}
		if l == u.faster && u.parent != nil {
			b.counters.SlowParentMoves++
			u.delayReturn()
			u.parent.close(errSlow)
		}
		for _, replaced := range append([]*link{u.parent, u.rootless}, u.candidates...) {
			replaced.close(errReplaced)
		}
		u.parent, u.leader, u.rebalanceCount = l, leader, 0
		b.standbys.clearGains()
		u.scheduleRebalance()
		b.config.Server.Logger.Info("connected to parent", "parent", l.getParentName(), "store", l.store.String(),
			"version", welcome.Head.Root.Version, "reason", reason.String())
		b.adoptWelcome(welcome)
	default:
		l.close(errReplaced)
	}
	u.updateLinks()
}

func (u *upstream) isBetterParent(candidate *link, version uint64) bool {
	health, currentHealth := u.getHealth(candidate), u.getHealth(u.parent)
	switch store := u.broker.server.Store(); {
	case candidate.store == 0:
		return false
	case store != 0 && candidate.store != store:
		// Only a group that has a majority may replace the store.
		return health <= lagging && currentHealth > lagging
	case candidate == u.faster:
		return health <= currentHealth
	case currentHealth <= lagging && version < candidate.dialVersion:
		// It could answer no fetch.
		return false
	case currentHealth == lagging:
		// The margin keeps a relay from alternating between followers that lag alike.
		return candidate.quorumAge < laggingQuorumAge/2
	case health == healthy && currentHealth == healthy:
		return u.getRank(candidate.parentIndex) < u.getRank(u.parent.parentIndex)
	default:
		return health < currentHealth
	}
}

// removeLink drops a link that has closed.
func (u *upstream) removeLink(l *link, reason error) {
	logger := u.broker.config.Server.Logger
	switch l {
	case u.parent:
		logger.Warn("disconnected from parent", "parent", l.getParentName(), "error", reason)
		u.parent = nil
		u.lossReason = classifyParentLoss(reason)
		u.broker.announcements.discard()
		u.bulk.close(reason)
		u.leader.close(reason)
	case u.leader:
		u.leader = nil
	case u.bulk:
		u.bulk = nil
	case u.broker.standbys.standbys[l.parentIndex].link:
		u.broker.standbys.standbys[l.parentIndex].link = nil
	case u.rootless:
		u.rootless = nil
	default:
		// Only the first pass is logged, so that a long outage does not fill the log.
		if u.removeCandidate(l) && u.parent == nil && !errors.Is(reason, errReplaced) && u.dialCount <= len(u.broker.config.Parents) {
			logger.Warn("cannot connect to parent", "parent", l.getParentName(), "error", reason)
		}
	}
}

func (u *upstream) removeCandidate(l *link) (wasCandidate bool) {
	index := slices.Index(u.candidates, l)
	if index >= 0 {
		u.candidates = slices.Delete(u.candidates, index, index+1)
	}
	return index >= 0
}

// getBulkLink returns the link for bulk transfers, or nil without a parent.
func (u *upstream) getBulkLink() *link {
	if u.bulk == nil && u.parent != nil {
		u.bulk = u.broker.dial(u.parent.parentIndex, bulkLink)
	}
	return u.bulk
}

// getLeaderLink returns the link to the leader if it works. Otherwise it returns nil, and may dial.
func (u *upstream) getLeaderLink() *link {
	b, parent := u.broker, u.parent
	if u.leader != nil && u.leader.isWelcomed && u.getHealth(u.leader) <= lagging {
		return u.leader
	}
	if u.leader == nil && parent != nil && parent.leaderName != "" && parent.leaderName != parent.getParentName() &&
		b.loop.Now() >= u.nextLeaderDial {
		u.nextLeaderDial = b.loop.Now() + dialTimeout
		isLeader := func(endpoint event.Endpoint) bool { return endpoint.Name == parent.leaderName }
		if index := slices.IndexFunc(b.config.Parents, isLeader); index >= 0 {
			u.leader = b.dial(index, leaderLink)
		}
	}
	return nil
}
