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

// manualBroker is a member's child on a manualLoop, with one client.
type manualBroker struct {
	*broker.Broker
	loop       manualLoop
	clientConn recordingConn
	client     event.Handler
	codec      wire.Codec
	frame      []byte
}

func startManualBroker(t *testing.T) *manualBroker {
	b := new(manualBroker)
	config := broker.Config{Parents: make([]event.Endpoint, 1), Random: newTestWorld(t).Random}
	config.Server.Logger = discardLogger
	b.Broker = broker.New(&b.loop, config)
	b.Start()
	b.deliverMessage(b.loop.parentHandler, 0, &wire.Welcome{Revision: wire.Revision, Store: 1})
	b.client = b.Accept(&b.clientConn, event.Peer{Role: event.RoleLocal})
	b.deliverMessage(b.client, 0, &wire.Hello{Protocol: wire.ProtocolVersion})
	return b
}

func (b *manualBroker) deliverMessage(handler event.Handler, id uint64, message wire.Message) {
	b.frame = b.codec.AppendFrame(b.frame[:0], id, message)
	handler.HandleFrame(b.frame)
}

func TestSmallCommitsDoNotAllocate(t *testing.T) {
	b, reply := startManualBroker(t), &wire.CommitReply{}
	commit, body := &wire.Commit{Timeout: testTimeout}, &wire.CommitBody{Txn: kv.Txn{Operations: []kv.Operation{{Kind: kv.OperationPut, Key: "key"}}}}
	allocationCount := testing.AllocsPerRun(200, func() {
		for _, id := range []uint64{1, 2} {
			body.ID.Sequence++
			commit.Body = b.codec.Append(commit.Body[:0], body)
			b.deliverMessage(b.client, id, commit)
		}
		for _, id := range []uint64{2, 1} {
			b.deliverMessage(b.loop.parentHandler, b.loop.parentConn.lastID+id-2, reply)
			if b.clientConn.lastType != wire.TypeCommitReply || b.clientConn.lastID != id {
				t.Fatalf("the last frame is %+v, expected the reply to commit %d", b.clientConn, id)
			}
		}
	})
	if allocationCount != 0 {
		t.Errorf("two commits made %v allocations, expected 0", allocationCount)
	}
}

func TestPointReadsDoNotAllocate(t *testing.T) {
	b := startManualBroker(t)
	loop, clientConn := &b.loop, &b.clientConn
	read, reply := &wire.Read{Timeout: testTimeout, Keys: [][]byte{make([]byte, 0, 32)}}, &wire.ReadReply{Items: make([]kv.Item, 1)}
	var keyCount uint64
	allocationCount := testing.AllocsPerRun(200, func() {
		keyCount++
		read.Keys[0] = strconv.AppendUint(read.Keys[0][:0], keyCount, 10)
		for _, id := range []uint64{1, 2} { // a miss, and then a hit
			b.deliverMessage(b.client, id, read)
			loop.deferred()
			if id == 1 {
				b.deliverMessage(loop.parentHandler, loop.parentConn.lastID, reply)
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
