package client

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	"holloway.example/rootcast/internal/client/clientcore"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

const (
	// maxInFlightBytes bounds the unanswered requests of a connection, and its
	// unwritten output. One request may pass it. At the limit, calls back off.
	maxInFlightBytes = 64 << 20
	// maxRenewalBytes replaces maxInFlightBytes for the requests that keep a lease or pin alive.
	// It exceeds that by more than a largest request, so that other calls cannot starve them.
	maxRenewalBytes = 2 * maxInFlightBytes
	// callOverheadBytes is charged for each request, which also bounds their count.
	callOverheadBytes = 128
	// maxUnbudgetedBytes is the largest request that a broker always reads. At a larger one it may stop reading until it has memory.
	maxUnbudgetedBytes = 2 << 10
)

// connection multiplexes calls on one socket, to the one store named in its Welcome.
//
// A call is in pending from when its request is queued until it is completed or
// abandoned. Whoever removes it from pending sets its result, and signals call.done exactly once.
type connection struct {
	clientcore.Connection
	endpoint *endpoint
	socket   *net.UnixConn
	// stopClosing cancels the closing of socket at the end of the client's lifetime.
	stopClosing func() bool

	isClosed            atomic.Bool // set under mutex
	hasReader           atomic.Bool // set under mutex; see input
	hasSentLargeRequest atomic.Bool // of more than maxUnbudgetedBytes; set under mutex
	interruptReader     func()      // makes the reader check its call; allocated once

	// Every call reads the fields above, and writes the next group. The padding keeps them, and the reader's, on separate cache lines.
	_               cpu.CacheLinePad
	mutex           sync.Mutex
	lastID          uint64
	pending         map[uint64]*call
	inFlightBytes   int
	unansweredCount int // includes keepalives and abandoned calls
	codec           wire.Codec
	output          output
	watchdog        watchdog

	_     cpu.CacheLinePad
	input input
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
	page      *wire.PageBuffer // backs body, unless it is nil
	err       error
}

var callPool = sync.Pool{New: func() any { return &call{done: make(chan struct{}, 1)} }}

func newConnection(endpoint *endpoint, socket *net.UnixConn, stopClosing func() bool) (*connection, error) {
	rawSocket, err := socket.SyscallConn()
	if err != nil {
		return nil, err
	}
	c := &connection{endpoint: endpoint, socket: socket, stopClosing: stopClosing, pending: map[uint64]*call{}}
	c.output.attachSocket(rawSocket)
	c.input.stream.attachSocket(rawSocket)
	c.input.frames = wire.NewFrameReader(&c.input.stream)
	c.interruptReader = func() { _ = socket.SetReadDeadline(time.Unix(1, 0)) } // fails only on a closed socket
	welcome, err := exchangeHello(socket, c.input.frames, endpoint.user)
	if err != nil {
		return nil, err
	}
	c.Init(c, endpoint.path, &welcome)
	c.IsForRenewals = endpoint.isForRenewals
	c.RecordLogIndex(welcome.Head.LogIndex, time.Now())
	return c, nil
}

// RoundTrip implements clientcore.Transport.
func (c *connection) RoundTrip(ctx context.Context, request wire.Request, reply wire.Message) error {
	call, _ := callPool.Get().(*call)
	defer func() {
		if _, isCopied := reply.(*clientcore.PageReply); isCopied && call.page != nil {
			call.page.Release()
		}
		call.body, call.page, call.err = nil, nil, nil
		callPool.Put(call)
	}()
	isReader, err := c.sendRequest(call, request, request.GetTimeout())
	if err != nil {
		return err
	}
	if isReader {
		c.readUntilDone(ctx, call)
	}
	c.awaitCall(ctx, call)
	if call.err != nil {
		// An older broker would scan its requests for each canceled watch, and end none.
		if wire.IsWithdrawable(request) && (request.Type() != wire.TypeWatch || c.Revision >= wire.RevisionCapacity) {
			c.SendOneWay(call.id, &wire.Withdraw{}) // The request's reply is still due, so there is a reader.
		}
		return c.NewNoReplyError(call.err)
	}
	return c.ParseReply(&call.codec, call.replyType, call.body, reply)
}

