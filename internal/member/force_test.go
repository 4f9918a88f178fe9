package member

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holloway.example/rootcast/internal/member/recovery"
	"holloway.example/rootcast/internal/member/recovery/rejoin"
	"holloway.example/rootcast/internal/model/admin"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/platform/event"
)

// maxForceRounds bounds how often an operator tries a forced recovery on every member.
const maxForceRounds = 6

// changeMembersUnderLoad takes a few steps of adding the spare machines and of removing one voter.
func (f *faultRun) changeMembersUnderLoad() {
	removed := f.members[f.world.Random.IntN(3)]
	for range f.world.Random.IntN(24) {
		// The errors are refusals, which leave the membership as it was.
		if spare := f.members[3+f.world.Random.IntN(2)]; f.world.Random.IntN(3) == 0 {
			_, _ = requestChange(f.waitForLeader(), admin.RemoveRequest{Name: removed.name})
		} else {
			_, _ = requestChange(f.waitForLeader(), admin.AddRequest{Name: spare.name, Address: spare.name})
		}
		f.runLoad(f.world.DrawDuration(0, 400*time.Millisecond))
	}
}

func (f *faultRun) hasLeader() bool {
	return slices.ContainsFunc(f.members, func(m *testMember) bool { return m.health.IsLeader && m.health.IsServing })
}

// forceRecover stops each learner that m names as being ahead, as the refusal says, and restarts it afterwards.
func (f *faultRun) forceRecover(m *testMember) error {
	result := errNoResult
	request := rejoin.ForceRequest{NewStore: kv.StoreID(f.world.Random.Uint64()), NewGeneration: f.drawGeneration(), Selection: f.selection}
	m.replica.CollectStatus(func(status kv.Status) {
		m.replica.supervisor.ForceRecover(status, request, func(err error) { result = err })
	})
	f.waitUntil("forceRecover returns", func() bool { return !errors.Is(result, errNoResult) })
	refusal, isLearnerAhead := errors.AsType[*recovery.LearnerAheadError](result)
	if !isLearnerAhead {
		return result
	}
	learner := f.members[slices.IndexFunc(f.members, func(other *testMember) bool { return other.name == refusal.Name })]
	learner.kill(false)
	defer learner.start()
	return f.forceRecover(m)
}

// tryForcedRecovery asks each running member in turn, until one accepts or there is a leader.
func (f *faultRun) tryForcedRecovery() {
	for _, m := range f.members {
		if m.process == nil || f.world.RunUntil(time.Second, f.hasLeader) {
			continue
		}
		result := f.forceRecover(m)
		f.t.Logf("forcing on %s returned %v", m.name, result)
		if result == nil {
			f.world.RunUntil(5*time.Second, f.hasLeader)
			return
		}
	}
}

// All machines lose power during a membership change, with entries applied ahead of a slow disk. Some lose their disks.
func TestForcedRecoveryDuringMembershipChangesConverges(t *testing.T) {
	for seed := range 4 * *seedCount {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			f := &faultRun{testCluster: startTestCluster(t, seed, 3)}
			f.startEmptyMember("m4")
			f.startEmptyMember("m5")
			slow := f.chooseMember()
			f.world.WorkLatency = func(name string) time.Duration {
				if name == slow.name {
					return f.world.DrawDuration(0, 200*time.Millisecond)
				}
				return time.Millisecond
			}
			f.changeMembersUnderLoad()
			// A spare machine may not know of its promotion, and a learner cannot continue its log.
			known := f.waitForLeader().replica.network.Known.Set
			voters := slices.DeleteFunc(slices.Clone(f.members[:3]), func(m *testMember) bool { return !known.FindName(m.name).IsVoter })
			survivor := voters[f.world.Random.IntN(len(voters))]
			for _, m := range f.members {
				m.cutPower()
				if m != survivor && f.world.Random.IntN(2) == 0 {
					m.disk = vfs.NewCrashableMem()
				}
			}
			absent := f.chooseMember()
			for _, m := range f.listOthers(absent) {
				m.start()
			}
			f.tryForcedRecovery()
			absent.start()
			for range maxForceRounds {
				f.tryForcedRecovery()
			}
			f.requireConvergenceOfCurrentMembers()
		})
	}
}

// requireConvergenceOfCurrentMembers requires the acknowledged writes unless the store was replaced.
func (f *faultRun) requireConvergenceOfCurrentMembers() {
	for _, m := range f.members {
		f.requireNoError(m.fatalErr)
	}
	leader := f.waitForLeader()
	f.world.Run(5 * time.Second)
	current := leader.replica.network.Known.Set
	f.members = slices.DeleteFunc(slices.Clone(f.members), func(m *testMember) bool { return current.FindName(m.name).RaftID == 0 })
	if leader.snapshot.Store == f.firstStore {
		f.verifyProposals()
	} else {
		clear(f.acknowledged)
		f.requireConvergence()
	}
}

