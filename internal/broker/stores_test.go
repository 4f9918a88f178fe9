package broker_test

import (
	"testing"
	"time"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/event"
	"holloway.example/rootcast/internal/kv"
)

func (w *testWorld) expectLeafStore(expected kv.StoreID) {
	w.t.Helper()
	w.Run(15 * time.Second)
	if store := w.connect("leaf").welcome.Store; store != expected {
		w.t.Fatalf("the broker has store %s, expected %s", store, expected)
	}
}

func TestBrokerNeverReturnsToStoreThatItLeft(t *testing.T) {
	w := newTestWorld(t)
	old, restored := w.startMember("old", 1), w.startMember("restored", 2)
	w.startBroker("leaf", broker.Config{}, "old", "restored")
	w.expectLeafStore(1)
	old.process.SetPaused(true)
	w.expectLeafStore(2)
	old.process.SetPaused(false)
	restored.process.Kill(false)
	w.expectLeafStore(2)
}

func TestNewBrokerRefusesReplacedStore(t *testing.T) {
	w := newTestWorld(t)
	w.startMember("old", 1)
	restored := w.startMember("restored", 2)
	restored.server.Head.ReplacedStores = kv.NewStoreList(1)
	w.startBroker("relay", broker.Config{}, "restored")
	w.Run(time.Second)
	w.startBroker("leaf", broker.Config{}, "relay", "old")
	w.expectLeafStore(2)
	restored.process.Kill(false)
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
