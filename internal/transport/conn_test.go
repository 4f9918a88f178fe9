package transport

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"holloway.example/rootcast/internal/event"
	"holloway.example/rootcast/internal/wire"
)

func TestEchoOverTLSKeepsOrderAndContent(t *testing.T) {
	issue := newIssuer(t)
	limits := defaultLimits
	limits.inputCheckInterval = 50 * time.Millisecond
	limits.stalledCheckCount = int(testTimeout / limits.inputCheckInterval)
	server, client := startLoop(t, nil, limits), startLoop(t, issue("client", event.RoleBroker), limits)
	endpoint := startTCPListener(t, issue("server", event.RoleMember), event.ServiceStore, Route{server, acceptEcho})
	data := make([]byte, event.MaxFrameBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	replies := newRecorder()
	var conn event.Conn
	client.runTurn(func() { conn = client.Dial(endpoint, replies) })
	for _, sizes := range [][]int{{1, 5000, maxChunkBytes, event.MaxFrameBytes, 3, 2 << 20}, {7, 300_000}} {
		client.runTurn(func() {
			for _, size := range sizes {
				conn.Send(data[len(data)-size:])
			}
		})
		for _, size := range sizes {
			if frame := receiveValue(t, replies.frames); !bytes.Equal(frame, data[len(data)-size:]) {
				t.Fatalf("reply has %d bytes and differs from the request of %d", len(frame), size)
			}
		}
		time.Sleep(3 * limits.inputCheckInterval) // a read timeout must leave the TLS stream usable
	}
	waitUntil(t, client, "nothing is queued", func() bool { return conn.QueuedBytes() == 0 })
	client.runTurn(conn.Close)
	for _, loop := range []*Loop{client, server} {
		waitUntil(t, loop, "the connection is released", func() bool { return len(loop.conns) == 0 && loop.outputBytes == 0 })
	}
	if len(replies.errors) > 0 {
		t.Fatalf("HandleClose followed Close: %v", <-replies.errors)
	}
}

func TestCloseWritesQueuedOutputDespiteUnreadInput(t *testing.T) {
	issue := newIssuer(t)
	limits := defaultLimits
	limits.lingerTimeout = testTimeout
	server, client := startLoop(t, nil, limits), startLoop(t, issue("client", event.RoleBroker), limits)
	lastFrame := make([]byte, 4<<20)
	endpoint := startTCPListener(t, issue("server", event.RoleMember), event.ServiceStore,
		Route{server, func(conn event.Conn, _ event.Peer) event.Handler {
			conn.Send(lastFrame)
			conn.Close()
			return nil // a closed connection never calls its handler
		}})
	replies := newRecorder()
	client.runTurn(func() { client.Dial(endpoint, replies).Send(lastFrame) })
	if frame := receiveValue(t, replies.frames); len(frame) != len(lastFrame) {
		t.Fatalf("received %d bytes, expected %d", len(frame), len(lastFrame))
	}
	if err := receiveValue(t, replies.errors); !errors.Is(err, io.EOF) {
		t.Fatalf("close error is %v, expected EOF", err)
	}
}

func TestInvalidLengthClosesAfterEarlierFrames(t *testing.T) {
	requests := newRecorder()
	path := startUnixListener(t, Route{startLoop(t, nil, defaultLimits), requests.acceptConn})
	for _, length := range []int{0, event.MaxFrameBytes + 1} {
		stream := dialStream(t, "unix", path)
		writeBytes(t, stream, wire.AppendLength(encodeFrame([]byte("valid")), length))
		frame, err := receiveValue(t, requests.frames), receiveValue(t, requests.errors)
		if string(frame) != "valid" || !errors.Is(err, wire.ErrFrameLength) {
			t.Fatalf("length %d gave frame %q and error %v", length, frame, err)
		}
		if _, err := stream.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
			t.Fatalf("read after length %d gave %v, expected EOF", length, err)
		}
	}
}

func TestClientThatDoesNotReadIsPaused(t *testing.T) {
	loop := startLoop(t, nil, defaultLimits)
	const requestCount = 200
	reply := make([]byte, 100<<10)
	var first *conn
	path := startUnixListener(t, Route{loop, func(accepted event.Conn, _ event.Peer) event.Handler {
		if first == nil {
			first = accepted.(*conn)
		}
		return responder{newRecorder(), func([]byte) {
			if queuedBytes := accepted.QueuedBytes(); queuedBytes > defaultLimits.pauseBytes {
				t.Errorf("frame delivered with %d bytes queued", queuedBytes)
			}
			accepted.Send(reply)
		}}
	}})
	stalled := dialStream(t, "unix", path)
	writeBytes(t, stalled, bytes.Repeat(encodeFrame([]byte{1}), requestCount))
	waitUntil(t, loop, "the connection pauses", func() bool { return first != nil && first.isPaused })

	other := dialStream(t, "unix", path)
	writeBytes(t, other, encodeFrame([]byte{1}))
	_, err := wire.NewFrameReader(other).ReadFrame()
	requireNoError(t, err)

	reader := wire.NewFrameReader(stalled)
	for range requestCount {
		_, err := reader.ReadFrame()
		requireNoError(t, err)
	}

	writeBytes(t, stalled, bytes.Repeat(encodeFrame([]byte{1}), requestCount))
	waitUntil(t, loop, "the connection pauses again", func() bool { return first.isPaused })
	requireNoError(t, stalled.Close())
	waitUntil(t, loop, "the paused connection is released", func() bool { return first.isReleased && first.isDetached })
}

