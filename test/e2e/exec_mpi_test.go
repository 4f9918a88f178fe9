package e2e

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"holloway.example/rootcast/internal/cli/devcluster"
)

// compileMPIProgram skips the test unless the environment variable prefixVariable names the directory of an MPI installation.
func compileMPIProgram(t *testing.T, prefixVariable, sourcePath string) string {
	t.Helper()
	prefix := os.Getenv(prefixVariable)
	if prefix == "" {
		t.Skipf("%s is not set: see .ci/run", prefixVariable)
	}
	binary := filepath.Join(t.TempDir(), "program")
	runCommand(t, 0, "cc", "-o", binary, sourcePath, "-I"+prefix+"/include", "-L"+prefix+"/lib", "-Wl,-rpath,"+prefix+"/lib", "-lmpi")
	return binary
}

func TestExecWithMPILibraries(t *testing.T) {
	shared := startFixture(t, devcluster.Options{MemberCount: 1, BrokerCount: 2})
	for name, test := range map[string]func(*fixture){
		"MPICH 5":           checkMPICH5Exits,
		"deferred finalize": checkDeferredFinalize,
		"MPICH 5 abort":     checkMPICH5Abort,
		"second program":    checkSecondProgram,
		"repeated init":     checkRepeatedInit,
		"MPICH 5 sequence":  checkMPICH5Sequence,
		"serial step":       checkSerialStep,
		"preempted script":  checkPreemptedScript,
		"preempted peer":    checkPreemptedPeerExit,
		"preempted init":    checkPreemptedInit,
		"missing init":      checkMissingInit,
		"late barrier":      checkLateFirstBarrier,
	} {
		t.Run(name, func(t *testing.T) { test(shared.newSubtestFixture(t)) })
	}
}

func checkMPICH5Exits(f *fixture) {
	binary := compileMPIProgram(f.T, "ROOTCAST_MPICH5_PREFIX", "testdata/immediate_exit.c")
	f.startProgram(1, "rootcast", "exec", "-n", "2", binary).requireExit(0)
	for _, launcher := range f.startLaunchers(2, "mpich/1/", "-n", "3", "--ranks-per-node", "2", binary) {
		launcher.requireExit(0)
	}
	for _, launcher := range f.startLaunchers(2, "mpich/2/", "-n", "3", "--ranks-per-node", "2", "--finalize-timeout", "100ms", binary, "early") {
		launcher.requireExit(2, "rank 1 exited without finalizing")
	}
}

// checkMPICH5Abort tells MPI_Abort from _exit after MPI_Finalize. With OFI, both exit with 0 after the same PMI requests.
func checkMPICH5Abort(f *fixture) {
	aborting := compileMPIProgram(f.T, "ROOTCAST_MPICH5_PREFIX", "testdata/abort_self.c")
	finalizing := compileMPIProgram(f.T, "ROOTCAST_MPICH5_PREFIX", "testdata/immediate_exit.c")
	for _, network := range []string{"ucx", "ofi"} {
		variable := "MPIR_CVAR_CH4_NETMOD=" + network
		f.startProgram(1, "rootcast", "exec", "-n", "1", "env", variable, aborting).requireExit(2, "called MPI_Abort")
		f.startProgram(1, "rootcast", "exec", "-n", "2", "env", variable, finalizing).requireExit(0)
	}
}

// checkMissingInit has rank 0 wait outside PMI, as in MPI_Init, for a rank that never sends init.
func checkMissingInit(f *fixture) {
	for _, test := range []struct{ timeout, script, fragment string }{
		{"1h", "exit 0", "rank 1 exited without initializing PMI"},
		{"1h", "{ sleep 1; exit 0; }", "rank 1 exited without initializing PMI"},
		{refusalTimeout.String(), "exec sleep 600", "only 1 of the node's 2 ranks initialized PMI"},
	} {
		f.startProgram(1, "rootcast", "exec", "-n", "2", "--timeout", test.timeout, "sh", "-c",
			`[ "$PMI_RANK" = 0 ] || `+test.script+"\n"+mpich5Shell+"exec sleep 600").requireExit(2, test.fragment)
	}
}

