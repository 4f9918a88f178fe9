package clientcore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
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

// errOldIndex means that no attempt is in the log, and that the connection now has a recent log index.
var errOldIndex = fmt.Errorf("%w: the commit's log index is too old for deduplication", kv.ErrUnavailable)

// CommitResult is the result of an applied transaction.
type CommitResult struct {
	// Token names the snapshot that the transaction created.
	Token kv.Token
	// Sums holds each Sum and each PreviousSize of Results, in order.
	Sums []int64
	// Results has the result of each of Txn.Operations, or is nil if none of them has one.
	Results []kv.Result
}

// ConditionError reports the first false condition of a transaction. It matches ErrConditionFailed.
type ConditionError struct {
	// Index is the position of Condition in Txn.Conditions.
	Index     int
	Condition kv.Condition
	// Token names the snapshot in which the condition was false.
	Token kv.Token
}

func (e *ConditionError) Error() string {
	return fmt.Sprintf("condition failed: condition %d (%s) is false at version %d", e.Index, e.Condition, e.Token.Version)
}

// Unwrap returns ErrConditionFailed.
func (*ConditionError) Unwrap() error { return kv.ErrConditionFailed }

// contextError makes an error also match the context's error, without changing its message.
type contextError struct {
	error
	cause error
}

func (e *contextError) Unwrap() []error { return []error{e.error, e.cause} }

// Commit is the state of one transaction across its attempts, which apply it at most once.
//
// Once an attempt may be in the log, Body never changes, it is sent to no other store,
// and only a wire.CommitReply, which is the recorded outcome of all attempts, is conclusive.
type Commit struct {
	Body       wire.CommitBody
	Request    wire.Commit // its Body is the encoding of Body, unless IsStreamed is set
	Reply      wire.CommitReply
	IsStreamed bool

	session *Session
	retrier retrier
	codec   wire.Codec
	results []kv.Result // of Reply
	// A Fence sets these. mergeGroup, unless zero, makes the next new ID a part's, whose retry may get a reply without results.
	mergeGroup     uint64
	ignoresResults bool
	// bodyStore is the store whose log index is in Body, or 0 if the next attempt needs a new ID and log index.
	bodyStore kv.StoreID
	// uncertainty is the error of the first attempt that may be in the log, or nil if none is.
	uncertainty error
	// refusalReserve is the time that a further attempt needs to be refused.
	refusalReserve   time.Duration
	firstFailureTime time.Time
	attemptStartTime time.Time
}

var commitPool = sync.Pool{New: func() any { return new(Commit) }}

// NewCommit validates txn and returns its state, which the caller must Release.
func (s *Session) NewCommit(txn kv.Txn) (*Commit, error) {
	if err := txn.Validate(); err != nil {
		return nil, err
	}
	var extraTimeout time.Duration
	for _, operation := range txn.Operations {
		extraTimeout += time.Duration(len(operation.Key)+len(operation.Value)) * commitTimePerByte
		if operation.Lease != 0 {
			if err := s.bindLeaseStore(operation.Lease); err != nil {
				return nil, err
			}
		}
	}
	c, _ := commitPool.Get().(*Commit)
	c.session, c.Body.Txn, c.retrier.client, c.retrier.extraTimeout = s, txn, s.Client, extraTimeout
	return c, nil
}

// Release makes the state available for reuse.
func (c *Commit) Release() {
	if cap(c.Request.Body) <= maxPooledBodyBytes {
		*c = Commit{Request: wire.Commit{Body: c.Request.Body[:0]}}
		commitPool.Put(c)
	}
}

// SetSession makes s, which may be another client's, send the further attempts.
func (c *Commit) SetSession(s *Session) { c.session, c.retrier.client = s, s.Client }

// IsUncertain reports whether an attempt without a reply may be in the log.
func (c *Commit) IsUncertain() bool { return c.uncertainty != nil }

// GetFirstTimeout returns the timeout of the first attempt, which grows with the transaction's size.
func (c *Commit) GetFirstTimeout(ctx context.Context, now time.Time) time.Duration {
	return limitTimeout(ctx, now, c.session.Client.FirstAttemptTimeout+c.retrier.extraTimeout)
}

