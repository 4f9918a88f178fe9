package statemachine

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/history"
	"holloway.example/rootcast/internal/state/lease"
)

func buildLeasedPut(key string, id kv.LeaseID, ttl time.Duration) kv.Operation {
	return kv.Operation{Kind: kv.OperationPut, Key: key, Value: []byte("1"), Lease: id, TTL: ttl}
}

func (d *driver) grantLease(ttl time.Duration) kv.LeaseID {
	return kv.LeaseID(d.commitOperations(kv.Operation{Kind: kv.OperationGrantLease, TTL: ttl}).Version)
}

func listKeys(content tree.Tree) []string {
	var keys []string
	for key := range content.All(nil) {
		keys = append(keys, string(key))
	}
	return keys
}

func TestLeaseExpiresInOneCommit(t *testing.T) {
	d := newDriver(Limits{})
	id := d.grantLease(10 * time.Second)
	d.commitOperations(buildLeasedPut("a", id, 0), buildLeasedPut("b", id, 0), buildPut("c", "1"))
	update := d.applyBatch(9*time.Second, AppendRenewal(nil, 7, &wire.Renew{Leases: []kv.LeaseID{id, id + 5}}))
	requireEqual(t, "renewals", update.Renewals, []RenewalEvent{{7, wire.RenewReply{Version: 2, TTLs: []time.Duration{10 * time.Second, 0}}}})
	update = d.applyBatch(10*time.Second-1, nil)
	requireEqual(t, "version before the deadline", update.Version, 2)
	requireEqual(t, "next deadline", update.NextDeadline, 1)
	update = d.applyBatch(1, nil)
	requireEqual(t, "version at the deadline", update.Version, 3)
	requireEqual(t, "changed keys", update.Keys, []string{"a", "b"})
	requireEqual(t, "remaining keys", listKeys(update.Tree), []string{"c"})
	requireEqual(t, "deadline without leases", update.HasDeadline, false)
	requireEqual(t, "late put", d.commitOperations(buildPut("d", "1"), buildLeasedPut("a", id, 0)).Result, kv.CodeLeaseExpired)
	requireEqual(t, "keys after the late put", listKeys(d.State().Tree), []string{"c"})
}

func TestLeaseLimits(t *testing.T) {
	d := newDriver(Limits{LeaseCount: 1, LeasedKeyBytes: lease.MeasureAttachment("a")})
	id := d.grantLease(time.Second)
	requireEqual(t, "second grant", d.commitOperations(kv.Operation{Kind: kv.OperationGrantLease, TTL: time.Second}).Result, kv.CodeQuotaExceeded)
	for range 2 {
		requireEqual(t, "put of the only key", d.commitOperations(buildLeasedPut("a", id, 0)).Result, kv.CodeOK)
	}
	requireEqual(t, "put of a second key", d.commitOperations(buildLeasedPut("b", 0, time.Second)).Result, kv.CodeQuotaExceeded)
	for _, invalid := range [][]kv.Operation{
		{{Kind: kv.OperationGrantLease, TTL: time.Millisecond}},
		{{Kind: kv.OperationRevokeLease}},
		{{Kind: kv.OperationRevokeLease, Lease: id}, buildPut("a", "1")},
		{buildLeasedPut("a", id, time.Second)},
		{{Kind: kv.OperationAppend, Key: "a", Lease: id}},
	} {
		requireEqual(t, fmt.Sprintf("result of %+v", invalid), d.commitOperations(invalid...).Result, kv.CodeInvalidArgument)
	}
}

func TestExpiryOfManyKeysIsSpreadOverEntries(t *testing.T) {
	d := newDriver(Limits{})
	id := d.grantLease(2 * time.Second)
	var leased, expiring []kv.Operation
	for index := range kv.MaxLeaseKeys + 1 {
		leased = append(leased, buildLeasedPut(fmt.Sprint("leased/", index), id, 0))
	}
	for index := range lease.MaxExpiryCount {
		expiring = append(expiring, buildLeasedPut(fmt.Sprint("expiring/", index), 0, time.Second))
	}
	requireEqual(t, "put past the lease's limit", d.commitOperations(leased...).Result, kv.CodeTooLarge)
	d.commitOperations(slices.Concat(leased[1:], expiring)...)
	var keyCounts []uint64
	for update := d.applyBatch(time.Minute, nil); ; update = d.applyBatch(0, nil) {
		if keyCounts = append(keyCounts, update.Tree.KeyCount()); !update.HasDeadline {
			break
		}
	}
	requireEqual(t, "key counts", keyCounts, []uint64{kv.MaxLeaseKeys + lease.MaxExpiryCount/2, kv.MaxLeaseKeys, 0})
}

// modelLifetime is the lease of a key, or its deadline.
type modelLifetime struct {
	lease    kv.LeaseID
	deadline time.Duration
}

// leaseModel is a naive twin of the lease table.
type leaseModel struct {
	now             time.Duration
	ttls, deadlines map[kv.LeaseID]time.Duration
	keys            map[string]modelLifetime
}

func (m *leaseModel) endLease(id kv.LeaseID) {
	delete(m.deadlines, id)
	maps.DeleteFunc(m.keys, func(_ string, attached modelLifetime) bool { return attached.lease == id })
}

func (m *leaseModel) advanceTime(elapsed time.Duration) {
	m.now += elapsed
	for id, deadline := range m.deadlines {
		if deadline <= m.now {
			m.endLease(id)
		}
	}
	maps.DeleteFunc(m.keys, func(_ string, attached modelLifetime) bool {
		return attached.deadline != 0 && attached.deadline <= m.now
	})
}

