// Package bootclock has deadlines that count a suspension of the machine, as the store's leases do.
// Go's monotonic time and timers omit it.
package bootclock

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// checkInterval bounds how late a Timer fires after the machine has resumed.
	checkInterval = 250 * time.Millisecond
	// minSuspension is the least change between the two clocks that resets the timers.
	minSuspension = 10 * time.Millisecond
)

// Time is a reading of CLOCK_BOOTTIME, which all processes of a machine share.
type Time time.Duration

var simulatedSuspension atomic.Int64

// SimulateSuspension advances this process's clock by duration. It is for tests.
func SimulateSuspension(duration time.Duration) { simulatedSuspension.Add(int64(duration)) }

// Now returns the current time.
func Now() Time {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &now); err != nil {
		panic(fmt.Errorf("read CLOCK_BOOTTIME, which every supported kernel has: %w", err))
	}
	return Time(now.Nano() + simulatedSuspension.Load())
}

// Add returns t+duration.
func (t Time) Add(duration time.Duration) Time { return t + Time(duration) }

// Until returns the duration until t.
func Until(t Time) time.Duration { return time.Duration(t - Now()) }

// Origin is a reading of both clocks.
type Origin struct {
	boot      Time
	monotonic time.Time
}

// ReadOrigin returns the current Origin.
func ReadOrigin() Origin { return Origin{Now(), time.Now()} }

// Convert converts a result of time.Now that followed ReadOrigin. A suspension between them makes it too early, and never too late.
func (o Origin) Convert(t time.Time) Time { return o.boot.Add(t.Sub(o.monotonic)) }

// Timer is a time.Timer that is reset after a suspension.
type Timer struct {
	deadline Time
	timer    *time.Timer
}

// pending holds the timers that have neither fired nor been stopped. checkSuspension is scheduled while timers is not nil.
var pending struct {
	sync.Mutex
	timers map[*Timer]struct{}
	// origin precedes the last reset of each timer.
	origin Origin
}

// AfterFunc calls function in its own goroutine at deadline.
func AfterFunc(deadline Time, function func()) *Timer {
	pending.Lock()
	defer pending.Unlock()
	if pending.timers == nil {
		pending.timers, pending.origin = map[*Timer]struct{}{}, ReadOrigin()
		time.AfterFunc(checkInterval, checkSuspension)
	}
	t := &Timer{deadline: deadline}
	t.timer = time.AfterFunc(Until(deadline), func() {
		t.Stop()
		function()
	})
	pending.timers[t] = struct{}{}
	return t
}

// Stop prevents the call of the timer's function, unless that has started.
func (t *Timer) Stop() {
	pending.Lock()
	defer pending.Unlock()
	t.timer.Stop()
	delete(pending.timers, t)
}

func checkSuspension() {
	pending.Lock()
	defer pending.Unlock()
	if len(pending.timers) == 0 {
		pending.timers = nil
		return
	}
	time.AfterFunc(checkInterval, checkSuspension)
	if -Until(pending.origin.Convert(time.Now())) < minSuspension {
		return
	}
	pending.origin = ReadOrigin()
	for t := range pending.timers {
		if t.timer.Stop() {
			t.timer.Reset(Until(t.deadline))
		}
	}
}

// WithDeadline returns a context that ends at deadline. After a suspension, its error is context.Canceled.
func WithDeadline(parent context.Context, deadline Time) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(parent, Until(deadline))
	// Without a suspension, the context's own deadline comes first.
	timer := AfterFunc(deadline.Add(minSuspension), cancel)
	return ctx, func() {
		timer.Stop()
		cancel()
	}
}
