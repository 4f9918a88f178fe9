package node

import (
	"net"
	"testing"

	"holloway.example/rootcast/internal/platform/transport"
)

func TestRelayListenerRebindsItsOwnPort(t *testing.T) {
	var port string
	listener := relayListener{listen: func(address string) (*transport.Listener, error) {
		bound, err := transport.ListenTCP(address, nil, nil)
		if err == nil {
			_, port, err = net.SplitHostPort(bound.Addr().String())
		}
		return bound, err
	}}
	defer listener.close()
	if err := listener.bindAddress("127.0.0.1:0"); err != nil {
		t.Fatal(err)
	}
	if err := listener.bindAddress("127.0.0.1:" + port); err != nil {
		t.Errorf("binding another form of the same address: %v", err)
	}
}
