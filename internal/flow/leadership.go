package flow

import "time"

// The inverses of one tick's weight in the recent and in the usual load.
const recentLoadTicks, usualLoadTicks = 10, 400

// burstFactor times the usual load is a burst.
const burstFactor = 1.25

// Leadership decides whether a slow leader hands over. Every member keeps one. The zero value is ready for use.
type Leadership struct {
	// Backoff counts every change of leader.
	Backoff
	recentLoad, usualLoad float64
	tickCount             int
}

// ObserveLoad takes the bytes by which the log grew in one tick.
func (l *Leadership) ObserveLoad(byteCount int) {
	l.tickCount++
	l.recentLoad += (float64(byteCount) - l.recentLoad) / float64(min(l.tickCount, recentLoadTicks))
	l.usualLoad += (float64(byteCount) - l.usualLoad) / float64(min(l.tickCount, usualLoadTicks))
}

// ShouldHandOver takes the number of voters that find another voter decisively better than the leader. The leader stays
// while the others form a majority with it, and while a burst of load explains its latency.
func (l *Leadership) ShouldHandOver(complaintCount, voterCount int, now time.Duration) bool {
	return voterCount-complaintCount <= voterCount/2 && l.recentLoad <= burstFactor*l.usualLoad && l.HasEnded(now)
}

// IsTimelyForLeader applies the margin twice, because any member is somewhat slower while it leads. The round must have an answer.
func (r *Round) IsTimelyForLeader(now time.Duration) bool {
	return now-r.StartTime <= AddMargin(r.deadline-r.StartTime)
}
