package cli

import (
	"testing"

	"holloway.example/rootcast/internal/model/kv"
)

func TestStalledCommitsAreRetryableError(t *testing.T) {
	for lagSeconds, expected := range map[float64]kv.Code{0: kv.CodeOK, 4: kv.CodeOK, 5: kv.CodeUnavailable} {
		err := checkCommitProgress([]kv.MemberStatus{{Role: kv.RoleFollower}, {Role: kv.RoleLeader, CommitLagSeconds: lagSeconds}})
		if kv.CodeOf(err) != expected {
			t.Errorf("a commit lag of %v s gives error %v, expected code %v", lagSeconds, err, expected)
		}
	}
}

func TestMissingLeaderIsRetryableError(t *testing.T) {
	if err := checkCommitProgress([]kv.MemberStatus{{Role: kv.RoleFollower}, {Role: kv.RoleFollower}}); !kv.IsRetryable(err) {
		t.Errorf("two followers without a leader give error %v, expected a retryable one", err)
	}
}
