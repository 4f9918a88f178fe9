package resp

import (
	"sync"
	"sync/atomic"
	"time"
)

// pipelineGuard finds the end of a pipeline, which the protocol does not mark: input continues the pipeline unless the
// client sent it after reading every earlier reply. That is exact if the client had no unsent command when it read. See connectionState.
type pipelineGuard struct {
	// isArmed is set from a failure until the next pipeline starts.
	isArmed atomic.Bool
	// Like isArmed, the hasCommitted and waitBudget of account last until the next pipeline starts.
	account *account

	// mutex guards the fields below. It makes readInput atomic for prepareWrite, which would miss input that was read but not yet classified.
	mutex sync.Mutex
	// hasPipelinedInput is set if the socket's next input arrived before the client had read a reply.
	hasPipelinedInput bool
	// order records from each write while isArmed is set, until the client's next event.
	order eventOrder
	// unwrittenBytes is the part of the output's queue that the socket has not accepted. Unlike output.queuedBytes, it falls atomically with the write.
	unwrittenBytes int
}

func (g *pipelineGuard) addUnwrittenBytes(byteCount int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.unwrittenBytes += byteCount
}

func (g *pipelineGuard) isTrackingPipeline() bool {
	return g.isArmed.Load() || g.account.hasCommitted.Load() || g.account.waitBudget.isUsed.Load()
}

// isOutputRead reports whether the client has read all that was written or queued.
func (s *socket) isOutputRead() bool {
	s.guard.mutex.Lock()
	defer s.guard.mutex.Unlock()
	return !s.hasUnreadOutput()
}

// prepareWrite precedes each write to the socket. It is safe for concurrent use.
func (s *socket) prepareWrite() {
	guard := &s.guard
	if !guard.isTrackingPipeline() {
		return
	}
	guard.mutex.Lock()
	defer guard.mutex.Unlock()
	if !guard.hasPipelinedInput {
		isOrderUnknown := guard.isArmed.Load() && guard.order.startRecording(s.descriptor) != nil
		guard.hasPipelinedInput = isOrderUnknown || s.hasUnreadInput()
	}
}

// resolveOrder precedes each read, which would remove clientSent from the record. It reports false if there is no input. The caller holds guard.mutex.
func (s *socket) resolveOrder() (mayHaveInput bool) {
	guard := &s.guard
	if !guard.order.isRecording {
		return true
	}
	hasInput := s.hasUnreadInput() // input is queued before its event is recorded
	event := guard.order.takeFirstEvent()
	if event == noClientEvent && !hasInput {
		return false
	}
	guard.order.stopRecording()
	guard.hasPipelinedInput = guard.hasPipelinedInput || event != clientRead
	return true
}

// readInput reads into the free space of input.buffer, and updates the guard.
func (c *connection) readInput() (byteCount int, hasEnded bool) {
	c.socket.guard.mutex.Lock()
	defer c.socket.guard.mutex.Unlock()
	byteCount, hasEnded = c.socket.read(c.input.getFreeSpace())
	if byteCount > 0 {
		c.updateGuard()
		c.burst.byteCount += byteCount
	}
	return byteCount, hasEnded
}

// updateGuard clears the pipeline's state if the bytes that were just read start a new pipeline. They are not yet in input.buffer.
func (c *connection) updateGuard() {
	guard := &c.socket.guard
	if !guard.isTrackingPipeline() {
		return
	}
	// EXEC would apply the writes that were queued behind the failure.
	hasPartialTransaction := guard.isArmed.Load() && len(c.transaction.steps) > 0 && c.transaction.refusal == nil
	isSamePipeline := guard.hasPipelinedInput || c.hasPartialCommand() || hasPartialTransaction || c.output.withheld.isActive || c.socket.hasUnreadOutput()
	// A close also empties the output, and must not reset the trace before markAbandoned.
	isSamePipeline = isSamePipeline || c.trace.isSlow() && c.socket.pollHangup()
	if !isSamePipeline {
		if guard.isArmed.Swap(false) && c.state < stateEnding {
			c.burst = inputBurst{}
		}
		c.output.failedReplyBytes = 0
		c.account.hasCommitted.Store(false)
		c.account.waitBudget.isUsed.Store(false)
		c.timeout.pipelineDeadline, c.isResend = time.Time{}, false
		c.trace.resetPipeline()
	}
	guard.hasPipelinedInput = isSamePipeline && c.socket.hasUnreadInput()
}
