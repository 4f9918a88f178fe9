package member

import (
	"errors"
	"slices"
	"testing"
	"time"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/proposal"
	"holloway.example/rootcast/internal/state/statemachine"
)

func startStagingCluster(t *testing.T) (*testCluster, *testMember) {
	c := newTestCluster(t, 1, 3, 0)
	c.checkpointLogBytes = 0
	c.startAll()
	leader := c.waitForLeader()
	c.waitUntil("the feature level is raised", func() bool { return leader.snapshot.Level == statemachine.NewestLevel })
	c.requireConvergence()
	return c, leader
}

func TestLargeCommitDoesNotDelayFailover(t *testing.T) {
	c, leader := startStagingCluster(t)
	others := c.listOthers(leader)
	for _, m := range others {
		m.propose("large/"+m.name, make([]byte, 15<<20))
	}
	c.world.Run(3 * time.Millisecond)
	leader.process.SetPaused(true)
	startTime := c.world.Now()
	others[0].put("small", nil)
	if elapsed := c.world.Now() - startTime; elapsed > time.Second {
		t.Errorf("commits resumed after %s of simulated time, expected at most 1s", elapsed)
	}
	others[0].put("large", make([]byte, 15<<20))
}

func TestRetriedLargeCommitDoesNotPreventFailover(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	c.requireConvergence()
	leader := c.waitForLeader()
	c.setIsolated(leader, true)
	others := c.listOthers(leader)
	for range 4 {
		for _, m := range others {
			m.replica.Propose(make([]byte, 2*base.MaxEntryBytes), func(error) {})
		}
		c.world.Run(500 * time.Millisecond)
	}
	if !others[0].health.IsLeader && !others[1].health.IsLeader {
		t.Error("there is no new leader 2 s of simulated time after the partition")
	}
}

// A member stalls for as long as its largest entry takes to copy, so the size of entries is what prevents elections.
func TestSmallCommitPassesFragmentsOfLargeCommit(t *testing.T) {
	t.Parallel()
	c, leader := startStagingCluster(t)
	for _, m := range []*testMember{leader, c.listOthers(leader)[0]} {
		firstIndex := leader.snapshot.Index + 1
		large := m.propose("large", make([]byte, 12<<20))
		c.waitUntil("a fragment is applied", func() bool { return leader.snapshot.Index >= firstIndex })
		smallVersion := m.put("small", nil)
		if largeVersion, err := large.waitForResult(); err != nil || largeVersion < smallVersion || m.health.LossCount != large.lossCount {
			t.Fatalf("the large commit returned version %d and error %v, expected a version above %d in the same term", largeVersion, err, smallVersion)
		}
		c.requireConvergence()
		entries, err := leader.replica.disk.Store.Entries(firstIndex, leader.replica.disk.Store.LastIndex(), 1<<30)
		c.requireNoError(err)
		for single := range slices.Chunk(entries, 1) {
			if size := base.MeasureEntries(single); size > base.MaxEntryBytes+1024 {
				t.Fatalf("entry %d has %d bytes, expected about %d at most", single[0].GetIndex(), size, base.MaxEntryBytes)
			}
		}
	}
}

func TestWithdrawnCommitIsRefusedUnlessItHasStarted(t *testing.T) {
	t.Parallel()
	c, leader := startStagingCluster(t)
	for _, m := range []*testMember{leader, c.listOthers(leader)[0]} {
		started := leader.propose("started", make([]byte, 15<<20))
		c.waitUntil("a fragment is applied", func() bool { return leader.snapshot.StagedBytes > 0 })
		startedBytes := leader.replica.GetStats().StagedBytes
		// A follower forwards the first, and holds the second.
		queued := []*testProposal{m.propose("first", make([]byte, 3<<20)), m.propose("second", make([]byte, 3<<20))}
		c.waitUntil("the leader holds a further commit", func() bool { return leader.replica.GetStats().StagedBytes > startedBytes })
		for _, proposed := range append(queued, started) {
			proposed.member.replica.Withdraw(proposed.tag)
		}
		version, err := started.waitForResult()
		c.requireNoError(err)
		c.world.Run(time.Second)
		for _, proposed := range queued {
			if _, err := proposed.getResult(); !errors.Is(err, proposal.ErrWithdrawn) || leader.snapshot.Version != version {
				t.Errorf("commit %q through %s has error %v at version %d, expected a withdrawal and version %d",
					proposed.key, m.name, err, leader.snapshot.Version, version)
			}
		}
	}
}
