package client

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

// lockBroker serves one contender, whose key follows a holder's.
type lockBroker struct {
	// answerCommit returns the reply to an operation, or nil for success.
	answerCommit func(operation kv.Operation) wire.Message
	value        atomic.Pointer[[]byte]
	deletedKey   atomic.Pointer[string]
	onWatch      func()
}

const contenderVersion = 9

var contenderKey = FormatSequentialKey("lock/", contenderVersion)

func (b *lockBroker) answerRequest(request wire.Message) wire.Message {
	switch request := request.(type) {
	case *wire.Renew:
		return &wire.RenewReply{TTLs: []time.Duration{time.Hour}}
	case *wire.Commit:
		var body wire.CommitBody
		if err := new(wire.Codec).Parse(request.Body, &body); err != nil {
			panic(err)
		}
		operation := body.Txn.Operations[0]
		if operation.Kind == kv.OperationPutSequential {
			b.value.Store(&operation.Value)
		}
		if reply := b.answerCommit(operation); reply != nil {
			return reply
		}
		if operation.Kind == kv.OperationDelete {
			b.deletedKey.Store(&operation.Key)
		}
		return &wire.CommitReply{Version: contenderVersion}
	case *wire.List:
		own := wire.ListEntry{Key: []byte(contenderKey), Item: newInlineItem(string(*b.value.Load()))}
		holder := wire.ListEntry{Key: []byte(FormatSequentialKey("lock/", 1)), Item: newInlineItem("other")}
		if request.IsReverse {
			own.Item.Data, holder.Item.Data = nil, nil
			return &wire.ListReply{Version: contenderVersion, Entries: []wire.ListEntry{own, holder}}
		}
		return &wire.ListReply{Version: contenderVersion, Entries: []wire.ListEntry{holder, own}}
	case *wire.Read, *wire.Watch:
		b.onWatch()
	}
	return nil
}

func (b *lockBroker) openSession(t *testing.T) (*Session, *Lease) {
	session := dialSession(t, startBroker(t, b.answerRequest))
	expectError(t, session.Observe(newToken(5)), nil)
	lease, err := session.ResumeLease(newContext(t, testTimeout), 5)
	expectError(t, err, nil)
	return session, lease
}

func (b *lockBroker) expectDeletion(t *testing.T) {
	t.Helper()
	if key := b.deletedKey.Load(); key == nil || *key != contenderKey {
		t.Errorf("the deleted key is %v, expected %q", key, contenderKey)
	}
}

func TestCloseWaitsForRemovalOfContender(t *testing.T) {
	t.Parallel()
	for name, outcome := range map[string]wire.Message{
		"canceled wait":                nil,
		"canceled commit":              &wire.CommitReply{Version: contenderVersion},
		"commit without deduplication": &wire.CommitReply{Result: kv.CodeOutcomeUnknown},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithCancel(t.Context())
			var hasReturned atomic.Bool
			broker := &lockBroker{onWatch: cancel, answerCommit: func(operation kv.Operation) wire.Message {
				switch isPut := operation.Kind == kv.OperationPutSequential; {
				case isPut && (outcome == nil || hasReturned.Load()):
					return outcome
				case hasReturned.Load():
					return nil
				}
				cancel()
				return newRefusal(kv.CodeOutcomeUnknown)
			}}
			session, lease := broker.openSession(t)
			_, err := session.Lock(ctx, "lock", lease)
			expectError(t, err, ErrNotFresh)
			expectError(t, lease.Err(), nil)
			hasReturned.Store(true)
			expectError(t, session.client.Close(), nil)
			broker.expectDeletion(t)
		})
	}
}

func TestClientOfLeaseRemovesContenderOfClosedClient(t *testing.T) {
	t.Parallel()
	for name, unansweredKind := range map[string]kv.OperationKind{"put": kv.OperationPutSequential, "deletion": kv.OperationDelete} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithCancel(t.Context())
			failing := &lockBroker{onWatch: cancel, answerCommit: func(operation kv.Operation) wire.Message {
				if operation.Kind != unansweredKind {
					return nil
				}
				cancel()
				return disconnect
			}}
			deleted, reportDeletion := context.WithCancel(newContext(t, testTimeout))
			healthy := &lockBroker{answerCommit: func(operation kv.Operation) wire.Message {
				if operation.Key == contenderKey {
					reportDeletion()
				}
				return nil
			}}
			owner, lease := healthy.openSession(t)
			session := dialSession(t, startBroker(t, failing.answerRequest))
			expectError(t, session.Observe(newToken(5)), nil)
			_, err := session.Lock(ctx, "lock", lease)
			expectError(t, err, ErrNotFresh)
			owner.client.contenders.mutex.Lock()
			expectEqual(t, "contender count of the lease's client", owner.client.contenders.count, 1)
			owner.client.contenders.mutex.Unlock()
			expectError(t, session.client.Close(), nil)
			<-deleted.Done()
			expectError(t, owner.client.Close(), nil)
			healthy.expectDeletion(t)
		})
	}
}

func TestCloseRemovesWaitingContender(t *testing.T) {
	t.Parallel()
	waiting, reportWait := context.WithCancel(t.Context())
	broker := &lockBroker{onWatch: reportWait, answerCommit: func(kv.Operation) wire.Message { return nil }}
	session, lease := broker.openSession(t)
	result := make(chan error)
	go func() {
		_, err := session.Lock(t.Context(), "lock", lease)
		result <- err
	}()
	<-waiting.Done()
	expectError(t, session.client.Close(), nil)
	broker.expectDeletion(t)
	expectError(t, <-result, ErrClosed)
}

func TestCloseOfLeaseClientRemovesWaitingContender(t *testing.T) {
	t.Parallel()
	waiting, reportWait := context.WithCancel(t.Context())
	broker := &lockBroker{onWatch: reportWait, answerCommit: func(kv.Operation) wire.Message { return nil }}
	owner, lease := broker.openSession(t)
	session := dialSession(t, startBroker(t, broker.answerRequest))
	expectError(t, session.Observe(newToken(5)), nil)
	result := make(chan error)
	go func() {
		_, err := session.Lock(t.Context(), "lock", lease)
		result <- err
	}()
	<-waiting.Done()
	expectError(t, owner.client.Close(), nil)
	broker.expectDeletion(t)
	expectError(t, <-result, ErrClosed)
}

func TestUnlockIsRepeatedAfterDenial(t *testing.T) {
	t.Parallel()
	var deletionCount atomic.Int64
	accepted, accept := context.WithCancel(newContext(t, testTimeout))
	broker := &lockBroker{answerCommit: func(kv.Operation) wire.Message {
		if deletionCount.Add(1) <= 2 {
			return newRefusal(kv.CodePermissionDenied)
		}
		accept()
		return nil
	}}
	session, lease := broker.openSession(t)
	_, err := (&Lock{session: session, key: contenderKey}).Unlock(t.Context())
	expectError(t, err, ErrPermissionDenied)
	<-accepted.Done()
	expectError(t, lease.Err(), nil)
	expectError(t, session.client.Close(), nil)
	broker.expectDeletion(t)
}
