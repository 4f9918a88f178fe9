package resp

import (
	"bytes"
	"fmt"

	"holloway.example/rootcast/internal/model/kv"
)

const (
	// maxFinalReplyBytes, with one more reply and the end line, fits one buffer of the kernel, which a write queues whole or not at all.
	maxFinalReplyBytes = 30 << 10
	// A full socket has at least minFullSocketBytes at the smallest SO_SNDBUF, unless it has several writes.
	minFullSocketBytes = 2 << 10
	// maxFailedReplyBytes lets the reads of an ordinary failed pipeline run.
	maxFailedReplyBytes = maxWithheldBytes
	// endLineFormat is invalid RESP. Clients report it for every command of the pipeline, so it must not deny that any was applied.
	endLineFormat = "?reconnect: no command ran after this failure: %.512s\r\n"
	// unsolicitedEndLineFormat may answer no command. hiredis must find it incomplete: a pool of redis-py keeps a connection whose
	// unread data is invalid, and fails on it forever. The parsers of ioredis end a line at CR, and so reach the invalid element.
	unsolicitedEndLineFormat = "*1\r ?reconnect: no command ran after this failure: %.512s\n"
)

var (
	errBehindFailure      = &redisError{"TRYAGAIN", "not run, because an earlier command of its pipeline failed"}
	errFailedTransaction  = &redisError{"TRYAGAIN", "not run, because a pipeline failed during WATCH or MULTI: end the transaction, and reconnect"}
	errInputBehindFailure = kv.Errorf(kv.CodeOverloaded, "%v", errBehindFailure)
)

// connectionState enforces that no write or barrier runs behind a failure, which is a command that did not complete.
// They may depend on it, and go-redis resends a whole pipeline whose first reply is TRYAGAIN or late.
//
// The pipelineGuard tells a retry from the rest of the failed pipeline, unless the client reads replies while it still has
// commands to send. If it may do so, only a new connection proves a retry, and the gateway ends this one. It sends a line that no
// client can parse, because ioredis then rejects its unanswered commands, and resends them after a plain close. See journal/redis-failed-pipelines.md.
type connectionState uint8

// The state only rises.
const (
	// stateServing refuses writes only while the pipelineGuard is armed.
	stateServing connectionState = iota
	// stateRefusing refuses all writes, and runs the other commands until the connection can end.
	stateRefusing
	// stateEnding runs nothing, and collects refusals in the output's buffer. They and the end line are the final reply, which is
	// one write: a client that read a failure and lost the end line, in a crash or an eviction, would resend the commands behind it.
	stateEnding
	// stateEnded discards input until the client closes, so that a client which is still sending can read the final reply.
	stateEnded
)

// inputBurst is the input since the socket was last empty between commands. It also continues while the pipelineGuard is armed.
type inputBurst struct{ byteCount, commandCount int }

// checkGuard returns the refusal of a write or barrier, or nil.
func (c *connection) checkGuard() error {
	switch {
	case c.isResend:
		return errResent // TRYAGAIN would deny the effect of the original
	case c.socket.guard.isArmed.Load():
		return errBehindFailure
	case c.state != stateServing:
		return errFailedTransaction
	}
	return nil
}

// checkReplyBudget refuses a command that returns values once a failed pipeline has had maxFailedReplyBytes of replies. Tasks that
// keep reading large values always leave a reply unread, so no retry would end the pipeline. go-redis has no such tasks on one connection.
func (c *connection) checkReplyBudget(rawName []byte) error {
	if c.output.failedReplyBytes > maxFailedReplyBytes && !c.isGoRedis() && commands[parseKeyword(rawName)].returnsValues {
		return errBehindFailure
	}
	return nil
}

// checkEnding returns the refusal of any command, or nil.
func (c *connection) checkEnding() error {
	switch {
	case c.state < stateEnding:
		return nil
	case c.isResend:
		return errResent
	}
	return errBehindFailure
}

