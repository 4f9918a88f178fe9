package resp

import (
	"strings"
	"time"
)

const (
	// minFullBacklogBytes is below what a full socket holds at the kernel's default size.
	minFullBacklogBytes = 128 << 10
	backlogPollInterval = 5 * time.Millisecond
	// senderResumeTimeout covers an event loop's work between its last read and its next write.
	senderResumeTimeout = 250 * time.Millisecond
	// A client's timeout for a reply is a quarter above Options.Timeout. That covers Options.Timeout/senderResumeDivisor and the grace period.
	senderResumeDivisor = 16
)

// mayTimeWholePipeline reports whether any delay could make the client resend its pipeline. go-redis sends no name with DisableIdentity.
func (c *connection) mayTimeWholePipeline() bool {
	return c.libraryName == "" || strings.HasPrefix(c.libraryName, "go-redis")
}

// waitForBlockedSender follows each read of byteCount bytes, and precedes their replies.
//
// A full socket may have cut a failed pipeline at the end of a command. An event loop reads before it writes, so the rest would look like
// a retry. The last replies therefore wait for more input, until shortly after the client has read the earlier ones. The wait refuses no retry.
func (c *connection) waitForBlockedSender(byteCount int) {
	s := c.socket
	isArmed := s.guard.isArmed.Load()
	c.backlogBytes += byteCount
	if s.mayHaveInput && (!isArmed || s.hasUnreadInput()) {
		return
	}
	wasFull := c.backlogBytes >= minFullBacklogBytes
	c.backlogBytes = 0
	// A large command fills the socket alone.
	if !isArmed || !wasFull || byteCount == 0 || c.input.isSpilled || c.discarded.refusal != nil || c.mayTimeWholePipeline() {
		return
	}
	startTime, resumeTimeout := time.Now(), min(senderResumeTimeout, c.gateway.options.Timeout/senderResumeDivisor)
	for unreadTime := startTime; time.Since(unreadTime) < resumeTimeout && time.Since(startTime) < DefaultTimeout; {
		if s.hasUnreadInput() || s.hasInputEnded.Load() || c.isEvicted.Load() {
			return
		}
		time.Sleep(backlogPollInterval)
		if s.hasUnreadOutput() {
			unreadTime = time.Now()
		}
	}
}
