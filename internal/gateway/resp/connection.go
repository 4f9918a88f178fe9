package resp

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/model/kv"
)

const (
	// maxReplyBytes bounds the values in the reply to one command or transaction.
	maxReplyBytes = 32 << 20
	// keyOverheadBytes covers a key's item in a read, and its header and version in the reply.
	keyOverheadBytes = 128
	// callBytes covers the stack, context and encoded messages of a small call of the client.
	callBytes = 8 << 10
	// blockedRequestBytes covers the broker's request and key wait for a blocked command, besides its key.
	blockedRequestBytes = 1 << 10
)

// connection is one Redis client. The goroutine in serve owns every field, and runs its commands in order.
//
// Consecutive GETs are collected in batch, and other consecutive commands on keys in
// pendingSteps. At most one of the two is not empty, and finishPending runs it before
// any other command and before the connection waits for input.
type connection struct {
	gateway *Gateway
	user    *user
	socket  *socket
	// These cancel stopServing at the end of the gateway's lifetime, and the end of the input at the user's last revocation.
	stopAborting, stopEndingInput func() bool
	account                       *account
	// workspace is nil while the connection is idle. input, output and batch use its buffers.
	workspace *workspace
	// partialCommand is the input of an idle connection.
	partialCommand []byte
	input          input
	discarded      discardedCommand
	output         output
	timeout        commandTimeout
	isClosing      bool
	state          connectionState
	burst          inputBurst
	// failure is the first failure of the last pipeline that had one.
	failure error
	trace   pipelineTrace
	// isResend is set by detectResend until the next pipeline.
	isResend bool
	// isCancelled discards the commands that have not run. Any goroutine may set it.
	isCancelled atomic.Bool
	// isEvicted is set by evictWaitingConnection until discardIfEvicted.
	isEvicted atomic.Bool
	// cancelTransfer belongs to the last newCancellableContext. Any goroutine may call it.
	cancelTransfer atomic.Pointer[context.CancelFunc]
	// isCommitting is set from the start of a commit until a later command needs memory for its input. evictionMutex orders that start and evictCommand.
	isCommitting  atomic.Bool
	evictionMutex sync.Mutex
	// lifetime is the parent context of the commands that a stop lets finish. It outlasts the gateway's, until interruptCommands.
	lifetime    context.Context
	endLifetime context.CancelFunc
	// isInterrupted refuses further writes. writeMutex is held during a write's reads and commit.
	isInterrupted atomic.Bool
	writeMutex    sync.Mutex
	commits       kv.CommitMeter

	// isEstablished is set once the connection has read at Latest or committed. The
	// user's session then covers what an earlier connection saw, even on another broker.
	isEstablished bool
	// isCurrent is set if that happened after the last input and the last blocking command. The session then covers
	// every commit acknowledged before the pending commands were sent, so a session read is as fresh as Latest.
	isCurrent bool
	// usesSessionReads is set by ROOTCAST.READMODE.
	usesSessionReads bool

	batch            *client.Batch
	pendingGetCount  int
	cachedRead       cachedRead
	pendingSteps     []*step
	pendingStepBytes int
	transaction      transaction
	barrierHistory   client.BarrierHistory

	id                                int64
	startTime                         time.Time
	name, libraryName, libraryVersion string
}

func (g *Gateway) newConnection(socket *socket, user *user, id int64) *connection {
	c := &connection{gateway: g, user: user, socket: socket, id: id, startTime: time.Now(), timeout: commandTimeout{cancelContext: func() {}}}
	c.lifetime, c.endLifetime = context.WithCancel(context.Background())
	account := g.memory.openAccount(user.uid, c.evictWaitingConnection, c.evictCommand)
	c.account, c.input.reservation.account, c.transaction.reservation.account = account, account, account
	c.output.socket, c.output.reservation = socket, reservation{account: account, isTransient: true}
	c.output.withheld.reservation.account, socket.markAbandoned = account, c.markAbandoned
	c.cachedRead.run, socket.resume = c.appendCachedValues, func() { g.scheduler.scheduleConnection(c) }
	socket.guard.account, account.waitBudget.limit = account, g.options.Timeout
	account.clientWaitCount.Store(1)
	return c
}

