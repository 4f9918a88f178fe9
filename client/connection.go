package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/wire"
)

const (
	// maxInFlightBytes bounds the unanswered requests of a connection, and its
	// unwritten output. One request may pass it. At the limit, calls back off.
	maxInFlightBytes = 64 << 20
	// callOverheadBytes is charged for each request, which also bounds their count.
	callOverheadBytes = 128
)

// connection multiplexes calls on one socket, to the one store named in its Welcome.
//
// A call is in pending from when its request is queued until it is completed or
// abandoned. Whoever removes it from pending owns it: the reader, the watchdog
// and close then signal call.done exactly once, and the caller does not.
type connection struct {
	endpoint *endpoint
	socket   *net.UnixConn
	reader   *wire.FrameReader // owned by readReplies
	store    kv.StoreID        // zero if the broker has no root

	// headVersion and logIndex are the highest values that the broker has reported.
	headVersion atomic.Uint64
	logIndex    atomic.Uint64
	isClosed    atomic.Bool // set under mutex

	mutex         sync.Mutex
	codec         wire.Codec
	lastID        uint64
	pending       map[uint64]*call
	inFlightBytes int
	output        output
	watchdog      watchdog
}

// call is one request that awaits its reply.
type call struct {
	done       chan struct{} // capacity 1
	id         uint64
	costBytes  int
	expiryTick uint64
	codec      wire.Codec

	// The result: a reply, whose body belongs to the caller, or the reason why there is none.
	replyType wire.Type
	body      []byte
	err       error
}

var callPool = sync.Pool{New: func() any { return &call{done: make(chan struct{}, 1)} }}

// noReplyError means that a request may have been sent, and no valid reply came. It matches ErrUnavailable.
type noReplyError struct {
	path  string
	cause error
}

func (e *noReplyError) Error() string {
	// The retrier reports the end of the context.
	if errors.Is(e.cause, context.DeadlineExceeded) || errors.Is(e.cause, context.Canceled) {
		return fmt.Sprintf("unavailable: no reply from endpoint %q", e.path)
	}
	return fmt.Sprintf("unavailable: no reply from endpoint %q: %v", e.path, e.cause)
}

func (*noReplyError) Unwrap() error { return kv.ErrUnavailable }

func isNoReply(err error) bool {
	_, ok := errors.AsType[*noReplyError](err)
	return ok
}

func newConnection(endpoint *endpoint, socket *net.UnixConn) (*connection, error) {
	c := &connection{endpoint: endpoint, socket: socket, reader: wire.NewFrameReader(socket), pending: map[uint64]*call{}}
	welcome, err := exchangeHello(socket, c.reader)
	if err != nil {
		return nil, err
	}
	c.store = welcome.Store
	c.headVersion.Store(welcome.Head.Root.Version)
	c.logIndex.Store(welcome.Head.LogIndex)
	return c, c.output.attachSocket(socket)
}

// roundTrip sends request and decodes its reply. timeout is the request's own Timeout field.
// The error is a *noReplyError unless the request was not sent or the broker refused it.
func (c *connection) roundTrip(ctx context.Context, request wire.Message, timeout time.Duration, reply wire.Message) error {
	call, _ := callPool.Get().(*call)
	defer func() {
		call.body, call.err = nil, nil
		callPool.Put(call)
	}()
	if err := c.sendRequest(call, request, timeout); err != nil {
		return err
	}
	select {
	case <-call.done:
	case <-ctx.Done():
		if c.takeCall(call.id) != nil {
			call.err = ctx.Err()
		} else {
			<-call.done
		}
	}
	if call.err != nil {
		return &noReplyError{path: c.endpoint.path, cause: call.err}
	}
	err := decodeReply(&call.codec, call.replyType, call.body, reply)
	if errors.Is(err, wire.ErrMalformed) {
		return c.rejectReply(err)
	}
	return err
}

