package flow

import (
	"testing"
	"time"
)

func TestOnlyConstantLoadGetsAllowedDelayAtOnce(t *testing.T) {
	const finishedCost = 600 // in each interval
	for name, test := range map[string]struct {
		arrivedCost, intervalCount int
		expectedFactor             float64
	}{
		"constant load": {1000, burstIntervalCount + 1, maxAllowedFactor},
		"short burst":   {1000, burstIntervalCount, 1},
		"long burst":    {4000, burstIntervalCount + 1, delayStep},
	} {
		var trend backlogTrend
		trend.observeBacklog(1, 0, true, false, 0)
		for interval := 1; interval <= test.intervalCount; interval++ {
			trend.observeBacklog(finishedCost, interval*(test.arrivedCost-finishedCost), false, false, time.Duration(interval)*backlogInterval)
		}
		if factor := trend.getDelayFactor(); factor != test.expectedFactor {
			t.Errorf("%s: the delay factor is %v, expected %v", name, factor, test.expectedFactor)
		}
	}
}