// serve runs commands until the connection is parked or closed.
func (c *connection) serve() {
	for isParked := false; !isParked; isParked = c.socket.tryPark() {
		c.account.clientWaitCount.Add(-1)
		c.restoreWorkspace()
		c.trace.startClock()
		for c.socket.mayHaveInput && !c.isClosing {
			c.serveInput()
		}
		if c.isClosing || c.gateway.isStopping() && c.isDrained() {
			c.close()
			return
		}
		c.trace.stopClock()
		c.releaseWorkspace()
		c.account.clientWaitCount.Add(1)
	}
}

// serveInput reads once, answers the complete commands, and frees space for the next read.
func (c *connection) serveInput() {
	in := &c.input
	c.discardIfEvicted()
	byteCount, hasEnded := c.readInput()
	in.buffer, c.isClosing = in.buffer[:len(in.buffer)+byteCount], hasEnded
	c.account.transferredBytes.Add(int64(byteCount))
	c.isCurrent = false
	if byteCount > 0 {
		c.updateState()
	}
	c.runBufferedCommands()
	c.finishInput()
}

// runBufferedCommands returns once the input has no complete command, or the connection is closing or has ended.
func (c *connection) runBufferedCommands() {
	in := &c.input
	for !c.isClosing && c.state != stateEnded {
		arguments, err := c.parseNextCommand()
		if arguments != nil {
			c.burst.commandCount++
			c.runCommand(arguments)
			c.finishCommand()
			continue
		}
		c.finishPending()
		c.flushReplies()
		if err == nil {
			err = in.ensureFreeSpace(c.reserveInput)
		}
		if errors.Is(err, client.ErrOverloaded) {
			err = c.startDiscard(err)
		}
		if err != nil {
			c.output.appendError(err)
			c.isClosing = true
		}
		return
	}
}

// hasPartialCommand requires that the complete commands of the input have been parsed.
func (c *connection) hasPartialCommand() bool {
	in := &c.input
	return in.start < len(in.buffer) || in.argumentCount > 0 || c.discarded.refusal != nil
}

func (c *connection) close() {
	c.finishPending()
	c.endReplies()
	hasUnansweredInput := c.hasPartialCommand()
	c.input.arguments = nil
	c.detachWorkspace()
	c.input.reservation.release()
	c.transaction.reset()
	c.timeout.cancelContext()
	c.output.waitUntilDrained()
	if c.gateway.isStopping() && c.account.hasCommitted.Load() {
		c.socket.waitUntilOutputRead() // ioredis discards its unread replies if a send fails
	}
	c.stopAborting()
	c.stopEndingInput()
	c.gateway.releaseConnection(c.user.uid)
	c.socket.close()
	c.finishTrace(hasUnansweredInput)
	c.account.close()
	c.gateway.goroutines.Done()
}

func (c *connection) finishCommand() {
	if in := &c.input; in.isSpilled {
		if in.isLastSpilledCommand() {
			c.finishPending() // the pending steps alias the blocks
			c.timeout.inputWait = 0
		}
		in.releaseBlocks()
	}
	c.flushIfFull()
	if c.state == stateRefusing {
		c.updateState() // the command may have ended the transaction
	}
	c.isClosing = c.isClosing || c.isCancelled.Load()
}

// flushReplies writes the replies so far, unless they are part of the final reply.
func (c *connection) flushReplies() {
	if c.state != stateEnding {
		c.output.flush()
	}
}

// flushIfFull follows each reply.
func (c *connection) flushIfFull() {
	switch o := &c.output; {
	case c.state == stateEnding:
		if len(o.buffer) >= maxFinalReplyBytes || len(o.buffer) >= o.bufferLimitBytes && !o.reservation.tryGrowTo(2*maxFinalReplyBytes) {
			c.sendFinalReply()
		}
	case len(o.buffer) >= o.bufferLimitBytes || len(o.segments) > 0:
		o.flush()
	default:
		o.reservation.release()
	}
}

