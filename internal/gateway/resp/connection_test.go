package resp

import (
	"errors"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

// replyInOrder answers the requests of listener's first connection with replies, and calls handleLater for a further one.
func replyInOrder(listener net.Listener, handleLater func(), replies ...wire.Message) {
	socket, err := listener.Accept()
	if err != nil {
		return
	}
	defer socket.Close()
	reader := wire.NewFrameReader(socket)
	for frame, err := reader.ReadFrame(); err == nil && len(replies) > 0; frame, err = reader.ReadFrame() {
		writeReply(socket, frame, replies[0])
		replies = replies[1:]
	}
	handleLater()
	_, _ = io.Copy(io.Discard, socket)
}

func writeReply(socket net.Conn, requestFrame []byte, reply wire.Message) {
	_, id, _, _ := wire.SplitFrame(requestFrame)
	_, _ = socket.Write(wire.AppendWithLength(nil, new(wire.Codec).AppendFrame(nil, id, reply)))
}

// listenAsBroker listens on broker.sock in a new working directory.
func listenAsBroker(t *testing.T) net.Listener {
	t.Chdir(t.TempDir()) // keeps the socket's path short
	listener, err := new(net.ListenConfig).Listen(t.Context(), "unix", "broker.sock")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

// connectToFakeBroker returns a connection whose broker answers its requests with replies.
func connectToFakeBroker(t *testing.T, handleLater func(), replies ...wire.Message) *connection {
	go replyInOrder(listenAsBroker(t), handleLater, append([]wire.Message{&wire.Welcome{Revision: wire.Revision, Store: 1}}, replies...)...)
	connected, err := client.Dial(t.Context(), "broker.sock")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = connected.Close() })
	gateway := &Gateway{options: Options{Timeout: time.Minute}, lifetime: t.Context(), memory: newTestPool()}
	c := gateway.newConnection(&socket{descriptor: -1, isClosed: true}, &user{session: connected.NewSession()}, 1)
	c.restoreWorkspace()
	c.startTimeout()
	return c
}

func TestConfirmationKeepsNoMemory(t *testing.T) {
	c := connectToFakeBroker(t, func() {}, &wire.ReadReply{Version: 1})
	if err := c.confirmLatest(c.getContext()); err != nil || c.account.byteCount != 0 {
		t.Errorf("confirmLatest returned %v and kept %d bytes, expected no error and 0 bytes", err, c.account.byteCount)
	}
}

func TestWideReadConfirmsBeforeItReservesMemory(t *testing.T) {
	const keyCount = 2048
	c := connectToFakeBroker(t, func() {}, &wire.ReadReply{Version: 1}, &wire.ReadReply{Version: 1, Items: make([]kv.Item, keyCount)})
	if err := c.addKeys(slices.Repeat([]string{"key"}, keyCount)); err != nil {
		t.Fatal(err)
	}
	if err := c.readBatch(c.getContext(), true); err != nil {
		t.Errorf("readBatch returned %v, expected a read of no keys and then one of %d", err, keyCount)
	}
}

func TestEvictedCommitGetsReply(t *testing.T) {
	isSent := make(chan struct{})
	c := connectToFakeBroker(t, func() { close(isSent) })
	c.account.clientWaitCount.Store(0) // as in serve
	if err := c.reserveInput(client.MaxCommitBytes); err != nil {
		t.Fatal(err)
	}
	go func() {
		<-isSent
		c.gateway.memory.memoryBudget.AddGatewayBytes(maxConnectionCount * 2 * callBytes)
		c.gateway.memory.rebalance(0)
	}()
	_, err := c.commit(c.user.session, client.Txn{Operations: []client.Operation{client.AddOperation("count", 1)}}, 0)
	if !errors.Is(err, client.ErrOutcomeUnknown) || c.socket.isAborted.Load() || c.getContext().Err() != nil {
		t.Errorf("error = %v, closed = %t; expected ErrOutcomeUnknown before the timeout, and an open connection", err, c.socket.isAborted.Load())
	}
}
