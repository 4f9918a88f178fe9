package cli

import (
	"strings"
	"testing"

	"holloway.example/rootcast/internal/model/kv"
)

func TestMissingMajorityCountsOnlyListedVoters(t *testing.T) {
	absent := kv.MemberStatus{Role: kv.RoleUnreachable, IsVoter: true}
	demoted := kv.MemberStatus{Role: kv.RoleFollower, IsSpare: true}
	if err := checkMajority([]kv.MemberStatus{absent, absent, absent, demoted}); err == nil || !strings.Contains(err.Error(), "0 of 3 voters") {
		t.Errorf("error is %v, expected 0 of 3 voters", err)
	}
}
