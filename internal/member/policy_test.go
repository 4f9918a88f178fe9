package member

import (
	"testing"

	"holloway.example/rootcast/internal/model/admin"
	"holloway.example/rootcast/internal/model/kv"
)

func TestIsolatedLeaderReportsNoPolicy(t *testing.T) {
	leader, _ := startIdleCluster(t, 3, 0)
	leader.cluster.requireNoError(openAdminStream(leader, admin.ReadPolicyRequest{}).waitForReply())
	leader.cluster.setIsolated(leader, true)
	if err := openAdminStream(leader, admin.ReadPolicyRequest{}).waitForReply(); !kv.IsRetryable(err) {
		t.Errorf("a leader without a majority answered with error %v, expected a retryable one", err)
	}
}
