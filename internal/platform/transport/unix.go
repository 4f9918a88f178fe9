package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"holloway.example/rootcast/internal/model/kv"
)

// OpenUnixSocket creates a socket that every user may connect to: the server checks ReadPeerUID.
// It replaces a socket at path that nothing listens on, and refuses to replace anything else.
func OpenUnixSocket(path string) (*net.UnixListener, error) {
	// A path that starts with "@" or NUL names an abstract socket, which no directory protects.
	if path == "" || path[0] == '@' || path[0] == 0 || len(path) > maxUnixPathBytes {
		return nil, fmt.Errorf("invalid socket path %q: expected a file path of 1 to %d bytes", path, maxUnixPathBytes)
	}
	if err := removeStaleSocket(path); err != nil {
		return nil, err
	}
	listener, err := listenWithoutUmask(path)
	if err != nil {
		return nil, err
	}
	if err := os.Chmod(path, 0o666); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return listener.(*net.UnixListener), nil
}

var umaskMutex sync.Mutex

// listenWithoutUmask makes the socket writable for every user from its creation, because EACCES is final for a client.
// The umask is the whole process's, but a broker creates no other files.
func listenWithoutUmask(path string) (net.Listener, error) {
	umaskMutex.Lock()
	defer umaskMutex.Unlock()
	defer unix.Umask(unix.Umask(0))
	return new(net.ListenConfig).Listen(context.Background(), "unix", path)
}

// ReadPeerUID returns the user of the process that connected a Unix socket, or kv.UnmappedUser if its ID is ambiguous.
func ReadPeerUID(stream streamConn) (uint32, error) {
	var user *unix.Ucred
	if err := controlStream(stream, func(descriptor int) (err error) {
		user, err = unix.GetsockoptUcred(descriptor, unix.SOL_SOCKET, unix.SO_PEERCRED)
		return err
	}); err != nil {
		return 0, fmt.Errorf("read SO_PEERCRED: %w", err)
	}
	if isAmbiguousUID(user.Uid) {
		return kv.UnmappedUser, nil
	}
	return user.Uid, nil
}