func TestReadDataDirectoryHasEveryAcknowledgedCommit(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	leader := c.waitForLeader()
	leader.putMany("early", 300)
	c.requireConvergence()
	version := leader.put("last", nil)
	c.world.Run(time.Second)
	expectedRoot := leader.snapshot.Tree.Root()
	for _, m := range c.members {
		m.kill(true) // No disk has the commit index of the last entry.
	}
	for _, m := range c.members {
		state, err := ReadDataDirectory(m.disk, "/data", m.buildConfig().Logger)
		c.requireNoError(err)
		if state.Store != c.firstStore || state.Version != version || state.Tree.Root() != expectedRoot {
			t.Errorf("%s has store %s at version %d, expected store %s at version %d with the leader's root", m.name, state.Store, state.Version, c.firstStore, version)
		}
		m.start()
		if m.replica.opened.DiskStatus != rejoin.DiskIntact {
			t.Errorf("the witness of %s has disk status %d after the read, expected %d", m.name, m.replica.opened.DiskStatus, rejoin.DiskIntact)
		}
	}
	c.requireConvergence()
}

// The learner has the old store's ID and no log, and its cluster file's voters have no majority in the new store.
func TestLearnerWithoutLogJoinsAfterForcedRecovery(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	founder, wiped, removed := c.members[0], c.members[1], c.members[2]
	learner := c.startEmptyMember("m4")
	listed := c.members
	c.removeMember(removed)
	removed.kill(false)
	_, err := requestChange(c.waitForLeader(), admin.AddRequest{Name: learner.name, Address: learner.name, IsLearner: true})
	c.requireNoError(err)
	c.waitUntil("the learner joins the store", func() bool { return learner.replica.network.Known.Self.Store == c.firstStore })
	learner.cutPower()
	founder.put("key", nil)
	c.world.Run(time.Second)
	founder.cutPower()
	wiped.cutPower()
	wiped.disk = vfs.NewCrashableMem()
	founder.start()
	wiped.start()
	c.requireNoServiceFor(5*time.Second, founder)
	c.requireNoError(founder.requestForce(event.RoleAdmin))
	c.members = listed
	learner.start()
	c.requireConvergence()
}

// proposeRemoval returns as soon as leader has proposed its first membership change.
func proposeRemoval(leader, removed *testMember) {
	hasProposed := func() bool { return leader.replica.Counters().ProposedChanges.Load() > 0 }
	for range 10 {
		openAdminStream(leader, admin.RemoveRequest{Name: removed.name})
		if leader.cluster.world.RunUntil(time.Second, hasProposed) {
			return
		}
	}
	leader.cluster.t.Fatalf("%s did not propose the removal of %s", leader.name, removed.name)
}

// The empty founder can become the sole voter before it has recovered, and then needs another command.
func TestForcedRecoveryCompletesPendingRemovalOfLogHolder(t *testing.T) {
	for seed := range uint64(16) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			f := &faultRun{testCluster: startTestCluster(t, seed, 2)}
			f.requireConvergence()
			leader := f.waitForLeader()
			removed := f.listOthers(leader)[0]
			proposeRemoval(leader, removed)
			f.waitUntil("the leader applies the removal", func() bool { return leader.replica.network.Known.CountVoters() == 1 })
			removed.cutPower()
			leader.cutPower()
			leader.disk = vfs.NewCrashableMem()
			leader.start()
			removed.start()
			f.world.Run(4 * time.Second)
			// The latency varies the step of the catch-up at which the founder's last tick occurs.
			f.world.WorkLatency = func(string) time.Duration { return time.Duration(seed+1) * time.Millisecond }
			f.requireNoError(f.forceRecover(removed))
			f.world.Run(5 * time.Second)
			f.tryForcedRecovery()
			removed.kill(false)
			f.requireConvergence()
		})
	}
}

// The removed member is a founder, and does not append the last entry of the forced log.
func TestForcedRecoveryCompletesPendingRemovalOfFounder(t *testing.T) {
	for seed := range uint64(16) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			c := startTestCluster(t, seed, 3)
			c.requireConvergence()
			leader := c.waitForLeader()
			removed, absent := c.listOthers(leader)[0], c.listOthers(leader)[1]
			proposeRemoval(leader, removed)
			absent.cutPower()
			c.world.Run(100 * time.Millisecond)
			leader.cutPower()
			removed.cutPower()
			for bit, m := range []*testMember{removed, absent} {
				if seed>>bit&1 != 0 {
					m.disk = vfs.NewCrashableMem()
				}
			}
			leader.start()
			removed.start()
			c.requireNoServiceFor(5*time.Second, leader)
			c.requireNoError(leader.requestForce(event.RoleAdmin))
			if c.world.RunUntil(5*time.Second, func() bool { return removed.replica.network.Known.IsRemoved() }) {
				t.Fatalf("the removal was committed without %s, expected it to need both remaining voters", absent.name)
			}
			absent.start()
			c.waitUntil("the removal is applied", func() bool { return removed.replica.network.Known.IsRemoved() })
			removed.kill(false)
			c.requireConvergence()
		})
	}
}
