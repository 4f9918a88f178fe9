package apply

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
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
