package transport

import (
	"errors"
	"runtime"
	"runtime/debug"
	"testing"

	"holloway.example/rootcast/internal/event"
)

func TestLiveMemoryPastTheLimitShedsLoad(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(minShedLimitBytes))
	live := make([]byte, minShedLimitBytes+toleratedBytes)
	if WaitForMemory() {
		t.Errorf("WaitForMemory returned true with %d live bytes", len(live))
	}
	loop, stalled := startLoop(t, nil, LeafLimits()), newRecorder()
	dialStream(t, "unix", startUnixListener(t, Route{loop, func(accepted event.Conn, _ event.Peer) event.Handler {
		accepted.Send(make([]byte, minOverloadBytes))
		accepted.PrepareSend(event.MaxCopiedFrameBytes + 1)
		return stalled
	}}))
	if err := receiveValue(t, stalled.errors); !errors.Is(err, ErrBufferOverflow) {
		t.Errorf("the stalled connection closed with %v, expected %v", err, ErrBufferOverflow)
	}
	runtime.KeepAlive(live)
	// The first call may only collect.
	if WaitForMemory(); !WaitForMemory() {
		t.Error("WaitForMemory returned false twice after the memory was released")
	}
}

func TestBuffersAreReportedBeforeALargeFrame(t *testing.T) {
	const frameBytes = 5 << 20
	loop, requests, peakBytes := startLoop(t, nil, LeafLimits()), newRecorder(), 0
	loop.PostAndWait(func() { loop.ReportBuffers(func(bufferBytes int) { peakBytes = max(peakBytes, bufferBytes) }) })
	stream := dialStream(t, "unix", startUnixListener(t, Route{loop, requests.acceptConn}))
	writeBytes(t, stream, encodeFrame(make([]byte, frameBytes))[:frameBytes/2])
	waitUntil(t, loop, "the whole frame is reported", func() bool { return peakBytes >= frameBytes })
}
