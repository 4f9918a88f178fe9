package transport

import (
	"sync"
	"sync/atomic"
	"time"

	"holloway.example/rootcast/internal/platform/bootclock"
)

// maxClockDrift is the change between the wall and the monotonic clock that counts as a possible suspension.
const maxClockDrift = time.Millisecond

var systemClock = newBootClock(readBootTime)

// bootClock reads CLOCK_BOOTTIME without a system call in the common case.
//
// Go's monotonic clock stops during a suspension, and the wall clock does not.
// time.Now reads both, so the offset from the monotonic clock to CLOCK_BOOTTIME
// only has to be measured again when their difference changes. The offset never decreases.
type bootClock struct {
	start        time.Time
	readBootTime func() time.Duration

	mutex  sync.Mutex // serializes writers
	offset atomic.Int64
	drift  atomic.Int64 // wall minus monotonic time since start, when offset was measured
}

func newBootClock(readBootTime func() time.Duration) *bootClock {
	c := &bootClock{start: time.Now(), readBootTime: readBootTime}
	c.measureOffset(0)
	return c
}

func (c *bootClock) readTime() time.Duration {
	now := time.Now()
	return c.convertTime(now.Sub(c.start), time.Duration(now.UnixNano()-c.start.UnixNano()))
}

// convertTime converts the monotonic and the wall time since c.start to CLOCK_BOOTTIME.
func (c *bootClock) convertTime(monotonic, wall time.Duration) time.Duration {
	if drift := wall - monotonic; (drift - time.Duration(c.drift.Load())).Abs() > maxClockDrift {
		c.measureOffset(drift)
	}
	return monotonic + time.Duration(c.offset.Load())
}

func (c *bootClock) measureOffset(drift time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// Preemption between the two reads makes a sample too small, so the largest of several is kept.
	for range 3 {
		bootTime := c.readBootTime()
		c.offset.Store(max(c.offset.Load(), int64(bootTime-time.Since(c.start))))
	}
	c.drift.Store(int64(drift))
}

func readBootTime() time.Duration { return time.Duration(bootclock.Now()) }
