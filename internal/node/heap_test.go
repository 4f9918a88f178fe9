package node

import "testing"

func TestGCPercentLeavesHeadroomAndBoundsLargeHeaps(t *testing.T) {
	for liveBytes, expected := range map[uint64]int{0: 800, 32 << 20: 800, 100 << 20: 250, 256 << 20: 100, 512 << 20: 50, 12 << 30: 50} {
		if percent := computeGCPercent(liveBytes); percent != expected {
			t.Errorf("computeGCPercent(%d) = %d, expected %d", liveBytes, percent, expected)
		}
	}
}
