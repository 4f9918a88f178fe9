package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/testcluster"
)

// faultShell fails the command with the number $FAULT_STEP: with status 75 before it runs, or with 3 afterwards.
const faultShell = `rootcast() {
	echo >>steps
	if [ "$(wc -l <steps)" != "$FAULT_STEP" ]; then command rootcast "$@"; return; fi
	[ "$FAULT_STATUS" = 75 ] || command rootcast "$@" >/dev/null
	return "$FAULT_STATUS"
}
`

// The manual's worker loop runs with a fault at each of its commands, and then again. Each job must be filed by its own result.
func TestManualWorkerLoopSurvivesFaults(t *testing.T) {
	manual, err := os.ReadFile("../../docs/command-line.md")
	requireNoError(t, err)
	loop := string(regexp.MustCompile(`(?s)\n(running=jobs/.*?\ndone\n)`).FindSubmatch(manual)[1])
	subtests := map[string]func(*fixture){}
	for step := 1; step <= 12; step++ {
		for _, status := range []int{3, 75} {
			prefix := fmt.Sprintf("jobs%d-%d/", step, status)
			subtests[strings.TrimSuffix(prefix, "/")] = func(f *fixture) {
				session, directory := f.openSession(1), f.T.TempDir()
				f.putValues(session, map[string]string{prefix + "pending/1": "touch ran1; false", prefix + "pending/2": "touch ran2"})
				script := "cd " + strconv.Quote(directory) + "\n" + faultShell + strings.ReplaceAll(loop, "jobs/", prefix)
				f.startProgram(1, "env", fmt.Sprint("FAULT_STEP=", step), fmt.Sprint("FAULT_STATUS=", status), "bash", "-c", script).waitForExit()
				f.startProgram(1, "bash", "-c", script).requireExit(0)
				f.startProgram(1, "sh", "-c", `echo $(rootcast list "$0")\;`, prefix).requireExit(0, prefix+"done/2 "+prefix+"failed/1;")
				runCommand(f.T, 0, "ls", filepath.Join(directory, "ran1"), filepath.Join(directory, "ran2"))
			}
		}
	}
	startFixture(t, devcluster.Options{MemberCount: 1, BrokerCount: 1}).runParallelSubtests(subtests)
}

// The exit status tells whether a write was applied.
func TestClosedPipeKeepsExitStatus(t *testing.T) {
	f := startFixture(t, devcluster.Options{MemberCount: 1, BrokerCount: 1})
	reader, writer, err := os.Pipe()
	requireNoError(t, err)
	requireNoError(t, reader.Close())
	defer writer.Close()
	for _, flag := range []string{"--json=true", "--json=false"} {
		command := exec.CommandContext(f.Ctx, testcluster.BuildBinary(t), "txn", flag, "--endpoint", f.getBroker(1).Endpoint)
		command.Stdin, command.Stdout, command.Stderr = strings.NewReader("if-value absent 1\nput key 1\n"), writer, writer
		if _ = command.Run(); command.ProcessState.ExitCode() != 1 {
			t.Errorf("txn %s ended with %s, expected exit status 1", flag, command.ProcessState)
		}
	}
}
