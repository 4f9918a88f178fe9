package cli

import (
	"fmt"
	"io"
	"net"
	"path/filepath"
	"testing"

	"holloway.example/rootcast/internal/model/wire"
)

// forwardUnlessPin forwards one connection of listener to endpoint, and fails the test at a wire.Pin.
func forwardUnlessPin(t *testing.T, listener net.Listener, endpoint string) {
	accepted, err := listener.Accept()
	if err != nil {
		return
	}
	defer accepted.Close()
	broker, err := new(net.Dialer).DialContext(t.Context(), "unix", endpoint)
	if err != nil {
		return
	}
	defer broker.Close()
	go func() { _, _ = io.Copy(accepted, broker) }()
	reader := wire.NewFrameReader(accepted)
	for frame, err := reader.ReadFrame(); err == nil; frame, err = reader.ReadFrame() {
		if messageType, _, _, _ := wire.SplitFrame(frame); messageType == wire.TypePin {
			t.Error("the command sent a Pin, expected none")
		}
		_, _ = broker.Write(wire.AppendWithLength(nil, frame))
	}
}

func checkListWithoutPin(t *testing.T, first, _ commandRunner) {
	proxied := commandRunner{t: t, endpoint: filepath.Join(filepath.Dir(first.endpoint), "proxy")}
	listener, err := new(net.ListenConfig).Listen(t.Context(), "unix", proxied.endpoint)
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	token := first.expectToken("put", "page/a", "")
	go forwardUnlessPin(t, listener, first.endpoint)
	proxied.expectOutput("page/a\n", "list", "page/")

	futureToken := token
	futureToken.Version += 1 << 20
	first.expectFailure(exitRetryable, fmt.Sprint(futureToken.Version), "list", "page/", "--json", "--token", futureToken.String(), "--timeout", "2s")
	go forwardUnlessPin(t, listener, first.endpoint)
	proxied.expectOutput(fmt.Sprintf(`{"token":"%s","entries":[]}`+"\n", token), "list", "absent/", "--json", "--eventual", "--token", futureToken.String())
}
