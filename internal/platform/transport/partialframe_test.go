package transport

import (
	"bytes"
	"testing"

	"holloway.example/rootcast/internal/platform/event"
)

// partialFrameCounter sums the byteCount of HandlePartialFrame, and keeps its last missingBytes.
type partialFrameCounter struct {
	*recorder
	byteCount, missingBytes int
}

func (c *partialFrameCounter) HandlePartialFrame(byteCount, missingBytes int) {
	c.byteCount, c.missingBytes = c.byteCount+byteCount, missingBytes
}

func TestHandlerObservesAnIncompleteFrame(t *testing.T) {
	loop, counter := startLoop(t, nil, DefaultLimits()), &partialFrameCounter{recorder: newRecorder()}
	path := startUnixListener(t, Route{loop, func(event.Conn, event.Peer) event.Handler { return NewDelayedHandler(loop, Delay{}, nil, counter) }})
	stream, frame := dialStream(t, "unix", path), bytes.Repeat([]byte{1}, 1<<20)
	encoded, sentBytes := encodeFrame(frame), 0
	for _, end := range []int{100, 200 << 10, len(encoded) - 1} {
		writeBytes(t, stream, encoded[sentBytes:end])
		sentBytes = end
		waitUntil(t, loop, "the handler has observed all sent bytes", func() bool { return counter.byteCount == end && counter.missingBytes == len(encoded)-end })
	}
	writeBytes(t, stream, encoded[sentBytes:])
	if received := receiveValue(t, counter.frames); !bytes.Equal(received, frame) {
		t.Errorf("received a frame of %d bytes, expected the %d that were sent", len(received), len(frame))
	}
}
