package e2e

import (
	"path/filepath"
	"syscall"
	"testing"

	"holloway.example/rootcast/internal/cli/devcluster"
)

func TestExamples(t *testing.T) {
	shared := startFixture(t, devcluster.Options{BrokerCount: 2, AnnounceDelay: "200ms"})
	first, second := shared.Brokers[0], shared.Brokers[1]
	t.Run("shell", func(t *testing.T) {
		f := shared.newSubtestFixture(t)
		f.startProgram(1, "../../examples/shell/job.sh", "42", first.Endpoint, second.Endpoint).requireExit(0,
			"1 ranks failed in attempt 1; requeued", "attempt 2: rank 0 connects to node1:5002",
			"attempt 2: rank 1 connects to node0:5002", "succeeded in attempt 2")
		f.requireNoKeys("job/42/")
	})
	t.Run("python", func(t *testing.T) {
		requireRedisPy(t)
		f := shared.newSubtestFixture(t)
		f.startProgram(1, debianPython, "../../examples/python/rendezvous.py", first.RESPSocket, second.RESPSocket).requireExit(0,
			"rank 0 sees worker0:29500 worker1:29500", "rank 1 sees worker0:29500 worker1:29500")
		f.requireNoKeys("rendezvous/")
	})
	t.Run("mpi", func(t *testing.T) {
		requireMPICH(t)
		f := shared.newSubtestFixture(t)
		f.startProgram(1, "../../examples/mpi/run.sh", "job/43/1/", "2", first.Endpoint, second.Endpoint).requireExit(0,
			"rank=0 size=4 node_size=2 sum=6", "rank=3 size=4 node_size=2 sum=6")
		f.requireNoKeys("job/43/")
	})
	t.Run("scheduler", func(t *testing.T) { runSchedulerExample(shared.newSubtestFixture(t)) })
}

func runSchedulerExample(f *fixture) {
	scheduler := filepath.Join(f.T.TempDir(), "scheduler")
	runCommand(f.T, 0, "go", "build", "-buildvcs=false", "-o", scheduler, "../../examples/scheduler")
	deposed := f.startProgram(1, scheduler, "first")
	deposed.waitForOutput("elected")
	successor := f.startProgram(2, scheduler, "second")
	successor.waitForOutput(`standing by for "first"`)

	// The first scheduler is replaced without knowing it, and is the only one that sees the rank die.
	session := f.openSession(1)
	f.putValue(session, "job/7/attempt", "1")
	_, err := session.Delete(f.Ctx, "scheduler/leader")
	requireNoError(f.T, err)
	successor.waitForOutput("elected")
	successor.sendSignal(syscall.SIGSTOP)
	rank := f.startProgram(2, "rootcast", "lease", "run", "--ttl", "3s", "--",
		"../../examples/scheduler/rank.sh", "job/7/1/", "0", "sh", "-c", `trap 'echo terminated; exit' TERM; echo started; while sleep 0.1; do :; done`)
	rank.waitForOutput("started\n")
	f.requireValue(f.openSession(1), "job/7/1/state/0", "running")
	requireNoError(f.T, rank.command.Process.Kill())
	rank.waitForOutput("terminated\n")
	deposed.requireExit(1, "deposed")
	f.requireValue(f.openSession(1), "job/7/attempt", "1")

	successor.sendSignal(syscall.SIGCONT)
	successor.waitForOutput(`rank "0" of job "7" died: requeued as attempt 2`)
	f.requireValue(f.openSession(1), "job/7/attempt", "2")
	f.requireNoKeys("job/7/1/")
}
