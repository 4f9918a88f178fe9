package e2e

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/testcluster"
)

const (
	// idleShell keeps a shell alive, and lets it run its traps.
	idleShell = "while :; do sleep 0.1; done"
	// descendantsShell starts a child, an orphan in its own session, and a child that ignores SIGTERM.
	descendantsShell = `sleep 600 >/dev/null 2>&1 & child=$!
		orphan=$(setsid sh -c 'echo $$; exec sleep 600 >/dev/null 2>&1' &)
		trap '' TERM; sleep 600 >/dev/null 2>&1 & trap - TERM
		echo "pids $child $orphan $! started"
	`
)

// readDescendants returns the processes of descendantsShell. They are killed if the test fails.
func (p *program) readDescendants() []manifestNode {
	t := p.fixture.T
	t.Helper()
	p.waitForOutput("started")
	descendants := []manifestNode{{Name: "the child"}, {Name: "the orphan"}, {Name: "the child that ignores SIGTERM"}}
	_, err := fmt.Sscanf(p.getOutput(), "pids %d %d %d", &descendants[0].PID, &descendants[1].PID, &descendants[2].PID)
	requireNoError(t, err)
	for _, descendant := range descendants {
		// The handle is a pidfd, so a reused process ID is not signaled.
		process, err := os.FindProcess(descendant.PID)
		requireNoError(t, err)
		t.Cleanup(func() { _ = process.Kill() })
	}
	return descendants
}

func requireReaped(t *testing.T, processes []manifestNode) {
	t.Helper()
	for _, process := range processes {
		if syscall.Kill(process.PID, 0) == nil {
			t.Errorf("%s is still running", process.Name)
		}
	}
}

func TestExecSignals(t *testing.T) {
	startFixture(t, devcluster.Options{MemberCount: 1, BrokerCount: 2}).runParallelSubtests(map[string]func(*fixture){
		"while dialing": checkSignalWhileDialing,
		"nohup":         checkNohup,
		"user signals":  checkUserSignals,
		"preemption":    checkPreemption,
		"grace period":  checkGracePeriod,
		"descendants":   checkRankDescendants,
	})
}

func checkNohup(f *fixture) {
	for _, command := range []string{"exec -n 1", "lease run"} {
		launcher := f.startProgram(1, "sh", "-c", "exec nohup rootcast "+command+` sh -c "$0"`, `echo started; read -r line; kill -HUP $$; sleep 1; echo survived`)
		launcher.waitForOutput("started")
		launcher.sendSignal(syscall.SIGHUP)
		launcher.requireExit(0, "survived")
	}
}

func checkUserSignals(f *fixture) {
	const script = `trap 'echo "first$PMI_RANK"' USR1; trap 'echo "second$PMI_RANK"; exit 0' USR2; echo "started$PMI_RANK"; ` + idleShell
	for command, ranks := range map[string][]string{"exec -n 2": {"0", "1"}, "lease run": {""}} {
		launcher := f.startProgram(1, "sh", "-c", "exec rootcast "+command+` sh -c "$0"`, script)
		waitForRanks := func(word string) {
			for _, rank := range ranks {
				launcher.waitForOutput(word + rank)
			}
		}
		waitForRanks("started")
		requireNoError(f.T, launcher.command.Process.Signal(syscall.SIGUSR1))
		waitForRanks("first")
		requireNoError(f.T, launcher.command.Process.Signal(syscall.SIGUSR2))
		waitForRanks("second")
		launcher.requireExit(0)
	}
}

func checkPreemption(f *fixture) {
	// Only one launcher gets SIGTERM. The checkpoint uses PMI, and rank 0 ends it early with a nonzero status.
	launchers := f.startLaunchers(2, "preempted/1/", "-n", "2", "--ranks-per-node", "1", "--", "sh", "-c", pmiShell+`init
		trap 'sleep 4; pmi cmd=barrier_in; pmi cmd=finalize; sleep $((4 * PMI_RANK)); echo checkpointed; exit 143' TERM
		echo started; `+idleShell)
	// SIGTERM ends the wrapper script at once, and its child writes the checkpoint.
	const wrapper, child = `sh -c "$0"; exit`, `trap 'trap "" TERM; sleep 6; echo checkpointed; exit' TERM; echo started; ` + idleShell
	wrapped := f.startProgram(1, "rootcast", "exec", "-n", "1", "sh", "-c", wrapper, child)
	leased := f.startProgram(1, "rootcast", "lease", "run", "sh", "-c", wrapper, child)
	launchers[1].waitForOutput("started")
	for _, signaled := range []*program{launchers[0], wrapped, leased} {
		signaled.waitForOutput("started")
		requireNoError(f.T, signaled.command.Process.Signal(syscall.SIGTERM))
	}
	for _, launcher := range launchers {
		launcher.requireExit(2, "cmd=barrier_out rc=0", "checkpointed", "node 0: terminated signal received")
	}
	wrapped.requireExit(2, "checkpointed")
	leased.requireExit(143, "checkpointed")
	f.requireNoKeys("preempted/")
}

func checkGracePeriod(f *fixture) {
	const script = "trap 'echo ignored' TERM; echo started; " + idleShell
	expiring := f.startProgram(1, "rootcast", "exec", "-n", "1", "--grace-period", "1s", "sh", "-c", script)
	interrupted := f.startProgram(1, "rootcast", "exec", "-n", "1", "--grace-period", "1h", "sh", "-c", script)
	leased := f.startProgram(1, "rootcast", "lease", "run", "--grace-period", "1s", "sh", "-c", script)
	for _, signaled := range []*program{expiring, interrupted, leased} {
		signaled.waitForOutput("started")
		signaled.sendSignal(syscall.SIGTERM)
	}
	interrupted.waitForOutput("ignored")
	interrupted.sendSignal(syscall.SIGINT)
	expiring.requireExit(2)
	interrupted.requireExit(2)
	leased.requireExit(137)
}

func checkRankDescendants(f *fixture) {
	// The launcher inherits the shell's child, which is no part of the job and prints the launcher's last line.
	launcher := f.startProgram(1, "bash", "-c", `exec rootcast exec -n 1 sh -c "$0" 2> >(cat)`, descendantsShell+"read -r line; exit 5")
	descendants := launcher.readDescendants()
	launcher.requireExit(5, "rank 0 ended with exit status 5")
	requireReaped(f.T, descendants)
}

// checkSignalWhileDialing signals a launcher whose endpoint accepts the connection and never responds.
func checkSignalWhileDialing(f *fixture) {
	endpoint := filepath.Join(testcluster.CreateDirectory(f.T), "unresponsive.sock")
	listener, err := net.Listen("unix", endpoint)
	requireNoError(f.T, err)
	defer listener.Close()
	for _, number := range []syscall.Signal{syscall.SIGINT, syscall.SIGTERM} {
		launcher := f.startProgram(1, "rootcast", "exec", "-n", "1", "--endpoint", endpoint, "true")
		connection, err := listener.Accept()
		requireNoError(f.T, err)
		launcher.sendSignal(number)
		launcher.requireExit(2, number.String()+" signal received")
		_ = connection.Close()
	}
}