// recordFailure precedes the reply to a command that did not complete.
func (c *connection) recordFailure(err error) {
	if c.socket.guard.isArmed.Swap(true) || c.state != stateServing {
		return
	}
	c.failure = err
	c.output.flush()
	// A stop leaves later input unanswered, and ioredis would resend that without the failed command.
	if !c.isGuardExact() && (c.socket.hasUnreadInput() || !c.socket.isOutputRead() || c.gateway.isStopping()) {
		c.state = stateRefusing
	}
	c.updateState()
}

// isGuardExact reports whether the client sends all its commands before it reads the last reply. go-redis blocks until it has sent.
// redis.asyncio and node-redis need withheldReplies. The end line would break redis-py's pool, and node-redis would send its unsent commands after it.
func (c *connection) isGuardExact() bool { return c.isGoRedis() || c.isRedisPy() || c.isNodeRedis() }

// mayHaveUnsentCommands reports whether a full socket may have interrupted the client.
func (c *connection) mayHaveUnsentCommands() bool {
	return c.burst.commandCount > 1 || c.burst.byteCount >= minFullSocketBytes || c.hasPartialCommand()
}

// updateState follows a failure, and any later input or command.
func (c *connection) updateState() {
	switch {
	case c.isFinalReplyWithheld():
		c.restartProbes()
	case c.state != stateServing || !c.socket.guard.isArmed.Load() || c.isGoRedis():
	case c.isGuardExact():
		c.restartProbes()
	case c.mayHaveUnsentCommands():
		c.state = stateRefusing
	}
	// ioredis reconnects silently, and would continue a transaction without its WATCH or MULTI.
	if c.state == stateRefusing && !c.transaction.isActive() {
		c.output.flush()
		c.state = stateEnding
	}
}

// finishInput follows the replies to the commands of one read.
func (c *connection) finishInput() {
	s := c.socket
	switch {
	case c.isClosing:
		return
	case c.state == stateEnding && s.hasUnreadInput():
		s.mayHaveInput = true // the connection must not park with part of the final reply
	case c.state == stateEnding:
		c.sendFinalReply()
	}
	if c.state == stateEnded {
		c.finishPending()
		c.output.flush()
		c.discarded = discardedCommand{}
		c.input.discardAll()
	}
	if c.output.withheld.isActive {
		c.probeClient()
	}
	if !s.mayHaveInput && !c.hasPartialCommand() && !s.guard.isArmed.Load() && !c.isFinalReplyWithheld() {
		c.burst = inputBurst{}
		if !s.guard.isTrackingPipeline() {
			c.trace.resetPipeline()
		}
	}
}

// sendFinalReply ends the output's reply with the end line, and writes it. A client without a name may be node-redis,
// which would send its unsent commands on its next connection. So it first has to prove that it has none, by reading probes.
func (c *connection) sendFinalReply() {
	var failure reply
	failure.appendError(c.failure)
	o := &c.output
	format := unsolicitedEndLineFormat
	needsProbes := c.libraryName == "" && !o.discardsReplies && (c.burst.byteCount >= minInterruptedWriteBytes || c.socket.hasUnreadInput())
	// The probes must be the start of a valid reply.
	if (c.hasPartialCommand() || c.socket.hasUnreadInput()) && (!needsProbes || len(o.buffer) > 0) {
		format = endLineFormat
	}
	o.buffer = fmt.Appendf(o.buffer, format, bytes.TrimSpace(failure.buffer[1:]))
	c.state = stateEnded
	if needsProbes {
		c.withholdFinalReply()
	} else {
		c.writeFinalReply()
	}
}

// writeFinalReply ends the output.
func (c *connection) writeFinalReply() {
	o := &c.output
	if c.isFinalReplyWithheld() {
		o.segments, o.buffer, o.withheld.isActive, o.discardsReplies = nil, nil, false, false
	}
	o.isolatesLastSegment.Store(true)
	o.flush()
	o.discardsReplies = true
	// A client that is still connected will read the failure, so its next pipeline is a retry and not a resend.
	if !c.socket.pollHangup() {
		c.trace.resetPipeline()
	}
	if o.getQueuedBytes() == 0 {
		c.socket.endOutput()
		return
	}
	go func() {
		<-o.drained
		c.socket.endOutput()
	}()
}
