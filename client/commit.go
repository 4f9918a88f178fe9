package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/retry"
	"holloway.example/rootcast/internal/wire"
)

const (
	// commitTimePerByte extends the attempt timeout of a large commit: 8 s for the largest.
	commitTimePerByte = 250 * time.Nanosecond
	// A retry starts only if the time left is twice the previous attempt's duration, plus a margin
	// for jitter that grows while refusals persist. These bound the margin and the sum.
	maxRefusalMargin  = 500 * time.Millisecond
	maxRefusalReserve = 2 * time.Second
	// maxPooledBodyBytes bounds the size of the buffers that commitPool retains.
	maxPooledBodyBytes = 16 << 10
)

// CommitResult is the result of an applied transaction.
type CommitResult struct {
	// Token names the snapshot that the transaction created.
	Token Token
	// Sums holds the new value of each AddOperation and each size of Operation.ReportsSize, in order.
	Sums []int64
}

// ConditionError reports the first false condition of a transaction. It matches ErrConditionFailed.
type ConditionError struct {
	// Index is the position of Condition in Txn.Conditions.
	Index     int
	Condition Condition
	// Token names the snapshot in which the condition was false.
	Token Token
}

func (e *ConditionError) Error() string {
	return fmt.Sprintf("condition failed: condition %d (%s) is false at version %d", e.Index, e.Condition, e.Token.Version)
}

// Unwrap returns ErrConditionFailed.
func (*ConditionError) Unwrap() error { return ErrConditionFailed }

// Put sets key to value, and returns the commit's token.
func (s *Session) Put(ctx context.Context, key string, value []byte) (Token, error) {
	return s.commitOperations(ctx, PutOperation(key, value))
}

// Delete deletes keys in one commit. Deleting an absent key succeeds.
func (s *Session) Delete(ctx context.Context, keys ...string) (Token, error) {
	operations := make([]Operation, len(keys))
	for index, key := range keys {
		operations[index] = DeleteOperation(key)
	}
	return s.commitOperations(ctx, operations...)
}

// DeletePrefix deletes every key under prefix, which must end in "/" and have no
// empty component. It aborts the barriers under prefix.
func (s *Session) DeletePrefix(ctx context.Context, prefix string) (Token, error) {
	return s.commitOperations(ctx, DeletePrefixOperation(prefix))
}

// DeleteRawPrefix deletes every key that starts with prefix: "job/1" also deletes "job/10".
func (s *Session) DeleteRawPrefix(ctx context.Context, prefix string) (Token, error) {
	return s.commitOperations(ctx, DeleteRawPrefixOperation(prefix))
}

func (s *Session) commitOperations(ctx context.Context, operations ...Operation) (Token, error) {
	result, err := s.Commit(ctx, Txn{Operations: operations})
	return result.Token, err
}

// Commit applies txn atomically and at most once, across retries and failovers.
// Every error but ErrOutcomeUnknown means that nothing was applied.
func (s *Session) Commit(ctx context.Context, txn Txn) (CommitResult, error) {
	return s.runCommit(ctx, txn, false)
}

func (s *Session) runCommit(ctx context.Context, txn Txn, isStreamed bool) (CommitResult, error) {
	if err := txn.Validate(); err != nil {
		return CommitResult{}, err
	}
	state := s.newCommit(txn)
	defer state.release()
	state.isStreamed = isStreamed
	return state.runAttempts(ctx)
}

// newCommit returns the state of a valid transaction. The caller releases it.
func (s *Session) newCommit(txn Txn) *commit {
	state, _ := commitPool.Get().(*commit)
	state.session, state.body.Txn, state.retry.client = s, txn, s.client
	for _, operation := range txn.Operations {
		state.retry.extraTimeout += time.Duration(len(operation.Key)+len(operation.Value)) * commitTimePerByte
	}
	return state
}

// runAttempts sends attempts until the outcome is known or ctx ends.
func (c *commit) runAttempts(ctx context.Context) (CommitResult, error) {
	err := c.retry.run(ctx, func(connection *connection, timeout time.Duration) error {
		return retry.RepeatAfterOldIndex(func() error { return c.sendAttempt(ctx, connection, timeout) })
	})
	if err == nil {
		return c.convertReply()
	}
	if err = c.rules.DescribeFailure(err); c.rules.IsUncertain() && ctx.Err() != nil {
		err = &contextError{error: err, cause: ctx.Err()}
	}
	return CommitResult{}, err
}

// contextError makes an error also match the context's error, without changing its message.
type contextError struct {
	error
	cause error
}

func (e *contextError) Unwrap() []error { return []error{e.error, e.cause} }

