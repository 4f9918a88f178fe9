package broker_test

import (
	"testing"
	"time"

	"holloway.example/rootcast/internal/broker/upstream"
	"holloway.example/rootcast/internal/server"
)

// announceLeader makes the relay's parent report name, which is empty during an election.
func (f *relayFixture) announceLeader(name string) {
	parent := f.followers[0]
	parent.leaderName = name
	parent.loop.Post(parent.server.AnnounceQuorum)
	f.Run(10 * time.Millisecond)
}

func (f *relayFixture) countForwardedCommits() (commitCount int) {
	for _, member := range append(f.followers, f.leader) {
		commitCount += member.commitCount
	}
	return commitCount
}

func TestRelayQueuesCommitsDuringElection(t *testing.T) {
	for name, endPause := range map[string]func(*relayFixture){
		"new leader": func(f *relayFixture) { f.announceLeader("follower1") },
		"timeout":    func(f *relayFixture) { f.Run(600 * time.Millisecond) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newRelayFixture(t)
			f.announceLeader("")
			previousCount := f.countForwardedCommits()
			f.client.send(makeCommit(1))
			f.client.expectValues(f.client.sendRead(atLeast(0), "key"), "")
			if f.Run(500 * time.Millisecond); f.countForwardedCommits() != previousCount {
				t.Fatal("the relay forwarded a commit while its parent knew no leader")
			}
			if endPause(f); f.countForwardedCommits() != previousCount+1 {
				t.Errorf("%d commits were forwarded after the pause, expected 1", f.countForwardedCommits()-previousCount)
			}
		})
	}
}

func TestRelayReturnsToPreferredParentOnceItHasCaughtUp(t *testing.T) {
	f := newRelayFixture(t)
	f.followers[1].write("key", "value")
	f.followers[0].quorumAge = time.Second
	f.Run(time.Second)
	f.expectParent("follower1")
	f.followers[0].quorumAge = 0
	hasReturned := func() bool { return f.relay.GetStats().ParentName == "follower0" }
	if f.RunUntil(time.Minute, hasReturned) {
		t.Fatal("the relay returned to a parent that lacks its version")
	}
	f.followers[0].write("key", "value")
	if !f.RunUntil(time.Minute, hasReturned) {
		t.Fatal("the relay did not return to its preferred parent")
	}
}

func TestRelayLeavesParentThatSendsOnlyHeartbeats(t *testing.T) {
	f := newRelayFixture(t)
	// The first follower never reaches the relay's version, so it answers no fetch.
	behind, current := f.followers[0], f.followers[2]
	current.write("key", "value")
	behind.quorumAge, f.followers[1].quorumAge = time.Second, time.Second
	f.Run(time.Second)
	f.expectParent("follower2")
	behind.quorumAge, current.quorumAge = 0, 2*upstream.MaxQuorumAge
	f.Run(2 * server.HeartbeatInterval)
	current.quorumAge = 0
	f.Run(time.Second)
	f.expectParent("follower0")
	f.client.sendRead(atLeast(0), "key")
	f.Run(time.Second)
	f.expectParent("follower2")
}

func TestRelayLeavesSilentParentThatOwesAFetch(t *testing.T) {
	f := newRelayFixture(t)
	f.announceLeader("leader")
	f.followers[0].process.Kill(true)
	f.leader.process.Kill(true)
	f.client.sendRead(atLeast(0), "key")
	f.Run(450 * time.Millisecond)
	f.expectParent("follower1")
}

func TestRelayPrefersFollowerAfterParentCloses(t *testing.T) {
	f := newRelayFixture(t)
	f.followers[0].process.Kill(false)
	f.Run(50 * time.Millisecond)
	f.expectParent("follower1")
}

func TestRelayLeavesNewLeaderWhilePreferredParentsAreSilent(t *testing.T) {
	f := newRelayFixture(t)
	f.followers[0].process.Kill(true)
	f.leader.process.Kill(true)
	f.followers[1].leaderName, f.followers[2].leaderName = "follower1", "follower1"
	if !f.RunUntil(time.Minute, func() bool { return f.relay.GetStats().ParentName == "follower2" }) {
		t.Fatalf("the relay's parent is %q, expected the remaining follower", f.relay.GetStats().ParentName)
	}
}

func TestRelayQueuesCommitsWhileLeaderHandsOver(t *testing.T) {
	f := newRelayFixture(t)
	f.leader.leaderName = ""
	f.leader.loop.Post(f.leader.server.AnnounceQuorum)
	f.Run(10 * time.Millisecond)
	previousCount := f.countForwardedCommits()
	f.client.send(makeCommit(1))
	if f.Run(100 * time.Millisecond); f.countForwardedCommits() != previousCount {
		t.Fatal("the relay forwarded a commit during the handover")
	}
	if f.announceLeader("follower1"); f.countForwardedCommits() != previousCount+1 {
		t.Errorf("%d commits were forwarded after the handover, expected 1", f.countForwardedCommits()-previousCount)
	}
}
