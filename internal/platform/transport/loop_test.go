package transport

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"holloway.example/rootcast/internal/platform/event"
)

func TestDeferredCallbacksFollowEveryEvent(t *testing.T) {
	loop := startLoop(t, nil, DefaultLimits())
	const goroutineCount, eventCount = 8, 2000
	var nextIndexes [goroutineCount]int
	var goroutines, deferred sync.WaitGroup
	deferred.Add(goroutineCount * eventCount)
	for goroutine := range goroutineCount {
		goroutines.Go(func() {
			for index := range eventCount {
				callback := func() {
					if nextIndexes[goroutine] != index {
						t.Errorf("callback %d ran at position %d", index, nextIndexes[goroutine])
					}
					nextIndexes[goroutine]++
					loop.Defer(func() { loop.Defer(deferred.Done) })
				}
				if goroutine%2 == 0 {
					loop.Post(callback)
				} else {
					loop.PostAndWait(callback)
				}
			}
		})
	}
	goroutines.Wait()
	deferred.Wait()
}

func TestTimerIgnoresEarlierExpiry(t *testing.T) {
	loop := startLoop(t, nil, DefaultLimits())
	expired := make(chan string, 3)
	loop.PostAndWait(func() {
		stopped := loop.NewTimer(func() { expired <- "stopped" })
		postponed := loop.NewTimer(func() { expired <- "postponed" })
		stopped.Reset(0)
		postponed.Reset(0)
		time.Sleep(time.Millisecond) // both expire during this callback
		stopped.Stop()
		postponed.Reset(time.Hour)
		loop.NewTimer(func() { expired <- "last" }).Reset(20 * time.Millisecond)
	})
	if name := receiveValue(t, expired); name != "last" {
		t.Fatalf("timer %q expired", name)
	}
}

func TestWorkerKeepsOrderAndCloseWaitsForIt(t *testing.T) {
	loop := startLoop(t, nil, DefaultLimits())
	var worked []int
	done := make(chan int, 3)
	loop.PostAndWait(func() {
		worker := loop.NewWorker()
		for index := range 2 {
			worker.Do(func() { worked = append(worked, index) }, func() { done <- index })
		}
		worker.Do(func() { <-loop.lifetime.Done(); worked = append(worked, 2) }, func() { done <- 2 })
	})
	if first, second := receiveValue(t, done), receiveValue(t, done); first != 0 || second != 1 {
		t.Fatalf("done callbacks ran in order %d, %d", first, second)
	}
	loop.Close()
	if !slices.Equal(worked, []int{0, 1, 2}) || len(done) != 0 {
		t.Fatalf("work order is %v, and %d callbacks ran after Close", worked, len(done))
	}
}

func TestWorkerCompletionsExcludeOtherCallbacks(t *testing.T) {
	loop := startLoop(t, nil, DefaultLimits())
	const workerCount, taskCount = 4, 500
	var callbackCount int // unsynchronized, so that the race detector reports overlapping batches
	var finished sync.WaitGroup
	finished.Add(workerCount)
	var runTask func(worker event.Worker, remainingCount int)
	runTask = func(worker event.Worker, remainingCount int) {
		callbackCount++
		if remainingCount == 0 {
			loop.Defer(finished.Done)
			return
		}
		worker.Do(func() {}, func() { runTask(worker, remainingCount-1) })
	}
	for range workerCount {
		loop.Post(func() { runTask(loop.NewWorker(), taskCount-1) })
	}
	for range taskCount {
		loop.PostAndWait(func() { callbackCount++ })
	}
	finished.Wait()
	if expected := (workerCount + 1) * taskCount; callbackCount != expected {
		t.Fatalf("callbackCount is %d, expected %d", callbackCount, expected)
	}
}

func TestClockCountsSuspensionAndIgnoresWallClockSteps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bootTime := time.Minute
		clock := newBootClock(func() time.Duration { return bootTime })
		if now := clock.convertTime(0, -time.Hour); now != time.Minute {
			t.Fatalf("time after a wall clock step is %v", now)
		}
		bootTime += time.Hour
		if now := clock.convertTime(0, 0); now != bootTime {
			t.Fatalf("time after a suspension is %v, expected %v", now, bootTime)
		}
	})
}

func TestDelayParsing(t *testing.T) {
	for _, text := range []string{"0s", "200ms", "200ms+50ms"} {
		var delay Delay
		if err := delay.Set(text); err != nil || delay.String() != text {
			t.Errorf("Set(%q) gave %v, %v", text, delay, err)
		}
	}
	for _, text := range []string{"", "200", "-1s", "1s+", "1s+-1s", "2h", "1s+1s+1s"} {
		if err := new(Delay).Set(text); err == nil {
			t.Errorf("Set(%q) succeeded", text)
		}
	}
}

func TestDelayedHandlerKeepsOrderAndStops(t *testing.T) {
	loop := startLoop(t, nil, DefaultLimits())
	delay := Delay{Base: 20 * time.Millisecond, Jitter: 20 * time.Millisecond}
	random := rand.New(rand.NewPCG(1, 2))
	received, dropped := newRecorder(), newRecorder()
	start := loop.Now()
	loop.PostAndWait(func() {
		stopped := NewDelayedHandler(loop, Delay{Base: 1}, random, dropped)
		stopped.HandleFrame([]byte("dropped"))
		stopped.Stop()
		handler := NewDelayedHandler(loop, delay, random, received)
		var frame []byte
		for index := range 1000 {
			frame = fmt.Append(frame[:0], index)
			handler.HandleFrame(frame)
		}
		handler.HandleClose(ErrInputStalled)
	})
	for index := range 1000 {
		if frame := receiveValue(t, received.frames); string(frame) != fmt.Sprint(index) || loop.Now()-start < delay.Base {
			t.Fatalf("frame %d is %q, after %v", index, frame, loop.Now()-start)
		}
	}
	if err := receiveValue(t, received.errors); err == nil || len(dropped.frames) > 0 {
		t.Fatalf("close error is %v, and a stopped handler delivered %d frames", err, len(dropped.frames))
	}
}
