package client

import (
	"bytes"
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// largeWriteBytes is more than a socket buffers.
const largeWriteBytes = 8 << 20

func connectSocket(t *testing.T) (*socket, net.Conn) {
	directory, err := os.MkdirTemp("", "client") //nolint:usetesting // TempDir can exceed the length limit of a socket path.
	expectError(t, err, nil)
	defer os.RemoveAll(directory)
	listener, err := net.Listen("unix", filepath.Join(directory, "socket"))
	expectError(t, err, nil)
	defer listener.Close()
	s, err := dialSocket(listener.Addr().String())
	expectError(t, err, nil)
	t.Cleanup(s.Close)
	peer, err := listener.Accept()
	expectError(t, err, nil)
	t.Cleanup(func() { _ = peer.Close() })
	return s, peer
}

func TestSocketReportsInputButNotOutputSpace(t *testing.T) {
	s, peer := connectSocket(t)
	countEvents := func() (count int) {
		_ = s.raw.Control(func(epoll uintptr) { count, _ = unix.EpollWait(int(epoll), make([]unix.EpollEvent, 1), 0) })
		return count
	}
	buffer := make([]byte, 1)
	s.writeAvailable(buffer)
	_, err := peer.Read(buffer)
	expectError(t, err, nil)
	expectEqual(t, "events after the peer's read", countEvents(), 0)
	_, err = peer.Write(buffer)
	expectError(t, err, nil)
	expectEqual(t, "events after the peer's write", countEvents(), 1)
}

func TestSocketWriteWaitsForSpace(t *testing.T) {
	s, peer := connectSocket(t)
	data := bytes.Repeat([]byte("0123456"), largeWriteBytes/7)
	go func() {
		_, _ = s.Write(data)
		s.Close()
	}()
	received, err := io.ReadAll(peer)
	expectError(t, err, nil)
	expectEqual(t, "equality of the received and the written bytes", bytes.Equal(received, data), true)
}

func TestSocketWriteEndsAtDeadline(t *testing.T) {
	s, _ := connectSocket(t)
	s.writeDeadline = time.Now().Add(time.Millisecond)
	_, err := s.Write(make([]byte, largeWriteBytes))
	expectError(t, err, os.ErrDeadlineExceeded)
}

func TestSocketCloseInterruptsReadAndWrite(t *testing.T) {
	s, peer := connectSocket(t)
	readErrors, writeErrors := make(chan error), make(chan error)
	go func() {
		_, err := s.Read(make([]byte, 1))
		readErrors <- err
	}()
	go func() {
		_, err := s.Write(make([]byte, largeWriteBytes))
		writeErrors <- err
	}()
	for isBlocked := false; !isBlocked; time.Sleep(time.Millisecond) {
		s.mutex.Lock()
		isBlocked = s.blockedWriter != nil
		s.mutex.Unlock()
	}
	s.Close()
	expectError(t, <-readErrors, net.ErrClosed)
	expectError(t, <-writeErrors, os.ErrClosed)
	_, err := io.ReadAll(peer) // It ends only once every duplicate is closed.
	expectError(t, err, nil)
}
