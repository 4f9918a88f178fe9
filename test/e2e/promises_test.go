package e2e

import (
	"errors"
	"fmt"
	"strconv"
	"testing"

	"golang.org/x/sync/errgroup"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/cli/devcluster"
)

// Promise 1: an acknowledged write survives the crash of any minority.
func TestWritesSurviveLeaderCrashesUnderLoad(t *testing.T) {
	for _, memberCount := range []int{3, 5} {
		t.Run(fmt.Sprint(memberCount, " members"), func(t *testing.T) {
			options := describeDeepTree()
			options.MemberCount = memberCount
			f := startFixture(t, options)
			load := f.startLedger(1, 2, 5, 7, 8)
			load.waitForCommits(40)
			var killed []*devcluster.Node
			for range memberCount / 2 {
				leader := f.FindLeader()
				f.KillNodes(leader)
				killed = append(killed, leader)
				load.waitForCommits(60)
			}
			token := load.stopAndVerify()
			f.StartNodes(killed...)
			f.waitForConvergence(token)
		})
	}
}

// Promise 1, beyond a minority: acknowledged writes are on disk.
func TestWritesSurviveCrashOfAllMembersUnderLoad(t *testing.T) {
	f := startFixture(t, describeDeepTree())
	load := f.startLedger(1, 2, 5, 7, 8)
	for range 2 {
		load.waitForCommits(60)
		f.KillNodes(f.Members...)
		f.StartNodes(f.Members...)
	}
	load.waitForCommits(60)
	f.waitForConvergence(load.stopAndVerify())
}

// Promise 2: a session never reads an older snapshot, across brokers and failover.
func TestSessionReadsAreMonotonicAcrossBrokers(t *testing.T) {
	f := startFixture(t, describeDeepTree())
	writer, shallowClient, deepClient := f.openSession(1), f.dialBrokers(1), f.dialBrokers(8)
	// A session that moves from broker1 to broker8 is 400 ms ahead of its new broker.
	moveSession := func(session *client.Session) *client.Session {
		moved := deepClient.NewSession()
		requireNoError(t, moved.Restore(session.State()))
		return moved
	}
	for round := range 2 {
		value := "written " + strconv.Itoa(round)
		f.putValue(writer, "key", value)
		f.requireValue(moveSession(writer), "key", value)

		value = "read " + strconv.Itoa(round)
		reader := shallowClient.NewSession()
		f.requireValue(reader, "key", value, client.AtLeast(f.putValue(writer, "key", value)))
		f.requireValue(moveSession(reader), "key", value)
	}
	session := f.openSession(1, 8)
	f.putValue(session, "key", "before failover")
	f.KillNodes(f.getBroker(1))
	f.requireValue(session, "key", "before failover")
}

// Promise 2: a broker that restarts empty, below a lagging relay, serves no older snapshot.
func TestRestartedBrokerServesNoOlderSnapshot(t *testing.T) {
	options := describeDeepTree()
	options.BeforeStart = func(cluster *devcluster.Cluster) error {
		relay := cluster.FindNode("broker3")
		relay.Argv = append(relay.Argv, "--announce-delay", "3s")
		return nil
	}
	f := startFixture(t, options)
	writer, connection := f.openSession(2), f.dialBrokers(7)
	f.requireValue(connection.NewSession(), "key", "old", client.AtLeast(f.putValue(writer, "key", "old")))
	f.KillNodes(f.getBroker(7))
	token := f.putValue(writer, "key", "new")
	var readers errgroup.Group
	for index := range 1000 {
		session := connection.NewSession()
		// The sessions without a token start at Latest.
		if index%10 != 0 {
			requireNoError(t, session.Observe(token))
		}
		readers.Go(func() error {
			entry, err := session.Get(f.Ctx, "key")
			if err == nil && (string(entry.Value) != "new" || entry.Snapshot != token) {
				return fmt.Errorf("session %d read %q at %s, expected %s", index, entry.Value, entry.Snapshot, token)
			}
			return err
		})
	}
	f.StartNodes(f.getBroker(7))
	requireNoError(t, readers.Wait())
}

// Promise 3: a reader that was handed a token sees a snapshot at least that new, whole.
func TestHandedTokenIsHonoredOnEveryBroker(t *testing.T) {
	f := startFixture(t, describeDeepTree())
	keys, firstVersion := []string{"a/first", "m/middle", "z/last"}, f.readLatestToken().Version
	var readerClients []*client.Client
	for index := range f.Brokers {
		readerClients = append(readerClients, f.dialBrokers(index+1))
	}
	var readers errgroup.Group
	// The writers do not wait for the readers, so newer roots arrive during the reads.
	for _, writerNumber := range []int{7, 1, 1, 2, 2, 8, 1} {
		var txn client.Txn
		for _, key := range keys {
			txn.Operations = append(txn.Operations, client.AddOperation(key, 1))
		}
		result, err := f.openSession(writerNumber).Commit(f.Ctx, txn)
		requireNoError(t, err)
		token, err := client.ParseToken(result.Token.String())
		requireNoError(t, err)
		for index, connection := range readerClients {
			readers.Go(func() error {
				entries, err := connection.NewSession().GetMany(f.Ctx, keys, client.AtLeast(token))
				for _, entry := range entries {
					snapshot := entries[0].Snapshot.Version
					if snapshot < token.Version || entry.Snapshot.Version != snapshot || string(entry.Value) != strconv.FormatUint(snapshot-firstVersion, 10) {
						return fmt.Errorf("broker%d answered token %s with %+v", index+1, token, entries)
					}
				}
				return err
			})
		}
	}
	requireNoError(t, readers.Wait())
}

