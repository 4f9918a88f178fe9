package resp

import (
	"net"
	"testing"
	"time"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/wire"
)

// replyInOrder answers the requests of listener's first connection with replies.
func replyInOrder(listener net.Listener, replies ...wire.Message) {
	socket, err := listener.Accept()
	if err != nil {
		return
	}
	defer socket.Close()
	reader := wire.NewFrameReader(socket)
	for frame, err := reader.ReadFrame(); err == nil && len(replies) > 0; frame, err = reader.ReadFrame() {
		_, id, _, _ := wire.SplitFrame(frame)
		_, _ = socket.Write(wire.AppendWithLength(nil, new(wire.Codec).AppendFrame(nil, id, replies[0])))
		replies = replies[1:]
	}
}

func TestConfirmationKeepsNoMemory(t *testing.T) {
	t.Chdir(t.TempDir()) // keeps the socket's path short
	listener, err := new(net.ListenConfig).Listen(t.Context(), "unix", "broker.sock")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go replyInOrder(listener, &wire.Welcome{Store: 1}, &wire.ReadReply{Version: 1})
	connected, err := client.Dial(t.Context(), "broker.sock")
	if err != nil {
		t.Fatal(err)
	}
	defer connected.Close()
	gateway := &Gateway{options: Options{Timeout: time.Minute}, lifetime: t.Context(), memory: newTestPool()}
	c := gateway.newConnection(new(socket), &user{session: connected.NewSession()}, 1)
	c.startTimeout()
	if err := c.confirmLatest(); err != nil || c.account.byteCount != 0 {
		t.Errorf("confirmLatest returned %v and kept %d bytes, expected no error and 0 bytes", err, c.account.byteCount)
	}
}