// RunAttempts calls sendAttempt, which is SendAttempt or its equivalent, until the outcome is known or ctx ends.
func (c *Commit) RunAttempts(ctx context.Context, sendAttempt func(context.Context, *Connection, time.Duration) error) (CommitResult, error) {
	return c.BuildResult(ctx, c.retrier.runAttempts(ctx, func(connection *Connection, timeout time.Duration) error {
		if err := sendAttempt(ctx, connection, timeout); !errors.Is(err, errOldIndex) {
			return err
		}
		return sendAttempt(ctx, connection, timeout) // without a backoff or a failover, which would make the new index old
	}))
}

// SendAttempt returns nil if Reply holds the transaction's outcome.
func (c *Commit) SendAttempt(ctx context.Context, connection *Connection, timeout time.Duration) error {
	if hasWaited, err := c.refreshLogIndex(ctx, connection); err != nil {
		return err
	} else if hasWaited {
		timeout = limitTimeout(ctx, c.session.Client.Now(), timeout)
	}
	if err := c.PrepareAttempt(ctx, connection, timeout); err != nil {
		return err
	}
	return c.FinishAttempt(connection, connection.RoundTrip(ctx, &c.Request, &c.Reply))
}

// refreshLogIndex gets a recent log index for connection, if the next attempt needs one.
func (c *Commit) refreshLogIndex(ctx context.Context, connection *Connection) (hasWaited bool, err error) {
	refresher, canRefresh := connection.Transport.(LogIndexRefresher)
	if !canRefresh || c.bodyStore != 0 || connection.HasRecentLogIndex(c.session.Client.Now()) {
		return false, nil
	}
	return true, refresher.RefreshLogIndex(ctx)
}

// PrepareAttempt sets Request for connection.
func (c *Commit) PrepareAttempt(ctx context.Context, connection *Connection, timeout time.Duration) error {
	if err := c.session.CheckConnection(connection, kv.Token{}); err != nil {
		return err
	}
	client := c.session.Client
	c.attemptStartTime, c.Request.Timeout = client.Now(), timeout
	if c.IsUncertain() {
		if connection.Store != c.bodyStore {
			return kv.Errorf(kv.CodeWrongStore, "the commit was sent to store %s, and the broker now serves store %s", c.bodyStore, connection.Store)
		}
		c.Request.MaxIndexAge = 0 // Body cannot get a newer log index
		return nil
	}
	// An attempt that the context interrupts would turn "not applied" into "unknown".
	if deadline, ok := ctx.Deadline(); ok && deadline.Sub(c.attemptStartTime) <= c.refusalReserve {
		return errTooLittleTime
	}
	if connection.Store != c.bodyStore {
		c.bodyStore, c.Request.MaxIndexAge = connection.Store, client.MaxIndexAge
		c.Body.ID = wire.CommitID{Client: client.ID, Sequence: client.commitSequence.Add(1)}
		if c.mergeGroup != 0 {
			c.Body.ID = wire.NewPartID(c.mergeGroup, c.Body.ID)
		} else if c.session.commits.CountCommit(c.attemptStartTime) || c.Body.Txn.IsOccasional {
			c.Body.ID.MarkOccasional()
		}
		c.Body.RecentIndex = connection.logIndex.Load()
		if !c.IsStreamed {
			c.Request.Body = c.codec.Append(c.Request.Body[:0], &c.Body)
		}
	}
	return nil
}

// FinishAttempt takes the result of the round trip of Request, and returns nil if Reply holds the transaction's outcome.
func (c *Commit) FinishAttempt(connection *Connection, err error) error {
	if err == nil {
		err = c.checkReply(connection)
	} else if errors.Is(err, kv.ErrOutcomeUnknown) {
		// The broker has no outcome for this attempt. Sending the same body again finds the outcome.
		err = connection.NewNoReplyError(err)
	}
	if err != nil {
		if isNoReply(err) {
			c.uncertainty = cmp.Or(c.uncertainty, err)
		}
		if c.firstFailureTime.IsZero() {
			c.firstFailureTime = c.attemptStartTime
		}
		now := c.session.Client.Now()
		margin := min(now.Sub(c.firstFailureTime)/2, maxRefusalMargin)
		c.refusalReserve = min(2*now.Sub(c.attemptStartTime)+margin, maxRefusalReserve)
	}
	return err
}

