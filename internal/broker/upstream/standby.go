package upstream

import (
	"cmp"
	"slices"
	"time"

	"holloway.example/rootcast/internal/broker/role"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/flow"
)

const (
	// Requests start a round of probes: every requestsPerRound, or every minRoundRequests if that takes maxRoundInterval.
	// So an idle broker has no standby link. For a relay below the members, of which there are few, one request is enough.
	requestsPerRound, minRoundRequests = 256, 8
	minRoundInterval, maxRoundInterval = 250 * time.Millisecond, 2 * time.Second
	// suspectRoundInterval is the mean time between rounds while the parent loses some.
	suspectRoundInterval = 20 * time.Millisecond
	// A relay needs no further rounds to leave a follower that has lost them and sent nothing for stallTimeout.
	stallTimeout = 150 * time.Millisecond
	// lateLinkLatency is the least timeout of a probe to the parent relay, which refuses it if its own parent link has that latency.
	lateLinkLatency = 500 * time.Millisecond
	// A linkComparison lasts minLinkComparison plus its threshold, so that each relay measures its link more than once.
	minLinkComparison = 1500 * time.Millisecond
)

// linkComparison runs while the parent is a relay that refuses probes for the latency of its own parent link. It finds a relay
// whose link stays below half of threshold while the parent's stays above threshold, so equal jitter yields no gain.
// Once every alternative has refused a probe, the threshold doubles. The comparison ends when the parent accepts one.
type linkComparison struct {
	// threshold is zero if no comparison runs.
	threshold, endTime time.Duration
}

// standby is the state of one element of Config.Parents.
type standby struct {
	link         *Link // may be nil
	nextDialTime time.Duration
	score        flow.Score
	// latency is of the newest round, and zero without an answer.
	latency time.Duration
	// hasLateLink is set if the node refused the newest round's probe for the latency of its own parent link.
	// On an alternative, it stays set until the linkComparison ends.
	hasLateLink bool
	// gain is over the current parent.
	gain     flow.Gain
	jitter   flow.Jitter
	baseline flow.Baseline
	// leaveTime is when this broker last left the node for its latency, or zero.
	leaveTime time.Duration
	// isSuspect is set from when this broker leaves the node, or the node fails Link.checkPath as an alternative, until it passes.
	isSuspect bool
	// lostRead, which may be nil, is a fetch that was open when a link to the node closed. The check before a return repeats it.
	lostRead wire.Request
	// stallCount counts the links that were closed for stalled checks since the node was last the parent.
	stallCount int
	// isCheckingCandidate belongs to Upstream.checkCandidate.
	isCheckingCandidate bool
}

// standbySet compares the parent with its alternatives, which are the other relays or the other followers. It has a link
// to each, which takes no announcements, and carries probes, hedges and striped fetches. The parent has one too, so
// that no probe waits behind this broker's own requests. See journal/parent-choice.md.
type standbySet struct {
	*dialer
	// getParent may return nil. moveTo starts a move to the faster parent with an index.
	getParent func() *Link
	moveTo    func(parentIndex int)
	standbys  []standby // by parent index
	// newestVersion is the highest that Upstream.observeVersion was given.
	newestVersion uint64
	frameGuard    frameGuard
	comparison    linkComparison

	round        *flow.Round // the newest
	isRoundOpen  bool
	requestCount int // since the start of round
	// hasRecentLoss is set while the parent has lost a recent round. The next then follows after minRoundInterval.
	hasRecentLoss bool
	// isParentOverloaded is set once constant lateness has given a sufficient gain. A parent that only stalls at times keeps its children if it recovers.
	isParentOverloaded bool
	// chunkLink, which may be nil, is the last result of SelectFetchLink, and has been given chunkKeyCount keys in a row.
	chunkLink     *Link
	chunkKeyCount int
	// probesLeader adds the leader to the next round, for SelectFetchLink only.
	probesLeader bool
	// suspectTime is the start of the first of the current consecutive rounds, or zero.
	suspectTime time.Duration
	// timer ends round, and startTimer is set while isRoundScheduled.
	timer, startTimer event.Timer
	isRoundScheduled  bool
}