func TestOutputBoundsCloseTheLargestQueue(t *testing.T) {
	for name, test := range map[string]struct{ connBytes, loopBytes int }{
		"connection": {5 << 20, 100 << 20},
		"loop":       {100 << 20, 7 << 20},
	} {
		t.Run(name, func(t *testing.T) {
			limits := defaultLimits
			limits.connOutputBytes, limits.loopOutputBytes = test.connBytes, test.loopBytes
			loop, events := startLoop(t, nil, limits), newRecorder()
			var conns []event.Conn
			path := startUnixListener(t, Route{loop, func(conn event.Conn, _ event.Peer) event.Handler {
				conns = append(conns, conn)
				return events
			}})
			dialStream(t, "unix", path)
			dialStream(t, "unix", path)
			waitUntil(t, loop, "both are accepted", func() bool { return len(conns) == 2 })
			loop.runTurn(func() {
				conns[0].Send(make([]byte, 6<<20))
				conns[1].Send(make([]byte, 2<<20))
				if conns[0].QueuedBytes() != 0 || conns[1].QueuedBytes() == 0 || len(events.errors) > 0 {
					t.Errorf("queues hold %d and %d bytes; Send made %d handler calls",
						conns[0].QueuedBytes(), conns[1].QueuedBytes(), len(events.errors))
				}
			})
			if err := receiveValue(t, events.errors); !errors.Is(err, ErrOutputOverflow) {
				t.Fatalf("close error is %v", err)
			}
		})
	}
}

func TestLargeFramesCompleteBeyondInputBudget(t *testing.T) {
	limits := defaultLimits
	limits.inputBudgetBytes = 1 << 20
	loop, requests := startLoop(t, nil, limits), newRecorder()
	path := startUnixListener(t, Route{loop, requests.acceptConn})
	const clientCount, frameBytes = 8, 3 << 20
	encoded := encodeFrame(make([]byte, frameBytes))
	written := make(chan error, clientCount)
	for range clientCount {
		stream := dialStream(t, "unix", path)
		go func() { _, err := stream.Write(encoded); written <- err }()
	}
	for range clientCount {
		requireNoError(t, receiveValue(t, written))
		receiveValue(t, requests.frames)
		if usedBytes := readUsedBytes(loop); usedBytes > limits.inputBudgetBytes+len(encoded) {
			t.Fatalf("input budget holds %d bytes", usedBytes)
		}
	}
	waitUntil(t, loop, "the budget is released", func() bool { return readUsedBytes(loop) == 0 })
}

func TestIdleReaderReleasesGrownBuffer(t *testing.T) {
	stream := dialStream(t, "unix", startUnixListener(t, Route{startLoop(t, nil, defaultLimits), acceptEcho}))
	source := &frameSource{conn: &conn{socket: &socket{stream: stream.(streamConn)}}}
	for range 4 {
		space := source.buffer.Reserve()
		source.buffer.Advance(copy(space, encodeFrame(make([]byte, len(space)-wire.LengthBytes))))
		source.parseFrame()
	}
	grownBytes := len(source.buffer.Reserve())
	requireNoError(t, source.checkInput())
	if idleBytes := len(source.buffer.Reserve()); grownBytes <= idleBufferBytes || idleBytes > idleBufferBytes {
		t.Fatalf("buffer has %d bytes after a burst and %d when idle", grownBytes, idleBytes)
	}
}

func readUsedBytes(loop *Loop) int {
	loop.inputBudget.mutex.Lock()
	defer loop.inputBudget.mutex.Unlock()
	return loop.inputBudget.usedBytes
}

func TestStalledLargeFrameIsClosed(t *testing.T) {
	limits := defaultLimits
	limits.inputCheckInterval = 5 * time.Millisecond
	loop, requests := startLoop(t, nil, limits), newRecorder()
	stream := dialStream(t, "unix", startUnixListener(t, Route{loop, requests.acceptConn}))
	writeBytes(t, stream, append(wire.AppendLength(nil, event.MaxFrameBytes), 1, 2, 3))
	if err := receiveValue(t, requests.errors); !errors.Is(err, ErrInputStalled) || readUsedBytes(loop) != 0 {
		t.Fatalf("close error is %v, and the input budget holds %d bytes", err, readUsedBytes(loop))
	}
}

func BenchmarkUnixRoundTrip(b *testing.B) {
	stream := dialStream(b, "unix", startUnixListener(b, Route{startLoop(b, nil, defaultLimits), acceptEcho}))
	request, reader := encodeFrame(make([]byte, 100)), wire.NewFrameReader(stream)
	b.ReportAllocs()
	for b.Loop() {
		writeBytes(b, stream, request)
		_, err := reader.ReadFrame()
		requireNoError(b, err)
	}
}
