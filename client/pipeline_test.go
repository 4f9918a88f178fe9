package client

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

// openPipeline returns a pipeline whose link for session is open, so that the next call uses it.
func openPipeline(t *testing.T, session *Session) *Pipeline {
	t.Helper()
	pipeline, err := NewPipeline()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(pipeline.Close)
	pollUntil(t, pipeline, func() bool { return pipeline.getLink(session.client) != nil })
	return pipeline
}

func pollUntil(t *testing.T, pipeline *Pipeline, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); pipeline.Poll(time.Second) {
		if time.Now().After(deadline) {
			t.Fatalf("the condition is false after %s, with %d calls in flight", testTimeout, pipeline.Len())
		}
	}
}

func pollUntilIdle(t *testing.T, pipeline *Pipeline) {
	t.Helper()
	pollUntil(t, pipeline, func() bool { return pipeline.Len() == 0 })
}

// readPipelined returns the value of key.
func readPipelined(t *testing.T, ctx context.Context, pipeline *Pipeline, session *Session, key string, options ...ReadOption) (value string, err error) {
	t.Helper()
	pipeline.GetMany(ctx, session, []string{key}, func(entries []Entry, readErr error) {
		if err = readErr; err == nil {
			value = string(entries[0].Value)
		}
	}, options...)
	pollUntilIdle(t, pipeline)
	return value, err
}

func commitPipelined(t *testing.T, ctx context.Context, pipeline *Pipeline, session *Session, value []byte) (result CommitResult, err error) {
	t.Helper()
	pipeline.Commit(ctx, session, Txn{Operations: []Operation{PutOperation("key", value)}}, func(committed CommitResult, commitErr error) {
		result, err = committed, commitErr
	})
	pollUntilIdle(t, pipeline)
	return result, err
}

func TestPipelinedReadsGetTheirOwnReplies(t *testing.T) {
	const readCount, depth = 5000, 2000 // more than a socket buffers
	sessions := []*Session{dialSession(t, startBroker(t, echoKeys)), dialSession(t, startBroker(t, echoKeys))}
	pipeline, ctx := openPipeline(t, sessions[0]), newContext(t, testTimeout)
	var startedCount, finishedCount int
	var startRead func()
	startRead = func() {
		startedCount++
		key := fmt.Sprint(strings.Repeat("k", 500), startedCount)
		pipeline.GetMany(ctx, sessions[startedCount%2], []string{key, "absent"}, func(entries []Entry, err error) {
			expectError(t, err, nil)
			expectEqual(t, "value", string(entries[0].Value), key)
			expectEqual(t, "presence of the second key", entries[1].Found, false)
			expectEqual(t, "snapshot", entries[1].Snapshot, newToken(7))
			finishedCount++
			if startedCount < readCount {
				startRead()
			}
		})
	}
	for range depth {
		startRead()
	}
	pollUntilIdle(t, pipeline)
	expectEqual(t, "count of callbacks", finishedCount, readCount)
}

func TestPipelinedCallsFollowTheSession(t *testing.T) {
	broker := startBroker(t, func(request wire.Message) wire.Message {
		if request.Type() == wire.TypeCommit {
			return &wire.CommitReply{Version: 9}
		}
		return echoKeys(request)
	})
	session, ctx := dialSession(t, broker), newContext(t, testTimeout)
	pipeline := openPipeline(t, session)
	expectFreshness := func(expected wire.Freshness, options ...ReadOption) {
		t.Helper()
		_, err := readPipelined(t, ctx, pipeline, session, "key", options...)
		expectError(t, err, nil)
		reads := getRequests[*wire.Read](broker)
		expectEqual(t, "freshness", reads[len(reads)-1].Freshness, expected)
	}
	expectFreshness(wire.Freshness{Mode: wire.ModeLatest})
	expectFreshness(wire.Freshness{Version: 7})
	result, err := commitPipelined(t, ctx, pipeline, session, nil)
	expectError(t, err, nil)
	expectEqual(t, "token", result.Token, newToken(9))
	expectFreshness(wire.Freshness{Version: 9})
	expectFreshness(wire.Freshness{Version: 12}, AtLeast(newToken(12)))
	expectFreshness(wire.Freshness{}, Eventual())
}

