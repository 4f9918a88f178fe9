package broker_test

import (
	"testing"
	"time"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
)

func (w *testWorld) expectLeafStore(expected kv.StoreID) {
	w.t.Helper()
	w.Run(15 * time.Second)
	if store := w.connect("leaf").welcome.Store; store != expected {
		w.t.Fatalf("the broker has store %s, expected %s", store, expected)
	}
}

// startSuccessor starts a member of a store that has generation and members.
func (w *testWorld) startSuccessor(name string, store kv.StoreID, generation uint64, members string) *scriptedMember {
	member := w.startMember(name, store)
	member.server.Head.Succession = wire.Succession{Generation: generation, Members: members}
	return member
}

func TestBrokerNeverReturnsToLowerGeneration(t *testing.T) {
	w := newTestWorld(t)
	old, restored := w.startMember("old", 1), w.startSuccessor("restored", 2, 1, "old restored")
	restored.process.SetPaused(true)
	w.startBroker("leaf", broker.Config{}, "old", "restored")
	w.expectLeafStore(1)
	old.process.SetPaused(true)
	restored.process.SetPaused(false)
	w.expectLeafStore(2)
	old.process.SetPaused(false)
	restored.process.Kill(false)
	w.expectLeafStore(2)
}

func TestNewBrokerRefusesReplacedStore(t *testing.T) {
	w := newTestWorld(t)
	w.startMember("old", 1)
	restored := w.startSuccessor("restored", 2, 1, "restored")
	w.startBroker("relay", broker.Config{}, "restored")
	w.Run(time.Second)
	w.startBroker("leaf", broker.Config{}, "relay", "old")
	w.expectLeafStore(2)
	restored.process.Kill(false)
	w.expectLeafStore(2)
}

func TestBrokerAdoptsNoStoreBelowItsClusterFile(t *testing.T) {
	w := newTestWorld(t)
	w.startSuccessor("old", 1, 4, "old")
	restored := w.startSuccessor("restored", 2, 5, "restored")
	restored.process.SetPaused(true)
	w.startBroker("leaf", broker.Config{StoreGeneration: 5}, "old", "restored")
	w.expectLeafStore(0)
	restored.process.SetPaused(false)
	w.expectLeafStore(2)
}

func TestBrokerFollowsHigherGenerationOnlyWithMostMembersOfItsFile(t *testing.T) {
	for members, expected := range map[string]kv.StoreID{"kv3 spare1 spare2": 1, "kv2 kv3 spare1": 2} {
		w := newTestWorld(t)
		live := w.startMember("kv1", 1)
		w.startBroker("leaf", broker.Config{}, "kv1", "kv2", "kv3")
		w.expectLeafStore(1)
		w.startSuccessor("kv3", 2, 1, members)
		live.process.Kill(false)
		w.expectLeafStore(expected)
	}
}

func TestStartingBrokerAcceptsStoreWithFewMembersOfItsFile(t *testing.T) {
	w := newTestWorld(t)
	w.startSuccessor("kv3", 2, 1, "kv3 kv4 kv5")
	w.startBroker("leaf", broker.Config{}, "kv1", "kv2", "kv3")
	w.expectLeafStore(2)
}

func TestReloadEndsServiceOfReplacedStore(t *testing.T) {
	w := newTestWorld(t)
	w.startMember("kv1", 1)
	leaf := w.startBroker("leaf", broker.Config{}, "kv1", "kv2")
	w.expectLeafStore(1)
	config := broker.Config{StoreGeneration: 1, Random: w.Random}
	for _, name := range []string{"kv1", "kv2"} {
		config.Parents = append(config.Parents, event.Endpoint{Name: name, Address: name, Service: event.ServiceStore})
	}
	config.Server.Logger = discardLogger
	leaf.Reconfigure(config)
	w.expectLeafStore(0)
	w.startSuccessor("kv2", 2, 1, "kv2")
	w.expectLeafStore(2)
}

func TestResumedRelayMovesNoLeafToItsFormerStore(t *testing.T) {
	w := newTestWorld(t)
	old, current := w.startMember("old", 1), w.startMember("current", 2)
	relay := w.NewProcess(event.Peer{Role: event.RoleBroker, Name: "relay"})
	w.startBrokerInProcess(relay, broker.Config{}, "old")
	w.Run(time.Second)
	relay.SetPaused(true)
	w.Run(time.Second)
	old.process.SetPaused(true)
	w.startBroker("leaf", broker.Config{}, "current", "relay")
	current.process.SetPaused(true)
	w.Run(time.Second)
	relay.SetPaused(false)
	w.Run(2 * time.Second)
	current.process.SetPaused(false)
	w.expectLeafStore(2)
}
