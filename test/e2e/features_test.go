package e2e

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/model/kv"
)

// describeRelayChain returns the options of three brokers in a chain, with a short delay on each link.
func describeRelayChain() devcluster.Options {
	return devcluster.Options{BrokerCount: 3, Fanout: 1, LinkDelay: "20ms+10ms"}
}

func TestValuesOfEverySizeCrossRelays(t *testing.T) {
	f := startFixture(t, describeRelayChain())
	writer, reader := f.openSession(3), f.openSession(3)
	for _, size := range []int{0, 1, kv.MaxInlineBytes, kv.MaxInlineBytes + 1, 1<<20 + 1, client.MaxValueBytes} {
		value := make([]byte, size)
		_, _ = rand.Read(value)
		key := "binary/\x00\xff" + strconv.Itoa(size)
		f.requireValue(reader, key, string(value), client.AtLeast(f.putValue(writer, key, string(value))))
	}
}

func TestPagedListingComesFromOneSnapshot(t *testing.T) {
	const keyCount = 20_000
	f := startFixture(t, describeRelayChain())
	formatKey := func(index int) string { return fmt.Sprintf("job/1/%d/%05d", index/(keyCount/2), index) }
	formatValue := func(index int) []byte { return fmt.Appendf(nil, "%0200d", index) }
	txn := client.Txn{Operations: []client.Operation{client.PutOperation("job/10/other", nil)}}
	for index := range keyCount {
		txn.Operations = append(txn.Operations, client.PutOperation(formatKey(index), formatValue(index)))
	}
	writer, reader := f.openSession(1), f.openSession(3)
	result, err := writer.Commit(f.Ctx, txn)
	requireNoError(t, err)
	children := f.ListEntries(reader, "job/1/", client.OneLevel(), client.AtLeast(result.Token))
	if len(children) != 2 || children[1].Key != "job/1/1/" || !children[1].IsPrefix {
		t.Fatalf("one-level listing = %+v", children)
	}
	index := 0
	for entry, err := range reader.List(f.Ctx, "job/1/") {
		requireNoError(t, err)
		if entry.Key != formatKey(index) || !bytes.Equal(entry.Value, formatValue(index)) || entry.Snapshot != result.Token {
			t.Fatalf("entry %d is %q at %s", index, entry.Key, entry.Snapshot)
		}
		if index++; index == 1 {
			token, err := writer.DeletePrefix(f.Ctx, "job/1/")
			requireNoError(t, err)
			requireNoError(t, reader.WaitForVersion(f.Ctx, token))
		}
	}
	if remaining := f.ListEntries(reader, "job/"); index != keyCount || len(remaining) != 1 {
		t.Fatalf("listed %d of %d keys, and %d remain after the deletion", index, keyCount, len(remaining))
	}
}

func TestSnapshotHandleKeepsItsVersion(t *testing.T) {
	f := startFixture(t, describeRelayChain())
	writer, reader := f.openSession(1), f.openSession(3)
	first := f.putValue(writer, "key", "first")
	current, err := reader.Snapshot(f.Ctx, client.AtLeast(first))
	requireNoError(t, err)
	defer current.Close()
	second := f.putValue(writer, "key", "second")
	f.putValue(writer, "key", "third")
	past, err := reader.SnapshotAt(f.Ctx, second)
	requireNoError(t, err)
	defer past.Close()
	f.requireValue(reader, "key", "third", client.Latest())
	for expected, snapshot := range map[string]*client.Snapshot{"first": current, "second": past} {
		if entry, err := snapshot.Get(f.Ctx, "key"); err != nil || string(entry.Value) != expected || entry.Snapshot != snapshot.Token() {
			t.Errorf("Get at %s = %+v, %v; expected %q", snapshot.Token(), entry, err, expected)
		}
	}
}

