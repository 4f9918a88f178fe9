package retry

import (
	"errors"
	"fmt"

	"holloway.example/rootcast/internal/kv"
)

// ErrOldIndex means that no attempt is in the log, and that the connection now has a recent log index.
var ErrOldIndex = fmt.Errorf("%w: the commit's log index is too old for deduplication", kv.ErrUnavailable)

// Commit holds the rules by which the attempts of one transaction apply it at most once. The zero value precedes the first.
//
// Once an attempt may be in the log, the body never changes, it is sent to no other store,
// and only a CommitReply, which is the recorded outcome of all attempts, is conclusive.
type Commit struct {
	// bodyStore is the store whose log index is in the body, or 0 if the next attempt needs a new body.
	bodyStore kv.StoreID
	// uncertainty is the error of the first attempt that may be in the log, or nil if none is.
	uncertainty error
}

// IsUncertain reports whether an attempt may be in the log.
func (c *Commit) IsUncertain() bool { return c.uncertainty != nil }

// StartAttempt precedes each attempt, which goes to store. It reports whether the caller
// must encode a body with a new commit ID and the connection's log index.
func (c *Commit) StartAttempt(store kv.StoreID) (needsBody bool, err error) {
	if c.IsUncertain() && store != c.bodyStore {
		return false, kv.Errorf(kv.CodeWrongStore, "the commit was sent to store %s, and the broker now serves store %s", c.bodyStore, store)
	}
	needsBody, c.bodyStore = store != c.bodyStore, store
	return needsBody, nil
}

// SelectMaxIndexAge returns the attempt's wire.Commit.MaxIndexAge: limit, unless the body must not change.
func (c *Commit) SelectMaxIndexAge(limit uint64) uint64 {
	if c.IsUncertain() {
		return 0
	}
	return limit
}

// RecordUncertainty takes the error of an attempt that may be in the log.
func (c *Commit) RecordUncertainty(err error) {
	if !c.IsUncertain() {
		c.uncertainty = err
	}
}

// CheckResult applies the horizon rule of wire.CommitReply. It returns nil if result is the transaction's outcome.
func (c *Commit) CheckResult(result kv.Code) error {
	if result == kv.CodeOutcomeUnknown && !c.IsUncertain() {
		c.bodyStore = 0
		return ErrOldIndex
	}
	return nil
}

// DescribeFailure returns the caller's error, given that of the last attempt.
func (c *Commit) DescribeFailure(lastErr error) error {
	if !c.IsUncertain() {
		return lastErr
	}
	// lastErr is not wrapped: it may match a retryable error.
	return kv.Errorf(kv.CodeOutcomeUnknown, "the commit was applied once or not at all: %v; last error: %v", c.uncertainty, lastErr)
}

// RepeatAfterOldIndex calls attempt, and once more without a backoff if it returns ErrOldIndex.
func RepeatAfterOldIndex(attempt func() error) error {
	if err := attempt(); !errors.Is(err, ErrOldIndex) {
		return err
	}
	return attempt()
}
