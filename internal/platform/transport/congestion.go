package transport

import (
	"errors"
	"net"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"holloway.example/rootcast/internal/platform/event"
)

func newDialer(service event.Service) *net.Dialer {
	if service != event.ServicePeer {
		return &net.Dialer{Control: limitSegmentSize}
	}
	return &net.Dialer{Control: func(network, address string, raw syscall.RawConn) error {
		return errors.Join(limitSegmentSize(network, address, raw), raw.Control(replaceBBR))
	}}
}

// replaceBBR selects a loss-based congestion control if the system's is BBR. BBR limits a connection to four packets for 200 ms
// in every 10 s, in which a follower falls behind the log. Any user may select Reno. See journal/handoff-designs.md.
func replaceBBR(descriptor uintptr) {
	name, _ := unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	if strings.HasPrefix(name, "bbr") {
		_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
	}
}
