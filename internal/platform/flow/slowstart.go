package flow

import "time"

const (
	// A latency is unchanged while it is within 1/latencyMarginDivisor of the reference.
	latencyMarginDivisor = 8
	// A backlog has changed if it differs by a factor of minBacklogRatio, and by minBacklogChange versions, which is more than noise.
	minBacklogRatio, minBacklogChange = 1.5, 16
	// maxSlowStartLatency is a client's first timeout. One round trip of growth stays below it even if the store has no spare capacity.
	maxSlowStartLatency = 2 * time.Second
)

// slowStart tests whether a latency is a queue, by letting a commit window double. It begins when the latency has not followed
// a change of the store's backlog, or has doubled without a backlog. Any change of the latency ends it, so in an overloaded
// store it costs one doubling. The zero value is inactive. See journal/bugs/latency-jump-starves-commits.md.
type slowStart struct {
	// A round ends with a commit that started after roundStartTime. The sums are of its commitCount commits.
	roundStartTime, latencySum time.Duration
	versionSum, commitCount    uint64
	// referenceLatency is the mean of the first round that had the present latency. referenceBacklog
	// is that round's mean of the versions during a commit, or the least mean since the slow start began.
	referenceLatency time.Duration
	referenceBacklog float64
	// testedLatency is the least latency since the last slow start began.
	testedLatency time.Duration
	isActive      bool
}

// observeCommit takes the arguments of OverloadBound.ObserveBacklog. Up to leastBacklog versions are no backlog.
// It returns a latency at which the store's throughput has doubled in the slow start, or zero.
func (s *slowStart) observeCommit(versionCount uint64, leastBacklog float64, startTime, now time.Duration) time.Duration {
	s.latencySum, s.versionSum, s.commitCount = s.latencySum+now-startTime, s.versionSum+versionCount, s.commitCount+1
	if startTime < s.roundStartTime {
		return 0
	}
	latency, backlog := s.latencySum/time.Duration(s.commitCount), float64(s.versionSum)/float64(s.commitCount)
	s.roundStartTime, s.latencySum, s.versionSum, s.commitCount = now, 0, 0, 0
	lower, higher := min(backlog, s.referenceBacklog), max(backlog, s.referenceBacklog)
	switch {
	case (latency - s.referenceLatency).Abs() > s.referenceLatency/latencyMarginDivisor:
		s.referenceLatency, s.referenceBacklog, s.isActive = latency, backlog, false
	case s.isActive && backlog >= 2*s.referenceBacklog+minBacklogChange:
		return latency
	case s.isActive:
		s.referenceBacklog = lower
	case higher >= max(minBacklogRatio*lower, lower+minBacklogChange), backlog <= leastBacklog && latency > 2*s.testedLatency:
		s.referenceBacklog, s.testedLatency, s.isActive = backlog, latency, true
	}
	return 0
}

// limitGrowth takes each latency, and returns the bound on the window's growth, given maxGrowth, the bound for a queue.
func (s *slowStart) limitGrowth(maxGrowth float64, latency time.Duration) float64 {
	s.testedLatency, s.isActive = min(s.testedLatency, latency), s.isActive && latency >= s.referenceLatency/2
	if !s.isActive || latency > s.referenceLatency+s.referenceLatency/latencyMarginDivisor {
		return maxGrowth
	}
	return max(maxGrowth, float64(maxSlowStartLatency)/float64(max(latency, 1))-1)
}
