package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"holloway.example/rootcast/internal/client/clientcore"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/platform/bootclock"
)

// LeaseID names a lease. It is the version of the grant, and no fencing token: a later leader can hold an earlier lease.
// Use the version of the commit that created the leader's key for that.
// A later store can repeat an ID if a clock was wrong, so a session must Observe a token of the lease's store before it uses an ID from another client.
type LeaseID = kv.LeaseID

// Limits on leases and expiring keys.
const (
	MinLeaseTTL  = kv.MinLeaseTTL
	MaxTTL       = kv.MaxTTL
	MaxLeaseKeys = kv.MaxLeaseKeys
)

// renewalsPerTTL leaves two thirds of the TTL for the retries of a renewal.
const renewalsPerTTL = 3

var (
	// ErrLeaseExpired means that a lease expired or was revoked. A write that named it was not applied.
	ErrLeaseExpired = kv.ErrLeaseExpired
	// ErrLeaseUnconfirmed means that no renewal succeeded for a whole TTL, so the lease may have expired.
	ErrLeaseUnconfirmed = errors.New("lease may have expired")
)

// PutWithLeaseOperation sets key to value until the lease ends. If it has ended, the commit fails
// with ErrLeaseExpired. A later put or deletion detaches the key; an add or append does not.
func PutWithLeaseOperation(key string, value []byte, lease LeaseID) Operation {
	operation := PutOperation(key, value)
	operation.Lease = lease
	if lease == 0 {
		operation.TTL = kv.UnsetLifetime
	}
	return operation
}

// PutWithTTLOperation sets key to value, and has the store delete it no sooner than ttl
// after the commit. A later put or deletion cancels that; an add or append does not.
func PutWithTTLOperation(key string, value []byte, ttl time.Duration) Operation {
	operation := PutOperation(key, value)
	operation.TTL = ttl
	if ttl == 0 {
		operation.TTL = kv.UnsetLifetime
	}
	return operation
}

// Lease renews a lease in the background until it ends. It is safe for concurrent use.
type Lease struct {
	session *Session
	id      LeaseID
	ttl     time.Duration
	// deadline is the bootclock.Time one TTL after the last successful renewal was sent. The store expires the lease no sooner.
	deadline atomic.Int64
	lifetime context.Context
	end      context.CancelCauseFunc
	// slot is that of the next renewal. The mutex of the client's renewalSchedule guards it.
	slot renewalSlot
}

// GrantLease creates a lease that ends when it was not renewed for ttl, and starts to renew it.
// ctx bounds only the grant. The caller must Revoke or Close the lease.
func (s *Session) GrantLease(ctx context.Context, ttl time.Duration) (*Lease, error) {
	sentAt := bootclock.Now()
	token, err := s.commitOperations(ctx, Operation{Kind: kv.OperationGrantLease, TTL: ttl})
	if err != nil {
		return nil, err
	}
	id := LeaseID(token.Version)
	s.core.RecordLease(id)
	if bootclock.Now() <= sentAt.Add(ttl/renewalsPerTTL) {
		return s.startLease(id, ttl, sentAt), nil
	}
	lease, err := s.ResumeLease(ctx, id)
	if IsRetryable(err) && bootclock.Now() < sentAt.Add(ttl) {
		return s.startLease(id, ttl, sentAt), nil // which renews at once
	}
	if err != nil {
		// Any other error would mean that the grant was not applied.
		return nil, clientcore.NewOutcomeUnknownError(ctx, "lease %d was granted, and its first renewal failed: %v", id, err)
	}
	return lease, nil
}

// ResumeLease renews an existing lease, and continues to renew it like GrantLease. It
// fails with ErrLeaseExpired if the lease has ended. Use it after ErrLeaseUnconfirmed,
// or in another process, whose session must first Observe a token of the lease's store.
// The session's later reads are at least as new as this renewal.
func (s *Session) ResumeLease(ctx context.Context, id LeaseID) (*Lease, error) {
	origin := bootclock.ReadOrigin()
	renewal, err := s.core.ResumeLease(ctx, id)
	if err != nil {
		return nil, err
	}
	s.client.contenders.recordResumedLease(renewal.TTL)
	return s.startLease(id, renewal.TTL, origin.Convert(renewal.SentAt)), nil
}

