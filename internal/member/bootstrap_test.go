package member

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/state/statemachine"
)

// bootstrapAgain loses the disk and the witness, and restarts m after a bootstrap with the current members and another quota.
func (m *testMember) bootstrapAgain() {
	m.cutPower()
	m.disk = vfs.NewCrashableMem()
	limits := statemachine.DefaultLimits()
	limits.QuotaBytes++
	m.cluster.requireNoError(Bootstrap(m.buildConfig(), testStore, limits))
	m.start()
}

func TestSecondBootstrapDoesNotVote(t *testing.T) {
	for _, test := range []struct{ voterCount, laggingCount int }{{3, 1}, {5, 2}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			c := startTestCluster(t, 1, test.voterCount)
			c.requireConvergence()
			leader := c.waitForLeader()
			lagging, emptied := c.listOthers(leader)[:test.laggingCount], c.listOthers(leader)[test.laggingCount:]
			for _, m := range lagging {
				m.kill(false)
			}
			leader.putMany("acknowledged", 3)
			leader.process.SetPaused(true)
			for _, m := range emptied {
				m.bootstrapAgain()
			}
			for _, m := range lagging {
				m.start()
			}
			leader.health = Health{}
			c.requireNoServiceFor(10*time.Second, emptied[0])
			leader.process.SetPaused(false)
			c.requireConvergence()
		})
	}
}

func TestMajorityOfSecondBootstrapsNeedsForcedRecovery(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	holder := c.members[2]
	holder.putMany("acknowledged", 3)
	holder.kill(false)
	for _, m := range c.listOthers(holder) {
		m.bootstrapAgain()
	}
	c.requireNoServiceFor(5*time.Second, c.members[0])
	holder.start()
	c.requireNoServiceFor(5*time.Second, c.members[0])
	c.requireNoError(holder.requestForce(event.RoleAdmin))
	c.requireConvergence()

	// The cluster file still has the first store's ID.
	c.members[0].bootstrapAgain()
	c.requireConvergence()
}

func TestSecondBootstrapTakesRaftIDFromPeers(t *testing.T) {
	c := startTestCluster(t, 1, 4)
	removed := c.members[0]
	removed.kill(false)
	c.members = c.listOthers(removed)
	c.requireConvergence()
	c.waitForLeader().proposeRemoval(removed)
	c.requireConvergence()
	c.members[0].bootstrapAgain()
	c.waitUntil("the member serves", func() bool { return c.members[0].health.IsServing })
	c.members[0].kill(false)
	c.members[1].kill(false)
	c.members[0].start()
	c.requireConvergence()
}

func TestLearnerKeepsVotersFromStartingStoreAgain(t *testing.T) {
	for _, voterCount := range []int{1, 3} {
		c := newTestCluster(t, 1, voterCount, 1)
		c.startAll()
		c.requireConvergence()
		for _, m := range c.members[:voterCount] {
			m.bootstrapAgain()
		}
		c.requireNoServiceFor(5*time.Second, c.members[0])
	}
}

func TestNewStoreWaitsForEveryMember(t *testing.T) {
	for seed := range *seedCount {
		c := newTestCluster(t, seed, 5, 1)
		late := c.members[5-seed%2]
		for _, m := range c.listOthers(late) {
			m.start()
		}
		c.requireNoServiceFor(2*time.Second, c.members[0])
		if awaited := c.members[0].collectStatus().AwaitedMembers; !slices.Equal(awaited, []string{late.name}) {
			t.Errorf("seed %d: status awaits %q, expected %s", seed, awaited, late.name)
		}
		late.start()
		c.requireConvergence()
		for _, m := range c.members {
			if count := m.replica.env.Counters.Recoveries.Load(); count != 0 {
				t.Errorf("seed %d: %s had %d recoveries, expected none", seed, m.name, count)
			}
		}
	}
}

func TestUnequalBootstrapsFormNoStore(t *testing.T) {
	for name, alter := range map[string]func(*ReplicaConfig, *statemachine.Limits){
		"fewer members": func(config *ReplicaConfig, _ *statemachine.Limits) { config.Members = config.Members[:3] },
		"learner":       func(config *ReplicaConfig, _ *statemachine.Limits) { config.Members[4].IsLearner = true },
		"quota":         func(_ *ReplicaConfig, limits *statemachine.Limits) { limits.QuotaBytes++ },
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 1, 5, 0)
			first := c.members[0]
			first.disk = vfs.NewCrashableMem()
			config, limits := first.buildConfig(), statemachine.DefaultLimits()
			alter(&config, &limits)
			c.requireNoError(Bootstrap(config, testStore, limits))
			for _, m := range c.members {
				m.start()
			}
			c.requireNoServiceFor(5*time.Second, first)

			first.cutPower()
			first.disk = vfs.NewCrashableMem()
			c.requireNoError(Bootstrap(first.buildConfig(), testStore, statemachine.DefaultLimits()))
			first.start()
			c.requireConvergence()
		})
	}
}

