package member

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holloway.example/rootcast/internal/model/admin"
	"holloway.example/rootcast/internal/platform/event"
)

func requireAwaitedMembers(t *testing.T, m *testMember, expected ...string) {
	t.Helper()
	if awaited := m.collectStatus().AwaitedMembers; !slices.Equal(awaited, expected) {
		t.Fatalf("the status of %s awaits %q, expected %q", m.name, awaited, expected)
	}
}

// requireNotServingFor allows the other members to have a leader.
func requireNotServingFor(t *testing.T, duration time.Duration, m *testMember) {
	t.Helper()
	if m.cluster.world.RunUntil(duration, func() bool { return m.health.IsServing || m.health.IsLeader }) {
		t.Fatalf("%s serves or leads: its health is %+v", m.name, m.health)
	}
}

// startGrownCluster returns the first member of a store that grew from one voter to three, and its disk from before that.
func startGrownCluster(t *testing.T) (first *testMember, oldDisk *vfs.MemFS) {
	c := startTestCluster(t, 1, 1)
	first = c.members[0]
	first.putMany("early", 5)
	oldDisk = first.copyDisk()
	c.addMember(c.startEmptyMember("m2"), false)
	c.addMember(c.startEmptyMember("m3"), false)
	first.putMany("late", 20)
	return first, oldDisk
}

func TestOldDiskOfSoleVoterAwaitsClusterFileMembers(t *testing.T) {
	first, oldDisk := startGrownCluster(t)
	c := first.cluster
	first.cutPower()
	first.disk = oldDisk
	c.setIsolated(first, true)
	first.start()
	requireNotServingFor(t, 10*time.Second, first)
	requireAwaitedMembers(t, first, "m2", "m3")
	c.setIsolated(first, false)
	c.requireConvergence()
	requireMemberNames(t, first, "m1", "m2", "m3")
}

// No member dials a removed one.
func TestOldDiskOfSoleVoterLearnsOfItsRemoval(t *testing.T) {
	first, oldDisk := startGrownCluster(t)
	c, listed := first.cluster, first.cluster.members
	c.removeMember(first)
	first.cutPower()
	c.members, first.disk = listed, oldDisk
	first.start()
	requireNotServingFor(t, 10*time.Second, first)
	if !first.replica.network.Known.IsRemoved() {
		t.Error("the member does not know of its removal")
	}
}

func TestOldDiskOfSoleVoterDoesNotRecoverBehindItsLearner(t *testing.T) {
	c := newTestCluster(t, 1, 1, 1)
	c.startAll()
	voter, learner := c.members[0], c.members[1]
	oldDisk := voter.copyDisk()
	learner.putMany("late", 5)
	voter.cutPower()
	voter.disk = oldDisk
	voter.start()
	c.requireNoServiceFor(10*time.Second, voter)
	requireAwaitedMembers(t, voter, learner.name)

	if err := voter.requestForce(event.RoleAdmin); err == nil || !strings.Contains(err.Error(), `learner "m2" has a more recent log`) {
		t.Fatalf("forcing behind a running learner returned %v, expected a refusal that names it", err)
	}
	learner.kill(false)
	c.requireNoError(voter.requestForce(event.RoleAdmin))
	learner.start()
	c.waitUntil("the learner joins the new store", func() bool { return learner.snapshot.Store == newStore })
	clear(c.acknowledged)
	c.requireConvergence()
}

// The disk is of three voters, and a removed member reports that only this one is left.
func TestOldDiskDoesNotRecoverAloneAfterStoreShrank(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	listed := c.members
	last := listed[0]
	oldDisk := last.copyDisk()
	c.removeMember(listed[1])
	c.removeMember(listed[2])
	last.putMany("late", 5)
	last.cutPower()
	c.members, last.disk = listed, oldDisk
	last.start()
	requireNotServingFor(t, 10*time.Second, last)
	requireAwaitedMembers(t, last, "m1", "m2", "m3")
}

func TestRebootedSoleVoterResumesOnlyByForcedRecovery(t *testing.T) {
	c := newTestCluster(t, 1, 1, 1)
	c.startAll()
	voter, learner := c.members[0], c.members[1]
	learner.putMany("key", 5)
	spare := c.startEmptyMember("m3")
	for _, m := range c.members {
		m.cutPower()
	}
	voter.start()
	c.requireNoServiceFor(5*time.Second, voter)
	requireAwaitedMembers(t, voter, learner.name, spare.name)
	learner.start()
	spare.start()
	c.requireNoServiceFor(5*time.Second, voter)
	requireAwaitedMembers(t, voter, voter.name)
	c.requireNoError(voter.requestForce(event.RoleAdmin))
	c.waitUntil("the learner joins the new store", func() bool { return learner.snapshot.Store == newStore })
	c.members = c.listOthers(spare)
	c.requireConvergence()
}

func TestOldDiskAndClusterFileOfSoleVoterStartNoSecondHistory(t *testing.T) {
	first, oldDisk := startGrownCluster(t)
	c, current := first.cluster, first.cluster.members
	first.cutPower()
	c.setIsolated(first, true)
	c.members, first.disk = current[:1], oldDisk
	first.start()
	requireNotServingFor(t, 10*time.Second, first)
	c.members = current
	c.setIsolated(first, false)
	c.requireConvergence()
}

func TestSoleVoterAwaitsLearnerOfAnotherStore(t *testing.T) {
	c := newTestCluster(t, 1, 1, 1)
	c.startAll()
	voter, learner := c.members[0], c.members[1]
	oldDisk := voter.copyDisk()
	voter.bootstrapAgain()
	learner.bootstrapAgain()
	c.requireConvergence()
	voter.cutPower()
	voter.disk = oldDisk
	voter.start()
	requireNotServingFor(t, 12*time.Second, voter)
	requireAwaitedMembers(t, voter, learner.name)
}

// The voter loses power before its disk records that the removal is committed, and learns that from the removed member.
func TestForcedRecoveryKeepsCommittedRemovalInLog(t *testing.T) {
	c := startTestCluster(t, 1, 2)
	c.requireConvergence()
	voter := c.waitForLeader()
	removed := c.listOthers(voter)[0]
	_, err := requestChange(voter, admin.RemoveRequest{Name: removed.name})
	c.requireNoError(err)
	c.waitUntil("the member knows of its removal", removed.replica.network.Known.IsRemoved)
	voter.cutPower()
	voter.start()
	if voterCount := voter.replica.pipeline.Applied.Members.CountVoters(); voterCount != 2 {
		t.Fatalf("the disk has applied a membership of %d voters, expected 2", voterCount)
	}
	c.requireNoServiceFor(5*time.Second, voter)
	c.requireNoError(voter.requestForce(event.RoleAdmin))
	c.members = c.listOthers(removed)
	c.requireConvergence()
}
