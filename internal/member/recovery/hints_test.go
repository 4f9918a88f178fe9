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

func TestForcedTrialDoesNotRuleOutStoreOfAddedMember(t *testing.T) {
	const production, trial, forced = 1, 2, 3
	listed := []base.Peer{{Name: "kv1"}, {Name: "kv2"}}
	additions := additionTable{{Store: production, RaftID: 1}: kv.NewStoreList(trial)}
	for origin, expected := range map[kv.StoreID]kv.StoreID{trial: production, production: 0} {
		hints := storeHints{
			"kv2": {State: rejoin.State{Store: production}, members: membership.New(listed)},
			"spare": {
				State:      rejoin.State{Store: forced, Lineage: rejoin.Lineage{Replaced: kv.NewStoreList(trial, production), Origin: origin}},
				hasElected: true, members: membership.New([]base.Peer{{Name: "kv1"}, {Name: "spare"}}),
			},
		}
		if store := hints.findBest(listed, "kv1", additions).Store; store != expected {
			t.Errorf("origin %s: the best hint has store %s, expected %s", origin, store, expected)
		}
	}
}
