package transport

import (
	"errors"
	"runtime"
	"runtime/debug"
	"testing"

	"holloway.example/rootcast/internal/platform/budget"
	"holloway.example/rootcast/internal/platform/event"
)

func TestLiveMemoryPastTheLimitShedsLoad(t *testing.T) {
	const toleratedBytes, outputBytes = 6 << 20, 12 << 20
	limits := budget.BrokerLimits(false)
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(int64(limits.HeapBytes)))
	live := make([]byte, limits.HeapBytes+toleratedBytes)
	if budget.WaitForMemory() {
		t.Errorf("WaitForMemory returned true with %d live bytes", len(live))
	}
	loop, stalled := startLeafLoop(t, limits), newRecorder()
	dialStream(t, "unix", startUnixListener(t, Route{loop, func(accepted event.Conn, _ event.Peer) event.Handler {
		accepted.Send(make([]byte, outputBytes))
		accepted.PrepareSend(event.MaxCopiedFrameBytes + 1)
		return stalled
	}}))
	if err := receiveValue(t, stalled.errors); !errors.Is(err, ErrBufferOverflow) {
		t.Errorf("the stalled connection closed with %v, expected %v", err, ErrBufferOverflow)
	}
	runtime.KeepAlive(live)
	// The first call may only collect.
	budget.WaitForMemory()
	if !budget.WaitForMemory() {
		t.Error("WaitForMemory returned false twice after the memory was released")
	}
}

func TestSmallFramesAloneCauseAMeasurement(t *testing.T) {
	const frameBytes, frameCount = 64 << 10, 128
	limits := budget.BrokerLimits(false)
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(int64(limits.HeapBytes)))
	live := make([]byte, limits.HeapBytes+8<<20)
	loop, stalled := startLeafLoop(t, limits), newRecorder()
	dialStream(t, "unix", startUnixListener(t, Route{loop, func(accepted event.Conn, _ event.Peer) event.Handler {
		for range frameCount {
			accepted.Send(live[:frameBytes])
		}
		return stalled
	}}))
	if err := receiveValue(t, stalled.errors); !errors.Is(err, ErrBufferOverflow) {
		t.Errorf("the stalled connection closed with %v, expected %v", err, ErrBufferOverflow)
	}
	runtime.KeepAlive(live)
}

// shrinkRecorder is a budget.Broker that records the largest argument of ShrinkSpareEntries.
type shrinkRecorder struct {
	budget.Broker
	peakBytes int
}

func (r *shrinkRecorder) ShrinkSpareEntries(byteCount int) { r.peakBytes = max(r.peakBytes, byteCount) }

func TestBuffersAreReportedBeforeALargeFrame(t *testing.T) {
	const frameBytes = 5 << 20
	var expected, actual shrinkRecorder
	reference := budget.New(nil)
	reference.AttachBroker(&expected)
	reference.SetBufferBytes(frameBytes)
	loop, requests := startLeafLoop(t, budget.BrokerLimits(false)), newRecorder()
	loop.PostAndWait(func() { loop.memory.AttachBroker(&actual) })
	stream := dialStream(t, "unix", startUnixListener(t, Route{loop, requests.acceptConn}))
	writeBytes(t, stream, encodeFrame(make([]byte, frameBytes))[:frameBytes/2])
	waitUntil(t, loop, "the whole frame is reported", func() bool { return actual.peakBytes >= max(expected.peakBytes, 1) })
}
