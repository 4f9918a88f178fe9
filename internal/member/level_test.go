package member

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holloway.example/rootcast/internal/member/datadir"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/state/statemachine"
)

// newClusterAtLevel returns the stopped voters and the one learner of a store that an earlier release has left at level.
func newClusterAtLevel(t *testing.T, seed uint64, voterCount int, level statemachine.FeatureLevel) *testCluster {
	c := newTestCluster(t, seed, voterCount, 1)
	for _, m := range c.members {
		m.disk, m.witness = vfs.NewCrashableMem(), vfs.NewMem()
		config, machine := m.buildConfig(), statemachine.New(testStore, 1, statemachine.DefaultLimits())
		machine.Apply(1, statemachine.EncodeEntry(0, statemachine.AppendLevel(nil, level)))
		machine.Publish()
		c.requireNoError(config.Resolve())
		_, err := datadir.CreateStore(&config, machine, false)
		c.requireNoError(err)
	}
	return c
}

// startVotersAtLevel is newClusterAtLevel, and starts every member but learner.
func startVotersAtLevel(t *testing.T, seed uint64, voterCount int, level statemachine.FeatureLevel) (c *testCluster, learner *testMember) {
	c = newClusterAtLevel(t, seed, voterCount, level)
	for _, m := range c.members[:voterCount] {
		m.start()
	}
	return c, c.members[voterCount]
}

func TestReplayedLevelServesOnlyAfterItsRise(t *testing.T) {
	for level := statemachine.LevelInitial; level < statemachine.OldestServingLevel; level++ {
		c, _ := startVotersAtLevel(t, uint64(level), 3, level)
		c.waitUntil("every voter serves", func() bool {
			areAllServing := true
			for _, m := range c.members[:3] {
				if m.health.IsServing && m.snapshot.Level != statemachine.NewestLevel {
					t.Fatalf("%s serves at level %d, expected level %d", m.name, m.snapshot.Level, statemachine.NewestLevel)
				}
				areAllServing = areAllServing && m.health.IsServing
			}
			return areAllServing
		})
		if version := c.waitForLeader().put("key", nil); version != 1 {
			t.Errorf("the first commit after level %d has version %d, expected 1", level, version)
		}
	}
}

func TestLevelRisesOnlyOnceEveryMemberHasReported(t *testing.T) {
	c, learner := startVotersAtLevel(t, 1, 3, statemachine.OldestServingLevel)
	leader := c.waitForLeader()
	leader.put("key", nil)
	c.world.Run(10 * time.Second)
	if level := leader.collectStatus().FeatureLevel; level != uint32(statemachine.OldestServingLevel) {
		t.Fatalf("feature level is %d while the learner is unreachable, expected %d", level, statemachine.OldestServingLevel)
	}
	learner.start()
	for _, m := range c.members {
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
