package flow

import "time"

// The inverses of one tick's weight in the recent load, and in the usual load without and with a complaint.
const recentLoadTicks, usualLoadTicks, complaintLoadTicks = 10, 40, 400

// burstFactor times the usual load is a burst.
const burstFactor = 1.25

// A leader that delivers catchUpFactor times the usual load has spare bandwidth.
const catchUpFactor = 1.05

// minDeliveryFactor times the recent load is the floor of the recent delivery. From the low rate during a pause of
// followers, that would reach catchUpFactor later than the complaints about their catch-up arrive.
const minDeliveryFactor = 0.9

// maxCatchUpTicks is how long a Score remembers the late rounds of a catch-up, at one round a tick.
const maxCatchUpTicks = 32

// Leadership decides whether a slow leader hands over. Every member keeps one. The zero value is ready for use.
type Leadership struct {
	backoff                                              Backoff
	recentLoad, sustainedLoad, usualLoad, recentDelivery float64
	// catchUpTicks rises in each tick of a catch-up, and falls in each other one.
	catchUpTicks int
	// provenTime is when the leader will have had no complaint for minLeaderBackoff.
	provenTime time.Duration
	trial      leaderTrial
}

// RecordMove counts a change of leader, whatever its cause.
func (l *Leadership) RecordMove(now time.Duration) {
	l.backoff.RecordMove(minLeaderBackoff, now)
	l.provenTime = now + minLeaderBackoff
	l.trial.recordMove(l.sustainedLoad, now)
}

// ObserveComplaints takes each tick. The backoff is for a load under which every leader is slow, so a leader that is not ends it.
func (l *Leadership) ObserveComplaints(hasComplaint bool, now time.Duration) {
	if now >= l.provenTime {
		l.backoff = Backoff{}
	}
	if hasComplaint {
		l.provenTime = now + minLeaderBackoff
	}
	l.trial.observeLoad(l.recentLoad, hasComplaint, now)
}

// ObserveSlowLeader is called in each tick in which enough voters complain for a handover.
func (l *Leadership) ObserveSlowLeader(now time.Duration) {
	l.trial.slowEndTime = now + slowLeaderMemory
}

// MeasureLoad returns the bytes a second by which the log grows. It follows a rise at once, and outlasts a short stall.
func (l *Leadership) MeasureLoad() float64 { return max(l.recentLoad, l.sustainedLoad) }

// ObserveLoad takes the rate at which the log grew in the last tick. A load under which the leader is slow becomes the usual one only slowly.
func (l *Leadership) ObserveLoad(bytesPerSecond float64, hasComplaint bool) {
	l.recentLoad += (bytesPerSecond - l.recentLoad) / recentLoadTicks
	l.sustainedLoad += (bytesPerSecond - l.sustainedLoad) / usualLoadTicks
	if hasComplaint {
		l.usualLoad += (bytesPerSecond - l.usualLoad) / complaintLoadTicks
	} else {
		l.usualLoad += (bytesPerSecond - l.usualLoad) / usualLoadTicks
	}
}

// ObserveDelivery takes the mean rate at which the followers acknowledged the log in the last tick.
func (l *Leadership) ObserveDelivery(bytesPerSecond float64) {
	l.recentDelivery += (bytesPerSecond - l.recentDelivery) / recentLoadTicks
	l.recentDelivery = max(l.recentDelivery, minDeliveryFactor*l.recentLoad)
	if l.recentDelivery > catchUpFactor*max(l.recentLoad, l.usualLoad) {
		l.catchUpTicks = min(l.catchUpTicks+1, maxCatchUpTicks)
	} else {
		l.catchUpTicks = max(l.catchUpTicks-1, 0)
	}
}

// IsLeaderSlow takes the number of voters that find another voter decisively better than the leader. The leader stays
// while the others form a majority with it.
func IsLeaderSlow(complaintCount, voterCount int) bool {
	return voterCount-complaintCount <= voterCount/2
}

// ShouldHandOver reports whether the leader is slow, and no earlier handover argues against another.
func (l *Leadership) ShouldHandOver(complaintCount, voterCount int, now time.Duration) bool {
	return IsLeaderSlow(complaintCount, voterCount) && l.backoff.HasEnded(now) && l.trial.allowsHandover(l.MeasureLoad(), now)
}

// IsBusy reports whether a burst of load or a recent catch-up explains the complaints about the leader.
func (l *Leadership) IsBusy() bool {
	return l.recentLoad > burstFactor*l.usualLoad || l.catchUpTicks > 0
}

// IsTimelyForLeader applies the margin twice, because any member is somewhat slower while it leads. The round must have an answer.
func (r *Round) IsTimelyForLeader(now time.Duration) bool {
	return now-r.StartTime <= AddMargin(r.deadline-r.StartTime)
}

// IsBetterThanLeader is IsDecisivelyBetter with a smaller lead, because the wider margin hides the leader's shorter stalls.
func (s Score) IsBetterThanLeader(leader Score) bool { return s.hasLead(leader, decisiveLead*3/4) }
