package resp

import (
	"context"
	"time"
)

const (
	// timeoutPerByte extends the timeout of a command that transfers large values: 8 s for the largest.
	timeoutPerByte = 250 * time.Nanosecond
	// A late commit, and the commands behind a timeout, may pass a deadline by Options.Timeout/graceDivisor.
	// By default that ends 4.5 s after the command started, and go-redis resends after 5 s.
	graceDivisor = 8
	// Deadlines that differ by less than Options.Timeout/toleranceDivisor share a context, which saves a timer for each command.
	toleranceDivisor = 16
)

// commandTimeout is the time limit of a connection's current command, or group of commands.
// All its reads, commits and waits for memory share it, because the client times their sum.
type commandTimeout struct {
	startTime, deadline time.Time
	// pipelineDeadline is shared by the commands behind a timeout. It is zero unless the pipelineGuard is armed.
	pipelineDeadline time.Time
	// inputWait is how long the next command has waited for the memory of its input. The client's transfer does not count.
	inputWait time.Duration

	context         context.Context
	cancelContext   context.CancelFunc
	contextDeadline time.Time
}

// startTimeout precedes each command or group, and follows any wait for the client.
func (c *connection) startTimeout() {
	t, now := &c.timeout, time.Now()
	t.deadline = c.limitDeadline(now, c.gateway.options.Timeout-t.inputWait)
	t.startTime, t.inputWait = now.Add(-t.inputWait), 0
}

// limitDeadline returns the deadline of a wait that starts at now and has timeout.
func (c *connection) limitDeadline(now time.Time, timeout time.Duration) time.Time {
	t, deadline := &c.timeout, now.Add(timeout)
	if t.pipelineDeadline.IsZero() {
		return deadline
	}
	// A client that never reads all its replies keeps the guard armed, and its reads must resume.
	if now.Sub(t.pipelineDeadline) > c.gateway.options.Timeout {
		t.pipelineDeadline = time.Time{}
	} else if t.pipelineDeadline.Before(deadline) {
		return t.pipelineDeadline
	}
	return deadline
}

// shareDeadline follows a command that did not complete. Unless it failed at once, the rest of its pipeline gets no new timeout.
func (c *connection) shareDeadline() {
	t, timeout := &c.timeout, c.gateway.options.Timeout
	if t.pipelineDeadline.IsZero() && time.Since(t.startTime) > timeout/toleranceDivisor {
		t.pipelineDeadline = t.deadline.Add(timeout / graceDivisor)
	}
}

// getContext returns a context that ends at the deadline, or within the tolerance before it.
// It can cancel the result of an earlier call if the deadline has changed since.
func (c *connection) getContext() context.Context {
	t := &c.timeout
	if difference := t.deadline.Sub(t.contextDeadline); difference < 0 || difference >= c.gateway.options.Timeout/toleranceDivisor {
		t.cancelContext()
		t.context, t.cancelContext = context.WithDeadline(c.lifetime, t.deadline)
		t.contextDeadline = t.deadline
	}
	return t.context
}

// newTransferContext returns the context of a request that transfers byteCount bytes, and ends
// no earlier than minTimeout from now or from the deadline, whichever is first.
// finish extends the deadline by the part of the transfer's allowance that it used.
func (c *connection) newTransferContext(byteCount int, minTimeout time.Duration) (ctx context.Context, finish func()) {
	t, now, allowance := &c.timeout, time.Now(), time.Duration(byteCount)*timeoutPerByte
	remaining := t.deadline.Sub(now)
	ctx, cancel := c.newCancellableContext(max(remaining, min(remaining, 0)+minTimeout) + allowance)
	return ctx, func() {
		cancel()
		t.deadline = t.deadline.Add(min(time.Since(now), allowance))
	}
}

// newCancellableContext returns a context that cancelCommands also ends.
func (c *connection) newCancellableContext(timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(c.lifetime, timeout)
	c.cancelTransfer.Store(&cancel)
	return ctx, cancel
}
