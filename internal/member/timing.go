package member

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/histogram"
)

const (
	// maxIndexMarks bounds an indexTimer. At the limit, further entries share the newest mark.
	maxIndexMarks = 256
	// A follower's median is over recentSampleCount acknowledgments, of which none may be older than maxSampleAge.
	recentSampleCount = 15
	sampleInterval    = 50 * time.Millisecond
	maxSampleAge      = time.Minute
)

// indexMark records when the entries up to index entered a stage.
type indexMark struct {
	index     uint64
	startTime time.Duration
}

// indexTimer times a stage that entries enter and leave in log order. Entries that enter together give one sample.
type indexTimer struct {
	marks []indexMark // oldest first
	// EndIndex is the highest index that has entered or left.
	lastIndex uint64
}

func (t *indexTimer) startEntries(index uint64, now time.Duration) {
	if index <= t.lastIndex {
		return
	}
	t.lastIndex = index
	if len(t.marks) == maxIndexMarks {
		t.marks[maxIndexMarks-1].index = index
	} else {
		t.marks = append(t.marks, indexMark{index, now})
	}
}

// finishEntries adds the durations of the entries up to index to durations, and reports whether there were any.
func (t *indexTimer) finishEntries(index uint64, now time.Duration, durations *histogram.Histogram) bool {
	count := 0
	for ; count < len(t.marks) && t.marks[count].index <= index; count++ {
		durations.Observe(now - t.marks[count].startTime)
	}
	t.marks, t.lastIndex = slices.Delete(t.marks, 0, count), max(t.lastIndex, index)
	return count > 0
}

// measureOldestAge returns zero if no entry is in the stage.
func (t *indexTimer) measureOldestAge(now time.Duration) time.Duration {
	if len(t.marks) == 0 {
		return 0
	}
	return now - t.marks[0].startTime
}

// followerTimer times entries, on the leader, from their proposal to one follower's acknowledgment.
type followerTimer struct {
	indexTimer
	durations histogram.Histogram
	// recent and recentTimes are rings, whose oldest element is at sampleCount modulo their length.
	recent, recentTimes [recentSampleCount]time.Duration
	sampleCount         int
	nextSampleTime      time.Duration
}

// recordResponse takes a MsgAppResp of the current term.
func (t *followerTimer) recordResponse(response *raftpb.Message, now time.Duration) {
	latency := t.measureOldestAge(now)
	if !response.GetReject() && t.finishEntries(response.GetIndex(), now, &t.durations) && now >= t.nextSampleTime {
		index := t.sampleCount % recentSampleCount
		t.recent[index], t.recentTimes[index] = latency, now
		t.sampleCount, t.nextSampleTime = t.sampleCount+1, now+sampleInterval
	}
}

// computeMedian returns zero without enough recent samples.
func (t *followerTimer) computeMedian(now time.Duration) time.Duration {
	if t.sampleCount < recentSampleCount || now-t.recentTimes[t.sampleCount%recentSampleCount] > maxSampleAge {
		return 0
	}
	sorted := t.recent
	slices.Sort(sorted[:])
	return sorted[recentSampleCount/2]
}

// stageTimers holds the measurements in progress of one Raft instance.
type stageTimers struct {
	// queueStartTime is zero unless a batch has arrived since the proposer's queue was last empty.
	queueStartTime     time.Duration
	replication, apply indexTimer
	// leaderTerm is the term to which replication and every followerTimer belong.
	leaderTerm uint64
}

// recordArrival takes the time at which a batch in the proposer's queue reached the member.
func (t *stageTimers) recordArrival(arrivalTime time.Duration) {
	if t.queueStartTime == 0 || arrivalTime < t.queueStartTime {
		t.queueStartTime = arrivalTime
	}
}

// timeStages is called in each flush, after the proposals. A flush follows every event that ends a stage.
func (c *consensus) timeStages(now time.Duration) {
	t, durations, commitIndex := &c.stageTimers, &c.replica.env.Counters.StageDurations, c.hardState.GetCommit()
	if len(c.proposer.queue) > 0 {
		t.recordArrival(now)
	} else if t.queueStartTime != 0 {
		durations.Queue.Observe(now - t.queueStartTime)
		t.queueStartTime = 0
	}
	t.apply.finishEntries(c.replica.applied.Snapshot.Index, now, &durations.Apply)
	t.apply.startEntries(commitIndex, now)
	if !c.isLeader() {
		return
	}
	isNewTerm, lastIndex := t.leaderTerm != c.hardState.GetTerm(), c.applies.Unapplied.GetLastIndex()
	if isNewTerm {
		t.leaderTerm, t.replication = c.hardState.GetTerm(), indexTimer{}
	}
	if lastIndex > t.replication.lastIndex {
		for _, peer := range c.replica.network.Peers {
			timer := &c.remotes[peer].timer
			if isNewTerm {
				*timer = followerTimer{durations: timer.durations}
			}
			timer.startEntries(lastIndex, now)
		}
	}
	t.replication.startEntries(lastIndex, now)
	t.replication.finishEntries(commitIndex, now, &durations.Replication)
}
