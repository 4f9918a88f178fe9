//go:build !race

package loadsim

import (
	"testing"
	"time"
)

// expectProgress runs the cluster for 5 s, in which observer must apply a commit in each maxPause.
func (r *run) expectProgress(observer *Node, maxPause time.Duration) {
	r.t.Helper()
	for endTime := r.Now() + 5*time.Second; r.Now() < endTime; {
		previousVersion := observer.Version
		if !r.RunUntil(maxPause, func() bool { return observer.Version > previousVersion }) {
			r.t.Fatalf("%s applied nothing for %v", observer.Name, maxPause)
		}
	}
}

// A lagging follower answers echoes soon, and the leader would refuse commits until that has the whole log.
func TestHandoverDoesNotWaitForLaggingFollower(t *testing.T) {
	const lag, stepCount = 600 * time.Millisecond, 20
	r := startRun(t, *firstSeed)
	leader, lagging := r.FindLeader(), r.ListFollowers()[0]
	for range stepCount {
		r.PathDelays[[2]string{leader.Name, lagging.Name}] += lag / stepCount
		r.Run(100 * time.Millisecond)
	}
	r.Run(8 * time.Second)
	LimitLink(0.7)(r.Cluster, leader)
	r.expectProgress(r.ListFollowers()[1], 200*time.Millisecond)
	if leader.Health.IsLeader {
		t.Error("the slow leader did not hand over")
	}
}

func TestHandoverEndsWhenSuccessorFallsBehind(t *testing.T) {
	r := startRun(t, *firstSeed)
	leader, minority, observer := r.FindLeader(), r.listMinority(), r.ListFollowers()[len(r.Members)/2]
	LimitLink(0.5)(r.Cluster, leader)
	if !r.RunUntil(recoveryTime, func() bool { return leader.Replica.Counters().SlowLeaderHandovers.Load() > 0 }) {
		t.Fatal("the slow leader started no handover")
	}
	// The successor is the first of the voters that are named equally often.
	for _, n := range minority {
		n.Machine.ReceiveBytesPerSecond = leader.Machine.BytesPerSecond / 40
	}
	r.expectProgress(observer, time.Second)
}
