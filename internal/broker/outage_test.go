package broker_test

import (
	"slices"
	"testing"
	"time"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/broker/role"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

func TestBrokerWithoutMajorityPrefersTheNewestMember(t *testing.T) {
	w := newTestWorld(t)
	older, newer := w.startMember("older", 1), w.startMember("newer", 1)
	older.quorumAge, newer.quorumAge = time.Minute, time.Minute
	older.write("key", "old")
	newer.write("key", "old")
	version := newer.write("key", "new")
	leaf := w.startBroker("leaf", broker.Config{}, "older", "newer")
	w.Run(30 * time.Second)
	w.expectParentState(leaf, "newer", 2)
	c := w.connect("leaf")
	c.expectValues(c.sendRead(atLeast(version), "key"), "new")
}

func TestLeafWithoutMajorityLeavesRelayThatIsBehindIt(t *testing.T) {
	w := newTestWorld(t)
	original, older, current := w.startMember("original", 1), w.startMember("older", 1), w.startMember("current", 1)
	older.quorumAge, current.quorumAge = time.Minute, time.Minute
	original.write("key", "value")
	current.write("key", "value")
	leaf := w.startBroker("leaf", buildLeafConfig("original", "older", "current"))
	original.process.Kill(false)
	w.Run(30 * time.Second)
	w.expectParentState(leaf, "current", 3)
	c := w.connect("leaf")
	c.expectValues(c.sendRead(atLeast(0), "key"), "value")
}

func TestBrokerKeepsParentWhileAllMembersLagAndAdvance(t *testing.T) {
	w := newTestWorld(t)
	first, second := w.startMember("first", 1), w.startMember("second", 1)
	first.quorumAge, second.quorumAge = time.Minute, time.Minute
	leaf := w.startBroker("leaf", broker.Config{}, "first", "second")
	for range 1000 {
		first.write("key", "value")
		second.write("key", "value")
		w.Run(20 * time.Millisecond)
	}
	w.expectParentState(leaf, "first", 1)
}

func TestLeafKeepsItsRelayWhenAllMembersStop(t *testing.T) {
	for offset := time.Duration(0); offset < time.Second; offset += 50 * time.Millisecond {
		f := newRelayPairFixture(t)
		f.Run(time.Second + offset)
		f.member.process.Kill(false)
		f.Run(10 * time.Second)
		f.expectParentState(f.leaf, "first", 1)
	}
}

func TestLeafKeepsParentForACandidateWithASimilarQuorumAge(t *testing.T) {
	f := newIdleLeafFixture(t)
	f.parent.quorumAge, f.standby.quorumAge = 1600*time.Millisecond, 1300*time.Millisecond
	f.Run(5 * time.Second)
	f.expectParentState(f.leaf, "parent", 1)
	f.parent.quorumAge = time.Minute
	f.Run(5 * time.Second)
	f.expectParentState(f.leaf, "standby", 2)
}

func TestFilteredCacheOutlastsItsParentUntilTheNextVersion(t *testing.T) {
	w := newTestWorld(t)
	first, second := w.startMember("first", 1), w.startMember("second", 1)
	first.write("key", "old")
	second.write("key", "old")
	leaf := w.startBroker("leaf", broker.Config{Role: role.TopLeaf, FilterAnnouncements: true}, "first", "second")
	c := w.connect("leaf")
	c.expectValues(c.sendRead(atLeast(1), "key"), "old")
	first.process.Kill(false)
	w.Run(time.Second)
	w.expectParentState(leaf, "second", 2)
	if c.expectValues(c.sendRead(atLeast(1), "key"), "old"); second.readKeyCount != 0 {
		t.Errorf("the new parent served %d keys, expected 0", second.readKeyCount)
	}
	version := second.write("key", "new")
	w.Run(time.Second)
	c.expectValues(c.sendRead(atLeast(version), "key"), "new")
}

func TestBrokerGetsAParentWhileEveryHandshakeIsSlow(t *testing.T) {
	w, names := newTestWorld(t), []string{"a", "b", "c", "d", "e", "f"}
	for _, name := range names {
		w.startMember(name, 1)
	}
	w.NetworkLatency = func(string, string) time.Duration { return 1200 * time.Millisecond }
	leaf, startTime := w.startBroker("leaf", broker.Config{}, names...), w.Now()
	w.RunUntil(time.Minute, func() bool { return leaf.GetStats().ParentName != "" })
	if elapsed := w.Now() - startTime; elapsed > 3*time.Second {
		t.Errorf("the broker had a parent after %v, expected one round trip of 2.4s", elapsed)
	}
}

// startBrokersAheadOfSurvivor returns a world whose "relay" and "leaf" have version 2. The only running member has version 1 and no majority.
// writeLast commits version 2.
func startBrokersAheadOfSurvivor(t *testing.T, writeLast func(*scriptedMember)) (w *testWorld, survivor *scriptedMember) {
	w = newTestWorld(t)
	original, survivor := w.startMember("original", 1), w.startMember("survivor", 1)
	survivor.quorumAge = time.Minute
	survivor.write("shared/a", "old")
	original.write("shared/a", "old")
	writeLast(original)
	w.startBroker("relay", broker.Config{Role: role.TopRelay}, "original", "survivor")
	w.startBroker("leaf", buildLeafConfig("relay"))
	c := w.connect("leaf")
	c.expectValues(c.sendRead(atLeast(2), "cached"), "")
	original.process.Kill(false)
	w.Run(3 * time.Second)
	return w, survivor
}

func TestBrokerAheadOfEveryMemberServesMissesFromTheOlderSnapshot(t *testing.T) {
	for _, name := range []string{"relay", "leaf"} {
		w, survivor := startBrokersAheadOfSurvivor(t, func(m *scriptedMember) { m.write("shared/a", "new", "shared/b", "new") })
		c := w.connect(name)
		firstID, secondID := c.sendRead(atLeast(0), "shared/a"), c.sendRead(atLeast(1), "cached", "shared/a", "shared/b")
		versions := []uint64{
			c.expectValues(firstID, "old"),
			c.expectValues(secondID, "", "old", ""),
			c.expectValues(c.sendRead(atLeast(0))),
			c.expectValues(c.sendRead(atLeast(0), "cached"), ""),
			c.expectValues(c.sendRead(atLeast(2))),
		}
		if expected := []uint64{1, 1, 1, 2, 2}; !slices.Equal(versions, expected) {
			t.Errorf("%s answered at versions %d, expected %d", name, versions, expected)
		}
		if keys := c.listKeys(wire.List{}, func() {}); len(keys) != 1 {
			t.Errorf("%s listed the keys %q, expected the one of version 1", name, keys)
		}
		_ = c.expectError(c.sendRead(atLeast(2), "shared/a"), kv.CodeNotFresh)
		survivor.write("shared/a", "new", "shared/b", "new")
		w.Run(time.Second)
		c.expectValues(c.sendRead(atLeast(0), "shared/a", "shared/b"), "new", "new")
	}
}

func TestOlderSnapshotRevealsNothingBeforeAGrant(t *testing.T) {
	w, _ := startBrokersAheadOfSurvivor(t, func(m *scriptedMember) { m.startReadOnlyGrant() })
	c := w.connectUser()
	_ = c.expectError(c.sendRead(atLeast(0), "shared/a"), kv.CodeNotFresh)
	if version := c.expectValues(c.sendRead(atLeast(0))); version != 2 {
		t.Errorf("a read without keys returned version %d, expected the grant's start 2", version)
	}
}

func TestLeafTriesEveryRelayBeforeAMember(t *testing.T) {
	w := newTestWorld(t)
	w.startMember("member", 1)
	last := w.startMember("last", 1)
	leaf := w.startBroker("leaf", buildLeafConfig("first", "last"), "member")
	w.expectParentState(leaf, "last", 1)
	w.startMember("first", 1)
	last.process.SetPaused(true)
	w.Run(time.Second)
	w.expectParentState(leaf, "first", 2)
}

func TestLeafGivesItsRelayTimeToFindAMajority(t *testing.T) {
	w := newTestWorld(t)
	w.startMember("member", 1)
	relay := w.startMember("relay", 1)
	leaf := w.startBroker("leaf", buildLeafConfig("relay"), "member")
	isOnMember := func() bool { return leaf.GetStats().ParentName == "member" }
	for _, quorumAge := range []time.Duration{time.Minute, 0, time.Minute, 0, time.Minute, 0} {
		if relay.quorumAge = quorumAge; w.RunUntil(time.Second, isOnMember) {
			t.Fatal("the leaf left a relay that had lacked a majority for at most 1s")
		}
	}
	if relay.quorumAge = time.Minute; !w.RunUntil(3*time.Second, isOnMember) {
		t.Error("the leaf kept a relay that had lacked a majority for 3s")
	}
}