func newStandbySet(d *dialer, getParent func() *Link, moveTo func(parentIndex int)) *standbySet {
	s := &standbySet{dialer: d, getParent: getParent, moveTo: moveTo, standbys: make([]standby, len(d.config.Parents)), round: new(flow.Round)}
	s.timer = s.loop.NewTimer(s.finishRound)
	s.startTimer = s.loop.NewTimer(func() {
		s.isRoundScheduled = false
		s.startDueRound()
	})
	return s
}

// isCompared excludes the leader, whose network commits need, and members for a broker that prefers a relay. The parent must exist.
func (s *standbySet) isCompared(index int) bool {
	parents, parent := s.config.Parents, s.getParent()
	prefersRelay := parents[0].IsRelay
	return parents[index].IsRelay == prefersRelay && parents[parent.parentIndex].IsRelay == prefersRelay &&
		(index == parent.parentIndex || parents[index].Name != parent.leaderName && !s.config.isFormerMember(index))
}

func (s *standbySet) isLeader(index int) bool {
	return s.config.Parents[index].Name == s.getParent().leaderName && !s.config.isFormerMember(index)
}

func (s *standbySet) countRequest(now time.Duration) {
	s.requestCount++
	age := now - s.round.StartTime
	isActive := s.requestCount >= minRoundRequests || s.config.Role == role.TopRelay
	if (s.requestCount >= requestsPerRound || s.hasRecentLoss) && age >= minRoundInterval || isActive && age >= maxRoundInterval {
		s.startRound()
	}
}

// scheduleRound waits a random time. A parent that runs intermittently has just run when its late reply arrives.
func (s *standbySet) scheduleRound() {
	if !s.isRoundScheduled && s.loop.Now()-s.round.StartTime >= minRoundInterval {
		s.isRoundScheduled = true
		s.startTimer.Reset(s.addJitter(2 * suspectRoundInterval))
	}
}

func (s *standbySet) startDueRound() {
	if s.loop.Now()-s.round.StartTime >= minRoundInterval {
		s.startRound()
	}
}

// checkSampledFetch starts a round for a parent that answers no fetch. Further reads then wait for the
// send window or join an open fetch, so countRequest does not see them.
func (s *standbySet) checkSampledFetch(parent *Link) {
	if parent.sampledCallID != 0 && parent.lastHeard-parent.sampledAt >= minRoundInterval {
		s.startDueRound()
	}
}

// openLink returns the link to the node with index. It is nil within dialTimeout of a dial that has failed.
func (s *standbySet) openLink(index int) *Link {
	candidate, now := &s.standbys[index], s.loop.Now()
	if candidate.link == nil && now >= candidate.nextDialTime {
		candidate.link, candidate.nextDialTime = s.dial(index, standbyLink), now+dialTimeout
	}
	return candidate.link
}

// startRound does nothing while a round is open.
func (s *standbySet) startRound() {
	parent := s.getParent()
	if s.isRoundOpen || parent == nil || len(s.standbys) < 2 {
		return
	}
	round, previousStartTime := &flow.Round{StartTime: s.loop.Now()}, s.round.StartTime
	s.round, s.isRoundOpen, s.requestCount = round, true, 0
	s.timer.Reset(s.addJitter(suspectRoundInterval))
	for index := range s.standbys {
		candidate := &s.standbys[index]
		isParent := index == parent.parentIndex
		isCompared := s.isCompared(index)
		if l := candidate.link; l != nil && l.lastHeard < previousStartTime {
			l.load.latency = 0
		}
		candidate.latency, candidate.hasLateLink = 0, candidate.hasLateLink && !isParent && s.comparison.threshold > 0
		if !isCompared && (!s.probesLeader || !s.isLeader(index)) || candidate.hasLateLink {
			continue
		}
		if isCompared {
			candidate.score.StartRound()
		}
		l := s.openLink(index)
		Call(l, s.buildProbe(isParent), func(_ *wire.ReadReply, err error) {
			if l != nil && !isParent {
				l.load.addLatency(s.loop.Now()-round.StartTime, err)
			} else if isParent && err == nil {
				parent.load.addLatency(s.loop.Now()-round.StartTime, nil)
			}
			if err == nil {
				candidate.baseline.AddSample(s.loop.Now()-round.StartTime, s.loop.Now())
			}
			isStalled := isParent && (parent.hasOverdueFetch() || parent.isBlockedByFrame())
			if round != s.round || isStalled || !isCompared {
				return
			}
			if err != nil {
				candidate.hasLateLink = s.config.Parents[0].IsRelay && kv.CodeOf(err) == kv.CodeNotFresh
				return
			}
			now := s.loop.Now()
			candidate.latency = now - round.StartTime
			if round.RecordAnswer(now) {
				candidate.score.MarkTimely()
			}
		})
	}
	s.probesLeader = false
}