// decodeReply returns nil, the *kv.Error that the broker sent, or an error that matches wire.ErrMalformed.
func decodeReply(codec *wire.Codec, messageType wire.Type, body []byte, reply wire.Message) error {
	if messageType == reply.Type() {
		return codec.Parse(body, reply)
	}
	if messageType != wire.TypeError {
		return fmt.Errorf("%w: reply has type %d, expected %d", wire.ErrMalformed, messageType, reply.Type())
	}
	var refusal wire.Error
	if codec.Parse(body, &refusal) != nil || refusal.Cause.Code == kv.CodeOK {
		return wire.ErrMalformed
	}
	return &refusal.Cause
}

// rejectReply closes a connection whose broker violated the protocol, and returns the call's error.
func (c *connection) rejectReply(cause error) error {
	c.close(cause)
	return &noReplyError{path: c.endpoint.path, cause: cause}
}

func (c *connection) sendRequest(call *call, request wire.Message, timeout time.Duration) error {
	c.mutex.Lock()
	if c.isClosed.Load() {
		c.mutex.Unlock()
		return kv.Errorf(kv.CodeUnavailable, "the connection to endpoint %q was closed", c.endpoint.path)
	}
	if max(c.inFlightBytes, len(c.output.queue)) >= maxInFlightBytes {
		c.mutex.Unlock()
		return kv.Errorf(kv.CodeOverloaded, "requests in flight to endpoint %q reached the limit of %d bytes",
			c.endpoint.path, maxInFlightBytes)
	}
	call.costBytes = c.queueRequest(request) + callOverheadBytes
	call.id = c.lastID
	call.expiryTick = c.watchRequest(timeout)
	c.pending[call.id] = call
	c.inFlightBytes += call.costBytes
	c.flushAndUnlock()
	return nil
}

// queueRequest encodes request with the next ID and returns its size. The caller holds mutex.
func (c *connection) queueRequest(request wire.Message) int {
	c.lastID++
	start := len(c.output.queue)
	c.output.queue = appendRequest(c.output.queue, &c.codec, c.lastID, request)
	return len(c.output.queue) - start
}

// appendRequest appends a frame and its length prefix.
func appendRequest(buffer []byte, codec *wire.Codec, id uint64, request wire.Message) []byte {
	start := len(buffer)
	buffer = codec.AppendFrame(wire.AppendLength(buffer, 0), id, request)
	wire.AppendLength(buffer[:start], len(buffer)-start-wire.LengthBytes) // overwrites the placeholder
	return buffer
}

// takeCall removes the call with id from pending, and returns nil if it is not there.
func (c *connection) takeCall(id uint64) *call {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	call := c.pending[id]
	if call != nil {
		c.removeCall(call)
	}
	return call
}

// removeCall takes ownership of a pending call. The caller holds mutex.
func (c *connection) removeCall(call *call) {
	delete(c.pending, call.id)
	c.inFlightBytes -= call.costBytes
}

// failCall completes a pending call without a reply. The caller holds mutex.
func (c *connection) failCall(call *call, cause error) {
	c.removeCall(call)
	call.err = cause
	call.done <- struct{}{}
}

// readReplies completes calls until the stream fails. Callers decode, in parallel.
func (c *connection) readReplies() error {
	for {
		frame, err := c.reader.ReadFrame()
		if err != nil {
			return err
		}
		c.watchdog.recordActivity()
		messageType, id, body, err := wire.SplitFrame(frame)
		if err != nil {
			return err
		}
		if id == 0 && messageType == wire.TypeError {
			return decodeReply(new(wire.Codec), messageType, body, new(wire.Welcome))
		}
		// Replies to probes and to abandoned calls have no pending call.
		if call := c.takeCall(id); call != nil {
			call.replyType, call.body = messageType, bytes.Clone(body)
			call.done <- struct{}{}
		}
	}
}

// close fails every pending call with cause. It is idempotent.
func (c *connection) close(cause error) {
	c.mutex.Lock()
	c.isClosed.Store(true)
	c.output.queue = nil
	for _, call := range c.pending {
		c.failCall(call, cause)
	}
	c.mutex.Unlock()
	_ = c.socket.Close()
}
