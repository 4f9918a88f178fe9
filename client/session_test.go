package client

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

func TestFreshnessOfNextRead(t *testing.T) {
	type action func(context.Context, *Session) error
	read := func(key string, options ...ReadOption) action {
		return func(ctx context.Context, session *Session) error {
			_, err := session.Get(ctx, key, options...)
			return err
		}
	}
	observe := func(_ context.Context, session *Session) error { return session.Observe(newToken(20)) }
	put := func(ctx context.Context, session *Session) error {
		_, err := session.Put(ctx, "key", nil)
		return err
	}
	for _, test := range []struct {
		name     string
		before   action
		options  []ReadOption
		expected wire.Freshness
	}{
		{"new session", nil, nil, wire.Freshness{Mode: wire.ModeLatest}},
		{"new session with a token", nil, []ReadOption{AtLeast(newToken(5))}, wire.Freshness{Version: 5}},
		{"after a default read", read("key"), nil, wire.Freshness{Version: 7}},
		{"after not found", read("absent"), nil, wire.Freshness{Version: 7}},
		{"after a token read", read("key", AtLeast(newToken(5))), nil, wire.Freshness{Version: 7}},
		{"after an eventual read", read("key", Eventual()), nil, wire.Freshness{Mode: wire.ModeLatest, Version: 7}},
		{"after a bounded read", read("key", MaxStaleness(time.Hour)), nil, wire.Freshness{Mode: wire.ModeLatest, Version: 7}},
		{"after a commit", put, nil, wire.Freshness{Version: 9}},
		{"after Observe", observe, nil, wire.Freshness{Version: 20}},
		{"older token", observe, []ReadOption{AtLeast(newToken(5))}, wire.Freshness{Version: 20}},
		{"newer token", observe, []ReadOption{AtLeast(newToken(30))}, wire.Freshness{Version: 30}},
		{"latest", observe, []ReadOption{Latest()}, wire.Freshness{Mode: wire.ModeLatest, Version: 20}},
		{"eventual", observe, []ReadOption{Eventual()}, wire.Freshness{}},
		{"staleness rounds down", observe, []ReadOption{MaxStaleness(1900 * time.Microsecond)},
			wire.Freshness{Mode: wire.ModeMaxStaleness, Version: 20, Staleness: time.Millisecond}},
	} {
		t.Run(test.name, func(t *testing.T) {
			broker := startBroker(t, func(request wire.Message) wire.Message {
				if request.Type() == wire.TypeCommit {
					return &wire.CommitReply{Version: 9}
				}
				return echoKeys(request)
			})
			ctx, session := newContext(t, testTimeout), dialSession(t, broker)
			if test.before != nil {
				if err := test.before(ctx, session); kv.CodeOf(err) != kv.CodeNotFound {
					expectError(t, err, nil)
				}
			}
			expectError(t, read("key", test.options...)(ctx, session), nil)
			reads := getRequests[*wire.Read](broker)
			expectEqual(t, "freshness", reads[len(reads)-1].Freshness, test.expected)
		})
	}
}

func TestStaleReplyIsVisibleAndKeepsToken(t *testing.T) {
	session := dialSession(t, startBroker(t, echoKeys))
	expectError(t, session.Observe(newToken(20)), nil)
	entry, err := session.Get(newContext(t, testTimeout), "key")
	expectError(t, err, nil)
	expectEqual(t, "snapshot", entry.Snapshot, newToken(7))
	expectEqual(t, "session token", session.Token(), newToken(20))
}

func TestInvalidInputSendsNothing(t *testing.T) {
	broker := startBroker(t, echoKeys)
	ctx, session := newContext(t, testTimeout), dialSession(t, broker)
	for _, options := range [][]ReadOption{
		{AtLeast(Token{})}, {Eventual(), Latest()}, {Eventual(), AtLeast(newToken(1))},
		{Latest(), MaxStaleness(0)}, {MaxStaleness(-time.Second)}, {KeysOnly()},
	} {
		_, err := session.Get(ctx, "key", options...)
		expectError(t, err, ErrInvalidArgument)
	}
	expectError(t, session.Observe(Token{}), ErrInvalidArgument)
	_, err := session.Get(ctx, "")
	expectError(t, err, ErrInvalidArgument)
	_, err = session.GetMany(ctx, make([]string, MaxReadKeys+1))
	expectError(t, err, ErrTooLarge, "10001", "10000")
	_, err = session.Put(ctx, "key", make([]byte, MaxValueBytes+1))
	expectError(t, err, ErrTooLarge, "16777217")
	_, err = session.DeletePrefix(ctx, "job/1")
	expectError(t, err, ErrInvalidArgument)
	_, err = session.Barrier(ctx, "barrier", 2, 2)
	expectError(t, err, ErrInvalidArgument)
	expectEqual(t, "request count", len(getRequests[wire.Message](broker)), 0)
}

