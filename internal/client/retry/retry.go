// Package retry holds the timeouts and the backoff of a client's retries. It has no clock and no randomness.
package retry

import "time"

const (
	minBackoff = 2 * time.Millisecond
	maxBackoff = 200 * time.Millisecond

	// FirstAttemptTimeout is the timeout of a call's first attempt.
	FirstAttemptTimeout = 2 * time.Second
	maxAttemptTimeout   = 16 * time.Second
	// MaxReplyMargin bounds how long before a call's deadline a broker is asked to give up.
	MaxReplyMargin = 100 * time.Millisecond

	// MaxIndexAge is wire.Commit.MaxIndexAge. At 200 commits an entry, it is a fifth of the default deduplication window.
	MaxIndexAge = 2048

	// LockRemovalInterval follows a final refusal to delete the key of an abandoned lock.
	LockRemovalInterval = time.Second
	// MinLockDrainTimeout is how long a closing client waits for such deletions. The other keys expire with their leases.
	MinLockDrainTimeout = time.Second
	// MaxLockDrainTimeout bounds the wait of a client that has resumed a lease, which another process may renew. It waits for that TTL.
	MaxLockDrainTimeout = 30 * time.Second
)

// Backoff yields exponentially growing delays. The zero value is ready for use.
type Backoff struct {
	limit time.Duration
}

// NextRange returns the range from which the caller draws the next delay.
func (b *Backoff) NextRange() (shortest, longest time.Duration) {
	b.limit = min(max(2*b.limit, minBackoff), maxBackoff)
	return b.limit / 2, b.limit
}

// Schedule times the attempts of one call.
type Schedule struct {
	Backoff
	// AttemptTimeout is the timeout of the next attempt.
	AttemptTimeout time.Duration
}

// RecordFailure takes the duration of a failed attempt. One that used over half of its
// timeout doubles the next one's and restarts the backoff, so that a slow link makes progress.
func (s *Schedule) RecordFailure(elapsed time.Duration) {
	if elapsed > s.AttemptTimeout/2 {
		*s = Schedule{AttemptTimeout: min(2*s.AttemptTimeout, maxAttemptTimeout)}
	}
}

// LimitTimeout shortens timeout so that the broker's own timeout error arrives within remaining.
func LimitTimeout(timeout, remaining time.Duration) time.Duration {
	return max(min(timeout, remaining-min(remaining/5, MaxReplyMargin)), time.Millisecond)
}
