//go:build !race

package loadsim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
)

// Each test here has a trigger after which controllers that react to each other could hold the store in a slow state.

func TestShortLeaderLinkLeavesNoQueue(t *testing.T) {
	r := startRun(t, *firstSeed)
	LimitLink(0.92)(r.Cluster, r.FindLeader())
	// The link queues 8% of the second until the handover. Duplicates of commits and retries would multiply that.
	r.expectOnset(80 * time.Millisecond)
	r.expectLatency("recovered", 1.5)
}

func TestShortLeaderLinkAndPausedFollowers(t *testing.T) {
	r := startRun(t, *firstSeed)
	LimitLink(0.97)(r.Cluster, r.FindLeader())
	r.pauseNodes(3*time.Second, r.listMinority()...)
	r.expectCatchUp(recoveryTime)
	r.Run(time.Second)
	r.expectLatency("recovered", 1.5)
}

func TestStallOfLeaderBesideLaggingFollower(t *testing.T) {
	r := startRun(t, *firstSeed)
	leader := r.FindLeader()
	r.PathDelays[[2]string{leader.Name, r.ListFollowers()[0].Name}] = 250 * time.Millisecond
	r.Run(2 * time.Second)
	r.pauseNodes(300*time.Millisecond, leader)
	r.Run(reactionTime)
	r.expectLatency("recovered", 1.5)
}

// measureMedianPeriod returns each latency's median over five periods. On a link that is 83% full, the p99 of one period varies by half.
func (r *run) measureMedianPeriod(name string) latencies {
	const periodCount = 5
	var handoffP50s, handoffP99s, readP99s []time.Duration
	for range periodCount {
		measured := r.measurePeriod(name, measuredTime)
		handoffP50s, handoffP99s, readP99s = append(handoffP50s, measured.handoffP50), append(handoffP99s, measured.handoffP99), append(readP99s, measured.readP99)
	}
	findMedian := func(values []time.Duration) time.Duration { return slices.Sorted(slices.Values(values))[periodCount/2] }
	return latencies{findMedian(handoffP50s), findMedian(handoffP99s), findMedian(readP99s)}
}

func TestFollowersCatchUpWithSpareBandwidth(t *testing.T) {
	const pause, minUtilization = 2 * time.Second, 0.8
	for _, factor := range []float64{1.2, 2} {
		t.Run(fmt.Sprint(factor), func(t *testing.T) {
			r := startRun(t, *firstSeed)
			leader := r.FindLeader()
			LimitLink(factor)(r.Cluster, leader)
			for _, n := range r.Members {
				n.Machine.BytesPerSecond = leader.Machine.BytesPerSecond
			}
			unlimited, limited := r.healthy, r.measureMedianPeriod("limited")
			r.pauseNodes(pause, r.listMinority()...)
			// The paused followers lack half of the leader's output.
			r.expectCatchUp(time.Duration(float64(pause/2) / (factor - 1) / minUtilization))
			r.Run(time.Second)
			recovered := r.measurePeriod("recovered", measuredTime)
			for _, r.healthy = range []latencies{unlimited, limited} {
				r.expectAtMost("recovered", recovered, 1.5)
			}
			r.healthy = limited
			r.expectAtMost("later", r.measureMedianPeriod("later"), 1.2)
			r.expectNoElection()
		})
	}
}

func TestFollowerWithLimitedInputCatchesUp(t *testing.T) {
	const pause, factor, minUtilization = 2 * time.Second, 1.8, 0.8
	r := startRun(t, *firstSeed)
	leader, follower := r.FindLeader(), r.ListFollowers()[0]
	previousBytes := leader.Machine.SentBytes
	r.Run(time.Second)
	logBytesPerSecond := float64(leader.Machine.SentBytes-previousBytes) / float64(len(r.Members)-1)
	follower.Machine.ReceiveBytesPerSecond = factor * logBytesPerSecond
	r.pauseNodes(pause, follower)
	r.expectCatchUp(time.Duration(float64(pause) / (factor - 1) / minUtilization))
	r.expectLatency("recovered", 1.5)
	r.expectNoElection()
}

func TestSlowLinksBetweenFollowersDelayNothing(t *testing.T) {
	r := startRun(t, *firstSeed)
	followers := r.ListFollowers()
	for _, n := range followers[1:] {
		r.PathDelays[[2]string{followers[0].Name, n.Name}] = 100 * time.Millisecond
	}
	r.pauseNodes(300*time.Millisecond, r.FindLeader())
	r.Run(time.Second)
	r.expectLatency("degraded", 1.5)
}

// startHeavyUser commits operations in a closed loop on each connection, and returns the number of commits so far.
func (r *run) startHeavyUser(connectionCount int, operations []kv.Operation) (commitCount *int) {
	commitCount = new(int)
	for index := range connectionCount {
		var repeatCommit func()
		repeatCommit = func() {
			r.Commit(index*len(r.Leaves)/connectionCount, operations, func() {
				*commitCount++
				repeatCommit()
			})
		}
		repeatCommit()
	}
	return commitCount
}

func TestLargeValuesDelayOtherJobsLittle(t *testing.T) {
	r := startRun(t, *firstSeed)
	const valueBytes = kv.MaxValueBytes
	commitCount := r.startHeavyUser(4, []kv.Operation{{Kind: kv.OperationPut, Key: "heavy/value", Value: r.DrawValue(valueBytes)}})
	r.expectLatency("noisy", 3)
	// Alone, the user would get the leader's link, divided among the followers.
	aloneCount := bytesPerSecond * measuredTime.Seconds() / float64(valueBytes*(len(r.Members)-1))
	if t.Logf("the heavy user has %d commits, and %.0f alone", *commitCount, aloneCount); float64(*commitCount) < aloneCount/3 {
		t.Error("expected a third of them, which is half of what the other jobs leave")
	}
}

func TestLargestCommitsDelayFewOtherCommits(t *testing.T) {
	r := startRun(t, *firstSeed)
	var operations []kv.Operation
	for index := range kv.MaxCommitOperations {
		operations = append(operations, kv.Operation{Kind: kv.OperationPut, Key: fmt.Sprint("heavy/", index)})
	}
	commitCount := r.startHeavyUser(len(r.Relays)*3, operations)
	r.Run(time.Second)
	if measured := r.measurePeriod("noisy", measuredTime); measured.handoffP50 > 2*r.healthy.handoffP50 || *commitCount == 0 {
		t.Errorf("handoff p50 is %v beside %d large commits, expected at most twice %v", measured.handoffP50, *commitCount, r.healthy.handoffP50)
	}
}

func TestOtherJobsPassABurstOfSmallCommits(t *testing.T) {
	r := startRun(t, *firstSeed)
	startTime, remainingCount := r.Now(), 5*int(r.scale.CommitsPerSecond)
	for rank := range remainingCount {
		put := kv.Operation{Kind: kv.OperationPut, Key: fmt.Sprint("job/large/", rank), Value: r.DrawValue(256)}
		r.Commit(rank%len(r.Leaves), []kv.Operation{put}, func() { remainingCount-- })
	}
	if !r.RunUntil(3*time.Second, func() bool { return remainingCount == 0 }) {
		t.Errorf("%d commits of the burst remain after 3s", remainingCount)
	}
	endTime := r.Now()
	r.Run(time.Second)
	t.Logf("burst     %v, handoff %v / %v", endTime-startTime,
		r.Handoffs().MeasureQuantile(0.5, startTime, endTime), r.Handoffs().MeasureQuantile(0.99, startTime, endTime))
	r.expectLatency("recovered", 1.5)
	r.expectNoElection()
}
