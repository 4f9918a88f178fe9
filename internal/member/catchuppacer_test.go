package member

import (
	"testing"
	"time"
)

func TestCatchUpRateFollowsSpareBandwidth(t *testing.T) {
	const commitRate, ticksPerSecond = 20 << 20, int(time.Second / DefaultTickInterval)
	for _, test := range []struct {
		name                    string
		spareRate, laggingCount int
		expectedRate            int
	}{
		{"fast network", 400 << 20, 1, 400 << 20},
		{"slow network", 55 << 20, 1, 55 << 20},
		{"saturated network", 0, 2, 2 * minCatchUpFactor * commitRate},
	} {
		t.Run(test.name, func(t *testing.T) {
			var pacer catchUpPacer
			runTicks := func(tickCount, laggingCount int) {
				for range tickCount {
					pacer.appliedBytes, pacer.latency = commitRate/ticksPerSecond, 10*time.Millisecond
					if laggingCount > 0 {
						pacer.sentBytes = pacer.bytesPerSecond / ticksPerSecond
						// The excess queues for a tick.
						pacer.latency += DefaultTickInterval * time.Duration(max(pacer.bytesPerSecond-test.spareRate, 0)) / commitRate
					}
					pacer.adaptRate(laggingCount, DefaultTickInterval)
				}
			}
			runTicks(10*ticksPerSecond, 0)
			runTicks(30*ticksPerSecond, test.laggingCount)
			if ratio := float64(pacer.bytesPerSecond) / float64(test.expectedRate); ratio < 0.8 || ratio > 1.25 {
				t.Errorf("the rate is %d MiB/s, expected about %d", pacer.bytesPerSecond>>20, test.expectedRate>>20)
			}
		})
	}
}

func TestCatchUpIsPacedOnlyWhileLeaderCommits(t *testing.T) {
	for appliedBytes, expected := range []time.Duration{0, time.Second - DefaultTickInterval} {
		pacer := catchUpPacer{appliedBytes: appliedBytes}
		pacer.adaptRate(1, DefaultTickInterval)
		pacer.addSentBytes(initialCatchUpBytesPerSecond, time.Hour, DefaultTickInterval)
		if delay := pacer.measureDelay(time.Hour); delay != expected {
			t.Errorf("the delay is %v after %d applied bytes, expected %v", delay, appliedBytes, expected)
		}
	}
}
