package resp

import (
	"time"
)

const (
	// minFullBacklogBytes is below the estimate for a full socket of the kernel's default size. redis-cli --pipe reads after it has sent more than that.
	minFullBacklogBytes = 128 << 10
	// writeOverheadBytes estimates what the kernel charges for a write besides its data.
	writeOverheadBytes = 1 << 10
	// senderResumeTimeout covers an event loop's work between its last read and its next write.
	senderResumeTimeout = 250 * time.Millisecond
	// A client's timeout for a reply is a quarter above Options.Timeout. That covers Options.Timeout/senderResumeDivisor and the grace period.
	senderResumeDivisor = 16
	// estimateTimeout ends the waits for a socket that is only estimated to be full. Steady traffic would otherwise prolong the failure forever.
	estimateTimeout = DefaultTimeout
)

// backlog estimates whether a client was interrupted in sending its pipeline. An event loop
// reads before it resumes, so the rest would look like a retry if it could read every reply.
type backlog struct {
	// byteCount is the input since the client was last seen to have read all output.
	byteCount int
	// commandCount counts the commands since the socket was last empty. Each may have been a separate write.
	commandCount int
	// idleStartTime is when a client with a full backlog had read all output. It is zero after further input.
	idleStartTime time.Time
	// firstReadTime is when the client was first seen to have read a line of the held replies.
	firstReadTime time.Time
	// hasReleasedLine is set once such a line is written.
	hasReleasedLine bool
	// burstBytes is the input since the socket was last empty.
	burstBytes int
	// wasSocketFull is set if burstBytes reached minFullBacklogBytes with the last read, outside a large command, which fills the socket alone.
	wasSocketFull   bool
	hasLargeCommand bool
	// isOverdue is set once a client that reads has prolonged the hold past pipelineDeadline.
	isOverdue bool
	// probeResult is not nil from the start of probeStore's read until its result is taken.
	probeResult chan error
}

func (b *backlog) addInput(byteCount int, isLargeCommand bool) {
	b.byteCount += byteCount
	b.burstBytes += byteCount
	b.wasSocketFull = b.burstBytes >= minFullBacklogBytes && !isLargeCommand
	b.hasLargeCommand = b.hasLargeCommand || isLargeCommand
	b.idleStartTime = time.Time{}
}

// recordOutputRead follows each observation that the client has read all output.
func (b *backlog) recordOutputRead() {
	if b.hasReleasedLine && b.firstReadTime.IsZero() {
		b.firstReadTime = time.Now()
	}
}

// needsSenderWait reports whether the replies of a failed pipeline must wait for the client to resume sending.
func (c *connection) needsSenderWait() bool {
	switch b := &c.backlog; {
	case c.isGoRedis(): // it sends a pipeline before it reads, and times the whole of it
		return false
	case b.wasSocketFull && c.libraryName != "": // go-redis sends no name with DisableIdentity
		return true
	case b.hasLargeCommand && !c.timeout.pipelineDeadline.IsZero(): // timeoutPerByte may have used the margin of the client's timeout
		return false
	case !b.firstReadTime.IsZero() && time.Since(b.firstReadTime) >= estimateTimeout:
		return false
	default:
		return b.byteCount+b.commandCount*writeOverheadBytes >= minFullBacklogBytes
	}
}
