package member

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/admin"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/state/statemachine"
)

func newReplaceRequest(oldName, name string) admin.ReplaceRequest {
	return admin.ReplaceRequest{OldName: oldName, Name: name, Address: name}
}

// beginReplacement sends one request, like a command that is interrupted, and waits for the change that it proposes.
func (c *testCluster) beginReplacement(oldName, name string) {
	c.t.Helper()
	leader := c.waitForLeader()
	version := leader.replica.network.Known.Version
	_, err := requestChange(leader, newReplaceRequest(oldName, name))
	c.requireNoError(err)
	c.waitUntil("the change is applied", func() bool { return leader.replica.network.Known.Version > version })
}

// waitForMembers waits until m is a voter or a spare, and knows these roles, no replacement, and no member called absentName.
func (m *testMember) waitForMembers(absentName string, voterCount int, spareNames ...string) {
	m.cluster.t.Helper()
	m.cluster.waitUntil("the replacement is complete", func() bool {
		known := m.replica.network.Known
		return known.IsConfirmed && !known.HasReplacement() && known.FindName(absentName).RaftID == 0 &&
			m.hasRoles(voterCount, spareNames...) && (known.FindName(m.name).IsVoter || slices.Contains(spareNames, m.name))
	})
}

func TestLaterLeaderCompletesInterruptedReplacement(t *testing.T) {
	for _, voterCount := range []int{1, 3, 5} {
		c := startTestCluster(t, 1, voterCount)
		old := c.waitForLeader()
		c.beginReplacement(old.name, "n1")
		for _, m := range c.members {
			m.kill(false)
		}
		c.startAll()
		c.startEmptyMember("n1").waitForMembers(old.name, voterCount)
		c.requireNoError(completeChange(c, newReplaceRequest(old.name, "n1")))
	}
}

func TestReplacedVoterNeverSucceedsFailedVoter(t *testing.T) {
	for _, level := range []statemachine.FeatureLevel{statemachine.LevelCapacity, statemachine.NewestLevel} {
		c, _ := startVotersAtLevel(t, 1, 3, level)
		leader := c.waitForLeader()
		others := c.listOthers(leader)
		others[0].kill(true)
		c.world.Run(2 * DefaultSpareDelay)
		successor := c.startEmptyMember("n1")
		// No request follows the promotion.
		for range 100 {
			if c.world.Run(200 * time.Millisecond); leader.replica.network.Known.FindName("n1").IsVoter {
				break
			}
			if _, err := requestChange(c.waitForLeader(), newReplaceRequest(others[1].name, "n1")); !kv.IsRetryable(err) {
				c.requireNoError(err)
			}
		}
		successor.waitForMembers(others[1].name, 3)
		if actual := leader.snapshot.Level; actual != level {
			t.Errorf("the feature level is %d, expected %d", actual, level)
		}
	}
}

func TestSuccessorGetsRoleOfRemovedMember(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		c := startTestCluster(t, 1, voterCount)
		old := c.listOthers(c.waitForLeader())[0]
		c.beginReplacement(old.name, "n1")
		c.removeMember(old)
		c.startEmptyMember("n1").waitForMembers(old.name, voterCount)
	}
}

func TestSuccessorBecomesSpareIfSpareHasTakenTheVote(t *testing.T) {
	for _, event := range []string{"voter removed", "voter failed", "spare removed"} {
		t.Run(event, func(t *testing.T) {
			c, voters, spare := startClusterWithSpare(t, 1, 3)
			old := voters[1]
			if event == "spare removed" {
				old = spare
			}
			c.beginReplacement(old.name, "n1")
			if event == "voter failed" {
				old.kill(true)
				spare.waitForRoles(3, old.name)
			} else {
				c.removeMember(old)
				c.world.Run(3 * time.Second)
			}
			if progress, err := requestChange(c.waitForLeader(), newReplaceRequest(old.name, "n1")); err != nil || !strings.Contains(progress.Waiting, "catch up") {
				t.Errorf("before n1 has run, the request returned %+v and %v, expected a wait for n1", progress, err)
			}
			c.startEmptyMember("n1").waitForMembers(old.name, 3, "n1")
			c.requireNoError(completeChange(c, newReplaceRequest(old.name, "n1")))
		})
	}
}

func TestMemberTakesPartInOneReplacementUntilItIsWithdrawn(t *testing.T) {
	c, voters, spare := startClusterWithSpare(t, 1, 3)
	spare.kill(true)
	c.world.Run(5 * time.Second)
	c.beginReplacement(voters[1].name, spare.name)
	for _, request := range []admin.Request{
		newReplaceRequest(voters[1].name, "n1"), newReplaceRequest(voters[2].name, spare.name), newReplaceRequest(spare.name, "n1"),
		admin.AddRequest{Name: spare.name, Address: spare.name},
	} {
		requireRefusal(t, completeChange(c, request), fmt.Sprintf("%s is to replace %s", spare.name, voters[1].name))
	}
	c.removeMember(spare)
	voters[1].waitForMembers(spare.name, 3)
	c.startEmptyMember("n1")
	c.requireNoError(completeChange(c, newReplaceRequest(voters[1].name, "n1")))
}

func TestPromotedSpareCompletesItsAddition(t *testing.T) {
	c, voters, spare := startClusterWithSpare(t, 1, 3)
	voters[1].kill(true)
	spare.waitForRoles(3, voters[1].name)
	c.requireNoError(completeChange(c, admin.AddRequest{Name: spare.name, Address: spare.name, IsSpare: true}))
}

func TestReplacementThatIsRefusedForMemoryIsWithdrawn(t *testing.T) {
	c := newTestCluster(t, 1, 3, 0)
	for _, m := range c.members {
		m.memory = &fixedMemory{quotaBytes: 1 << 30}
	}
	c.startAll()
	leader := c.waitForLeader()
	leader.putMany("key", 100)
	c.world.Run(5 * time.Second)
	old := c.listOthers(leader)[0]
	c.beginReplacement(old.name, "n1")
	successor, memory := c.startEmptyMember("n1"), &fixedMemory{quotaBytes: 1 << 10}
	successor.kill(false)
	successor.memory = memory
	successor.start()
	requireRefusal(t, completeChange(c, newReplaceRequest(old.name, "n1")), "too small for a voter")
	memory.quotaBytes = 1 << 30
	leader.requireNoChangeFor(10 * time.Second)
	c.requireNoError(completeChange(c, newReplaceRequest(old.name, "n1")))
	requireRefusal(t, completeChange(c, admin.RemoveRequest{Name: "n1", IsWithdrawal: true}), admin.LateWithdrawalRefusal)
}
