package node

import "testing"

func TestGCPercentLeavesHeadroomAndBoundsLargeHeaps(t *testing.T) {
	for _, test := range []struct {
		liveBytes      uint64
		bytesPerSecond float64
		expected       int
	}{
		{0, 0, 800},
		{100 << 20, 100 << 20, 250},
		{1 << 30, 0, 50},
		{1 << 30, 400 << 20, 100},
		{1 << 30, 50 << 30, 200},
		{12 << 30, 50 << 30, 50},
	} {
		if percent := computeGCPercent(test.liveBytes, test.bytesPerSecond); percent != test.expected {
			t.Errorf("computeGCPercent(%d, %g) = %d, expected %d", test.liveBytes, test.bytesPerSecond, percent, test.expected)
		}
	}
}
