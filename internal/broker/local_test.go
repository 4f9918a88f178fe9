package broker_test

import (
	"testing"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/model/kv"
)

func TestReadCachedRefusesWhatItCannotServe(t *testing.T) {
	w := newTestWorld(t)
	member := w.startMember("member", 1)
	leaf := w.startBroker("leaf", broker.Config{}, "member")
	c := w.connect("leaf")
	token := kv.Token{Store: 1, Version: member.write("cached", "value", "uncached", "value")}
	c.expectValues(c.sendRead(atLeast(token.Version), "cached"), "value")

	keys := [][]byte{[]byte("cached"), []byte("uncached")}
	if snapshot, items, isAnswered := leaf.ReadCached(0, token, keys[:1]); !isAnswered || snapshot != token || string(items[0].Data) != "value" {
		t.Fatalf("a cached key gave %v at %s, isAnswered = %t", items, snapshot, isAnswered)
	}
	for _, minimum := range []kv.Token{{}, {Store: 2, Version: token.Version}, {Store: 1, Version: token.Version + 1}} {
		if snapshot, _, isAnswered := leaf.ReadCached(0, minimum, keys[:1]); isAnswered {
			t.Errorf("minimum %s was answered at %s", minimum, snapshot)
		}
	}
	if _, _, isAnswered := leaf.ReadCached(0, token, keys); isAnswered {
		t.Error("an uncached key was answered")
	}
}
