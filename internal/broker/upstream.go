package broker

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"holloway.example/rootcast/internal/event"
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
	// A relay with Config.AvoidLeader also leaves a follower that reports a quorum age above laggingQuorumAge, or
	// that stays silent for overtakenSilence after the leader has answered a read for it.
	laggingQuorumAge = 400 * time.Millisecond
	overtakenSilence = 150 * time.Millisecond
	// overdueFetchAge detects a connection that carries heartbeats and little else. The send window keeps a working one far below it.
	overdueFetchAge = 600 * time.Millisecond
	// A parent that owes such a relay a fetch counts as silent after busySilence. The election of a new leader starts no sooner.
	busySilence = 400 * time.Millisecond
	// A second probe starts after probeStagger, since the fault that hit the parent may have hit the first one's server.
	probeStagger  = 100 * time.Millisecond
	maxOpenProbes = 2
	// A probe's timeout grows with each pass over the parents, so that a slow
	// parent is not flooded with handshakes that are abandoned.
	probeTimeout    = time.Second
	maxProbePass    = 5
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
	errSilent   = errors.New("no heartbeat arrived in time")
	errReplaced = errors.New("another connection replaced it")
	errIdle     = errors.New("it was idle")
)

// upstream chooses the broker's parent.
//
// It opens a probe to another parent when the current one is unhealthy or is not
// the preferred one, and switches only if the probe turns out better. A broker
// therefore keeps serving eventual reads while no parent has a majority.
type upstream struct {
	broker *Broker
	// parent carries announcements and small requests, and bulk carries nodes and
	// large commits to the same server. Each may be nil.
	parent, bulk *link
	probes       []*link // oldest first
	// leader carries small commits and hedged reads if the parent is a follower. It is dialed no sooner than nextLeaderDial.
	leader         *link
	nextLeaderDial time.Duration
	// rootless is a link to a server without a root, kept for Status while there is no parent.
	rootless *link

	// probeCount counts the probes since the parent was last healthy.
	probeCount int
	nextProbe  time.Duration
	// nextRebalance is when to probe the preferred parent, if the parent is another.
	nextRebalance time.Duration
	lastHealthy   time.Duration
	// lastLeaderName is the last leader that a parent named.
	lastLeaderName string
	timer          event.Timer
	electionPause  electionPause
}

func (u *upstream) init(b *Broker) {
	u.broker = b
	u.timer = b.loop.NewTimer(u.review)
}

func (u *upstream) getHealth(l *link) linkHealth {
	if l == nil {
		return absent
	}
	switch silence := u.measureSilence(l); {
	case silence >= suspectSilence, silence >= busySilence && l.sampledFetch != nil:
		return silent
	case l.quorumAge > MaxQuorumAge:
		return withoutQuorum
	case u.broker.config.AvoidLeader && u.isLagging(l):
		return lagging
	default:
		return healthy
	}
}

func (u *upstream) measureSilence(l *link) time.Duration {
	return u.broker.loop.Now() - l.lastHeard - u.broker.config.LinkDelay.Jitter
}

func (u *upstream) isLagging(l *link) bool {
	delay := &u.broker.config.LinkDelay
	now := u.broker.loop.Now() - delay.Jitter
	return l.quorumAge > laggingQuorumAge || l.overtakenAt > l.lastHeard && now-l.overtakenAt >= overtakenSilence ||
		l.sampledFetch != nil && now-l.sampledAt >= overdueFetchAge+delay.Base
}

func (u *upstream) getQuorumAge() time.Duration {
	if u.getHealth(u.parent) <= withoutQuorum {
		return u.parent.quorumAge
	}
	return u.broker.loop.Now() - u.lastHealthy
}

