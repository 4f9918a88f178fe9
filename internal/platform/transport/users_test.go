package transport

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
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

// connectAnswered returns a stream of the user uid on which one frame was echoed.
func connectAnswered(t *testing.T, loop *Loop, uid uint32) (net.Conn, *wire.FrameReader) {
	t.Helper()
	stream, err := connectAs(t, loop, uid, acceptEcho)
	requireNoError(t, err)
	reader := wire.NewFrameReader(stream)
	writeBytes(t, stream, encodeFrame([]byte{1}))
	_, err = reader.ReadFrame()
	requireNoError(t, err)
	return stream, reader
}

func TestSuspendedUserLeavesInputBudgetForOthers(t *testing.T) {
	limits := DefaultLimits()
	limits.inputBudgetBytes, limits.stallTimeout = 4*readBufferBytes, time.Hour
	loop := startLoop(t, nil, limits)
	for range 8 {
		stream, _ := connectAnswered(t, loop, restrictedUser)
		writeBytes(t, stream, append(wire.AppendLength(nil, 1<<20), make([]byte, readBufferBytes)...))
	}
	waitUntil(t, loop, "the user's connections wait", func() bool { return len(loop.inputBudget.waiters) >= 5 })
	stream, reader := connectAnswered(t, loop, restrictedUser+1)
	writeBytes(t, stream, encodeFrame(make([]byte, readBufferBytes/2)))
	_, err := reader.ReadFrame()
	requireNoError(t, err)
}

func TestSlowExemptFrameYieldsToAnotherUser(t *testing.T) {
	limits := DefaultLimits()
	limits.inputBudgetBytes, limits.stallTimeout = 0, time.Hour
	loop := startLoop(t, nil, limits)
	slow, _ := connectAnswered(t, loop, restrictedUser)
	writeBytes(t, slow, append(wire.AppendLength(nil, 1<<20), make([]byte, 2*unbudgetedBytes)...))
	waitUntil(t, loop, "the slow frame is exempt", func() bool { return loop.inputBudget.overLimitConn != nil })
	stream, reader := connectAnswered(t, loop, restrictedUser+1)
	// The running stall timer keeps its hour. The write is complete before the loop reads it, so it cannot stall.
	loop.PostAndWait(func() {
		loop.limits.stallTimeout = time.Second
		writeBytes(t, stream, encodeFrame(make([]byte, 2*unbudgetedBytes)))
	})
	waitUntil(t, loop, "the slow connection is closed", func() bool { return loop.restrictedConnCounts[restrictedUser] == 0 })
	_, err := reader.ReadFrame()
	requireNoError(t, err)
}
