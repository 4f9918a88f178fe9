package e2e

import (
	"bytes"
	"fmt"
	"iter"
	"slices"
	"testing"
	"time"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/model/kv"
)

func TestPinSurvivesChangesOfLeaderAndParent(t *testing.T) {
	const keyCount, stepKeyCount, historyWindow = 6000, 1000, 10 * time.Second
	// Each member is the preferred parent of one broker, and broker4 is below a relay.
	f := startFixture(t, devcluster.Options{BrokerCount: 4, Fanout: 3})
	// The relay stays with its preferred parent, so that no other member receives a request for the pins.
	f.transferLeader(f.Members[2], func(parent string) bool { return parent == f.Members[0].Name })
	session := f.openSession(4)
	operations := make([]client.Operation, keyCount)
	for index := range operations {
		// The values are on both sides of the size at which they are chunked.
		operations[index] = client.PutOperation(fmt.Sprintf("job/1/%04d", index), bytes.Repeat([]byte{byte(index)}, index%100*22))
	}
	requireEntry := func(index int, entry client.Entry, err error) {
		t.Helper()
		if expected := operations[index]; err != nil || entry.Key != expected.Key || !bytes.Equal(entry.Value, expected.Value) {
			t.Fatalf("read key %q with %d bytes and error %v, expected key %q with %d bytes",
				entry.Key, len(entry.Value), err, expected.Key, len(expected.Value))
		}
	}
	f.CommitOperations(session, operations...)
	snapshot, err := session.Snapshot(f.Ctx)
	requireNoError(t, err)
	defer snapshot.Close()

	// The listing pins another version than the handle.
	f.putValue(session, "other", "1")
	nextEntry, stop := iter.Pull2(session.List(f.Ctx, "job/1/"))
	defer stop()
	listedCount := 0
	continueReads := func() {
		t.Helper()
		for range stepKeyCount {
			entry, err, _ := nextEntry()
			requireEntry(listedCount, entry, err)
			listedCount++
		}
		entry, err := snapshot.Get(f.Ctx, operations[listedCount-1].Key)
		requireEntry(listedCount-1, entry, err)
	}
	continueReads()
	token := f.CommitOperations(session, client.DeletePrefixOperation("job/1/"))
	time.Sleep(historyWindow + time.Second) // Polling for the expiry of a version would pin it.

	for _, member := range f.Members {
		f.transferLeader(member, func(parent string) bool { return parent != member.Name })
		continueReads()
	}
	// A restarted member has no old snapshot, so in the end only the last member has these.
	for _, member := range f.Members[:2] {
		f.KillNodes(member)
		continueReads()
		f.StartNodes(member)
		f.waitForConvergence(token)
	}
	f.KillNodes(f.Brokers[:3]...)
	f.StartNodes(f.Brokers[:3]...)
	for number := 1; number <= len(f.Brokers); number++ {
		reopened, err := f.openSession(number).SnapshotAt(f.Ctx, snapshot.Token())
		requireNoError(t, err)
		entryCount := 0
		for entry, err := range reopened.List(f.Ctx, "job/1/") {
			requireEntry(entryCount, entry, err)
			entryCount++
		}
		reopened.Close()
		if entryCount != keyCount {
			t.Errorf("broker%d listed %d keys, expected %d", number, entryCount, keyCount)
		}
	}
}

// transferLeader makes member the leader, and waits until isExpected accepts the parent of broker1.
func (f *fixture) transferLeader(member *devcluster.Node, isExpected func(parent string) bool) {
	f.T.Helper()
	connection := f.dialBrokers(1)
	waitUntil(f.Ctx, f.T, func() error {
		if err := tryRootcast(f.Ctx, f.T, "member", "transfer-leader", member.Name, "--cluster", f.ClusterFile); err != nil {
			return err
		}
		survey, err := connection.SurveyBrokers(f.Ctx)
		if err == nil && !slices.ContainsFunc(survey.Brokers, func(broker client.BrokerStatus) bool {
			return broker.Name == f.getBroker(1).Name && isExpected(broker.Parent)
		}) {
			err = fmt.Errorf("broker1 does not have the expected parent: %+v", survey.Brokers)
		}
		return err
	})
}

func TestLeafServesALargestExactRead(t *testing.T) {
	f := startFixture(t, devcluster.Options{BrokerCount: 2})
	keys, operations := make([]string, kv.MaxReadKeys), make([]client.Operation, kv.MaxReadKeys)
	for index := range keys {
		keys[index] = fmt.Sprintf("job/1/%05d%0*d", index, kv.MaxKeyBytes-len("job/1/00000"), 0)
		operations[index] = client.PutOperation(keys[index], fmt.Appendf(nil, "%0*d", kv.MaxInlineBytes, index))
	}
	token := f.CommitOperations(f.openSession(1), operations...)
	snapshot, err := f.openSession(2).SnapshotAt(f.Ctx, token)
	requireNoError(t, err)
	defer snapshot.Close()
	entries, err := snapshot.GetMany(f.Ctx, keys)
	requireNoError(t, err)
	for index, entry := range entries {
		if !bytes.Equal(entry.Value, operations[index].Value) {
			t.Fatalf("key %d has the value %.20q, expected the committed one", index, entry.Value)
		}
	}
}
