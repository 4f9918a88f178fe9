package broker_test

import (
	"strings"
	"testing"
	"time"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
)

func buildRoster(store kv.StoreID, generation, version uint64, names string) *wire.Roster {
	roster := &wire.Roster{Store: store, Generation: generation, Version: version}
	for name := range strings.FieldsSeq(names) {
		roster.Members = append(roster.Members, wire.RosterMember{Name: name, Address: name, IsRecorded: true})
	}
	return roster
}

func (m *scriptedMember) announceRoster(roster *wire.Roster) {
	m.loop.Post(func() { m.server.SetRoster(roster) })
}

func (w *testWorld) expectParent(b *broker.Broker, expected string) {
	w.t.Helper()
	w.Run(15 * time.Second)
	if name := b.GetStats().ParentName; name != expected {
		w.t.Fatalf("the broker has parent %q, expected %q", name, expected)
	}
}

func TestBrokerLearnsMembersThroughRelayAndNeverGoesBack(t *testing.T) {
	w := newTestWorld(t)
	first, second := w.startMember("kv1", 1), w.startMember("kv2", 1)
	var learned *wire.Roster
	relay := w.startBroker("relay", broker.Config{}, "kv1")
	w.startBroker("leaf", broker.Config{OnRoster: func(roster *wire.Roster) { learned = roster }}, "relay")
	outdated := buildRoster(1, 0, 1, "kv1")
	outdated.Denials = wire.Denials{{Name: "lost", MinGeneration: 1}}
	second.announceRoster(outdated)
	first.announceRoster(buildRoster(1, 0, 2, "kv2"))
	if w.Run(15 * time.Second); learned.Version != 2 {
		t.Errorf("beside a member with version 1, the leaf has learned %+v, expected version 2", learned)
	}
	current := buildRoster(1, 0, 2, "kv2")
	current.Denials = outdated.Denials
	second.announceRoster(current)
	w.expectParent(relay, "kv2")
	if learned.Version != 2 || learned.Denials.GetMinGeneration("lost") != 1 {
		t.Errorf("the leaf has learned %+v, expected version 2 and the denial", learned)
	}
}

func TestSavedRosterLeadsOnlyToItsStoreOrSuccessor(t *testing.T) {
	for name, test := range map[string]struct {
		store                      kv.StoreID
		generation, fileGeneration uint64
		members                    string
		expected                   kv.StoreID
	}{
		"its store":                      {store: 1, generation: 5, members: "kv4 kv5 kv6", expected: 1},
		"a successor":                    {store: 2, generation: 6, members: "kv4 kv5 kv7", expected: 2},
		"a trial on a former member":     {store: 2, generation: 6, members: "kv4 trial1 trial2"},
		"a store of the same generation": {store: 2, generation: 5, members: "kv4 kv5 kv6"},
		"a replaced store":               {store: 2, generation: 4, members: "kv4 kv5 kv6"},
		"a store below the file's":       {store: 1, generation: 5, fileGeneration: 6, members: "kv4 kv5 kv6"},
	} {
		t.Run(name, func(t *testing.T) {
			w := newTestWorld(t)
			w.startSuccessor("kv4", test.store, test.generation, test.members)
			w.startBroker("leaf", broker.Config{Roster: buildRoster(1, 5, 9, "kv4 kv5 kv6"), StoreGeneration: test.fileGeneration}, "kv1", "kv2", "kv3")
			w.expectLeafStore(test.expected)
		})
	}
}

func TestRunningBrokerFollowsSuccessorOnLearnedMembers(t *testing.T) {
	w := newTestWorld(t)
	first := w.startMember("kv1", 1)
	first.announceRoster(buildRoster(1, 0, 9, "kv4 kv5 kv6"))
	w.startBroker("leaf", broker.Config{}, "kv1", "kv2", "kv3")
	w.expectLeafStore(1)
	first.process.Kill(false)
	w.startSuccessor("kv5", 2, 1, "kv4 kv5 kv6")
	w.expectLeafStore(2)
}