// commit is the state of one transaction across its attempts.
type commit struct {
	session    *Session
	retry      retrier
	rules      retry.Commit
	codec      wire.Codec
	body       wire.CommitBody
	request    wire.Commit // Body is the encoding of body, unless isStreamed is set
	reply      wire.CommitReply
	isStreamed bool
	// refusalReserve is the time that a further attempt needs to be refused.
	refusalReserve   time.Duration
	firstFailureTime time.Time
	attemptStartTime time.Time
}

var commitPool = sync.Pool{New: func() any { return new(commit) }}

func (c *commit) release() {
	if cap(c.request.Body) <= maxPooledBodyBytes {
		*c = commit{request: wire.Commit{Body: c.request.Body[:0]}}
		commitPool.Put(c)
	}
}

// sendAttempt returns nil if reply holds the transaction's outcome.
func (c *commit) sendAttempt(ctx context.Context, connection *connection, timeout time.Duration) error {
	if c.isStreamed {
		return c.streamAttempt(ctx, connection.endpoint, timeout)
	}
	if err := c.prepareAttempt(ctx, connection, timeout); err != nil {
		return err
	}
	return c.finishAttempt(connection, connection.roundTrip(ctx, &c.request, timeout, &c.reply))
}

// prepareAttempt sets request for connection.
func (c *commit) prepareAttempt(ctx context.Context, connection *connection, timeout time.Duration) error {
	if err := c.session.checkConnection(connection, Token{}); err != nil {
		return err
	}
	// An attempt that the context interrupts would turn "not applied" into "unknown".
	c.attemptStartTime = time.Now()
	if deadline, ok := ctx.Deadline(); ok && !c.rules.IsUncertain() && deadline.Sub(c.attemptStartTime) <= c.refusalReserve {
		return errTooLittleTime
	}
	needsBody, err := c.rules.StartAttempt(connection.store)
	if needsBody {
		client := c.session.client
		c.body.ID = wire.CommitID{Client: client.commitClientID, Sequence: client.commitSequence.Add(1)}
		c.body.RecentIndex = connection.logIndex.Load()
		if !c.isStreamed {
			c.request.Body = c.codec.Append(c.request.Body[:0], &c.body)
		}
	}
	c.request.Timeout, c.request.MaxIndexAge = timeout, c.rules.SelectMaxIndexAge(retry.MaxIndexAge)
	return err
}

// finishAttempt takes the result of the round trip of request, and returns nil if reply holds the transaction's outcome.
func (c *commit) finishAttempt(connection *connection, err error) error {
	if err == nil {
		err = c.checkReply(connection)
	} else if errors.Is(err, ErrOutcomeUnknown) {
		// The broker lost track of this attempt. Sending the same body again finds the outcome.
		err = &noReplyError{path: connection.endpoint.path, cause: err}
	}
	if err != nil {
		if isNoReply(err) {
			c.rules.RecordUncertainty(err)
		}
		if c.firstFailureTime.IsZero() {
			c.firstFailureTime = c.attemptStartTime
		}
		margin := min(time.Since(c.firstFailureTime)/2, maxRefusalMargin)
		c.refusalReserve = min(2*time.Since(c.attemptStartTime)+margin, maxRefusalReserve)
	}
	return err
}

// checkReply returns nil if reply is valid, and is the transaction's outcome in the session's store.
func (c *commit) checkReply(connection *connection) error {
	reply := &c.reply
	expectedSumCount := 0
	for _, operation := range c.body.Txn.Operations {
		if operation.HasResult() {
			expectedSumCount++
		}
	}
	if reply.Result == kv.CodeOK && len(reply.Sums) != expectedSumCount ||
		reply.Result == kv.CodeConditionFailed && int(reply.FailedCondition) >= len(c.body.Txn.Conditions) {
		return connection.rejectReply(fmt.Errorf("%w: commit reply does not match the transaction", wire.ErrMalformed))
	}
	raiseTo(&connection.logIndex, reply.LogIndex)
	if err := c.rules.CheckResult(reply.Result); err != nil {
		return err
	}
	err := c.session.bindConnection(connection)
	if err != nil {
		c.rules.RecordUncertainty(err) // ErrWrongStore would say that nothing was applied.
	}
	return err
}

func (c *commit) convertReply() (CommitResult, error) {
	reply := &c.reply
	token := c.session.advance(reply.Version, reply.Result == kv.CodeOK)
	switch reply.Result {
	case kv.CodeOK:
		return CommitResult{Token: token, Sums: reply.Sums}, nil
	case kv.CodeConditionFailed:
		index := int(reply.FailedCondition)
		return CommitResult{}, &ConditionError{Index: index, Condition: c.body.Txn.Conditions[index], Token: token}
	default:
		return CommitResult{}, &kv.Error{Code: reply.Result, Message: reply.Message}
	}
}
