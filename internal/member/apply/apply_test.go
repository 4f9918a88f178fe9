package apply

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/event/simulated"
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
