package transport

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// The batch interval is the least latency of a sample, divided by latencyDivisor.
	latencyDivisor     = 16
	sampleRequestCount = 64
	// A timer's wakeup costs as much as an event's, so an interval must collect minIntervalRequestCount requests on average.
	minIntervalRequestCount = 2
	minBatchInterval        = 200 * time.Microsecond
	// maxModeratedBytes is the most that one batch may read and write. A larger transfer would wait at each socket buffer.
	maxModeratedBytes = 64 << 10
)

// moderator decides when a loop runs its batches at intervals, and not at each event, as a network adapter moderates
// its interrupts. That needs many requests, all of which take much longer than the interval. It does no I/O.
// The zero value is an empty sample without an interval. See journal/wakeup-moderation.md.
type moderator struct {
	// interval is from the last complete sample, and applies until endTime.
	interval, endTime time.Duration

	sampleStart, sampleInterval time.Duration
	requestCount                int

	// batchBytes counts the input and output of the running batch.
	batchBytes int
}

// ObserveLatency implements event.ModeratedLoop.
func (l *Loop) ObserveLatency(latency time.Duration) {
	if interval := min(latency/latencyDivisor, l.limits.maxBatchInterval); interval < minBatchInterval {
		l.moderator.reset()
	} else {
		l.moderator.addRequest(interval, l.TurnTime())
	}
}

func (m *moderator) reset() { m.interval, m.requestCount = 0, 0 }

// addRequest adds a request to the sample that allows at most interval.
func (m *moderator) addRequest(interval, now time.Duration) {
	if m.requestCount == 0 {
		m.sampleStart, m.sampleInterval = now, interval
	}
	m.interval, m.sampleInterval = min(m.interval, interval), min(m.sampleInterval, interval)
	if m.requestCount++; m.requestCount < sampleRequestCount {
		return
	}
	maxSampleDuration := m.sampleInterval * sampleRequestCount / minIntervalRequestCount
	m.interval, m.endTime, m.requestCount = m.sampleInterval, now+maxSampleDuration, 0
	if now-m.sampleStart > maxSampleDuration {
		m.interval = 0
	}
}

// finishBatch returns the time from the start of this batch to that of the next, or zero if the next follows an event.
func (m *moderator) finishBatch(hasWork bool, getTime func() time.Duration) time.Duration {
	if hasWork || m.batchBytes > maxModeratedBytes {
		m.reset()
	} else if m.interval != 0 && getTime() > m.endTime {
		m.interval = 0
	}
	m.batchBytes = 0
	return m.interval
}

// runAtIntervals calls runBatch whenever a timer expires, until runBatch returns zero in place of the next delay.
// Nothing watches the epoll instance meanwhile, so events wake no thread. Without a free descriptor it returns false at once.
func runAtIntervals(delay time.Duration, runBatch func() (delay time.Duration)) (hasRun bool) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	if err != nil {
		return false
	}
	isTimerSet := false
	parkOnFile(os.NewFile(uintptr(descriptor), "timerfd"), func() bool {
		if isTimerSet {
			delay = runBatch()
		}
		if isTimerSet = delay != 0; isTimerSet {
			setTimerFD(descriptor, delay)
		}
		return !isTimerSet
	})
	return true
}
