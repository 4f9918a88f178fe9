package broker_test

import (
	"strconv"
	"testing"
	"time"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
)

// manualLoop allocates nothing. Its clock stands still, and its only dialed connection is parentConn.
type manualLoop struct {
	event.Loop
	deferred      func()
	parentConn    recordingConn
	parentHandler event.Handler
}

func (*manualLoop) Now() time.Duration          { return time.Second }
func (*manualLoop) TurnTime() time.Duration     { return time.Second }
func (*manualLoop) NewTimer(func()) event.Timer { return stoppedTimer{} }
func (l *manualLoop) Defer(callback func())     { l.deferred = callback }

func (l *manualLoop) Dial(_ event.Endpoint, handler event.Handler) event.Conn {
	l.parentHandler = handler
	return &l.parentConn
}

type stoppedTimer struct{}

func (stoppedTimer) Reset(time.Duration) {}
func (stoppedTimer) Stop()               {}

// recordingConn keeps the header of its last frame.
type recordingConn struct {
	event.Conn
	lastType wire.Type
	lastID   uint64
}

func (c *recordingConn) Send(frame []byte) { c.lastType, c.lastID, _, _ = wire.SplitFrame(frame) }
func (*recordingConn) QueuedBytes() int    { return 0 }

func TestPointReadsDoNotAllocate(t *testing.T) {
	loop, clientConn := new(manualLoop), new(recordingConn)
	config := broker.Config{Parents: make([]event.Endpoint, 1), Random: newTestWorld(t).Random}
	config.Server.Logger = discardLogger
	b := broker.New(loop, config)
	b.Start()
	var codec wire.Codec
	var frame []byte
	deliverMessage := func(handler event.Handler, id uint64, message wire.Message) {
		frame = codec.AppendFrame(frame[:0], id, message)
		handler.HandleFrame(frame)
	}
	deliverMessage(loop.parentHandler, 0, &wire.Welcome{Revision: wire.Revision, Store: 1})
	client := b.Accept(clientConn, event.Peer{Role: event.RoleLocal})
	deliverMessage(client, 0, &wire.Hello{Protocol: wire.ProtocolVersion})

	read, reply := &wire.Read{Timeout: testTimeout, Keys: [][]byte{make([]byte, 0, 32)}}, &wire.ReadReply{Items: make([]kv.Item, 1)}
	var keyCount uint64
	allocationCount := testing.AllocsPerRun(200, func() {
		keyCount++
		read.Keys[0] = strconv.AppendUint(read.Keys[0][:0], keyCount, 10)
		for _, id := range []uint64{1, 2} { // a miss, and then a hit
			deliverMessage(client, id, read)
			loop.deferred()
			if id == 1 {
				deliverMessage(loop.parentHandler, loop.parentConn.lastID, reply)
			}
			if clientConn.lastType != wire.TypeReadReply || clientConn.lastID != id {
				t.Fatalf("the last frame is %+v, expected the reply to read %d", *clientConn, id)
			}
		}
	})
	if missCount := b.GetStats().MissedReads; allocationCount != 0 || missCount != keyCount {
		t.Errorf("a miss and a hit made %v allocations, with %d misses in all, expected 0 and %d", allocationCount, missCount, keyCount)
	}
}
