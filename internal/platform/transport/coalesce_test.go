package transport

import (
	"testing"
	"time"

	"holloway.example/rootcast/internal/platform/event"
)

func TestCoalescedOutputLeavesWhenDueOrLarge(t *testing.T) {
	issue := newIssuer(t)
	server, client := startLoop(t, nil, DefaultLimits()), startLoop(t, issue("client", event.RoleBroker), DefaultLimits())
	endpoint := startTCPListener(t, issue("server", event.RoleMember), event.ServiceStore, Route{server, acceptEcho})
	endpoint.WriteIntervalRoundTrips = 1
	replies := newRecorder()
	var c *conn
	client.PostAndWait(func() { c = client.Dial(endpoint, replies).(*conn) })
	sendFrame := func(size int) { client.PostAndWait(func() { c.Send(make([]byte, size)) }) }
	expectReplies := func(sizes ...int) {
		t.Helper()
		for _, size := range sizes {
			if frame := receiveValue(t, replies.frames); len(frame) != size {
				t.Fatalf("a reply has %d bytes, expected %d", len(frame), size)
			}
		}
	}
	sendFrame(1)
	expectReplies(1)

	// This replaces the interval, which is too short on loopback.
	client.PostAndWait(func() { c.coalescer.interval, c.coalescer.nextMeasurement = time.Hour, client.Now()+time.Hour })
	sendFrame(2)
	expectReplies(2)
	sendFrame(3)
	waitUntil(t, client, "the frame is held", func() bool { return c.coalescer.isTimerSet && c.QueuedBytes() > 0 })
	sendFrame(maxCoalescedBytes)
	expectReplies(3, maxCoalescedBytes)
	sendFrame(4)
	client.PostAndWait(func() { c.coalescer.timer.Reset(0) })
	expectReplies(4)

	client.PostAndWait(func() { c.LimitWriteInterval(time.Nanosecond) })
	sendFrame(5)
	expectReplies(5)
}
