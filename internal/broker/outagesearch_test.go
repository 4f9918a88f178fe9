package broker_test

import (
	"slices"
	"testing"
	"time"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/broker/role"
	"holloway.example/rootcast/internal/platform/event"
)

// largeClusterFixture has one of 12,100 leaves, with its three relays and five members.
type largeClusterFixture struct {
	*testWorld
	members []*scriptedMember
	relays  []*broker.Broker
	leaf    *broker.Broker
	// leafDialCount counts the leaf's connections to members.
	leafDialCount int
}

var fixtureMemberNames, fixtureRelayNames = []string{"a", "b", "c", "d", "e"}, []string{"first", "second", "third"}

func newLargeClusterFixture(t *testing.T) *largeClusterFixture {
	f := &largeClusterFixture{testWorld: newTestWorld(t)}
	for _, name := range fixtureMemberNames {
		member := f.startMember(name, 1)
		member.onAccept = func(peer event.Peer) {
			if peer.Name == "leaf" {
				f.leafDialCount++
			}
		}
		f.members = append(f.members, member)
	}
	for _, name := range fixtureRelayNames {
		f.relays = append(f.relays, f.startBroker(name, broker.Config{Role: role.TopRelay}, fixtureMemberNames...))
	}
	config := buildLeafConfig(fixtureRelayNames...)
	config.MemberChildCount, config.SiblingCount = 110, 110
	f.leaf = f.startBroker("leaf", config, fixtureMemberNames...)
	return f
}

func (f *largeClusterFixture) cutOffRelays() {
	for _, relay := range fixtureRelayNames {
		for _, member := range fixtureMemberNames {
			f.SetBlocked(relay, member, true)
			f.SetBlocked(member, relay, true)
		}
	}
}

func (f *largeClusterFixture) setQuorumAge(age time.Duration) {
	for _, member := range f.members {
		member.quorumAge = age
	}
}

func (f *largeClusterFixture) expectMoveToMember(timeout time.Duration) {
	f.t.Helper()
	startTime := f.Now()
	f.RunUntil(time.Minute, func() bool { return f.leaf.GetStats().ParentConnections > 1 })
	if elapsed := f.Now() - startTime; elapsed > timeout || !slices.Contains(fixtureMemberNames, f.leaf.GetStats().ParentName) {
		f.t.Errorf("the parent is %q after %v, expected a member within %v", f.leaf.GetStats().ParentName, elapsed, timeout)
	}
}

// countLeafPackets runs for duration, and returns how many packets the leaf has sent to peerName meanwhile.
func (f *largeClusterFixture) countLeafPackets(peerName string, duration time.Duration) (packetCount int) {
	drawLatency := f.NetworkLatency
	f.NetworkLatency = func(from, to string) time.Duration {
		if from == "leaf" && to == peerName {
			packetCount++
		}
		return drawLatency(from, to)
	}
	f.Run(duration)
	return packetCount
}

// Redis clients time out after 4 s.
func TestLeafOfCutOffRelaysMovesToAMemberSoon(t *testing.T) {
	for offset := time.Duration(0); offset < time.Second; offset += 50 * time.Millisecond {
		f := newLargeClusterFixture(t)
		f.Run(time.Second + offset)
		f.cutOffRelays()
		f.expectMoveToMember(3400 * time.Millisecond)
	}
}

func TestMinorityMemberDoesNotDelayALeaf(t *testing.T) {
	f := newLargeClusterFixture(t)
	f.Run(time.Second)
	for _, member := range f.members[:2] {
		member.quorumAge = time.Minute
	}
	f.cutOffRelays()
	f.expectMoveToMember(3400 * time.Millisecond)
}

func TestLeafOfALargeClusterRarelyDialsMembersInAnOutage(t *testing.T) {
	f := newLargeClusterFixture(t)
	f.setQuorumAge(time.Minute)
	f.Run(time.Minute)
	if f.leafDialCount > 8*len(f.members) {
		t.Errorf("the leaf dialed members %d times in a minute, expected about 5 for each", f.leafDialCount)
	} else if f.leafDialCount <= 8 {
		t.Errorf("the leaf dialed members only %d times in a minute: remove the known issue, and make 8 the limit", f.leafDialCount)
	}
	f.expectParentState(f.leaf, "first", 1)
	f.cutOffRelays()
	f.setQuorumAge(0)
	f.expectMoveToMember(25 * time.Second)
}

func TestLeafOfALargeClusterRarelyDialsRelaysWhileMembersAreDown(t *testing.T) {
	f := newLargeClusterFixture(t)
	for _, member := range f.members {
		member.process.Kill(false)
	}
	// A dial takes a few packets.
	if packetCount := f.countLeafPackets("second", time.Minute); packetCount > 30 {
		t.Errorf("the leaf sent %d packets to another relay in a minute, expected those of about 5 dials", packetCount)
	}
}

// One of 103 relays has 1,333 leaves, so the product of the two counts is nine times the number of leaves.
func TestLeafOfAnUnevenTreeSearchesAsOftenAsInTheLargestCluster(t *testing.T) {
	f := newLargeClusterFixture(t)
	config := buildLeafConfig(fixtureRelayNames...)
	config.MemberChildCount, config.SiblingCount = 103, 1333
	f.reconfigureBroker(f.leaf, config, fixtureMemberNames...)
	f.setQuorumAge(time.Minute)
	f.Run(10 * time.Second)
	f.cutOffRelays()
	f.setQuorumAge(0)
	f.expectMoveToMember(33 * time.Second)
}

// This is an expected failure: see journal/bugs/silent-parents-delay-return-after-outage.md.
func TestEachSilentMemberDelaysABrokerAfterALongOutage(t *testing.T) {
	var longestDelay time.Duration
	for offset := time.Duration(0); offset < 30*time.Second; offset += 2 * time.Second {
		w := newTestWorld(t)
		for _, name := range fixtureMemberNames {
			w.startMember(name, 1)
		}
		leaf := w.startBroker("leaf", broker.Config{}, fixtureMemberNames...)
		setBlocked := func(names []string, isBlocked bool) {
			for _, name := range names {
				w.SetBlocked("leaf", name, isBlocked)
				w.SetBlocked(name, "leaf", isBlocked)
			}
		}
		setBlocked(fixtureMemberNames, true)
		w.Run(90*time.Second + offset)
		setBlocked(fixtureMemberNames[2:], false)
		startTime := w.Now()
		w.RunUntil(time.Minute, func() bool { return leaf.GetStats().ParentConnections > 1 })
		longestDelay = max(longestDelay, w.Now()-startTime)
	}
	if longestDelay <= 6*time.Second {
		t.Errorf("the broker had a parent within %v: remove the known issue", longestDelay)
	} else if longestDelay > 12*time.Second {
		t.Errorf("the broker had no parent for %v, expected at most 5s for each silent member", longestDelay)
	}
}
