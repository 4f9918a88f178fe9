package faults

import (
	"context"
	"math/rand/v2"
	"time"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/harness/checker"
)

const (
	lockSessionCount = 3
	maxLockHoldTime  = 40 * time.Millisecond
)

// runLockScript runs script until the load stops. A call of Lock may exceed its timeout by lockMargin.
func (l *Load) runLockScript(id checker.SessionID, script checker.LockScript, lockMargin time.Duration, executeCall func(*checker.Operation)) {
	for {
		request, timeout := script.Next(), drawElement(script.Random, callTimeouts)
		if request.Kind == checker.KindLock {
			timeout += lockMargin
		}
		operation := l.beginCall(id, request, timeout)
		if operation == nil {
			return
		}
		executeCall(operation)
		if script.Learn(operation); script.IsHolding() || operation.Kind == checker.KindLeaseCommit || operation.Error != "" {
			time.Sleep(drawDuration(script.Random, maxLockHoldTime))
		}
	}
}

// lockContender makes the calls of a checker.LockScript through the Go client.
type lockContender struct {
	session *client.Session
	// lease is nil until the first KindLock after a grant has resumed it.
	lease *client.Lease
	lock  *client.Lock
}

// runLockContender uses each lease through a random client.
func (l *Load) runLockContender(id checker.SessionID) {
	random := rand.New(rand.NewPCG(l.config.Seed, uint64(id)))
	var contender lockContender
	defer contender.closeLease()
	l.runLockScript(id, checker.LockScript{Random: random, RetriesUnlock: true}, 0, func(operation *checker.Operation) {
		if operation.Kind == checker.KindLeaseCommit {
			contender.closeLease()
			if isGrant := operation.Lease == 0; isGrant {
				contender.session = drawElement(random, l.allClients).NewSession()
			}
		}
		ctx, cancel := l.newCallContext(operation)
		defer cancel()
		l.finishCall(operation, applyError(contender.executeRequest(ctx, operation.Request)))
	})
}

func (c *lockContender) closeLease() {
	if c.lease != nil {
		c.lease.Close()
		c.lease = nil
	}
}

func (c *lockContender) executeRequest(ctx context.Context, request checker.Request) (response checker.Response, err error) {
	switch request.Kind {
	case checker.KindLock:
		if c.lease == nil {
			if c.lease, err = c.session.ResumeLease(ctx, request.Lease); err != nil {
				return response, err
			}
		}
		if c.lock, err = c.session.Lock(ctx, request.Prefix, c.lease); err == nil {
			response = checker.Response{Token: c.session.Token(), FencingToken: c.lock.FencingToken()}
		}
	case checker.KindUnlock:
		response.Token, err = c.lock.Unlock(ctx)
	default:
		response = executeRequest(ctx, c.session, request)
	}
	return response, err
}
