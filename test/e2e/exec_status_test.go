package e2e

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/cli/devcluster"
)

func TestExecOutcome(t *testing.T) {
	startFixture(t, devcluster.Options{MemberCount: 1, BrokerCount: 2}).runParallelSubtests(map[string]func(*fixture){
		"simultaneous failures": checkSimultaneousFailures,
		"preempted wrapper":     checkPreemptedWrapper,
		"rank signaled first":   checkRankSignaledFirst,
		"terminated rank":       checkTerminatedRankIsFirstFailure,
		"grace period ended":    checkGracePeriodEndsOnAllNodes,
		"exited node signaled":  checkExitedNodePreemptsOthers,
		"earlier launcher":      checkExitedNodePreemptsEarlierLauncher,
		"request interrupted":   checkInterruptAfterPreemptionRequest,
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

// checkTerminatedRankIsFirstFailure has a peer fail while the launcher of a rank that SIGTERM ended waits for a preemption.
func checkTerminatedRankIsFirstFailure(f *fixture) {
	f.startProgram(1, "rootcast", "exec", "-n", "2", "sh", "-c", `if [ "$PMI_RANK" = 0 ]; then echo $$ >"$0"; kill $$; fi
		until [ -s "$0" ] && ! kill -0 "$(cat "$0")"; do sleep 0.02; done; sleep 0.5; exit 7`,
		filepath.Join(f.T.TempDir(), "pid")).requireExit(143, "rank 0 ended with signal: terminated")

	launchers := f.startTwoNodeJob("terminated/1/", `echo "$$;"; [ "$PMI_RANK" = 0 ] || exec sleep 600; read -r line; exit 7`)
	launchers[1].waitForOutput(";")
	var pid int
	_, err := fmt.Sscanf(launchers[1].getOutput(), "started\n%d;", &pid)
	requireNoError(f.T, err)
	requireNoError(f.T, syscall.Kill(pid, syscall.SIGTERM))
	// The claim replaces the padding, and the failure then deletes it.
	for batch, err := range f.openSession(1).Watch(f.Ctx, client.WatchKey("terminated/1/pmi/reserve")) {
		requireNoError(f.T, err)
		if len(batch.Entries) == 0 && batch.IsReset || len(batch.Entries) > 0 && !strings.HasPrefix(string(batch.Entries[0].Value), "-") {
			break
		}
	}
	for _, launcher := range launchers {
		launcher.requireExit(143, "rank 1 ended with signal: terminated")
	}
}

func checkGracePeriodEndsOnAllNodes(f *fixture) {
	for _, trigger := range []string{"interrupt", "deletion"} {
		launchers := f.startLaunchers(3, trigger+"/1/", "-n", "3", "--ranks-per-node", "1", "--grace-period", "1h",
			"sh", "-c", "trap 'echo ignored' TERM; echo started; "+idleShell)
		for _, launcher := range launchers {
			launcher.waitForOutput("started")
		}
		launchers[0].sendSignal(syscall.SIGTERM)
		for _, launcher := range launchers {
			launcher.waitForOutput("ignored")
		}
		if trigger == "interrupt" {
			launchers[1].sendSignal(syscall.SIGINT)
		} else {
			_, err := f.openSession(1).DeletePrefix(f.Ctx, trigger+"/1/")
			requireNoError(f.T, err)
		}
		for _, launcher := range launchers {
			launcher.requireExit(2)
		}
		f.requireNoKeys(trigger + "/")
	}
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

// failRank makes rank 0 of a job that runs failingRankShell exit with 7, and returns once its launcher has begun to end the job.
func (p *program) failRank() {
	p.waitForOutput("armed")
	p.sendLine("fail")
	p.waitForOutput("stopping")
}

const failingRankShell = `[ "$PMI_RANK" = 0 ] || exec sleep 600
	(trap 'echo stopping; exit' TERM; echo armed; ` + idleShell + `) & read -r line; exit 7`

func TestExecRankFailsAfterCancellation(t *testing.T) {
	f := startFixture(t, devcluster.Options{MemberCount: 1, BrokerCount: 2})
	launchers := f.startTwoNodeJob("canceled/1/", failingRankShell)
	requireNoError(t, f.getBroker(1).Pause())
	_, err := f.openSession(2).DeletePrefix(f.Ctx, "canceled/1/")
	requireNoError(t, err)
	launchers[1].requireExit(2, "the job was canceled")
	launchers[0].failRank()
	requireNoError(t, f.getBroker(1).Resume())
	launchers[0].requireExit(2, "the job was canceled")
}

func TestExecInterruptedAfterFailureWithoutBroker(t *testing.T) {
	f := startFixture(t, devcluster.Options{MemberCount: 1, BrokerCount: 1})
	launcher := f.startProgram(1, "rootcast", "exec", "-n", "1", "--timeout", "1h", "sh", "-c", failingRankShell)
	launcher.waitForOutput("armed")
	f.KillNodes(f.getBroker(1))
	launcher.failRank()
	time.Sleep(2 * time.Second) // The signal must follow the end of the node's processes.
	launcher.sendSignal(syscall.SIGINT)
	launcher.requireExit(7)
}

// A renewal follows a third of the lease's TTL, so the rest must cover --ttl.
func TestExecLeaseCoversAnOutageOfTTL(t *testing.T) {
	f := startFixture(t, devcluster.Options{MemberCount: 1, BrokerCount: 1})
	launcher := f.startLaunchers(1, "outage/1/", "-n", "1", "--ranks-per-node", "1", "--ttl", "1m", "sh", "-c", "echo started; read -r line")[0]
	launcher.waitForOutput("started")
	inspection, err := f.dialBrokers(1).InspectPrefix(f.Ctx, "outage/1/")
	requireNoError(t, err)
	if len(inspection.Leases) != 1 || inspection.Leases[0].TTL*2/3 != time.Minute {
		t.Errorf("the job has the leases %+v, expected one with a TTL of 90s", inspection.Leases)
	}
	launcher.sendLine("")
	launcher.requireExit(0)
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

// The test acts as node 1, whose key is deleted after the exit of all ranks.
func TestExecDetectsNodeDeathAfterLastExit(t *testing.T) {
	f := startFixture(t, devcluster.Options{MemberCount: 1, BrokerCount: 1})
	const prefix = "finished/1/"
	launcher := f.startLaunchers(1, prefix, "-n", "2", "--ranks-per-node", "1", "--timeout", "1h", "true")[0]
	session, inspector := f.openSession(1), f.dialBrokers(1)
	layout, err := session.WaitForKey(f.Ctx, prefix+"pmi/node/0")
	requireNoError(t, err)
	_, err = session.Put(f.Ctx, prefix+"pmi/node/1", layout.Value)
	requireNoError(t, err)
	for _, name := range []string{"pmi/start", "pmi/exchange"} {
		_, err = session.Barrier(f.Ctx, prefix+name, 1, 2)
		requireNoError(t, err)
	}
	waitUntil(f.Ctx, t, func() error {
		inspection, err := inspector.InspectPrefix(f.Ctx, prefix)
		if err == nil && len(inspection.Barriers) == 0 {
			return errors.New("node 0 has not arrived at pmi/done")
		}
		return err
	})
	_, err = session.Delete(f.Ctx, prefix+"pmi/node/1")
	requireNoError(t, err)
	launcher.requireExit(2, "the launcher of node 1 has ended")
}
