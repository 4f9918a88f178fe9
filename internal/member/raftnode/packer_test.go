package raftnode

import (
	"bytes"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/statemachine"
)

func buildPackableEntry(term, index uint64) *raftpb.Entry {
	var batch []byte
	for sequence := uint64(0); len(batch) < minPackedEntryBytes; sequence++ {
		body := wire.CommitBody{ID: wire.CommitID{Client: [16]byte{byte(term), byte(index)}, Sequence: sequence}}
		batch = statemachine.AppendCommit(batch, 1<<62+sequence, new(wire.Codec).Append(nil, &body))
	}
	return &raftpb.Entry{Term: &term, Index: &index, Data: statemachine.EncodeEntry(0, batch)}
}

func TestEntryIsPackedOnceUntilItIsEvicted(t *testing.T) {
	var packer appendPacker
	packEntry := func(term, index uint64) *raftpb.Entry {
		original := buildPackableEntry(term, index)
		packed := packer.packEntry(original)[0]
		if data, err := statemachine.UnpackEntry(packed.Data); err != nil || !bytes.Equal(data, original.Data) {
			t.Fatalf("entry %d of term %d unpacks to other data, with error %v", index, term, err)
		}
		return packed
	}
	firstResults := map[uint64]*raftpb.Entry{}
	for _, index := range []uint64{3, 4, 1, 5, 2} {
		firstResults[index] = packEntry(1, index)
	}
	packEntry(2, 5)
	requireCachedFrom := func(firstIndex uint64) {
		t.Helper()
		for index := uint64(1); index <= 5; index++ {
			if isCached := packEntry(1, index) == firstResults[index]; isCached != (index >= firstIndex) {
				t.Fatalf("entry %d was cached: %t, expected those from %d on", index, isCached, firstIndex)
			}
		}
	}
	requireCachedFrom(1)
	packer.evictEntries(2, packer.cachedBytes)
	requireCachedFrom(3)
	packer.evictEntries(0, packer.cachedBytes/2)
	requireCachedFrom(4)
	if packer.evictEntries(5, packer.cachedBytes); len(packer.cached) != 0 || packer.cachedBytes != 0 {
		t.Fatalf("%d entries of %d bytes remain, expected none", len(packer.cached), packer.cachedBytes)
	}
}
