package flow

import (
	"testing"
	"time"
)

// A member answers in batches, and takes longer for a larger one. Each reply makes its caller commit again.
func TestLeafWindowStopsQueuingSustainedLoad(t *testing.T) {
	const callerCount = 256
	policy := WindowPolicy{MinLimit: 24, Interval: 100 * time.Millisecond, CountsBursts: true}
	var window Window
	window.SetPolicy(policy)
	var now time.Duration
	queuedCount := 0
	send := func() { window.inFlight++ }
	submit := func(count int) {
		for range count {
			if window.IsFull() {
				queuedCount++
				window.Queue.Push(0, nil, 1, send)
			} else {
				send()
			}
		}
	}
	runUntil := func(end time.Duration) {
		for now < end {
			start, batchSize := now, window.inFlight
			now += time.Millisecond + time.Duration(batchSize)*40*time.Microsecond
			for range batchSize {
				window.FinishRequest(1, start, now, nil)
			}
			submit(batchSize)
		}
	}
	submit(callerCount)
	if runUntil(policy.Interval / 2); window.inFlight > callerCount/2 {
		t.Fatalf("%d commits of a burst of %d are in flight, expected at most half", window.inFlight, callerCount)
	}
	runUntil(time.Second)
	queuedCount = 0
	if runUntil(2 * time.Second); queuedCount > 0 {
		t.Errorf("%d commits were queued after a second of constant load, with a limit of %d", queuedCount, window.limit)
	}
}

func TestWindowFollowsLongerRoundTripBehindLastingQueue(t *testing.T) {
	const requestsPerMillisecond = 4
	var window Window
	window.SetPolicy(WindowPolicy{MinLimit: 32, Interval: 5 * time.Second})
	now := time.Hour
	window.StartRequest(1)
	window.FinishRequest(1, now-time.Millisecond, now, nil)
	startTimesByFinish := map[time.Duration][]time.Duration{}
	sentCount := 0
	send := func() {
		sentCount++
		window.StartRequest(1)
		finishTime := now + time.Duration(25+sentCount%11)*time.Millisecond
		startTimesByFinish[finishTime] = append(startTimesByFinish[finishTime], now)
	}
	for ; now < time.Hour+5*time.Second; now += time.Millisecond {
		for _, startTime := range startTimesByFinish[now] {
			window.FinishRequest(1, startTime, now, nil)
		}
		for range requestsPerMillisecond {
			if window.IsFull() {
				window.Queue.Push(0, nil, 1, send)
			} else {
				send()
			}
		}
	}
	if queuedCount := 5000*requestsPerMillisecond - sentCount; queuedCount > 30*requestsPerMillisecond {
		t.Errorf("%d requests are queued behind a limit of %d, expected at most those of one round trip", queuedCount, window.limit)
	}
}
