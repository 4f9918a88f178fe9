// Package clientcore holds the rules of the Go client: retries and failover, the session token,
// reads, listings, large values, watches, commits and barriers.
//
// It has no socket, clock, random source or goroutine, and never waits on a context's channel. It blocks
// only in its Environment and its Transports, so the same code runs in package client and in the simulation.
// Reads, commits and barriers also expose their attempts as non-blocking steps, for client.Pipeline.
package clientcore

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"holloway.example/rootcast/internal/client/retry"
	"holloway.example/rootcast/internal/model/kv"
)

// Environment supplies a Client's connections, time, randomness and concurrency.
type Environment interface {
	// Connect returns an open connection to an endpoint.
	Connect(ctx context.Context, endpointIndex int) (*Connection, error)
	Now() time.Time
	// Sleep waits for delay, and reports false if ctx has ended.
	Sleep(ctx context.Context, delay time.Duration) bool
	// DrawBelow returns a random number in [0, limit).
	DrawBelow(limit uint64) uint64
	// NewGroup returns a group for the page requests of one call, and the context of its tasks.
	NewGroup(ctx context.Context) (Group, context.Context)
	// StartTask runs task in the background. Its context ends with stop or with the client.
	StartTask(task func(context.Context)) (stop func())
}

// Group runs tasks, possibly concurrently. Wait returns the first error.
type Group interface {
	Go(task func() error)
	Wait() error
}

// Client is the state that the sessions of one client share. Only PreferredIndex may change during a call.
type Client struct {
	Environment
	EndpointCount int
	// ID is the unique wire.CommitID.Client, and MaxIndexAge is wire.Commit.MaxIndexAge.
	ID                  [16]byte
	MaxIndexAge         uint64
	FirstAttemptTimeout time.Duration
	// WatchPollTimeout is about how often an idle watch repeats its request.
	WatchPollTimeout time.Duration
	// InheritedLease is the token in $ROOTCAST_LEASE, or zero.
	InheritedLease kv.Token
	// PreferredIndex is the endpoint that calls try first: the last one that a failover succeeded on.
	PreferredIndex atomic.Int32

	commitSequence atomic.Uint64
	grants         grantHistory
	pins           pinTable
}

// Attempt sends one request, whose Timeout field is timeout, on connection.
type Attempt func(connection *Connection, timeout time.Duration) error

// RunAttempts calls attempt until it succeeds, returns a final error, or ctx ends. In the last case
// the error is retryable, and also matches the context's error. extraTimeout is added to each attempt's timeout.
func (c *Client) RunAttempts(ctx context.Context, extraTimeout time.Duration, attempt Attempt) error {
	return (&retrier{client: c, extraTimeout: extraTimeout}).runAttempts(ctx, attempt)
}

// GetPipelinedTimeout returns the timeout of a pipelined read or barrier request. If it
// passes, a blocking call gets the other half of the time, in which it collects the details for its error.
func (c *Client) GetPipelinedTimeout(ctx context.Context, now time.Time) time.Duration {
	return limitTimeout(ctx, now, c.FirstAttemptTimeout) / 2
}

func (c *Client) drawDuration(shortest, longest time.Duration) time.Duration {
	return shortest + time.Duration(c.DrawBelow(uint64(longest-shortest)))
}

// RevocationError is the denial of a handshake by a broker that has welcomed the client before.
// All brokers share the grants, so it is final even if another endpoint does not answer.
type RevocationError struct{ Denial error }

func (e RevocationError) Error() string { return e.Denial.Error() }

func (e RevocationError) Unwrap() error { return e.Denial }

// errTooLittleTime is returned by an attempt that declines to start. It ends the retries.
var errTooLittleTime = errors.New("too little time left for another attempt")

// retrier runs the attempts of one call. Each retryable failure moves the call,
// and no other call, to the next endpoint: a call whose token is too new changes no shared state.
// A success there sets Client.PreferredIndex.
type retrier struct {
	client *Client
	// extraTimeout is added to each attempt's timeout, for a large request.
	extraTimeout time.Duration

	refusal error // the last retryable error from an open connection, other than silence
	failure error // the last dial failure or silence after refusal
}

func (r *retrier) runAttempts(ctx context.Context, attempt Attempt) error {
	client := r.client
	firstIndex := int(client.PreferredIndex.Load())
	schedule := retry.Schedule{AttemptTimeout: client.FirstAttemptTimeout}
	rejectionCount := 0 // consecutive endpoints whose handshake failed with a final error
	if ctx.Err() != nil {
		return r.describeFailure(ctx.Err())
	}
	for index := firstIndex; ; index = (index + 1) % client.EndpointCount {
		connection, err := client.Connect(ctx, index)
		switch {
		case err == nil:
			rejectionCount = 0
			startTime := client.Now()
			timeout := limitTimeout(ctx, startTime, schedule.AttemptTimeout+r.extraTimeout)
			if err = attempt(connection, timeout); err == nil {
				if index != firstIndex {
					client.PreferredIndex.Store(int32(index))
				}
				return nil
			}
			if errors.Is(err, errTooLittleTime) {
				return r.describeFailure(context.DeadlineExceeded)
			}
			if !kv.IsRetryable(err) {
				return err
			}
			elapsed := client.Now().Sub(startTime)
			// An attempt that the deadline shortened may time out before an earlier refusal could recur.
			if r.refusal == nil || elapsed < timeout || timeout >= schedule.AttemptTimeout || errors.Is(r.refusal, kv.ErrNotFresh) {
				r.recordError(ctx, err, !isNoReply(err))
			}
			schedule.RecordFailure(elapsed)
		case kv.IsRetryable(err):
			rejectionCount = 0
			r.recordError(ctx, err, false)
		default:
			rejectionCount++
			if _, isRevoked := errors.AsType[RevocationError](err); isRevoked || rejectionCount == client.EndpointCount {
				return err
			}
		}
		if !client.Sleep(ctx, client.drawDuration(schedule.NextRange())) {
			return r.describeFailure(ctx.Err())
		}
	}
}

func (r *retrier) recordError(ctx context.Context, err error, isRefusal bool) {
	switch {
	case isRefusal:
		r.refusal, r.failure = err, nil
	case ctx.Err() == nil || r.refusal == nil && r.failure == nil:
		// The error of an attempt that ctx interrupted does not replace an earlier error.
		r.failure = err
	}
}

func (r *retrier) describeFailure(contextErr error) error {
	switch {
	case r.refusal != nil && r.failure != nil:
		return fmt.Errorf("%w; then %s (%w)", r.refusal, r.failure.Error(), contextErr)
	case r.refusal != nil:
		return fmt.Errorf("%w (%w)", r.refusal, contextErr)
	case r.failure != nil:
		return fmt.Errorf("%w (%w)", r.failure, contextErr)
	}
	return fmt.Errorf("%w: the request was not sent (%w)", kv.ErrUnavailable, contextErr)
}

// limitTimeout shortens timeout so that the broker's own timeout error arrives before ctx ends.
func limitTimeout(ctx context.Context, now time.Time, timeout time.Duration) time.Duration {
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline {
		return timeout
	}
	return retry.LimitTimeout(timeout, deadline.Sub(now))
}
