package member

import (
	"testing"
	"time"

	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/state/statemachine"
)

const testMTU = 8000

// mtuHandler implements testMember.mtuSources. Handshakes and pings pass until the stall.
type mtuHandler struct {
	event.Handler
	member    *testMember
	source    string
	isStalled bool
}

func (h *mtuHandler) checkSize(byteCount int) bool {
	h.isStalled = h.isStalled || byteCount > testMTU && h.member.mtuSources[h.source]
	return !h.isStalled
}

func (h *mtuHandler) HandleFrame(frame []byte) {
	if h.checkSize(len(frame)) {
		h.Handler.HandleFrame(frame)
	}
}

func (h *mtuHandler) HandlePartialFrame(byteCount, missingBytes int) {
	if handler, isPartial := h.Handler.(event.PartialFrameHandler); isPartial && h.checkSize(byteCount+missingBytes) {
		handler.HandlePartialFrame(byteCount, missingBytes)
	}
}

func (m *testMember) dropLargeFrames(sources ...*testMember) {
	m.mtuSources = map[string]bool{}
	for _, source := range sources {
		m.mtuSources[source.name] = true
	}
}

func startQuietCluster(t *testing.T, seed uint64, voterCount int) (c *testCluster, leader *testMember) {
	c = startTestCluster(t, seed, voterCount)
	leader = c.waitForLeader()
	c.waitUntil("the level rises", func() bool { return leader.snapshot.Level == statemachine.NewestLevel })
	c.requireConvergence()
	return c, leader
}

// One follower forwards one large commit. The others have no failure of their own.
func TestFollowersReplaceLeaderThatLosesLargePackets(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		for seed := range *seedCount {
			c, leader := startQuietCluster(t, seed, voterCount)
			follower := c.listOthers(leader)[int(seed)%(voterCount-1)]
			leader.dropLargeFrames(c.members...)
			follower.propose("large", make([]byte, 2*testMTU))
			if c.world.Run(5 * time.Second); leader.health.IsLeader {
				t.Fatalf("seed %d: the leader of %d voters still leads after 5 s", seed, voterCount)
			}
			_, err := follower.propose("large", make([]byte, largeValueBytes)).waitForResult()
			c.requireNoError(err)
			leader.dropLargeFrames()
			c.requireConvergence()
		}
	}
}

func TestLeaderKeepsItsTermIfOneFollowerLosesLargePackets(t *testing.T) {
	c, leader := startQuietCluster(t, 1, 3)
	node, follower := leader.replica.supervisor.Node, c.listOthers(leader)[0]
	term := node.HardState.GetTerm()
	leader.dropLargeFrames(follower)
	follower.propose("large", make([]byte, 2*testMTU))
	if c.world.Run(20 * time.Second); node.HardState.GetTerm() != term {
		t.Errorf("the term is %d, expected %d", node.HardState.GetTerm(), term)
	}
	leader.dropLargeFrames()
	follower.requireCommit(5 * time.Second)
}

func TestSmallCommitsPassLargeOnesThatNoLeaderCanReceive(t *testing.T) {
	c, leader := startQuietCluster(t, 1, 3)
	c.listOthers(leader)[0].kill(false)
	follower := c.listOthers(leader)[1]
	leader.dropLargeFrames(follower)
	follower.propose("large", make([]byte, largeValueBytes))
	c.world.Run(2 * time.Second)
	for range 20 {
		follower.propose("large", make([]byte, largeValueBytes))
		c.world.Run(500 * time.Millisecond)
		_, err := follower.propose("small", nil).waitForResult()
		c.requireNoError(err)
	}
}
