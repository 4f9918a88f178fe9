package transport

import (
	"testing"

	"holloway.example/rootcast/internal/event"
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
