package transport

import (
	"net"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"holloway.example/rootcast/internal/platform/event"
)

func TestOnlyPeerConnectionsReplaceBBR(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	for service, expected := range map[event.Service]string{event.ServicePeer: "reno", event.ServiceStore: "bbr"} {
		var selected string
		dialer := net.Dialer{Control: func(network, address string, raw syscall.RawConn) error {
			return controlSocket(raw, func(descriptor int) (err error) {
				if unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr") != nil {
					return nil
				}
				if err = newDialer(service).Control(network, address, raw); err == nil {
					selected, err = unix.GetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
				}
				return err
			})
		}}
		stream, err := dialer.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		_ = stream.Close()
		if selected == "" {
			t.Skip("the kernel does not offer BBR to this user")
		}
		if selected != expected {
			t.Errorf("service %v uses %s, expected %s", service, selected, expected)
		}
	}
}
