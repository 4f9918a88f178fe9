package flow

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const (
	mergedCommitBytes, totalMinLimitBytes = 28 << 10, 768 << 10
	// mergedCommitDuration is that of a leader that takes about 50 MB/s.
	mergedCommitDuration = 560 * time.Microsecond
	burstTimeStep        = 100 * time.Microsecond
)

// burstLeader serves the merged commits of several brokers in order of arrival.
type burstLeader struct {
	now, busyEndTime time.Duration
	// actions holds what is due at each multiple of burstTimeStep.
	actions     map[time.Duration][]func()
	drawLatency func() time.Duration
	// queueTimes has the wait of each commit at the leader.
	queueTimes []time.Duration
}

func (l *burstLeader) schedule(delay time.Duration, action func()) {
	dueTime := (l.now + delay + burstTimeStep).Truncate(burstTimeStep)
	l.actions[dueTime] = append(l.actions[dueTime], action)
}

func (l *burstLeader) sendCommit(window *BurstWindow) {
	startTime, queueTime := l.now, max(l.busyEndTime-l.now, 0)
	l.busyEndTime, l.queueTimes = l.now+queueTime+mergedCommitDuration, append(l.queueTimes, queueTime)
	window.StartRequest(mergedCommitBytes, startTime)
	l.schedule(l.busyEndTime-l.now+l.drawLatency(), func() {
		window.ObserveLatency(l.now-startTime, l.now)
		if spacing := window.FinishRequest(mergedCommitBytes, startTime, l.now, nil); spacing > 0 {
			l.schedule(spacing, window.EndSpacing)
		}
	})
}

// runBurst gives commitCount commits to senderCount of brokerCount brokers at once, after a period of ordinary commits.
func runBurst(brokerCount, senderCount, commitCount int, drawLatency func() time.Duration) (duration, queueTimeP90 time.Duration) {
	const startTime = time.Minute
	l := &burstLeader{now: startTime, actions: map[time.Duration][]func(){}, drawLatency: drawLatency}
	for range senderCount {
		window := &BurstWindow{MinLimitBytes: totalMinLimitBytes / brokerCount}
		for now := time.Duration(0); now < startTime; now += burstSampleInterval {
			window.ObserveLatency(drawLatency(), now)
		}
		for range commitCount / senderCount {
			if window.IsFull() {
				window.Queue.Push(0, nil, 1, func() { l.sendCommit(window) })
			} else {
				l.sendCommit(window)
			}
		}
	}
	for ; len(l.actions) > 0; l.now += burstTimeStep {
		for _, action := range l.actions[l.now] {
			action()
		}
		delete(l.actions, l.now)
	}
	slices.Sort(l.queueTimes)
	return l.now - startTime, l.queueTimes[len(l.queueTimes)*9/10]
}

func TestBurstWindowsBoundTheLeadersQueueNearFullThroughput(t *testing.T) {
	const commitCount, rampRoundTripCount = 5500, 20
	// One commit of each of 110 brokers would queue for 60 ms.
	const maxQueueTime = 40 * time.Millisecond
	for name, test := range map[string]struct {
		senderCount          int
		leastLatency, jitter time.Duration
	}{
		"many brokers":    {110, 2 * time.Millisecond, 1},
		"one broker":      {1, 2 * time.Millisecond, 1},
		"long round trip": {10, 50 * time.Millisecond, 1},
		"jitter":          {110, 3 * time.Millisecond, 30 * time.Millisecond},
	} {
		random := rand.New(rand.NewPCG(1, 1))
		duration, queueTime := runBurst(110, test.senderCount, commitCount, func() time.Duration {
			return test.leastLatency + time.Duration(random.Int64N(int64(test.jitter)))
		})
		if maxDuration := commitCount*mergedCommitDuration*11/10 + rampRoundTripCount*test.leastLatency; duration > maxDuration || queueTime > maxQueueTime {
			t.Errorf("%s: the burst took %v and queued %v at the leader, expected at most %v and %v", name, duration, queueTime, maxDuration, maxQueueTime)
		}
	}
}

func TestBurstWindowKeepsALeastRateWhenLatencyRises(t *testing.T) {
	const brokerCount, commitCount = 110, 1100
	sampleCount := 0
	duration, _ := runBurst(brokerCount, 1, commitCount/brokerCount, func() time.Duration {
		if sampleCount++; sampleCount <= int(time.Minute/burstSampleInterval) {
			return time.Millisecond
		}
		return 100 * time.Millisecond
	})
	if maxDuration := commitCount * mergedCommitBytes * maxSpacedRoundTrip / totalMinLimitBytes * 11 / 10; duration > maxDuration {
		t.Errorf("the burst took %v, expected at most %v", duration, maxDuration)
	}
}