func TestSecondBootstrapOfAllMembersChangesStoreID(t *testing.T) {
	for _, voterCount := range []int{1, 3} {
		c := startTestCluster(t, 1, voterCount)
		c.requireConvergence()
		previousStore := c.members[0].snapshot.Store
		for _, m := range c.members {
			m.bootstrapAgain()
		}
		clear(c.acknowledged)
		c.requireConvergence()
		if c.members[0].snapshot.Store == previousStore {
			t.Errorf("%d voters reused store ID %s", voterCount, previousStore)
		}
	}
}

func TestCopyOfOnlyMembersBootstrapChangesStoreID(t *testing.T) {
	c := newTestCluster(t, 1, 1, 0)
	m := c.members[0]
	provisionalDisk := m.copyDisk()
	c.startAll()
	m.put("key", nil)
	previousStore := m.snapshot.Store
	m.cutPower()
	m.disk = provisionalDisk
	c.startAll()
	if m.put("other", nil); m.snapshot.Store == previousStore {
		t.Errorf("the member reused store ID %s", previousStore)
	}
}

func TestCopiesOfUnusedBootstrapsChangeStoreID(t *testing.T) {
	for _, test := range []struct{ voterCount, learnerCount int }{{1, 1}, {3, 0}} {
		c := newTestCluster(t, 1, test.voterCount, test.learnerCount)
		var provisionalDisks []*vfs.MemFS
		for _, m := range c.members {
			provisionalDisks = append(provisionalDisks, m.copyDisk())
		}
		c.startAll()
		c.requireConvergence()
		previousStore := c.members[0].snapshot.Store
		for index, m := range c.members {
			m.cutPower()
			if m.disk = provisionalDisks[index]; m.isLearner {
				m.disk = vfs.NewCrashableMem()
			}
		}
		clear(c.acknowledged)
		c.startAll()
		if c.requireConvergence(); c.members[0].snapshot.Store == previousStore {
			t.Errorf("%+v: the members reused store ID %s", test, previousStore)
		}
	}
}

// Only the first member reaches all others, so only it accepts a store ID before the last voter is bootstrapped again.
func TestNewStoreStartsAfterRepeatedBootstrapOfVoter(t *testing.T) {
	for _, test := range []struct{ voterCount, learnerCount int }{{3, 0}, {2, 1}, {5, 1}} {
		c := newTestCluster(t, 1, test.voterCount, test.learnerCount)
		heal := c.acceptFirstMembersDisk()
		repeated := c.members[test.voterCount-1]
		repeated.cutPower()
		repeated.disk = vfs.NewCrashableMem()
		c.requireNoError(Bootstrap(repeated.buildConfig(), testStore, statemachine.DefaultLimits()))
		heal()
		repeated.start()
		c.requireConvergence()
	}
}

// Each process is killed at random times while the members derive the store's ID and write it.
func TestNewStoreStartsDespiteCrashes(t *testing.T) {
	for seed := range 8 * *seedCount {
		c := newTestCluster(t, seed, 2+int(seed%2), int(seed/2%2))
		for _, m := range c.members {
			m.start()
		}
		for range 6 {
			c.world.Run(time.Duration(c.world.Random.Int64N(int64(5 * time.Millisecond))))
			m := c.members[c.world.Random.IntN(len(c.members))]
			m.kill(false)
			m.start()
		}
		c.requireConvergence()
	}
}

// acceptFirstMembersDisk starts all members, of which only the first reaches all others until heal.
func (c *testCluster) acceptFirstMembersDisk() (heal func()) {
	setBlocked := func(isBlocked bool) {
		for _, from := range c.members[1:] {
			for _, to := range c.members[1:] {
				c.world.SetBlocked(from.name, to.name, isBlocked)
			}
		}
	}
	setBlocked(true)
	for _, m := range c.members {
		m.start()
	}
	c.waitUntil("the first member accepts its disk", func() bool { return c.members[0].replica.disk.Durable.Term > 0 })
	return func() { setBlocked(false) }
}

// Only two of the five voters on the disk remain beside its holder.
func TestDiskWithOutdatedStoreIDRejoinsAfterRemovals(t *testing.T) {
	for _, isRolledBack := range []bool{true, false} {
		c := newTestCluster(t, 1, 5, 0)
		first, second, heal := c.members[0], c.members[1], c.acceptFirstMembersDisk()
		c.world.Run(time.Second)
		first.kill(false)
		disk, witness := first.copyDisk(), vfs.NewMem()
		_, err := vfs.Clone(first.witness, witness, "/witness", "/witness")
		c.requireNoError(err)
		second.kill(false)
		heal()
		first.start()
		second.start()
		c.requireConvergence()
		for _, removed := range c.members[3:] {
			c.removeMember(removed)
			removed.kill(false)
		}
		c.waitForLeader().put("key", nil)
		first.kill(false)
		if first.disk = disk; !isRolledBack {
			first.witness = witness
		}
		first.start()
		c.requireConvergence()
	}
}
