package member

import (
	"testing"
	"time"
)

func TestPartialProgressDoesNotResetApplyLag(t *testing.T) {
	const jobDuration, tolerance = time.Second, 4 * DefaultTickInterval
	c := startTestCluster(t, 1, 3)
	leader := c.waitForLeader()
	c.requireConvergence()
	slow := c.listOthers(leader)[0]
	c.waitUntil("the follower has applied the earlier commits", func() bool { return slow.snapshot.Version == c.acknowledged["sentinel"] })
	c.world.WorkLatency = func(name string) time.Duration {
		if name == slow.name {
			return jobDuration
		}
		return time.Millisecond
	}
	commitTimes := map[uint64]time.Duration{}
	for range 300 {
		version := leader.put("key", nil)
		commitTimes[version] = c.world.Now()
		c.world.Run(20 * time.Millisecond)
		expected := c.world.Now() - commitTimes[slow.replica.pipeline.Applied.Snapshot.Version+1]
		if lag := slow.replica.supervisor.Node.Applies.MeasureLag(); (lag - expected).Abs() > tolerance {
			t.Fatalf("the member reports a lag of %s at version %d of %d, expected %s", lag, slow.snapshot.Version, version, expected)
		}
	}
	if slow.snapshot.Version == 0 {
		t.Error("the slow member applied no commit")
	}
}

func TestCommitsSlowDownToTheApplyRateOfTheFollowers(t *testing.T) {
	t.Parallel()
	const valueBytes, commitWorkTime, stepCount = 16 << 10, time.Millisecond, 2500
	const maxLagCount = (12 << 20) / valueBytes
	c := newTestCluster(t, 1, 3, 0)
	c.checkpointLogBytes = 1 << 40
	c.startAll()
	leader := c.waitForLeader()
	c.requireConvergence()
	followers, firstVersion, lossCount := c.listOthers(leader), leader.snapshot.Version, leader.health.LossCount
	for _, follower := range followers {
		follower.commitWorkTime = commitWorkTime
	}
	measureLag := func() uint64 {
		return leader.snapshot.Version - min(leader.snapshot.Version, max(followers[0].snapshot.Version, followers[1].snapshot.Version))
	}
	var last *testProposal
	for range stepCount { // The load is twice what a follower can apply.
		leader.propose("first", make([]byte, valueBytes))
		last = leader.propose("second", make([]byte, valueBytes))
		if c.world.Run(commitWorkTime); measureLag() > maxLagCount {
			t.Fatalf("the followers lag by %d commits, expected at most %d", measureLag(), maxLagCount)
		}
	}
	if appliedCount := leader.snapshot.Version - measureLag() - firstVersion; appliedCount < stepCount*9/10 {
		t.Errorf("the followers applied %d commits, and had time for %d", appliedCount, stepCount)
	}
	_, err := last.waitForResult()
	c.requireNoError(err)
	if leader.health.LossCount != lossCount {
		t.Error("the leader changed")
	}
}
