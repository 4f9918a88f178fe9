package client

import (
	"context"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

func (b *fakeBroker) enableFences(version uint64) {
	b.setHandshake(&wire.Welcome{Revision: wire.Revision, Store: testStore, MergerID: 1, Head: wire.Head{Root: wire.Root{Version: version}, LogIndex: 100}})
}

// releaseEveryRank applies each write, and releases each arrival at version 9.
func releaseEveryRank(request wire.Message) wire.Message {
	release := wire.ArriveReply{Outcome: wire.BarrierReleased, Version: 9}
	switch request.(type) {
	case *wire.Fence:
		return &wire.FenceReply{Version: 8, LogIndex: 101, Arrival: release}
	case *wire.Commit:
		return &wire.CommitReply{Version: 8, LogIndex: 101}
	case *wire.ReadIndex:
		return &wire.ReadIndexReply{Version: 8}
	default:
		return &release
	}
}

func runTestFence(t *testing.T, session *Session) {
	t.Helper()
	_, err := session.Fence(newContext(t, testTimeout), "b", 0, 2, PutOperation("key", nil))
	expectError(t, err, nil)
}

func TestUncertainWritesOfFenceAreNotMergedLater(t *testing.T) {
	t.Parallel()
	withoutFences, withFences := startBroker(t, replyInOrder(disconnect)), startBroker(t, releaseEveryRank)
	withFences.enableFences(3)
	runTestFence(t, dialSession(t, withoutFences, withFences))
	expectEqual(t, "count of fences", len(getRequests[*wire.Fence](withFences)), 0)
	expectEqual(t, "body of the retry", string(getRequests[*wire.Commit](withFences)[0].Body), string(getRequests[*wire.Commit](withoutFences)[0].Body))
}

// A replay of the first attempt is then a duplicate of the second.
func TestRefusedFenceKeepsItsIDAtTheSameBroker(t *testing.T) {
	t.Parallel()
	broker := startBroker(t, replyInOrder(newRefusal(kv.CodeUnavailable), releaseEveryRank(new(wire.Fence))))
	broker.enableFences(3)
	runTestFence(t, dialSession(t, broker))
	fences := getRequests[*wire.Fence](broker)
	expectEqual(t, "body of the retry", string(fences[1].Commit.Body), string(fences[0].Commit.Body))
}

func TestFenceHasTheVersionOfItsLogIndex(t *testing.T) {
	t.Parallel()
	broker := startBroker(t, releaseEveryRank)
	broker.enableFences(3)
	client := dialSession(t, broker).client
	_, err := client.NewSession().Put(newContext(t, testTimeout), "key", nil)
	expectError(t, err, nil)
	runTestFence(t, client.NewSession())
	expectEqual(t, "SinceVersion after another session's commit", getRequests[*wire.Fence](broker)[0].SinceVersion, 8)

	client.getPreferredConnection().RecordLogIndex(0, time.Now().Add(-time.Minute))
	broker.enableFences(5000)
	runTestFence(t, client.NewSession())
	expectEqual(t, "SinceVersion after an idle period", getRequests[*wire.Fence](broker)[1].SinceVersion, 5000)
}

func TestLostFenceResumesFromItsWrites(t *testing.T) {
	t.Parallel()
	broker := startBroker(t, func(request wire.Message) wire.Message {
		if _, isFence := request.(*wire.Fence); isFence {
			return newRefusal(kv.CodeOutcomeUnknown)
		}
		return releaseEveryRank(request)
	})
	broker.enableFences(3)
	session := dialSession(t, broker)
	runTestFence(t, session)
	expected := wire.Resumption{Kind: wire.ResumeSince, Round: 7, Ticket: getRequests[*wire.Fence](broker)[0].Ticket}
	expectEqual(t, "resumption", getRequests[*wire.ReadIndex](broker)[0].Resumption, expected)

	_, err := session.Barrier(newContext(t, testTimeout), "b", 0, 2)
	expectError(t, err, nil)
	expectEqual(t, "resumption of the next call", getRequests[*wire.ReadIndex](broker)[1].Resumption, wire.Resumption{})
}

func TestBarrierResumesFenceThatHasNotReturned(t *testing.T) {
	t.Parallel()
	fences := make(chan *wire.Fence, 1)
	broker := startBroker(t, func(request wire.Message) wire.Message {
		if fence, isFence := request.(*wire.Fence); isFence {
			fences <- fence
			return nil
		}
		return releaseEveryRank(request)
	})
	broker.enableFences(3)
	session, result := dialSession(t, broker), make(chan error)
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		_, err := session.Fence(ctx, "b", 0, 2, PutOperation("key", nil))
		result <- err
	}()
	ticket := (<-fences).Ticket
	_, err := session.Barrier(newContext(t, testTimeout), "b", 0, 2)
	expectError(t, err, nil)
	expectEqual(t, "resumption", getRequests[*wire.ReadIndex](broker)[0].Resumption, wire.Resumption{Kind: wire.ResumeSince, Round: 3, Ticket: ticket})
	cancel()
	expectError(t, <-result, ErrOutcomeUnknown)
	expectEqual(t, "count of unresolved rounds", len(session.State().Barriers), 0)
}
