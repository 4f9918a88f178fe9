package apply

import (
	"slices"
	"sync"
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/event/simulated"
	"holloway.example/rootcast/internal/state/statemachine"
)

func TestUnappliedLogStopsAtUnsafeEntries(t *testing.T) {
	buildEntries := func(firstIndex uint64, terms ...uint64) (entries []*raftpb.Entry) {
		for offset, term := range terms {
			entries = append(entries, &raftpb.Entry{Index: new(firstIndex + uint64(offset)), Term: &term})
		}
		return entries
	}
	withChange := buildEntries(11, 1, 1, 1)
	withChange[1].Type = raftpb.EntryConfChange.Enum()
	restored := &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(uint64(12))}}
	for name, test := range map[string]struct {
		readies  []raft.Ready
		expected []uint64
	}{
		"uncommitted":       {[]raft.Ready{{Entries: buildEntries(11, 1, 1, 1, 1)}}, []uint64{11, 12, 13}},
		"gap":               {[]raft.Ready{{Entries: buildEntries(12, 1)}}, nil},
		"overwritten":       {[]raft.Ready{{Entries: buildEntries(11, 1, 1, 1)}, {Entries: buildEntries(12, 2, 2)}}, []uint64{11}},
		"membership change": {[]raft.Ready{{Entries: withChange}}, []uint64{11}},
		"checkpoint":        {[]raft.Ready{{Entries: buildEntries(11, 1, 1)}, {Snapshot: restored, Entries: buildEntries(13, 1)}}, nil},
	} {
		log := UnappliedLog{takenIndex: 10}
		for index := range test.readies {
			log.ObserveReady(&test.readies[index])
		}
		var indexes []uint64
		for _, entry := range log.takeEntries(nil, 13, 1) {
			indexes = append(indexes, entry.GetIndex())
		}
		if !slices.Equal(indexes, test.expected) {
			t.Errorf("%s: took indexes %v, expected %v", name, indexes, test.expected)
		}
	}
}

func TestPipelineFinishesJobsInOrderAndSamplesDigests(t *testing.T) {
	const entriesPerJob = 200
	world := simulated.NewWorld(1)
	pipeline := &Pipeline{Env: &base.Env{Loop: world.NewProcess(event.Peer{}).NewLoop()}, Applier: NewApplier(nil), OnExecuted: func() {}}
	pipeline.CreateWorkers()
	var finishedIndexes []uint64
	for job := range uint64(3) {
		var entries []*raftpb.Entry
		for offset := range uint64(entriesPerJob) {
			entries = append(entries, &raftpb.Entry{Index: new(job*entriesPerJob + offset + 1)})
		}
		pipeline.applyEntries(entries, func() {
			finishedIndexes = append(finishedIndexes, min((job+1)*entriesPerJob, pipeline.Applied.Snapshot.Index))
		})
	}
	world.Run(time.Second)
	if !slices.Equal(finishedIndexes, []uint64{200, 400, 600}) {
		t.Errorf("jobs finished with the published indexes %v, expected 200, 400 and 600", finishedIndexes)
	}
	if count := len(pipeline.Applied.Samples); count != 600/DigestSampleInterval {
		t.Errorf("there are %d digest samples, expected %d", count, 600/DigestSampleInterval)
	}
}

func TestReplayEndsBatchOfSmallOperations(t *testing.T) {
	const operationCount = 1 << 16
	var codec wire.Codec
	var entries []*raftpb.Entry
	commit := wire.CommitBody{Txn: kv.Txn{Operations: slices.Repeat([]kv.Operation{{Kind: kv.OperationPut, Key: "k"}}, operationCount)}}
	for index := range uint64(replayBatchBytes/replayWriteBytes/operationCount + 1) {
		commit.ID.Sequence = index + 1
		data := statemachine.EncodeEntry(0, statemachine.AppendCommit(nil, 0, codec.Append(nil, &commit)))
		entries = append(entries, &raftpb.Entry{Index: new(index + 1), Data: data})
	}
	applier, runs := NewApplier(nil), make(chan []*raftpb.Entry)
	var executor sync.WaitGroup
	executor.Go(func() { applier.executeRuns(runs) })
	runs <- entries
	runs <- nil // This is received once entries have been executed.
	pendingCount := applier.Machine.CountPendingWrites()
	close(runs)
	executor.Wait()
	if version := applier.Machine.State().Version; pendingCount != operationCount || version != uint64(len(entries)) {
		t.Errorf("%d writes were pending and the final version is %d, expected %d and %d", pendingCount, version, operationCount, len(entries))
	}
}
