package e2e

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"

	"holloway.example/rootcast/client"
)

const (
	ledgerCountKey    = "ledger/count"
	ledgerLastKey     = "ledger/last"
	ledgerEntryPrefix = "ledger/entries/"
	sessionsPerBroker = 4
)

// ledger is a load of concurrent sessions whose results can be checked exactly.
// It must be the store's only writer. Every commit increments one counter and
// adds one key, so the snapshot at version firstVersion+N has counter N and N entries.
type ledger struct {
	fixture *fixture
	writers sync.WaitGroup
	// firstVersion is that of the empty store.
	firstVersion uint64
	// isStopping lets each writer finish its commit, so that every outcome is known.
	isStopping atomic.Bool

	mutex sync.Mutex
	// keysByVersion holds the entry key of each acknowledged commit.
	keysByVersion map[uint64]string
	newestToken   client.Token
}

func (f *fixture) readLatestToken() client.Token {
	f.T.Helper()
	entries, err := f.openSession(1).GetMany(f.Ctx, []string{ledgerCountKey}, client.Latest())
	requireNoError(f.T, err)
	return entries[0].Snapshot
}

// startLedger runs writers on the numbered brokers until stopAndVerify.
func (f *fixture) startLedger(brokerNumbers ...int) *ledger {
	f.T.Helper()
	first := f.readLatestToken()
	l := &ledger{fixture: f, firstVersion: first.Version, newestToken: first, keysByVersion: map[uint64]string{}}
	for _, number := range brokerNumbers {
		connection := f.dialBrokers(number)
		f.T.Cleanup(l.writers.Wait) // before the client closes
		for index := range sessionsPerBroker {
			l.writers.Go(func() {
				session := connection.NewSession()
				for sequence := 0; !l.isStopping.Load(); sequence++ {
					key := fmt.Sprintf("%s%d-%d-%d", ledgerEntryPrefix, number, index, sequence)
					if err := l.commitAndRead(f.Ctx, session, key); err != nil {
						if f.T.Context().Err() == nil {
							f.T.Errorf("writer of %q: %v", key, err)
						}
						return
					}
				}
			})
		}
	}
	return l
}

func (l *ledger) commitAndRead(ctx context.Context, session *client.Session, key string) error {
	previous := session.Token()
	result, err := session.Commit(ctx, client.Txn{Operations: []client.Operation{
		client.AddOperation(ledgerCountKey, 1), client.PutOperation(key, nil), client.PutOperation(ledgerLastKey, []byte(key)),
	}})
	if err != nil {
		return err
	}
	version := result.Token.Version
	if uint64(result.Sums[0]) != version-l.firstVersion || version <= previous.Version {
		return fmt.Errorf("commit number %d has version %d, in a session at version %d", result.Sums[0], version, previous.Version)
	}
	l.mutex.Lock()
	otherKey := l.keysByVersion[version]
	l.keysByVersion[version] = key
	l.newestToken, err = l.newestToken.Merge(result.Token)
	l.mutex.Unlock()
	if otherKey != "" || err != nil {
		return fmt.Errorf("token %s conflicts with that of %q (merge error: %w)", result.Token, otherKey, err)
	}
	entries, err := session.GetMany(ctx, []string{ledgerCountKey, ledgerLastKey, key})
	if err != nil {
		return err
	}
	count, last, own := entries[0], entries[1], entries[2]
	if snapshot := count.Snapshot.Version; snapshot < version || own.ModifiedVersion != version ||
		string(count.Value) != strconv.FormatUint(snapshot-l.firstVersion, 10) || last.ModifiedVersion != snapshot {
		return fmt.Errorf("stale or torn read after version %d: %+v", version, entries)
	}
	return nil
}

func (l *ledger) getNewestToken() client.Token {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.newestToken
}

// waitForCommits waits until commitCount further commits have been acknowledged.
func (l *ledger) waitForCommits(commitCount uint64) {
	f := l.fixture
	f.T.Helper()
	targetVersion := l.getNewestToken().Version + commitCount
	waitUntil(f.Ctx, f.T, func() error {
		if f.T.Failed() {
			f.T.FailNow()
		}
		if version := l.getNewestToken().Version; version < targetVersion {
			return fmt.Errorf("ledger is at version %d, expected %d", version, targetVersion)
		}
		return nil
	})
}

// stopAndVerify checks, through the deepest broker, that the store holds exactly
// the acknowledged commits, and that their versions have no gap.
func (l *ledger) stopAndVerify() client.Token {
	f := l.fixture
	f.T.Helper()
	l.isStopping.Store(true)
	l.writers.Wait()
	if commitCount := uint64(len(l.keysByVersion)); commitCount != l.newestToken.Version-l.firstVersion {
		f.T.Fatalf("%d commits were acknowledged, and the newest has version %d", commitCount, l.newestToken.Version)
	}
	entries := f.ListEntries(f.openSession(len(f.Brokers)), ledgerEntryPrefix, client.Latest())
	l.requirePrefixOfHistory(entries, l.newestToken.Version)
	return l.newestToken
}

// requirePrefixOfHistory checks that entries are those of the commits up to version. The writers must have stopped.
func (l *ledger) requirePrefixOfHistory(entries []client.Entry, version uint64) {
	t := l.fixture.T
	t.Helper()
	if uint64(len(entries)) != version-l.firstVersion {
		t.Fatalf("snapshot at version %d has %d entries", version, len(entries))
	}
	for _, entry := range entries {
		if entry.Snapshot.Version != version || entry.ModifiedVersion > version || l.keysByVersion[entry.ModifiedVersion] != entry.Key {
			t.Fatalf("snapshot at version %d has %+v; that version was acknowledged for %q", version, entry, l.keysByVersion[entry.ModifiedVersion])
		}
	}
}
