package e2e

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"holloway.example/rootcast/internal/devcluster"
)

func TestExecOutcome(t *testing.T) {
	startFixture(t, devcluster.Options{MemberCount: 1, BrokerCount: 2}).runParallelSubtests(map[string]func(*fixture){
		"simultaneous failures": checkSimultaneousFailures,
		"preempted wrapper":     checkPreemptedWrapper,
		"rank signaled first":   checkRankSignaledFirst,
		"output filter":         checkOutputFilter,
		"exit after a barrier":  checkExitAfterEmptyBarrier,
	})
}

// startTwoNodeJob returns once each node's rank has started script.
func (f *fixture) startTwoNodeJob(prefix, script string) []*program {
	launchers := f.startLaunchers(2, prefix, "-n", "2", "--ranks-per-node", "1", "sh", "-c", pmiShell+"echo started; "+script)
	for _, launcher := range launchers {
		launcher.waitForOutput("started")
	}
	return launchers
}

func checkSimultaneousFailures(f *fixture) {
	for index := range 5 {
		launchers := f.startTwoNodeJob(fmt.Sprintf("simultaneous/%d/", index), "init; pmi cmd=barrier_in; exit $((7 + PMI_RANK))")
		status := launchers[0].waitForExit()
		launchers[1].requireExit(status, fmt.Sprintf("rank %d ended", status-7))
	}
}

func checkPreemptedWrapper(f *fixture) {
	launcher := f.startProgram(1, "rootcast", "exec", "-n", "1", "sh", "-c", `sh -c "$0"; exit`,
		pmiShell+`init; trap 'sleep 1; pmi cmd=barrier_in; pmi cmd=finalize; exit' TERM; echo started; `+idleShell)
	launcher.waitForOutput("started")
	launcher.sendSignal(syscall.SIGTERM)
	launcher.requireExit(2, "cmd=barrier_out rc=0", "cmd=finalize_ack")
}

func checkRankSignaledFirst(f *fixture) {
	// The rank's child signals the launcher once the launcher has reaped the rank.
	f.startProgram(1, "rootcast", "exec", "-n", "1", "sh", "-c",
		`trap '' TERM; (while kill -0 $$; do sleep 0.02; done; kill $PPID) & trap - TERM; sleep 0.01; kill $$`).requireExit(2, "terminated signal received")
}

func checkOutputFilter(f *fixture) {
	for _, command := range []string{"rootcast exec -n 1", "rootcast lease run"} {
		f.startProgram(1, append(strings.Fields(command), "bash", "-c", "exec > >(sleep 0.5; cat); echo filtered")...).requireExit(0, "filtered")
	}
}

func checkExitAfterEmptyBarrier(f *fixture) {
	f.startProgram(1, "rootcast", "exec", "-n", "1", "sh", "-c", pmiShell+"init; pmi cmd=barrier_in").requireExit(2, "exited without finalizing")
}

func TestExecOutcomeAcrossBrokerRestart(t *testing.T) {
	f := startFixture(t, devcluster.Options{MemberCount: 1, BrokerCount: 2})
	const idleSecondRank = `[ "$PMI_RANK" = 0 ] || exec sleep 600; `
	failed := f.startTwoNodeJob("failed/", idleSecondRank+"read -r line; exit 7")
	var preemptedJobs [][]*program
	for index := range 8 {
		preemptedJobs = append(preemptedJobs, f.startTwoNodeJob(fmt.Sprintf("preempted/%d/", index), idleSecondRank))
	}
	f.KillNodes(f.getBroker(2))
	failed[0].sendLine("fail")
	for _, launchers := range preemptedJobs {
		requireNoError(t, launchers[1].command.Process.Signal(syscall.SIGTERM))
	}
	time.Sleep(5 * time.Second)
	requireNoError(t, f.getBroker(2).Start())
	for index := range 2 {
		for _, launchers := range preemptedJobs {
			launchers[index].requireExit(2, "node 1: terminated signal received")
		}
		failed[index].requireExit(7, "rank 0 ended with exit status 7")
	}
	f.requireNoKeys("failed/")
}

func TestExecSignaledWithoutMajority(t *testing.T) {
	f := startFixture(t, devcluster.Options{BrokerCount: 1})
	f.KillNodes(f.Members[:2]...)
	// The launcher starts the helper after it has installed its signal handlers, and before it registers.
	launcher := f.startProgram(1, "rootcast", "exec", "-n", "1", "--prefix", "job/", "--pmix-helper", "echo", "true")
	launcher.waitForOutput("rootcast_")
	launcher.sendSignal(syscall.SIGTERM)
	launcher.requireExit(2, "terminated signal received")
}
