package member

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/model/admin"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/state/statemachine"
)

// startClusterWithSpare returns the voters, the leader first, and the spare s1.
func startClusterWithSpare(t *testing.T, seed uint64, voterCount int) (c *testCluster, voters []*testMember, spare *testMember) {
	c = startTestCluster(t, seed, voterCount)
	spare = c.addSpare("s1")
	leader := c.waitForLeader()
	leader.putMany("early", 20)
	return c, append([]*testMember{leader}, slices.DeleteFunc(c.listOthers(leader), func(m *testMember) bool { return m == spare })...), spare
}

func (c *testCluster) addSpare(name string) *testMember {
	c.t.Helper()
	spare := c.startEmptyMember(name)
	c.requireNoError(completeChange(c, admin.AddRequest{Name: name, Address: name, IsSpare: true}))
	return spare
}

// hasRoles reports whether m knows exactly the spares with these names, and voterCount voters.
func (m *testMember) hasRoles(voterCount int, spareNames ...string) bool {
	known := m.replica.network.Known
	return known.CountVoters() == voterCount && slices.Equal(known.ListNames(known.ListSpares()), spareNames)
}

func (m *testMember) waitForRoles(voterCount int, spareNames ...string) {
	m.cluster.t.Helper()
	if !m.cluster.world.RunUntil(DefaultSpareDelay+5*time.Second, func() bool { return m.hasRoles(voterCount, spareNames...) }) {
		m.cluster.t.Fatalf("%s knows members %+v, expected %d voters and the spares %q", m.name, m.replica.network.Known.List, voterCount, spareNames)
	}
}

// requireNoChangeFor fails if the membership that m knows changes within duration.
func (m *testMember) requireNoChangeFor(duration time.Duration) {
	m.cluster.t.Helper()
	known := m.replica.network.Known
	if version := known.Version; m.cluster.world.RunUntil(duration, func() bool { return known.Version != version }) {
		m.cluster.t.Fatalf("%s knows the changed members %+v at %v", m.name, known.List, m.cluster.world.Now())
	}
}

func (m *testMember) waitForOutgoingVoter() {
	m.cluster.t.Helper()
	if !m.cluster.world.RunUntil(DefaultSpareDelay+5*time.Second, func() bool { return m.replica.network.Known.FindOutgoing().RaftID != 0 }) {
		m.cluster.t.Fatalf("%s knows no outgoing voter", m.name)
	}
}

func TestSpareReplacesFailedVoterWhichReturnsAsSpare(t *testing.T) {
	t.Parallel()
	for _, voterCount := range []int{3, 5} {
		for _, disk := range []string{"intact", "old", "empty"} {
			t.Run(fmt.Sprint(voterCount, " voters, ", disk, " disk"), func(t *testing.T) {
				c, voters, spare := startClusterWithSpare(t, 1, voterCount)
				failed, oldDisk := voters[0], voters[0].copyDisk()
				failed.putMany("late", 20)
				failed.kill(true)
				spare.requireNoChangeFor(DefaultSpareDelay - time.Second)
				spare.waitForRoles(voterCount, failed.name)

				// No recovery awaits the failed member any more, although nothing was written since.
				c.world.Run(time.Second)
				for _, m := range c.listOthers(failed) {
					m.cutPower()
					m.start()
				}
				spare.putMany("swapped", 100)
				if disk != "intact" {
					failed.disk, failed.witness = map[string]*vfs.MemFS{"old": oldDisk, "empty": vfs.NewCrashableMem()}[disk], vfs.NewMem()
				}
				failed.start()
				c.requireConvergence()
				spare.requireNoChangeFor(2 * DefaultSpareDelay)

				spare.kill(true)
				failed.waitForRoles(voterCount, spare.name)
				c.requireConvergence()
				if count := voters[1].replica.Counters().SparePromotions.Load(); count != 1 {
					t.Errorf("%s counted %d promotions since its restart, expected 1", voters[1].name, count)
				}
			})
		}
	}
}

func TestElectionsDoNotRestartSpareDelay(t *testing.T) {
	c, voters, spare := startClusterWithSpare(t, 1, 3)
	voters[2].kill(true)
	for range 5 {
		c.world.Run(DefaultSpareDelay / 6)
		c.requireNoError(completeChange(c, admin.TransferRequest{From: c.waitForLeader().name}))
	}
	c.world.Run(DefaultSpareDelay / 4)
	if !spare.hasRoles(3, voters[2].name) {
		t.Errorf("the members are %+v, expected %s as the spare", spare.replica.network.Known.List, voters[2].name)
	}
}

func TestFlappingVoterKeepsItsVote(t *testing.T) {
	c, voters, spare := startClusterWithSpare(t, 1, 3)
	for range 4 {
		voters[1].kill(true)
		spare.requireNoChangeFor(DefaultSpareDelay - 10*time.Second)
		voters[1].start()
		spare.requireNoChangeFor(2 * time.Second)
	}
	c.requireConvergence()
}

