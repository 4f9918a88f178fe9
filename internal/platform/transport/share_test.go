package transport

import (
	"testing"
	"time"

	"holloway.example/rootcast/internal/platform/event"
)

// slowBatchDuration is what a batch of a member's Raft loop takes at peak.
const slowBatchDuration = 4 * time.Millisecond

// repeatSlowBatches calls callback in every batch of loop, each of which takes slowBatchDuration.
func repeatSlowBatches(loop *Loop, callback func()) {
	loop.Post(func() {
		time.Sleep(slowBatchDuration)
		callback()
		repeatSlowBatches(loop, callback)
	})
}

// streamThroughSlowLoops sends frameCount frames, and returns the most bytes that the receiver got in one batch.
func streamThroughSlowLoops(t testing.TB, service event.Service, frameBytes, frameCount int) (maxBatchBytes int) {
	issue, done := newIssuer(t), make(chan int, 1)
	sender, receiver := startLoop(t, issue("client", event.RoleMember), DefaultLimits()), startLoop(t, nil, DefaultLimits())
	var receivedCount, batchBytes, maxBytes int
	endpoint := startTCPListener(t, issue("server", event.RoleMember), service, Route{Loop: receiver, Accept: func(event.Conn, event.Peer) event.Handler {
		return responder{newRecorder(), func(frame []byte) {
			receivedCount, batchBytes = receivedCount+1, batchBytes+len(frame)
			if maxBytes = max(maxBytes, batchBytes); receivedCount == frameCount {
				done <- maxBytes
			}
		}}
	}})
	repeatSlowBatches(receiver, func() { batchBytes = 0 })
	sender.Post(func() {
		conn, frame, sentCount := sender.Dial(endpoint, newRecorder()), make([]byte, frameBytes), 0
		repeatSlowBatches(sender, func() {
			for ; sentCount < frameCount && conn.QueuedBytes() < 16<<20; sentCount++ {
				conn.SendParts([]byte{0}, frame, nil)
			}
		})
	})
	return receiveValue(t, done)
}

func TestOnlyPeerLinkExceedsTheDefaultShare(t *testing.T) {
	const frameBytes, frameCount = 60 << 10, 200
	for _, service := range []event.Service{event.ServicePeer, event.ServiceStore} {
		batchBytes := streamThroughSlowLoops(t, service, frameBytes, frameCount)
		if isExceeded := batchBytes > 2*readBufferBytes; isExceeded != (service == event.ServicePeer) {
			t.Errorf("service %q delivered up to %d bytes in a batch, and one turn reads %d", service, batchBytes, readBufferBytes)
		}
	}
}

func BenchmarkStreamThroughSlowLoops(b *testing.B) {
	const frameBytes = 200 << 10
	for _, service := range []event.Service{event.ServicePeer, event.ServiceStore} {
		b.Run(string(service), func(b *testing.B) {
			b.SetBytes(frameBytes)
			streamThroughSlowLoops(b, service, frameBytes, b.N)
		})
	}
}