// review closes dead links, starts a probe if one is due, and sets the timer for the next review.
func (u *upstream) review() {
	now := u.broker.loop.Now()
	pause := u.electionPause.measureRemaining(u.parent, now)
	if pause > 0 {
		u.broker.server.PauseCommits()
	}
	u.closeDeadLinks(now)
	delay := suspectSilence
	health := u.getHealth(u.parent)
	if health <= lagging {
		u.lastHealthy, u.lastLeaderName = u.parent.lastHeard, cmp.Or(u.parent.leaderName, u.lastLeaderName)
	}
	switch {
	case health == healthy:
		u.probeCount, u.nextProbe = 0, 0
		silence := u.measureSilence(u.parent)
		if u.broker.config.AvoidLeader && silence < busySilence {
			delay = busySilence
		}
		delay -= silence
		if u.parent.overtakenAt > u.parent.lastHeard {
			delay = min(delay, overtakenSilence)
		}
		if len(u.probes) == 0 && now >= u.nextRebalance {
			u.probePreferredParent()
		}
	case len(u.probes) == maxOpenProbes, len(u.probes) > 0 && (u.parent == nil || u.getPass() > 2):
		// Overlapping probes would add to a storm of handshakes at start-up, or in a long outage.
		delay = server.HeartbeatInterval
	case len(u.probes) > 0 && now < u.probes[0].lastHeard+probeStagger:
		delay = u.probes[0].lastHeard + probeStagger - now
	case now < u.nextProbe:
		delay = u.nextProbe - now
	default:
		delay = u.probeNextParent(health)
	}
	if pause > 0 {
		delay = min(delay, pause)
	} else {
		u.broker.server.ResumeCommits()
	}
	u.timer.Reset(delay)
}

// probeNextParent continues the pass over the parents. An unhealthy parent is tried last, in case only its connection is at fault.
func (u *upstream) probeNextParent(health linkHealth) (reviewDelay time.Duration) {
	b, index := u.broker, u.probeCount
	if u.parent != nil {
		index += u.parent.parentIndex + 1
	}
	parentCount := len(b.config.Parents)
	index %= parentCount
	isFirstPass, isLeader := u.getPass() == 1, b.config.AvoidLeader && b.config.Parents[index].Name == u.lastLeaderName
	if u.probeCount++; u.probeCount%parentCount == 0 {
		u.nextProbe = b.loop.Now() + u.addJitter(time.Duration(u.getPass())*passBackoff*time.Duration(1+absent-health))
	}
	// When every follower lags, the leader can least afford their reads. A silent parent may share the leader's fault.
	if isLeader && (health == lagging || isFirstPass) {
		return 0
	}
	u.probes = append(u.probes, b.dial(index, parentLink))
	return probeStagger
}

// observeOvertaking records that the leader has answered a read before the parent.
func (u *upstream) observeOvertaking() {
	if parent := u.parent; parent != nil && parent.overtakenAt <= parent.lastHeard {
		parent.overtakenAt = u.broker.loop.Now()
		u.review()
	}
}

// getRank orders the parents by preference, from 0. The current parent, which must exist, names the leader.
func (u *upstream) getRank(parentIndex int) int {
	config := &u.broker.config
	if config.AvoidLeader && config.Parents[parentIndex].Name == u.parent.leaderName {
		return len(config.Parents)
	}
	return parentIndex
}