// RevokeLease ends a lease and deletes its keys in one commit. Revoking a lease that has ended succeeds.
// Each Lease of this client with that ID then reports ErrLeaseExpired. Another client learns it at its next renewal.
func (s *Session) RevokeLease(ctx context.Context, id LeaseID) (Token, error) {
	token, err := s.commitOperations(ctx, Operation{Kind: kv.OperationRevokeLease, Lease: id})
	if err == nil {
		for _, lease := range s.client.renewals.findLeases(id) {
			if lease.session.Token().Store == token.Store {
				lease.end(kv.Errorf(kv.CodeLeaseExpired, "lease %d was revoked at version %d", id, token.Version))
			}
		}
	}
	return token, err
}

func (s *Session) startLease(id LeaseID, ttl time.Duration, sentAt bootclock.Time) *Lease {
	lease := &Lease{session: s, id: id, ttl: ttl}
	lease.lifetime, lease.end = context.WithCancelCause(s.client.lifetime)
	s.client.renewals.indexLease(lease)
	lease.scheduleRenewal(sentAt)
	context.AfterFunc(lease.lifetime, func() { s.client.renewals.removeLease(lease) })
	return lease
}

// scheduleRenewal follows a grant or renewal that was sent at sentAt.
func (l *Lease) scheduleRenewal(sentAt bootclock.Time) {
	l.deadline.Store(int64(sentAt.Add(l.ttl)))
	// The jitter spreads the renewals of leases that were granted together.
	interval := l.ttl / renewalsPerTTL
	l.session.client.renewals.addLease(l, sentAt.Add(interval-rand.N(interval/16)))
}

func (l *Lease) getDeadline() bootclock.Time { return bootclock.Time(l.deadline.Load()) }

// renewOnce retries until a renewal succeeds or the lease may have expired.
func (l *Lease) renewOnce() {
	ctx, cancel := bootclock.WithDeadline(l.lifetime, l.getDeadline())
	defer cancel()
	origin := bootclock.ReadOrigin()
	renewal, err := l.session.core.RenewLease(ctx, l.id)
	switch {
	case err == nil:
		l.scheduleRenewal(origin.Convert(renewal.SentAt))
	case IsRetryable(err):
		l.end(fmt.Errorf("%w; last error: %s", l.describeUnconfirmed(), err.Error()))
	default:
		l.end(err)
	}
}

func (l *Lease) describeUnconfirmed() error {
	return fmt.Errorf("%w: lease %d was not renewed within its TTL of %s", ErrLeaseUnconfirmed, l.id, l.ttl)
}

// ID returns the lease's ID, for PutWithLeaseOperation.
func (l *Lease) ID() LeaseID { return l.id }

// TTL returns how long the lease lasts without a renewal.
func (l *Lease) TTL() time.Duration { return l.ttl }

// Done returns a channel that is closed when renewal has stopped: the lease has ended, or may have. Err says why.
func (l *Lease) Done() <-chan struct{} { return l.lifetime.Done() }

// Err returns nil while the lease cannot have expired. It reads the clock, so it is right even
// just after the process was paused or its machine suspended. Afterwards it matches ErrLeaseExpired, ErrLeaseUnconfirmed,
// ErrWrongStore, or ErrClosed if the lease or its client was closed.
func (l *Lease) Err() error {
	if l.lifetime.Err() == nil && bootclock.Until(l.getDeadline()) <= 0 {
		l.end(l.describeUnconfirmed())
	}
	err := context.Cause(l.lifetime)
	if errors.Is(err, context.Canceled) {
		return ErrClosed
	}
	return err
}

// Close stops renewing the lease, which then expires unless another process renews it.
func (l *Lease) Close() { l.end(nil) }

// Revoke stops renewing the lease, and ends it like Session.RevokeLease.
func (l *Lease) Revoke(ctx context.Context) (Token, error) {
	l.Close()
	return l.session.RevokeLease(ctx, l.id)
}
