package broker_test

import (
	"maps"
	"testing"
	"time"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/broker/role"
	"holloway.example/rootcast/internal/broker/upstream"
)

func TestParentChangesAreCountedByReason(t *testing.T) {
	w := newTestWorld(t)
	preferred := w.startMember("preferred", 1)
	w.startMember("fallback", 1)
	leaf := w.startBroker("leaf", broker.Config{}, "preferred", "fallback")
	expected := map[string]uint64{}
	expectChange := func(reason string) {
		t.Helper()
		w.Run(20 * time.Second)
		expected[reason]++
		actual := map[string]uint64{}
		for index, count := range leaf.GetStats().ParentChanges {
			if count > 0 {
				actual[upstream.ParentChangeReason(index).String()] = count
			}
		}
		if !maps.Equal(actual, expected) {
			t.Fatalf("the changes of parent are %v, expected %v", actual, expected)
		}
	}
	expectChange("start")
	preferred.quorumAge = time.Minute
	expectChange("no_quorum")
	preferred.quorumAge = 0
	expectChange("preferred")
	preferred.process.SetPaused(true)
	expectChange("silent")
	preferred.process.SetPaused(false)
	expectChange("preferred")
	preferred.process.Kill(false)
	expectChange("disconnected")
}

func TestOpenFetchesContinueOnTheNewParent(t *testing.T) {
	w := newTestWorld(t)
	preferred, fallback := w.startMember("preferred", 1), w.startMember("fallback", 1)
	w.startBroker("relay", broker.Config{Role: role.TopRelay}, "preferred", "fallback")
	writeWideKeys(w, fallback, 1000)
	keys, c := writeWideKeys(w, preferred, 1000), w.connect("relay")
	preferred.process.SetPaused(true)
	lastID := fillFetchWindow(c)
	c.expectValues(c.sendRead(atLeast(0), keys...), keys...)
	for id := range lastID {
		c.expectValues(id+1, "")
	}
}

func TestRelayKeepsItsCacheOnAMemberThatHadNoChild(t *testing.T) {
	w := newTestWorld(t)
	first, second := w.startMember("first", 1), w.startMember("second", 1)
	first.write("key", "value")
	second.write("key", "value")
	w.startBroker("relay", broker.Config{Role: role.TopRelay}, "first", "second")
	c := w.connect("relay")
	c.expectValues(c.sendRead(atLeast(1), "key"), "value")
	// The standby link closes as idle.
	w.Run(time.Minute)
	version := second.write("other", "value")
	w.Run(time.Millisecond)
	first.process.Kill(false)
	w.Run(time.Second)
	if c.expectValues(c.sendRead(atLeast(version), "key"), "value"); second.readKeyCount != 0 {
		t.Errorf("the new parent served %d keys, expected 0", second.readKeyCount)
	}
}