func TestInvalidPipelinedCallsSendNothing(t *testing.T) {
	broker := startBroker(t, echoKeys)
	session, ctx := dialSession(t, broker), newContext(t, testTimeout)
	pipeline := openPipeline(t, session)
	_, err := readPipelined(t, ctx, pipeline, session, "")
	expectError(t, err, ErrInvalidArgument)
	_, err = readPipelined(t, ctx, pipeline, session, "key", Latest(), Eventual())
	expectError(t, err, ErrInvalidArgument)
	_, err = readPipelined(t, ctx, pipeline, session, "key", AtLeast(Token{Store: otherStore, Version: 1}))
	expectError(t, err, ErrWrongStore)
	_, err = commitPipelined(t, ctx, pipeline, session, make([]byte, MaxValueBytes+1))
	expectError(t, err, ErrTooLarge)
	_, err = commitPipelined(t, newContext(t, 0), pipeline, session, nil)
	expectError(t, err, ErrUnavailable, "not sent")
	expectError(t, session.client.Close(), nil)
	_, err = commitPipelined(t, ctx, pipeline, session, nil)
	expectError(t, err, ErrClosed)
	expectEqual(t, "count of requests", len(getRequests[wire.Message](broker)), 0)
	pollUntil(t, pipeline, func() bool { return len(pipeline.links)+len(pipeline.activeLinks) == 0 })
}

func TestPipelinedReadIsRetried(t *testing.T) {
	for name, firstReply := range map[string]wire.Message{
		"refusal":       newRefusal(kv.CodeOverloaded),
		"disconnection": disconnect,
		"silence":       nil,
		"wrong type":    &wire.PinReply{},
		"missing item":  &wire.ReadReply{Version: 7},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			session := dialSession(t, startBroker(t, replyInOrder(firstReply, &wire.ReadReply{Version: 7, Items: []kv.Item{newInlineItem("value")}})))
			pipeline := openPipeline(t, session)
			value, err := readPipelined(t, newContext(t, testTimeout), pipeline, session, "key")
			expectError(t, err, nil)
			expectEqual(t, "value", value, "value")
			pollUntil(t, pipeline, func() bool { return pipeline.getLink(session.client) != nil })
		})
	}
}

func TestPipelinedCommitKeepsItsIDAcrossRetries(t *testing.T) {
	for name, test := range map[string]struct {
		replies  []wire.Message
		expected error
	}{
		"refusal":            {[]wire.Message{newRefusal(kv.CodeUnavailable), &wire.CommitReply{Version: 9}}, nil},
		"disconnection":      {[]wire.Message{disconnect, &wire.CommitReply{Version: 9}}, nil},
		"silence":            {[]wire.Message{nil, &wire.CommitReply{Version: 9}}, nil},
		"final refusal":      {[]wire.Message{newRefusal(kv.CodePermissionDenied)}, ErrPermissionDenied},
		"loss, then refusal": {[]wire.Message{disconnect, newRefusal(kv.CodePermissionDenied)}, ErrOutcomeUnknown},
		"loss, then horizon": {[]wire.Message{newRefusal(kv.CodeOutcomeUnknown), &wire.CommitReply{Result: kv.CodeOutcomeUnknown}}, ErrOutcomeUnknown},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			broker := startBroker(t, replyInOrder(test.replies...))
			session := dialSession(t, broker)
			_, err := commitPipelined(t, newContext(t, testTimeout), openPipeline(t, session), session, []byte("value"))
			expectError(t, err, test.expected)
			commits := getRequests[*wire.Commit](broker)
			expectEqual(t, "count of attempts", len(commits), len(test.replies))
			expectEqual(t, "equality of the bodies", bytes.Equal(commits[0].Body, commits[len(commits)-1].Body), true)
		})
	}
}

func TestCanceledPipelinedCallsEnd(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var requestCount atomic.Int64
	session := dialSession(t, startBroker(t, func(wire.Message) wire.Message {
		if requestCount.Add(1) == 2 {
			cancel()
		}
		return nil
	}))
	pipeline := openPipeline(t, session)
	var readErr error
	pipeline.GetMany(ctx, session, []string{"key"}, func(_ []Entry, err error) { readErr = err })
	_, commitErr := commitPipelined(t, ctx, pipeline, session, nil)
	expectError(t, readErr, ErrUnavailable, "canceled")
	expectError(t, commitErr, ErrOutcomeUnknown, "canceled")
}

func TestUnwrittenPipelinedCommitIsNotUncertain(t *testing.T) {
	broker := startBroker(t, replyInOrder(newRefusal(kv.CodePermissionDenied)))
	session := dialSession(t, broker)
	pipeline := openPipeline(t, session)
	if err := unix.Shutdown(int(pipeline.getLink(session.client).descriptor), unix.SHUT_WR); err != nil {
		t.Fatal(err)
	}
	_, err := commitPipelined(t, newContext(t, testTimeout), pipeline, session, nil)
	expectError(t, err, ErrPermissionDenied)
}

