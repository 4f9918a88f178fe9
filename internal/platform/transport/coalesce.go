package transport

import (
	"cmp"
	"time"

	"golang.org/x/sys/unix"

	"holloway.example/rootcast/internal/platform/event"
)

const (
	// A shorter write interval than minWriteInterval saves less than its timer costs.
	minWriteInterval = 200 * time.Microsecond
	maxWriteInterval = 12 * time.Millisecond
	// maxCoalescedBytes is the output that is written without delay.
	maxCoalescedBytes = 32 << 10
	// roundTripInterval is how often a connection that writes reads its round trip from the kernel.
	roundTripInterval = time.Second
)

// writeCoalescer implements event.Endpoint.WriteIntervalRoundTrips. Unlike Nagle's algorithm it does not wait for an
// acknowledgment, which the peer may delay. It uses the least round trip, since the mean includes those delays.
type writeCoalescer struct {
	roundTripCount  int
	interval        time.Duration
	intervalLimit   time.Duration // zero if there is none
	nextMeasurement time.Duration
	nextWrite       time.Duration
	timer           event.Timer
	isTimerSet      bool
}

func (c *conn) LimitWriteInterval(limit time.Duration) { c.coalescer.intervalLimit = limit }

// postponeWrite reports whether the output must wait for the timer. Otherwise the caller writes it.
func (c *conn) postponeWrite() bool {
	w := &c.coalescer
	if w.roundTripCount == 0 || c.isClosed || c.outputBytes == 0 || c.outputBytes >= maxCoalescedBytes {
		return false
	}
	now := c.loop.Now()
	if now >= w.nextMeasurement {
		w.nextMeasurement = now + roundTripInterval
		if info, err := unix.GetsockoptTCPInfo(c.socket.descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			w.interval = min(time.Duration(w.roundTripCount)*time.Duration(info.Min_rtt)*time.Microsecond, maxWriteInterval)
		}
	}
	if interval := min(w.interval, cmp.Or(w.intervalLimit, w.interval)); now >= w.nextWrite || interval < minWriteInterval {
		w.nextWrite = now + interval
		return false
	}
	if w.timer == nil {
		w.timer = c.loop.NewTimer(func() {
			w.isTimerSet, w.nextWrite = false, 0
			c.scheduleFlush()
		})
	}
	if !w.isTimerSet {
		w.isTimerSet = true
		w.timer.Reset(w.nextWrite - now)
	}
	return true
}
