package member

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"holloway.example/rootcast/internal/member/raftnode"
)

const catchUpValueBytes = 2000

// putValues writes count values to keyCount keys, in entries of valuesPerEntry.
func (m *testMember) putValues(count, keyCount, valuesPerEntry int) {
	for index := range count {
		key, value := fmt.Sprint("key/", index%keyCount), make([]byte, catchUpValueBytes)
		if (index+1)%valuesPerEntry != 0 {
			m.propose(key, value)
		} else {
			m.put(key, value)
			m.cluster.world.Run(2 * time.Millisecond)
		}
	}
}

// stallApply gives an idle member the backlog of an apply job that does not end.
func stallApply(c *raftnode.Node) {
	c.Log.UnappliedBytes += 2 * c.Config.GetMaxUnappliedBytes()
	c.Applies.JobCount++
}

func TestLogIsKeptForConnectedFollowerWhileSmallerThanCheckpoint(t *testing.T) {
	const keyCount = 720
	for _, test := range []struct {
		name          string
		writeCount    int
		isConnected   bool
		transferCount uint64
	}{
		{"connected", keyCount / 2, true, 0},
		{"log is larger", 2 * keyCount, true, 1},
		{"disconnected", keyCount / 2, false, 1},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := startTestCluster(t, 1, 3)
			leader := c.waitForLeader()
			follower := c.listOthers(leader)[0]
			leader.putValues(keyCount, keyCount, 40)
			c.requireConvergence()
			c.world.Run(10 * time.Second)
			previousCount, followerIndex := leader.replica.Counters().SentCheckpoints.Load(), follower.snapshot.Index

			stallApply(follower.replica.supervisor.Node)
			c.setIsolated(follower, !test.isConnected)
			for range 3 {
				leader.putValues(test.writeCount/3, 10, 10)
				c.world.Run(time.Second)
			}
			if index := leader.replica.disk.Store.Checkpoint().Metadata.GetIndex(); index <= followerIndex {
				t.Fatalf("the leader's checkpoint has index %d, expected more than %d", index, followerIndex)
			}
			follower.kill(false)
			c.setIsolated(follower, false)
			follower.start()
			c.requireConvergence()
			if count := leader.replica.Counters().SentCheckpoints.Load() - previousCount; count != test.transferCount {
				t.Errorf("the leader sent %d checkpoints, expected %d", count, test.transferCount)
			}
		})
	}
}

func TestFollowerWithApplyBacklogReceivesEachEntryOnce(t *testing.T) {
	const entryCount = 20
	c := startTestCluster(t, 1, 3)
	c.world.Run(time.Second)
	leader := c.waitForLeader()
	follower := c.listOthers(leader)[0].replica.supervisor.Node
	stallApply(follower)
	leader.putMany("key", entryCount)
	c.world.Run(time.Second)
	if len(follower.Deferred.Messages) != entryCount {
		t.Fatalf("the follower holds %d appends, expected %d", len(follower.Deferred.Messages), entryCount)
	}
	follower.Applies.JobCount--
	c.setIsolated(leader, true)
	c.world.Run(2 * DefaultTickInterval)
	if expected := leader.replica.supervisor.Node.Log.EndIndex; follower.Log.EndIndex != expected {
		t.Fatalf("the follower's log ends at index %d, expected %d", follower.Log.EndIndex, expected)
	}
	c.setIsolated(leader, false)
	c.requireConvergence()
}

