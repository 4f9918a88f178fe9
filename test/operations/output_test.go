package operations

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"holloway.example/rootcast/internal/harness/testcluster"
)

func TestAdminCommandCompletesWithClosedOutput(t *testing.T) {
	d := startDeployment(t, layout{memberCount: 3, brokerCount: 1, fanout: 1})
	reader, writer, err := os.Pipe()
	requireNoError(t, err)
	defer writer.Close()
	requireNoError(t, reader.Close())
	requireLateFailure := func(arguments ...string) {
		t.Helper()
		command := exec.CommandContext(d.Ctx, testcluster.BuildBinary(t), append(arguments, "--cluster", d.ClusterFile)...)
		command.Stdout, command.Stderr = writer, writer
		if err := command.Run(); command.ProcessState.ExitCode() != 3 {
			t.Fatalf("%q ended with %v, expected exit status 3", arguments, err)
		}
	}
	d.runClientCommand(d.Brokers[0], 0, "put", "key", "restored-value")
	path := filepath.Join(t.TempDir(), "backup")
	requireLateFailure("backup", path)
	requireLateFailure("member", "transfer-leader")
	requireLateFailure("cert", "issue", "--renew")
	d.restartMembersEmpty()
	requireLateFailure("restore", path)
	requireContains(t, d.runClientCommand(d.Brokers[0], 0, "get", "key", "--latest"), "restored-value")
}
