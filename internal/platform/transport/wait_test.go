package transport

import (
	"runtime"
	"testing"
	"time"
)

func TestOnlyBusyLoopWithEnoughProcsHoldsThread(t *testing.T) {
	for name, test := range map[string]struct {
		mode          WaitMode
		batchInterval time.Duration
		procCount     int
		expected      bool
	}{
		"busy":    {WaitPoll, 500 * time.Microsecond, 4, true},
		"idle":    {WaitPoll, 5 * time.Millisecond, 4, false},
		"few Ps":  {WaitPoll, 500 * time.Microsecond, 3, false},
		"parking": {WaitPark, 500 * time.Microsecond, 4, false},
	} {
		var w waiter
		w.mode.Store(int32(test.mode))
		countProcs := func() int { return test.procCount }
		for now := time.Duration(0); now < time.Second; now += test.batchInterval {
			w.recordBatch(now, countProcs)
		}
		if actual := w.holdsThread.Load(); actual != test.expected {
			t.Errorf("%s: holdsThread is %t, expected %t", name, actual, test.expected)
		}
		if w.recordBatch(time.Minute, countProcs) {
			t.Errorf("%s: holdsThread is set after a minute without a batch", name)
		}
	}
}

func TestDisplacementSuspendsPolling(t *testing.T) {
	var w waiter
	if w.mode.Store(int32(WaitPark)); w.mayPoll(time.Minute) {
		t.Fatal("WaitPark polls")
	}
	w.mode.Store(int32(WaitPoll))
	now := time.Minute
	if w.recordYield(now-time.Microsecond, now) || !w.recordYield(now-minDisplacement, now) || !w.mayPoll(now) {
		t.Fatal("expected one short displacement to end only the current poll")
	}
	if w.recordYield(now-3*time.Millisecond, now); w.mayPoll(now + 100*time.Millisecond) {
		t.Fatal("polling resumed within 100 ms of losing a time slice")
	}
	if w.recordYield(now, 2*now); !w.mayPoll(2*now + maxSuspension) {
		t.Fatalf("a pause of the process suspended polling for more than %v", maxSuspension)
	}
}

func TestLoopAlternatesBetweenThreadAndParking(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(minThreadProcCount))
	loop := startLoop(t, nil, DefaultLimits())
	loop.SetWaitMode(WaitPoll)
	for range 2 {
		for !loop.poller.waiter.holdsThread.Load() {
			loop.PostAndWait(func() {})
		}
		runtime.GC()
		done := make(chan struct{})
		loop.PostAndRun(func() { loop.NewTimer(func() { close(done) }).Reset(time.Millisecond) })
		receiveValue(t, done)
		for loop.poller.waiter.holdsThread.Load() {
			time.Sleep(activityInterval)
		}
		loop.PostAndWait(func() {})
	}
}
