package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"holloway.example/rootcast/internal/client/retry"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

func decodeCommitBodies(t *testing.T, broker *fakeBroker) (bodies []wire.CommitBody) {
	t.Helper()
	for _, request := range getRequests[*wire.Commit](broker) {
		var body wire.CommitBody
		expectError(t, new(wire.Codec).Parse(request.Body, &body), nil)
		bodies = append(bodies, body)
	}
	return bodies
}

func TestCommitOutcome(t *testing.T) {
	t.Parallel()
	checkCommitOutcomes(t, "Commit", (*Session).Commit)
	checkCommitOutcomes(t, "StreamCommit", (*Session).StreamCommit)
}

func checkCommitOutcomes(t *testing.T, name string, commit func(*Session, context.Context, Txn) (CommitResult, error)) {
	applied := &wire.CommitReply{Version: 9}
	belowHorizon := &wire.CommitReply{Result: kv.CodeOutcomeUnknown, LogIndex: 500}
	unavailable, unknown := newRefusal(kv.CodeUnavailable), newRefusal(kv.CodeOutcomeUnknown)
	for _, test := range []struct {
		name     string
		replies  []wire.Message
		expected error
	}{
		{"applied after each kind of failure", []wire.Message{unavailable, disconnect, unknown, applied}, nil},
		{"always refused", []wire.Message{unavailable}, ErrUnavailable},
		{"always overloaded", []wire.Message{newRefusal(kv.CodeOverloaded)}, ErrOverloaded},
		{"final refusal", []wire.Message{newRefusal(kv.CodePermissionDenied)}, ErrPermissionDenied},
		{"no reply", []wire.Message{nil}, ErrOutcomeUnknown},
		{"disconnected, then refused", []wire.Message{disconnect, unavailable}, ErrOutcomeUnknown},
		{"unknown, then refused", []wire.Message{unknown, unavailable}, ErrOutcomeUnknown},
		{"unknown, then a final refusal", []wire.Message{unknown, newRefusal(kv.CodePermissionDenied)}, ErrOutcomeUnknown},
		{"unknown, then below the horizon", []wire.Message{unknown, belowHorizon, applied}, ErrOutcomeUnknown},
		{"unknown, then a recorded failure", []wire.Message{unknown, &wire.CommitReply{Result: kv.CodeQuotaExceeded}}, ErrQuotaExceeded},
		{"condition index out of range", []wire.Message{&wire.CommitReply{Result: kv.CodeConditionFailed}}, ErrOutcomeUnknown},
	} {
		t.Run(test.name+"/"+name, func(t *testing.T) {
			t.Parallel()
			broker := startBroker(t, replyInOrder(test.replies...))
			_, err := commit(dialSession(t, broker), newContext(t, 2*time.Second), Txn{Operations: []Operation{PutOperation("key", []byte("value"))}})
			expectError(t, err, test.expected)
			if errors.Is(err, ErrOutcomeUnknown) && errors.Is(err, ErrUnavailable) {
				t.Errorf("error %q also claims that nothing was applied", err)
			}
			attempts := getRequests[*wire.Commit](broker)
			for index, attempt := range attempts {
				if !bytes.Equal(attempt.Body, attempts[0].Body) {
					t.Errorf("attempt %d has another body than the first", index)
				}
			}
		})
	}
}

func TestCommitBelowHorizonRestartsWithNewID(t *testing.T) {
	broker := startBroker(t, replyInOrder(
		&wire.CommitReply{Result: kv.CodeOutcomeUnknown, LogIndex: 500}, &wire.CommitReply{Version: 9, LogIndex: 600}))
	ctx, session := newContext(t, testTimeout), dialSession(t, broker)
	for range 2 {
		_, err := session.Put(ctx, "key", nil)
		expectError(t, err, nil)
	}
	bodies := decodeCommitBodies(t, broker)
	ids := map[wire.CommitID]bool{}
	for index, expected := range []uint64{100, 500, 600} {
		expectEqual(t, "recent index", bodies[index].RecentIndex, expected)
		ids[bodies[index].ID] = true
	}
	expectEqual(t, "count of distinct IDs", len(ids), 3)
}

func TestIndexAgeIsBoundedOnlyWhileNoAttemptIsUncertain(t *testing.T) {
	broker := startBroker(t, replyInOrder(newRefusal(kv.CodeUnavailable), newRefusal(kv.CodeOutcomeUnknown), &wire.CommitReply{Version: 9}))
	_, err := dialSession(t, broker).Put(newContext(t, testTimeout), "key", nil)
	expectError(t, err, nil)
	attempts := getRequests[*wire.Commit](broker)
	for index, expected := range []uint64{retry.MaxIndexAge, retry.MaxIndexAge, 0} {
		expectEqual(t, "MaxIndexAge", attempts[index].MaxIndexAge, expected)
	}
}