// checkSecondProgram has rank 1 leave its second program early, or skip it, while rank 0 waits outside PMI.
func checkSecondProgram(f *fixture) {
	for script, fragment := range map[string]string{mpich5Shell: "rank 1 exited without finalizing", "": "rank 1 exited without initializing PMI for program 2"} {
		f.startProgram(1, "rootcast", "exec", "-n", "2", "--finalize-timeout", "1ms", "sh", "-c", mpich5Shell+"pmi cmd=barrier_in; pmi cmd=finalize\n"+
			`if [ "$PMI_RANK" = 0 ]; then `+mpich5Shell+"exec sleep 600; fi\n"+script).requireExit(2, fragment)
	}
}

// checkRepeatedInit has rank 1 start a program after one that did not finalize, while rank 0 waits outside PMI.
func checkRepeatedInit(f *fixture) {
	f.startProgram(1, "rootcast", "exec", "-n", "2", "--finalize-timeout", "1h", "sh", "-c",
		pmiShell+`init; [ "$PMI_RANK" = 1 ] || exec sleep 600; init; exit 9`).requireExit(2, "program 1 of rank 1 exited without finalizing")
	// In a preempted job, the next program may write the checkpoint.
	launcher := f.startProgram(1, "rootcast", "exec", "-n", "1", "sh", "-c", pmiShell+`trap 'init; pmi cmd=barrier_in; exit' TERM; init; echo started; `+idleShell)
	launcher.waitForOutput("started")
	launcher.sendSignal(syscall.SIGTERM)
	launcher.requireExit(2, "cmd=barrier_out rc=0")
}

// checkMPICH5Sequence runs a program after one that aborted or skipped MPI_Finalize, and after one that called _exit after MPI_Finalize.
func checkMPICH5Sequence(f *fixture) {
	succeeding := compileMPIProgram(f.T, "ROOTCAST_MPICH5_PREFIX", "testdata/immediate_exit.c")
	failing := compileMPIProgram(f.T, "ROOTCAST_MPICH5_PREFIX", "testdata/abort_self.c")
	for _, network := range []string{"ucx", "ofi"} {
		script := "export MPIR_CVAR_CH4_NETMOD=" + network + `; "$0"; "$1" && "$1"`
		f.startProgram(1, "rootcast", "exec", "-n", "1", "sh", "-c", script, failing, succeeding).requireExit(2, "program 1 of rank 0", "called MPI_Abort")
		f.startProgram(1, "rootcast", "exec", "-n", "2", "--finalize-timeout", "1ms", "env", "MPIR_CVAR_CH4_NETMOD="+network,
			"sh", "-c", `"$0" early; "$0"; exit 9`, succeeding).requireExit(2, "program 1 of rank 1 exited without finalizing")
		for _, launcher := range f.startLaunchers(2, "sequence/"+network+"/", "-n", "3", "--ranks-per-node", "2", "sh", "-c", script, succeeding, succeeding) {
			launcher.requireExit(0)
		}
	}
}

// checkSerialStep has rank 0 run a step between two programs that is longer than --finalize-timeout.
// Rank 1 waits for the start of that step, so both have called MPI_Finalize before the timeout starts.
func checkSerialStep(f *fixture) {
	binary := compileMPIProgram(f.T, "ROOTCAST_MPICH5_PREFIX", "testdata/immediate_exit.c")
	f.startProgram(1, "rootcast", "exec", "-n", "2", "--finalize-timeout", "1ms", "env", "MPIR_CVAR_CH4_NETMOD=ofi", "sh", "-ec", pmiShell+`"$0"
		if [ "$PMI_RANK" = 0 ]; then touch "$0.ended"; sleep 3; fi
		until [ -e "$0.ended" ]; do sleep 0.1; done
		"$0"; pmi cmd=finalize # The timeout would also apply to an ambiguous exit of the script.`, binary).requireExit(0)
}

// checkPreemptedScript has rank 0 end its first program later than --finalize-timeout. The next init of rank 1 must wait for that.
func checkPreemptedScript(f *fixture) {
	f.preemptMPICH5Ranks(`if [ "$PMI_RANK" = 0 ]; then sleep 1; touch "$0"; fi
		init; [ -e "$0" ] && echo "ordered$PMI_RANK"`).requireExit(2, "ordered0", "ordered1")
}

// checkPreemptedPeerExit has rank 0 exit with a nonzero status. The next init of rank 1 must not wait for it.
func checkPreemptedPeerExit(f *fixture) {
	f.preemptMPICH5Ranks(`[ "$PMI_RANK" = 1 ] || exit 143; init; echo admitted`).requireExit(2, "admitted")
}

