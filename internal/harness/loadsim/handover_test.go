//go:build !race

package loadsim

import (
	"slices"
	"testing"
	"time"

	"holloway.example/rootcast/internal/member"
	"holloway.example/rootcast/internal/state/statemachine"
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

// slowBuilder is a member.Observer that lengthens each build of the tree.
type slowBuilder struct{ cluster *Cluster }

func (b slowBuilder) Applied(*statemachine.Update) { b.cluster.AddWorkTime(300 * time.Millisecond) }

func (slowBuilder) HealthChanged(member.Health) {}

// Such a follower acknowledges the log at once. As the leader, it would answer no commit before it had applied its backlog.
func TestNoSuccessorLagsInApply(t *testing.T) {
	r := startRun(t, *firstSeed)
	leader, lagging := r.FindLeader(), r.listMinority()
	for _, n := range lagging {
		n.Replica.Subscribe(slowBuilder{r.Cluster})
	}
	r.Run(time.Second)
	Slowdowns["delay"](r.Cluster, leader)
	r.RunUntil(reactionTime, func() bool { return !leader.Health.IsLeader && r.FindLeader() != nil })
	if successor := r.FindLeader(); successor == nil || successor == leader || slices.Contains(lagging, successor) {
		t.Errorf("the members have the relays %s, expected a new leader that is not among the first %d followers", r.DescribeMembers(), len(lagging))
	}
}

// Each handover cures the slowdown, so none delays the next.
func TestConsecutiveSlowLeadersHandOverAlike(t *testing.T) {
	r := startRun(t, *firstSeed)
	for index := range 3 {
		leader := r.FindLeader()
		restore := Slowdowns["delay"](r.Cluster, leader)
		if !r.RunUntil(reactionTime, func() bool { return !leader.Health.IsLeader }) {
			t.Fatalf("slow leader %d still leads after %v", index, reactionTime)
		}
		restore()
		r.Run(6 * time.Second)
	}
}

func TestHandoverEndsWhenSuccessorFallsBehind(t *testing.T) {
	r := startRun(t, *firstSeed)
	minority, observer := r.listMinority(), r.ListFollowers()[len(r.Members)/2]
	leader := r.startSlowHandover()
	// The successor is the first of the voters that are named equally often.
	for _, n := range minority {
		n.Machine.ReceiveBytesPerSecond = leader.Machine.BytesPerSecond / 40
	}
	r.expectProgress(observer, time.Second)
}

// startSlowHandover returns once a leader with a slow link has started a handover.
func (r *run) startSlowHandover() (leader *Node) {
	r.t.Helper()
	leader = r.FindLeader()
	LimitLink(0.5)(r.Cluster, leader)
	if !r.RunUntil(recoveryTime, func() bool { return leader.Replica.Counters().SlowLeaderHandovers.Load() > 0 }) {
		r.t.Fatal("the slow leader started no handover")
	}
	return leader
}

// A retransmission behind the queue of a slow link stalls the log for about this long.
func TestHandoverOutlastsStallOfSuccessor(t *testing.T) {
	const stallDuration = 450 * time.Millisecond
	r := startRun(t, *firstSeed)
	minority := r.listMinority()
	leader := r.startSlowHandover()
	r.pauseNodes(stallDuration, minority...)
	if !r.RunUntil(2*time.Second, func() bool { return !leader.Health.IsLeader }) {
		t.Errorf("the leader abandoned its handover after a stall of %v", stallDuration)
	}
}

func TestHandoverEndsWhenSuccessorStops(t *testing.T) {
	r := startRun(t, *firstSeed)
	minority, observer := r.listMinority(), r.ListFollowers()[len(r.Members)/2]
	r.startSlowHandover()
	for _, n := range minority {
		n.Process.SetPaused(true)
	}
	r.expectProgress(observer, time.Second)
}

// The load exceeds every member's link, so each follower answers sooner than any leader.
func TestFullLinksCauseAtMostOneHandover(t *testing.T) {
	scale := Small
	scale.MemberCount = 3
	r := startScaledRun(t, *firstSeed, scale)
	r.CallTimeout = 3 * time.Second
	r.limitCapacity(0.9)
	r.Run(time.Minute)
	if count := r.SumCounters().Elections - r.totals.Elections; count > 1 {
		t.Errorf("the leader changed %d times, expected at most 1", count)
	}
}

// This is an expected failure. A handover among three members needs both followers' complaints, and the prompt one has no eligible voter to compare the leader with.
func TestSlowLeaderOfThreeStaysBesideALaggingFollower(t *testing.T) {
	scale := Small
	scale.MemberCount = 3
	r := startScaledRun(t, *firstSeed, scale)
	leader := r.FindLeader()
	r.ListFollowers()[0].Replica.Subscribe(slowBuilder{r.Cluster})
	r.Run(time.Second)
	Slowdowns["delay"](r.Cluster, leader)
	if r.RunUntil(recoveryTime, func() bool { return !leader.Health.IsLeader }) {
		t.Error("the leader handed over: remove the known issue, and run TestNoSuccessorLagsInApply with three members too")
	}
}
