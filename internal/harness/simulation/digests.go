package simulation

import (
	"fmt"
	"slices"

	"holloway.example/rootcast/internal/member"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/state/statemachine"
)

// digestTable holds the first digest that any member published at each log index. A digest covers the
// store's ID, which package rejoin may replace until the first election, so member.BootstrapIndex has one for each ID.
type digestTable struct {
	digests    map[digestKey]statemachine.Digest
	stores     map[kv.StoreID]bool
	finalStore kv.StoreID // zero until a member has published an index above member.BootstrapIndex
	// forcedStores holds the IDs that the operator has requested for forced recoveries, in order.
	forcedStores []kv.StoreID
}

type digestKey struct {
	store kv.StoreID
	index uint64
}

func newDigestTable() digestTable {
	return digestTable{digests: map[digestKey]statemachine.Digest{}, stores: map[kv.StoreID]bool{}}
}

// recordSnapshot returns an error if snapshot contradicts an earlier one.
func (t *digestTable) recordSnapshot(snapshot *statemachine.Snapshot) error {
	store, index := snapshot.Store, snapshot.Index
	if t.finalStore != 0 && store != t.finalStore && !slices.Contains(t.forcedStores, store) && (index > member.BootstrapIndex || !t.stores[store]) {
		return fmt.Errorf("has store %s at index %d, after an election in store %s", store, index, t.finalStore)
	}
	key := digestKey{store, index}
	if expected, isKnown := t.digests[key]; isKnown && snapshot.Digest != expected {
		return fmt.Errorf("has digest %.8x at index %d, and an earlier update had %.8x", snapshot.Digest, index, expected)
	}
	t.digests[key], t.stores[store] = snapshot.Digest, true
	if index > member.BootstrapIndex && !slices.Contains(t.forcedStores, store) {
		t.finalStore = store
	}
	return nil
}