// Promise 4: versions are gap-free and totally ordered, and a snapshot has all earlier writes.
func TestSnapshotsArePrefixesOfOneHistory(t *testing.T) {
	f := startFixture(t, describeDeepTree())
	load := f.startLedger(1, 2, 3, 4, 5, 6, 7, 8)
	load.waitForCommits(20)
	reader, writer := f.openSession(7), f.openSession(8)
	var listings [][]client.Entry
	for range 3 {
		listings = append(listings, f.ListEntries(reader, ledgerEntryPrefix, client.AtLeast(load.getNewestToken())))
		// A failed condition takes no version, or the ledger would show a gap.
		_, err := writer.Commit(f.Ctx, client.Txn{
			Conditions: []client.Condition{client.IfAbsent(ledgerCountKey)},
			Operations: []client.Operation{client.DeleteOperation(ledgerCountKey)},
		})
		requireError(t, err, client.ErrConditionFailed)
	}
	load.stopAndVerify()
	for _, entries := range listings {
		if len(entries) == 0 {
			t.Fatal("listing is empty")
		}
		load.requirePrefixOfHistory(entries, entries[0].Snapshot.Version)
	}
}

// Promise 5: a read that cannot be fresh enough in time gets a retryable error.
func TestUnreachableVersionIsARetryableError(t *testing.T) {
	f := startFixture(t, describeDeepTree())
	writer, reader := f.openSession(1), f.openSession(8)
	token := f.putValue(writer, "key", "first")
	f.requireValue(reader, "key", "first", client.AtLeast(token))
	future := client.Token{Store: token.Store, Version: token.Version + 1}
	_, err := reader.Get(newContext(t, refusalTimeout), "key", client.AtLeast(future))
	requireError(t, err, client.ErrNotFresh, fmt.Sprint("version ", future.Version), fmt.Sprint("version ", token.Version))
	if !client.IsRetryable(err) {
		t.Fatalf("%v is not retryable", err)
	}
	f.putValue(writer, "key", "second")
	f.requireValue(reader, "key", "second", client.AtLeast(future))
}

// Promise 5: without a majority, writes and Latest reads are refused, and eventual reads work.
func TestWritesAreRefusedWithoutMajority(t *testing.T) {
	f := startFixture(t, describeDeepTree())
	session := f.openSession(8)
	f.putValue(session, "key", "value")
	followers := f.FindFollowers()
	f.KillNodes(followers...)
	// Until the leader notices, a write can enter its log, and its outcome is unknown.
	var refusedKey string
	attemptCount := 0
	waitUntil(f.Ctx, t, func() error {
		attemptCount++
		refusedKey = "attempt/" + strconv.Itoa(attemptCount)
		_, err := session.Put(newContext(t, refusalTimeout), refusedKey, nil)
		if errors.Is(err, client.ErrOutcomeUnknown) {
			return err
		}
		requireError(t, err, client.ErrUnavailable)
		return nil
	})
	if _, err := session.Get(newContext(t, refusalTimeout), "key", client.Latest()); !client.IsRetryable(err) {
		t.Fatalf("Latest read without a majority: %v, expected a retryable error", err)
	}
	// This broker has never fetched the key.
	f.requireValue(f.openSession(7), "key", "value", client.Eventual())

	f.StartNodes(followers[0])
	f.putValue(session, "key", "after recovery")
	_, err := session.Get(f.Ctx, refusedKey)
	requireError(t, err, client.ErrNotFound)
}

// Promise 5: a broker that has never had a root refuses even eventual reads, and does not report absence.
func TestIsolatedEmptyBrokerRefusesEventualReads(t *testing.T) {
	f := startFixture(t, describeDeepTree())
	session := f.openSession(7)
	f.putValue(session, "key", "value")
	f.KillNodes(f.Nodes()...)
	f.StartNodes(f.getBroker(7))
	if entry, err := session.Get(newContext(t, refusalTimeout), "key", client.Eventual()); !client.IsRetryable(err) {
		t.Fatalf("Get = %+v, %v; expected a retryable error", entry, err)
	}
	// Its relays stay down, so it falls back to the members.
	f.StartNodes(f.Members...)
	f.requireValue(session, "key", "value")
}
