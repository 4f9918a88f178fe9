package member

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holloway.example/rootcast/internal/admin"
	"holloway.example/rootcast/internal/event"
	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/member/datadir"
	"holloway.example/rootcast/internal/statemachine"
)

// startInitialLevelCluster returns a cluster whose level cannot rise until learner starts.
func startInitialLevelCluster(t *testing.T) (c *testCluster, learner *testMember) {
	return startInitialLevelVoters(t, 1, 3)
}

func startInitialLevelVoters(t *testing.T, seed uint64, voterCount int) (c *testCluster, learner *testMember) {
	c = newTestCluster(t, seed, voterCount, 1)
	for _, m := range c.members {
		m.disk, m.witness = vfs.NewCrashableMem(), vfs.NewMem()
		config, machine := m.buildConfig(), statemachine.New(testStore, 1, statemachine.DefaultLimits())
		machine.Apply(1, nil)
		machine.Publish()
		c.requireNoError(config.Resolve())
		_, err := datadir.CreateStore(&config, machine, false)
		c.requireNoError(err)
	}
	learner = c.members[voterCount]
	for _, m := range c.listOthers(learner) {
		m.start()
	}
	return c, learner
}

func TestLevelRisesOnlyOnceEveryMemberHasReported(t *testing.T) {
	c, learner := startInitialLevelCluster(t)
	leader := c.waitForLeader()
	c.world.Run(10 * time.Second)
	if level := leader.collectStatus().FeatureLevel; level != uint32(statemachine.LevelInitial) {
		t.Fatalf("feature level is %d while the learner is unreachable, expected %d", level, statemachine.LevelInitial)
	}
	requireRefusal(t, completeChange(c, admin.RemoveRequest{Name: learner.name}), "run this release on every member first")
	learner.start()
	for _, m := range c.members {
		// The first release would skip the command in the log, but it refuses the checkpoint.
		c.waitUntil("the member has a checkpoint of the newest level", func() bool {
			return m.snapshot.Level == statemachine.NewestLevel && m.replica.Counters().Checkpoints.Load() > 0
		})
	}
	c.requireConvergence()
}

func TestMemberStopsAtANewerLevel(t *testing.T) {
	c := startTestCluster(t, 1, 1)
	sole := c.members[0]
	sole.loop.Post(func() {
		sole.replica.Propose(statemachine.AppendLevel(nil, statemachine.NewestLevel+1), c.requireNoError)
	})
	requireStop := func() {
		t.Helper()
		c.waitUntil("the member stops", func() bool { return sole.fatalErr != nil })
		if !errors.Is(sole.fatalErr, statemachine.ErrNewerFormat) || sole.health.IsServing {
			t.Fatalf("the member stopped with %v and health %+v, expected %v", sole.fatalErr, sole.health, statemachine.ErrNewerFormat)
		}
	}
	requireStop()

	// A restart meets the command in the replay, or once Raft has committed it again.
	sole.kill(false)
	sole.fatalErr = nil
	loop := c.world.NewProcess(event.Peer{Role: event.RoleMember, Name: sole.name}).NewLoop()
	if replica, err := OpenReplica(loop, sole.buildConfig()); !errors.Is(err, statemachine.ErrNewerFormat) {
		c.requireNoError(err)
		loop.Post(replica.Start)
		requireStop()
	}
}

func TestJobCommandIsRetryableWhileTheLevelMayRise(t *testing.T) {
	c, learner := startInitialLevelCluster(t)
	leader, request := c.waitForLeader(), buildPolicyRequest(kv.ChangeEndJob, "job/1/")
	c.world.Run(time.Second)
	if err := openAdminStream(leader, request).waitForReply(); !kv.IsRetryable(err) {
		t.Fatalf("the command returned %v before the level rose, expected a retryable error", err)
	}
	learner.start()
	c.waitUntil("the level rises", func() bool { return leader.snapshot.Level == statemachine.NewestLevel })
	c.requireNoError(openAdminStream(leader, request).waitForReply())
}
