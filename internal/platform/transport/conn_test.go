package transport

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
)

func TestEchoOverTLSKeepsOrderAndContent(t *testing.T) {
	issue := newIssuer(t)
	limits := DefaultLimits()
	limits.stallTimeout = testTimeout
	server, client := startLoop(t, nil, limits), startLoop(t, issue("client", event.RoleBroker), limits)
	endpoint := startTCPListener(t, issue("server", event.RoleMember), event.ServiceStore, Route{server, acceptEcho})
	data := make([]byte, event.MaxFrameBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	replies := newRecorder()
	var conn event.Conn
	client.PostAndWait(func() { conn = client.Dial(endpoint, replies) })
	for _, sizes := range [][]int{{1, 5000, maxChunkBytes, event.MaxFrameBytes, 3, 2 << 20}, {7, 300_000}} {
		client.PostAndWait(func() {
			for _, size := range sizes {
				conn.Send(data[len(data)-size:])
			}
		})
		for _, size := range sizes {
			if frame := receiveValue(t, replies.frames); !bytes.Equal(frame, data[len(data)-size:]) {
				t.Fatalf("reply has %d bytes and differs from the request of %d", len(frame), size)
			}
		}
	}
	waitUntil(t, client, "nothing is queued", func() bool { return conn.QueuedBytes() == 0 })
	client.PostAndWait(conn.Close)
	for _, loop := range []*Loop{client, server} {
		waitUntil(t, loop, "the connection is released", func() bool { return len(loop.conns) == 0 && loop.outputBytes == 0 })
	}
	if len(replies.errors) > 0 {
		t.Fatalf("HandleClose followed Close: %v", <-replies.errors)
	}
}

func TestCloseWritesQueuedOutputDespiteUnreadInput(t *testing.T) {
	issue := newIssuer(t)
	limits := DefaultLimits()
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
	client.PostAndWait(func() { client.Dial(endpoint, replies).Send(lastFrame) })
	if frame := receiveValue(t, replies.frames); len(frame) != len(lastFrame) {
		t.Fatalf("received %d bytes, expected %d", len(frame), len(lastFrame))
	}
	if err := receiveValue(t, replies.errors); !errors.Is(err, io.EOF) {
		t.Fatalf("close error is %v, expected EOF", err)
	}
}

func TestInvalidLengthClosesAfterEarlierFrames(t *testing.T) {
	requests := newRecorder()
	path := startUnixListener(t, Route{startLoop(t, nil, DefaultLimits()), requests.acceptConn})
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
	loop := startLoop(t, nil, DefaultLimits())
	const requestCount = 200
	reply := make([]byte, 100<<10)
	var first *conn
	path := startUnixListener(t, Route{loop, func(accepted event.Conn, _ event.Peer) event.Handler {
		if first == nil {
			first = accepted.(*conn)
		}
		return responder{newRecorder(), func([]byte) {
			if queuedBytes := accepted.QueuedBytes(); queuedBytes > DefaultLimits().pauseBytes {
				t.Errorf("frame delivered with %d bytes queued", queuedBytes)
			}
			accepted.Send(reply)
		}}
	}})
	stalled := dialStream(t, "unix", path)
	writeBytes(t, stalled, bytes.Repeat(encodeFrame([]byte{1}), requestCount))
	waitUntil(t, loop, "the connection pauses", func() bool { return first != nil && first.input.isPaused })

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
	waitUntil(t, loop, "the connection pauses again", func() bool { return first.input.isPaused })
	requireNoError(t, stalled.Close())
	waitUntil(t, loop, "the paused connection is released", func() bool { return first.isReleased && first.isDetached })
}

func TestOutputBoundsCloseTheLargestQueue(t *testing.T) {
	for name, test := range map[string]struct{ connBytes, loopBytes int }{
		"connection": {5 << 20, 100 << 20},
		"loop":       {100 << 20, 7 << 20},
	} {
		t.Run(name, func(t *testing.T) {
			limits := DefaultLimits()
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
			loop.PostAndWait(func() {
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

func TestLoopOutputBoundClosesStalledClientFirst(t *testing.T) {
	limits := DefaultLimits()
	limits.loopOutputBytes = 7 << 20
	loop := startLoop(t, nil, limits)
	var conns []*conn
	path := startUnixListener(t, Route{loop, func(accepted event.Conn, _ event.Peer) event.Handler {
		conns = append(conns, accepted.(*conn))
		return newRecorder()
	}})
	dialStream(t, "unix", path)
	dialStream(t, "unix", path)
	waitUntil(t, loop, "both are accepted", func() bool { return len(conns) == 2 })
	loop.PostAndWait(func() { conns[0].Send(make([]byte, 3<<20)) })
	waitUntil(t, loop, "the first socket is full", func() bool { return conns[0].isFull })
	loop.PostAndWait(func() {
		conns[1].Send(make([]byte, 6<<20))
		if !conns[0].isReleased || conns[1].isReleased {
			t.Errorf("isReleased is %t for the stalled connection and %t for the other", conns[0].isReleased, conns[1].isReleased)
		}
	})
}

func TestLargeFramesCompleteBeyondInputBudget(t *testing.T) {
	limits := DefaultLimits()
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
		if usedBytes := readUsedBytes(loop); usedBytes > limits.inputBudgetBytes {
			t.Fatalf("input budget holds %d bytes", usedBytes)
		}
		chargedBytes := 0
		loop.PostAndWait(func() {
			for c := range loop.conns {
				chargedBytes += c.input.chargedBytes
			}
		})
		if chargedBytes > limits.inputBudgetBytes+len(encoded) {
			t.Fatalf("the connections hold %d bytes, expected at most the budget and one frame", chargedBytes)
		}
	}
	waitUntil(t, loop, "the budget is released", func() bool { return loop.inputBudget.usedBytes == 0 && loop.inputBudget.overLimitConn == nil })
}

func TestFragmentedFramesKeepOrderAndReleaseBuffers(t *testing.T) {
	limits := DefaultLimits()
	limits.inputBudgetBytes, limits.pauseBytes, limits.stallTimeout = 100<<10, 50<<10, testTimeout
	loop := startLoop(t, nil, limits)
	path := startUnixListener(t, Route{loop, acceptEcho})
	var clients errgroup.Group
	for seed := range 8 {
		source := rand.NewChaCha8([32]byte{byte(seed)})
		random, stream := rand.New(source), dialStream(t, "unix", path)
		var requests []byte
		for range 40 {
			frame := make([]byte, 1+random.IntN(1<<random.IntN(20)))
			_, _ = source.Read(frame)
			requests = append(requests, bytes.Repeat(encodeFrame(frame), 1+1000/len(frame))...)
		}
		clients.Go(func() (err error) {
			for rest := requests; len(rest) > 0 && err == nil; {
				var byteCount int
				byteCount, err = stream.Write(rest[:min(len(rest), 1+random.IntN(1<<random.IntN(18)))])
				rest = rest[byteCount:]
			}
			return err
		})
		clients.Go(func() error {
			replies := make([]byte, len(requests))
			if _, err := io.ReadFull(stream, replies); err != nil || bytes.Equal(replies, requests) {
				return err
			}
			return fmt.Errorf("replies differ from the requests of seed %d", seed)
		})
	}
	requireNoError(t, clients.Wait())
	loop.PostAndWait(func() {
		for c := range loop.conns {
			if c.input.pending != nil || loop.inputBudget.usedBytes != 0 {
				t.Errorf("an idle connection holds %d bytes, and the budget %d", cap(c.input.pending), loop.inputBudget.usedBytes)
			}
		}
	})
}

func TestSmallFramesPassExhaustedInputBudget(t *testing.T) {
	limits := DefaultLimits()
	limits.inputBudgetBytes, limits.stallTimeout = 0, 2*testTimeout
	loop, requests := startLoop(t, nil, limits), newRecorder()
	path := startUnixListener(t, Route{loop, requests.acceptConn})
	large, holder := encodeFrame(make([]byte, 4*unbudgetedBytes)), dialStream(t, "unix", path)
	writeBytes(t, holder, large[:len(large)-1])
	waitUntil(t, loop, "the first frame exceeds the limit", func() bool { return loop.inputBudget.overLimitConn != nil })
	writeBytes(t, dialStream(t, "unix", path), large)
	waitUntil(t, loop, "the second frame waits", func() bool { return len(loop.inputBudget.waiters) == 1 })
	writeBytes(t, dialStream(t, "unix", path), encodeFrame([]byte("small")))
	if frame := receiveValue(t, requests.frames); string(frame) != "small" {
		t.Fatalf("first frame has %d bytes, expected the small frame", len(frame))
	}
	requireNoError(t, holder.Close())
	if frame := receiveValue(t, requests.frames); len(frame) != 4*unbudgetedBytes {
		t.Fatalf("second frame has %d bytes, expected the waiting frame", len(frame))
	}
}

func TestMoreReadyConnectionsThanOnePollReturns(t *testing.T) {
	loop, requests := startLoop(t, nil, DefaultLimits()), newRecorder()
	path := startUnixListener(t, Route{loop, requests.acceptConn})
	streams := make([]net.Conn, maxPollEvents+10)
	for index := range streams {
		streams[index] = dialStream(t, "unix", path)
		waitUntil(t, loop, "the connection is accepted", func() bool { return len(loop.conns) > index })
	}
	loop.PostAndWait(func() {
		for _, stream := range streams {
			if _, err := stream.Write(encodeFrame([]byte{1})); err != nil {
				t.Error(err)
			}
		}
	})
	for range streams {
		receiveValue(t, requests.frames)
	}
}

func readUsedBytes(loop *Loop) (usedBytes int) {
	loop.PostAndWait(func() { usedBytes = loop.inputBudget.usedBytes })
	return usedBytes
}

func TestStalledLargeFrameIsClosed(t *testing.T) {
	limits := DefaultLimits()
	limits.stallTimeout = 50 * time.Millisecond
	loop, requests := startLoop(t, nil, limits), newRecorder()
	stream := dialStream(t, "unix", startUnixListener(t, Route{loop, requests.acceptConn}))
	writeBytes(t, stream, append(wire.AppendLength(nil, event.MaxFrameBytes), make([]byte, unbudgetedBytes)...))
	if err := receiveValue(t, requests.errors); !errors.Is(err, ErrInputStalled) || readUsedBytes(loop) != 0 {
		t.Fatalf("close error is %v, and the input budget holds %d bytes", err, readUsedBytes(loop))
	}
}

func BenchmarkUnixRoundTrip(b *testing.B) {
	stream := dialStream(b, "unix", startUnixListener(b, Route{startLoop(b, nil, DefaultLimits()), acceptEcho}))
	request, reader := encodeFrame(make([]byte, 100)), wire.NewFrameReader(stream)
	b.ReportAllocs()
	for b.Loop() {
		writeBytes(b, stream, request)
		_, err := reader.ReadFrame()
		requireNoError(b, err)
	}
}

func TestPausedClientMayFinishWritingBeforeItReads(t *testing.T) {
	loop := startLoop(t, nil, DefaultLimits())
	const requestCount, requestBytes, replyBytes = 8, 120_000, 3 << 20
	path := startUnixListener(t, Route{loop, func(accepted event.Conn, _ event.Peer) event.Handler {
		return responder{newRecorder(), func(frame []byte) { accepted.Send(bytes.Repeat(frame[len(frame)-1:], replyBytes)) }}
	}})
	stream := dialStream(t, "unix", path)
	for index := range byte(requestCount) {
		writeBytes(t, stream, encodeFrame(bytes.Repeat([]byte{index}, requestBytes)))
	}
	reader := wire.NewFrameReader(stream)
	for index := range byte(requestCount) {
		if reply, err := reader.ReadFrame(); err != nil || reply[0] != index {
			t.Fatalf("reply %d starts with %.1x and has error %v", index, reply, err)
		}
	}
	waitUntil(t, loop, "the buffers are released", func() bool { return loop.heldBytes == 0 })
}
