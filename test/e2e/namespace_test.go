package e2e

import (
	"testing"

	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/testcluster"
)

func TestProgramIsRefusedWithProcOfAnotherNamespace(t *testing.T) {
	if output, status := testcluster.TryCommand(t, "unshare", "--pid", "--fork", "--mount-proc", "true"); status != 0 {
		t.Skipf("creating a PID namespace needs root: %s", output)
	}
	f := startFixture(t, devcluster.Options{MemberCount: 1, BrokerCount: 1})
	for _, script := range []string{"rootcast lease run -- true; exit $?", "rootcast exec -n 1 -- true; exit $?"} {
		f.startProgram(1, "unshare", "--pid", "--fork", "sh", "-c", script).requireExit(2, "another PID namespace")
		f.startProgram(1, "unshare", "--pid", "--fork", "--mount-proc", "sh", "-c", script).requireExit(0, "")
	}
}