func TestPipelineFollowsFailover(t *testing.T) {
	first, second := startBroker(t, replyInOrder(newRefusal(kv.CodeUnavailable))), startBroker(t, echoKeys)
	session := dialSession(t, first, second)
	pipeline := openPipeline(t, session)
	for range 3 {
		_, err := readPipelined(t, newContext(t, testTimeout), pipeline, session, "key")
		expectError(t, err, nil)
	}
	expectEqual(t, "count of refused attempts", len(getRequests[*wire.Read](first)), 2)
}

func arrivePipelined(t *testing.T, ctx context.Context, pipeline *Pipeline, session *Session, size int) (token Token, err error) {
	t.Helper()
	pipeline.Barrier(ctx, session, "barrier", 0, size, func(releaseToken Token, barrierErr error) { token, err = releaseToken, barrierErr })
	pollUntilIdle(t, pipeline)
	return token, err
}

func TestPipelinedBarrierRetriesKeepTheRound(t *testing.T) {
	for name, test := range map[string]struct {
		firstReply     wire.Message
		expectedRounds string
	}{
		"release":         {released, "[1 2]"},
		"refusal":         {newRefusal(kv.CodeUnavailable), "[1 1 2]"},
		"disconnection":   {disconnect, "[1 1 2]"},
		"long wait":       {nil, "[1 1 2]"},
		"timeout":         {&wire.ArriveReply{Outcome: wire.BarrierTimedOut}, "[1 1 2]"},
		"unknown outcome": {&wire.ArriveReply{Outcome: 99}, "[1 1 2]"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			broker := startBarrierBroker(t, test.firstReply, released)
			session := dialSession(t, broker)
			pipeline := openPipeline(t, session)
			for range 2 {
				token, err := arrivePipelined(t, newContext(t, testTimeout), pipeline, session, 4)
				expectError(t, err, nil)
				expectEqual(t, "token", token, newToken(40))
			}
			expectEqual(t, "session token", session.Token(), newToken(40))
			expectEqual(t, "rounds", formatArrivalRounds(broker), test.expectedRounds)
		})
	}
}

func TestPipelinedBarrierFailures(t *testing.T) {
	broker := startBarrierBroker(t, &wire.ArriveReply{Outcome: wire.BarrierDeleted}, nil)
	session, ctx := dialSession(t, broker), newContext(t, testTimeout)
	pipeline := openPipeline(t, session)
	_, err := arrivePipelined(t, ctx, pipeline, session, 0)
	expectError(t, err, ErrInvalidArgument)
	_, err = arrivePipelined(t, ctx, pipeline, session, 4)
	expectError(t, err, ErrBarrierAborted, "was deleted")

	canceledCtx, cancel := context.WithCancel(ctx)
	pipeline.Barrier(canceledCtx, session, "barrier", 0, 4, func(_ Token, barrierErr error) { err = barrierErr })
	pollUntil(t, pipeline, func() bool { return formatArrivalRounds(broker) == "[1 2]" })
	cancel()
	pollUntilIdle(t, pipeline)
	expectError(t, err, ErrBarrierAborted, "was canceled")
	expectEqual(t, "unresolved round", session.State().Barriers[0].Round, 2)
}

func TestPipelineReplacesIdleLinkOfAnotherStore(t *testing.T) {
	broker := startBroker(t, echoKeys)
	broker.setStore(0)
	session, ctx := dialSession(t, broker), newContext(t, testTimeout)
	pipeline := openPipeline(t, session)
	// A broker closes its connections when it gets a store.
	broker.setStore(testStore)
	session.client.getPreferredConnection().Close(ErrClosed)
	expectError(t, unix.Shutdown(int(pipeline.getLink(session.client).descriptor), unix.SHUT_RDWR), nil)
	pollUntil(t, pipeline, func() bool {
		_, err := readPipelined(t, ctx, pipeline, session, "key")
		expectError(t, err, nil)
		link := pipeline.getLink(session.client)
		return link != nil && link.connection.Store == testStore
	})
}

func TestPipelinedBarrierResumesUnresolvedRound(t *testing.T) {
	broker := startBarrierBroker(t, released)
	session, ctx := dialSession(t, broker), newContext(t, testTimeout)
	expectError(t, session.PrepareBarrier(ctx, "barrier", 0, 4), nil)
	_, err := arrivePipelined(t, ctx, openPipeline(t, session), session, 4)
	expectError(t, err, nil)
	expectEqual(t, "rounds", formatArrivalRounds(broker), "[1]")
	expectEqual(t, "unresolved round count", len(session.State().Barriers), 0)
}
