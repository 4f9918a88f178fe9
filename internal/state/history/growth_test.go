package history

import (
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/tree"
)

func TestWindowGrowsSlowlyOnlyTheFirstTime(t *testing.T) {
	const interval, updateBytes, updateVersions = 10 * time.Millisecond, 5 << 20, 1600
	h, now, update := New(Limits{}), time.Hour, Update{Tree: tree.New(1), Replaced: tree.Replacement{Bytes: updateBytes}}
	h.SetMemory(Memory{LimitBytes: 128 << 30, NodeBytes: 96 << 30})
	runLoad := func(duration time.Duration) {
		for end := now + duration; now < end; now += interval {
			update.PreviousVersion, update.Version = update.Version, update.Version+updateVersions
			h.Add(&update, now)
		}
	}
	runLoad(4 * time.Second)
	if limit := uint64(baseWindowBytes + 4*windowGrowthBytesPerSecond); h.windowBytes > limit || h.windowBytes < limit*3/4 {
		t.Errorf("the window has %d bytes after 4 s, expected a little less than %d", h.windowBytes, limit)
	}
	for _, duration := range []time.Duration{time.Minute, h.limits.Window} {
		runLoad(duration)
		if age := now - h.window[0].supersededAt; age < h.limits.Window-2*interval {
			t.Errorf("the window covers %v after %v of load, expected %v", age, duration, h.limits.Window)
		}
		now += time.Minute
		h.Expire(now)
	}
}
