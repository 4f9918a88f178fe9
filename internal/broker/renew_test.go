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

func TestRenewalsAreMerged(t *testing.T) {
	w := newTestWorld(t)
	member := w.startMember("member", 1)
	w.startBroker("relay", broker.Config{Role: role.Relay}, "member")
	w.startBroker("leaf", broker.Config{}, "relay")
	c := w.connect("leaf")
	const requestCount = wire.MaxRenewLeases
	for id := range kv.LeaseID(requestCount) {
		c.send(&wire.Renew{Timeout: testTimeout, Leases: []kv.LeaseID{2*id + 1, 2}})
	}
	for id := range uint64(requestCount) {
		var reply wire.RenewReply
		expected := []time.Duration{time.Duration(2*id+1) * time.Second, 0}
		if err := c.receive(id+1, &reply); err != nil || !slices.Equal(reply.TTLs, expected) {
			t.Fatalf("renewal %d returned %v and error %v, expected %v", id, reply.TTLs, err, expected)
		}
	}
	if member.renewCount > 4 {
		t.Errorf("the member received %d requests, expected at most 4", member.renewCount)
	}
}
