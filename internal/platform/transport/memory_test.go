package transport

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/budget"
	"holloway.example/rootcast/internal/platform/event"
)

func startLeafLoop(t *testing.T, limits budget.Limits) *Loop {
	loop := startLoop(t, nil, LeafLimits())
	loop.PostAndWait(func() { loop.memory.SetLimits(limits) })
	return loop
}

func TestLeafCanForwardALargestFrame(t *testing.T) {
	if limits := budget.BrokerLimits(false); limits.ForwardBytes <= event.MaxFrameBytes {
		t.Errorf("ForwardBytes is %d, expected more than %d", limits.ForwardBytes, event.MaxFrameBytes)
	}
}

func TestLargeInputDisplacesAStalledReader(t *testing.T) {
	limits := budget.BrokerLimits(false)
	limits.BufferBytes, limits.ForwardBytes = 8<<20, 8<<20
	loop, stalled, requests := startLeafLoop(t, limits), newRecorder(), newRecorder()
	dialStream(t, "unix", startUnixListener(t, Route{loop, func(accepted event.Conn, _ event.Peer) event.Handler {
		accepted.Send(make([]byte, 5<<20))
		return stalled
	}}))
	// The part of the shared frame that the socket took is still in memory.
	waitUntil(t, loop, "the written part is counted", func() bool { return loop.heldBytes > 0 })
	writeBytes(t, dialStream(t, "unix", startUnixListener(t, Route{loop, requests.acceptConn})), encodeFrame(make([]byte, 5<<20)))
	receiveValue(t, requests.frames)
	if err := receiveValue(t, stalled.errors); !errors.Is(err, ErrBufferOverflow) {
		t.Errorf("the stalled connection closed with %v, expected %v", err, ErrBufferOverflow)
	}
	waitUntil(t, loop, "nothing is counted", func() bool { return loop.heldBytes == 0 && loop.outputBytes == 0 })
}

func TestLargeInputWaitsForTheOutputToAParent(t *testing.T) {
	loop, requests := startLeafLoop(t, budget.BrokerLimits(false)), newRecorder()
	var accepted *conn
	stream := dialStream(t, "unix", startUnixListener(t, Route{loop, func(c event.Conn, _ event.Peer) event.Handler {
		accepted = c.(*conn)
		loop.dialedOutputBytes = event.MaxFrameBytes
		return requests
	}}))
	go func() { _, _ = stream.Write(encodeFrame(make([]byte, 5<<20))) }()
	waitUntil(t, loop, "the frame waits", func() bool { return accepted != nil && accepted.input.isBlocked })
	loop.PostAndWait(func() { loop.dialedOutputBytes = 0 })
	receiveValue(t, requests.frames)
}

func TestSendFrameOfLargeFieldsEqualsTheirEncoding(t *testing.T) {
	body := bytes.Repeat([]byte("0123456"), event.MaxCopiedFrameBytes/6)
	loop := startLoop(t, nil, DefaultLimits())
	reader := wire.NewFrameReader(dialStream(t, "unix", startUnixListener(t, Route{loop, func(c event.Conn, _ event.Peer) event.Handler {
		if buffer, _ := new(wire.Codec).SendFrame(c, nil, 7, &wire.Commit{Body: body, BodySuffix: []byte{42}, MaxIndexAge: 9}); len(buffer) >= len(body) {
			t.Errorf("SendFrame copied %d bytes", len(buffer))
		}
		return newRecorder()
	}})))
	frame, err := reader.ReadFrame()
	requireNoError(t, err)
	if !bytes.Equal(frame, new(wire.Codec).AppendFrame(nil, 7, &wire.Commit{Body: slices.Concat(body, []byte{42}), MaxIndexAge: 9})) {
		t.Errorf("the frame of %d bytes differs from the commit's encoding", len(frame))
	}
}
