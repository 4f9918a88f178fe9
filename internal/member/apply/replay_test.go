package apply

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/statemachine"
	"holloway.example/rootcast/internal/state/txn"
)

func TestReplayEndsBatchOfSmallOperations(t *testing.T) {
	const operationCount = 1 << 16
	var codec wire.Codec
	var entries []*raftpb.Entry
	commit := wire.CommitBody{Txn: kv.Txn{Operations: slices.Repeat([]kv.Operation{{Kind: kv.OperationPut, Key: "k"}}, operationCount)}}
	for index := range uint64(replayBatchBytes/txn.Cost{KeyCount: operationCount}.EstimateRetainedBytes() + 1) {
		commit.ID.Sequence = index + 1
		data := statemachine.EncodeEntry(0, statemachine.AppendCommit(nil, 0, codec.Append(nil, &commit)))
		entries = append(entries, &raftpb.Entry{Index: new(index + 1), Data: data})
	}
	applier := NewApplier(nil)
	applier.replayRun(entries)
	if update := applier.Machine.Publish(); update.Cost.KeyCount != operationCount || update.Version != uint64(len(entries)) {
		t.Errorf("%d writes were pending and the final version is %d, expected %d and %d", update.Cost.KeyCount, update.Version, operationCount, len(entries))
	}
}
