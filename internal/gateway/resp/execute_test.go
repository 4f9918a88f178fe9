package resp

import (
	"errors"
	"net"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

// serveContendedKey acts as the broker of a user that has no pin left. Each commit with a condition fails.
func serveContendedKey(listener net.Listener) {
	socket, err := listener.Accept()
	if err != nil {
		return
	}
	defer socket.Close()
	reader := wire.NewFrameReader(socket)
	for frame, err := reader.ReadFrame(); err == nil; frame, err = reader.ReadFrame() {
		writeReply(socket, frame, buildContendedReply(frame))
	}
}

func buildContendedReply(frame []byte) wire.Message {
	var (
		codec  wire.Codec
		read   wire.Read
		commit wire.Commit
		body   wire.CommitBody
	)
	switch messageType, _, payload, _ := wire.SplitFrame(frame); {
	case messageType == wire.TypeHello:
		return &wire.Welcome{Revision: wire.Revision, Store: 1}
	case messageType == wire.TypeRead && codec.Parse(payload, &read) == nil:
		if read.Freshness.Mode == wire.ModeExact && !read.Freshness.IsTransient {
			// A member answers kv.CodeOverloaded, and the retries end with this code.
			return &wire.Error{Cause: kv.Error{Code: kv.CodeSnapshotExpired}}
		}
		return &wire.ReadReply{Version: max(read.Freshness.Version, 1), Items: make([]kv.Item, len(read.Keys))}
	case codec.Parse(payload, &commit) == nil && codec.Parse(commit.Body, &body) == nil && len(body.Txn.Conditions) == 0:
		return &wire.CommitReply{Version: 3}
	default:
		return &wire.CommitReply{Result: kv.CodeConditionFailed, Version: 2}
	}
}

func TestContendedWriteNeedsNoPinOfItsUser(t *testing.T) {
	go serveContendedKey(listenAsBroker(t))
	g, err := Listen(Broker{Endpoint: "broker.sock", Memory: newTestPool().memoryBudget}, Options{Timeout: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	defer g.Close()
	root, err := g.getUser(0)
	if err != nil {
		t.Fatal(err)
	}
	c := g.newConnection(&socket{descriptor: -1}, root, 1)
	c.restoreWorkspace()
	c.startTimeout()
	swap := &step{kind: stepSet, keys: []string{"key"}, values: [][]byte{nil}, returnsOldValue: true}
	if err := (&execution{connection: c, steps: []*step{swap}}).executeSteps(); err != nil {
		t.Errorf("SET GET returned %v after a conflict, expected no error", err)
	}
}

func TestConditionalSetReplies(t *testing.T) {
	newReadReply := func(version uint64, items ...kv.Item) wire.Message {
		return &wire.ReadReply{Version: version, Items: items}
	}
	var applied, skipped kv.PackedResults
	applied.Append(kv.Result{Kind: kv.ResultIsApplied, IsApplied: true})
	skipped.Append(kv.Result{Kind: kv.ResultIsApplied})
	txn := kv.Txn{Operations: []kv.Operation{{Kind: kv.OperationPutIfAbsent, Key: "key"}}}
	levelError, _ := errors.AsType[*kv.Error](txn.ValidateUpTo(kv.KindsAtLevel6))
	unsupported := &wire.CommitReply{Result: levelError.Code, Message: levelError.Message, Version: 1}
	conflict, present := &wire.CommitReply{Result: kv.CodeConditionFailed, Version: 2}, kv.Item{Version: 2}
	for name, test := range map[string]struct {
		brokerReplies []wire.Message
		expected      string
	}{
		"applied in one commit": {[]wire.Message{&wire.CommitReply{Version: 1, Results: applied}}, "+OK\r\n"},
		"skipped in one commit": {[]wire.Message{&wire.CommitReply{Version: 1, Results: skipped}}, "$-1\r\n"},
		"applied at level 6":    {[]wire.Message{unsupported, newReadReply(1, kv.Item{}), &wire.CommitReply{Version: 2}}, "+OK\r\n"},
		"lost race at level 6":  {[]wire.Message{unsupported, newReadReply(1, kv.Item{}), conflict, newReadReply(2, present)}, "$-1\r\n"},
	} {
		t.Run(name, func(t *testing.T) {
			c := connectToFakeBroker(t, func() {}, test.brokerReplies...)
			e := &execution{connection: c, steps: []*step{{kind: stepSet, condition: setIfAbsent, keys: []string{"key"}, values: [][]byte{nil}}}}
			if err := e.executeSteps(); err != nil {
				t.Fatal(err)
			}
			if e.appendReplies(); string(c.output.buffer) != test.expected {
				t.Errorf("the reply to SET NX is %q, expected %q", c.output.buffer, test.expected)
			}
		})
	}
}