func TestBrokerFindsNewStoreOnMembersOfItsFile(t *testing.T) {
	w := newTestWorld(t)
	w.startSuccessor("kv3", 2, 6, "kv1 kv2 kv3")
	w.startBroker("leaf", broker.Config{Roster: buildRoster(1, 5, 9, "kv4 kv5 kv6")}, "kv1", "kv2", "kv3")
	w.expectLeafStore(2)
}

func TestRosterOfRefusedStoreIsIgnored(t *testing.T) {
	w := newTestWorld(t)
	live, trial := w.startMember("kv1", 1), w.startSuccessor("kv3", 2, 1, "kv3 trial1 trial2")
	trial.announceRoster(buildRoster(2, 1, 1, "kv3 trial1 trial2"))
	w.startBroker("leaf", broker.Config{OnRoster: func(roster *wire.Roster) { t.Errorf("the broker has learned %+v", roster) }}, "kv1", "kv2", "kv3")
	live.process.Kill(false)
	w.expectLeafStore(1)
}

func TestRestartedBrokerLearnsRosterOfEarlierStore(t *testing.T) {
	w := newTestWorld(t)
	current := buildRoster(1, 5, 1, "kv1")
	current.Denials = wire.Denials{{Name: "lost", MinGeneration: 1}}
	w.startSuccessor("kv1", 1, 5, "kv1").announceRoster(current)
	w.startBroker("relay", broker.Config{Roster: buildRoster(2, 6, 3, "kv1")}, "kv1")
	var learned *wire.Roster
	w.startBroker("leaf", broker.Config{OnRoster: func(roster *wire.Roster) { learned = roster }}, "relay")
	if w.Run(time.Second); learned.GetDenials().GetMinGeneration("lost") != 1 {
		t.Errorf("the leaf has learned %+v, expected the denial", learned)
	}
}

func TestBrokerLeavesHealthyParentForSuccessorOnMembersOfItsFile(t *testing.T) {
	for _, members := range []string{"kv4 kv5 kv6", "kv3"} {
		w := newTestWorld(t)
		w.startSuccessor("kv1", 1, 5, "kv1 kv3").announceRoster(buildRoster(1, 5, 0, "kv1 kv3"))
		leaf, names := w.startBroker("leaf", broker.Config{Name: "b2"}, "kv1", "kv3"), strings.Fields(members)
		w.expectLeafStore(1)
		config := broker.Config{Name: "b2", Random: w.Random}
		for _, name := range names {
			config.Parents = append(config.Parents, event.Endpoint{Name: name, Address: name, Service: event.ServiceStore})
		}
		config.Server.Logger = discardLogger
		leaf.Reconfigure(config)
		w.expectLeafStore(1)
		w.startSuccessor(names[0], 2, 6, members)
		w.Run(15 * time.Second)
		w.expectLeafStore(2)
	}
}

func TestBrokerKeepsHealthyParentBesideTrialOnMembersOfItsOlderFile(t *testing.T) {
	w := newTestWorld(t)
	w.startSuccessor("kv4", 1, 5, "kv4 kv5 kv6")
	w.startBroker("leaf", broker.Config{Roster: buildRoster(1, 5, 9, "kv4 kv5 kv6")}, "kv1", "kv2", "kv3")
	w.expectLeafStore(1)
	w.startSuccessor("kv1", 2, 6, "kv1 kv2 kv3")
	w.Run(time.Minute)
	w.expectLeafStore(1)
}

func TestRestartedBrokerRefusesStoreOfOneMachine(t *testing.T) {
	w := newTestWorld(t)
	w.startSuccessor("kv1", 2, 6, "kv1")
	w.startSuccessor("kv2", 1, 5, "kv1 kv2 kv3")
	w.startBroker("leaf", broker.Config{Roster: buildRoster(1, 5, 0, "kv1 kv2 kv3")}, "kv1", "kv2", "kv3")
	w.expectLeafStore(1)
}
