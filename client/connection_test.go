package client

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"holloway.example/rootcast/internal/client/clientcore"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

// startPausedBroker answers the handshake, and then reads no more than one request.
func startPausedBroker(t *testing.T) *fakeBroker {
	return startBroker(t, func(wire.Message) wire.Message {
		<-t.Context().Done()
		return disconnect
	})
}

func TestDialErrors(t *testing.T) {
	t.Parallel()
	ctx := newContext(t, testTimeout)
	for _, endpoints := range [][]string{nil, {""}, {strings.Repeat("x", 200)}} {
		_, err := Dial(ctx, endpoints...)
		expectError(t, err, ErrInvalidArgument)
	}
	absentPath := createSocketPath(t)
	_, err := Dial(newContext(t, time.Second), absentPath)
	expectError(t, err, ErrUnavailable, absentPath, "no such file")

	broker := startBroker(t, echoKeys)
	broker.setHandshake(newRefusal(kv.CodePermissionDenied))
	_, err = Dial(ctx, broker.path)
	expectError(t, err, ErrPermissionDenied, broker.path, "scripted refusal")
	expectError(t, ctx.Err(), nil)

	client, err := Dial(ctx, absentPath, broker.path, startBroker(t, echoKeys).path)
	expectError(t, err, nil)
	expectError(t, client.Close(), nil)
}

func TestBrokerWithoutRootServesOnlyStatus(t *testing.T) {
	t.Parallel()
	broker := startBroker(t, replyInOrder(&wire.StatusReply{JSON: []byte(`{"awaited_members": ["member2"]}`)}))
	broker.setStore(0)
	session := dialSession(t, broker)
	status, err := session.client.Status(newContext(t, testTimeout))
	expectError(t, err, nil)
	expectEqual(t, "awaited member", status.AwaitedMembers[0], "member2")
	_, err = session.Get(newContext(t, time.Second), "key", Eventual())
	expectError(t, err, ErrUnavailable, "no root")
	_, err = session.Put(newContext(t, time.Second), "key", nil)
	expectError(t, err, ErrUnavailable, "no root")
	expectEqual(t, "request count", len(getRequests[wire.Message](broker)), 1)
}

func TestReadFailsOver(t *testing.T) {
	t.Parallel()
	for name, breakBroker := range map[string]func(*testing.T) *fakeBroker{
		"stale":         func(t *testing.T) *fakeBroker { return startBroker(t, replyInOrder(newRefusal(kv.CodeNotFresh))) },
		"disconnecting": func(t *testing.T) *fakeBroker { return startBroker(t, replyInOrder(disconnect)) },
		"paused":        startPausedBroker,
		"paused before the handshake": func(t *testing.T) *fakeBroker {
			broker := startBroker(t, echoKeys)
			broker.setHandshake(nil)
			return broker
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			broken := breakBroker(t)
			ctx, session := newContext(t, testTimeout), dialSession(t, broken, startBroker(t, echoKeys))
			_, err := session.Get(ctx, "first")
			expectError(t, err, nil)
			_, err = session.Get(ctx, "second")
			expectError(t, err, nil)
			for _, read := range getRequests[*wire.Read](broken) {
				expectEqual(t, "key at the broken broker", string(read.Keys[0]), "first")
			}
		})
	}
}

func TestUnansweredRequestIsSentAgain(t *testing.T) {
	t.Parallel()
	session := dialSession(t, startBroker(t, replyInOrder(nil, &wire.CommitReply{Version: 9})))
	token, err := session.Put(newContext(t, testTimeout), "key", nil)
	expectError(t, err, nil)
	expectEqual(t, "token", token, newToken(9))
}

