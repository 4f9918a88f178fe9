package broker_test

import (
	"testing"
	"time"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/server"
)

// witnessedMember is a scriptedMember that records what brokers prove, and that can lose its majority.
type witnessedMember struct {
	*scriptedMember
	losses        []server.HistoryLoss
	minGeneration uint64
	lacksMajority bool
}

func (m *witnessedMember) ReportHistoryLoss(loss server.HistoryLoss) {
	m.losses = append(m.losses, loss)
}

func (m *witnessedMember) ObserveMinGeneration(generation uint64) {
	m.minGeneration = max(m.minGeneration, generation)
}

func (m *witnessedMember) ReadIndex(message *wire.ReadIndex, done func(*wire.ReadIndexReply, error)) {
	if m.lacksMajority {
		done(nil, kv.ErrUnavailable)
	} else {
		m.scriptedMember.ReadIndex(message, done)
	}
}

func (w *testWorld) startWitnessedMember(name string, store kv.StoreID) *witnessedMember {
	m := &witnessedMember{scriptedMember: &scriptedMember{world: w, history: []tree.Tree{tree.New(1)}, answersCommits: true}}
	w.members = append(w.members, m.scriptedMember)
	m.process = w.NewProcess(event.Peer{Role: event.RoleMember, Name: name})
	m.loop = m.process.NewLoop()
	m.server = server.New(m.loop, m, server.Options{Logger: discardLogger})
	m.server.SetStore(store, m.getSnapshot(0), 1)
	m.loop.Listen(event.ServiceStore, m.server.Accept)
	return m
}

// writeTimeline starts the timeline with id, and writes value to "key" count times.
func (m *scriptedMember) writeTimeline(id uint64, count int, value string) {
	m.server.Head.Timelines = m.server.Head.Timelines.Append(wire.Timeline{ID: id, PreviousVersion: uint64(len(m.history) - 1)})
	for range count {
		m.write("key", value)
	}
}

// startHistories returns two members that share version 1. Only original has the versions 2 to 4.
func (w *testWorld) startHistories() (original, other *witnessedMember) {
	original, other = w.startWitnessedMember("original", 1), w.startWitnessedMember("other", 1)
	original.writeTimeline(1, 1, "old")
	other.writeTimeline(1, 1, "old")
	original.writeTimeline(2, 3, "new")
	return original, other
}

func (m *witnessedMember) expectReportByLeaf(t *testing.T) {
	t.Helper()
	if len(m.losses) == 0 || m.losses[0].Evidence.Witness != "leaf" {
		t.Fatalf("the member has the reports %+v, expected one by the leaf", m.losses)
	}
}

func (c *testClient) sendPut() uint64 {
	body := wire.CommitBody{ID: wire.CommitID{Sequence: c.lastID + 1}, Txn: kv.Txn{Operations: []kv.Operation{{Kind: kv.OperationPut, Key: "next"}}}}
	return c.send(&wire.Commit{Timeout: testTimeout, Body: c.codec.Append(nil, &body)})
}

func TestRolledBackMemberGetsNoCommitBeforeItLearnsOfTheLoss(t *testing.T) {
	w := newTestWorld(t)
	original, other := w.startHistories()
	other.isRolledBack, other.lacksMajority = true, true
	w.startBroker("leaf", broker.Config{}, "original", "other")
	original.process.Kill(false)
	w.Run(time.Second)
	c := w.connect("leaf")
	_ = c.expectError(c.sendPut(), kv.CodeUnavailable)
	if len(other.losses) > 0 {
		t.Fatalf("a member without a majority has the reports %+v, expected none", other.losses)
	}
	other.lacksMajority = false
	for range 100 {
		c.sendPut()
		w.Run(5 * time.Millisecond)
	}
	if other.expectReportByLeaf(t); other.commitCount > 0 {
		t.Errorf("the member got %d commits, expected none", other.commitCount)
	}
}

