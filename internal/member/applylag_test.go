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