func (m *leaseModel) renewLease(id kv.LeaseID) {
	if m.deadlines[id] != 0 {
		m.deadlines[id] = m.now + m.ttls[id]
	}
}

func (m *leaseModel) applyOperation(operation kv.Operation, version uint64) {
	switch operation.Kind {
	case kv.OperationGrantLease:
		m.ttls[kv.LeaseID(version)], m.deadlines[kv.LeaseID(version)] = operation.TTL, m.now+operation.TTL
	case kv.OperationRevokeLease:
		m.endLease(operation.Lease)
	case kv.OperationAdd:
		m.keys[operation.Key] = modelLifetime{lease: m.keys[operation.Key].lease, deadline: m.keys[operation.Key].deadline}
	case kv.OperationPut:
		if operation.TTL != 0 {
			m.keys[operation.Key] = modelLifetime{deadline: m.now + operation.TTL}
		} else if operation.Lease == 0 || m.deadlines[operation.Lease] != 0 {
			m.keys[operation.Key] = modelLifetime{lease: operation.Lease}
		}
	default:
		maps.DeleteFunc(m.keys, func(key string, _ modelLifetime) bool { return strings.HasPrefix(key, operation.Key) })
	}
}

// drawEntry returns the next entry, and applies it to the model.
func (m *leaseModel) drawEntry(t *rapid.T, d *driver) []byte {
	id := rapid.SampledFrom(append(slices.Sorted(maps.Keys(m.ttls)), 999)).Draw(t, "lease")
	key := rapid.SampledFrom([]string{"a/1", "a/2", "b/1", "b/2"}).Draw(t, "key")
	ttl := time.Duration(rapid.IntRange(1, 6).Draw(t, "TTL")) * time.Second
	elapsed := time.Duration(rapid.IntRange(0, 2).Draw(t, "elapsed")) * 500 * time.Millisecond
	operations := []kv.Operation{
		{Kind: kv.OperationGrantLease, TTL: ttl}, buildLeasedPut(key, id, 0), buildLeasedPut(key, id, 0), buildLeasedPut(key, 0, ttl),
		buildPut(key, "1"), buildAdd(key, 1), {Kind: kv.OperationDelete, Key: key}, buildPrefixDeletion(key[:2]),
		{Kind: kv.OperationRevokeLease, Lease: id},
	}
	switch choice := rapid.IntRange(0, len(operations)+1).Draw(t, "choice"); choice {
	case len(operations):
		for id := range m.deadlines {
			m.renewLease(id)
		}
		d.Apply(d.index+1, nil)
		d.Publish()
		return nil
	case len(operations) + 1:
		m.advanceTime(elapsed)
		m.renewLease(id)
		batch := AppendRenewal(nil, 1, &wire.Renew{Leases: []kv.LeaseID{id}})
		d.applyBatch(elapsed, batch)
		return EncodeEntry(elapsed, batch)
	default:
		m.advanceTime(elapsed)
		batch := AppendCommit(nil, 1, d.buildBody(operations[choice]))
		m.applyOperation(operations[choice], d.applyBatch(elapsed, batch).Version)
		return EncodeEntry(elapsed, batch)
	}
}

// TestLeasesMatchModel also runs a second machine that batches differently and restarts from checkpoints.
func TestLeasesMatchModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		d, twin, snapshots := newDriver(Limits{}), New(testStore, 1, Limits{}), history.New(history.Limits{})
		snapshots.Add(twin.Publish().GetHistoryUpdate(), 0)
		model := leaseModel{ttls: map[kv.LeaseID]time.Duration{}, deadlines: map[kv.LeaseID]time.Duration{}, keys: map[string]modelLifetime{}}
		var unpublished []*State
		for range 60 {
			entry := model.drawEntry(t, d)
			requireEqual(t, "keys", listKeys(d.State().Tree), slices.Sorted(maps.Keys(model.keys)))
			requireEqual(t, "lease count", d.leases.GetUsage().LeaseCount, len(model.deadlines))
			twin.Apply(d.index, entry)
			if unpublished = append(unpublished, d.State()); rapid.IntRange(0, 3).Draw(t, "batching") != 0 {
				continue
			}
			snapshots.Add(twin.Publish().GetHistoryUpdate(), 0)
			requireEqual(t, "digest", twin.State().Digest, d.State().Digest)
			for _, state := range unpublished {
				pinned, err := snapshots.Pin(state.Version, 0)
				requireEqual(t, "pin error", err, nil)
				requireEqual(t, "pinned root", pinned.Root(), state.Tree.Root())
			}
			restoreState(t, unpublished[0])
			twin, unpublished = restoreState(t, twin.State()), nil
			snapshots.Add(twin.Publish().GetHistoryUpdate(), 0)
		}
	})
}

// BenchmarkRenewal renews 250,000 leases in random order, 500 in each entry and three times a TTL.
func BenchmarkRenewal(b *testing.B) {
	const leaseCount, batchSize = 250_000, 500
	d := newDriver(Limits{})
	var ids []kv.LeaseID
	for range leaseCount {
		ids = append(ids, d.grantLease(3*leaseCount/batchSize*time.Millisecond))
	}
	rand.Shuffle(leaseCount, func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	for offset := 0; b.Loop(); offset = (offset + batchSize) % leaseCount {
		d.applyBatch(time.Millisecond, AppendRenewal(nil, 1, &wire.Renew{Leases: ids[offset:][:batchSize]}))
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*batchSize), "ns/renewal")
}
