package broker_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/broker/role"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
)

var errNoMajority = kv.Errorf(kv.CodeUnavailable, "no contact with a majority")

func makeRenewal() *wire.Renew { return &wire.Renew{Timeout: 2 * time.Second, Leases: []kv.LeaseID{1}} }

// repeatRequest sends request twice a second, as a client that retries does.
func (c *testClient) repeatRequest(request wire.Request) {
	c.send(request)
	c.world.Schedule(500*time.Millisecond, func() { c.repeatRequest(request) })
}

// pathFaults holds faults that a member's heartbeats do not show, each with a request that it fails.
var pathFaults = map[string]struct {
	start   func(*scriptedMember)
	request wire.Request
}{
	"refused ReadIndex": {func(m *scriptedMember) { m.readIndexError = errNoMajority }, &wire.ReadIndex{Timeout: time.Second}},
	"refused renewal":   {func(m *scriptedMember) { m.renewalError = errNoMajority }, makeRenewal()},
	"lost renewal":      {func(m *scriptedMember) { m.dropsRenewals = true }, makeRenewal()},
	"refused arrival": {func(m *scriptedMember) {
		m.renewalError = errNoMajority
		m.onArrival = func(_ *wire.ArrivalSets, done func(*wire.ArriveReply, error)) { done(nil, errNoMajority) }
	}, &wire.Arrive{Timeout: time.Second, Name: "barrier", Size: 2, Ranks: []uint32{0}}},
}

func TestRelayLeavesMemberThatFailsRequestsUntilItRecovers(t *testing.T) {
	for name, fault := range pathFaults {
		t.Run(name, func(t *testing.T) {
			f := newLargeClusterFixture(t)
			fault.start(f.members[0])
			f.connect("leaf").repeatRequest(fault.request)
			f.Run(3 * time.Second)
			f.expectParentState(f.relays[0], "b", 2)
			f.Run(time.Minute)
			f.expectParentState(f.relays[0], "b", 2)
			f.expectParentState(f.leaf, "first", 1)
			f.members[0].readIndexError, f.members[0].renewalError, f.members[0].dropsRenewals, f.members[0].onArrival = nil, nil, false, nil
			f.Run(10 * time.Second)
			f.expectParentState(f.relays[0], "a", 3)
		})
	}
}

func TestNoBrokerMovesWhileEveryMemberFailsRequests(t *testing.T) {
	for name, fault := range pathFaults {
		t.Run(name, func(t *testing.T) {
			f := newLargeClusterFixture(t)
			for _, member := range f.members {
				fault.start(member)
			}
			f.connect("leaf").repeatRequest(fault.request)
			f.Run(time.Minute)
			// The relay's parent recovers last.
			for index := range f.members {
				member := f.members[len(f.members)-1-index]
				member.readIndexError, member.renewalError, member.dropsRenewals, member.onArrival = nil, nil, false, nil
				f.Run(100 * time.Millisecond)
			}
			f.Run(10 * time.Second)
			f.expectParentState(f.relays[0], "a", 1)
			f.expectParentState(f.leaf, "first", 1)
			if f.leafDialCount > len(f.members) {
				t.Errorf("the leaf dialed members %d times, expected at most once each", f.leafDialCount)
			}
		})
	}
}

func TestRelayMovesToLeaderIfNoFollowerForwards(t *testing.T) {
	f := newRelayFixture(t)
	for _, follower := range f.followers {
		follower.renewalError = errNoMajority
	}
	f.client.repeatRequest(makeRenewal())
	f.Run(3 * time.Second)
	f.expectParentState(f.relay, "leader", 2)
	f.Run(time.Minute)
	f.expectParentState(f.relay, "leader", 2)
}

func TestLeafWithWaitingClientFindsTheMajorityAfterAnOutage(t *testing.T) {
	for offset := time.Duration(0); offset < 10*time.Second; offset += 700 * time.Millisecond {
		f := newLargeClusterFixture(t)
		setOutage := func(age time.Duration, err error) {
			for _, member := range f.members {
				member.quorumAge, member.renewalError = age, err
			}
		}
		setOutage(time.Minute, errNoMajority)
		f.connect("leaf").repeatRequest(makeRenewal())
		f.Run(time.Minute + offset)
		if f.leafDialCount > 9*len(f.members) {
			t.Errorf("the leaf dialed members %d times in a minute, expected about 6 for each", f.leafDialCount)
		}
		f.cutOffRelays()
		setOutage(0, nil)
		f.expectMoveToMember(3 * time.Second)
	}
}

// packetFilter stalls a connection at its first frame that needs a full-size packet.
type packetFilter struct {
	event.Handler
	isStalled bool
}

