package raftnode

import (
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// proposer.joinBatches reuses its buffer, and the library's documentation promises no copy.
func TestRaftCopiesProposedData(t *testing.T) {
	storage := raft.NewMemoryStorage()
	metadata := &raftpb.SnapshotMetadata{Index: new(uint64(1)), Term: new(uint64(1)), ConfState: &raftpb.ConfState{Voters: []uint64{1}, AutoLeave: new(false)}}
	requireNoError(t, storage.ApplySnapshot(&raftpb.Snapshot{Metadata: metadata}))
	node, err := raft.NewRawNode(&raft.Config{ID: 1, ElectionTick: 2, HeartbeatTick: 1, Storage: storage, MaxInflightMsgs: 1, MaxSizePerMsg: 1 << 10})
	requireNoError(t, err)
	requireNoError(t, node.Campaign())
	node.Advance(node.Ready())
	buffer := []byte("proposed")
	requireNoError(t, node.Propose(buffer))
	clear(buffer)
	if entries := node.Ready().Entries; string(entries[len(entries)-1].GetData()) != "proposed" {
		t.Errorf("the entries are %v, expected a copy of the proposed data", entries)
	}
}
