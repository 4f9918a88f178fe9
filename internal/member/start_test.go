package member

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holloway.example/rootcast/internal/state/statemachine"
)

func TestNewBootstrapReusesNoVersion(t *testing.T) {
	c := startTestCluster(t, 1, 1)
	sole := c.waitForLeader()
	lostVersion := sole.put("lost", nil)
	sole.bootstrapAgain()
	c.waitUntil("the member serves", func() bool { return sole.health.IsServing })
	if sole.snapshot.Version < lostVersion {
		t.Errorf("the new store serves version %d, expected at least the lost version %d", sole.snapshot.Version, lostVersion)
	}
}

// The second recovery continues the same disk as the first, and the third replays the second's start.
func TestForcedRecoveryReusesNoVersion(t *testing.T) {
	f := &faultRun{testCluster: startTestCluster(t, 1, 1)}
	sole := f.waitForLeader()
	sole.put("kept", nil)
	oldDisk := sole.copyDisk()
	for round := range 3 {
		if round == 2 {
			oldDisk = sole.copyDisk()
		}
		lostVersion := sole.put("lost", nil)
		sole.cutPower()
		sole.disk = oldDisk
		oldDisk = sole.copyDisk()
		sole.start()
		f.world.Run(5 * time.Second)
		f.requireNoError(f.forceRecover(sole))
		f.waitUntil("the member serves", func() bool { return sole.health.IsServing })
		firstVersion := sole.snapshot.Version
		if firstVersion < lostVersion {
			t.Fatalf("recovery %d serves version %d, expected at least the lost version %d", round, firstVersion, lostVersion)
		}
		sole.kill(false)
		sole.start()
		if version := f.waitForLeader().put("new", nil); version != firstVersion+1 {
			t.Fatalf("the first commit after recovery %d has version %d, expected %d", round, version, firstVersion+1)
		}
	}
}

// rebootInitialLevelMajority returns the running voters of a store that needs a forced recovery, and a version that their disks lack.
func rebootInitialLevelMajority(t *testing.T, seed uint64, voterCount int) (founders []*testMember, lostVersion uint64) {
	c, _ := startVotersAtLevel(t, seed, voterCount, statemachine.LevelInitial)
	c.waitForLeader().put("kept", nil)
	c.world.Run(time.Second)
	voters := c.members[:voterCount]
	founders = voters[:voterCount/2+1]
	var oldDisks []*vfs.MemFS
	for _, m := range founders {
		oldDisks = append(oldDisks, m.copyDisk())
	}
	lostVersion = c.waitForLeader().put("lost", nil)
	delete(c.acknowledged, "lost")
	for _, m := range voters {
		m.cutPower()
	}
	for index, m := range founders {
		m.disk = oldDisks[index]
		m.start()
	}
	c.world.Run(4 * time.Second)
	return founders, lostVersion
}

// The founders crash at each stage between the command and the start entry. One without a witness needs another command.
func TestForcedRecoveryOfInitialLevelReusesNoVersion(t *testing.T) {
	for _, voterCount := range []int{1, 3} {
		for step := range uint64(100) {
			delay := time.Duration(step) * 4 * time.Millisecond
			t.Run(fmt.Sprintf("voters=%d/delay=%v", voterCount, delay), func(t *testing.T) {
				t.Parallel()
				founders, lostVersion := rebootInitialLevelMajority(t, step, voterCount)
				f := &faultRun{testCluster: founders[0].cluster}
				isServing := func(m *testMember) bool {
					if m.health.IsServing && m.snapshot.Version < lostVersion {
						t.Fatalf("%s serves version %d, expected at least the lost version %d", m.name, m.snapshot.Version, lostVersion)
					}
					return m.health.IsServing
				}
				areAllServing := func() bool { return len(slices.DeleteFunc(slices.Clone(founders), isServing)) == 0 }
				f.requireNoError(f.forceRecover(founders[0]))
				f.world.RunUntil(delay, areAllServing)
				for _, m := range founders {
					m.kill(false)
					if m.replica.network.Known.Self.Store == testStore {
						m.disk = vfs.NewCrashableMem() // Without a lineage, another command would refuse this disk.
					}
					m.start()
				}
				if !f.world.RunUntil(5*time.Second, areAllServing) {
					f.tryForcedRecovery()
				}
				f.waitUntil("the founders serve", areAllServing)
				for _, m := range f.members[len(founders):] {
					m.start()
					f.waitUntil("the absent member joins", func() bool { return m.snapshot.Store == founders[0].snapshot.Store })
				}
				f.requireConvergence()
			})
		}
	}
}

// The first forced store has no lineage, so that of the second lacks the absent member's store.
func TestAbsentMemberOfInitialLevelJoinsAfterTwoForcedRecoveries(t *testing.T) {
	founders, _ := rebootInitialLevelMajority(t, 1, 3)
	f := &faultRun{testCluster: founders[0].cluster}
	f.tryForcedRecovery()
	f.requireConvergence()
	for _, m := range founders {
		m.cutPower()
		m.start()
	}
	f.world.Run(4 * time.Second)
	f.tryForcedRecovery()
	store, absent := f.waitForLeader().snapshot.Store, f.members[2]
	absent.start()
	f.waitUntil("the absent member joins", func() bool { return absent.snapshot.Store == store })
	f.requireConvergence()
}