func (p *packetFilter) HandleFrame(frame []byte) {
	if p.isStalled = p.isStalled || len(frame) > 1400; !p.isStalled {
		p.Handler.HandleFrame(frame)
	}
}

func TestBrokerAvoidsParentThatDropsFullSizePackets(t *testing.T) {
	wideRead := &wire.Read{Timeout: time.Minute}
	for index := range 2000 {
		wideRead.Keys = append(wideRead.Keys, fmt.Appendf(nil, "%01000d", index))
	}
	for name, request := range map[string]wire.Request{
		"small commit": makeLargeCommit(3000, time.Minute), "large commit": makeLargeCommit(4<<20, time.Minute), "wide read": wideRead,
	} {
		t.Run(name, func(t *testing.T) {
			w := newTestWorld(t)
			w.startMember("first", 1).dropsFullSizePackets = true
			w.startMember("second", 1)
			leaf := w.startBroker("leaf", broker.Config{}, "first", "second")
			w.connect("leaf").send(request)
			w.Run(4 * time.Second)
			w.expectParentState(leaf, "second", 2)
			w.Run(time.Minute)
			w.expectParentState(leaf, "second", 2)
		})
	}
}

// outputFilter stalls a connection's output at its first frame that needs a jumbo packet.
type outputFilter struct {
	event.Conn
	member    *scriptedMember
	isStalled bool
}

func (f *outputFilter) Send(frame []byte) {
	if !f.isStalled && len(frame) > 8950 {
		f.isStalled = true
		f.member.stalledOutputCount++
	}
	if !f.isStalled {
		f.Conn.Send(frame)
	}
}

func (f *outputFilter) SendParts(head, shared, tail []byte) {
	f.Send(slices.Concat(head, shared, tail))
}

// startLargeValueMembers starts members that hold the keys of the requests that it returns. Each reply needs a jumbo packet.
func (w *testWorld) startLargeValueMembers(names ...string) map[string]wire.Request {
	pairs := []string{"value", strings.Repeat("v", 200_000)}
	read := &wire.Read{Timeout: testTimeout}
	for index := range 8 {
		key := fmt.Sprint("job/", index)
		pairs, read.Keys = append(pairs, key, strings.Repeat(fmt.Sprintf("%4d", index), 500)), append(read.Keys, []byte(key))
	}
	for _, name := range names {
		w.startMember(name, 1).write(pairs...)
	}
	w.Run(time.Millisecond)
	item, _, _ := w.members[0].history[1].View().Get([]byte("value"))
	return map[string]wire.Request{
		"keys": read, "nodes": &wire.List{Timeout: testTimeout},
		"value": &wire.ReadValue{Timeout: testTimeout, Version: 1, Key: []byte("value"), Manifest: wire.Hash(item.Data)},
	}
}

// retryRequest repeats request until it succeeds or timeout has passed, and reports whether it succeeded.
func (c *testClient) retryRequest(request wire.Request, timeout time.Duration) bool {
	reply := map[wire.Type]wire.Message{wire.TypeRead: &wire.ReadReply{}, wire.TypeList: &wire.ListReply{}, wire.TypeReadValue: &wire.ValueReply{}}[request.Type()]
	for deadline := c.world.Now() + timeout; c.world.Now() < deadline; c.world.Run(100 * time.Millisecond) {
		if c.receive(c.send(request), reply) == nil {
			return true
		}
	}
	return false
}

func TestLeafLeavesRelayThatCannotFetch(t *testing.T) {
	for _, name := range []string{"keys", "nodes"} {
		t.Run(name, func(t *testing.T) {
			w := newTestWorld(t)
			request := w.startLargeValueMembers("member")[name]
			w.members[0].filteredPeerName = "first"
			w.startBroker("first", broker.Config{Role: role.TopRelay}, "member")
			w.startBroker("second", broker.Config{Role: role.TopRelay}, "member")
			leaf := w.startBroker("leaf", buildLeafConfig("first", "second"), "member")
			if !w.connect("leaf").retryRequest(request, 15*time.Second) {
				t.Error("the request failed for 15 s")
			}
			w.expectParentState(leaf, "second", 2)
		})
	}
}

func TestBrokerLeavesParentWithSilentBulkLink(t *testing.T) {
	w := newTestWorld(t)
	request := w.startLargeValueMembers("first", "second")["value"]
	leaf := w.startBroker("leaf", broker.Config{}, "first", "second")
	w.members[0].filteredPeerName = "leaf"
	if !w.connect("leaf").retryRequest(request, 15*time.Second) {
		t.Error("the request failed for 15 s")
	}
	w.expectParentState(leaf, "second", 2)
}

