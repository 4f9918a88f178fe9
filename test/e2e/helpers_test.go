package e2e

import (
	"errors"
	"testing"
	"time"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/testcluster"
)

const (
	testTimeout = testcluster.Timeout
	// refusalTimeout is the deadline of a call that is expected to run out of time.
	refusalTimeout = 4 * time.Second
)

var (
	newContext      = testcluster.NewContext
	requireNoError  = testcluster.RequireNoError
	requireContains = testcluster.RequireContains
	waitUntil       = testcluster.WaitUntil
	runCommand      = testcluster.RunCommand
	runRootcast     = testcluster.RunRootcast
)

// describeDeepTree returns the options of a tree three levels deep, with 200 ms of delay on each link:
//
//	members ─┬─ broker1 ─┬─ broker3 ── broker7
//	         │           └─ broker5
//	         └─ broker2 ─┬─ broker4 ── broker8
//	                     └─ broker6
func describeDeepTree() devcluster.Options {
	return devcluster.Options{BrokerCount: 8, Fanout: 2, LinkDelay: "200ms"}
}

// describeSmallTree returns the options of a chain of two brokers without delay.
func describeSmallTree() devcluster.Options {
	return devcluster.Options{BrokerCount: 2, Fanout: 1}
}

// fixture adds the methods that only these tests need.
type fixture struct{ *testcluster.Fixture }

func startFixture(t *testing.T, options devcluster.Options) *fixture {
	t.Helper()
	t.Parallel()
	cluster := testcluster.Start(t, options)
	return &fixture{testcluster.NewFixture(t, cluster)}
}

// requireError checks that err matches expected, and that its message contains each fragment.
func requireError(t *testing.T, err, expected error, fragments ...string) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error = %v, expected %v", err, expected)
	}
	requireContains(t, err.Error(), fragments...)
}

// getBroker returns the node called "broker<number>".
func (f *fixture) getBroker(number int) *devcluster.Node { return f.Brokers[number-1] }

// dialBrokers returns a client that fails over between the numbered brokers.
func (f *fixture) dialBrokers(numbers ...int) *client.Client {
	f.T.Helper()
	brokers := make([]*devcluster.Node, len(numbers))
	for index, number := range numbers {
		brokers[index] = f.getBroker(number)
	}
	return testcluster.Dial(f.T, brokers...)
}

func (f *fixture) openSession(brokerNumbers ...int) *client.Session {
	f.T.Helper()
	return f.dialBrokers(brokerNumbers...).NewSession()
}

func (f *fixture) putValue(session *client.Session, key, value string) client.Token {
	f.T.Helper()
	token, err := session.Put(f.Ctx, key, []byte(value))
	requireNoError(f.T, err)
	return token
}

func (f *fixture) requireValue(session *client.Session, key, expected string, options ...client.ReadOption) {
	f.T.Helper()
	entry, err := session.Get(f.Ctx, key, options...)
	if err != nil || string(entry.Value) != expected {
		f.T.Fatalf("Get(%q) = %.64q at %s, %v; expected %.64q", key, entry.Value, entry.Snapshot, err, expected)
	}
}

// waitForConvergence returns the status once every member votes and has the same root, at token or newer.
func (f *fixture) waitForConvergence(token client.Token) client.Status {
	f.T.Helper()
	status := f.WaitForStatus(f.dialBrokers(1), func(status client.Status) error { return testcluster.CheckConvergence(status, token.Version) })
	if len(status.Members) != len(f.Members) {
		f.T.Fatalf("status lists %d members, expected %d", len(status.Members), len(f.Members))
	}
	return status
}
