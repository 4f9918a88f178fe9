package faults

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/harness/checker"
	"holloway.example/rootcast/internal/model/kv"
)

const (
	// lockName is outside keyPrefix, because no client learns the version at which a contender's key expires.
	lockName         = "lock/faults"
	lockSessionCount = 3
	maxLockHoldTime  = 40 * time.Millisecond
	// One holder in lockRevokeInterval revokes its lease instead of unlocking, and one in lockAbandonInterval lets it expire.
	lockRevokeInterval, lockAbandonInterval = 10, 40
)

// lockContender is a session that repeatedly acquires lockName.
type lockContender struct {
	*Load
	id      checker.SessionID
	random  *rand.Rand
	session *client.Session
}

// runLockContender uses one lease after another, each through a random client, until the load stops.
func (l *Load) runLockContender(id checker.SessionID) {
	c := &lockContender{Load: l, id: id, random: rand.New(rand.NewPCG(l.config.Seed, uint64(id)))}
	for !l.hasStopped() {
		c.session = drawElement(c.random, l.allClients).NewSession()
		if lease := c.grantLease(); lease != nil {
			c.contendWithLease(lease)
			lease.Close()
		}
		time.Sleep(drawDuration(c.random, maxLockHoldTime))
	}
}

// recordCall records call as request. It does nothing once the load has stopped.
func (c *lockContender) recordCall(request checker.Request, call func(context.Context) (checker.Response, error)) {
	operation := c.beginCall(c.id, request, drawElement(c.random, callTimeouts))
	if operation == nil {
		return
	}
	ctx, cancel := c.newCallContext(operation)
	defer cancel()
	response, err := call(ctx)
	c.finishCall(operation, applyError(response, err))
}

// grantLease returns nil if a call failed or the load has stopped. It records the grant and the first renewal
// separately, because the lease may expire between them, which GrantLease reports as an unknown outcome.
func (c *lockContender) grantLease() (lease *client.Lease) {
	grant := c.beginCall(c.id, buildLeaseCommit(kv.Operation{Kind: kv.OperationGrantLease, TTL: kv.MinLeaseTTL}), drawElement(c.random, callTimeouts))
	if grant == nil {
		return nil
	}
	if c.executeCall(c.session, grant); grant.Error != "" {
		return nil
	}
	id := kv.LeaseID(grant.Token.Version)
	c.recordCall(checker.Request{Kind: checker.KindRenew, Lease: id}, func(ctx context.Context) (response checker.Response, err error) {
		lease, err = c.session.ResumeLease(ctx, id)
		return response, err
	})
	return lease
}

func buildLeaseCommit(operation kv.Operation) checker.Request {
	return checker.Request{Kind: checker.KindLeaseCommit, Lease: operation.Lease, Txn: kv.Txn{Operations: []kv.Operation{operation}}}
}

// contendWithLease returns when lease may have ended, a holder has revoked or abandoned it, or the load has stopped.
func (c *lockContender) contendWithLease(lease *client.Lease) {
	for lease.Err() == nil && !c.hasStopped() {
		lock := c.acquireLock(lease)
		if lock == nil {
			continue
		}
		// The checker does not see background renewals. This one bounds the time at which the lease can end.
		c.recordCall(checker.Request{Kind: checker.KindRenew, Lease: lease.ID()}, func(ctx context.Context) (checker.Response, error) {
			return checker.Response{}, closeIfExpired(lease, renewLease(ctx, c.session, lease.ID()))
		})
		time.Sleep(drawDuration(c.random, maxLockHoldTime))
		switch {
		case c.random.IntN(lockAbandonInterval) == 0:
			return
		case c.random.IntN(lockRevokeInterval) == 0:
			c.recordCall(buildLeaseCommit(kv.Operation{Kind: kv.OperationRevokeLease, Lease: lease.ID()}), adaptTokenCall(lease.Revoke))
			return
		}
		c.recordCall(checker.Request{Kind: checker.KindUnlock, Prefix: lockName, ReleasedFencingToken: lock.FencingToken()}, adaptTokenCall(lock.Unlock))
	}
}

// acquireLock returns nil if the call failed or the load has stopped.
func (c *lockContender) acquireLock(lease *client.Lease) (lock *client.Lock) {
	request := checker.Request{Kind: checker.KindLock, Prefix: lockName, Lease: lease.ID()}
	c.recordCall(request, func(ctx context.Context) (response checker.Response, err error) {
		if lock, err = c.session.Lock(ctx, lockName, lease); err == nil {
			response = checker.Response{Token: c.session.Token(), FencingToken: lock.FencingToken()}
		}
		return response, closeIfExpired(lease, err)
	})
	return lock
}

// closeIfExpired closes lease if err says that it has ended, and returns err.
func closeIfExpired(lease *client.Lease, err error) error {
	if errors.Is(err, client.ErrLeaseExpired) {
		lease.Close()
	}
	return err
}

func adaptTokenCall(call func(context.Context) (client.Token, error)) func(context.Context) (checker.Response, error) {
	return func(ctx context.Context) (checker.Response, error) {
		token, err := call(ctx)
		return checker.Response{Token: token}, err
	}
}