// RecordError takes the retryable error of an attempt that precedes RunAttempts, whose own error may report it.
func (c *Commit) RecordError(ctx context.Context, err error) {
	c.retrier.recordError(ctx, err, !isNoReply(err))
}

// checkReply returns nil if Reply is valid, and is the transaction's outcome in the session's store.
func (c *Commit) checkReply(connection *Connection) error {
	reply := &c.Reply
	isValid := reply.Result != kv.CodeConditionFailed || int(reply.FailedCondition) < len(c.Body.Txn.Conditions)
	if reply.Result == kv.CodeOK && !c.ignoresResults {
		c.results, isValid = reply.Results.Unpack(c.Body.Txn.Operations, reply.Version)
	}
	if !isValid {
		return connection.rejectReply(fmt.Errorf("%w: commit reply does not match the transaction", wire.ErrMalformed))
	}
	raiseTo(&connection.headVersion, reply.Version)
	connection.RecordLogIndex(reply.LogIndex, c.attemptStartTime)
	if reply.Result == kv.CodeOutcomeUnknown && !c.IsUncertain() {
		c.bodyStore = 0 // the horizon rule of wire.CommitReply
		return errOldIndex
	}
	err := c.session.bindConnection(connection)
	if err != nil {
		c.uncertainty = cmp.Or(c.uncertainty, err) // ErrWrongStore would say that nothing was applied.
	} else if reply.Result == kv.CodeOverloaded {
		c.bodyStore, c.uncertainty = 0, nil // The refusal is recorded for all attempts, so only a new ID can succeed.
		err = &kv.Error{Code: reply.Result, Message: reply.Message}
	}
	return err
}

// BuildResult returns the call's result, given the error of its last attempt.
func (c *Commit) BuildResult(ctx context.Context, lastErr error) (CommitResult, error) {
	if lastErr == nil {
		return c.convertReply()
	}
	if !c.IsUncertain() {
		return CommitResult{}, c.explainRefusal(lastErr)
	}
	return CommitResult{}, NewOutcomeUnknownError(ctx, "the commit was applied once or not at all: %v; last error: %v", c.uncertainty, lastErr)
}

// NewOutcomeUnknownError returns an error that also matches that of ctx. It wraps none of arguments, which may be retryable errors.
func NewOutcomeUnknownError(ctx context.Context, format string, arguments ...any) error {
	err := kv.Errorf(kv.CodeOutcomeUnknown, format, arguments...)
	if ctx.Err() != nil {
		return &contextError{error: err, cause: ctx.Err()}
	}
	return err
}

func (c *Commit) convertReply() (CommitResult, error) {
	reply := &c.Reply
	token := c.session.raiseToken(reply.Version, reply.Result == kv.CodeOK)
	switch reply.Result {
	case kv.CodeOK:
		return CommitResult{Token: token, Sums: kv.AppendSums(reply.Results[:0], c.results), Results: c.results}, nil
	case kv.CodeConditionFailed:
		index := int(reply.FailedCondition)
		return CommitResult{}, &ConditionError{Index: index, Condition: c.Body.Txn.Conditions[index], Token: token}
	default:
		return CommitResult{}, c.explainRefusal(&kv.Error{Code: reply.Result, Message: reply.Message})
	}
}

// explainRefusal replaces the error by which feature level 6, or a broker of release 0.8.0, refuses
// a kind that it does not know. That text is fixed, and blames the transaction.
func (c *Commit) explainRefusal(err error) error {
	refusal, _ := errors.AsType[*kv.Error](err)
	if refusal == nil || refusal.Code != kv.CodeInvalidArgument {
		return err
	}
	if expected, _ := errors.AsType[*kv.Error](c.Body.Txn.ValidateUpTo(kv.KindsAtLevel6)); expected == nil || *expected != *refusal {
		return err
	}
	return fmt.Errorf("%w: %w: a conditional or sequential put, a move, a copy, a range deletion, an allgather or a prefix condition needs feature level 7 and a broker of release 0.9.0 or later: finish the upgrade",
		kv.ErrInvalidArgument, errors.ErrUnsupported)
}
