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
