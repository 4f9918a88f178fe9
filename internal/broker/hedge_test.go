package broker_test

import (
	"fmt"
	"testing"
	"time"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/wire"
)

// relayFixture is a leaf below a relay that reads from followers[0] and has a link to the leader.
type relayFixture struct {
	*testWorld
	leader    *scriptedMember
	followers []*scriptedMember
	relay     *broker.Broker
	client    *testClient
}

func newRelayFixture(t *testing.T) *relayFixture {
	f := &relayFixture{testWorld: newTestWorld(t)}
	names := []string{"follower0", "leader", "follower1", "follower2"}
	for _, name := range names {
		member := f.startMember(name, 1)
		if member.leaderName = "leader"; name == "leader" {
			f.leader = member
		} else {
			f.followers = append(f.followers, member)
		}
	}
	f.relay = f.startBroker("relay", broker.Config{AvoidLeader: true}, names...)
	f.startBroker("leaf", broker.Config{}, "relay")
	f.client = f.connect("leaf")
	f.client.send(makeCommit(0))
	f.Run(10 * time.Millisecond)
	return f
}

func (f *relayFixture) expectParent(expected string) {
	f.t.Helper()
	if actual := f.relay.GetStats().ParentName; actual != expected {
		f.t.Fatalf("the relay's parent is %q, expected %q", actual, expected)
	}
}

func TestLeaderAnswersTokenReadForLaggingFollower(t *testing.T) {
	f := newRelayFixture(t)
	c := f.client
	f.leader.write("key", "old")
	c.expectValues(c.sendRead(atLeast(f.followers[0].write("key", "old")), "key"), "old")
	if f.leader.readKeyCount != 0 {
		t.Fatalf("the leader served %d keys while the follower was current, expected 0", f.leader.readKeyCount)
	}
	c.expectValues(c.sendRead(atLeast(f.leader.write("key", "new")), "key", "absent"), "new", "")
	f.expectParent("follower0")
	// The leader's reply is newer than the brokers, so their caches must not have it.
	if version := c.expectValues(c.sendRead(atLeast(0), "key"), "old"); version != 1 {
		t.Errorf("an eventual read has version %d, expected 1", version)
	}
}

func TestHedgesInFlightAreBounded(t *testing.T) {
	f := newRelayFixture(t)
	for index := range 100 {
		f.client.sendRead(atLeast(1), fmt.Sprint("key", index))
	}
	f.Run(100 * time.Millisecond)
	if count := f.relay.GetStats().HedgedReads; count != 16 {
		t.Errorf("%d reads were hedged, expected 16", count)
	}
}

func TestHedgeDoesNotBypassARevocation(t *testing.T) {
	f := newRelayFixture(t)
	c, follower := f.client, f.followers[0]
	granted := kv.NewPolicy(1, []kv.Grant{{User: 1000, Prefix: "key"}}, nil)
	for _, member := range []*scriptedMember{f.leader, follower} {
		member.server.SetPolicy(granted)
		member.write("key", "public")
	}
	f.Run(2 * time.Second)
	c.send(makeCommit(1))
	f.Run(10 * time.Millisecond)
	c.expectValues(c.sendRead(atLeast(f.leader.write("key", "still public")), "key"), "still public")
	follower.write("key", "still public")

	f.leader.server.SetPolicy(granted.ApplyDelta(kv.GrantDelta{Version: 3, Added: []kv.Grant{{User: 1001, Prefix: "other"}}}))
	c.expectValues(c.sendRead(atLeast(f.leader.write("key", "after another grant")), "key"), "after another grant")
	follower.write("key", "after another grant")

	f.leader.server.SetPolicy(&kv.Policy{Version: 4})
	id := c.sendRead(atLeast(f.leader.write("key", "secret")), "key")
	if f.Run(100 * time.Millisecond); c.frames[id] != nil {
		t.Fatal("the read was answered from a snapshot with a newer policy than the relay's")
	}
	follower.write("key", "secret")
	c.expectValues(id, "secret")
}

func TestRelayLeavesStalledFollowerAndKeepsItsCommits(t *testing.T) {
	f := newRelayFixture(t)
	c := f.client
	commitID := c.send(makeCommit(1))
	f.followers[0].process.SetPaused(true)
	c.expectValues(c.sendRead(atLeast(f.leader.write("key", "value")), "key"), "value")
	f.Run(200 * time.Millisecond)
	f.expectParent("follower1")
	f.leader.loop.Post(func() { f.leader.finishCommit(&wire.CommitReply{Version: 2}, nil) })
	if err := c.receive(commitID, &wire.CommitReply{}); err != nil {
		t.Errorf("the commit that was in flight to the leader failed: %v", err)
	}
}

func TestRelayLeavesLaggingFollowerOnlyForACurrentOne(t *testing.T) {
	f := newRelayFixture(t)
	f.followers[0].quorumAge, f.followers[1].quorumAge, f.followers[2].quorumAge = time.Second, time.Second, 300*time.Millisecond
	f.Run(3 * time.Second)
	f.expectParent("follower0")
	f.followers[2].quorumAge = 0
	f.Run(2 * time.Second)
	f.expectParent("follower2")
}

func TestBrokerLeavesTwoUnreachableParentsWithinASecond(t *testing.T) {
	w := newTestWorld(t)
	for _, name := range []string{"first", "second", "third"} {
		w.startMember(name, 1)
	}
	b := w.startBroker("relay", broker.Config{}, "first", "second", "third")
	for _, name := range []string{"first", "second"} {
		w.SetBlocked(name, "relay", true)
		w.SetBlocked("relay", name, true)
	}
	if w.Run(800 * time.Millisecond); b.GetStats().ParentName != "third" {
		t.Errorf("the parent is %q, expected \"third\"", b.GetStats().ParentName)
	}
}

func TestRelayLeavesANewLeaderAtOnce(t *testing.T) {
	f := newRelayFixture(t)
	for _, member := range append(f.followers, f.leader) {
		member.leaderName = "follower0"
		member.loop.Post(member.server.AnnounceQuorum)
	}
	if f.Run(50 * time.Millisecond); f.relay.GetStats().ParentName == "follower0" {
		t.Error("the relay still reads from the new leader")
	}
}
