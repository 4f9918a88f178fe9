package e2e

import (
	"strings"
	"syscall"
	"testing"

	"holloway.example/rootcast/internal/cli/devcluster"
)

func TestPreemption(t *testing.T) {
	startFixture(t, devcluster.Options{MemberCount: 1, BrokerCount: 2}).runParallelSubtests(map[string]func(*fixture){
		"no other signal":               checkSIGTERMIsOnlySignal,
		"blocked SIGTERM":               checkBlockingRankIsNotStopped,
		"step of a rank without a mark": checkUnmarkedRankKeepsStep,
		"exit beside a barrier":         checkExitBesideBarrierKeepsPMI,
		"cancellation after an exit":    func(f *fixture) { checkCancellationEndsGracePeriod(f, "exited/1/", "exit") },
		"cancellation after an abort":   func(f *fixture) { checkCancellationEndsGracePeriod(f, "aborted/1/", "pmi cmd=abort; exit") },
		"grace period above a timeout":  checkExitedNodeOutlastsTimeout,
	})
}

// checkSIGTERMIsOnlySignal has a parent whose child ignores SIGTERM, so no SIGCHLD is due.
func checkSIGTERMIsOnlySignal(f *fixture) {
	const script = `$| = 1; pipe(my $reader, my $writer); $SIG{TERM} = "IGNORE";
		unless (fork) { close $writer; <$reader>; exit }
		$SIG{$_} = sub { $received .= shift } for qw(CHLD CONT TERM);
		print "started\n"; select(undef, undef, undef, 0.01) until $received =~ /TERM/;
		select(undef, undef, undef, 0.5); print "received $received;\n"`
	for _, command := range []string{"exec -n 1 --pmix-helper=", "lease run"} {
		job := f.startProgram(1, append(strings.Fields("rootcast "+command), "perl", "-e", script)...)
		job.waitForOutput("started")
		requireNoError(f.T, job.command.Process.Signal(syscall.SIGTERM))
		job.waitForExit()
		requireContains(f.T, job.getOutput(), "received TERM;")
	}
}

// checkBlockingRankIsNotStopped has a rank that always blocks SIGTERM, as for signalfd(2). Its step gets no SIGTERM.
func checkBlockingRankIsNotStopped(f *fixture) {
	requirePackage(f.T, "python3", debianPython, "-c", "import signal")
	job := f.startProgram(1, "rootcast", "exec", "-n", "1", "--pmix-helper=", debianPython, "-c", `import os, signal, time
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM, signal.SIGCONT])
print("started", flush=True)
while signal.SIGTERM not in signal.sigpending(): time.sleep(0.01)
step = os.posix_spawnp("sleep", ["sleep", "1"], {}, setsigmask=[])
print(f"step status {os.waitpid(step, 0)[1]}, continued {signal.SIGCONT in signal.sigpending()};")`)
	job.waitForOutput("started")
	requireNoError(f.T, job.command.Process.Signal(syscall.SIGTERM))
	job.requireExit(2, "step status 0, continued False;")
}

// checkUnmarkedRankKeepsStep has a rank whose real limits prevent the launcher's mark. Its child, in which the signal stays pending, delays the end of the walks.
func checkUnmarkedRankKeepsStep(f *fixture) {
	const script = `use POSIX; $| = 1;
		unless (fork) { sigprocmask(SIG_BLOCK, POSIX::SigSet->new(SIGTERM)); print "started\n"; sleep 3; exit }
		$SIG{TERM} = sub { $SIG{TERM} = "DEFAULT"; sigprocmask(SIG_SETMASK, POSIX::SigSet->new); fork or exec "sh", "-c", "sleep 1 && echo saved"; exit };
		print "ready\n"; sleep 600`
	job := f.startProgram(1, "rootcast", "exec", "-n", "1", "--pmix-helper=", "prlimit", "--rttime=1000000", "--rss=4096", "perl", "-e", script)
	job.waitForOutput("started")
	job.waitForOutput("ready")
	requireNoError(f.T, job.command.Process.Signal(syscall.SIGTERM))
	job.requireExit(2, "saved")
}

// preemptBesideBarrier preempts a job of two nodes. Rank 0 waits in a barrier, rank 1 runs exitHandler, and the ranks of node 1 run checkpointHandler.
func (f *fixture) preemptBesideBarrier(prefix, exitHandler, checkpointHandler string, flags ...string) []*program {
	const script = pmiShell + `init; pmi "cmd=put kvsname=$name key=address$PMI_RANK value=host$PMI_RANK"; pmi cmd=barrier_in
		case $PMI_RANK in 0) echo cmd=barrier_in >&3;; 1) trap "$0" TERM;; *) trap "$1" TERM;; esac
		echo "started$PMI_RANK"; ` + idleShell
	launchers := f.startLaunchers(2, prefix, append(flags, "-n", "4", "--ranks-per-node", "2", "--pmix-helper=", "--grace-period", "1h",
		"--", "sh", "-c", script, exitHandler, checkpointHandler)...)
	for index, rank := range "0123" {
		launchers[index/2].waitForOutput("started" + string(rank))
	}
	requireNoError(f.T, launchers[0].command.Process.Signal(syscall.SIGTERM))
	return launchers
}

// checkExitBesideBarrierKeepsPMI ends with a barrier, which must fail and not wait for the grace period.
func checkExitBesideBarrierKeepsPMI(f *fixture) {
	launchers := f.preemptBesideBarrier("served/1/", "exit", `sleep 1; pmi "cmd=get kvsname=$name key=address1"; pmi cmd=barrier_in; exit`)
	launchers[1].requireExit(2, "rc=0 value=host1", "node 0: terminated signal received")
	launchers[0].requireExit(2, "node 0: terminated signal received")
	f.requireNoKeys("served/")
}

func checkCancellationEndsGracePeriod(f *fixture, prefix, exitHandler string) {
	launchers := f.preemptBesideBarrier(prefix, exitHandler, "sleep 1; echo checkpointing; sleep 3600")
	launchers[1].waitForOutput("checkpointing")
	_, err := f.openSession(1).DeletePrefix(f.Ctx, prefix)
	requireNoError(f.T, err)
	for _, launcher := range launchers {
		launcher.requireExit(2)
	}
}

// checkExitedNodeOutlastsTimeout has a node whose ranks have exited wait for another's checkpoint for longer than --timeout.
func checkExitedNodeOutlastsTimeout(f *fixture) {
	if testing.Short() {
		f.T.Skip("the checkpoint takes 12 s")
	}
	launchers := f.startLaunchers(2, "outlasting/1/", "-n", "3", "--ranks-per-node", "1,2", "--pmix-helper=", "--timeout", "10s", "--", "sh", "-c",
		pmiShell+`init; pmi cmd=barrier_in
		case $PMI_RANK in 1) trap 'pmi cmd=barrier_in; sleep 3; exit' TERM;; 2) trap 'pmi cmd=barrier_in; exec 3>&-; sleep 12; echo checkpointed; exit' TERM;; esac
		echo "started$PMI_RANK"; `+idleShell)
	for rank, nodeIndex := range map[string]int{"0": 0, "1": 1, "2": 1} {
		launchers[nodeIndex].waitForOutput("started" + rank)
	}
	requireNoError(f.T, launchers[0].command.Process.Signal(syscall.SIGTERM))
	launchers[0].requireExit(2, "node 0: terminated signal received")
	launchers[1].requireExit(2, "checkpointed")
}
