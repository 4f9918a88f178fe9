package statemachine

import (
	"cmp"

	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/dedup"
	"holloway.example/rootcast/internal/state/lease"
)

// Limits on the deduplication records, leases and the policy apply as they are up to a memory limit of unscaledMemoryBytes, and grow in
// proportion above it. That is the replicated limit of the smallest voter, which a store has from LevelCapacity on.
const (
	unscaledMemoryBytes = 8 << 30
	maxLimitScale       = 16
)

// From LevelIntegrity on, the deduplication records and the outcomes take at most these parts of the memory limit, which counts as at least
// minTableMemoryBytes. That lowers the default limits below 4 GiB, where the heap needs the room for large commits.
const (
	commitRecordDivisor, outcomeDivisor = 32, 64
	minTableMemoryBytes                 = 1 << 30
)

// Limits bounds the replicated state, and is itself replicated. A zero field
// selects the default.
type Limits struct {
	// QuotaBytes bounds the keys and values. Past it, a commit that grows them is refused.
	QuotaBytes uint64
	// CommitRecordCount and CommitRecordBytes bound the deduplication records.
	// Past either, the oldest are evicted. The scaled limits apply only to records within dedup.RetentionTime.
	CommitRecordCount, CommitRecordBytes uint64
	// OpenRoundCount and OpenRoundBytes bound the open barrier rounds, by the rules of hasCapacity. Past either,
	// an arrival that would open one is refused with a retryable error.
	OpenRoundCount, OpenRoundBytes uint64
	// OutcomeCount and OutcomeBytes bound the outcomes of barrier rounds. Past
	// either, the oldest are evicted.
	OutcomeCount, OutcomeBytes uint64
	// LeaseCount bounds the leases, and LeasedKeyBytes the records of the keys that have
	// a lease or a TTL. Past either, a commit that adds one is refused.
	LeaseCount, LeasedKeyBytes uint64
}

// DefaultLimits returns the limits of a new store. A bootstrap replaces QuotaBytes by that of the cluster file, or by kv.NoStoreQuota.
func DefaultLimits() Limits { return Limits{}.fillDefaults() }

func (l Limits) fillDefaults() Limits {
	return Limits{
		QuotaBytes:        cmp.Or(l.QuotaBytes, 16<<30),
		CommitRecordCount: cmp.Or(l.CommitRecordCount, 1<<21),
		CommitRecordBytes: cmp.Or(l.CommitRecordBytes, 128<<20),
		OpenRoundCount:    cmp.Or(l.OpenRoundCount, 1<<17),
		OpenRoundBytes:    cmp.Or(l.OpenRoundBytes, 64<<20),
		OutcomeCount:      cmp.Or(l.OutcomeCount, 1<<18),
		OutcomeBytes:      cmp.Or(l.OutcomeBytes, 64<<20),
		LeaseCount:        cmp.Or(l.LeaseCount, 1<<20),
		LeasedKeyBytes:    cmp.Or(l.LeasedKeyBytes, 512<<20),
	}
}

// scaleLimit returns what limit becomes at the store's memory limit.
func (m *Machine) scaleLimit(limit uint64) uint64 {
	const stepCount = 16 // for each multiple of unscaledMemoryBytes
	steps := min(max(m.keys.MemoryLimit.Bytes/(unscaledMemoryBytes/stepCount), stepCount), maxLimitScale*stepCount)
	return limit * steps / stepCount
}

// capTableBytes returns limitBytes, or 1/divisor of the store's memory limit if that applies and is less.
func (m *Machine) capTableBytes(limitBytes, divisor uint64) uint64 {
	if m.level < LevelIntegrity || !m.keys.MemoryLimit.IsSet() {
		return limitBytes
	}
	return min(limitBytes, max(m.keys.MemoryLimit.Bytes, minTableMemoryBytes)/divisor)
}

// capTables precedes each entry, so that an imported machine has the same limits as one that has applied the log.
func (m *Machine) capTables() {
	m.commits.SetRecordBytes(m.capTableBytes(m.limits.CommitRecordBytes, commitRecordDivisor))
	m.barriers.SetOutcomeBytes(m.capTableBytes(m.limits.OutcomeBytes, outcomeDivisor))
}

func (m *Machine) setLeaseLimits() {
	m.leases.SetLimits(lease.Limits{
		LeaseCount: m.scaleLimit(m.limits.LeaseCount), LeasedKeyBytes: m.scaleLimit(m.limits.LeasedKeyBytes), Memory: m.keys.MemoryLimit,
	})
}

// Code implements wire.Layout.
func (l *Limits) Code(c *wire.Codec) {
	c.Uint64(&l.QuotaBytes)
	c.Uint64(&l.CommitRecordCount)
	c.Uint64(&l.CommitRecordBytes)
	c.Uint64(&l.OpenRoundCount)
	c.Uint64(&l.OpenRoundBytes)
	c.Uint64(&l.OutcomeCount)
	c.Uint64(&l.OutcomeBytes)
	c.Uint64(&l.LeaseCount)
	c.Uint64(&l.LeasedKeyBytes)
}

// scaleCommitTable passes the table the log time and the limits for the next entry.
func (m *Machine) scaleCommitTable() {
	m.commits.HasArchive = m.level >= LevelIntegrity
	recordBytes := m.capTableBytes(m.scaleLimit(m.limits.CommitRecordBytes), commitRecordDivisor)
	m.commits.ScaleLimits(m.logTime, dedup.Limits{RecordCount: m.scaleLimit(m.limits.CommitRecordCount), RecordBytes: recordBytes})
}
