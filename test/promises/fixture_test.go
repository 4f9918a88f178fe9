package promises

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/devcluster"
	"holloway.example/rootcast/internal/testcluster"
)

const (
	// testTimeout bounds everything that is expected to succeed.
	testTimeout  = 3 * time.Minute
	pollInterval = 50 * time.Millisecond
)

var isAudit = flag.Bool("audit", false, "also run the fault audit and the overload experiments, which take minutes")

// fixture is a cluster and the context of one test. Its methods fail the test on an error.
type fixture struct {
	*devcluster.Cluster
	t   *testing.T
	ctx context.Context
}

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
	cluster := testcluster.Start(t, options)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return &fixture{Cluster: cluster, t: t, ctx: ctx}
}

func requireAuditFlag(t *testing.T) {
	t.Helper()
	if !*isAudit {
		t.Skip("needs the flag -audit")
	}
}

func (f *fixture) requireNoError(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

// waitUntil polls check until it returns nil.
func (f *fixture) waitUntil(check func() error) {
	f.t.Helper()
	for err := check(); err != nil; err = check() {
		if !sleepFor(f.ctx, pollInterval) {
			f.t.Fatalf("timeout: %v", err)
		}
	}
}

// sleepFor reports false if ctx ended first.
func sleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
		return false
	}
}

// openSession returns a session on its own connection to the last, and so deepest, broker.
func (f *fixture) openSession() *client.Session {
	f.t.Helper()
	return testcluster.Dial(f.t, f.Brokers[len(f.Brokers)-1]).NewSession()
}

func (f *fixture) commitOperations(session *client.Session, operations ...client.Operation) client.Token {
	f.t.Helper()
	result, err := session.Commit(f.ctx, client.Txn{Operations: operations})
	f.requireNoError(err)
	return result.Token
}

// waitForVoters returns once every member votes and has the same root, at version or newer.
func (f *fixture) waitForVoters(version uint64) {
	f.t.Helper()
	connection := testcluster.Dial(f.t, f.Brokers...)
	defer connection.Close()
	f.waitUntil(func() error {
		status, err := connection.Status(f.ctx)
		if err != nil {
			return err
		}
		for _, member := range status.Members {
			if member.Role != "leader" && member.Role != "follower" || member.Version < version || member.RootHash != status.RootHash {
				return fmt.Errorf("%s is not a voter at version %d: %+v", member.Name, version, status)
			}
		}
		return nil
	})
}

// buildPuts returns count operations that put value under prefix.
func buildPuts(prefix string, count int, value []byte) (operations []client.Operation, keys []string) {
	for index := range count {
		keys = append(keys, fmt.Sprintf("%s%06d", prefix, index))
		operations = append(operations, client.PutOperation(keys[index], value))
	}
	return operations, keys
}