// buildProbe asks a member for the newest version, which measures its lag too. The timeout limits the latency of a relay's parent link.
func (s *standbySet) buildProbe(isParent bool) *wire.Read {
	switch threshold := s.comparison.threshold; {
	case !s.config.Parents[0].IsRelay:
		return &wire.Read{Timeout: SharedRequestTimeout, Freshness: wire.Freshness{Version: s.getNewestVersion()}}
	case isParent || threshold == 0:
		return &wire.Read{Timeout: max(threshold, lateLinkLatency)}
	default:
		return &wire.Read{Timeout: threshold / 2}
	}
}

// advanceComparison follows a round whose probe the parent has refused. It reports whether the round may yield gains.
func (s *standbySet) advanceComparison(previous linkComparison, now time.Duration) bool {
	s.comparison = previous
	if previous.threshold == 0 || !s.round.IsDecided(now) {
		threshold := max(2*previous.threshold, lateLinkLatency)
		s.comparison = linkComparison{threshold: threshold, endTime: now + minLinkComparison + threshold}
		for index := range s.standbys {
			s.standbys[index].hasLateLink = false
		}
	}
	return now >= s.comparison.endTime
}

// finishRound repeats the round while an alternative has a gain, and starts a move once one is decisive.
func (s *standbySet) finishRound() {
	parent, now := s.getParent(), s.loop.Now()
	duration, suspectTime := now-s.round.StartTime, cmp.Or(s.suspectTime, s.round.StartTime)
	isStalled := parent != nil && s.config.Role == role.TopRelay && min(now-suspectTime, parent.measureSilence()) >= stallTimeout
	reference := s.findReferenceLatency(isStalled)
	isParentDue := parent != nil && s.standbys[parent.parentIndex].latency == 0 &&
		(duration < 3*suspectRoundInterval/2 && !isStalled || duration <= flow.AddMargin(max(reference, s.findLowestBaseline())))
	if duration < dialTimeout && (isParentDue || reference == 0 || !s.round.IsDecided(now)) {
		s.timer.Reset(s.addJitter(suspectRoundInterval))
		return
	}
	comparison := s.comparison
	s.isRoundOpen, s.hasRecentLoss, s.suspectTime, s.comparison = false, false, 0, linkComparison{}
	if parent == nil || s.frameGuard.protectsFrame(&parent.partialFrame, now) {
		return
	}
	current := s.standbys[parent.parentIndex]
	if current.hasLateLink && !s.advanceComparison(comparison, now) {
		s.suspectTime = suspectTime
		s.startRound()
		return
	}
	var bestGain flow.Gain
	for index := range s.standbys {
		candidate := &s.standbys[index]
		if !s.isCompared(index) || candidate.hasLateLink {
			candidate.gain = 0
			continue
		}
		s.hasRecentLoss = s.hasRecentLoss || current.score.HasRecentLoss(candidate.score)
		candidate.jitter.AddLatency(candidate.latency)
		latency := max(cmp.Or(candidate.latency, duration), reference, candidate.baseline.ComputeLatency(now))
		addRound := candidate.gain.AddRound
		if s.isParentOverloaded {
			addRound = candidate.gain.AddChildRound
		}
		addRound(cmp.Or(current.latency, duration)-candidate.jitter.ComputeExcessNoise(), latency)
		bestGain = max(bestGain, candidate.gain)
	}
	s.isParentOverloaded = bestGain.IsSufficient() && (s.isParentOverloaded || current.score.IsConstantlyLate())
	switch {
	case bestGain == 0:
	case isStalled || bestGain.IsDecisive():
		s.moveTo(s.selectFasterParent(bestGain / 2))
		s.clearGains()
	default:
		s.suspectTime = suspectTime
		s.startRound()
	}
}

