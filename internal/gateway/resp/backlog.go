package resp

import "time"

const (
	// minFullBacklogBytes is below what a full socket holds at the kernel's default size.
	minFullBacklogBytes = 128 << 10
	backlogPollInterval = 5 * time.Millisecond
	// senderResumeTimeout covers an event loop's work between its last read and its next write.
	senderResumeTimeout = 250 * time.Millisecond
)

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
	// A large command fills the socket alone. go-redis sends its whole pipeline first, and times it.
	if !isArmed || !wasFull || byteCount == 0 || c.input.isSpilled || c.discarded.refusal != nil || !s.guard.timer.deadline.IsZero() {
		return
	}
	startTime := time.Now()
	for unreadTime := startTime; time.Since(unreadTime) < senderResumeTimeout && time.Since(startTime) < DefaultTimeout; {
		if s.hasUnreadInput() || s.hasInputEnded.Load() || c.isEvicted.Load() {
			return
		}
		time.Sleep(backlogPollInterval)
		if s.hasUnreadOutput() {
			unreadTime = time.Now()
		}
	}
}
