//go:build !race

package loadsim

import (
	"testing"
	"time"
)

// measureReadRate runs the cluster, and returns the rate at which reads succeed within their timeout.
func (r *run) measureReadRate(duration time.Duration) float64 {
	countAnswered := func() (count int) {
		for _, latency := range r.Reads().latencies {
			if latency != unanswered {
				count++
			}
		}
		return count
	}
	previousCount := countAnswered()
	r.Run(duration)
	return float64(countAnswered()-previousCount) / duration.Seconds()
}

// Every relay runs for a quarter of the time, as among many runnable processes, and that is just enough for its load.
func TestLeavesOfStarvedRelaysKeepReadingAndRarelyMove(t *testing.T) {
	const onsetTime, duration = 8 * time.Second, 24 * time.Second
	r := startScaledRun(t, *firstSeed, Scale{MemberCount: 3, RelayCount: 3, LeavesPerRelay: 8, CommitsPerSecond: 100, ReadsPerSecond: 6000})
	r.CallTimeout = 10 * time.Second
	for index, n := range r.Relays {
		n.Machine.FrameTime, n.Machine.RunPeriod = 100*time.Microsecond, time.Duration(900+37*index)*time.Millisecond
		n.Machine.RunTime = n.Machine.RunPeriod / 4
	}
	r.Run(onsetTime)
	previousCount := r.SumCounters().ParentConnections
	rate, moveCount := r.measureReadRate(duration), r.SumCounters().ParentConnections-previousCount
	if t.Logf("%.0f reads a second, %d moves", rate, moveCount); rate < 0.9*r.scale.ReadsPerSecond || moveCount > 2*len(r.Leaves) {
		t.Errorf("expected at least 0.9 of %.0f, and at most %d", r.scale.ReadsPerSecond, 2*len(r.Leaves))
	}
}
