package flow_test

import (
	"testing"
	"time"

	"holloway.example/rootcast/internal/platform/flow"
)

func TestSlowSuccessorStaysUnlessItsLoadWasCarried(t *testing.T) {
	const tick, slowLoad = 50 * time.Millisecond, 1e6
	for name, test := range map[string]struct {
		// The successor has no complaint for 10 s at healthyLoad, and then has some for duration at load.
		healthyLoad, load float64
		duration          time.Duration
		isExpected        bool
	}{
		"the same load":            {0, slowLoad, time.Minute, false},
		"a lower healthy load":     {0.6 * slowLoad, slowLoad, time.Minute, false},
		"the load that it carried": {0.7 * slowLoad, 0.7 * slowLoad, time.Minute, true},
		"the handover has helped":  {slowLoad, 3 * slowLoad, time.Minute, true},
		"a much lower rate":        {0, 0.4 * slowLoad, time.Minute, true},
		"the trial has ended":      {0, slowLoad, 5 * time.Minute, true},
	} {
		var leadership flow.Leadership
		var now time.Duration
		runTicks := func(duration time.Duration, load float64, isSlow bool) {
			for endTime := now + duration; now < endTime; now += tick {
				leadership.ObserveLoad(load, isSlow)
				if leadership.ObserveComplaints(isSlow, now); isSlow {
					leadership.ObserveSlowLeader(now)
				}
			}
		}
		runTicks(time.Minute, slowLoad, true)
		leadership.RecordMove(now)
		runTicks(10*time.Second, test.healthyLoad, false)
		runTicks(test.duration, test.load, true)
		if leadership.ShouldHandOver(2, 3, now) != test.isExpected {
			t.Errorf("%s: ShouldHandOver is %t, expected %t", name, !test.isExpected, test.isExpected)
		}
	}
}
