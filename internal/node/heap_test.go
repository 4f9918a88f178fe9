package node

import "testing"

func TestGCPercentLeavesHeadroomAndBoundsLargeHeaps(t *testing.T) {
	for _, test := range []struct {
		liveBytes uint64
		expected  int
	}{
		{0, 300},
		{60 << 20, 150},
		{1 << 30, 50},
		{12 << 30, 50},
	} {
		if percent := computeGCPercent(test.liveBytes); percent != test.expected {
			t.Errorf("computeGCPercent(%d) = %d, expected %d", test.liveBytes, percent, test.expected)
		}
	}
}

func TestOnlyLastingExcessIsReturned(t *testing.T) {
	const goalBytes = 200 << 20
	var timer excessTimer
	for _, tickCount := range []int{excessTickCount - 1, excessTickCount - 1, 3 * excessTickCount, excessTickCount} {
		for tick := 1; tick <= tickCount; tick++ {
			if isDue := timer.observeTick(goalBytes+maxExcessBytes+1, goalBytes); isDue != (tick == excessTickCount) {
				t.Errorf("observeTick returned %t at tick %d of an excess", isDue, tick)
			}
		}
		if timer.observeTick(goalBytes+maxExcessBytes, goalBytes) {
			t.Error("observeTick returned true without an excess")
		}
	}
}