// cancelCommands closes the connection without a further reply or commit. It is safe for concurrent use.
func (c *connection) cancelCommands() {
	c.isCancelled.Store(true)
	c.socket.abort()
	c.cancelLastTransfer() // a large request would hold its memory until its timeout
}

// evictCommand frees the connection's memory in an overload. A commit in progress gets a reply: a client
// resends after a closed connection, and not after OUTCOMEUNKNOWN. It is safe for concurrent use.
func (c *connection) evictCommand() {
	c.evictionMutex.Lock()
	defer c.evictionMutex.Unlock()
	switch {
	case c.account.clientWaitCount.Load() > 0:
		c.evictWaitingConnection()
	case c.isCommitting.Load():
		c.cancelLastTransfer()
	default:
		c.cancelCommands()
	}
}

// tryStartCommit reports false if the commands are cancelled.
func (c *connection) tryStartCommit() bool {
	c.evictionMutex.Lock()
	defer c.evictionMutex.Unlock()
	c.isCommitting.Store(true)
	c.account.hasCommitted.Store(true)
	return !c.isCancelled.Load()
}

func (c *connection) cancelLastTransfer() {
	if cancel := c.cancelTransfer.Load(); cancel != nil {
		(*cancel)()
	}
}

// reserveInput waits within the timeout of the command that is being received.
func (c *connection) reserveInput(totalBytes int) error {
	if c.state >= stateEnding {
		return errInputBehindFailure
	}
	c.isCommitting.Store(false)
	c.startTimeout()
	ctx, cancel := c.newCancellableContext(time.Until(c.timeout.deadline))
	defer cancel()
	err := c.input.reservation.growTo(ctx, totalBytes)
	c.timeout.inputWait = time.Since(c.timeout.startTime)
	return err
}

// runBlocking sends the earlier replies, and calls wait with a child of lifetime that also ends if the client disconnects.
// That discards the later commands. It invalidates the command's arguments. keyBytes is the size of the key or barrier name.
func (c *connection) runBlocking(lifetime context.Context, timeout time.Duration, keyBytes int, wait func(context.Context) error) error {
	c.output.flushWithheld(0)
	c.shrinkWorkspace()
	c.trace.stopClock()
	defer c.trace.startClock()
	// A user's connections share one native connection, which may hold half of the request limit.
	requestBytes := 2 * (blockedRequestBytes + keyBytes)
	c.gateway.memory.memoryBudget.AddBlockedCommandBytes(requestBytes)
	defer c.gateway.memory.memoryBudget.AddBlockedCommandBytes(-requestBytes)
	c.gateway.memory.memoryBudget.AddGatewayBytes(callBytes)
	defer c.gateway.memory.memoryBudget.AddGatewayBytes(-callBytes)
	c.gateway.memory.rebalance(0)
	ctx, cancel := context.WithDeadline(lifetime, c.limitDeadline(time.Now(), timeout))
	defer cancel()
	c.socket.setHangupCallback(cancel)
	defer c.socket.setHangupCallback(nil)
	err := wait(ctx)
	c.startTimeout() // the client chose this wait, so the commands behind it keep their timeout
	c.isCurrent = false
	c.isClosing = c.socket.pollHangup() || c.isClosing
	switch {
	case err == nil:
	case c.gateway.isStopping() && c.isNodeRedis():
		// After a close it would not resend this command, but would send its unsent ones.
		return kv.Errorf(kv.CodeUnavailable, "the broker is stopping: %v", err)
	case c.gateway.isStopping():
		c.endReplies() // a client resends after a closed connection, and gives up after an error
	case errors.Is(ctx.Err(), context.Canceled):
		c.cancelCommands()
	}
	return err
}

// startClientWait precedes a wait whose timeout the client chose. Memory that the connection holds until finish counts as stalled.
func (c *connection) startClientWait() (finish func()) {
	c.account.clientWaitCount.Add(1)
	return func() { c.account.clientWaitCount.Add(-1) }
}

