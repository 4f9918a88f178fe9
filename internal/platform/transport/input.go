package transport

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
)

const (
	// readBufferBytes and maxFramesPerTurn bound how long one connection keeps the others from the loop.
	readBufferBytes  = 64 << 10
	maxFramesPerTurn = 256
	// maxDialedTurns is the turns of an unpaced, dialed connection in one batch. It carries the replies for all accepted
	// ones, so with a single turn it falls behind whenever they make the batches long. See journal/exchange.md.
	maxDialedTurns = 16
	// maxLargeReadBytes replaces readBufferBytes while a frame is larger than that.
	maxLargeReadBytes = 512 << 10
	// unbudgetedBytes is the input that a connection may hold outside the input budget.
	unbudgetedBytes = 2 << 10
	// bufferGrowth is the ratio between successive buffers of a large frame.
	bufferGrowth = 16
	// minProgressBytes must arrive within each stallTimeout while an incomplete frame holds input budget.
	minProgressBytes = 128 << 10
	// blockedReportDelay is above the usual wait of a large commit for the previous one.
	blockedReportDelay = 250 * time.Millisecond
)

// ErrInputStalled closes a connection that holds input budget and makes too little progress.
var ErrInputStalled = errors.New("large frame stalled")

// input is the receiving state of a conn. Reads go to the loop's buffer, so
// a connection holds memory only for the bytes that it could not deliver.
type input struct {
	pending []byte // received and not delivered
	err     error  // ends the input once pending holds no complete frame
	// pooled backs pending, if that came from inputPool.
	pooled *[]byte

	readAheadBytes int // the part of Loop.heldBytes that is in the socket's readAhead
	heldBytes      int // the memory of pending, except while it is being delivered
	chargedBytes   int // held in the loop's inputBudget
	progressBytes  int // len(pending) when stallTimer was last reset
	stallTimer     event.Timer

	// background is nil unless large frames are paced.
	background *event.BackgroundQueue

	isScheduled bool // in Loop.readable, or in background
	isPaused    bool // until the output falls to pauseBytes
	isBlocked   bool // in inputBudget.waiters, postponed, or allocating
	// isAllocating is set while a worker allocates the next buffer.
	isAllocating bool
	// isReportScheduled is set while a timer of reportBlockedInput runs.
	isReportScheduled bool
}

func (c *conn) scheduleRead() {
	if !c.input.isScheduled {
		c.input.isScheduled = true
		c.loop.readable.conns = append(c.loop.readable.conns, c)
	}
}

// PaceLargeInput implements event.PacedConn.
func (c *conn) PaceLargeInput(queue *event.BackgroundQueue) { c.input.background = queue }

func (in *input) hasLargeFrame() bool { return wire.PeekTotalBytes(in.pending) > readBufferBytes }

func (c *conn) readInput() {
	if in := &c.input; in.background != nil && in.hasLargeFrame() {
		in.background.Push(c.runTurns)
	} else {
		c.runTurns()
	}
}

// runTurns runs the connection's turns of one batch.
func (c *conn) runTurns() {
	c.input.isScheduled = false
	for turnCount := 1; c.readFrames(); turnCount++ {
		if c.input.hasLargeFrame() {
			turnCount += maxLargeReadBytes / readBufferBytes
		}
		if turnCount >= c.countTurns() {
			c.scheduleRead()
			return
		}
	}
	if c.isWaitingForMemory() {
		c.reportBlockedInput()
	}
}

func (c *conn) isWaitingForMemory() bool {
	return c.input.isBlocked && !c.input.isAllocating && !c.isClosed
}

// reportBlockedInput tells the handler of a hangup, or of a long wait. That has no bound, and hides the peer's withdrawals of barrier arrivals.
func (c *conn) reportBlockedInput() {
	handler, isInterested := c.handler.(event.BlockedInputHandler)
	switch in := &c.input; {
	case c.socket.hasHangup:
		c.finishInput()
		c.reportClose(io.ErrUnexpectedEOF)
	case isInterested && !in.isReportScheduled:
		in.isReportScheduled = true
		c.loop.NewTimer(func() {
			in.isReportScheduled = false
			if c.isWaitingForMemory() {
				handler.HandleBlockedInput()
			}
		}).Reset(blockedReportDelay)
	}
}

// readFrames is a connection's turn: it reads unless a complete frame is pending, and delivers frames.
func (c *conn) readFrames() (needsTurn bool) {
	in := &c.input
	if c.socket == nil || c.isInputDone || c.isReleased {
		return false
	}
	if c.isClosed {
		c.discardInput()
		return false
	}
	if in.isPaused || in.isBlocked {
		return c.readAhead()
	}
	data, pendingBytes := in.pending, len(in.pending)
	if frame, _, err := wire.CutFrame(data); frame == nil && err == nil && in.err == nil {
		data = c.receiveBytes()
	}
	c.loop.memory.CountTurn(c.loop.outputBytes+c.loop.heldBytes, len(data)-pendingBytes)
	// A large frame that the handler forwards counts as output from then on.
	c.setHeldInput(0)
	c.loop.turnTime = 0
	rest, isStarved, err := c.deliverFrames(data)
	if c.isClosed {
		return false
	}
	if isStarved && len(rest) == len(data) && len(data) > pendingBytes {
		if handler, isObserver := c.handler.(event.PartialFrameHandler); isObserver {
			handler.HandlePartialFrame(len(data)-pendingBytes, max(wire.PeekTotalBytes(data)-len(data), 0))
		}
	}
	c.retainInput(data, rest)
	if c.isClosed {
		return false
	}
	if err == nil && isStarved {
		err = in.err
	}
	if err != nil {
		c.finishInput()
		c.reportClose(err)
		return false
	}
	return !in.isBlocked && (!isStarved || c.socket.mayHaveInput)
}