func TestBrokerRefusesHistoryThatHasPassedItsVersion(t *testing.T) {
	for _, isBehindAtFirst := range []bool{false, true} {
		w := newTestWorld(t)
		original, other := w.startHistories()
		other.isRolledBack, other.lacksMajority = true, isBehindAtFirst
		w.startBroker("leaf", broker.Config{}, "original", "other")
		original.process.Kill(false)
		if isBehindAtFirst {
			w.Run(time.Second)
		}
		other.writeTimeline(3, 10, "reused")
		w.Run(3 * time.Second)
		other.expectReportByLeaf(t)
		c := w.connect("leaf")
		if _ = c.expectError(c.sendPut(), kv.CodeUnavailable); c.welcome.Head.Root.Version != 4 {
			t.Errorf("the broker has version %d, expected 4", c.welcome.Head.Root.Version)
		}
	}
}

func TestRestartedRelayPassesOnTheEvidenceOfItsLeaf(t *testing.T) {
	for _, reusedCount := range []int{0, 10} {
		w := newTestWorld(t)
		original, other := w.startHistories()
		other.isRolledBack = true
		other.writeTimeline(3, reusedCount, "reused")
		relay := w.NewProcess(event.Peer{Role: event.RoleBroker, Name: "relay"})
		w.startBrokerInProcess(relay, broker.Config{}, "original")
		w.startBroker("leaf", buildLeafConfig("relay"))
		original.process.Kill(false)
		relay.Kill(false)
		w.startBroker("relay", broker.Config{}, "other")
		w.Run(3 * time.Second)
		other.expectReportByLeaf(t)
	}
}

func TestReplyToCommitIsEvidenceBeforeItsAnnouncement(t *testing.T) {
	w := newTestWorld(t)
	original, other := w.startWitnessedMember("original", 1), w.startWitnessedMember("other", 1)
	original.answersCommits, other.isRolledBack = false, true
	w.startBroker("leaf", broker.Config{}, "original", "other")
	c := w.connect("leaf")
	id := c.sendPut()
	w.Run(10 * time.Millisecond)
	original.loop.Post(func() { original.finishCommit(&wire.CommitReply{Version: 1}, nil) })
	if err := c.receive(id, &wire.CommitReply{}); err != nil {
		t.Fatal(err)
	}
	original.process.Kill(false)
	w.Run(time.Second)
	other.expectReportByLeaf(t)
}

func TestReplyToCommitIsEvidenceAgainstHistoryThatReachesItsVersion(t *testing.T) {
	for _, test := range []struct {
		timelineID      uint64
		isBehindAtFirst bool
	}{{2, false}, {2, true}, {3, false}, {3, true}} {
		w := newTestWorld(t)
		original, other := w.startWitnessedMember("original", 1), w.startWitnessedMember("other", 1)
		original.writeTimeline(1, 1, "old")
		other.writeTimeline(1, 1, "old")
		original.answersCommits, other.lacksMajority = false, test.isBehindAtFirst
		relay := w.NewProcess(event.Peer{Role: event.RoleBroker, Name: "relay"})
		w.startBrokerInProcess(relay, broker.Config{}, "original")
		w.startBroker("leaf", buildLeafConfig("relay"))
		c := w.connect("leaf")
		id := c.sendPut()
		w.Run(10 * time.Millisecond)
		original.loop.Post(func() { original.finishCommit(&wire.CommitReply{Version: 2, TimelineID: 2}, nil) })
		if err := c.receive(id, &wire.CommitReply{}); err != nil {
			t.Fatal(err)
		}
		original.process.Kill(false)
		relay.Kill(false)
		w.startBroker("relay", broker.Config{}, "other")
		if test.isBehindAtFirst {
			other.writeTimeline(test.timelineID, 0, "")
			w.Run(time.Second)
		}
		other.writeTimeline(test.timelineID, 1, "new")
		other.lacksMajority = false
		if w.Run(5 * time.Second); test.timelineID != 2 {
			other.expectReportByLeaf(t)
		} else if len(other.losses) > 0 {
			t.Errorf("a member with the commit's timeline has the reports %+v, expected none", other.losses)
		}
	}
}

