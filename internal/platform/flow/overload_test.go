package flow

import (
	"testing"
	"time"
)

func TestOverloadBoundFollowsOnlyALastingLatencyWithoutABacklog(t *testing.T) {
	const minBacklogCount, latency = 256, 400 * time.Millisecond
	for name, test := range map[string]struct {
		versionCount   uint64
		roundTripCount int
		mayGrow        bool
	}{
		"slow store": {minBacklogCount, 2, true},
		"backlog":    {2 * minBacklogCount, 100, false},
		"one stall":  {1, 1, false},
	} {
		bound, now := OverloadBound{MinBacklogCount: minBacklogCount}, time.Hour
		bound.limitGrowth(1, 5*time.Millisecond)
		for range test.roundTripCount {
			now += latency
			for range minBacklogCount {
				bound.ObserveBacklog(test.versionCount, now-latency, now)
				bound.limitGrowth(1, latency)
			}
		}
		if growth := bound.limitGrowth(1, latency); growth > 0 != test.mayGrow {
			t.Errorf("%s: the growth is %g at a latency of %v", name, growth, latency)
		}
		bound.limitGrowth(1, 5*time.Millisecond)
		if growth := bound.limitGrowth(1, latency); growth >= 0 {
			t.Errorf("%s: the growth is %g after a fast commit, expected a decrease", name, growth)
		}
	}
}
