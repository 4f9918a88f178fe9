package client

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

const (
	testStore   StoreID = 0xa
	otherStore  StoreID = 0xb
	testTimeout         = 30 * time.Second
)

// disconnect is the reply that makes a fakeBroker close the connection.
var disconnect wire.Message = &wire.Announce{}

// replyScript returns the reply to request, disconnect, or nil for no reply.
// It runs on the connection's goroutine, so blocking in it pauses the broker.
type replyScript func(request wire.Message) wire.Message

// fakeBroker answers requests on a Unix socket from a script, and records them.
type fakeBroker struct {
	path      string
	script    replyScript
	handshake atomic.Pointer[wire.Message]
	// handshakeDelay is a time.Duration that precedes each Welcome.
	handshakeDelay  atomic.Int64
	connectionCount atomic.Int64

	mutex    sync.Mutex
	requests []wire.Message
}

func createSocketPath(tb testing.TB) string {
	tb.Helper()
	directory, err := os.MkdirTemp("", "client") //nolint:usetesting // TempDir can exceed the length limit of a socket path.
	if err != nil {
		tb.Fatal(err)
	}
	tb.Cleanup(func() { _ = os.RemoveAll(directory) })
	return filepath.Join(directory, "broker.sock")
}

func startBroker(tb testing.TB, script replyScript) *fakeBroker {
	tb.Helper()
	broker := &fakeBroker{path: createSocketPath(tb), script: script}
	broker.setStore(testStore)
	listener, err := net.Listen("unix", broker.path)
	if err != nil {
		tb.Fatal(err)
	}
	tb.Cleanup(func() { _ = listener.Close() })
	go func() {
		for {
			socket, err := listener.Accept()
			if err != nil {
				return
			}
			broker.connectionCount.Add(1)
			go broker.serveConnection(socket)
		}
	}()
	return broker
}

// setStore sets the Welcome of later connections.
func (b *fakeBroker) setStore(store StoreID) {
	b.setHandshake(&wire.Welcome{Revision: wire.Revision, Store: store, Head: wire.Head{Root: wire.Root{Version: 3}, LogIndex: 100}})
}

func (b *fakeBroker) setHandshake(reply wire.Message) { b.handshake.Store(&reply) }

func (b *fakeBroker) serveConnection(socket net.Conn) {
	defer socket.Close()
	var codec wire.Codec
	reader := wire.NewFrameReader(socket)
	for {
		frame, err := reader.ReadFrame()
		if err != nil {
			return
		}
		messageType, id, body, _ := wire.SplitFrame(slices.Clone(frame))
		if messageType == wire.TypeUnpin {
			continue
		}
		reply := *b.handshake.Load()
		if messageType != wire.TypeHello {
			request := newRequest(messageType)
			if err := codec.Parse(body, request); err != nil {
				panic(err)
			}
			b.mutex.Lock()
			b.requests = append(b.requests, request)
			b.mutex.Unlock()
			reply = b.script(request)
		} else {
			time.Sleep(time.Duration(b.handshakeDelay.Load()))
		}
		if reply == disconnect {
			return
		}
		if reply != nil {
			_, _ = socket.Write(appendRequest(nil, &codec, id, reply)) // the next read reports a failure
		}
	}
}

func newRequest(messageType wire.Type) wire.Message {
	requests := []wire.Message{
		new(wire.Read), new(wire.WaitKey), new(wire.List), new(wire.ReadValue), new(wire.Pin),
		new(wire.Commit), new(wire.ReadIndex), new(wire.Arrive), new(wire.Status), new(wire.Renew), new(wire.Withdraw),
		new(wire.Watch), new(wire.Fence), new(wire.GatherRecall), new(wire.GatherReceipt),
	}
	return requests[slices.IndexFunc(requests, func(request wire.Message) bool { return request.Type() == messageType })]
}

// getRequests returns the requests of one type that broker has received.
func getRequests[Request wire.Message](broker *fakeBroker) []Request {
	broker.mutex.Lock()
	defer broker.mutex.Unlock()
	var matches []Request
	for _, request := range broker.requests {
		if match, ok := request.(Request); ok {
			matches = append(matches, match)
		}
	}
	return matches
}

// replyInOrder returns the replies one by one, and then repeats the last.
func replyInOrder(replies ...wire.Message) replyScript {
	var count atomic.Int64
	return func(wire.Message) wire.Message { return replies[min(int(count.Add(1)), len(replies))-1] }
}

// echoKeys answers a Read at version 7 with each key as its own value. The key "absent" is absent.
func echoKeys(request wire.Message) wire.Message {
	reply := &wire.ReadReply{Version: 7}
	if read, ok := request.(*wire.Read); ok {
		for _, key := range read.Keys {
			item := newInlineItem(string(key))
			if string(key) == "absent" {
				item = kv.Item{}
			}
			reply.Items = append(reply.Items, item)
		}
	}
	return reply
}

func newInlineItem(value string) kv.Item {
	return kv.Item{Version: 2, Size: uint32(len(value)), Data: []byte(value)}
}

func newRefusal(code kv.Code) wire.Message {
	return &wire.Error{Cause: kv.Error{Code: code, Message: "scripted refusal"}}
}

func newContext(tb testing.TB, timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(tb.Context(), timeout)
	tb.Cleanup(cancel)
	return ctx
}

func dialSession(tb testing.TB, brokers ...*fakeBroker) *Session {
	tb.Helper()
	var paths []string
	for _, broker := range brokers {
		paths = append(paths, broker.path)
	}
	client, err := Dial(newContext(tb, testTimeout), paths...)
	if err != nil {
		tb.Fatal(err)
	}
	tb.Cleanup(func() { _ = client.Close() })
	return client.NewSession()
}

// expectError checks that err matches expected, which may be nil, and that its message has each fragment.
func expectError(tb testing.TB, err, expected error, fragments ...string) {
	tb.Helper()
	if !errors.Is(err, expected) {
		tb.Fatalf("error is %v, expected %v", err, expected)
	}
	if IsRetryable(err) != IsRetryable(expected) && kv.CodeOf(expected) != kv.CodeOK {
		tb.Fatalf("IsRetryable(%v) is %t", err, IsRetryable(err))
	}
	for _, fragment := range fragments {
		if !strings.Contains(err.Error(), fragment) {
			tb.Errorf("error %q does not contain %q", err, fragment)
		}
	}
}

func expectEqual[Value comparable](tb testing.TB, name string, actual, expected Value) {
	tb.Helper()
	if actual != expected {
		tb.Errorf("%s is %+v, expected %+v", name, actual, expected)
	}
}

func newToken(version uint64) Token { return Token{Store: testStore, Version: version} }
