package simulation

import (
	"context"
	"errors"
	"io"
	"time"

	"holloway.example/rootcast/internal/client/clientcore"
	"holloway.example/rootcast/internal/client/retry"
	"holloway.example/rootcast/internal/harness/checker"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

const (
	lockContenderCount = 4
	maxLockHoldTime    = 300 * time.Millisecond
	// After one call in resumeRatio a follower resumes from its cursor, and after another it changes brokers.
	resumeRatio = 6
)

// RunWithLocksAndFollowers is Run, with further clients that contend for a lock, follow a value or a sequence, and move keys onto leases.
func RunWithLocksAndFollowers(seed uint64, logOutput io.Writer) Result {
	return runSchedule(seed, logOutput, variant{hasLocksAndFollowers: true})
}

func (l *load) startLocksAndFollowers() {
	for range lockContenderCount {
		l.addClient(l.runLockContender)
	}
	for _, newCursor := range []func() *checker.Cursor{l.workload.NewQueueCursor, l.workload.NewLogCursor} {
		l.addClient(func(c *client) {
			for !l.isStopped && !c.isClosed {
				l.runFollower(l.newSession(c), newCursor())
			}
		})
	}
	l.addClient(func(c *client) { l.runLeases(c, true) })
}

// runLockContender renews its lease only while it holds the lock. So a failed call needs no cleanup in the
// background, for which the client has no coroutine, and contenders often expire in the middle of the queue.
func (l *load) runLockContender(c *client) {
	script, current := checker.LockScript{Random: l.newRandom()}, l.newSession(c)
	for !l.isStopped && !c.isClosed {
		if l.drawChance(8) {
			c.preferBroker(l.random.IntN(len(l.brokers)))
		}
		operation := l.runCall(current, script.Next())
		if script.Learn(operation); script.IsHolding() || operation.Error != "" {
			c.sleepBetweenCalls(l.world.DrawDuration(0, maxLockHoldTime))
		}
	}
}

// acquireLock is client.Session.Lock without its goroutines.
func (s *session) acquireLock(ctx context.Context, request *checker.Request) (checker.Response, error) {
	prefix := request.Prefix + "/"
	put, err := s.commitTxn(ctx, kv.Txn{Operations: []kv.Operation{{Kind: kv.OperationPutSequential, Key: prefix, Lease: request.Lease}}})
	if errors.Is(err, kv.ErrOutcomeUnknown) {
		err = kv.Errorf(kv.CodeNotFresh, "the lock was not acquired: %v", err)
	}
	if err == nil {
		s.lockKey = put.Results[0].Key
		err = s.WaitForLockTurn(ctx, prefix, s.lockKey)
	}
	return checker.Response{Token: s.Token(), FencingToken: put.Token.Version}, err
}

func (s *session) releaseLock(ctx context.Context) (checker.Response, error) {
	result, err := s.commitTxn(ctx, kv.Txn{Operations: []kv.Operation{{Kind: kv.OperationDelete, Key: s.lockKey}}})
	return checker.Response{Token: result.Token}, err
}

// runFollower returns when the load stops, or the followed value is deleted or replaced. Its last operation never returns.
func (l *load) runFollower(current *session, cursor *checker.Cursor) {
	c, readEntries := current.client, current.openFollower(cursor)
	c.core.FirstAttemptTimeout = retry.FirstAttemptTimeout
	operation := l.recorder.Begin(current.id, cursor.BuildRequest(), 0)
	for !l.isStopped && !c.isClosed {
		c.deadline, c.maxPageEntries = l.world.Now()+choose(l.random, 100*time.Millisecond, 4*time.Second), choose[uint32](l.random, 0, 1, 2)
		entries, err := readEntries(callContext{context.Background(), c})
		if errors.Is(err, kv.ErrNotFound) || errors.Is(err, clientcore.ErrValueReplaced) {
			l.countEvent("followed value ended", true)
			return
		} else if err != nil && !kv.IsRetryable(err) {
			l.addFailure("the follower of %q ended: %v", cursor.Target.Key, err)
		}
		for _, entry := range entries {
			l.recorder.Finish(operation, cursor.ApplyEntry(entry))
			l.countEvent("followed key", cursor.Target.IsPrefix)
			l.countEvent("followed suffix", !cursor.Target.IsPrefix)
			operation = l.recorder.Begin(current.id, cursor.BuildRequest(), 0)
		}
		c.sleepBetweenCalls(choose(l.random, time.Millisecond, 10*time.Millisecond, 100*time.Millisecond, time.Second))
		// A new follower takes the value's first bytes on trust, which the workload's deletions would make wrong.
		if cursor.Target.IsPrefix && l.drawChance(resumeRatio) {
			readEntries = current.openFollower(cursor)
		}
		if l.drawChance(resumeRatio) {
			c.preferBroker(l.random.IntN(len(l.brokers)))
		}
	}
}

// openFollower returns a function that reads the entries after cursor. It returns none if a poll times out.
func (s *session) openFollower(cursor *checker.Cursor) func(context.Context) ([]kv.Entry, error) {
	required := clientcore.Requirement{Freshness: wire.Freshness{Version: cursor.Snapshot.Version}, Token: cursor.Snapshot}
	if cursor.Target.IsPrefix {
		return s.NewSequenceFollower(cursor.Target.Key, cursor.LastKey, required).ReadEntries
	}
	follower := s.NewFollower(cursor.Target.Key, len(cursor.Value), required)
	return func(ctx context.Context) ([]kv.Entry, error) {
		entry, hasContent, err := follower.ReadSuffix(ctx)
		if err != nil || !hasContent {
			return nil, err
		}
		return []kv.Entry{entry}, nil
	}
}
