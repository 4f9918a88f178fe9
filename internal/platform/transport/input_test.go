package transport

import (
	"math"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/budget"
	"holloway.example/rootcast/internal/platform/event"
)

// measureLargestBatch returns a handler, and a function that returns the most frames that it got in one batch.
func measureLargestBatch(t *testing.T, loop *Loop, expectedCount int) (handler event.Handler, waitForFrames func() int) {
	totalCount, batchCount, largestCount := 0, 0, 0
	handler = responder{newRecorder(), func([]byte) {
		totalCount, batchCount, largestCount = totalCount+1, batchCount+1, max(largestCount, batchCount+1)
		loop.Defer(func() { batchCount = 0 })
	}}
	return handler, func() int {
		waitUntil(t, loop, "all frames have arrived", func() bool { return totalCount == expectedCount })
		return largestCount
	}
}

func TestOnlyADialedConnectionHasSeveralTurnsInABatch(t *testing.T) {
	// One write sends all frames.
	const frameCount = 2 * maxDialedTurns * maxFramesPerTurn
	sendFrames := func(conn event.Conn) {
		for range frameCount {
			conn.Send([]byte{1})
		}
	}
	issue := newIssuer(t)
	server, client := startLoop(t, nil, DefaultLimits()), startLoop(t, issue("client", event.RoleBroker), DefaultLimits())
	acceptedHandler, waitForAccepted := measureLargestBatch(t, server, frameCount)
	dialedHandler, waitForDialed := measureLargestBatch(t, client, frameCount)
	endpoint := startTCPListener(t, issue("server", event.RoleMember), event.ServiceStore,
		Route{server, func(conn event.Conn, _ event.Peer) event.Handler {
			sendFrames(conn)
			return acceptedHandler
		}})
	client.PostAndWait(func() { sendFrames(client.Dial(endpoint, dialedHandler)) })
	if count := waitForAccepted(); count > maxFramesPerTurn {
		t.Errorf("the accepted connection delivered %d frames in a batch, expected at most %d", count, maxFramesPerTurn)
	}
	if count, limit := waitForDialed(), maxDialedTurns*maxFramesPerTurn; count <= maxFramesPerTurn || count > limit {
		t.Errorf("the dialed connection delivered %d frames in a batch, expected %d to %d", count, maxFramesPerTurn+1, limit)
	}
}

func TestHangupClosesABlockedConnection(t *testing.T) {
	for name, test := range map[string]struct{ inputBudgetBytes, forwardBytes int }{
		"input budget is full": {0, math.MaxInt},
		"frame is postponed":   {math.MaxInt, 0},
	} {
		t.Run(name, func(t *testing.T) {
			limits := DefaultLimits()
			limits.inputBudgetBytes, limits.stallTimeout = test.inputBudgetBytes, time.Hour
			loop, handler := startLoop(t, nil, limits), newRecorder()
			loop.PostAndWait(func() {
				loop.memory.SetLimits(budget.Limits{BufferBytes: math.MaxInt, ForwardBytes: test.forwardBytes, OverloadBytes: math.MaxInt})
				loop.inputBudget.overLimitConn = new(conn)
			})
			stream := dialStream(t, "unix", startUnixListener(t, Route{loop, handler.acceptConn}))
			writeBytes(t, stream, append(wire.AppendLength(nil, 1<<20), make([]byte, readBufferBytes)...))
			waitUntil(t, loop, "the connection is blocked", func() (isBlocked bool) {
				for c := range loop.conns {
					isBlocked = c.input.isBlocked
				}
				return isBlocked
			})
			requireNoError(t, stream.Close())
			_ = receiveValue(t, handler.errors)
		})
	}
}

// blockRecorder is a recorder that sends on blocks when its input is blocked.
type blockRecorder struct {
	*recorder
	blocks chan struct{}
}

func (r blockRecorder) HandleBlockedInput() { r.blocks <- struct{}{} }

func TestHandlerLearnsOfBlockedInput(t *testing.T) {
	limits := DefaultLimits()
	limits.inputBudgetBytes = 0
	loop, handler := startLoop(t, nil, limits), blockRecorder{newRecorder(), make(chan struct{}, 1<<10)}
	loop.PostAndWait(func() { loop.inputBudget.overLimitConn = new(conn) })
	stream := dialStream(t, "unix", startUnixListener(t, Route{loop, func(event.Conn, event.Peer) event.Handler { return handler }}))
	writeBytes(t, stream, encodeFrame(make([]byte, 2*unbudgetedBytes)))
	receiveValue(t, handler.blocks)
}