// receiveBytes returns the incomplete frame in pending, followed by whatever the socket and the budget allow.
func (c *conn) receiveBytes() []byte {
	in, shared := &c.input, c.loop.readBuffer
	if !c.socket.mayHaveInput {
		return in.pending
	}
	received, total := len(in.pending), wire.PeekTotalBytes(in.pending)
	var buffer []byte
	switch {
	case c.isUnansweredRestricted && total > unbudgetedBytes:
		in.err = fmt.Errorf("user %d sent a frame of %d bytes before the first reply, and the limit is %d", c.restrictedUser, total, unbudgetedBytes)
		return in.pending
	case c.isUnansweredRestricted:
		buffer = shared[:unbudgetedBytes]
	case total > len(shared) && received >= len(shared):
		capacity := total
		for capacity/bufferGrowth > received { // a length prefix alone reserves nothing
			capacity = (capacity + bufferGrowth - 1) / bufferGrowth
		}
		if cap(in.pending) == received {
			if c.postponeLargeInput(total) || !c.reserveInput(capacity) {
				return in.pending
			}
			c.setHeldInput(capacity)
			c.loop.prepareAllocation(capacity)
			if c.isClosed {
				return nil
			}
			if !c.growInput(capacity) {
				return in.pending
			}
		}
		buffer = in.pending[:min(cap(in.pending), total, received+maxLargeReadBytes)]
	case !c.isAccepted || c.loop.inputBudget.hasSpace(c, len(shared)):
		buffer = shared
	case total <= unbudgetedBytes:
		buffer = shared[:unbudgetedBytes]
	case c.reserveInput(min(total, len(shared))):
		buffer = shared[:min(total, len(shared))]
	default:
		return in.pending
	}
	if &buffer[0] == &shared[0] {
		copy(buffer, in.pending)
	}
	var byteCount int
	byteCount, in.err = c.socket.readPlaintext(buffer[received:])
	c.countReadAhead()
	return buffer[:received+byteCount]
}

// deliverFrames returns the undelivered rest of data, and whether that holds no complete frame.
func (c *conn) deliverFrames(data []byte) (rest []byte, isStarved bool, err error) {
	for frameCount := 0; !c.isClosed; frameCount++ {
		frame, next, err := wire.CutFrame(data)
		if frame == nil {
			return data, true, err
		}
		c.input.isPaused = c.isAccepted && c.outputBytes > c.loop.limits.pauseBytes
		if c.input.isPaused || frameCount == maxFramesPerTurn {
			break
		}
		c.handler.HandleFrame(frame)
		data = next
	}
	return data, false, nil
}

// retainInput keeps rest, the undelivered end of data, and settles the budget.
func (c *conn) retainInput(data, rest []byte) {
	in := &c.input
	hasDelivered := len(rest) < len(data)
	switch {
	case len(rest) == 0:
		in.recycleBuffer()
		c.dropInput()
		return
	case &data[0] == &c.loop.readBuffer[0]:
		in.pending = slices.Clip(bytes.Clone(rest))
		c.loop.inputBudget.setCharge(c, len(rest)) // receiveBytes has checked that it fits
	default:
		in.pending = rest
	}
	if hasDelivered {
		c.loop.inputBudget.finishFrame(c)
	}
	// A paused connection is not read, so it is timed only while it keeps others waiting.
	if in.chargedBytes == 0 || in.isBlocked || in.isPaused && c.loop.inputBudget.overLimitConn != c {
		c.stopStallTimer()
	} else if hasDelivered || in.stallTimer == nil || len(rest) >= in.progressBytes+minProgressBytes {
		c.restartStallTimer()
	}
	c.setHeldInput(cap(in.pending))
	c.loop.enforceBufferLimit()
}

func (c *conn) dropInput() {
	c.input.pending, c.input.pooled = nil, nil
	c.setHeldInput(0)
	if c.input.chargedBytes > 0 || c.input.isBlocked {
		c.loop.inputBudget.removeConn(c)
	}
	c.stopStallTimer()
	if c.isClosed && c.socket != nil {
		c.socket.readAhead, c.socket.readAheadBytes = nil, 0
		c.countReadAhead()
	}
}

func (c *conn) restartStallTimer() {
	in, timeout := &c.input, c.loop.limits.stallTimeout
	if in.stallTimer == nil {
		in.stallTimer = c.loop.NewTimer(func() {
			c.abort(fmt.Errorf("%w at %d of %d bytes: expected %d more within %v",
				ErrInputStalled, len(in.pending), wire.PeekTotalBytes(in.pending), minProgressBytes, timeout))
		})
	}
	in.progressBytes = len(in.pending)
	in.stallTimer.Reset(timeout)
}

func (c *conn) stopStallTimer() {
	if c.input.stallTimer != nil {
		c.input.stallTimer.Stop()
		c.input.stallTimer = nil
	}
}

// discardInput reads a closed connection until the peer closes too, or the linger timer expires.
func (c *conn) discardInput() {
	if c.input.err == nil {
		_, c.input.err = c.socket.readPlaintext(c.loop.readBuffer)
	}
	if c.input.err != nil {
		c.finishInput()
	} else if c.socket.mayHaveInput {
		c.scheduleRead()
	}
}

func (c *conn) finishInput() {
	c.isInputDone = true
	c.scheduleFlush()
}
