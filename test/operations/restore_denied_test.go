package operations

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestRestoreDoesNotAwaitDeniedBroker(t *testing.T) {
	d := startDeployment(t, layout{memberCount: 3, brokerCount: 3, fanout: 3})
	denied, reissued := d.Brokers[1], d.Brokers[2]
	path := filepath.Join(t.TempDir(), "backup")
	d.runAdminCommand(0, "backup", path)
	d.runAdminCommand(0, "cert", "deny", denied.Name, reissued.Name)
	d.runAdminCommand(0, "cert", "issue", reissued.Name)
	d.KillNodes(reissued)
	d.StartNodes(reissued)
	d.restartMembersEmpty()
	output := d.runAdminCommand(0, "restore", path)
	requireContains(t, output, "1 brokers have denied certificates: "+denied.Name+".")
	if strings.Contains(output, "have not reported") {
		t.Errorf("restore waited for a broker until its timeout: %s", output)
	}
}

func TestTruncatedBackupDeniesNoStoppedMember(t *testing.T) {
	d := startDeployment(t, layout{memberCount: 3, brokerCount: 1, fanout: 1})
	path := filepath.Join(t.TempDir(), "backup")
	d.runAdminCommand(0, "backup", path)
	requireNoError(t, os.Truncate(path, int64(len(d.readFile(path))-1)))
	d.KillNodes(d.Members...)
	expected := d.readFile(d.ClusterFile)
	d.runAdminCommand(2, "restore", path, "--stopped", d.Members[0].Name)
	if actual := d.readFile(d.ClusterFile); actual != expected {
		t.Errorf("the cluster file is %q, expected %q", actual, expected)
	}
}
