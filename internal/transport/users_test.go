package transport

import (
	"context"
	"net"
	"strings"
	"testing"

	"holloway.example/rootcast/internal/event"
	"holloway.example/rootcast/internal/wire"
)

const restrictedUser = 54321

// connectAs returns a stream that loop has accepted from the Unix user uid, or the loop's refusal.
func connectAs(t *testing.T, loop *Loop, uid uint32, accept event.Acceptor) (net.Conn, error) {
	t.Helper()
	path, results := makeSocketPath(t), make(chan error, 1)
	inner, err := OpenUnixSocket(path)
	requireNoError(t, err)
	listener := startListener(inner, func(_ context.Context, stream streamConn) error {
		s, err := newSocket(stream)
		if err == nil {
			err = loop.adoptSocket(s, event.Peer{Role: event.RoleLocal, UID: uid}, 0, accept)
		}
		results <- err
		return nil
	})
	defer listener.Close()
	return dialStream(t, "unix", path), receiveValue(t, results)
}

func TestRestrictedUserLeavesConnectionsForOthers(t *testing.T) {
	limits := DefaultLimits()
	limits.connCount = 4
	loop := startLoop(t, nil, limits)
	var first net.Conn
	for index, test := range []struct {
		uid        uint32
		isAccepted bool
	}{{restrictedUser, true}, {restrictedUser, true}, {restrictedUser, false}, {restrictedUser + 1, true}, {restrictedUser + 1, false}, {0, true}} {
		stream, err := connectAs(t, loop, test.uid, acceptEcho)
		if (err == nil) != test.isAccepted {
			t.Fatalf("connection %d, of user %d, returned %v, expected acceptance: %t", index, test.uid, err, test.isAccepted)
		}
		if index == 0 {
			first = stream
		}
	}
	requireNoError(t, first.Close())
	waitUntil(t, loop, "the closed connection is not counted", func() bool { return loop.restrictedConnCounts[restrictedUser] == 1 })
}

func TestRestrictedUserSendsLargeFramesOnlyAfterAnAnswer(t *testing.T) {
	loop, largeFrame := startLoop(t, nil, DefaultLimits()), encodeFrame(make([]byte, 2*unbudgetedBytes))
	unanswered := newRecorder()
	stream, err := connectAs(t, loop, restrictedUser, unanswered.acceptConn)
	requireNoError(t, err)
	writeBytes(t, stream, largeFrame)
	if err := receiveValue(t, unanswered.errors); !strings.Contains(err.Error(), "before the first reply") {
		t.Errorf("the connection closed with %v, expected a refusal of the frame", err)
	}

	stream, err = connectAs(t, loop, restrictedUser, acceptEcho)
	requireNoError(t, err)
	reader := wire.NewFrameReader(stream)
	for _, frame := range [][]byte{encodeFrame([]byte{1}), largeFrame} {
		writeBytes(t, stream, frame)
		_, err := reader.ReadFrame()
		requireNoError(t, err)
	}
}
