package pmi

import (
	"context"
	"fmt"
	"hash/crc32"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"holloway.example/rootcast/client"
)

const (
	// One commit of moveKeys has at most maxMoveKeyCount keys, and one value more than maxMoveBytes.
	maxMoveKeyCount = 1024
	maxMoveBytes    = client.MaxCommitBytes / 4
)

// leasedKeys has the launcher's keys, so that they can move to another lease.
type leasedKeys struct {
	mutex sync.Mutex
	// lease gets the launcher's puts.
	lease *client.Lease
	// puts has the latest put of each key, which may be in flight or have failed.
	puts map[string]leasedPut
	// replaced has the earlier leases that are not revoked. Only handleSuspensions uses it, until it returns.
	replaced []*client.Lease
}

type leasedPut struct {
	leaseID client.LeaseID
	// checksum distinguishes the value from another launcher's.
	checksum uint32
}

func (k *leasedKeys) getLeaseID() client.LeaseID {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.lease.ID()
}

func (k *leasedKeys) setLease(lease *client.Lease) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.lease != nil {
		k.replaced = append(k.replaced, k.lease)
	}
	k.lease = lease
}

// listUnmovedKeys returns the keys whose latest put has another lease than the current one.
func (k *leasedKeys) listUnmovedKeys() map[string]leasedPut {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	unmoved := map[string]leasedPut{}
	for key, put := range k.puts {
		if put.leaseID != k.lease.ID() {
			unmoved[key] = put
		}
	}
	return unmoved
}

// recordMove takes the committed puts of moveKeys.
func (k *leasedKeys) recordMove(entries []client.Entry) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for _, entry := range entries {
		k.puts[entry.Key] = leasedPut{leaseID: k.lease.ID(), checksum: k.puts[entry.Key].checksum}
	}
}

func (l *launcher) newPutOperation(name string, value []byte) client.Operation {
	key, checksum := l.formatName(name), crc32.ChecksumIEEE(value)
	l.keys.mutex.Lock()
	defer l.keys.mutex.Unlock()
	l.keys.puts[key] = leasedPut{leaseID: l.keys.lease.ID(), checksum: checksum}
	return client.PutWithLeaseOperation(key, value, l.keys.lease.ID())
}

// moveKeys attaches the launcher's keys to the current lease. It skips those that are absent or have another value.
func (l *launcher) moveKeys(ctx context.Context) error {
	unmoved := l.keys.listUnmovedKeys()
	for keys := range slices.Chunk(slices.Collect(maps.Keys(unmoved)), maxMoveKeyCount) {
		entries, err := l.session.GetMany(ctx, keys, client.Latest())
		if err != nil {
			return err
		}
		entries = slices.DeleteFunc(entries, func(entry client.Entry) bool {
			return !entry.Found || crc32.ChecksumIEEE(entry.Value) != unmoved[entry.Key].checksum
		})
		for len(entries) > 0 {
			var txn client.Txn
			entryCount := 0
			for byteCount := 0; entryCount < len(entries) && byteCount < maxMoveBytes; entryCount++ {
				entry := entries[entryCount]
				txn.Conditions = append(txn.Conditions, requireUnchangedValue(entry))
				txn.Operations = append(txn.Operations, client.PutWithLeaseOperation(entry.Key, entry.Value, l.keys.getLeaseID()))
				byteCount += len(entry.Value)
			}
			if _, err := l.session.Commit(ctx, txn); err != nil {
				return err
			}
			l.keys.recordMove(entries[:entryCount])
			entries = entries[entryCount:]
		}
	}
	return nil
}

// requireUnchangedValue tolerates another launcher's move of a key that several have written, such as pmi/exit. Larger values have one writer.
func requireUnchangedValue(entry client.Entry) client.Condition {
	if len(entry.Value) <= maxValueBytes {
		return client.IfValue(entry.Key, entry.Value)
	}
	return client.IfVersion(entry.Key, entry.ModifiedVersion)
}

// getLeaseTTL returns the TTL of a running launcher's lease. An outage can begin a third of it after the last renewal.
func (l *launcher) getLeaseTTL() time.Duration {
	if l.LeaseTTL < client.MinLeaseTTL || l.LeaseTTL > client.MaxTTL {
		return l.LeaseTTL // GrantLease reports the error.
	}
	return min(l.LeaseTTL*3/2, client.MaxTTL)
}

// keepLease returns once the job has ended or the lease is lost, which fails the job unless the lease was replaced.
// The job outlasts an outage of the store that is shorter than Timeout, during which no lease expires.
func (l *launcher) keepLease(lease *client.Lease) {
	for {
		select {
		case <-l.job.Done():
			return
		case <-lease.Done():
		}
		ctx, cancel := l.newRequestContext()
		resumed, err := l.session.ResumeLease(ctx, lease.ID())
		cancel()
		if err != nil {
			if lease.ID() == l.keys.getLeaseID() {
				l.fail(fmt.Errorf("renew the launcher's lease: %w", err))
			}
			return
		}
		context.AfterFunc(l.job, resumed.Close)
		lease = resumed
	}
}

func (l *launcher) renewLease(ctx context.Context, leaseID client.LeaseID) error {
	lease, err := l.session.ResumeLease(ctx, leaseID)
	if err == nil {
		lease.Close()
	}
	return err
}

// revokeReplacedLeases keeps the leases whose revocation fails.
func (l *launcher) revokeReplacedLeases(ctx context.Context) {
	l.keys.replaced = slices.DeleteFunc(l.keys.replaced, func(lease *client.Lease) bool {
		_, err := lease.Revoke(ctx)
		return err == nil
	})
}

func (l *launcher) revokeLeases() {
	if l.keys.lease == nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), cleanupTimeout)
	defer cancel()
	if _, err := l.keys.lease.Revoke(ctx); err != nil {
		slog.Warn("the job's keys remain until their lease expires", "prefix", l.Prefix, "error", err)
	}
	l.revokeReplacedLeases(ctx)
}
