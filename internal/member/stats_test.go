package member

import (
	"fmt"
	"testing"
	"time"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/platform/histogram"
)

func TestLeaderChangesAreCountedByReason(t *testing.T) {
	for _, test := range []struct {
		applyFault                   func(*testMember)
		followerReason, leaderReason base.LeaderChangeReason
	}{
		{func(m *testMember) { m.kill(false) }, base.ReasonDisconnected, base.ReasonStart},
		{func(m *testMember) { m.cluster.setIsolated(m, true) }, base.ReasonSilent, base.ReasonNoQuorum},
		{func(m *testMember) {
			m.loop.Post(func() { m.replica.supervisor.Node.HandOver(base.ReasonStalledDisk) })
		}, base.ReasonHandover, base.ReasonStalledDisk},
	} {
		t.Run(test.followerReason.String(), func(t *testing.T) {
			c := startTestCluster(t, 1, 3)
			c.world.Run(time.Second)
			leader := c.waitForLeader()
			test.applyFault(leader)
			c.world.Run(3 * time.Second)
			c.setIsolated(leader, false)
			c.world.Run(10 * time.Second)
			for _, m := range c.members {
				expected := [base.LeaderChangeReasonCount]uint64{base.ReasonStart: 1}
				if m == leader {
					expected[test.leaderReason] = 1
				} else {
					expected[test.followerReason] = 1
				}
				if actual := m.replica.env.Counters.LeaderChanges; actual != expected {
					t.Errorf("%s counted the changes %v, expected %v", m.name, actual, expected)
				}
			}
		})
	}
}

func TestStatusNamesSlowMembers(t *testing.T) {
	for reason, delays := range map[string]struct{ network, work time.Duration }{
		kv.SlowEchoes: {network: 20 * time.Millisecond}, kv.SlowAcknowledgments: {work: 20 * time.Millisecond}, kv.SlowLag: {work: 2 * time.Second},
	} {
		t.Run(reason, func(t *testing.T) {
			c := startTestCluster(t, 1, 3)
			leader := c.waitForLeader()
			var slowName string
			selectDelay := func(name string, delay time.Duration) time.Duration {
				if name != slowName {
					delay = 0
				}
				return delay + 500*time.Microsecond
			}
			c.world.NetworkLatency = func(from, _ string) time.Duration { return selectDelay(from, delays.network) }
			c.world.WorkLatency = func(name string) time.Duration { return selectDelay(name, delays.work) }
			for _, slowName = range []string{"", c.listOthers(leader)[0].name, ""} {
				for index := range 100 {
					leader.put(fmt.Sprint("key", index), nil)
					c.world.Run(50 * time.Millisecond)
				}
				for _, member := range c.members[0].collectStatus().Members {
					if isSlow := member.Name == slowName; isSlow && member.SlowReason != reason || !isSlow && member.SlowReason != "" {
						t.Errorf("%s has the slow reason %q, expected %q for %q and none for the others", member.Name, member.SlowReason, reason, slowName)
					}
				}
			}
		})
	}
}

func TestStageDurationsLocateNetworkDelay(t *testing.T) {
	const commitCount, networkLatency, workLatency = 20, 10 * time.Millisecond, time.Millisecond
	c := startTestCluster(t, 1, 3)
	c.world.NetworkLatency = func(_, _ string) time.Duration { return networkLatency }
	c.world.WorkLatency = func(string) time.Duration { return workLatency }
	c.world.Run(5 * time.Second)
	leader := c.waitForLeader()
	durations := &leader.replica.env.Counters.StageDurations
	*durations = base.StageDurations{}
	for range commitCount {
		leader.put("key", nil)
	}
	expectMean := func(stage string, actual *histogram.Histogram, minimum time.Duration) {
		if mean := time.Duration(actual.SumSeconds / commitCount * float64(time.Second)); mean < minimum || mean > minimum+3*workLatency {
			t.Errorf("the mean of stage %s is %s, expected %s to %s", stage, mean, minimum, minimum+3*workLatency)
		}
	}
	expectMean("queue", &durations.Queue, 0)
	expectMean("replication", &durations.Replication, 2*networkLatency)
	expectMean("apply", &durations.Apply, workLatency)
}

func TestPausedPeerDoesNotCountAsConnected(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	leader := c.waitForLeader()
	follower := c.listOthers(leader)[0]
	for _, step := range []struct {
		isPaused      bool
		expectedCount int
	}{{false, 2}, {true, 1}, {true, 1}, {false, 2}} {
		follower.process.SetPaused(step.isPaused)
		c.world.Run(4 * time.Second)
		if count := leader.replica.GetStats().ConnectedPeerCount; count != step.expectedCount {
			t.Errorf("with isPaused %t, the leader has %d connected peers, expected %d", step.isPaused, count, step.expectedCount)
		}
	}
}

func TestStatusReportsHungDisks(t *testing.T) {
	for hungCount := range 4 {
		c := startTestCluster(t, 1, 3)
		leader := c.waitForLeader()
		c.requireConvergence()
		expectedReasons := map[string]string{}
		for _, m := range append(c.listOthers(leader), leader)[:hungCount] {
			m.hangDisk()
			if hungCount < len(c.members) {
				expectedReasons[m.name] = kv.SlowLag
			}
		}
		leader.propose("key", nil)
		c.world.Run(2 * kv.StallSeconds * time.Second)
		for _, member := range c.listOthers(leader)[0].collectStatus().Members {
			expectsStall := hungCount >= 2 && member.Name == leader.name
			if member.SlowReason != expectedReasons[member.Name] || (member.CommitLagSeconds >= kv.StallSeconds) != expectsStall {
				t.Errorf("with %d hung disks, %s has slow reason %q and commit lag %v s, expected %q and stall %t",
					hungCount, member.Name, member.SlowReason, member.CommitLagSeconds, expectedReasons[member.Name], expectsStall)
			}
		}
	}
}
