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
	// idleDuration sums the pipeline's waits that input has ended.
	idleDuration time.Duration
}

func (b *backlog) addInput(byteCount int) {
	b.byteCount += byteCount
	if !b.idleStartTime.IsZero() {
		b.idleDuration, b.idleStartTime = b.idleDuration+time.Since(b.idleStartTime), time.Time{}
	}
}

// needsSenderWait reports whether the replies of a failed pipeline must wait for the client to resume sending.
func (c *connection) needsSenderWait() bool {
	b := &c.backlog
	return b.byteCount+b.commandCount*writeOverheadBytes >= minFullBacklogBytes &&
		b.idleDuration < DefaultTimeout && // steady traffic would otherwise prolong the failure forever
		!c.isGoRedis() // it sends a pipeline before it reads, and times the whole of it
}
