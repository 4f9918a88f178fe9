package member

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holloway.example/rootcast/internal/event"
	"holloway.example/rootcast/internal/statemachine"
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
