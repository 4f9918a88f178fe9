package broker_test

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/broker/role"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

// fenceWorld has a member that answers no commit by itself, a relay whose burst window holds one merged commit, and a leaf.
type fenceWorld struct {
	*testWorld
	member *scriptedMember
}

func startFenceWorld(t *testing.T) fenceWorld {
	w := newTestWorld(t)
	member := w.startMember("member", 1)
	w.startBroker("relay", broker.Config{Role: role.TopRelay, MemberChildCount: 1000}, "member")
	w.startBroker("leaf", broker.Config{}, "relay")
	return fenceWorld{w, member}
}

// sendFence writes key, with a value that fills half of a merged commit if isLarge.
func (c *testClient) sendFence(name, key string, isLarge bool, timeout time.Duration) uint64 {
	put := kv.Operation{Kind: kv.OperationPut, Key: key}
	if isLarge {
		put.Value = make([]byte, wire.MaxPartBytes-100)
	}
	body := new(wire.Codec).Append(nil, &wire.CommitBody{Txn: kv.Txn{Operations: []kv.Operation{put}}})
	return c.send(&wire.Fence{Commit: wire.Commit{Timeout: timeout, Body: body}, Name: name, Size: 2, Ticket: 1})
}

// requireWrites answers the member's commits until no more arrive, and then checks which keys they had.
func (w fenceWorld) requireWrites(expected map[string]bool) {
	w.t.Helper()
	for answeredCount := 0; answeredCount < w.member.commitCount; w.Run(100 * time.Millisecond) {
		answeredCount = w.member.commitCount
		w.answerCommit(w.member, &wire.CommitReply{Version: 1, Results: wire.MergedResult{}.Pack()}, nil)
	}
	for key, isExpected := range expected {
		if isSent := strings.Contains(strings.Join(w.member.commitBodies, ""), key); isSent != isExpected {
			w.t.Errorf("the write of key %q reached the member: %t, expected %t", key, isSent, isExpected)
		}
	}
}

func TestWritesOfEndedFencesAreNotSent(t *testing.T) {
	for name, test := range map[string]struct {
		brokerName, firstBarrier string
		hasSurvivor              bool
	}{
		"behind an open merged commit":   {"leaf", "b", true},
		"in the broker's burst window":   {"relay", "other", true},
		"alone in the broker's window":   {"relay", "other", false},
		"in the burst window of a relay": {"leaf", "other", false},
	} {
		t.Run(name, func(t *testing.T) {
			w := startFenceWorld(t)
			live, killed := w.connect(test.brokerName), w.connect(test.brokerName)
			live.sendFence(test.firstBarrier, "first", true, wire.MaxFenceTimeout)
			w.Run(100 * time.Millisecond)
			killed.sendFence("b", "killed", false, wire.MaxFenceTimeout)
			withdrawnID := live.sendFence("b", "withdrawn", false, wire.MaxFenceTimeout)
			if test.hasSurvivor {
				live.sendFence("b", "survivor", false, wire.MaxFenceTimeout)
			}
			w.Run(100 * time.Millisecond)
			killed.conn.Close()
			live.conn.Send(live.codec.AppendFrame(nil, withdrawnID, &wire.Withdraw{}))
			w.Run(100 * time.Millisecond)
			w.requireWrites(map[string]bool{"first": true, "killed": false, "withdrawn": false, "survivor": test.hasSurvivor})
		})
	}
}

func TestFenceThatTimesOutAtItsBrokerIsNotApplied(t *testing.T) {
	for _, firstBarrier := range []string{"b", "other"} {
		w := startFenceWorld(t)
		c := w.connect("relay")
		sentID := c.sendFence(firstBarrier, "first", true, time.Second)
		w.Run(100 * time.Millisecond)
		_ = c.expectError(c.sendFence("b", "late", false, 100*time.Millisecond), kv.CodeUnavailable)
		_ = c.expectError(sentID, kv.CodeOutcomeUnknown)
		w.requireWrites(map[string]bool{"first": true, "late": false})
	}
}

func TestReceiptsOfAllgathersShareACommit(t *testing.T) {
	w := startFenceWorld(t)
	c := w.connect("leaf")
	for _, receipt := range []wire.GatherReceipt{{Name: "a", Version: 4}, {Name: "b", Version: 5}, {Name: "a", Version: 7, Rank: 1}, {Name: "a", Version: 4, Rank: 2}, {Name: "a", Version: 7, Rank: 3}} {
		c.send(&receipt)
	}
	w.Run(2 * time.Second)
	var body wire.CommitBody
	if w.member.commitCount != 1 || new(wire.Codec).Parse([]byte(w.member.commitBodies[0]), &body) != nil {
		t.Fatalf("the member got the commits %q, expected one", w.member.commitBodies)
	}
	expected := []kv.Operation{
		wire.NewGatherOperation("a", &wire.GatherCommand{Version: 7, Ranks: []uint32{1, 3}}), wire.NewGatherOperation("b", &wire.GatherCommand{Version: 5, Ranks: []uint32{0}}),
	}
	if !reflect.DeepEqual(body.Txn.Operations, expected) {
		t.Errorf("the commit has the operations %+v, expected %+v", body.Txn.Operations, expected)
	}
}

func TestRecallWithAnUnknownOutcomeIsRetryable(t *testing.T) {
	w := startFenceWorld(t)
	c := w.connect("leaf")
	id := c.send(&wire.GatherRecall{Timeout: testTimeout, Name: "a", Version: 4, ExpiredVersion: 4})
	w.Run(100 * time.Millisecond)
	w.answerCommit(w.member, nil, kv.ErrOutcomeUnknown)
	_ = c.expectError(id, kv.CodeUnavailable)
}

func TestHeldCommitOfALargeJobDelaysOnlyThatJob(t *testing.T) {
	w := startFenceWorld(t)
	c := w.connect("relay")
	for _, test := range []struct {
		name                string
		size, expectedCount int
	}{{"first/start", 1000, 1}, {"second/start", 1000, 2}, {"small/start", 2, 3}} {
		// Three parts fill more than one merged commit.
		for range 3 {
			put := kv.Operation{Kind: kv.OperationPut, Key: "key", Value: make([]byte, wire.MaxPartBytes-100)}
			body := new(wire.Codec).Append(nil, &wire.CommitBody{Txn: kv.Txn{Operations: []kv.Operation{put}}})
			c.send(&wire.Fence{Commit: wire.Commit{Timeout: wire.MaxFenceTimeout, Body: body}, Name: test.name, Size: uint32(test.size), Ticket: 1})
		}
		if w.Run(100 * time.Millisecond); w.member.commitCount != test.expectedCount {
			t.Errorf("the member has %d commits after the fences of %s, expected %d", w.member.commitCount, test.name, test.expectedCount)
		}
	}
}
