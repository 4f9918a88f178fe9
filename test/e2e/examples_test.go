package e2e

import (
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
}
