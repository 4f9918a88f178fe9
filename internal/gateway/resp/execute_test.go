package resp

import (
	"net"
	"testing"
	"time"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/wire"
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
	g, err := Listen(Broker{Endpoint: "broker.sock", Memory: newTestPool().accountant}, Options{Timeout: time.Minute})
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