func TestUncertainCommitIsUnknownAfterStoreChange(t *testing.T) {
	broker := startBroker(t, replyInOrder(disconnect))
	session := dialSession(t, broker)
	broker.setStore(otherStore)
	_, err := session.Put(newContext(t, testTimeout), "key", nil)
	expectError(t, err, ErrOutcomeUnknown, "wrong store")
	expectEqual(t, "attempt count", len(getRequests[*wire.Commit](broker)), 1)
}

func TestSlowRefusalsStayRetryable(t *testing.T) {
	t.Parallel()
	broker := startBroker(t, func(wire.Message) wire.Message {
		time.Sleep(600 * time.Millisecond) // the link's round trip
		return newRefusal(kv.CodeUnavailable)
	})
	_, err := dialSession(t, broker).Put(newContext(t, 2*time.Second), "key", nil)
	expectError(t, err, ErrUnavailable)
}

func TestCommitResults(t *testing.T) {
	broker := startBroker(t, replyInOrder(
		&wire.CommitReply{Result: kv.CodeConditionFailed, Version: 8, FailedCondition: 1},
		&wire.CommitReply{Version: 9, Results: []int64{-4}}))
	ctx, session := newContext(t, testTimeout), dialSession(t, broker)
	txn := Txn{Conditions: []Condition{IfAbsent("a"), IfVersion("b", 3)}, Operations: []Operation{AddOperation("count", -4)}}
	_, err := session.Commit(ctx, txn)
	expectError(t, err, ErrConditionFailed, `version of "b" equals 3`)
	failure, _ := errors.AsType[*ConditionError](err)
	expectEqual(t, "condition index", failure.Index, 1)
	expectEqual(t, "session token", session.Token(), newToken(8))

	result, err := session.Commit(ctx, txn)
	expectError(t, err, nil)
	expectEqual(t, "token", result.Token, newToken(9))
	expectEqual(t, "sum", result.Sums[0], -4)
}

func TestResultsBelongToTheirOperations(t *testing.T) {
	broker := startBroker(t, replyInOrder(&wire.CommitReply{Version: 9, Results: []int64{0, 5, 1, -1}}))
	deletion := DeleteOperation("d")
	deletion.ReportsSize = true
	result, err := dialSession(t, broker).Commit(newContext(t, testTimeout), Txn{Operations: []Operation{
		PutIfAbsentOperation("a", nil), PutOperation("b", nil), AddOperation("c", 5), PutIfPresentOperation("a", nil), deletion,
	}})
	expectError(t, err, nil)
	expectEqual(t, "results", fmt.Sprint(result.Results), fmt.Sprint([]OperationResult{
		{Kind: kv.ResultIsApplied}, {}, {Kind: kv.ResultSum, Sum: 5},
		{Kind: kv.ResultIsApplied, IsApplied: true}, {Kind: kv.ResultPreviousSize, PreviousSize: kv.AbsentSize},
	}))
	expectEqual(t, "sums", fmt.Sprint(result.Sums), "[5 -1]")
}

func TestRefusalOfConditionalPutNamesTheUpgrade(t *testing.T) {
	expiring := PutIfAbsentOperation("key", nil)
	expiring.TTL = time.Second
	for message, operation := range map[string]Operation{
		"unknown operation kind 10": PutIfPresentOperation("key", nil),
		`write of key "key" has lease 0 and TTL 1s: only a put takes one of them`: expiring,
	} {
		broker := startBroker(t, replyInOrder(
			wire.NewError(kv.Errorf(kv.CodeInvalidArgument, "%s", message)),     // of a broker
			&wire.CommitReply{Result: kv.CodeInvalidArgument, Message: message}, // of the store
			&wire.CommitReply{Result: kv.CodeInvalidArgument, Message: "another operation failed"}))
		ctx, session, txn := newContext(t, testTimeout), dialSession(t, broker), Txn{Operations: []Operation{operation}}
		for range 2 {
			_, err := session.Commit(ctx, txn)
			expectError(t, err, ErrUnsupported, "feature level 7")
			expectError(t, err, ErrInvalidArgument)
		}
		_, err := session.Commit(ctx, txn)
		expectError(t, err, ErrInvalidArgument, "another operation failed")
	}
}
