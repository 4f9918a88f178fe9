//go:build !race

package loadsim

import (
	"strings"
	"testing"
	"time"
)

// limitCapacity gives every member a link for factor times the load, and returns the rate of commits that this allows.
func (r *run) limitCapacity(factor float64) (commitsPerSecond float64, restore func()) {
	leader := r.FindLeader()
	usualBytesPerSecond := leader.Machine.BytesPerSecond
	LimitLink(factor)(r.Cluster, leader)
	setRate := func(bytesPerSecond float64) {
		for _, n := range r.Members {
			n.Machine.BytesPerSecond = bytesPerSecond
		}
	}
	setRate(leader.Machine.BytesPerSecond)
	return factor * r.scale.CommitsPerSecond, func() { setRate(usualBytesPerSecond) }
}

// measureCommitRate runs the cluster, and returns the rate of the commits that succeed within their timeout.
func (r *run) measureCommitRate(duration time.Duration) float64 {
	previousCount := r.AnsweredCommitCount
	r.Run(duration)
	rate := float64(r.AnsweredCommitCount-previousCount) / duration.Seconds()
	r.t.Logf("%.0f commits a second, relays %s, elections %d", rate, r.DescribeMembers(), r.SumCounters().Elections-r.totals.Elections)
	return rate
}

func TestOverloadedStoreCommitsAtItsCapacity(t *testing.T) {
	const minUtilization = 0.7
	r := startRun(t, *firstSeed)
	r.CallTimeout = 3 * time.Second
	capacity, restore := r.limitCapacity(0.5)
	for range 4 {
		if rate := r.measureCommitRate(r.CallTimeout); rate < minUtilization*capacity {
			t.Errorf("%.0f commits a second succeeded, expected at least %g of %.0f", rate, minUtilization, capacity)
		}
	}
	restore()
	r.Run(time.Second)
	r.expectLatency("recovered", 1.5)
}

func TestBacklogOfAnOutageDrainsAtCapacity(t *testing.T) {
	const minUtilization = 0.8
	r := startRun(t, *firstSeed)
	r.CallTimeout = 10 * time.Second
	capacity, _ := r.limitCapacity(1.7)
	r.pauseNodes(6*time.Second, r.ListFollowers()...)
	r.measureCommitRate(2 * time.Second)
	if rate := r.measureCommitRate(4 * time.Second); rate < minUtilization*capacity {
		t.Errorf("%.0f commits a second succeeded, expected at least %g of %.0f", rate, minUtilization, capacity)
	}
}

// countLeavesOfMembers runs the cluster, and returns the number of leaves that had a member as their parent meanwhile.
func (r *run) countLeavesOfMembers(duration time.Duration) int {
	leaves := map[*Node]bool{}
	for endTime := r.Now() + duration; r.Now() < endTime; r.Run(20 * time.Millisecond) {
		for _, leaf := range r.Leaves {
			if strings.HasPrefix(leaf.Broker.GetStats().ParentName, "member") {
				leaves[leaf] = true
			}
		}
	}
	return len(leaves)
}

// Relays hear of the majority later than a leaf that dials a member does.
func TestLeavesKeepTheirRelaysThroughAnOutage(t *testing.T) {
	r := startRun(t, *firstSeed)
	r.pauseNodes(3*time.Second, r.ListFollowers()...)
	for _, n := range r.Members {
		for _, relay := range r.Relays {
			r.PathDelays[[2]string{n.Name, relay.Name}] = 400 * time.Millisecond
		}
	}
	if count := r.countLeavesOfMembers(4 * time.Second); count != 0 {
		t.Errorf("%d of %d leaves moved to a member, expected 0", count, len(r.Leaves))
	}
}

// The latency exceeds the bound on an overloaded leader's backlog, and smaller windows do not lower it.
func TestSlowStoreKeepsItsThroughput(t *testing.T) {
	for name, slowDown := range map[string]func(*Node){
		"disks":   func(n *Node) { n.SyncTime = 200 * time.Millisecond },
		"network": func(n *Node) { n.Machine.SendDelay = 80 * time.Millisecond },
	} {
		t.Run(name, func(t *testing.T) {
			r := startRun(t, *firstSeed)
			r.CallTimeout = 10 * time.Second
			for _, n := range r.Members {
				slowDown(n)
			}
			r.measureCommitRate(recoveryTime)
			if rate := r.measureCommitRate(measuredTime); rate < 0.95*r.scale.CommitsPerSecond {
				t.Errorf("%.0f commits a second succeeded, expected %.0f", rate, r.scale.CommitsPerSecond)
			}
			if measured := r.measurePeriod("slow", measuredTime); measured.handoffP50 > 700*time.Millisecond {
				t.Errorf("handoff p50 is %v, expected no queue", measured.handoffP50)
			}
		})
	}
}
