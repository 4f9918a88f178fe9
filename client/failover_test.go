package client

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"holloway.example/rootcast/internal/client/clientcore"
	"holloway.example/rootcast/internal/model/wire"
)

func answerReadsAndCommits(request wire.Message) wire.Message {
	if request.Type() == wire.TypeCommit {
		return &wire.CommitReply{Version: 9}
	}
	return echoKeys(request)
}

// commitInPipeline returns the error of one commit.
func commitInPipeline(ctx context.Context, pipeline *Pipeline, session *Session) (err error) {
	pipeline.Commit(ctx, session, Txn{Operations: []Operation{PutOperation("key", nil)}}, func(_ CommitResult, result error) { err = result })
	for pipeline.Len() > 0 {
		pipeline.Poll(time.Second)
	}
	return err
}

// openPipelineLink commits until pipeline has a link to the first endpoint of session.
func openPipelineLink(t *testing.T, session *Session) *Pipeline {
	t.Helper()
	pipeline, err := NewPipeline()
	expectError(t, err, nil)
	t.Cleanup(pipeline.Close)
	for ctx := newContext(t, testTimeout); pipeline.getLink(session.client) == nil; {
		expectError(t, commitInPipeline(ctx, pipeline, session), nil)
	}
	return pipeline
}

func TestShortCallsLeavePausedBroker(t *testing.T) {
	t.Parallel()
	for name, makeCall := range map[string]func(context.Context, *Pipeline, *Session) error{
		"Get": func(ctx context.Context, _ *Pipeline, session *Session) error {
			_, err := session.Get(ctx, "key")
			return err
		},
		"StreamCommit": func(ctx context.Context, _ *Pipeline, session *Session) error {
			_, err := session.StreamCommit(ctx, Txn{Operations: []Operation{PutOperation("key", nil)}})
			return err
		},
		"Pipeline.Commit": commitInPipeline,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var isPaused atomic.Bool
			broker := startBroker(t, func(request wire.Message) wire.Message {
				if isPaused.Load() {
					<-t.Context().Done()
					return disconnect
				}
				return answerReadsAndCommits(request)
			})
			ctx, session := newContext(t, testTimeout), dialSession(t, broker, startBroker(t, answerReadsAndCommits))
			pipeline := openPipelineLink(t, session)
			isPaused.Store(true)
			broker.setHandshake(nil)
			for makeCall(newContext(t, watchdogInterval/4), pipeline, session) != nil {
				expectError(t, ctx.Err(), nil)
				time.Sleep(2 * watchdogInterval) // no call is pending at a tick
			}
		})
	}
}

func TestPostponedLargeCommitDoesNotFailOver(t *testing.T) {
	t.Parallel()
	broker := startBroker(t, func(request wire.Message) wire.Message {
		if request.Type() == wire.TypeCommit {
			time.Sleep(7 * watchdogInterval) // the keepalive stays unread
		}
		return answerReadsAndCommits(request)
	})
	_, err := dialSession(t, broker, startBroker(t, replyInOrder(disconnect))).Put(newContext(t, testTimeout), "key", make([]byte, 64<<10))
	expectError(t, err, nil)
}

func TestCommitAfterIdleTimeHasRecentLogIndex(t *testing.T) {
	t.Parallel()
	broker := startBroker(t, answerReadsAndCommits)
	ctx, session := newContext(t, testTimeout), dialSession(t, broker)
	pipeline := openPipelineLink(t, session)
	for _, connection := range []*clientcore.Connection{&session.client.getPreferredConnection().Connection, pipeline.getLink(session.client).connection} {
		connection.RecordLogIndex(0, time.Now().Add(-time.Minute))
	}
	broker.setHandshake(&wire.Welcome{Revision: wire.Revision, Store: testStore, Head: wire.Head{LogIndex: 5000}})
	for range 2 { // the first continues as a blocking call
		expectError(t, commitInPipeline(ctx, pipeline, session), nil)
		commits := getRequests[*wire.Commit](broker)
		recentIndex, err := wire.ValidateCommit(commits[len(commits)-1].Body)
		expectError(t, err, nil)
		expectEqual(t, "RecentIndex", recentIndex, 5000)
	}
}

func TestCommitAfterIdleTimeToleratesSlowHandshake(t *testing.T) {
	t.Parallel()
	broker := startBroker(t, answerReadsAndCommits)
	session := dialSession(t, broker, &fakeBroker{path: createSocketPath(t)})
	session.client.getPreferredConnection().RecordLogIndex(0, time.Now().Add(-time.Minute))
	broker.handshakeDelay.Store(int64(failoverDelay * 3 / 2))
	_, err := session.Put(newContext(t, testTimeout), "key", nil)
	expectError(t, err, nil)
}

func TestPostponedLargeCommitDoesNotBlockBarrierConnection(t *testing.T) {
	t.Parallel()
	ctx, received := newContext(t, testTimeout), make(chan wire.Type, 64)
	broker := startBroker(t, func(request wire.Message) wire.Message {
		received <- request.Type()
		switch request.Type() {
		case wire.TypeRead:
			return echoKeys(request)
		case wire.TypeCommit:
			<-t.Context().Done() // later frames of this connection stay unread
			return disconnect
		default:
			return nil
		}
	})
	session := dialSession(t, broker)
	go func() { _, _ = session.Barrier(ctx, "step", 0, 2) }()
	<-received
	go func() { _, _ = session.Put(ctx, "key", make([]byte, 128<<10)) }()
	for messageType := <-received; messageType != wire.TypeCommit; {
		messageType = <-received
	}
	_, err := session.Get(ctx, "key", Eventual())
	expectError(t, err, nil)
}

func TestLargeCommitsDuringBarrierShareOneConnection(t *testing.T) {
	t.Parallel()
	const commitCount = 8
	ctx, received := newContext(t, testTimeout), make(chan wire.Type, 64)
	broker := startBroker(t, func(request wire.Message) wire.Message {
		received <- request.Type()
		return nil
	})
	session := dialSession(t, broker)
	go func() { _, _ = session.Barrier(ctx, "step", 0, 2) }()
	<-received
	for range commitCount {
		go func() { _, _ = session.Put(ctx, "key", make([]byte, 40<<10)) }()
		for messageType := <-received; messageType != wire.TypeCommit; {
			messageType = <-received
		}
	}
	expectEqual(t, "connectionCount", broker.connectionCount.Load(), 2)
}
