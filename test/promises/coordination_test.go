package promises

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/platform/poll"
)

// runBarrierRounds reuses one name. In each round every rank commits, and then calls Barrier until it is released.
func (w *worker) runBarrierRounds(load context.Context, name string, passBarrier func(w *worker, name string, rank, size int) uint64) {
	const size = 4
	for load.Err() == nil {
		var arrivedCount atomic.Int32
		var written, released [size]uint64
		var ranks sync.WaitGroup
		for rank := range size {
			participant := w.newWorker(w.random.Uint64())
			ranks.Go(func() {
				time.Sleep(time.Duration(participant.random.IntN(150)) * time.Millisecond)
				participant.sendCommit(participant.generateCommit())
				written[rank] = participant.minVersion
				arrivedCount.Add(1)
				if released[rank] = passBarrier(participant, name, rank, size); arrivedCount.Load() < size {
					w.T.Errorf("barrier %q released rank %d after %d of %d arrivals", name, rank, arrivedCount.Load(), size)
				}
				participant.sendRead()
			})
		}
		ranks.Wait()
		for rank := range size {
			if released[rank] != released[0] || released[rank] <= written[rank] {
				w.T.Errorf("barrier %q returned the versions %v after writes at %v", name, released, written)
			}
		}
		w.updateLocked(func() { w.otherVersions = append(w.otherVersions, released[0]) })
		w.countCall("Barrier rounds")
	}
}

func (w *worker) passBarrier(name string, rank, size int) uint64 {
	for w.Ctx.Err() == nil {
		_, ctx, cancel := w.startCall("Barrier")
		token, err := w.session.Barrier(ctx, name, rank, size)
		if cancel(); err == nil {
			w.minVersion, w.isEstablished = max(w.minVersion, token.Version), true
			return token.Version
		}
		if !client.IsRetryable(err) && !errors.Is(err, context.DeadlineExceeded) {
			w.reportError("Barrier", err)
			break
		}
		w.countCall("Barrier: timed out")
	}
	return 0
}

// runWatch records the watcher's whole state after each batch, until a batch has finalKey.
func (w *worker) runWatch(prefix, finalKey string, maxDelay time.Duration) {
	state, previous := map[string]keyState{}, uint64(0)
	coveredTime := time.Now()
	for batch, err := range w.session.Watch(w.Ctx, client.WatchPrefix(prefix)) {
		if w.reportError("Watch", err) {
			return
		}
		if batch.IsReset != (previous == 0) {
			w.T.Errorf("the batch after version %d has IsReset %t", previous, batch.IsReset)
		}
		for _, entry := range batch.Entries {
			if state[entry.Key] = describeValue(entry.ModifiedVersion, entry.Value); !entry.Found {
				delete(state, entry.Key)
			}
		}
		w.addRead(&readRecord{
			call:        call{label: "Watch", version: batch.Snapshot.Version, minVersion: previous + 1},
			coveredTime: coveredTime, prefix: prefix, keys: maps.Clone(state),
		})
		if _, isFinal := state[finalKey]; isFinal {
			return
		}
		previous = batch.Snapshot.Version
		time.Sleep(time.Duration(w.random.Int64N(int64(maxDelay))))
	}
}

// runFollow records the concatenation of what Follow yields, until load has ended.
func (w *worker) runFollow(load context.Context) {
	var value []byte
	for entry, err := range w.session.Follow(load, eventsKey, 0) {
		if load.Err() != nil || w.reportError("Follow", err) {
			return
		}
		value = append(value, entry.Value...)
		w.addRead(&readRecord{
			call: call{label: "Follow", version: entry.Snapshot.Version},
			keys: map[string]keyState{eventsKey: describeValue(entry.ModifiedVersion, value)},
		})
	}
}

// runLeases requires that a key is present while its lease or TTL is valid, and is deleted afterwards.
func (w *worker) runLeases(load context.Context) {
	for poll.Sleep(load, 50*time.Millisecond) {
		id := w.lastCommitID.Add(1)
		leasedKey, expiringKey := fmt.Sprint("leased/", id), fmt.Sprint("expiring/", id)
		lease, err := w.session.GrantLease(load, 2*time.Second)
		if err != nil {
			w.checkCallError("GrantLease", err, client.ErrOutcomeUnknown)
			// A slow grant can fail at its first renewal, after it has been applied.
			w.accountForVersions(0, client.ErrOutcomeUnknown)
			continue
		}
		w.accountForVersions(uint64(lease.ID()), nil)
		const ttl = 1500 * time.Millisecond
		earliestExpiry := time.Now().Add(ttl)
		result, err := w.session.Commit(load, client.Txn{Operations: []client.Operation{
			client.PutWithLeaseOperation(leasedKey, nil, lease.ID()), client.PutWithTTLOperation(expiringKey, nil, ttl),
		}})
		w.accountForVersions(result.Token.Version, err)
		if errors.Is(err, client.ErrLeaseExpired) && lease.Err() == nil {
			w.T.Errorf("lease %d is valid, but a put with it returned: %v", lease.ID(), err)
		}
		for stop := time.Now().Add(4 * time.Second); err == nil && time.Now().Before(stop) && poll.Sleep(load, 20*time.Millisecond); {
			var entries []client.Entry
			if entries, err = w.session.GetMany(load, []string{leasedKey, expiringKey}, client.Latest()); err != nil {
				break
			}
			if !entries[0].Found && lease.Err() == nil || !entries[1].Found && time.Now().Before(earliestExpiry) {
				w.T.Errorf("a key expired early, %s before the TTL's end: %+v", time.Until(earliestExpiry), entries)
			}
			w.countCall("Lease reads")
		}
		w.checkCallError("a commit or read with a lease", err, client.ErrOutcomeUnknown, client.ErrLeaseExpired)
		lease.Close()
	}
}

// runExpiries lets one key expire at a time, alternately by its TTL and by its lease. Its calls outlast
// the faults, so their outcomes are known, and it allows exactly one unseen version for each expiry.
func (w *worker) runExpiries(load context.Context) {
	for round := 0; load.Err() == nil; round++ {
		key := fmt.Sprint("expiring/", w.lastCommitID.Add(1))
		operation := client.PutWithTTLOperation(key, nil, 100*time.Millisecond)
		isLeased := round%2 == 1
		if isLeased {
			operation = client.Operation{Kind: kv.OperationGrantLease, TTL: kv.MinLeaseTTL}
		}
		result, err := w.session.Commit(w.Ctx, client.Txn{Operations: []client.Operation{operation}})
		w.accountForVersions(result.Token.Version, err)
		if isLeased && err == nil {
			operation = client.PutWithLeaseOperation(key, nil, client.LeaseID(result.Token.Version))
			result, err = w.session.Commit(w.Ctx, client.Txn{Operations: []client.Operation{operation}})
			w.accountForCommit(result.Token.Version, 0, err)
		}
		w.checkCallError("a commit of an expiring key", err, client.ErrLeaseExpired)
		for !errors.Is(err, client.ErrNotFound) && poll.Sleep(w.Ctx, pollInterval) {
			_, err = w.session.Get(w.Ctx, key, client.Latest())
			w.checkCallError("a read of an expiring key", err, client.ErrNotFound)
		}
		w.countCall("Single expiries")
	}
}