func TestTokenOfAnotherStore(t *testing.T) {
	broker := startBroker(t, echoKeys)
	ctx, session := newContext(t, testTimeout), dialSession(t, broker)
	foreignToken := Token{Store: otherStore, Version: 1}
	expectError(t, session.Observe(foreignToken), ErrWrongStore)
	_, err := session.Get(ctx, "key", AtLeast(foreignToken))
	expectError(t, err, ErrWrongStore, foreignToken.String(), testStore.String())
	expectEqual(t, "session token", session.Token(), Token{})
	expectEqual(t, "request count", len(getRequests[wire.Message](broker)), 0)
}

func TestStoreChangeFailsOldSessionsOnly(t *testing.T) {
	broker := startBroker(t, replyInOrder(disconnect, &wire.CommitReply{Version: 1}))
	ctx, session := newContext(t, testTimeout), dialSession(t, broker)
	expectError(t, session.Observe(newToken(20)), nil)
	broker.setStore(otherStore)
	_, err := session.Get(ctx, "key", Eventual())
	expectError(t, err, ErrWrongStore)
	_, err = session.Put(ctx, "key", nil)
	expectError(t, err, ErrWrongStore)
	expectEqual(t, "commit count", len(getRequests[*wire.Commit](broker)), 0)

	token, err := session.client.NewSession().Put(ctx, "key", nil)
	expectError(t, err, nil)
	expectEqual(t, "token", token, Token{Store: otherStore, Version: 1})
}

// startReplacedBroker returns a session whose connection has testStore. Later connections have otherStore.
func startReplacedBroker(t *testing.T, script replyScript) (*fakeBroker, *Session) {
	broker := startBroker(t, script)
	session := dialSession(t, broker)
	broker.setStore(otherStore)
	return broker, session
}

func TestNewSessionFollowsStoreChange(t *testing.T) {
	ctx := newContext(t, testTimeout)
	_, session := startReplacedBroker(t, replyInOrder(disconnect, &wire.ReadReply{Version: 7}))
	_, err := session.GetMany(ctx, nil)
	expectError(t, err, nil)
	expectEqual(t, "session token after a read", session.Token(), Token{Store: otherStore, Version: 7})

	// The first attempt is refused, and the connection closes before the second.
	broker, session := startReplacedBroker(t, replyInOrder(newRefusal(kv.CodeUnavailable), &wire.CommitReply{Version: 8}))
	state, err := session.core.NewCommit(Txn{Operations: []Operation{PutOperation("key", nil)}})
	expectError(t, err, nil)
	connection := session.client.getPreferredConnection()
	expectError(t, state.SendAttempt(ctx, &connection.Connection, testTimeout), ErrUnavailable)
	connection.Close(ErrClosed)
	result, err := state.RunAttempts(ctx, state.SendAttempt)
	expectError(t, err, nil)
	expectEqual(t, "commit token", result.Token, Token{Store: otherStore, Version: 8})
	if commits := getRequests[*wire.Commit](broker); bytes.Equal(commits[0].Body, commits[1].Body) {
		t.Error("the second store received the body with the first store's log index")
	}
}

func TestUncertainCommitIsNotSentToAnotherStore(t *testing.T) {
	broker, session := startReplacedBroker(t, replyInOrder(disconnect, &wire.CommitReply{Version: 8}))
	ctx := newContext(t, testTimeout)
	_, err := session.Put(ctx, "key", nil)
	expectError(t, err, ErrOutcomeUnknown, testStore.String(), otherStore.String())
	expectEqual(t, "commit count", len(getRequests[*wire.Commit](broker)), 1)
	token, err := session.Put(ctx, "key", nil)
	expectError(t, err, nil)
	expectEqual(t, "token of the next commit", token, Token{Store: otherStore, Version: 8})
}

