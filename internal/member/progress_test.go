package member

import (
	"fmt"
	"testing"
	"time"

	"holloway.example/rootcast/internal/member/peernet"
	"holloway.example/rootcast/internal/platform/event/simulated"
)

// hangDisk stops the member's log writes, log reads, checkpoints and transfers permanently.
func (m *testMember) hangDisk() (background *pausedWorker) {
	background = new(pausedWorker)
	m.replica.env.DiskWorker, m.replica.env.BackgroundWorker = new(pausedWorker), background
	return background
}

// startWithLaggingFollower returns a leader, and a killed follower that needs a checkpoint of more chunks than a transfer's window.
func startWithLaggingFollower(t *testing.T) (c *testCluster, leader, lagging *testMember) {
	c = startTestCluster(t, 1, 3)
	leader = c.waitForLeader()
	lagging = c.listOthers(leader)[0]
	lagging.kill(false)
	leader.putValues(2000, 400, 10)
	c.world.Run(5 * time.Second)
	return c, leader, lagging
}

// requireCommit proposes through m until a commit succeeds.
func (m *testMember) requireCommit(timeout time.Duration) {
	c := m.cluster
	c.t.Helper()
	for deadline := c.world.Now() + timeout; c.world.Now() < deadline; {
		proposal := m.propose(fmt.Sprint("probe/", c.world.Now()), nil)
		c.world.Run(500 * time.Millisecond)
		if _, err := proposal.getResult(); err == nil {
			return
		}
	}
	c.t.Fatalf("no commit through %s succeeded within %s", m.name, timeout)
}

func TestLeaderWithHungDiskHandsOverWhileFollowerLags(t *testing.T) {
	c, leader, lagging := startWithLaggingFollower(t)
	leader.hangDisk()
	lagging.start()
	c.listOthers(leader)[1].requireCommit(10 * time.Second)
}

// dropBulkOutput makes every current and future bulk link from m to target lose its frames.
func (m *testMember) dropBulkOutput(target *testMember) {
	for _, peer := range m.replica.network.Peers {
		if _, isDiscarding := peer.Bulk.Conn.(discardingConn); peer.Name == target.name && peer.Bulk.Conn != nil && !isDiscarding {
			peer.Bulk.Conn = discardingConn{peer.Bulk.Conn}
		}
	}
	m.cluster.world.Schedule(100*time.Microsecond, func() { m.dropBulkOutput(target) })
}

// Each new connection answers its first ping, and then stalls.
func TestLeaderThatCannotReplicateStepsDown(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	leader := c.waitForLeader()
	c.requireConvergence()
	for _, follower := range c.listOthers(leader) {
		leader.dropBulkOutput(follower)
	}
	c.listOthers(leader)[0].requireCommit(6 * time.Second)
}

// The control links stay, and no new connection reaches the leader. It has no uncommitted entry.
func TestFollowersReplaceLeaderThatNoCommitReaches(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	leader := c.waitForLeader()
	c.requireConvergence()
	for _, follower := range c.listOthers(leader) {
		follower.replica.env.Config.DialAddresses = map[string]string{leader.name: "unreachable"}
		follower.dropBulkOutput(leader)
	}
	c.listOthers(leader)[0].requireCommit(8 * time.Second)
}

func TestLeaderConfirmsReadsWhileNoOtherMajorityExists(t *testing.T) {
	for name, injectFault := range map[string]func(leader, follower *testMember){
		"hung disk":    func(leader, _ *testMember) { leader.hangDisk() },
		"lost appends": func(leader, follower *testMember) { leader.dropBulkOutput(follower) },
		"no bulk link": func(leader, follower *testMember) {
			follower.replica.env.Config.DialAddresses = map[string]string{leader.name: "unreachable"}
			follower.dropBulkOutput(leader)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startTestCluster(t, 1, 3)
			leader := c.waitForLeader()
			c.requireConvergence()
			c.listOthers(leader)[0].kill(false)
			injectFault(leader, c.listOthers(leader)[1])
			leader.propose("key", nil)
			for range 30 {
				c.world.Run(500 * time.Millisecond)
				_, err := leader.confirm()
				c.requireNoError(err)
			}
		})
	}
}

func TestLeaderStaysWhileAllDisksHang(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	leader := c.waitForLeader()
	c.requireConvergence()
	for _, m := range c.members {
		m.hangDisk()
	}
	leader.propose("key", nil)
	c.world.Run(20 * time.Second)
	if !leader.replica.supervisor.Node.IsLeader() {
		t.Errorf("%s gave up leadership, although no member is faster", leader.name)
	}
}

func TestFollowerWithHungDiskRetainsNoLogOrMemory(t *testing.T) {
	c, leader, lagging := startWithLaggingFollower(t)
	lagging.start()
	c.waitUntil("the start of the transfer", func() bool {
		return lagging.replica.supervisor.Node != nil && lagging.replica.supervisor.Node.Receiver.Current != nil
	})
	background, transferIndex := lagging.hangDisk(), leader.snapshot.Index
	first := lagging.replica.supervisor.Node.Receiver.Current
	leader.putValues(int(64*c.checkpointLogBytes/catchUpValueBytes)+2000, 400, 10)
	c.world.Run(5 * time.Second)
	if firstIndex := leader.replica.disk.Store.FirstIndex(); firstIndex <= transferIndex+1 {
		t.Errorf("the leader's log starts at index %d, expected more than the transfer's %d", firstIndex, transferIndex)
	}
	c.world.Run(5 * time.Minute)
	if lagging.replica.supervisor.Node.Receiver.Current == first {
		t.Error("the stalled transfer is still open after 5 minutes")
	}
	if count := len(background.tasks); count > 24 {
		t.Errorf("%d tasks wait for the hung disk, expected the chunks of at most two transfers", count)
	}
}

