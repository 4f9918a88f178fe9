package client

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

func TestExpiredAllgatherClaimsOnlyAKnownCompletion(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		revision uint32
		outcome  wire.GatherOutcome
		expected error
	}{
		"deleted values":  {wire.Revision, wire.GatherComplete, ErrSnapshotExpired},
		"evicted outcome": {wire.Revision, wire.GatherUnknown, ErrBarrierAborted},
		"broker of 0.9.0": {wire.RevisionCapacity, wire.GatherComplete, ErrBarrierAborted},
	} {
		t.Run(name, func(t *testing.T) {
			broker := startBroker(t, func(request wire.Message) wire.Message {
				switch request.(type) {
				case *wire.List:
					return newRefusal(kv.CodeSnapshotExpired)
				case *wire.GatherRecall:
					return &wire.GatherRecallReply{Outcome: test.outcome}
				}
				return releaseEveryRank(request)
			})
			broker.setHandshake(&wire.Welcome{Revision: test.revision, Store: testStore})
			_, err := dialSession(t, broker).Allgather(newContext(t, testTimeout), "a", 0, 2, nil)
			expectError(t, err, test.expected)
		})
	}
}

// A process that restores the saved state repeats the round, and then needs the values again.
func TestOnlyAllgatherWithoutSavedRoundSendsReceipt(t *testing.T) {
	t.Parallel()
	barrier := kv.FormatGatherBarrier("a")
	for isPrepared, expectedCount := range map[bool]int{false: 1, true: 0} {
		broker := startBroker(t, func(request wire.Message) wire.Message {
			switch request.(type) {
			case *wire.List:
				return &wire.ListReply{Version: 9, Entries: []wire.ListEntry{{Key: []byte(kv.FormatGatherKey(barrier, 1)), Item: newInlineItem("value")}}}
			case *wire.GatherReceipt:
				return nil
			}
			return releaseEveryRank(request)
		})
		ctx, session := newContext(t, testTimeout), dialSession(t, broker)
		if isPrepared {
			expectError(t, session.PrepareBarrier(ctx, barrier, 0, 1), nil)
		}
		_, err := session.Allgather(ctx, "a", 0, 1, []byte("value"))
		expectError(t, err, nil)
		_, err = session.Put(ctx, "follows the receipt", nil)
		expectError(t, err, nil)
		expectEqual(t, "count of receipts", len(getRequests[*wire.GatherReceipt](broker)), expectedCount)
	}
}

// A second key would need quota for a second copy of the value.
func TestAllgatherRepeatedBeforeArrivalPutsTheSameKey(t *testing.T) {
	t.Parallel()
	for name, lostType := range map[string]wire.Type{"lost commit": wire.TypeCommit, "lost lookup": wire.TypeReadIndex} {
		t.Run(name, func(t *testing.T) {
			var cancelCall atomic.Pointer[context.CancelFunc]
			broker := startBroker(t, func(request wire.Message) wire.Message {
				switch lookup, isLookup := request.(*wire.ReadIndex); {
				case request.Type() == lostType && (!isLookup || lookup.Barrier != "") && cancelCall.Load() != nil:
					(*cancelCall.Load())()
					return nil
				case request.Type() == wire.TypeList:
					key := kv.FormatGatherKey(kv.FormatGatherBarrier("a"), 1)
					return &wire.ListReply{Version: 9, Entries: []wire.ListEntry{{Key: []byte(key), Item: newInlineItem("value")}}}
				case request.Type() == wire.TypeGatherReceipt:
					return nil
				}
				return releaseEveryRank(request)
			})
			session := dialSession(t, broker)
			// The last call is that of the next round.
			for _, isCanceled := range []bool{true, true, false, false} {
				ctx, cancel := context.WithCancel(newContext(t, testTimeout))
				if cancelCall.Store(nil); isCanceled {
					cancelCall.Store(&cancel)
				}
				_, err := session.Allgather(ctx, "a", 0, 1, []byte("value"))
				cancel()
				expectEqual(t, "failure of the call", err != nil, isCanceled)
			}
			var keys []string
			for _, commit := range getRequests[*wire.Commit](broker) {
				_, key, _ := strings.Cut(string(commit.Body), kv.FormatGatherBarrier("a"))
				keys = append(keys, key)
			}
			expectEqual(t, "count of commits", len(keys), 4)
			expectEqual(t, "count of keys in the first round", len(slices.Compact(slices.Clone(keys[:3]))), 1)
			expectEqual(t, "reuse of the key in the next round", keys[3] == keys[0], false)
		})
	}
}
