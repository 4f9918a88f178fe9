package resp

import (
	"time"

	"golang.org/x/sys/unix"

	"holloway.example/rootcast/client"
)

const (
	// stopDrainTimeout bounds how long Close waits for a connection to finish its input. It exceeds
	// DefaultTimeout, and equals go-redis's read timeout, after which that resends the pipeline even without a stop.
	stopDrainTimeout = 5 * time.Second
	// stopWriteTimeout then bounds the wait for a write in progress, even if Options.Timeout is longer.
	stopWriteTimeout = DefaultTimeout
	// stopFlushTimeout then bounds the wait for the client to read the replies.
	stopFlushTimeout = 500 * time.Millisecond
)

// isStopping reports whether Close was called.
func (g *Gateway) isStopping() bool { return g.lifetime.Err() != nil }

// stopServing closes the connection when the gateway stops. It is safe for concurrent use.
//
// Clients resend what a closed connection left unanswered, so each write that has started needs its reply.
// go-redis and redis-py resend the whole pipeline, so serve first finishes the input that the socket holds.
// It also waits for the end of a transaction, which ioredis would continue on its next connection without the WATCH or MULTI.
func (c *connection) stopServing() {
	c.socket.handleEvents(unix.EPOLLIN)
	time.AfterFunc(stopDrainTimeout, c.interruptCommands)
}

// isDrained reports whether a stop may close the connection, whose complete commands have been answered.
func (c *connection) isDrained() bool {
	hasFailedInput := c.output.withheld.isActive || c.socket.guard.isArmed.Load() && c.socket.hasUnreadInput()
	return !hasFailedInput && !c.hasPartialCommand() && !c.transaction.isActive()
}

// interruptCommands ends the commands after the write in progress. It is safe for concurrent use.
func (c *connection) interruptCommands() {
	c.isInterrupted.Store(true)
	c.socket.endInput()
	defer time.AfterFunc(stopWriteTimeout, c.endLifetime).Stop()
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.endLifetime()
	time.AfterFunc(stopFlushTimeout, c.socket.abort)
}

// startWrite returns the refusal of a write, or nil. After nil, interruptCommands waits for finishWrite.
func (c *connection) startWrite() error {
	if err := c.checkGuard(); err != nil {
		return err
	}
	c.writeMutex.Lock()
	if c.isInterrupted.Load() {
		c.writeMutex.Unlock()
		return client.ErrUnavailable
	}
	return nil
}

func (c *connection) finishWrite() { c.writeMutex.Unlock() }

// endReplies closes the connection after the replies so far. Unlike cancelCommands, it keeps those that are queued.
func (c *connection) endReplies() {
	if c.state == stateRefusing || c.state == stateEnding {
		c.sendFinalReply()
	}
	if c.isFinalReplyWithheld() {
		c.writeFinalReply()
	}
	c.output.withheld.isActive = false
	c.output.flush()
	c.output.discardsReplies, c.isClosing = true, true
}

// waitUntilOutputRead also returns after a hangup or abort.
func (s *socket) waitUntilOutputRead() {
	s.setResumeOnRead(true)
	for !s.isOutputRead() && !s.pollHangup() {
		<-s.writable
	}
}
