package adminclient

import (
	"errors"
	"strings"
	"testing"

	"holloway.example/rootcast/internal/member/recovery/rejoin"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/node/config"
	"holloway.example/rootcast/internal/state/statemachine"
)

func buildRow(name, role, store string, index uint64) kv.MemberStatus {
	return kv.MemberStatus{
		Name: name, Role: role, SupportedFeatureLevel: uint32(statemachine.NewestLevel),
		LogEnd: kv.LogEnd{StoreID: store, OriginStoreID: store, Term: min(index, 1) * 2, Index: index},
	}
}

// buildReport returns the report of the member of the first row.
func buildReport(rows ...kv.MemberStatus) memberReport {
	return memberReport{Member: config.Member{Name: rows[0].Name}, rows: rows}
}

func TestForceRecoverRefusesLeaderThatAnyMemberReports(t *testing.T) {
	isolated := buildReport(buildRow("kv1", kv.RoleFollower, "a", 5))
	absent := memberReport{Member: config.Member{Name: "kv3"}, err: errors.New("connection refused")}
	follower := buildRow("kv2", kv.RoleFollower, "a", 5)
	if err := checkReports([]memberReport{isolated, buildReport(follower), absent}, 0); err != nil {
		t.Errorf("without a leader, the error is %v", err)
	}
	err := checkReports([]memberReport{isolated, buildReport(follower, buildRow("kv3", kv.RoleLeader, "a", 5)), absent}, 0)
	if err == nil || !strings.Contains(err.Error(), `"kv3" is its leader`) {
		t.Errorf("error is %v, expected one that names the leader", err)
	}
}

func TestForceRecoverComparesLogsThatVoterDoesNotReach(t *testing.T) {
	own := buildRow("kv1", kv.RoleRecovering, "a", 5)
	for name, test := range map[string]struct {
		other                kv.MemberStatus
		isReached, isRefused bool
	}{
		"longer log":          {buildRow("kv4", kv.RoleFollower, "a", 6), false, true},
		"other store":         {buildRow("kv4", kv.RoleFollower, "b", 1), false, true},
		"equal log":           {buildRow("kv4", kv.RoleFollower, "a", 5), false, false},
		"empty disk":          {buildRow("kv4", kv.RoleRecovering, "", 0), false, false},
		"reached other store": {buildRow("kv4", kv.RoleRecovering, "b", 1), true, false},
	} {
		voter := buildReport(own)
		if test.isReached {
			voter = buildReport(own, test.other)
		}
		if err := checkUnreachedLogs(rejoin.Selection{}, &voter, []memberReport{voter, buildReport(test.other)}); (err != nil) != test.isRefused {
			t.Errorf("%s: error is %v, expected a refusal: %t", name, err, test.isRefused)
		}
	}
}

func TestForceRecoverAdvisesEmptyingOnlyVoterOfOtherStore(t *testing.T) {
	for store, isRefused := range map[string]bool{"a": false, "b": true, "": false} {
		voter := buildReport(buildRow("kv1", kv.RoleRecovering, store, uint64(len(store))))
		if err := checkOwnStore(rejoin.Selection{Store: 0xa}, &voter); (err != nil) != isRefused {
			t.Errorf("store %q: error is %v, expected a refusal: %t", store, err, isRefused)
		}
	}
}