func TestCanceledWatchIsWithdrawn(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(newContext(t, testTimeout))
	defer cancel()
	broker := startBroker(t, func(request wire.Message) wire.Message {
		if request.Type() == wire.TypeWatch || request.Type() == wire.TypeWithdraw {
			cancel()
			return nil
		}
		return echoKeys(request)
	})
	session := dialSession(t, broker)
	for _, err := range session.WatchAfter(ctx, WatchKey("key"), newToken(3)) {
		expectError(t, err, context.Canceled)
	}
	_, err := session.Get(newContext(t, testTimeout), "key") // The broker handles it after the Withdraw.
	expectError(t, err, nil)
	expectEqual(t, "withdrawal count", len(getRequests[*wire.Withdraw](broker)), 1)
}

func TestFullSocketBlocksNoCaller(t *testing.T) {
	t.Parallel()
	session := dialSession(t, startPausedBroker(t))
	value := make([]byte, MaxValueBytes)
	var err error
	for ctx := newContext(t, testTimeout); ctx.Err() == nil && !errors.Is(err, ErrOverloaded); {
		_, err = session.Put(newContext(t, 300*time.Millisecond), "key", value)
	}
	expectError(t, err, ErrOverloaded, "in flight")
}

func TestConcurrentCallsGetTheirOwnReplies(t *testing.T) {
	t.Parallel()
	ctx, session := newContext(t, testTimeout), dialSession(t, startBroker(t, echoKeys))
	var group sync.WaitGroup
	for worker := range 64 {
		group.Go(func() {
			for round := range 100 {
				// Abandoned calls return to the pool while their replies are still on the way.
				callCtx, cancel := context.WithCancel(ctx)
				if round%3 == 0 {
					go cancel()
				}
				keys := []string{fmt.Sprint(worker, "/", round), strings.Repeat("k", 1+worker*16)}
				entries, err := session.GetMany(callCtx, keys)
				if err != nil && callCtx.Err() == nil {
					t.Errorf("GetMany: %v", err)
				}
				cancel()
				for index, entry := range entries {
					expectEqual(t, "value", string(entry.Value), keys[index])
				}
			}
		})
	}
	group.Wait()
}

func TestCloseEndsCalls(t *testing.T) {
	received := make(chan struct{})
	session := dialSession(t, startBroker(t, func(wire.Message) wire.Message {
		close(received)
		return nil
	}))
	go func() {
		<-received
		_ = session.client.Close()
	}()
	_, err := session.WaitForKey(t.Context(), "key")
	expectError(t, err, ErrClosed)
	_, err = session.Put(t.Context(), "key", nil)
	expectError(t, err, ErrClosed)
}

// rawReply is a reply with an arbitrary type and body.
type rawReply struct {
	messageType wire.Type
	body        []byte
}

func (r *rawReply) Type() wire.Type        { return r.messageType }
func (r *rawReply) Code(codec *wire.Codec) { codec.Array(r.body) }

func TestMalformedReplyIsRetried(t *testing.T) {
	for name, reply := range map[string]wire.Message{
		"wrong type":          &wire.PinReply{},
		"garbage":             &rawReply{wire.TypeReadReply, []byte{0xff, 0xff}},
		"error without code":  newRefusal(kv.CodeOK),
		"too few items":       &wire.ReadReply{},
		"too many items":      &wire.ReadReply{Items: make([]kv.Item, 2)},
		"short manifest hash": &wire.ReadReply{Items: []kv.Item{{Version: 1, Size: 1 << 20, Data: []byte{1}}}},
		"oversized value":     &wire.ReadReply{Items: []kv.Item{{Version: 1, Size: 1 << 31, Data: make([]byte, 32)}}},
		"truncated value":     &wire.ReadReply{Items: []kv.Item{{Version: 1, Size: 2, Data: []byte{1}}}},
	} {
		t.Run(name, func(t *testing.T) {
			valid := &wire.ReadReply{Version: 7, Items: []kv.Item{newInlineItem("value")}}
			entry, err := dialSession(t, startBroker(t, replyInOrder(reply, valid))).Get(newContext(t, testTimeout), "key")
			expectError(t, err, nil)
			expectEqual(t, "value", string(entry.Value), "value")
		})
	}
}

