package resp

import (
	"bytes"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxHeldReplyBytes fits about 10,000 refusals. Tasks that share a connection retry each refusal that is not held, and so prolong its failure.
	maxHeldReplyBytes = 1 << 20
	// maxUnreservedHeldBytes is part of connectionBytes.
	maxUnreservedHeldBytes = 512
)

// heldReplies is the end of a failed pipeline's replies, which precedes output.reply.
//
// Input that arrives while any reply is held continues the pipeline. So replies are held whenever
// eventOrder could take that input for a retry: until the client has read all earlier output, and has had the time to send any backlog.
type heldReplies struct {
	data        []byte
	reservation reservation
	// needsEmptySocket is set from the pipeline's first failure until the client has read the output before it.
	// eventOrder cannot tell a read of that output from a read of the failure.
	needsEmptySocket bool
}

// flushIfFull follows each reply.
func (c *connection) flushIfFull() {
	if o := &c.output; len(o.buffer) >= o.bufferLimitBytes || len(o.segments) > 0 {
		c.flushOrHold()
	} else {
		o.reservation.release()
	}
}

// flushOrHold empties the output's reply and reservation.
func (c *connection) flushOrHold() {
	o, held := &c.output, &c.held
	if !c.socket.guard.isArmed.Load() || len(o.buffer) == 0 { // no reply ends in o.segments
		o.flush()
		return
	}
	isOutputRead := c.pollOutputRead()
	switch {
	case !held.needsEmptySocket && !c.needsSenderWait():
		c.flushAll()
	case !c.tryHoldReply():
		c.holdOnlyLastLine()
	case isOutputRead:
		// The read of one line shows that the client's event loop runs.
		if end := bytes.IndexByte(held.data, '\n') + 1; end < len(held.data) {
			o.buffer, held.data = append(o.buffer, held.data[:end]...), held.data[end:]
			c.backlog.hasReleasedLine = true
			o.flush()
		}
	}
}

// pollOutputRead reports and records whether the client has read all output that is not held.
func (c *connection) pollOutputRead() bool {
	if !c.socket.isOutputRead() {
		return false
	}
	c.held.needsEmptySocket = false
	c.backlog.recordOutputRead()
	return true
}

func (c *connection) tryHoldReply() bool {
	o, held := &c.output, &c.held
	totalBytes := len(held.data) + countBytes(o.segments) + len(o.buffer)
	// Behind a queue, an eviction frees held replies by a close, which loses the refusals of a failure that was sent.
	isBehindQueue := !held.needsEmptySocket && o.getQueuedBytes() > 0
	// append can double the capacity.
	if totalBytes > maxHeldReplyBytes || totalBytes > maxUnreservedHeldBytes && (isBehindQueue || !held.reservation.tryGrowTo(2*totalBytes)) {
		return false
	}
	for _, segment := range append(o.segments, o.buffer) {
		held.data = append(held.data, segment...)
	}
	o.segments, o.buffer = nil, nil
	o.reservation.release()
	return true
}

// holdOnlyLastLine frees the reservation of the held replies. They or the output's reply must not be empty.
func (c *connection) holdOnlyLastLine() {
	c.restoreHeldReplies()
	o := &c.output
	start := max(len(o.buffer)-maxUnreservedHeldBytes, 0)
	start += bytes.LastIndexByte(o.buffer[start:len(o.buffer)-1], '\n') + 1
	o.buffer, c.held.data = o.buffer[:start], bytes.Clone(o.buffer[start:])
	o.flush()
}

// releaseOverdueReplies follows input that prolongs a hold. Past pipelineDeadline, the
// earlier replies would miss the client's timeout. Their last line suffices to keep the guard armed.
func (c *connection) releaseOverdueReplies() {
	b, deadline := &c.backlog, c.timeout.pipelineDeadline
	if !b.firstReadTime.IsZero() && !deadline.IsZero() && time.Now().After(deadline) {
		b.isOverdue = true
		c.probeStore()
	}
	if b.isOverdue {
		c.holdOnlyLastLine()
	}
}

// flushAll also writes the held replies, which is safe if another reply or the close follows.
func (c *connection) flushAll() {
	c.restoreHeldReplies()
	c.output.flush()
}

// restoreHeldReplies moves the held replies to the start of the output's reply.
func (c *connection) restoreHeldReplies() {
	o, held := &c.output, &c.held
	switch {
	case len(held.data) == 0:
		return
	case len(o.segments) > 0:
		o.segments = slices.Insert(o.segments, 0, held.data)
	default:
		o.buffer = slices.Insert(o.buffer, 0, held.data...)
	}
	held.data = nil
	o.reservation.byteCount += held.reservation.takeBytes()
}

// releaseHeldReplies follows the replies to all input of the socket. It writes the held replies, or ensures an event at which to try again.
func (c *connection) releaseHeldReplies() {
	s, b := c.socket, &c.backlog
	if len(c.held.data) > 0 {
		s.setResumeOnRead(true)
		if !c.pollOutputRead() || s.hasUnreadInput() {
			return
		}
		resumeTimeout := min(senderResumeTimeout, c.gateway.options.Timeout/senderResumeDivisor)
		if c.needsSenderWait() {
			b.byteCount, b.commandCount, b.wasSocketFull, b.idleStartTime = 0, 0, false, time.Now()
			time.AfterFunc(resumeTimeout, func() { s.handleEvents(unix.EPOLLIN) })
		}
		if time.Since(b.idleStartTime) < resumeTimeout {
			return
		}
		c.flushAll()
	}
	s.setResumeOnRead(false)
	b.commandCount, b.idleStartTime = 0, time.Time{}
	if !s.guard.isTrackingPipeline() && !c.hasPartialCommand() {
		*b = backlog{}
		c.trace.resetPipeline()
	}
}