func TestTransferThatFillsTheLinkCausesNoHandover(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, 5, 0)
	c.checkpointLogBytes, c.world.Machines = 256<<10, map[string]*simulated.Machine{}
	for _, m := range c.members {
		c.world.Machines[m.name] = &simulated.Machine{BytesPerSecond: 1e9}
	}
	c.startAll()
	leader := c.waitForLeader()
	lagging := c.listOthers(leader)[0]
	lagging.kill(false)
	for index := range 600 {
		leader.put(fmt.Sprint("key/", index), make([]byte, 30<<10))
	}
	for _, machine := range c.world.Machines {
		machine.BytesPerSecond = 600_000
	}
	c.world.Run(time.Minute)
	leader = c.waitForLeader()
	lagging.start()
	c.waitUntil("the end of the transfer", func() bool { return lagging.replica.Counters().InstalledCheckpoints.Load() > 0 })
	if count := leader.replica.Counters().SlowLeaderHandovers.Load(); count > 0 {
		t.Errorf("the leader handed over %d times during the transfer, expected 0", count)
	}
}

func TestReceivedCheckpointTakesFewSyncsAndIsDurable(t *testing.T) {
	c, _, lagging := startWithLaggingFollower(t)
	lagging.checkpointSyncCount = 0
	lagging.start()
	c.waitUntil("the end of the transfer", func() bool { return lagging.replica.Counters().InstalledCheckpoints.Load() > 0 })
	if lagging.checkpointSyncCount != 2 {
		t.Errorf("the checkpoint took %d syncs, expected one for its header and one for the rest", lagging.checkpointSyncCount)
	}
	index := lagging.replica.disk.Store.Checkpoint().Metadata.GetIndex()
	lagging.kill(false)
	c.setIsolated(lagging, true)
	lagging.start()
	c.waitUntil("the checkpoint is loaded", func() bool { return lagging.snapshot.Index >= index })
}

func (c *testCluster) blockLink(first, second *testMember) {
	c.world.SetBlocked(first.name, second.name, true)
	c.world.SetBlocked(second.name, first.name, true)
}

// The leader reaches no majority without itself, as if the follower behind the blocked link were down.
func TestFollowersReplaceLeaderWithHungDiskAndBlockedLink(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		for seed := range *seedCount {
			c := startTestCluster(t, seed, voterCount)
			leader := c.waitForLeader()
			c.requireConvergence()
			followers := c.listOthers(leader)
			c.blockLink(leader, followers[0])
			if voterCount == 5 {
				followers[2].kill(false)
			}
			c.world.Run(3 * time.Second)
			leader.put("key", nil)
			leader.hangDisk()
			followers[1].requireCommit(8 * time.Second)
		}
	}
}

func TestFollowersReplaceLeaderWithHungDiskThatReachesOnlyALaggingOne(t *testing.T) {
	c, leader, lagging := startWithLaggingFollower(t)
	current := c.listOthers(leader)[1]
	leader.hangDisk()
	lagging.start()
	c.world.Run(time.Second)
	c.blockLink(leader, current)
	current.requireCommit(8 * time.Second)
}

func TestLeaderWithBlockedLinkKeepsItsTermWhileItDelaysNoFollower(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	leader := c.waitForLeader()
	c.requireConvergence()
	node := leader.replica.supervisor.Node
	term := node.HardState.GetTerm()
	c.blockLink(leader, c.listOthers(leader)[0])
	c.world.Run(10 * time.Second)
	leader.putMany("key", 2000)
	c.listOthers(leader)[1].hangDisk()
	leader.propose("key", nil)
	if c.world.Run(20 * time.Second); node.HardState.GetTerm() != term {
		t.Errorf("the term is %d, expected %d", node.HardState.GetTerm(), term)
	}
}

func TestFollowerThatStillReceivesEntriesKeepsItsLeader(t *testing.T) {
	c, leader, lagging := startWithLaggingFollower(t)
	current, node := c.listOthers(leader)[1], leader.replica.supervisor.Node
	term := node.HardState.GetTerm()
	leader.hangDisk()
	lagging.start()
	c.world.Run(time.Second)
	c.blockLink(leader, current)
	// The simulated network cannot slow one connection, so the test reports the parts of a frame that never completes.
	for range 100 {
		lagging.replica.network.FindID(node.RaftID).Inbound[peernet.ChannelBulk].HandlePartialFrame(1, 1)
		c.world.Run(100 * time.Millisecond)
	}
	if node.HardState.GetTerm() != term {
		t.Errorf("the term is %d, expected %d", node.HardState.GetTerm(), term)
	}
	current.requireCommit(8 * time.Second)
}
