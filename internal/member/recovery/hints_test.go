package recovery

import (
	"testing"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/membership"
	"holloway.example/rootcast/internal/rejoin"
)

func TestOnlyVoterOrOwnStoreRulesOutHint(t *testing.T) {
	const production, restored = 1, 2
	listed := []base.Peer{{Name: "kv1"}, {Name: "kv2"}, {Name: "kv3"}}
	for name, test := range map[string]struct {
		restoredMembers []base.Peer // the first one announces that store
		expected        kv.StoreID
	}{
		"trial restore on a spare": {[]base.Peer{{Name: "spare"}}, production},
		"restore with this member": {[]base.Peer{{Name: "spare"}, {Name: "kv1"}}, 0},
		"restore on a voter":       {[]base.Peer{{Name: "kv3"}}, restored},
	} {
		hints := storeHints{
			"kv2": {State: rejoin.State{Store: production}, members: membership.New(listed)},
			test.restoredMembers[0].Name: {
				State:      rejoin.State{Store: restored, Lineage: rejoin.NewRestoredLineage(production)},
				hasElected: true, members: membership.New(test.restoredMembers),
			},
		}
		if store := hints.findBest(listed, "kv1", nil).Store; store != test.expected {
			t.Errorf("%s: the best hint has store %s, expected %s", name, store, test.expected)
		}
	}
}
