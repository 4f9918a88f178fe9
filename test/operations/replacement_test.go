package operations

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/harness/testcluster"
)

func TestRestoreWaitsForBrokers(t *testing.T) {
	d := startDeployment(t, chainLayout)
	leaf, path := d.Brokers[1], filepath.Join(t.TempDir(), "backup")
	session := d.openSession(leaf)
	d.runAdminCommand(0, "backup", path)
	d.CommitOperations(session, client.PutOperation("discarded", []byte("value")))
	_, err := session.Get(d.Ctx, "discarded")
	requireNoError(t, err)
	requireNoError(t, d.Brokers[0].Pause())
	d.restartMembersEmpty()
	resumed := make(chan error)
	time.AfterFunc(4*time.Second, func() { resumed <- d.Brokers[0].Resume() })
	d.runAdminCommand(0, "restore", path)
	if _, err := session.Get(d.Ctx, "discarded"); !errors.Is(err, client.ErrWrongStore) {
		t.Errorf("a read in a session of the old store returned %v, expected %v", err, client.ErrWrongStore)
	}
	requireNoError(t, <-resumed)
}

// The member's disk is from when it was the only voter, and the two other voters may be running without it.
func TestForceRecoverCountsVotersOfClusterFile(t *testing.T) {
	d := startDeployment(t, layout{memberCount: 1, brokerCount: 1, fanout: 1})
	sole := d.Members[0]
	d.KillNodes(sole)
	requireNoError(t, os.RemoveAll(sole.WitnessDirectory))
	d.writeClusterFile(append(d.Members[:1:1], d.describeMember("second"), d.describeMember("third")), d.Brokers...)
	d.StartNodes(sole)
	d.waitForLog(sole, "the commit group has no leader", 1)
	output, err := exec.CommandContext(d.Ctx, testcluster.BuildBinary(t), "member", "force-recover", "--cluster", d.ClusterFile).CombinedOutput()
	if err == nil {
		t.Fatalf("force-recover succeeded with one of three voters: %s", output)
	}
	requireContains(t, string(output), "1 of 3 voters answer")
}