// findReferenceLatency returns the time in which half of the connected nodes, or with isAnyNode one, have answered the
// round. It is zero until then. No alternative counts as faster, so children leave a slow node and do not follow the fastest.
func (s *standbySet) findReferenceLatency(isAnyNode bool) time.Duration {
	var latencies []time.Duration
	nodeCount := 0
	for index, candidate := range s.standbys {
		if candidate.latency != 0 {
			latencies = append(latencies, candidate.latency)
		}
		if !isAnyNode && s.isConnected(index) {
			nodeCount++
		}
	}
	slices.Sort(latencies)
	if index := max(nodeCount/2-1, 0); index < len(latencies) {
		return latencies[index]
	}
	return 0
}

// findLowestBaseline returns the lowest flow.Baseline of the connected alternatives, or zero.
func (s *standbySet) findLowestBaseline() time.Duration {
	var baselines []time.Duration
	for index := range s.standbys {
		if s.isConnected(index) && index != s.getParent().parentIndex {
			baselines = append(baselines, s.standbys[index].baseline.ComputeLatency(s.loop.Now()))
		}
	}
	if len(baselines) == 0 {
		return 0
	}
	return slices.Min(baselines)
}

// isConnected reports whether the node with index is compared and has a working standby link.
func (s *standbySet) isConnected(index int) bool {
	l := s.standbys[index].link
	return l != nil && l.isWelcomed && s.getParent() != nil && s.isCompared(index)
}

// selectFasterParent returns the index of an alternative with more than minGain, of which there must be one. It takes
// the one that this broker left longest ago, because an overloaded node looks fast once its children have left.
func (s *standbySet) selectFasterParent(minGain flow.Gain) int {
	bestIndex := -1
	for index, candidate := range s.standbys {
		if candidate.gain > minGain && (bestIndex < 0 || candidate.leaveTime < s.standbys[bestIndex].leaveTime) {
			bestIndex = index
		}
	}
	return bestIndex
}

// clearGains is called when a move starts, and when the parent changes.
func (s *standbySet) clearGains() {
	for index := range s.standbys {
		s.standbys[index].gain = 0
	}
}

// mayReturnTo reports whether the latency of the parent with index allows a move to it. The current parent must exist.
func (s *standbySet) mayReturnTo(index int) bool {
	candidate, current := &s.standbys[index], &s.standbys[s.getParent().parentIndex]
	return candidate.link == nil || !s.isCompared(index) || candidate.score.IsNoWorse(current.score)
}

// selectHedgeLink returns the link to the alternative with the best score, or nil.
func (s *standbySet) selectHedgeLink() *Link {
	parent := s.getParent()
	var best standby
	for index, candidate := range s.standbys {
		if s.isConnected(index) && index != parent.parentIndex &&
			(best.link == nil || candidate.score.CountLateRounds() < best.score.CountLateRounds()) {
			best = candidate
		}
	}
	return best.link
}

// closeUnusedLinks also closes the link to a dead node, since a standby link has no heartbeats.
func (s *standbySet) closeUnusedLinks(now time.Duration) {
	for index, candidate := range s.standbys {
		if l := candidate.link; l != nil && now-l.lastUsed >= idleLinkTimeout {
			l.close(errIdle)
		} else if l != nil && l.hasStalledFetches(now) {
			l.close(errSilent)
		} else if l != nil && l.checkCount > 0 && now-l.checkTime >= stalledCheckTimeout<<candidate.stallCount+2*(s.config.LinkDelay.Base+s.config.LinkDelay.Jitter) {
			s.standbys[index].stallCount = min(candidate.stallCount+1, maxStallCount)
			l.close(errSilent)
		}
	}
}

// reset closes the links and drops the scores, when the store or the list of parents changes.
func (s *standbySet) reset(parentCount int, reason error) {
	for _, candidate := range s.standbys {
		candidate.link.close(reason)
	}
	s.standbys = make([]standby, parentCount)
}

func (s *standbySet) getNewestVersion() uint64 { return max(s.newestVersion, s.head.Version()) }
