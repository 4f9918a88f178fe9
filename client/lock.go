package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"time"

	"holloway.example/rootcast/internal/client/clientcore"
	"holloway.example/rootcast/internal/client/retry"
	"holloway.example/rootcast/internal/model/kv"
)

// removalWaitTimeout is how long a failed Lock waits for the removal of its key, in case the program exits without Client.Close.
const removalWaitTimeout = 200 * time.Millisecond

// Lock is a held lock. It is safe for concurrent use.
//
// Each contender has a sequential key under its lease, and the least key holds the lock.
type Lock struct {
	session     *Session
	prefix, key string
	version     uint64
	// leaseClient renews the key's lease. It is nil if that is the session's client.
	leaseClient *Client
}

// Lock waits until the caller holds the lock called name, which it keeps until Unlock or the end of lease.
// Contenders get it in the order of their calls' commits, and the session then reads all that earlier holders wrote.
// The lock's keys are under name + "/". It is not reentrant.
//
// If ctx ends first, the error is retryable. If the lease ends first, the error is that of Lease.Err.
// After any error the client removes the caller's key, in the background if that takes more than 200 ms.
func (s *Session) Lock(ctx context.Context, name string, lease *Lease) (*Lock, error) {
	if lease == nil {
		return nil, kv.Errorf(kv.CodeInvalidArgument, "lease of lock %.128q is nil", name)
	}
	lock := &Lock{session: s, prefix: strings.TrimSuffix(name, "/") + "/"}
	if err := errors.Join(kv.ValidateKey(name), kv.ValidatePrefix(lock.prefix), lease.Err()); err != nil {
		return nil, err
	}
	put := PutSequentialOperation(lock.prefix, []byte(kv.LockMarker + rand.Text())[:kv.LockValueBytes])
	put.Lease = lease.id
	commit, err := s.core.NewCommit(Txn{Operations: []Operation{put}})
	if err != nil {
		return nil, err
	}
	contenders := &s.client.contenders
	if !contenders.addContender() {
		return nil, ErrClosed
	}
	waiting, cancel := context.WithCancel(ctx)
	defer cancel()
	if lease.session.client != s.client {
		lock.leaseClient = lease.session.client
		defer context.AfterFunc(lock.leaseClient.contenders.closing, cancel)()
	}
	successor := lock.reserveSuccessor()
	defer context.AfterFunc(lease.lifetime, cancel)()
	defer context.AfterFunc(contenders.closing, cancel)()
	if err = lock.enqueue(waiting, commit); err == nil {
		err = cmp.Or(s.core.WaitForLockTurn(waiting, lock.prefix, lock.key), lease.Err())
	}
	if err == nil || lock.key == "" && !errors.Is(err, ErrOutcomeUnknown) {
		commit.Release()
		contenders.removeContender()
		releaseSuccessor(successor)
	} else {
		select {
		case <-lock.startRemoval(commit, successor):
		case <-time.After(removalWaitTimeout):
		}
	}
	if err != nil {
		return nil, lock.explainFailure(ctx, lease, err)
	}
	return lock, nil
}

// enqueue can be repeated after ErrOutcomeUnknown, since commit applies at most once.
func (l *Lock) enqueue(ctx context.Context, commit *clientcore.Commit) error {
	result, err := l.session.client.runCommit(ctx, commit)
	if err == nil {
		l.key, l.version = result.Results[0].Key, result.Token.Version
	}
	return err
}

// reserveSuccessor counts the key in leaseClient too, whose Close may follow that of the session's client at once.
// It returns leaseClient, or nil if that is absent or closing. releaseSuccessor, startRemoval or transferRemoval must follow.
func (l *Lock) reserveSuccessor() *Client {
	if l.leaseClient == nil || !l.leaseClient.contenders.addContender() {
		return nil
	}
	return l.leaseClient
}

func releaseSuccessor(successor *Client) {
	if successor != nil {
		successor.contenders.removeContender()
	}
}

// startRemoval takes over the counts of both clients, and deletes the key that commit may have put. commit may be nil if key is set.
// Only the end of both clients or of the store stops it: the lease may be resumed, or renewed by another process.
func (l *Lock) startRemoval(commit *clientcore.Commit, successor *Client) (done <-chan struct{}) {
	client, finished := l.session.client, make(chan struct{})
	go func() {
		defer close(finished)
		defer client.contenders.removeContender()
		for {
			// A user whose grant returns in time still has the key.
			err := l.removeKey(client.lifetime, commit)
			if err == nil || errors.Is(err, ErrWrongStore) {
				releaseSuccessor(successor)
				return
			}
			if !client.core.Sleep(client.contenders.closing, retry.LockRemovalInterval) {
				l.transferRemoval(commit, successor)
				return
			}
		}
	}()
	return finished
}

// transferRemoval continues a removal in successor, which would otherwise keep the key alive.
func (l *Lock) transferRemoval(commit *clientcore.Commit, successor *Client) {
	if successor == nil {
		return
	}
	transferred := &Lock{session: successor.NewSession(), prefix: l.prefix, key: l.key}
	_ = transferred.session.core.Restore(SessionState{Token: l.session.Token()}, nil) // The lease has given the session a store.
	if commit != nil {
		commit.SetSession(&transferred.session.core)
	}
	transferred.startRemoval(commit, nil)
}

func (l *Lock) removeKey(ctx context.Context, commit *clientcore.Commit) error {
	if l.key == "" && errors.Is(l.enqueue(ctx, commit), ErrOutcomeUnknown) {
		// The store has evicted the commit's record, and so applies no further attempt.
		for entry, err := range l.session.List(ctx, l.prefix, Latest(), OneLevel()) {
			if err != nil {
				return err
			}
			if bytes.Equal(entry.Value, commit.Body.Txn.Operations[0].Value) {
				l.key = entry.Key
			}
		}
	}
	if l.key == "" {
		return nil
	}
	_, err := l.session.Delete(ctx, l.key)
	return err
}

func (l *Lock) explainFailure(ctx context.Context, lease *Lease, err error) error {
	switch leaseErr := lease.Err(); {
	case leaseErr != nil:
		return leaseErr
	case l.session.client.contenders.closing.Err() != nil, lease.session.client.contenders.closing.Err() != nil:
		return ErrClosed
	case ctx.Err() != nil:
		return fmt.Errorf("%w: lock %.128q was not acquired: %w", ErrNotFresh, l.prefix, ctx.Err())
	case errors.Is(err, ErrOutcomeUnknown):
		return fmt.Errorf("%w: lock %.128q was not acquired: %s", ErrUnavailable, l.prefix, err.Error())
	default:
		return err
	}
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
	contenders, successor := &l.session.client.contenders, l.reserveSuccessor()
	if !contenders.addContender() {
		l.transferRemoval(nil, successor)
		return Token{}, ErrClosed
	}
	token, err := l.session.Delete(ctx, l.key)
	if err == nil {
		contenders.removeContender()
		releaseSuccessor(successor)
	} else {
		l.startRemoval(nil, successor)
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
