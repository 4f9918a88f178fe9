package recovery

import (
	"testing"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/membership"
	"holloway.example/rootcast/internal/model/kv"
)

func TestBestHintIsOfListedMembersAndNotReplaced(t *testing.T) {
	const production, restored = 1, 2
	listed := []base.Peer{{Name: "kv1"}, {Name: "kv2"}, {Name: "kv3"}}
	for name, test := range map[string]struct {
		holder        string // of the restored store
		minGeneration uint64
		expected      kv.StoreID
	}{
		"trial on a spare":         {"spare", 0, production},
		"restore on a voter":       {"kv3", 0, restored},
		"restore on other members": {"spare", 1, 0},
	} {
		hints := storeHints{
			"kv2":       {store: production, members: membership.New(listed)},
			test.holder: {store: restored, generation: 1, members: membership.New([]base.Peer{{Name: test.holder}})},
		}
		if store := hints.findBest(listed, test.minGeneration).store; store != test.expected {
			t.Errorf("%s: the best hint has store %s, expected %s", name, store, test.expected)
		}
	}
}
