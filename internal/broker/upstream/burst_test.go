package upstream

import (
	"testing"
	"time"
)

func TestBurstIsRelativeToTheUsualRate(t *testing.T) {
	var detector BurstDetector
	now := time.Hour
	for _, period := range []struct {
		keyCount   int // in each 10 ms
		duration   time.Duration
		isExpected bool
	}{
		{100, time.Second, false},
		{200, 20 * time.Second, false},
		{2000, 2 * time.Second, true},
		{2000, 4 * time.Second, false},
		{0, time.Minute, false},
		{5, time.Second, false},
		{200, 20 * time.Millisecond, true},
		{1, 300 * time.Millisecond, false},
	} {
		for endTime := now + period.duration; now < endTime; now += 10 * time.Millisecond {
			detector.CountKeys(period.keyCount, now)
		}
		if actual := detector.isActive(now); actual != period.isExpected {
			t.Errorf("isActive is %t after period %+v", actual, period)
		}
	}
}
