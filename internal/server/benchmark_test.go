package server

import (
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/event/simulated"
	"holloway.example/rootcast/internal/platform/transport"
)

// testHost is the loop and the backend of one server, whose timers never fire.
type testHost struct {
	event.Loop
	Backend
	BrokerBackend
	server    *Server
	readClock func() time.Duration
	deferred  func()
	isCached  bool
	// If holdsCommits is set, resumeCommit forwards the last commit.
	holdsCommits bool
	resumeCommit func()
	// The next fields describe the last read.
	read       *Request
	finishRead func(*wire.ReadReply)
	// finishCommit answers the last commit.
	finishCommit func(*wire.CommitReply, error)
}

func newTestHost(readClock func() time.Duration, options Options) *testHost {
	h := &testHost{Loop: simulated.NewWorld(1).NewProcess(event.Peer{}).NewLoop(), readClock: readClock}
	h.server = New(h, h, options)
	h.server.SetStore(1, Snapshot{}, 1)
	return h
}

func (h *testHost) Now() time.Duration                    { return h.readClock() }
func (h *testHost) TurnTime() time.Duration               { return h.readClock() }
func (h *testHost) Defer(callback func())                 { h.deferred = callback }
func (*testHost) DescribeQuorum() (time.Duration, string) { return 0, "" }
func (*testHost) SchedulePull()                           {}
func (*testHost) OpenFallback() (Snapshot, bool)          { return Snapshot{}, false }

func (h *testHost) LookupKeys(_ [][]byte, _ []kv.Item, missing []int) []int {
	if h.isCached {
		return missing
	}
	return append(missing, 0)
}

func (h *testHost) ReadKeys(r *Request, keys [][]byte, _ []kv.Item, _ []int, done func(*wire.ReadReply)) {
	r.StartFetch()
	h.read, h.finishRead = r, done
	if len(keys) == 0 {
		h.finishFetch(nil, kv.ErrNotFresh)
	}
}

// finishFetch answers the last read with reply or, after an error, once the head satisfies it.
func (h *testHost) finishFetch(reply *wire.ReadReply, err error) {
	r, done := h.read, h.finishRead
	r.Release()
	if err == nil {
		done(reply)
	} else {
		h.server.Waiters.WaitForVersion(r, r.MinVersion(), func() { done(&wire.ReadReply{}) })
	}
}

func (h *testHost) PaceCommit(r *Request, message *wire.Commit, forward func(*Request, *wire.Commit)) {
	if h.holdsCommits {
		h.resumeCommit = r.Postpone(func() { forward(r, message) })
	} else {
		forward(r, message)
	}
}

func (h *testHost) Commit(_ *wire.Commit, done func(*wire.CommitReply, error)) func() {
	h.finishCommit = done
	return nil
}

type discardConn struct{ event.Conn }

func (discardConn) Send([]byte) {}
func (discardConn) Close()      {}

func encodeFrame(message wire.Message) []byte { return new(wire.Codec).AppendFrame(nil, 1, message) }

func (h *testHost) connectPeer(peer event.Peer) event.Handler {
	handler := h.server.Accept(discardConn{}, peer)
	handler.HandleFrame(new(wire.Codec).AppendFrame(nil, wire.OldestRevision, &wire.Hello{Protocol: wire.ProtocolVersion}))
	return handler
}

func (h *testHost) deliverFrame(handler event.Handler, frame []byte) {
	handler.HandleFrame(frame)
	if deferred := h.deferred; deferred != nil {
		h.deferred = nil
		deferred()
	}
}

var (
	childPeer   = event.Peer{Role: event.RoleBroker, Name: "leaf"}
	readFrame   = encodeFrame(&wire.Read{Timeout: time.Second, Keys: [][]byte{[]byte("key")}})
	commitFrame = encodeFrame(&wire.Commit{Timeout: time.Second})
)

// BenchmarkRequest times the server's own work for one request, with the real clock and without I/O.
func BenchmarkRequest(b *testing.B) {
	h := newTestHost(new(transport.Loop).Now, Options{})
	client, child := h.connectPeer(event.Peer{Role: event.RoleLocal}), h.connectPeer(childPeer)
	readReply, commitReply := &wire.ReadReply{Items: make([]kv.Item, 1)}, &wire.CommitReply{}
	runCase := func(name string, isCached bool, serveRequest func()) {
		h.isCached = isCached
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				serveRequest()
			}
		})
	}
	runCase("hit", true, func() { h.deliverFrame(client, readFrame) })
	runCase("miss", false, func() {
		h.deliverFrame(client, readFrame)
		h.finishFetch(readReply, nil)
	})
	runCase("commit", false, func() {
		h.deliverFrame(child, commitFrame)
		h.finishCommit(commitReply, nil)
	})
}