// probePreferredParent probes one of the two best parents that rank before the current one, if there is any.
// A relay leaves the leader for any other member, because the two best may be the minority that caused the election.
func (u *upstream) probePreferredParent() {
	var candidates []int
	for index := 0; index < len(u.broker.config.Parents) && (len(candidates) < 2 || u.isReadingFromLeader()); index++ {
		if u.getRank(index) < u.getRank(u.parent.parentIndex) {
			candidates = append(candidates, index)
		}
	}
	if len(candidates) > 0 {
		u.scheduleRebalance()
		u.probes = append(u.probes, u.broker.dial(candidates[u.broker.config.Random.IntN(len(candidates))], parentLink))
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

// leaveNewLeader rebalances at once, since the parent now needs its network for the election's backlog.
func (u *upstream) leaveNewLeader() {
	if u.broker.config.AvoidLeader {
		u.nextRebalance = 0
	}
}

// getPass returns the number of the current pass over the parents, from 1 to maxProbePass.
func (u *upstream) getPass() int {
	return min(1+u.probeCount/len(u.broker.config.Parents), maxProbePass)
}

func (u *upstream) addJitter(mean time.Duration) time.Duration {
	return mean/2 + time.Duration(u.broker.config.Random.Int64N(int64(mean)))
}

func (u *upstream) closeDeadLinks(now time.Duration) {
	for len(u.probes) > 0 && now-u.probes[0].lastHeard >= time.Duration(u.getPass())*probeTimeout {
		u.probes[0].close(errSilent)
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
	if u.leader != nil && !u.leader.receivesPolicy && u.broker.needsLeaderPolicy() {
		u.leader.close(errReplaced)
	}
}

func (u *upstream) handleWelcome(l *link, welcome *wire.Welcome) {
	b := u.broker
	if l == u.bulk || l == u.leader {
		if l.store != b.server.Store() {
			l.close(errors.New("the parent changed stores"))
		}
		return
	}
	u.removeProbe(l)
	switch {
	case l.store == 0 && u.parent == nil && (u.rootless == nil || len(u.rootless.calls) == 0):
		u.rootless.close(errReplaced)
		u.rootless = l
	case u.isBetterParent(l, welcome.Head.Root.Version):
		// The commits in flight to the leader do not depend on the parent.
		var leader *link
		if l.store == b.server.Store() {
			leader, u.leader = u.leader, nil
		}
		for _, replaced := range append([]*link{u.parent, u.rootless}, u.probes...) {
			replaced.close(errReplaced)
		}
		u.parent, u.leader = l, leader
		u.scheduleRebalance()
		b.config.Server.Logger.Info("connected to parent", "parent", l.getParentName(), "store", l.store.String(),
			"version", welcome.Head.Root.Version)
		b.adoptWelcome(welcome)
	default:
		l.close(errReplaced)
	}
	u.review()
}

func (u *upstream) isBetterParent(candidate *link, version uint64) bool {
	health, currentHealth := u.getHealth(candidate), u.getHealth(u.parent)
	switch store := u.broker.server.Store(); {
	case candidate.store == 0:
		return false
	case store != 0 && candidate.store != store:
		// Only a group that has a majority may replace the store.
		return health <= lagging && currentHealth > lagging
	case currentHealth <= lagging && version < candidate.dialVersion:
		// It could answer no fetch. A member that catches up reports no lag just after each of its probes starts.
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

// forget drops a link that has closed.
func (u *upstream) forget(l *link, reason error) {
	logger := u.broker.config.Server.Logger
	switch l {
	case u.parent:
		logger.Warn("disconnected from parent", "parent", l.getParentName(), "error", reason)
		u.parent = nil
		u.broker.announcements.discard()
		u.bulk.close(reason)
		u.leader.close(reason)
	case u.leader:
		u.leader = nil
	case u.bulk:
		u.bulk = nil
	case u.rootless:
		u.rootless = nil
	default:
		// Only the first pass is logged, so that a long outage does not fill the log.
		if u.removeProbe(l) && u.parent == nil && !errors.Is(reason, errReplaced) && u.probeCount <= len(u.broker.config.Parents) {
			logger.Warn("cannot connect to parent", "parent", l.getParentName(), "error", reason)
		}
	}
}

func (u *upstream) removeProbe(l *link) (wasProbe bool) {
	index := slices.Index(u.probes, l)
	if index >= 0 {
		u.probes = slices.Delete(u.probes, index, index+1)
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
		u.nextLeaderDial = b.loop.Now() + probeTimeout
		isLeader := func(endpoint event.Endpoint) bool { return endpoint.Name == parent.leaderName }
		if index := slices.IndexFunc(b.config.Parents, isLeader); index >= 0 {
			u.leader = b.dial(index, leaderLink)
		}
	}
	return nil
}
