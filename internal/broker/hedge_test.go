package broker_test

import (
	"fmt"
	"testing"
	"time"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/broker/role"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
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
		member.leaderName = "leader"
		if name == "leader" {
			f.leader = member
		} else {
			f.followers = append(f.followers, member)
		}
	}
	f.relay = f.startBroker("relay", broker.Config{Role: role.TopRelay}, names...)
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

// sendMisses reads a new key in each millisecond of duration.
func (c *testClient) sendMisses(freshness wire.Freshness, duration time.Duration) {
	for range duration.Milliseconds() {
		c.sendRead(freshness, fmt.Sprint("miss/", c.lastID))
		c.world.Run(time.Millisecond)
	}
}

func (w *testWorld) answerCommit(member *scriptedMember, reply *wire.CommitReply, err error) {
	member.loop.Post(func() { member.finishCommit(reply, err) })
	w.Run(5 * time.Millisecond)
}

// openStandbyLinks sends 300 fetches, a pull of version 1 and a commit through c. A broker hedges each kind on those links only after a reply to one.
func (w *testWorld) openStandbyLinks(c *testClient, committer *scriptedMember, members ...*scriptedMember) {
	c.sendMisses(atLeast(0), 300*time.Millisecond)
	id := c.sendRead(atLeast(1), "pulled")
	c.send(makeCommit(1000))
	w.Run(3 * time.Millisecond)
	for _, member := range members {
		member.write()
	}
	w.answerCommit(committer, &wire.CommitReply{Version: 1}, nil)
	c.expectValues(id, "")
}

func newBusyRelayFixture(t *testing.T) *relayFixture {
	f := newRelayFixture(t)
	f.openStandbyLinks(f.client, f.leader, append(f.followers, f.leader)...)
	return f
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

func TestHedgesAreBoundedByAnsweredRequests(t *testing.T) {
	f := newBusyRelayFixture(t)
	for _, follower := range f.followers {
		follower.process.SetPaused(true)
	}
	f.client.sendMisses(atLeast(0), 200*time.Millisecond)
	if count := f.relay.GetStats().Hedges; count == 0 || count > 15 {
		t.Errorf("%d reads were hedged after 300 replies, expected 1 to 15", count)
	}
}

func TestHedgeDoesNotBypassARevocation(t *testing.T) {
	f := newLeafFixture(t)
	f.parent.setGrants(readOnlyGrant)
	f.standby.setGrants(readOnlyGrant)
	c := f.connectUser()
	f.standby.setGrants(writableGrant, readOnlyGrant)
	c.expectValues(c.sendRead(atLeast(f.standby.write("shared/a", "public")), "shared/a"), "public")
	f.parent.setGrants(writableGrant, readOnlyGrant)
	f.parent.write("shared/a", "public")

	f.standby.setGrants(writableGrant)
	hedgeCount := f.leaf.GetStats().Hedges
	id := c.sendRead(atLeast(f.standby.write("shared/a", "secret")), "shared/a")
	if f.Run(200 * time.Millisecond); c.frames[id] != nil || f.leaf.GetStats().Hedges == hedgeCount {
		t.Fatal("the read was not hedged, or was answered from a snapshot with a newer policy than the leaf's")
	}
	f.parent.setGrants(writableGrant)
	_ = c.expectError(id, kv.CodeUnavailable)
	_ = c.expectError(c.sendRead(atLeast(0), "shared/a"), kv.CodePermissionDenied)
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

func TestRelayLeavesFollowerThatStallsJustAfterARound(t *testing.T) {
	f := newRelayFixture(t)
	c := f.client
	c.expectValues(c.sendRead(atLeast(0), "key"), "")
	f.Run(50 * time.Millisecond)
	f.followers[0].process.SetPaused(true)
	c.expectValues(c.sendRead(atLeast(f.leader.write("key", "value")), "key"), "value")
	f.Run(200 * time.Millisecond)
	f.expectParent("follower1")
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

func TestBusyRelayLeavesFollowerThatReportsNoLag(t *testing.T) {
	f := newBusyRelayFixture(t)
	f.client.send(makeCommit(1))
	f.Run(5 * time.Millisecond)
	f.answerCommit(f.leader, &wire.CommitReply{Version: f.leader.write()}, nil)
	f.client.sendMisses(atLeast(0), 3*time.Second)
	f.expectParent("follower0")
	f.followers[2].write()
	f.client.sendMisses(atLeast(0), 2*time.Second)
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

func TestBurstOfFetchesIsNotHedged(t *testing.T) {
	f := newBusyRelayFixture(t)
	f.followers[0].process.SetPaused(true)
	// The fetch window of one leaf would keep the burst from the relay.
	c, previousCount := f.connect("relay"), f.relay.GetStats().Hedges
	for index := range 1000 {
		c.sendRead(atLeast(0), fmt.Sprint("burst/", index))
	}
	if f.Run(100 * time.Millisecond); f.relay.GetStats().Hedges != previousCount {
		t.Errorf("%d fetches of the burst were hedged, expected 0", f.relay.GetStats().Hedges-previousCount)
	}
	// The relay still leaves the stalled follower.
	c.expectValues(c.lastID, "")
}