func (c *connection) isGoRedis() bool { return strings.HasPrefix(c.libraryName, "go-redis") }

func (c *connection) isNodeRedis() bool { return strings.HasPrefix(c.libraryName, "node-redis") }

// isRedisPy includes its fork.
func (c *connection) isRedisPy() bool {
	return strings.HasPrefix(c.libraryName, "redis-py") || strings.HasPrefix(c.libraryName, "valkey-py")
}

// markCurrent follows a successful commit or read at Latest.
func (c *connection) markCurrent() { c.isEstablished, c.isCurrent = true, true }

// confirmLatest raises the session and the broker to the latest version.
func (c *connection) confirmLatest(ctx context.Context) error {
	// The reservation ends with the call. Connections that kept it while they wait for their read's memory would fill the pool.
	call := reservation{account: c.account, isTransient: true}
	defer call.release()
	if err := call.growTo(ctx, callBytes); err != nil {
		return err
	}
	_, err := c.user.session.GetMany(ctx, nil, client.Latest())
	if err == nil {
		c.markCurrent()
	}
	return err
}

// needsLatest reports whether a read in the connection's mode must ask for the latest version.
func (c *connection) needsLatest() bool {
	return !c.isEstablished || !c.isCurrent && !c.usesSessionReads
}

// listReadOptions returns the freshness of a read in the connection's mode.
func (c *connection) listReadOptions() []client.ReadOption {
	if !c.needsLatest() {
		return nil
	}
	return []client.ReadOption{client.Latest()}
}

// readBatch reads batch in the connection's mode, or at Latest if isLatest is set.
func (c *connection) readBatch(ctx context.Context, isLatest bool) error {
	if !isLatest && !c.needsLatest() {
		return c.reserveAndRead(ctx)
	}
	// Few wide reads fit the pool, so they must not hold their memory during the round trip.
	if c.measureReadBytes() > maxSmallAccountBytes {
		if err := c.confirmLatest(ctx); err != nil {
			return err
		}
		return c.reserveAndRead(ctx)
	}
	err := c.reserveAndRead(ctx, client.Latest())
	if err == nil {
		c.markCurrent()
	}
	return err
}

// replyWithError applies connectionState's rule if the command did not complete.
//
// It also ends a session whose store was replaced. Only the client can
// tell whether its earlier reads still matter, so it gets the error and must reconnect.
func (c *connection) replyWithError(err error) {
	if client.IsRetryable(err) || errors.Is(err, client.ErrOutcomeUnknown) || errors.Is(err, client.ErrBarrierAborted) {
		c.recordFailure(err)
		c.shareDeadline()
	}
	c.output.appendError(err)
	if !errors.Is(err, client.ErrWrongStore) || c.isClosing {
		return
	}
	if c.user.isStoreReplaced(c.getContext()) {
		c.gateway.removeUser(c.user)
		c.isClosing = true
	}
}

// measureReadBytes returns the memory of the largest possible result of reading the batch.
func (c *connection) measureReadBytes() int {
	totalBytes := callBytes
	for _, key := range c.batch.Keys() {
		totalBytes += 2*len(key) + kv.MaxInlineBytes + keyOverheadBytes
	}
	return totalBytes
}

// reserveRead reserves the memory of reading the batch, until the reply is written.
func (c *connection) reserveRead(ctx context.Context) error {
	return c.output.reservation.growTo(ctx, c.measureReadBytes())
}

func (c *connection) reserveAndRead(ctx context.Context, options ...client.ReadOption) error {
	if err := c.reserveRead(ctx); err != nil {
		return err
	}
	return c.batch.Read(ctx, options...)
}

// reserveValues reserves memory, until it is written, for a reply to the batch whose values have totalBytes bytes.
func (c *connection) reserveValues(ctx context.Context, totalBytes int) error {
	if err := kv.CheckLimit("size in bytes of the reply's values", totalBytes, maxReplyBytes); err != nil {
		return err
	}
	return c.output.reservation.growTo(ctx, totalBytes+c.batch.Len()*keyOverheadBytes+callBytes)
}
