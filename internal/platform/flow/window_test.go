package flow

import (
	"testing"
	"time"
)

// batchingMember answers all commits in flight together, and takes longer for more of them.
type batchingMember struct {
	window               Window
	now, baseLatency     time.Duration
	sentCount, doneCount int
}

const commitDuration = 40 * time.Microsecond

func newBatchingMember() *batchingMember {
	m := &batchingMember{now: time.Hour, baseLatency: time.Millisecond}
	m.window.SetMinLimit(24)
	return m
}

func (m *batchingMember) submitCommits(count int) {
	send := func() { m.window.StartRequest(1) }
	for range count {
		if m.sentCount++; m.window.IsFull() {
			m.window.Queue.Push(0, nil, 1, send)
		} else {
			send()
		}
	}
}

func (m *batchingMember) answerBatch() (latency time.Duration) {
	start, batchSize := m.now, m.window.inFlight
	m.now += m.baseLatency + time.Duration(batchSize)*commitDuration
	m.doneCount += batchSize
	for range batchSize {
		m.window.FinishRequest(1, start, m.now, nil)
	}
	return m.now - start
}

func TestWindowBoundsLatencyOfBurstNearFullThroughput(t *testing.T) {
	const commitCount = 40_000
	m := newBatchingMember()
	m.submitCommits(1)
	usualLatency := m.answerBatch()
	start := m.now
	for m.submitCommits(commitCount); m.doneCount < m.sentCount; {
		if latency, limit := m.answerBatch(), 2*usualLatency+burstDelay; latency > limit {
			t.Fatalf("the latency is %v after %v of the burst, expected at most %v", latency, m.now-start, limit)
		}
	}
	if duration, limit := m.now-start, commitCount*commitDuration*6/5; duration > limit {
		t.Errorf("the burst took %v, expected at most %v", duration, limit)
	}
}

// Each reply makes its caller commit again.
func TestWindowStopsQueuingSustainedLoad(t *testing.T) {
	const callerCount = 256
	m := newBatchingMember()
	for start := m.now; m.now < start+2*maxBurstDuration; m.answerBatch() {
		m.submitCommits(callerCount - (m.sentCount - m.doneCount))
		if elapsed := m.now - start; elapsed < 10*time.Millisecond && m.window.inFlight > callerCount/2 {
			t.Fatalf("%d commits of a burst of %d are in flight, expected at most half", m.window.inFlight, callerCount)
		} else if elapsed > maxBurstDuration+time.Second && !m.window.Queue.IsEmpty() {
			t.Fatalf("commits are queued after %v of constant load, with a limit of %.0f", elapsed, m.window.limit)
		}
	}
}

func TestWindowBoundsLatencyOfGradualBurst(t *testing.T) {
	const rampDuration = 500 * time.Millisecond
	m := newBatchingMember()
	m.submitCommits(1)
	usualLatency := m.answerBatch()
	// The rate of arrivals rises to twice the member's.
	for start := m.now; m.now < start+2*rampDuration; {
		elapsed := min(m.now-start, rampDuration).Seconds()
		m.submitCommits(max(int(elapsed*elapsed/rampDuration.Seconds()/commitDuration.Seconds())-m.sentCount, 1))
		if latency, limit := m.answerBatch(), 3*usualLatency+burstDelay; latency > limit {
			t.Fatalf("the latency is %v after %v of the burst, expected at most %v", latency, m.now-start, limit)
		}
	}
}

func TestWindowKeepsRateOfRecentLoadWhenLatencyRises(t *testing.T) {
	const commitInterval = 200 * time.Microsecond
	m := newBatchingMember()
	start := m.now
	runUntil := func(end time.Duration) {
		for m.now < start+end {
			m.submitCommits(int((m.now-start)/commitInterval) - m.sentCount)
			m.answerBatch()
		}
	}
	runUntil(time.Second)
	m.baseLatency = 50 * time.Millisecond
	runUntil(2 * time.Second)
	if openCount := m.sentCount - m.doneCount; openCount > 0 {
		t.Errorf("%d commits are queued behind a limit of %.0f, expected none", openCount, m.window.limit)
	}
}

func TestWindowFollowsLongerRoundTripBehindLastingQueue(t *testing.T) {
	const requestsPerMillisecond = 4
	var window Window
	window.SetMinLimit(32)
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
		t.Errorf("%d requests are queued behind a limit of %.0f, expected at most those of one round trip", queuedCount, window.limit)
	}
}

// The load itself raises the latency, as it does on a machine that is short of cores. The member could take 1.4 times the rate.
func TestWindowServesConstantLoadThatRaisesLatency(t *testing.T) {
	const commitInterval = commitDuration * 7 / 5
	for _, loadedLatency := range []time.Duration{4 * time.Millisecond, 6 * time.Millisecond, 10 * time.Millisecond} {
		m := newBatchingMember()
		m.submitCommits(1)
		m.answerBatch()
		m.baseLatency = loadedLatency
		maxQueuedCount := 0
		for start := m.now; m.now < start+20*time.Second; m.answerBatch() {
			if m.now > start+7*time.Second {
				maxQueuedCount = max(maxQueuedCount, m.window.Queue.totalCost)
			}
			m.submitCommits(int((m.now-start)/commitInterval) - m.sentCount)
		}
		if maxQueuedCount > 0 {
			t.Errorf("up to %d commits were queued after 7 s with a base latency of %v, expected none", maxQueuedCount, loadedLatency)
		}
	}
}

func TestWindowBoundsLatencyOfOverloadAndOfNextBurst(t *testing.T) {
	const commitInterval = commitDuration / 2
	m := newBatchingMember()
	m.submitCommits(1)
	usualLatency := m.answerBatch()
	for start := m.now; m.now < start+3*time.Second || m.doneCount < m.sentCount; {
		m.submitCommits(int(min(m.now-start, 3*time.Second)/commitInterval) - m.sentCount)
		if latency, limit := m.answerBatch(), 3*usualLatency+maxAllowedFactor*lastingDelayFactor*burstDelay; latency > limit {
			t.Fatalf("the latency is %v after %v of the overload, expected at most %v", latency, m.now-start, limit)
		}
	}
	for start := m.now; m.now < start+3*time.Second; m.now += time.Millisecond {
		m.submitCommits(2)
		m.answerBatch()
	}
	for m.submitCommits(40_000); m.doneCount < m.sentCount; {
		if latency, limit := m.answerBatch(), 3*usualLatency+burstDelay; latency > limit {
			t.Fatalf("the latency is %v in the burst, expected at most %v", latency, limit)
		}
	}
}