func TestSavedRosterIsEvidence(t *testing.T) {
	w := newTestWorld(t)
	outdated := w.startWitnessedMember("kv3", 1)
	outdated.announceRoster(buildRoster(1, 0, 0, "kv1 kv2 kv3"))
	w.startBroker("leaf", broker.Config{Roster: buildRoster(1, 0, 10, "kv3 kv4 kv5")}, "kv3")
	c := w.connect("leaf")
	for range 100 {
		c.sendPut()
		w.Run(time.Millisecond)
	}
	if outdated.expectReportByLeaf(t); outdated.commitCount > 0 || !outdated.losses[0].IsRosterOnly {
		t.Errorf("the member got %d commits and the report %+v, expected none and one of the roster", outdated.commitCount, outdated.losses[0])
	}
}

func TestLagIsNoLoss(t *testing.T) {
	w := newTestWorld(t)
	original, other := w.startHistories()
	// This leader assigned no version, and the member has not applied its successor's start.
	other.writeTimeline(5, 0, "")
	other.lacksMajority = true
	w.startBroker("leaf", broker.Config{}, "original", "other")
	original.process.Kill(false)
	w.Run(10 * time.Second)
	other.lacksMajority = false
	w.Run(time.Second)
	c := w.connect("leaf")
	if err := c.receive(c.sendPut(), &wire.CommitReply{}); err != nil {
		t.Fatal(err)
	}
	other.writeTimeline(2, 3, "new")
	other.writeTimeline(3, 1, "newest")
	if c.expectValues(c.sendRead(atLeast(5), "key"), "newest"); len(other.losses) > 0 {
		t.Errorf("the member has the reports %+v, expected none", other.losses)
	}
}

func TestParentWithoutTimelinesLeavesNoOutdatedOnes(t *testing.T) {
	w := newTestWorld(t)
	first, older, last := w.startWitnessedMember("first", 1), w.startMember("older", 1), w.startWitnessedMember("last", 1)
	first.writeTimeline(1, 1, "old")
	older.write("key", "old")
	older.write("key", "new")
	last.writeTimeline(1, 1, "old")
	last.writeTimeline(2, 1, "new")
	leaf := w.startBroker("leaf", broker.Config{}, "first", "older", "last")
	first.process.Kill(false)
	w.expectParent(leaf, "older")
	older.process.Kill(false)
	if w.expectParent(leaf, "last"); len(last.losses) > 0 {
		t.Errorf("the member has the reports %+v, expected none", last.losses)
	}
}

func TestClientGivesNoEvidence(t *testing.T) {
	w := newTestWorld(t)
	member := w.startWitnessedMember("member", 1)
	w.startBroker("leaf", broker.Config{}, "member")
	c, invented := w.dial("leaf", event.Peer{Role: event.RoleLocal, Name: "client"}), kv.Token{Store: 1, Version: 1000}
	c.conn.Send(c.codec.AppendFrame(nil, wire.Revision, &wire.Hello{Protocol: wire.ProtocolVersion, Since: invented}))
	_ = c.expectError(c.sendRead(atLeast(invented.Version), "key"), kv.CodeNotFresh)
	if err := c.receive(c.sendPut(), &wire.CommitReply{}); err != nil {
		t.Fatal(err)
	}
	c.send(&wire.Evidence{Head: invented})
	if w.Run(time.Second); len(member.losses) > 0 || !c.isClosed {
		t.Errorf("the member has the reports %+v, and isClosed is %t, expected none and true", member.losses, c.isClosed)
	}
}

func TestRestartedBrokerRefusesStoreBeforeSavedBootstrap(t *testing.T) {
	w := newTestWorld(t)
	saved := buildRoster(2, 6, 0, "kv1 kv2")
	saved.IsBootstrapped = true
	w.startSuccessor("kv1", 1, 5, "kv1 kv2")
	empty := w.startWitnessedMember("kv2", 0)
	w.startBroker("leaf", broker.Config{Roster: saved}, "kv1", "kv2")
	if w.expectLeafStore(0); empty.minGeneration != 6 {
		t.Errorf("the empty member has learned generation %d, expected 6", empty.minGeneration)
	}
}
