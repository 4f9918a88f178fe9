package resp

import (
	"sync/atomic"
	"time"
)

var errBehindFailure = &redisError{"TRYAGAIN", "the write was not applied, because an earlier command of its pipeline did not complete"}

// pipelineGuard refuses the writes and barriers behind a command that did not complete. They may
// depend on it, and go-redis resends a whole pipeline whose first reply is TRYAGAIN or late.
//
// The protocol does not mark the end of a pipeline. Input belongs to the failed one unless the client
// can have sent it after reading every earlier reply. A refusal is a failure too, so there is no timeout.
type pipelineGuard struct {
	isArmed atomic.Bool
	// Like isArmed, the hasCommitted and waitBudget of account last until the next pipeline starts.
	account *account
	// hasPipelinedInput is set if the socket's next input arrived before a reply was written.
	hasPipelinedInput atomic.Bool
	// Input before graceDeadline continues the pipeline of a discarded command. Only the goroutine in serve uses it.
	graceDeadline time.Time
}

func (g *pipelineGuard) isTrackingPipeline() bool {
	return g.isArmed.Load() || g.account.hasCommitted.Load() || g.account.waitBudget.isUsed.Load()
}

// recordPipelinedInput precedes each write to the socket, and follows each read. It is safe for concurrent use.
func (s *socket) recordPipelinedInput() {
	if s.guard.isTrackingPipeline() && s.hasUnreadInput() {
		s.guard.hasPipelinedInput.Store(true)
	}
}

// updateGuard clears the pipeline's state if the bytes that were just read start a new pipeline. They are not yet in input.buffer.
func (c *connection) updateGuard() {
	guard := &c.socket.guard
	if !guard.isTrackingPipeline() {
		return
	}
	hasPartialCommand := len(c.input.buffer) > 0 || c.input.isSpilled || c.discarded.refusal != nil
	isSamePipeline := guard.hasPipelinedInput.Swap(false) || hasPartialCommand || c.output.getQueuedBytes() > 0 || c.socket.hasUnreadOutput()
	if !isSamePipeline && !time.Now().Before(guard.graceDeadline) {
		guard.isArmed.Store(false)
		c.account.hasCommitted.Store(false)
		c.account.waitBudget.isUsed.Store(false)
		c.timeout.pipelineDeadline = time.Time{}
	}
	c.socket.recordPipelinedInput()
}
