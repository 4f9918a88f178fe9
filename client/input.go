package client

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"runtime"
	"syscall"
	"time"

	"holloway.example/rootcast/internal/client/clientcore"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/rawio"
)

const (
	// maxReplyBatch bounds the replies that are matched to their calls under one lock.
	maxReplyBatch = 256
	// While the reader wakes the callers of at least minCoalescingBatch replies, it
	// is also the writer, so that their next requests share a write.
	minCoalescingBatch = 8
)

var errClosedWhileIdle = errors.New("the broker closed the idle connection")

// input is the receiving state of a connection. The reader owns it, and connection.mutex guards it while there is none.
//
// Exactly one goroutine is the reader while any request is unanswered, and otherwise there is none.
// A caller that finds none becomes it, so the reply to a lone caller wakes one thread and not two.
// If requests remain unanswered when its call ends, it passes the role to a new goroutine.
type input struct {
	frames  *wire.FrameReader
	stream  rawReader
	replies []replyFrame // scratch space
}

// replyFrame is a received frame. body aliases the reader's buffer, unless isDetached is set.
type replyFrame struct {
	messageType wire.Type
	id          uint64
	body        []byte
	isDetached  bool
	page        *wire.PageBuffer // backs body, unless it is nil
	call        *call            // nil for a keepalive or an abandoned call
}

// rawReader is an io.Reader that makes raw system calls. Its state is kept in fields, so that it allocates nothing.
type rawReader struct {
	socket    syscall.RawConn
	readOnce  func(descriptor uintptr) (isDone bool)
	pollOnce  func(descriptor uintptr)
	buffer    []byte
	byteCount int
	errno     syscall.Errno
	pollSpace [1]byte
}

func (r *rawReader) attachSocket(socket syscall.RawConn) {
	r.socket = socket
	r.pollOnce = func(descriptor uintptr) { r.byteCount, r.errno = rawio.Receive(descriptor, r.buffer) }
	r.readOnce = func(descriptor uintptr) bool {
		r.pollOnce(descriptor)
		return r.errno != syscall.EAGAIN
	}
}

func (r *rawReader) Read(buffer []byte) (int, error) {
	r.buffer = buffer
	switch err := r.socket.Read(r.readOnce); {
	case err != nil:
		return 0, err
	case r.errno != 0:
		return 0, os.NewSyscallError("read", r.errno)
	case r.byteCount == 0:
		return 0, io.EOF
	}
	return r.byteCount, nil
}

// isSilent reports whether the socket is open and has no input. It does not block, and may consume a byte.
func (r *rawReader) isSilent() bool {
	r.buffer = r.pollSpace[:]
	return r.socket.Control(r.pollOnce) == nil && r.errno == syscall.EAGAIN
}

// checkOpen reports whether the connection is open. Without a reader it asks the kernel:
// no reply is due then, so any input is the end of the stream or the error that precedes it.
func (c *connection) checkOpen() bool {
	if !c.hasReader.Load() {
		c.mutex.Lock()
		hasEnded := !c.hasReader.Load() && !c.isClosed.Load() && !c.input.stream.isSilent()
		if hasEnded {
			c.isClosed.Store(true) // before another caller can use the rest of the stream
		}
		c.mutex.Unlock()
		if hasEnded {
			c.Close(errClosedWhileIdle)
		}
	}
	return !c.isClosed.Load()
}

// readUntilDone is the reader until call is completed or ctx ends.
func (c *connection) readUntilDone(ctx context.Context, call *call) {
	if ctx.Done() != nil {
		defer context.AfterFunc(ctx, c.interruptReader)()
	}
	for len(call.done) == 0 && ctx.Err() == nil {
		c.readReplies()
	}
	if c.keepReaderRole() {
		go c.readUntilIdle()
	}
}

// readUntilIdle is the reader until no request is unanswered.
func (c *connection) readUntilIdle() {
	for {
		if mayBeIdle := c.readReplies(); mayBeIdle && !c.keepReaderRole() {
			return
		}
	}
}

// takeReaderRole reports whether there was no reader. The caller holds mutex.
func (c *connection) takeReaderRole() bool {
	return !c.hasReader.Load() && !c.hasReader.Swap(true) // a load leaves the cache line shared
}

// keepReaderRole gives up the role and returns false if there is nothing more to read.
func (c *connection) keepReaderRole() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isNeeded := (c.unansweredCount > 0 || len(c.pending) > 0) && !c.isClosed.Load()
	c.hasReader.Store(isNeeded)
	return isNeeded
}

// readReplies handles a batch of frames, an interruption or a failure, and reports whether
// the reader may have nothing more to read. Callers decode their replies, in parallel.
func (c *connection) readReplies() (mayBeIdle bool) {
	replies, err := c.input.receiveReplies()
	if len(replies) > 0 {
		mayBeIdle = c.completeCalls(replies)
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		err = c.socket.SetReadDeadline(time.Time{})
	}
	if err != nil {
		c.Close(err)
	}
	return mayBeIdle || err != nil
}

// receiveReplies waits for one frame, and also returns those buffered behind it. An error follows the replies.
func (in *input) receiveReplies() ([]replyFrame, error) {
	in.replies = in.replies[:0]
	for len(in.replies) == 0 || len(in.replies) < maxReplyBatch && in.frames.HasFrame() {
		frame, err := in.frames.ReadFrame()
		if err != nil {
			return in.replies, err
		}
		reply, err := splitReply(frame)
		if err != nil {
			return in.replies, err
		}
		reply.page, reply.isDetached = in.frames.DetachLargeFrame(frame)
		in.replies = append(in.replies, reply)
	}
	return in.replies, nil
}

// splitReply returns an error for a malformed frame, and for the Error that precedes the end of the connection.
func splitReply(frame []byte) (replyFrame, error) {
	messageType, id, body, err := wire.SplitFrame(frame)
	if err == nil && id == 0 && messageType == wire.TypeError {
		err = clientcore.DecodeReply(new(wire.Codec), messageType, body, new(wire.Welcome))
	}
	return replyFrame{messageType: messageType, id: id, body: body}, err
}

// completeCalls reports whether every request is now answered.
func (c *connection) completeCalls(replies []replyFrame) (isIdle bool) {
	c.mutex.Lock()
	c.watchdog.recordActivity()
	c.unansweredCount -= len(replies)
	isIdle = c.unansweredCount <= 0
	for index := range replies {
		replies[index].call = c.removeCall(replies[index].id)
	}
	isWriter := len(replies) >= minCoalescingBatch && !c.output.hasWriter
	c.output.hasWriter = c.output.hasWriter || isWriter
	c.mutex.Unlock()
	for _, reply := range replies {
		if call := reply.call; call != nil {
			call.replyType, call.body = reply.messageType, reply.body
			if !reply.isDetached {
				call.body = bytes.Clone(reply.body)
			}
			call.page = reply.page
			call.done <- struct{}{}
		}
	}
	clear(replies)
	if isWriter {
		runtime.Gosched() // the callers may be queued on this processor
		c.mutex.Lock()
		c.writeAndUnlock()
	}
	return isIdle
}