// SelectRenewalConnection implements clientcore.RenewalRouter. A client that sends only small requests opens no further connection.
func (c *connection) SelectRenewalConnection(ctx context.Context) (*clientcore.Connection, error) {
	if !c.hasSentLargeRequest.Load() || c.endpoint.renewalEndpoint == nil {
		return &c.Connection, nil
	}
	startTime := time.Now()
	switch other, err := c.endpoint.renewalEndpoint.connect(ctx); {
	case err == nil && other.Store == c.Store:
		return &other.Connection, nil
	case IsRetryable(err) && c.endpoint.hasFallback && time.Since(startTime) >= failoverDelay/2:
		// The broker is probably paused. A later attempt does not wait for the same dial again, and uses c.
		return nil, err
	}
	return &c.Connection, nil
}

// SendOneWay implements clientcore.OneWaySender.
func (c *connection) SendOneWay(id uint64, message wire.Message) {
	if c.isClosed.Load() {
		return
	}
	c.mutex.Lock()
	c.output.queue = appendRequest(c.output.queue, &c.codec, id, message)
	c.flushAndUnlock()
}

// awaitCall returns once call has its result, and abandons it if ctx ends first.
func (c *connection) awaitCall(ctx context.Context, call *call) {
	if len(call.done) == 0 { // select would lock the channel of ctx, which many calls may share
		select {
		case <-call.done:
			return
		case <-ctx.Done():
		}
		c.mutex.Lock()
		c.failCall(call.id, ctx.Err())
		c.mutex.Unlock()
	}
	<-call.done
}

// sendRequest reports whether the caller has become the reader.
func (c *connection) sendRequest(call *call, request wire.Message, timeout time.Duration) (isReader bool, err error) {
	limitBytes := maxInFlightBytes
	switch request.(type) {
	case *wire.Renew, *wire.Pin:
		limitBytes = maxRenewalBytes
	}
	c.mutex.Lock()
	if c.isClosed.Load() {
		c.mutex.Unlock()
		return false, kv.Errorf(kv.CodeUnavailable, "the connection to endpoint %q was closed", c.endpoint.path)
	}
	if max(c.inFlightBytes, len(c.output.queue)) >= limitBytes {
		c.mutex.Unlock()
		return false, kv.Errorf(kv.CodeOverloaded, "requests in flight to endpoint %q reached the limit of %d bytes",
			c.endpoint.path, limitBytes)
	}
	call.costBytes = c.queueRequest(request) + callOverheadBytes
	if call.costBytes > maxUnbudgetedBytes+callOverheadBytes && !c.hasSentLargeRequest.Load() {
		c.hasSentLargeRequest.Store(true)
	}
	call.id = c.lastID
	call.expiryTick = c.watchRequest(timeout)
	c.pending[call.id] = call
	c.inFlightBytes += call.costBytes
	isReader = c.takeReaderRole()
	if isBarrierRequest(request) && len(c.pending) >= minCoalescingBatch {
		// The ranks of this process tend to arrive together, and each waits for the last.
		c.deferFlushAndUnlock()
	} else {
		c.flushAndUnlock()
	}
	return isReader, nil
}

func isBarrierRequest(request wire.Message) bool {
	switch request := request.(type) {
	case *wire.Fence, *wire.Arrive:
		return true
	case *wire.ReadIndex:
		return request.Barrier != ""
	default:
		return false
	}
}

// queueRequest encodes request with the next ID and returns its size. The caller holds mutex.
func (c *connection) queueRequest(request wire.Message) int {
	c.lastID++
	c.unansweredCount++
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

// removeCall takes ownership of the call with id, and returns nil if it is not pending. The caller holds mutex.
func (c *connection) removeCall(id uint64) *call {
	call := c.pending[id]
	if call != nil {
		delete(c.pending, id)
		c.inFlightBytes -= call.costBytes
	}
	return call
}

// failCall completes the call with id without a reply, if it is pending. The caller holds mutex.
func (c *connection) failCall(id uint64, cause error) {
	if call := c.removeCall(id); call != nil {
		call.err = cause
		call.done <- struct{}{}
	}
}

// Close fails every pending call with cause. It is idempotent.
func (c *connection) Close(cause error) {
	c.mutex.Lock()
	c.isClosed.Store(true)
	c.output.queue = nil
	for id := range c.pending {
		c.failCall(id, cause)
	}
	c.mutex.Unlock()
	c.stopClosing()
	_ = c.socket.Close()
}
