package resp

import (
	"time"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/model/kv"
)

const (
	// maxPendingCommands and maxPendingStepBytes end a group of commands that become one read or one commit.
	maxPendingCommands  = 512
	maxPendingStepBytes = standardBufferBytes
	// maxMergedValueBytes bounds the values in a group's replies. Larger ones are held in memory for one command at a time.
	maxMergedValueBytes = maxPendingCommands * kv.MaxInlineBytes
	// From minConfirmedGets on, GETs at Latest first raise the session and then use the cache. Fewer go through the
	// client, where a broker that is behind pulls the version and fetches the keys in one request.
	minConfirmedGets = 8
	// minStreamedCommitBytes is the size from which two copies of a commit cost more than a connection to the broker.
	minStreamedCommitBytes = 256 << 10
)

// tryDeferGet adds a GET to the pending read, and reports false for any other or invalid command.
func (c *connection) tryDeferGet(arguments [][]byte) bool {
	name := arguments[0]
	isGet := len(arguments) == 2 && len(name) == 3 && name[0]|0x20 == 'g' && name[1]|0x20 == 'e' && name[2]|0x20 == 't'
	if !isGet || len(c.pendingSteps) > 0 || c.transaction.isOpen {
		return false
	}
	if c.pendingGetCount == maxPendingCommands {
		c.finishPending()
	}
	if c.batch.AddKey(arguments[1]) != nil {
		return false
	}
	c.pendingGetCount++
	return true
}

// finishPending runs the deferred commands and appends their replies.
func (c *connection) finishPending() {
	switch {
	case c.pendingGetCount > 0:
		c.finishGets()
	case len(c.pendingSteps) > 0:
		c.finishSteps()
	}
}

func (c *connection) finishGets() {
	c.startTimeout()
	err := c.checkEnding()
	if err == nil && c.needsLatest() && c.pendingGetCount >= minConfirmedGets {
		err = c.confirmLatest(c.getContext())
	}
	if err == nil && c.tryCachedRead() {
		c.pendingGetCount = 0
		c.resetBatch()
		c.flushIfFull()
		return
	}
	ctx, batch := c.getContext(), c.batch
	if err == nil {
		err = c.readBatch(ctx, false)
	}
	// The results outlive the flushes below.
	defer c.account.release(c.output.reservation.takeBytes())
	var remainingKeys []string
	for index := range c.pendingGetCount {
		switch {
		case err != nil && (c.pendingGetCount == 1 || !isSpecificToCommand(err)):
			c.replyWithError(err)
		case err != nil || remainingKeys != nil || batch.Size(index) > kv.MaxInlineBytes && !c.tryAnswerLargeGet(index):
			// Reading this key again may give a newer snapshot, so the later ones must follow it.
			remainingKeys = append(remainingKeys, string(batch.Keys()[index]))
		case batch.Size(index) <= kv.MaxInlineBytes:
			value, _ := batch.Value(ctx, index) // an inline value needs no request
			c.output.appendValue(value, batch.ModifiedVersion(index) != 0)
		}
		c.flushIfFull()
	}
	c.pendingGetCount = 0
	c.resetBatch()
	for _, key := range remainingKeys {
		c.runGroups([]*step{{kind: stepGet, keys: []string{key}}})
	}
}

// tryAnswerLargeGet appends the value at index of batch, or the error of a fetch that did not complete.
func (c *connection) tryAnswerLargeGet(index int) bool {
	if c.checkEnding() != nil {
		return false
	}
	c.startTimeout()
	switch values, err := c.fetchValues([]int{index}); {
	case err == nil:
		c.output.appendSharedValue(values[0], true)
	case client.IsRetryable(err):
		c.replyWithError(err)
	default:
		return false
	}
	return true
}

func (c *connection) sumValueBytes(indexes []int) (totalBytes int) {
	for _, index := range indexes {
		totalBytes += c.batch.Size(index)
	}
	return totalBytes
}

// fetchValues returns the values at indexes of batch, and reserves their memory until the next flush.
func (c *connection) fetchValues(indexes []int) ([][]byte, error) {
	totalBytes := c.sumValueBytes(indexes)
	ctx, finish := c.newTransferContext(totalBytes, 0)
	defer finish()
	if err := c.reserveValues(ctx, totalBytes); err != nil {
		return nil, err
	}
	c.gateway.memory.rebalance(totalBytes)
	values := make([][]byte, len(indexes))
	for position, index := range indexes {
		var err error
		values[position], err = c.batch.Value(ctx, index)
		if err != nil {
			return nil, err
		}
	}
	return values, nil
}

// commit applies txn, whose keys and values have byteCount bytes.
func (c *connection) commit(session *client.Session, txn client.Txn, byteCount int) (client.CommitResult, error) {
	// A commit that starts just before the deadline would have an unknown outcome on a healthy store.
	ctx, finish := c.newTransferContext(byteCount, c.gateway.options.Timeout/graceDivisor)
	defer finish()
	commit, bufferBytes := session.Commit, 2*byteCount
	if byteCount >= minStreamedCommitBytes {
		commit, bufferBytes = session.StreamCommit, 2*standardBufferBytes
	}
	buffers := reservation{account: c.account, isTransient: true}
	defer buffers.release()
	if err := buffers.growTo(ctx, callBytes+bufferBytes); err != nil {
		return client.CommitResult{}, err
	}
	// A client that has hung up may be resending the command on another connection.
	if c.socket.pollHangup() {
		c.cancelCommands()
	}
	if !c.tryStartCommit() {
		return client.CommitResult{}, client.ErrClosed
	}
	txn.IsOccasional = c.commits.CountCommit(time.Now())
	result, err := commit(ctx, txn)
	if err == nil {
		c.markCurrent()
	}
	return result, err
}