// The follower's acknowledgments take roundTrip, so the least congestion window needs several round trips for its backlog.
func TestCatchUpStaysWithinTheCongestionWindow(t *testing.T) {
	const roundTrip = 200 * time.Millisecond
	for name, transferCount := range map[string]uint64{"log": 0, "checkpoint": 1} {
		t.Run(name, func(t *testing.T) {
			c := startTestCluster(t, 1, 3)
			leader := c.waitForLeader()
			follower, sender := c.listOthers(leader)[0], leader.replica.supervisor.Node
			if transferCount == 0 {
				sender.Checkpointer.RetryTick = math.MaxInt
			}
			receiver := leader.replica.network.FindID(follower.replica.network.Known.Self.RaftID)
			follower.kill(false)
			leader.putValues(400, 400, 1)
			c.world.NetworkLatency = func(from, _ string) time.Duration {
				if from == follower.name {
					return roundTrip
				}
				return 100 * time.Microsecond
			}
			version, deadline, peakBytes := leader.snapshot.Version, c.world.Now()+testTimeout, 0
			follower.start()
			for follower.snapshot.Version < version && c.world.Now() < deadline {
				leader.put("small", nil)
				c.world.Run(20 * time.Millisecond)
				followers := leader.replica.GetStats().Followers
				inFlightBytes, unitBytes := followers[slices.Index(leader.replica.network.Peers, receiver)].InFlightBytes, raftnode.MaxAppendBytes
				if transfer := sender.Sender.GetTransfer(receiver); transfer != nil {
					unitBytes = sender.Config.GetChunkBytes()
					inFlightBytes = transfer.UnansweredCount * unitBytes
				}
				if limit := sender.Sender.CongestionWindow.GetLimit(c.world.Now()) + 2*unitBytes; inFlightBytes > limit {
					t.Fatalf("%d bytes are in flight, expected at most %d", inFlightBytes, limit)
				}
				peakBytes = max(peakBytes, inFlightBytes)
			}
			if follower.snapshot.Version < version || peakBytes == 0 || peakBytes > 200*catchUpValueBytes {
				t.Errorf("the follower has version %d after a peak of %d bytes in flight, expected version %d and at most half of its backlog",
					follower.snapshot.Version, peakBytes, version)
			}
			c.requireConvergence()
			if leader.replica.Counters().SentCheckpoints.Load() != transferCount {
				t.Errorf("the leader sent %d checkpoints, expected %d", leader.replica.Counters().SentCheckpoints.Load(), transferCount)
			}
		})
	}
}

// The recovery ends the leader's term, and it wins the next one while appends of the old term are still in flight.
func TestRecoveryOfOneMemberSendsNoCheckpointToOthers(t *testing.T) {
	t.Parallel()
	for seed := range 2 * *seedCount {
		c := newTestCluster(t, seed, 5, 0)
		c.checkpointLogBytes = 256 << 10
		c.startAll()
		leader := c.waitForLeader()
		c.requireConvergence()
		followers := c.listOthers(leader)
		c.world.NetworkLatency = func(_, to string) time.Duration {
			if to == followers[1].name {
				return c.world.DrawDuration(time.Millisecond, 100*time.Millisecond)
			}
			return time.Millisecond
		}
		followers[0].cutPower()
		followers[0].start()
		for range 300 {
			leader.propose("key", nil)
			c.world.Run(2 * time.Millisecond)
		}
		c.requireConvergence()
		for _, m := range c.members {
			if count := m.replica.Counters().SentCheckpoints.Load(); count != 0 {
				t.Fatalf("seed %d: %s sent %d checkpoints, expected 0", seed, m.name, count)
			}
		}
	}
}

// The least congestion window would need 50 round trips for the backlog.
func TestCongestionWindowDoesNotDelayAFollowerThatCommitsNeed(t *testing.T) {
	for name, disable := range map[string]func(other *testMember){
		"killed":       func(other *testMember) { other.kill(false) },
		"stalled disk": func(other *testMember) { other.cluster.stallWorkers(other) },
	} {
		t.Run(name, func(t *testing.T) {
			c, leader := startStagingCluster(t)
			lagging, other := c.listOthers(leader)[0], c.listOthers(leader)[1]
			lagging.kill(false)
			leader.putValues(400, 400, 1)
			c.world.NetworkLatency = func(_, _ string) time.Duration { return 20 * time.Millisecond }
			lagging.start()
			// commitUntil keeps the store busy.
			commitUntil := func(condition func() bool) time.Duration {
				startTime := c.world.Now()
				for ; !condition() && c.world.Now() < startTime+testTimeout; c.world.Run(10 * time.Millisecond) {
					leader.propose("small", nil)
				}
				return c.world.Now() - startTime
			}
			commitUntil(func() bool { return leader.replica.Counters().AppendWaits.Load() > 0 })
			disable(other)
			index := leader.replica.supervisor.Node.Log.EndIndex
			if elapsed := commitUntil(func() bool { return leader.snapshot.Index > index }); elapsed > 700*time.Millisecond {
				t.Errorf("commits resumed after %v of simulated time, expected at most 700ms", elapsed)
			}
		})
	}
}
