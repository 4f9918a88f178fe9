package resp

import (
	"strings"
	"time"

	"holloway.example/rootcast/internal/kv"
)

// timedLibraryPrefix starts the LIB-NAME of go-redis. It times a whole pipeline, and then resends it. Other clients time each reply.
const timedLibraryPrefix = "go-redis"

var errPipelineTimeout = kv.Errorf(kv.CodeOverloaded, "the write was not applied, because its pipeline has outlasted --resp-timeout, and go-redis would resend it")

// pipelineTimer makes the commands of a go-redis pipeline share one timeout from its first write on.
// The zero value imposes no deadline. The goroutine in serve owns deadline, and pipelineGuard.mutex guards the other fields.
type pipelineTimer struct {
	deadline              time.Time
	isRunning, hasReplied bool
	// A client reads only once it has sent its pipeline, so the pipeline then has remainingBytes
	// in the socket. A client that sends more is streaming, and times each reply.
	isClientReading bool
	remainingBytes  int
}

// recordReply precedes each write to s in a tracked pipeline.
func (t *pipelineTimer) recordReply(s *socket) {
	if t.isRunning && t.hasReplied && !t.isClientReading && !s.hasUnreadOutput() {
		t.isClientReading, t.remainingBytes = true, s.countUnreadInput()
	}
	t.hasReplied = true
}

// updatePipelineTimer follows updateGuard for a read of byteCount bytes. Until a commit, a resend is harmless, so each read restarts the timer.
func (c *connection) updatePipelineTimer(byteCount int) {
	t := &c.socket.guard.timer
	t.remainingBytes -= byteCount
	switch {
	case !strings.HasPrefix(c.libraryName, timedLibraryPrefix):
		*t = pipelineTimer{}
	case !c.account.hasCommitted.Load() || t.isClientReading && t.remainingBytes < 0:
		*t = pipelineTimer{isRunning: true, deadline: time.Now().Add(c.gateway.options.Timeout - c.timeout.inputWait)}
	}
}

// suspendTimer precedes a blocking command, for which the client must have raised its own timeout.
func (t *pipelineTimer) suspendTimer() (resume func()) {
	deadline, startTime := t.deadline, time.Now()
	t.deadline = time.Time{}
	return func() {
		if !deadline.IsZero() {
			t.deadline = deadline.Add(time.Since(startTime))
		}
	}
}

func (t *pipelineTimer) limitDeadline(deadline time.Time) time.Time {
	if !t.deadline.IsZero() && t.deadline.Before(deadline) {
		return t.deadline
	}
	return deadline
}

func (t *pipelineTimer) isExpired() bool {
	return !t.deadline.IsZero() && !time.Now().Before(t.deadline)
}
