package client

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"holloway.example/rootcast/internal/wire"
)

var errClosedWhileIdle = errors.New("the broker closed the idle connection")

// input is the receiving state of a connection.
//
// Exactly one goroutine is the reader while any request is unanswered, and otherwise there is none.
// A caller that finds none becomes it, so the reply to a lone caller wakes one thread and not two.
// If requests remain unanswered when its call ends, it passes the role to a new goroutine.
type input struct {
	hasReader       atomic.Bool // set under connection.mutex
	unansweredCount int         // guarded by connection.mutex; includes probes and abandoned calls
	interrupt       func()      // makes the reader check its call; allocated once

	// Owned by the reader, or guarded by connection.mutex while there is none.
	frames *wire.FrameReader
	stream rawReader
}

// transferBytes makes one SYS_READ or SYS_WRITE call on a non-blocking descriptor. data is not empty.
// The call is raw, because an ordinary one wakes the runtime's monitor thread (journal/wakeups.md).
func transferBytes(systemCall, descriptor uintptr, data []byte) (int, syscall.Errno) {
	byteCount, _, errno := syscall.RawSyscall(systemCall, descriptor, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)))
	if errno != 0 {
		return 0, errno
	}
	return int(byteCount), 0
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
	r.pollOnce = func(descriptor uintptr) { r.byteCount, r.errno = transferBytes(syscall.SYS_READ, descriptor, r.buffer) }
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
	if !c.input.hasReader.Load() {
		c.mutex.Lock()
		hasEnded := !c.input.hasReader.Load() && !c.isClosed.Load() && !c.input.stream.isSilent()
		if hasEnded {
			c.isClosed.Store(true) // before another caller can use the rest of the stream
		}
		c.mutex.Unlock()
		if hasEnded {
			c.close(errClosedWhileIdle)
		}
	}
	return !c.isClosed.Load()
}

// readUntilDone is the reader until call is completed or ctx ends.
func (c *connection) readUntilDone(ctx context.Context, call *call) {
	if ctx.Done() != nil {
		defer context.AfterFunc(ctx, c.input.interrupt)()
	}
	for len(call.done) == 0 && ctx.Err() == nil {
		c.readReply()
	}
	if c.keepReaderRole() {
		go c.readUntilIdle()
	}
}

// readUntilIdle is the reader until no request is unanswered.
func (c *connection) readUntilIdle() {
	for {
		if mayBeIdle := c.readReply(); mayBeIdle && !c.keepReaderRole() {
			return
		}
	}
}

// keepReaderRole gives up the role and returns false if there is nothing more to read.
func (c *connection) keepReaderRole() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isNeeded := (c.input.unansweredCount > 0 || len(c.pending) > 0) && !c.isClosed.Load()
	c.input.hasReader.Store(isNeeded)
	return isNeeded
}

// readReply handles one frame, interruption or failure, and reports whether the reader
// may have nothing more to read. Callers decode their replies, in parallel.
func (c *connection) readReply() (mayBeIdle bool) {
	frame, err := c.input.frames.ReadFrame()
	if err == nil {
		mayBeIdle, err = c.completeCall(frame)
	} else if errors.Is(err, os.ErrDeadlineExceeded) {
		err = c.socket.SetReadDeadline(time.Time{})
	}
	if err != nil {
		c.close(err)
	}
	return mayBeIdle || err != nil
}

func (c *connection) completeCall(frame []byte) (isLastReply bool, err error) {
	c.watchdog.recordActivity()
	messageType, id, body, err := wire.SplitFrame(frame)
	if err != nil {
		return false, err
	}
	if id == 0 && messageType == wire.TypeError {
		return false, decodeReply(new(wire.Codec), messageType, body, new(wire.Welcome))
	}
	c.mutex.Lock()
	c.input.unansweredCount--
	isLastReply = c.input.unansweredCount <= 0
	call := c.removeCall(id)
	c.mutex.Unlock()
	if call != nil { // nil for a probe or an abandoned call
		call.replyType, call.body = messageType, bytes.Clone(body)
		call.done <- struct{}{}
	}
	return isLastReply, nil
}
