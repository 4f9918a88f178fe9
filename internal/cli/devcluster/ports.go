package devcluster

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"strconv"

	"golang.org/x/sys/unix"
)

const (
	loopbackHost = "127.0.0.1"
	// The range ends below Linux's default ephemeral ports, so that no outgoing
	// connection takes the port of a node that is down.
	minPort, maxPort = 10_000, 32_767
	maxPortAttempts  = 1000
)

// reservePort returns a port that stays reserved until Stop.
func (c *Cluster) reservePort() (int, error) {
	port, lock, err := ReservePort()
	if err == nil {
		c.cleanups = append(c.cleanups, lock.Close)
	}
	return port, err
}

// ReservePort returns a free TCP port on loopback, and a lock that keeps other
// callers from it even while nothing listens. The lock is the UDP port of the
// same number, so it works between processes and no crash can leak it.
func ReservePort() (int, io.Closer, error) {
	var err error
	for range maxPortAttempts {
		port := minPort + rand.IntN(maxPort-minPort+1)
		var lock net.PacketConn
		if lock, err = net.ListenPacket("udp", formatAddress(port)); err != nil {
			continue
		}
		if err = checkPortIsFree(port); err == nil {
			return port, lock, nil
		}
		_ = lock.Close()
	}
	return 0, nil, fmt.Errorf("no free loopback port from %d to %d: %w", minPort, maxPort, err)
}

// checkPortIsFree binds a TCP socket to port and closes it. The socket never listens,
// so a copy in a concurrently forked child cannot keep the node from binding.
func checkPortIsFree(port int) error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	if err := unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1); err != nil {
		return err
	}
	return unix.Bind(socket, &unix.SockaddrInet4{Port: port, Addr: netip.MustParseAddr(loopbackHost).As4()})
}

func formatAddress(port int) string {
	return net.JoinHostPort(loopbackHost, strconv.Itoa(port))
}
