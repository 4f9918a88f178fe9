package client

import (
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