func TestSpareReplacesVoterWhoseDiskHangs(t *testing.T) {
	_, voters, spare := startClusterWithSpare(t, 1, 3)
	voters[1].hangDisk()
	voters[0].put("key", nil)
	spare.waitForRoles(3, voters[1].name)
}

func TestLaterLeaderCompletesSwap(t *testing.T) {
	for seed := range *seedCount {
		c, voters, spare := startClusterWithSpare(t, seed, 3)
		leader, failed := voters[0], voters[1]
		failed.kill(true)
		leader.waitForOutgoingVoter()
		leader.kill(true)
		// Two of four voters elect nobody. With the outgoing one they do, and it may win.
		failed.start()
		spare.waitForRoles(3, failed.name)
		leader.start()
		c.requireConvergence()
	}
}

func TestMinorityPromotesNoSpare(t *testing.T) {
	c, voters, spare := startClusterWithSpare(t, 1, 3)
	voters[1].kill(true)
	voters[2].kill(true)
	spare.requireNoChangeFor(3 * DefaultSpareDelay)
	// The time without a leader does not count.
	voters[1].start()
	spare.requireNoChangeFor(DefaultSpareDelay / 2)
	spare.waitForRoles(3, voters[2].name)
	c.requireConvergence()
}

func TestPartitionedLeaderReturnsAsSpare(t *testing.T) {
	c, voters, spare := startClusterWithSpare(t, 1, 3)
	c.setIsolated(voters[0], true)
	spare.waitForRoles(3, voters[0].name)
	spare.putMany("late", 100)
	c.setIsolated(voters[0], false)
	c.requireConvergence()
	voters[0].waitForRoles(3, voters[0].name)
}

func TestSparesReplaceVotersOneAtATime(t *testing.T) {
	c, voters, spare := startClusterWithSpare(t, 1, 5)
	c.addSpare("s2")
	failed := slices.SortedFunc(slices.Values(voters[1:3]), func(a, b *testMember) int { return strings.Compare(a.name, b.name) })
	failed[0].kill(true)
	failed[1].kill(true)
	c.world.RunUntil(2*DefaultSpareDelay, func() bool { return spare.replica.network.Known.CountVoters() > 6 })
	if !spare.hasRoles(5, failed[0].name, failed[1].name) {
		t.Errorf("the members are %+v, expected never more than 6 voters, and both failed ones as spares", spare.replica.network.Known.List)
	}
	c.requireConvergence()
}

// fixedMemory reports a quota that a test can change.
type fixedMemory struct {
	base.UnlimitedMemory
	quotaBytes uint64
}

func (m *fixedMemory) GetLimit() kv.MemoryLimit {
	return kv.MemoryLimit{Member: "member", Bytes: 1 << 30, QuotaBytes: m.quotaBytes, LeaseQuotaBytes: 1 << 20}
}

func TestUnusableSpareIsNotPromoted(t *testing.T) {
	for name, breakSpare := range map[string]func(spare *testMember, memory *fixedMemory) (repair func()){
		"unreachable": func(spare *testMember, _ *fixedMemory) func() {
			spare.cluster.setIsolated(spare, true)
			return func() { spare.cluster.setIsolated(spare, false) }
		},
		"behind": func(spare *testMember, _ *fixedMemory) func() { return spare.pauseLogWrites() },
		"too small": func(_ *testMember, memory *fixedMemory) func() {
			memory.quotaBytes = 1 << 10
			return func() { memory.quotaBytes = 1 << 30 }
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, voters, spare := startClusterWithSpare(t, 1, 3)
			for _, m := range c.members {
				m.kill(false)
				m.memory = &fixedMemory{quotaBytes: 1 << 30}
			}
			c.startAll()
			c.requireConvergence()
			voters[2].kill(true)
			memory, _ := spare.memory.(*fixedMemory)
			repair := breakSpare(spare, memory)
			voters[0].putMany("late", 20)
			voters[0].requireNoChangeFor(2 * DefaultSpareDelay)
			repair()
			spare.waitForRoles(3, voters[2].name)
			c.requireConvergence()
		})
	}
}

func TestAdministratorsChangeFollowsSwap(t *testing.T) {
	c, voters, spare := startClusterWithSpare(t, 1, 3)
	c.world.WorkLatency = func(string) time.Duration { return 100 * time.Millisecond }
	voters[2].kill(true)
	voters[0].waitForOutgoingVoter()
	// Before the demotion, this removal would leave three voters, and the demotion then two.
	if progress, err := requestChange(voters[0], admin.RemoveRequest{Name: voters[1].name}); err != nil || !strings.Contains(progress.Waiting, "demoted") {
		t.Fatalf("the removal returned %+v, %v; expected it to wait for the demotion", progress, err)
	}
	c.removeMember(voters[2])
	spare.waitForRoles(3)
	c.requireConvergence()
}

