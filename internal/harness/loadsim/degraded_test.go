//go:build !race

package loadsim

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"
)

var targets = map[string]func(*run) []*Node{
	"relay":    func(r *run) []*Node { return r.Relays[:1] },
	"follower": func(r *run) []*Node { return r.ListFollowers()[:1] },
	"minority": (*run).listMinority,
	"leader":   func(r *run) []*Node { return []*Node{r.FindLeader()} },
}

func TestLatencyIsNormalBesideSlowMachine(t *testing.T) {
	for targetName, listNodes := range targets {
		for slowdownName, slowDown := range Slowdowns {
			if targetName == "relay" && slowdownName == "disk" {
				continue
			}
			t.Run(targetName+"-"+slowdownName, func(t *testing.T) {
				r := startRun(t, *firstSeed)
				for _, n := range listNodes(r) {
					slowDown(r.Cluster, n)
				}
				r.measurePeriod("reaction", reactionTime-settleTime)
				r.expectLatency("degraded", 1.5)
			})
		}
	}
}

func TestNothingMovesUnlessAnAlternativeIsFaster(t *testing.T) {
	r := startRun(t, *firstSeed)
	for _, n := range slices.Concat(r.Members, r.Relays, r.Leaves) {
		Slowdowns["delay"](r.Cluster, n)
	}
	r.measurePeriod("all slow", 2*measuredTime)
	r.expectNoChange()
	if totals := r.SumCounters(); totals.Hedges > totals.Requests/20 {
		t.Errorf("%d hedges were sent for %d requests, expected at most 5%%", totals.Hedges, totals.Requests)
	}
}

func TestStealTimeOnAllHostsMovesNothing(t *testing.T) {
	r := startRun(t, *firstSeed)
	r.StartStealTime()
	r.measurePeriod("all noisy", *noiseDuration)
	r.expectNoChange()
}

func TestNoRelayMovesToASlowFormerLeader(t *testing.T) {
	r := startRun(t, *firstSeed)
	leader := r.FindLeader()
	Slowdowns["delay"](r.Cluster, leader)
	isChild := func(n *Node) bool { return n.Broker.GetStats().ParentName == leader.Name }
	for endTime := r.Now() + recoveryTime; r.Now() < endTime; r.Run(settleTime) {
		if slices.ContainsFunc(r.Relays, isChild) {
			t.Fatalf("the members have the relays %s, expected none on %s", r.DescribeMembers(), leader.Name)
		}
	}
	if leader.Health.IsLeader {
		t.Error("the slow leader did not hand over")
	}
}

func TestSearchFindsNoLastingSlowState(t *testing.T) {
	slowdowns := maps.Clone(Slowdowns)
	slowdowns["pause"], slowdowns["half link"] = Pause, LimitLink(0.5)
	names := slices.Sorted(maps.Keys(slowdowns))
	for seed := *firstSeed; seed < *firstSeed+*searchCount; seed++ {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			r := startRun(t, seed)
			nodes, endTime := slices.Concat(r.Members, r.Relays[:3]), r.Now()
			for _, index := range r.Random.Perm(len(nodes))[:1+r.Random.IntN(4)] {
				name, duration := names[r.Random.IntN(len(names))], r.DrawDuration(100*time.Millisecond, 4*time.Second)
				t.Logf("%s has slowdown %q for %v", nodes[index].Name, name, duration)
				r.Schedule(duration, slowdowns[name](r.Cluster, nodes[index]))
				endTime = max(endTime, r.Now()+duration)
				r.Run(r.DrawDuration(0, time.Second))
			}
			r.Run(endTime + recoveryTime - measuredTime - r.Now())
			r.expectLatency("recovered", 1.25)
			r.expectCatchUp(0)
		})
	}
}
