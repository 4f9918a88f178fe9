package raftnode

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/member/recovery/rejoin"
)

func TestFindConflict(t *testing.T) {
	const ownTerm = 6
	applied := rejoin.Position{Term: 5, Index: 10}
	buildAppend := func(term, commit, previousTerm, previousIndex uint64, entryTerms ...uint64) *raftpb.Message {
		message := &raftpb.Message{Type: new(raftpb.MsgApp), Term: &term, Commit: &commit, LogTerm: &previousTerm, Index: &previousIndex}
		for offset, entryTerm := range entryTerms {
			message.Entries = append(message.Entries, &raftpb.Entry{Term: &entryTerm, Index: new(previousIndex + 1 + uint64(offset))})
		}
		return message
	}
	buildCheckpoint := func(term, index uint64) *raftpb.Message {
		return &raftpb.Message{Type: new(raftpb.MsgSnap), Snapshot: &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Term: &term, Index: &index}}}
	}
	for name, test := range map[string]struct {
		message  *raftpb.Message
		expected bool
	}{
		"repeated entries":                     {buildAppend(7, 12, 4, 8, 5, 5, 7), false},
		"later entries":                        {buildAppend(7, 12, 7, 11, 7), false},
		"probe from the start":                 {buildAppend(7, 0, 0, 0), false},
		"other term at the index":              {buildAppend(7, 0, 7, 10), true},
		"later term before the index":          {buildAppend(7, 0, 4, 7, 7), true},
		"earlier term after the index":         {buildAppend(7, 0, 4, 11), true},
		"deposed leader's uncommitted entries": {buildAppend(4, 9, 4, 9, 4, 4), false},
		"earlier leader's committed entries":   {buildAppend(4, 10, 4, 9, 4), true},
		"later checkpoint":                     {buildCheckpoint(7, 20), false},
		"checkpoint of a later term, but less": {buildCheckpoint(7, 9), true},
	} {
		if _, isFound := findConflict(test.message, applied, ownTerm); isFound != test.expected {
			t.Errorf("%s: isFound is %t, expected %t", name, isFound, test.expected)
		}
	}
}
