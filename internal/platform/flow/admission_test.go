package flow

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const (
	mergedCommitBytes = 28 << 10
	// mergedCommitDuration is that of a leader that takes about 50 MB/s.
	mergedCommitDuration = 560 * time.Microsecond
	burstTimeStep        = 100 * time.Microsecond
)

// burstPath describes the delays of a merged commit.
type burstPath struct {
	senderCount int
	// A broker's round trip takes roundTrip plus up to jitter. Replication takes replicationTime.
	roundTrip, jitter, replicationTime time.Duration
	// The members stall for stallTime in every 100 ms.
	stallTime time.Duration
	// Replication takes up to replicationJitter more, which changes every 30 ms.
	replicationJitter time.Duration
}

// burstLeader executes the merged commits that its queue admits.
type burstLeader struct {
	burstPath
	queue            AdmissionQueue
	random           *rand.Rand
	now, busyEndTime time.Duration
	// actions holds what is due at each multiple of burstTimeStep.
	actions map[time.Duration][]func()
	// backlogs has, for each commit, the work of the admitted ones before it.
	backlogs                   []time.Duration
	waitingCount, maxWaitCount int
}

func (l *burstLeader) schedule(delay time.Duration, action func()) {
	dueTime := (l.now + delay + burstTimeStep).Truncate(burstTimeStep)
	l.actions[dueTime] = append(l.actions[dueTime], action)
}

func (l *burstLeader) drawHopDelay() time.Duration {
	return (l.roundTrip + time.Duration(l.random.Int64N(int64(l.jitter)+1))) / 2
}

func (l *burstLeader) sendCommit(window *BurstWindow, rank int) {
	window.StartRequest(mergedCommitBytes)
	execute := func(admission Admission) {
		const stallInterval = 100 * time.Millisecond
		l.waitingCount--
		jitter := rand.New(rand.NewPCG(uint64(l.now/(30*time.Millisecond)), 1)).Int64N(int64(l.replicationJitter) + 1)
		commitTime := l.now + l.replicationTime + time.Duration(jitter)
		l.backlogs = append(l.backlogs, max(l.busyEndTime-commitTime, 0))
		l.busyEndTime = max(l.busyEndTime, commitTime)
		l.busyEndTime += max(l.stallTime-l.busyEndTime%stallInterval, 0) + mergedCommitDuration
		l.schedule(l.busyEndTime-l.now, func() {
			l.queue.Finish(admission, true, l.now)
			l.schedule(l.drawHopDelay(), func() { window.FinishRequest(mergedCommitBytes, admission.WaitedBytes, true) })
		})
	}
	l.schedule(l.drawHopDelay(), func() {
		l.waitingCount++
		if l.maxWaitCount = max(l.maxWaitCount, l.waitingCount); l.queue.IsFull() {
			l.queue.Push(MergedCommit{HighestKey: fmt.Sprint(rank), ByteCount: mergedCommitBytes}, execute)
		} else {
			execute(l.queue.Admit(mergedCommitBytes, l.now))
		}
	})
}

// runBurst gives commitCount commits to the senders at once, in turn.
func runBurst(path burstPath, commitCount int) *burstLeader {
	l := &burstLeader{burstPath: path, random: rand.New(rand.NewPCG(1, 1)), actions: map[time.Duration][]func(){}}
	windows := make([]BurstWindow, path.senderCount)
	for rank := range commitCount {
		window := &windows[rank%len(windows)]
		if window.MinLimitBytes = 1; window.IsFull() {
			window.Queue.Push(MergedCommit{}, func() { l.sendCommit(window, rank) })
		} else {
			l.sendCommit(window, rank)
		}
	}
	for ; len(l.actions) > 0; l.now += burstTimeStep {
		for _, action := range l.actions[l.now] {
			action()
		}
		delete(l.actions, l.now)
	}
	return l
}

