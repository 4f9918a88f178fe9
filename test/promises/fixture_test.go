package promises

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/testcluster"
)

const (
	testTimeout  = testcluster.Timeout
	pollInterval = 50 * time.Millisecond
)

var (
	requireNoError = testcluster.RequireNoError
	waitUntil      = testcluster.WaitUntil
)

var (
	isAudit        = flag.Bool("audit", false, "also run the fault audit and the overload experiments, which take minutes")
	previousBinary = flag.String("previous-binary", "", "absolute `PATH` of the previous release's executable, for members of the fault audit")
)

// fixture adds the methods that only these tests need.
type fixture struct{ *testcluster.Fixture }

func startFixture(t *testing.T, options devcluster.Options) *fixture {
	t.Helper()
	// Members would use every CPU of the machine. Brokers keep their defaults.
	beforeStart := options.BeforeStart
	options.BeforeStart = func(cluster *devcluster.Cluster) error {
		for _, member := range cluster.Members {
			member.Environment = append(slices.Clip(member.Environment), "GOMAXPROCS=2")
		}
		if beforeStart == nil {
			return nil
		}
		return beforeStart(cluster)
	}
	return &fixture{testcluster.NewFixture(t, testcluster.Start(t, options))}
}

// setCurrentBinary makes nodes run this release in a cluster that was created with previousBinary.
func setCurrentBinary(t *testing.T, nodes []*devcluster.Node) {
	for _, node := range nodes {
		node.Argv[0] = testcluster.BuildBinary(t)
	}
}

func requireAuditFlag(t *testing.T) {
	t.Helper()
	if !*isAudit {
		t.Skip("needs the flag -audit")
	}
}

// openSession returns a session on its own connection to the last, and so deepest, broker.
func (f *fixture) openSession() *client.Session {
	f.T.Helper()
	return testcluster.Dial(f.T, f.Brokers[len(f.Brokers)-1]).NewSession()
}

// waitForVoters returns once every member votes and has the same root, at version or newer.
func (f *fixture) waitForVoters(version uint64) {
	f.T.Helper()
	connection := testcluster.Dial(f.T, f.Brokers...)
	defer connection.Close()
	f.WaitForStatus(connection, func(status client.Status) error { return testcluster.CheckConvergence(status, version) })
}

// buildPuts returns count operations that put value under prefix.
func buildPuts(prefix string, count int, value []byte) (operations []client.Operation, keys []string) {
	for index := range count {
		keys = append(keys, fmt.Sprintf("%s%06d", prefix, index))
		operations = append(operations, client.PutOperation(keys[index], value))
	}
	return operations, keys
}