func TestReplyFromAnotherStoreDoesNotAdvanceSession(t *testing.T) {
	var session atomic.Pointer[Session]
	broker := startBroker(t, func(request wire.Message) wire.Message {
		_ = session.Load().core.Restore(SessionState{Token: Token{Store: otherStore}}, nil) // as a concurrent call on another endpoint would
		if request.Type() == wire.TypeCommit {
			return &wire.CommitReply{Version: 8}
		}
		return echoKeys(request)
	})
	connection, ctx := dialSession(t, broker).client, newContext(t, testTimeout)
	pipeline := openPipeline(t, connection.NewSession())
	for _, test := range []struct {
		call     func(*Session) error
		expected error
	}{
		{func(s *Session) error { _, err := s.Get(ctx, "key"); return err }, ErrWrongStore},
		{func(s *Session) error { _, err := readPipelined(t, ctx, pipeline, s, "key"); return err }, ErrWrongStore},
		{func(s *Session) error { _, err := s.Put(ctx, "key", nil); return err }, ErrOutcomeUnknown},
		{func(s *Session) error { _, err := commitPipelined(t, ctx, pipeline, s, nil); return err }, ErrOutcomeUnknown},
	} {
		session.Store(connection.NewSession())
		expectError(t, test.call(session.Load()), test.expected)
		expectEqual(t, "session token", session.Load().Token(), Token{Store: otherStore})
	}
}

func TestReadTimeoutNamesBothVersions(t *testing.T) {
	t.Parallel()
	silent := startBroker(t, replyInOrder(nil))
	_, err := dialSession(t, silent).Get(newContext(t, time.Second), "key", AtLeast(newToken(50)))
	expectError(t, err, ErrUnavailable, "requires version 50", "reported version 3")
	expectError(t, err, context.DeadlineExceeded)
	if timeout := getRequests[*wire.Read](silent)[0].Timeout; timeout >= time.Second {
		t.Errorf("request timeout is %s, expected less than the context's", timeout)
	}

	// The broker's own error outlasts a last attempt that the deadline interrupts.
	session := dialSession(t, startBroker(t, replyInOrder(newRefusal(kv.CodeNotFresh), nil)))
	_, err = session.Get(newContext(t, time.Second), "key", AtLeast(newToken(50)))
	expectError(t, err, ErrNotFresh, "scripted refusal")
	expectEqual(t, "session version after a failed read", session.Token().Version, 0)
}

func TestShortLastAttemptDoesNotHideTheCause(t *testing.T) {
	t.Parallel()
	var attemptCount atomic.Int64
	broker := startBroker(t, func(request wire.Message) wire.Message {
		read, _ := request.(*wire.Read)
		if attemptCount.Add(1) == 1 {
			return newRefusal(kv.CodeUnavailable)
		}
		time.Sleep(read.Timeout)
		return newRefusal(kv.CodeNotFresh)
	})
	_, err := dialSession(t, broker).Get(newContext(t, 1500*time.Millisecond), "key")
	expectError(t, err, ErrUnavailable, "scripted refusal", "requires the latest version")
}

func TestFailedFirstReadLeavesSessionAtLatest(t *testing.T) {
	chunked := kv.Item{Version: 2, Size: kv.MaxInlineBytes + 1, Data: make([]byte, len(wire.Hash{}))}
	for name, read := range map[string]func(context.Context, *Session) error{
		"Get": func(ctx context.Context, session *Session) error {
			_, err := session.Get(ctx, "key")
			return err
		},
		"List": func(ctx context.Context, session *Session) (err error) {
			for _, err = range session.List(ctx, "") {
			}
			return err
		},
		"Snapshot": func(ctx context.Context, session *Session) error {
			_, err := session.Snapshot(ctx)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			// The first request succeeds, and the call ends while it fetches the value or pins the snapshot.
			session := dialSession(t, startBroker(t, func(request wire.Message) wire.Message {
				switch request := request.(type) {
				case *wire.Read:
					return &wire.ReadReply{Version: 7, Items: slices.Repeat([]kv.Item{chunked}, len(request.Keys))}
				case *wire.List:
					return &wire.ListReply{Version: 7, Next: []byte("next")}
				}
				cancel()
				return nil
			}))
			expectError(t, read(ctx, session), ErrUnavailable)
			expectEqual(t, "token", session.Token(), newToken(7))
			expectEqual(t, "IsEstablished", session.State().IsEstablished, false)
		})
	}
}
