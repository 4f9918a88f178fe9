package operations

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/testcluster"
)

func (d *deployment) addLearner(name string) *devcluster.Node {
	learner := d.describeMember(name)
	d.writeFile(d.ClusterFile, d.readFile(d.ClusterFile)+fmt.Sprintf("\n[[members]]\nname = %q\naddress = %q\nlearner = true\n", name, learner.Address))
	d.runAdminCommand(0, "cert", "issue", learner.Name)
	d.StartNodes(learner)
	d.runAdminCommand(0, "member", "add", learner.Name)
	return learner
}

func (d *deployment) waitForEqualLogs() {
	d.WaitForStatus(testcluster.Dial(d.T, d.Brokers[0]), func(status client.Status) error {
		if len(status.Members) != len(d.Members) {
			return fmt.Errorf("the status has %d members, expected %d", len(status.Members), len(d.Members))
		}
		for _, member := range status.Members {
			if expected := status.Members[0].LogEnd; member.LogEnd != expected {
				return fmt.Errorf("the log of %s ends at %+v, expected %+v", member.Name, member.LogEnd, expected)
			}
		}
		return nil
	})
}

// The only voter returns with an old disk, so only the learner has the last commit.
func TestStoreIsRecoveredFromLearner(t *testing.T) {
	d := startDeployment(t, layout{memberCount: 1, brokerCount: 1, fanout: 1})
	voter, learner := d.Members[0], d.addLearner("kv2")
	oldDisk := filepath.Join(d.Directory, "old")
	d.stopNodes(voter)
	requireNoError(t, os.CopyFS(oldDisk, os.DirFS(voter.DataDirectory)))
	d.StartNodes(voter)
	session := d.openSession(d.Brokers[0])
	last := d.CommitOperations(session, client.PutOperation("key", []byte("last")))
	expected := d.listStore(session)
	d.waitForEqualLogs()
	d.KillNodes(voter)
	requireNoError(t, errors.Join(os.RemoveAll(voter.DataDirectory), os.Rename(oldDisk, voter.DataDirectory)))
	d.StartNodes(voter)
	waitUntil(d.Ctx, t, func() error {
		output, err := exec.CommandContext(d.Ctx, testcluster.BuildBinary(t), "member", "force-recover", "--cluster", d.ClusterFile).CombinedOutput()
		if err == nil {
			t.Fatalf("force-recover abandoned the learner's log: %s", output)
		} else if !strings.Contains(string(output), `learner "kv2" has a more recent log`) {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	})

	path := filepath.Join(d.Directory, "backup")
	requireContains(t, runRootcast(t, 2, "backup", path, "--data-dir", learner.DataDirectory), "in use")
	emptyDirectory := t.TempDir()
	requireContains(t, runRootcast(t, 2, "backup", path, "--data-dir", emptyDirectory), "has no log")
	requireNoError(t, os.Remove(emptyDirectory)) // fails if the command created a file
	d.KillNodes(learner)
	if saved := parseLastToken(t, runRootcast(t, 0, "backup", path, "--data-dir", learner.DataDirectory)); saved != last {
		t.Fatalf("the backup has token %s, expected %s", saved, last)
	}
	d.restartMembersEmpty()
	restored := parseLastToken(t, d.runAdminCommand(0, "restore", path))
	connection := testcluster.Dial(t, d.Brokers[0])
	waitUntil(d.Ctx, t, func() error { return connection.NewSession().WaitForVersion(d.Ctx, restored) })
	requireEqualEntries(t, d.listStore(connection.NewSession()), expected)
}