func TestAdmissionBoundsBothQueuesNearFullThroughput(t *testing.T) {
	const commitCount, rampRoundTripCount, millisecond = 5500, 12, time.Millisecond
	for name, path := range map[string]burstPath{
		"many brokers":    {senderCount: 110, roundTrip: 2 * millisecond, replicationTime: 2 * millisecond},
		"one broker":      {senderCount: 1, roundTrip: 2 * millisecond, replicationTime: 2 * millisecond},
		"distant brokers": {senderCount: 10, roundTrip: 50 * millisecond, replicationTime: 2 * millisecond},
		"distant members": {senderCount: 10, roundTrip: 2 * millisecond, replicationTime: 30 * millisecond},
		"slow brokers":    {senderCount: 110, roundTrip: 3 * millisecond, jitter: 100 * millisecond, replicationTime: 2 * millisecond},
		"member stalls":   {senderCount: 110, roundTrip: 2 * millisecond, replicationTime: 2 * millisecond, stallTime: 40 * millisecond},
	} {
		l := runBurst(path, commitCount)
		workTime := commitCount * mergedCommitDuration * 100 / ((100*millisecond - path.stallTime) / millisecond)
		maxDuration := workTime*21/20 + rampRoundTripCount*(path.roundTrip+path.replicationTime) + path.jitter
		slices.Sort(l.backlogs)
		backlog, maxBacklog := l.backlogs[commitCount/2], burstQueueTime+lastingQueueTime
		if path.stallTime > 0 {
			maxBacklog = burstQueueTime + jitterQueueTime
		}
		if len(l.backlogs) != commitCount || l.now > maxDuration || backlog > maxBacklog {
			t.Errorf("%s: %d commits took %v with a median backlog of %v, expected %d in %v with at most %v", name, len(l.backlogs), l.now, backlog, commitCount, maxDuration, maxBacklog)
		}
		if waitingBytes := l.maxWaitCount * mergedCommitBytes; waitingBytes > 4*targetWaitedBytes {
			t.Errorf("%s: %d bytes waited at the leader, expected at most %d", name, waitingBytes, 4*targetWaitedBytes)
		}
	}
}

func TestAdmissionLimitGrowsUnderLastingJitter(t *testing.T) {
	const commitCount = 5500
	for jitter, minBusyPercent := range map[time.Duration]time.Duration{20 * time.Millisecond: 80, 60 * time.Millisecond: 50, 100 * time.Millisecond: 33} {
		l := runBurst(burstPath{senderCount: 110, roundTrip: 2 * time.Millisecond, replicationTime: 2 * time.Millisecond, replicationJitter: jitter}, commitCount)
		slices.Sort(l.backlogs)
		backlog, maxBacklog, maxDuration := l.backlogs[commitCount/2], burstQueueTime+lastingQueueTime, commitCount*mergedCommitDuration*100/minBusyPercent
		if l.now > maxDuration || backlog > maxBacklog {
			t.Errorf("with a jitter of %v the burst took %v with a median backlog of %v, expected at most %v and %v", jitter, l.now, backlog, maxDuration, maxBacklog)
		}
	}
}

// serialQueue admits one commit at a time.
type serialQueue struct {
	AdmissionQueue
	open Admission
	// lastKey is the HighestKey of open.
	lastKey string
}

func newSerialQueue() *serialQueue {
	q := &serialQueue{AdmissionQueue: AdmissionQueue{MinLimitBytes: 1}}
	q.open = q.Admit(mergedCommitBytes, 0)
	return q
}

func (q *serialQueue) pushCommit(barrier, key string) {
	q.Push(MergedCommit{Barrier: []byte(barrier), HighestKey: key, ByteCount: mergedCommitBytes}, func(admission Admission) { q.open, q.lastKey = admission, key })
}

func (q *serialQueue) admitNextKey() string {
	q.Finish(q.open, false, 0)
	return q.lastKey
}

func TestBarriersTakeTurnsAndEachLeavesInOrderOfRank(t *testing.T) {
	q := newSerialQueue()
	for _, key := range []string{"a/100/x", "a/9/x", "a/20/x", "a/10/x"} {
		q.pushCommit("a/start", key)
	}
	q.pushCommit("b/start", "b/12345/x")
	for index, expected := range []string{"a/9/x", "b/12345/x", "a/10/x", "a/20/x", "a/100/x"} {
		if key := q.admitNextKey(); key != expected || q.open.WaitedBytes != index*mergedCommitBytes {
			t.Errorf("commit %d has key %q and WaitedBytes %d, expected %q and %d", index, key, q.open.WaitedBytes, expected, index*mergedCommitBytes)
		}
	}
}

func TestLowerKeysOvertakeACommitOnlyUpToTheBound(t *testing.T) {
	q := newSerialQueue()
	q.pushCommit("start", "9")
	for range maxOvertakingBytes/mergedCommitBytes + 1 {
		if q.pushCommit("start", "1"); q.admitNextKey() != "1" {
			t.Fatalf("the highest key left after %d bytes, expected at least %d", q.open.WaitedBytes, maxOvertakingBytes)
		}
	}
	if q.pushCommit("start", "1"); q.admitNextKey() != "9" {
		t.Errorf("the highest key still waits after %d bytes", maxOvertakingBytes)
	}
}