func TestFreshnessModesWithoutAToken(t *testing.T) {
	f := startFixture(t, describeDeepTree())
	writer, connection := f.openSession(1), f.dialBrokers(8)
	for name, options := range map[string][]client.ReadOption{
		"new session": nil, "latest": {client.Latest()}, "max staleness": {client.MaxStaleness(time.Nanosecond)},
	} {
		f.putValue(writer, "key", name)
		f.requireValue(connection.NewSession(), "key", name, options...)
	}
}

func TestRanksExchangeAddressesAtBarrier(t *testing.T) {
	const rankCount = 32
	f := startFixture(t, describeDeepTree())
	var ranks errgroup.Group
	for rank := range rankCount {
		session := f.openSession(1 + rank%len(f.Brokers))
		ranks.Go(func() error {
			// The second round reuses the barrier's name and overwrites the keys.
			for round := range 2 {
				if err := exchangeAddresses(f, session, rank, rankCount, round); err != nil {
					return fmt.Errorf("rank %d, round %d: %w", rank, round, err)
				}
			}
			return nil
		})
	}
	requireNoError(t, ranks.Wait())
	session := f.openSession(7)
	_, err := session.DeletePrefix(f.Ctx, "job/7/1/")
	requireNoError(t, err)
	if entries := f.ListEntries(session, "job/"); len(entries) != 0 {
		t.Fatalf("%d keys remain after the job's deletion", len(entries))
	}
}

func exchangeAddresses(f *fixture, session *client.Session, rank, rankCount, round int) error {
	keys := make([]string, rankCount)
	for peer := range keys {
		keys[peer] = "job/7/1/address/" + strconv.Itoa(peer)
	}
	if _, err := session.Put(f.Ctx, keys[rank], []byte{byte(round)}); err != nil {
		return err
	}
	if _, err := session.Barrier(f.Ctx, "job/7/1/fence", rank, rankCount); err != nil {
		return err
	}
	entries, err := session.GetMany(f.Ctx, keys)
	for _, entry := range entries {
		if !entry.Found || int(entry.Value[0]) < round {
			return fmt.Errorf("barrier released before the write of %+v", entry)
		}
	}
	return err
}

func TestBarrierTimeoutNamesMissingRanks(t *testing.T) {
	f := startFixture(t, describeRelayChain())
	_, err := f.openSession(3).Barrier(newContext(t, 2*refusalTimeout), "job/1/1/fence", 1, 3)
	if barrierErr, ok := errors.AsType[*client.BarrierError](err); !ok || !slices.Equal(barrierErr.Missing, []int{0, 2}) {
		t.Fatalf("Barrier = %v, expected missing ranks 0 and 2", err)
	}
}

func TestWaitForKeyReturnsOnceTheKeyIsWritten(t *testing.T) {
	f := startFixture(t, describeRelayChain())
	var waiters errgroup.Group
	for index := range f.Brokers {
		session := f.openSession(index + 1)
		waiters.Go(func() error {
			entry, err := session.WaitForKey(f.Ctx, "job/1/1/go")
			if err == nil && string(entry.Value) != "start" {
				return fmt.Errorf("WaitForKey = %+v", entry)
			}
			return err
		})
	}
	writer := f.openSession(1)
	if _, err := writer.WaitForKey(newContext(t, time.Second), "job/1/1/go"); !client.IsRetryable(err) {
		t.Errorf("WaitForKey of an absent key = %v, expected a retryable error", err)
	}
	f.putValue(writer, "job/1/1/other", "ignored")
	f.putValue(writer, "job/1/1/go", "start")
	requireNoError(t, waiters.Wait())
}

func TestQuotaRefusesGrowthAndAllowsDeletion(t *testing.T) {
	options := describeSmallTree()
	options.Quota = "100KiB"
	f := startFixture(t, options)
	session, value := f.openSession(2), make([]byte, 60<<10)
	f.putValue(session, "first", string(value))
	_, err := session.Put(f.Ctx, "second", value)
	requireError(t, err, client.ErrQuotaExceeded)
	_, err = session.Delete(f.Ctx, "first")
	requireNoError(t, err)
	f.putValue(session, "second", string(value))
}
