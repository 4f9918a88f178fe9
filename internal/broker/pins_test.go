package broker_test

import (
	"testing"
	"time"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/wire"
)

func TestExpiryIsRetryableWhileAnEarlierParentMayHaveThePin(t *testing.T) {
	w := newTestWorld(t)
	holder, other := w.startMember("holder", 1), w.startMember("other", 1)
	for _, member := range []*scriptedMember{holder, other} {
		member.write("key", "old")
		member.write("key", "new")
	}
	other.oldestVersion = 2
	w.startBroker("leaf", broker.Config{}, "holder", "other")
	c := w.connect("leaf")
	pin := &wire.Pin{Timeout: testTimeout, Version: 1}
	if err := c.receive(c.send(pin), &wire.PinReply{}); err != nil {
		t.Fatal(err)
	}
	holder.process.SetPaused(true)
	w.Run(wire.PinDuration / 2)
	_ = c.expectError(c.send(pin), kv.CodeUnavailable)
	_ = c.expectError(c.send(&wire.Pin{Timeout: testTimeout}), kv.CodeSnapshotExpired)
	w.Run(wire.PinDuration/2 + time.Second)
	_ = c.expectError(c.send(pin), kv.CodeSnapshotExpired)
}