// FuzzReplies checks that no reply makes a call panic or return an unclassified error.
func FuzzReplies(f *testing.F) {
	for _, reply := range []wire.Message{
		&wire.ReadReply{Items: []kv.Item{newChunkedItem(1 << 20)}},
		&wire.ListReply{Entries: []wire.ListEntry{{Item: newChunkedItem(1 << 20)}}, Next: []byte("a")},
		&wire.CommitReply{Result: kv.CodeConditionFailed, FailedCondition: 9},
		newRefusal(200),
	} {
		f.Add(uint8(reply.Type()), new(wire.Codec).Append(nil, reply))
	}
	f.Fuzz(func(t *testing.T, messageType uint8, body []byte) {
		const timeout = 20 * time.Millisecond
		session := dialSession(t, startBroker(t, replyInOrder(&rawReply{wire.Type(messageType), body})))
		_, getErr := session.Get(newContext(t, timeout), "key")
		_, putErr := session.Put(newContext(t, timeout), "key", nil)
		_, barrierErr := session.Barrier(newContext(t, timeout), "barrier", 0, 2)
		errs := []error{getErr, putErr, barrierErr}
		for _, err := range session.List(newContext(t, timeout), "") {
			errs = append(errs, err)
		}
		for _, err := range errs {
			if err != nil && kv.CodeOf(err) == kv.CodeOK {
				t.Errorf("error %q has no code", err)
			}
		}
	})
}

func TestIdleConnectionThatBrokerClosedIsNotUsed(t *testing.T) {
	broker := startBroker(t, echoKeys)
	ctx, session := newContext(t, testTimeout), dialSession(t, broker)
	_, err := session.Get(ctx, "key")
	expectError(t, err, nil)
	idle := session.client.getPreferredConnection()
	expectEqual(t, "hasReader of an idle connection", idle.hasReader.Load(), false)
	expectError(t, idle.socket.CloseWrite(), nil) // the broker closes in response
	for session.client.getPreferredConnection() != nil && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	_, err = session.Get(ctx, "key")
	expectError(t, err, nil)
}

func TestCanceledReaderPassesOnItsRole(t *testing.T) {
	received, resume := make(chan struct{}, 64), make(chan struct{})
	session := dialSession(t, startBroker(t, func(request wire.Message) wire.Message {
		received <- struct{}{}
		<-resume
		return echoKeys(request)
	}))
	ctx := newContext(t, testTimeout)
	readerCtx, cancel := context.WithCancel(ctx)
	results := make(chan error)
	readKey := func(ctx context.Context) {
		_, err := session.Get(ctx, "key")
		results <- err
	}
	go readKey(readerCtx)
	<-received
	go readKey(ctx)
	for connection, lastID := session.client.getPreferredConnection(), uint64(0); lastID < 2; time.Sleep(time.Millisecond) {
		connection.mutex.Lock()
		lastID = connection.lastID
		connection.mutex.Unlock()
	}
	cancel()
	expectError(t, <-results, context.Canceled)
	close(resume)
	expectError(t, <-results, nil)
}

func TestRevocationIsFinalUnlessItsDialPrecedesTheCall(t *testing.T) {
	ctx, broker := newContext(t, testTimeout), startBroker(t, echoKeys)
	client, err := Dial(ctx, broker.path, createSocketPath(t))
	expectError(t, err, nil)
	defer client.Close()
	endpoint := client.endpoints[0]
	endpoint.current.Load().Close(ErrUnavailable)
	earlier := &dial{startTime: time.Now(), done: make(chan struct{}), err: clientcore.RevocationError{Denial: ErrPermissionDenied}}
	endpoint.mutex.Lock()
	endpoint.lastDial = earlier
	endpoint.mutex.Unlock()
	time.AfterFunc(100*time.Millisecond, func() { close(earlier.done) })
	_, err = client.NewSession().Get(ctx, "a")
	expectError(t, err, nil)

	broker.setHandshake(newRefusal(kv.CodePermissionDenied))
	endpoint.current.Load().Close(ErrUnavailable)
	_, err = client.NewSession().Get(ctx, "a")
	expectError(t, err, ErrPermissionDenied)
}
