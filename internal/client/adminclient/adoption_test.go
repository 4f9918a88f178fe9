package adminclient

import (
	"testing"

	"holloway.example/rootcast/internal/model/kv"
)

func TestStoreServesOnlyWithItsOwnLeaderAndMajority(t *testing.T) {
	const oldStore, newStore kv.StoreID = 1, 2
	describeVoter := func(role string, store kv.StoreID) kv.MemberStatus {
		return kv.MemberStatus{Role: role, IsVoter: true, LogEnd: kv.LogEnd{StoreID: store.String()}}
	}
	leader, follower, recovering := describeVoter(kv.RoleLeader, newStore), describeVoter(kv.RoleFollower, newStore), describeVoter(kv.RoleRecovering, newStore)
	for name, members := range map[string][]kv.MemberStatus{
		"serving":           {leader, follower, recovering},
		"no leader":         {follower, follower, recovering},
		"no majority":       {leader, describeVoter(kv.RoleFollower, oldStore), recovering},
		"old store went on": {describeVoter(kv.RoleLeader, oldStore), describeVoter(kv.RoleFollower, oldStore), recovering},
	} {
		if isServing := isStoreServing(members, newStore); isServing != (name == "serving") {
			t.Errorf("%s: isStoreServing returned %t", name, isServing)
		}
	}
}
