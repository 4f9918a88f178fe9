package simulation

import (
	"testing"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/state/statemachine"
)

func TestDigestTableAllowsOnlyIDRevisionBeforeElection(t *testing.T) {
	table := newDigestTable()
	for _, step := range []struct {
		name    string
		store   kv.StoreID
		index   uint64
		digest  byte
		isValid bool
	}{
		{"first ID", 1, 1, 1, true},
		{"other digest of the first ID", 1, 1, 2, false},
		{"revised ID", 2, 1, 2, true},
		{"first entry", 2, 2, 3, true},
		{"other digest of the first entry", 2, 2, 4, false},
		{"member that still has the first ID", 1, 1, 1, true},
		{"entry under the first ID", 1, 3, 5, false},
		{"new ID after the election", 3, 1, 6, false},
	} {
		err := table.recordSnapshot(&statemachine.Snapshot{Store: step.store, Index: step.index, Digest: statemachine.Digest{step.digest}})
		if (err == nil) != step.isValid {
			t.Errorf("%s: recordSnapshot returned %v, and isValid is %t", step.name, err, step.isValid)
		}
	}
}