// checkPreemptedInit has rank 1 leave the response to an init unread, as a program does that SIGTERM ends while it waits.
// The next program must read the responses to its own requests.
func checkPreemptedInit(f *fixture) {
	f.preemptMPICH5Ranks(`[ "$PMI_RANK" = 0 ] || echo cmd=init pmi_version=1 pmi_subversion=1 >&3
		init; echo "rank$PMI_RANK $(pmi cmd=get_appnum | grep -o cmd=appnum)"`).requireExit(2, "rank0 cmd=appnum", "rank1 cmd=appnum")
}

// preemptMPICH5Ranks preempts two ranks in their first program. They then run handler, in which $0 is an unused path.
func (f *fixture) preemptMPICH5Ranks(handler string) *program {
	launcher := f.startProgram(1, "rootcast", "exec", "-n", "2", "--finalize-timeout", "1ms", "--grace-period", "1h", "sh", "-c",
		mpich5Shell+"trap '"+handler+`; exit' TERM; echo "started$PMI_RANK"; `+idleShell, filepath.Join(f.T.TempDir(), "ended"))
	launcher.waitForOutput("started0")
	launcher.waitForOutput("started1")
	launcher.sendSignal(syscall.SIGTERM)
	return launcher
}

func TestExecFinalizeTimeoutJudgesOnlyRanks(t *testing.T) {
	f := startFixture(t, devcluster.Options{MemberCount: 1, BrokerCount: 2})
	startJob := func(prefix, script string) []*program {
		return f.startLaunchers(2, prefix, "-n", "2", "--ranks-per-node", "1", "--finalize-timeout", "2s", "--timeout", "1h", "sh", "-c", mpich5Shell+script)
	}
	for _, launcher := range startJob("running/1/", "sleep $((600 * PMI_RANK))") {
		launcher.requireExit(2, "rank 0 exited without finalizing")
	}

	launchers := startJob("outage/1/", `trap 'exit 0' USR1; echo started; `+idleShell)
	for _, launcher := range launchers {
		launcher.waitForOutput("started")
	}
	requireNoError(t, f.Members[0].Pause())
	for _, launcher := range launchers {
		launcher.sendSignal(syscall.SIGUSR1)
	}
	time.Sleep(5 * time.Second)
	requireNoError(t, f.Members[0].Resume())
	for _, launcher := range launchers {
		launcher.requireExit(0)
	}
}

// mpich5Shell sends the requests of MPI_Init in MPICH 5 on a single node.
const mpich5Shell = pmiShell + `init; pmi "cmd=get kvsname=$name key=PMI_mpi_memory_alloc_kinds"` + "\n"

func checkDeferredFinalize(f *fixture) {
	for _, test := range []struct {
		finalizeTimeout, script string
		status                  int
		fragment                string
	}{
		{"1ms", "pmi cmd=barrier_in; sleep $PMI_RANK; echo finished$PMI_RANK", 0, "finished1"},
		{"1h", "sleep $PMI_RANK; echo finished$PMI_RANK", 0, "finished1"},
		{"1ms", "sleep $((600 * PMI_RANK))", 2, "rank 0 exited without finalizing"},
		{"1h", `[ "$PMI_RANK" = 0 ] || pmi cmd=barrier_in`, 2, "one has exited while the other waits"},
	} {
		f.startProgram(1, "rootcast", "exec", "-n", "2", "--finalize-timeout", test.finalizeTimeout,
			"sh", "-c", mpich5Shell+test.script).requireExit(test.status, test.fragment)
	}
}

// checkLateFirstBarrier has two ranks enter their first barrier, that of MPI_Finalize, more than --timeout apart.
func checkLateFirstBarrier(f *fixture) {
	f.startProgram(1, "rootcast", "exec", "-n", "2", "--timeout", refusalTimeout.String(), "sh", "-c", mpich5Shell+`
		if [ "$PMI_RANK" = 0 ]; then touch "$0"; sleep 5; fi
		until [ -e "$0" ]; do sleep 0.1; done
		pmi cmd=barrier_in; pmi cmd=finalize`, filepath.Join(f.T.TempDir(), "initialized")).requireExit(0, "cmd=barrier_out rc=0")
}
