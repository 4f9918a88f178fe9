package broker_test

import (
	"testing"
	"time"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/broker/role"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

func TestAbandonedLargeCommitIsWithdrawnAtEveryHop(t *testing.T) {
	var codec wire.Codec
	put := kv.Operation{Kind: kv.OperationPut, Key: "key", Value: make([]byte, wire.MaxSmallCommitBytes)}
	body := codec.Append(nil, &wire.CommitBody{Txn: kv.Txn{Operations: []kv.Operation{put}}})
	for name, test := range map[string]struct {
		abandon       func(c *testClient)
		delay         time.Duration
		expectedCount int
	}{
		"close": {func(c *testClient) { c.conn.Close() }, 100 * time.Millisecond, 1},
		"withdraw": {func(c *testClient) {
			c.conn.Send(codec.AppendFrame(nil, c.lastID, &wire.Withdraw{}))
			_ = c.expectError(c.lastID, kv.CodeOutcomeUnknown)
		}, 100 * time.Millisecond, 1},
		"timeout": {func(c *testClient) { _ = c.expectError(c.lastID, kv.CodeOutcomeUnknown) }, 3 * time.Second, 1},
		"retry": {func(c *testClient) {
			_ = c.expectError(c.lastID, kv.CodeOutcomeUnknown)
			c.world.Run(200 * time.Millisecond)
			c.send(&wire.Commit{Timeout: testTimeout, Body: body})
		}, 3 * time.Second, 0},
	} {
		t.Run(name, func(t *testing.T) {
			w := newTestWorld(t)
			member := w.startMember("member", 1)
			w.startBroker("relay", broker.Config{Role: role.Relay}, "member")
			w.startBroker("leaf", broker.Config{}, "relay")
			c := w.connect("leaf")
			c.send(&wire.Commit{Timeout: time.Second, Body: body})
			w.Run(100 * time.Millisecond)
			test.abandon(c)
			w.Run(test.delay)
			if member.commitCount != 1 || member.withdrawalCount != test.expectedCount {
				t.Errorf("the member has %d commits and %d withdrawals, expected 1 and %d", member.commitCount, member.withdrawalCount, test.expectedCount)
			}
		})
	}
}
