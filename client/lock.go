package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"holloway.example/rootcast/internal/model/kv"
)

// Lock is a held lock. It is safe for concurrent use.
//
// Each contender has a sequential key under its lease, and the least key holds the lock.
type Lock struct {
	session     *Session
	lease       *Lease
	prefix, key string
	version     uint64
}

// Lock waits until the caller holds the lock called name, which it keeps until Unlock or the end of lease.
// Contenders get it in the order of their calls' commits, and the session then reads all that earlier holders wrote.
// The lock's keys are under name + "/". It is not reentrant.
//
// If ctx ends first, the error is retryable, and the caller leaves the queue in the background.
// If the lease ends first, the error is that of Lease.Err.
func (s *Session) Lock(ctx context.Context, name string, lease *Lease) (*Lock, error) {
	if lease == nil {
		return nil, kv.Errorf(kv.CodeInvalidArgument, "lease of lock %.128q is nil", name)
	}
	lock := &Lock{session: s, lease: lease, prefix: strings.TrimSuffix(name, "/") + "/"}
	if err := errors.Join(kv.ValidateKey(name), kv.ValidatePrefix(lock.prefix), lease.Err()); err != nil {
		return nil, err
	}
	// The commit outlasts ctx, because a key whose name the caller never learns would hold the lock for the life of the lease.
	enqueued := make(chan error, 1)
	go func() { enqueued <- lock.enqueue() }()
	waiting, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(lease.lifetime, cancel)()
	select {
	case err := <-enqueued:
		if err != nil {
			return nil, lock.explainFailure(ctx, err)
		}
	case <-waiting.Done():
		go func() {
			if <-enqueued == nil {
				lock.dequeue()
			}
		}()
		return nil, lock.explainFailure(ctx, waiting.Err())
	}
	if err := cmp.Or(s.core.WaitForLockTurn(waiting, lock.prefix, lock.key), lease.Err()); err != nil {
		go lock.dequeue()
		return nil, lock.explainFailure(ctx, err)
	}
	return lock, nil
}

// enqueue ends the lease if the lock may have a key that nobody can delete.
func (l *Lock) enqueue() error {
	put := PutSequentialOperation(l.prefix, nil)
	put.Lease = l.lease.id
	result, err := l.session.Commit(l.session.client.lifetime, Txn{Operations: []Operation{put}})
	if err == nil {
		l.key, l.version = result.Results[0].Key, result.Token.Version
	} else if errors.Is(err, ErrOutcomeUnknown) {
		l.abandonLease(err)
	}
	return err
}

// dequeue deletes the key, or ends the lease if it cannot.
func (l *Lock) dequeue() {
	if _, err := l.session.Delete(l.session.client.lifetime, l.key); err != nil {
		l.abandonLease(err)
	}
}

func (l *Lock) abandonLease(cause error) {
	l.lease.end(fmt.Errorf("%w: lease %d is no longer renewed, so that its key under lock %.128q expires: %s",
		ErrLeaseUnconfirmed, l.lease.id, l.prefix, cause.Error()))
}

func (l *Lock) explainFailure(ctx context.Context, err error) error {
	if leaseErr := l.lease.Err(); leaseErr != nil {
		return leaseErr
	}
	if ctx.Err() != nil {
		return fmt.Errorf("%w: lock %.128q was not acquired: %w", ErrNotFresh, l.prefix, ctx.Err())
	}
	return err
}

// Key returns the key that exists while the lock is held.
func (l *Lock) Key() string { return l.key }

// FencingToken returns a number that is higher for each later holder. Other systems can use it to refuse an earlier holder's writes.
func (l *Lock) FencingToken() uint64 { return l.version }

// IfHeld returns a condition that holds only while the lock does. A paused
// process can lose its lease between checking it and writing, so guard each write with it.
func (l *Lock) IfHeld() Condition { return IfVersion(l.key, l.version) }

// Unlock releases the lock, and returns the token of that commit. It succeeds for a lock that is no longer held.
// After an error the release continues in the background.
func (l *Lock) Unlock(ctx context.Context) (Token, error) {
	token, err := l.session.Delete(ctx, l.key)
	if err != nil {
		go l.dequeue()
	}
	return token, err
}

// Lock starts session.Lock, and passes its result to done. The call takes a goroutine while it waits.
func (p *Pipeline) Lock(ctx context.Context, session *Session, name string, lease *Lease, done func(*Lock, error)) {
	startBackgroundCall(p, done, func() (*Lock, error) { return session.Lock(ctx, name, lease) })
}

// Unlock starts lock.Unlock, and passes its result to done.
func (p *Pipeline) Unlock(ctx context.Context, lock *Lock, done func(Token, error)) {
	startBackgroundCall(p, done, func() (Token, error) { return lock.Unlock(ctx) })
}