func TestBrokerReturnsOnlyOnceLargeRepliesArrive(t *testing.T) {
	for _, name := range []string{"keys", "nodes", "value"} {
		t.Run(name, func(t *testing.T) {
			w := newTestWorld(t)
			request := w.startLargeValueMembers("first", "second")[name]
			w.members[0].filteredPeerName = "leaf"
			leaf := w.startBroker("leaf", broker.Config{}, "first", "second")
			w.connect("leaf").retryRequest(request, 15*time.Second)
			w.Run(time.Minute)
			w.expectParentState(leaf, "second", 2)
			w.members[0].filteredPeerName = ""
			w.Run(time.Minute)
			w.expectParentState(leaf, "first", 3)
		})
	}
}

func TestLeafWithWaitingClientRarelyRedialsDeadMembers(t *testing.T) {
	f := newLargeClusterFixture(t)
	for _, member := range f.members {
		member.process.Kill(false)
	}
	f.connect("leaf").repeatRequest(makeRenewal())
	// The search and the checks each dial about 5 times, and a dial takes a few packets.
	if packetCount := f.countLeafPackets("a", time.Minute); packetCount > 60 {
		t.Errorf("the leaf sent %d packets to a dead member in a minute, expected those of about 10 dials", packetCount)
	}
}

func TestRelayMovesToLeaderIfItsOnlyFollowerDropsLargeReplies(t *testing.T) {
	for _, name := range []string{"keys", "nodes"} {
		t.Run(name, func(t *testing.T) {
			w := newTestWorld(t)
			request := w.startLargeValueMembers("follower", "leader")[name]
			w.members[0].leaderName, w.members[1].leaderName = "leader", "leader"
			w.members[0].filteredPeerName = "relay"
			w.startBroker("relay", broker.Config{Role: role.TopRelay}, "follower", "leader", "dead")
			if !w.connect("relay").retryRequest(request, 15*time.Second) {
				t.Error("the request failed for 15 s")
			}
		})
	}
}

func TestLeafStaysWhileNoParentDeliversItsFetch(t *testing.T) {
	w := newTestWorld(t)
	request := w.startLargeValueMembers("first", "second")["value"]
	leaf := w.startBroker("leaf", broker.Config{}, "first", "second")
	w.members[0].filteredPeerName = "leaf"
	w.members[1].filteredPeerName = "leaf"
	if w.connect("leaf").retryRequest(request, time.Minute) {
		t.Fatal("the request succeeded, expected a failure through each parent")
	}
	w.expectParentState(leaf, "first", 1)
	if count := w.members[1].stalledOutputCount; count == 0 || count > 6 {
		t.Errorf("the alternative sent %d large replies in a minute, expected 1 to 6", count)
	}
}

func TestRenewalBypassesStalledParentLink(t *testing.T) {
	w := newTestWorld(t)
	member := w.startMember("member", 1)
	member.dropsFullSizePackets = true
	leaf := w.startBroker("leaf", broker.Config{}, "member")
	member.dropsFullSizePackets = false
	c := w.connect("leaf")
	c.send(makeLargeCommit(3000, time.Minute))
	w.Run(1600 * time.Millisecond)
	if err := c.receive(c.send(makeRenewal()), &wire.RenewReply{}); err != nil {
		t.Errorf("the renewal failed: %v", err)
	}
	w.expectParentState(leaf, "member", 1)
}

func TestBusyLeafReturnsToIdleRelay(t *testing.T) {
	w := newTestWorld(t)
	member := w.startMember("member", 1)
	leaf := w.startBroker("leaf", buildLeafConfig("relay"), "member")
	w.startBroker("relay", broker.Config{Role: role.TopRelay}, "member")
	c := w.connect("leaf")
	for range 8000 {
		c.sendRead(atLeast(member.write("key", "value")), "key")
		w.Run(time.Millisecond)
	}
	w.expectParentState(leaf, "relay", 2)
}

// The renewals keep the failure open, so its checks go on repeating the fetch of the value.
func TestExpiredFetchDoesNotKeepBrokerAtFailedParent(t *testing.T) {
	w := newTestWorld(t)
	request := w.startLargeValueMembers("first", "second")["value"]
	leaf := w.startBroker("leaf", broker.Config{}, "first", "second")
	first, second, c := w.members[0], w.members[1], w.connect("leaf")
	first.filteredPeerName, first.renewalError, second.renewalError = "leaf", errNoMajority, errNoMajority
	c.repeatRequest(makeRenewal())
	c.retryRequest(request, 8*time.Second)
	w.expectParentState(leaf, "first", 1)
	for _, member := range w.members {
		member.oldestVersion = member.write("value", "new")
	}
	second.renewalError = nil
	w.Run(3 * time.Second)
	if name := leaf.GetStats().ParentName; name != "second" {
		t.Errorf("the parent is %q, expected the member that accepts renewals", name)
	}
}