func TestSpareBecomesThirdVoter(t *testing.T) {
	c, voters, spare := startClusterWithSpare(t, 1, 3)
	c.removeMember(voters[0])
	c.world.Run(2 * time.Second)
	if !spare.hasRoles(3) {
		t.Errorf("the members are %+v, expected three voters", spare.replica.network.Known.List)
	}
}

func TestReplacementPassesOnTheRole(t *testing.T) {
	for _, voterCount := range []int{1, 3} {
		c, voters, spare := startClusterWithSpare(t, 1, voterCount)
		replaceMember := func(old, successor *testMember) {
			t.Helper()
			for range 2 {
				c.requireNoError(completeChange(c, admin.ReplaceRequest{OldName: old.name, Name: successor.name, Address: successor.name}))
			}
			old.kill(false)
			c.members = c.listOthers(old)
			c.requireConvergence()
		}
		first := c.startEmptyMember("n1")
		replaceMember(voters[0], first)
		first.waitForRoles(voterCount, spare.name)
		second := c.startEmptyMember("n2")
		replaceMember(spare, second)
		first.waitForRoles(voterCount, second.name)
		replaceMember(first, second)
		second.waitForRoles(voterCount)
		requireRefusal(t, completeChange(c, admin.ReplaceRequest{OldName: "absent", Name: "n3", Address: "n3"}), "is not a member")
		if voterCount > 1 {
			requireRefusal(t, completeChange(c, admin.ReplaceRequest{OldName: voters[1].name, Name: second.name, Address: second.name}), "both voters")
		}
	}
}

func TestSparesAndReplacementsNeedLevel7(t *testing.T) {
	c, _ := startVotersAtLevel(t, 1, 3, statemachine.OldestServingLevel)
	for _, request := range []admin.Request{
		admin.AddRequest{Name: "s1", Address: "s1", IsSpare: true}, admin.ReplaceRequest{OldName: "m1", Name: "n1", Address: "n1"}, admin.RosterRequest{},
	} {
		requireRefusal(t, completeChange(c, request), "need feature level 7")
	}
}

func TestFormerVotersWithTwoBadDisksAwaitTheirSpare(t *testing.T) {
	c, voters, spare := startClusterWithSpare(t, 1, 3)
	stale, emptied, rolledBack := voters[0], voters[1], voters[2]
	oldDisk := rolledBack.copyDisk()
	stale.kill(true)
	spare.waitForRoles(3, stale.name)
	spare.putMany("swapped", 3)
	spare.kill(false)
	emptied.cutPower()
	rolledBack.cutPower()
	emptied.disk, rolledBack.disk = vfs.NewCrashableMem(), oldDisk
	for _, m := range voters {
		m.start()
	}
	if c.world.RunUntil(10*time.Second, func() bool { return stale.health.HasLeader }) {
		t.Fatal("the former voters elected a leader without the promoted spare")
	}
	requireAwaitedMembers(t, rolledBack, spare.name)
	spare.start()
	c.requireConvergence()
}

func TestFormerVotersElectNoSecondLeaderInPartition(t *testing.T) {
	c, voters, first := startClusterWithSpare(t, 1, 3)
	second := c.addSpare("s2")
	c.requireConvergence()
	stale, emptied, rolledBack := voters[0], voters[1], voters[2]
	oldDisk := rolledBack.copyDisk()
	for _, failed := range voters[:2] {
		failed.kill(true)
		if !c.world.RunUntil(2*DefaultSpareDelay, func() bool {
			known := rolledBack.replica.network.Known
			return known.CountVoters() == 3 && slices.Contains(known.ListNames(known.ListSpares()), failed.name)
		}) {
			t.Fatalf("%s was not replaced", failed.name)
		}
	}
	rolledBack.cutPower()
	c.world.Run(time.Second) // Its pings in flight would announce the current members.
	emptied.disk, emptied.witness, rolledBack.disk = vfs.NewCrashableMem(), vfs.NewMem(), oldDisk
	for _, m := range voters {
		c.blockLink(m, first)
		c.blockLink(m, second)
		m.start()
	}
	if c.world.RunUntil(10*time.Second, func() bool { return stale.health.HasLeader }) {
		t.Fatal("the former voters elected a second leader")
	}
	requireAwaitedMembers(t, rolledBack, first.name, second.name)
	c.waitForLeader().putMany("current", 3)
}

func TestForcedRecoveryOverridesAwaitedSpare(t *testing.T) {
	c, voters, spare := startClusterWithSpare(t, 1, 3)
	c.requireConvergence()
	for _, m := range c.members {
		m.cutPower()
	}
	voters[1].disk = vfs.NewCrashableMem()
	for _, m := range voters {
		m.start()
	}
	c.world.Run(10 * time.Second)
	requireAwaitedMembers(t, voters[0], spare.name)
	c.requireNoError(voters[0].requestForce(event.RoleAdmin))
	c.waitForLeader().putMany("forced", 3)
}
