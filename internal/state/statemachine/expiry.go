package statemachine

import (
	"time"

	"holloway.example/rootcast/internal/state/lease"
)

// Ending a lease with a key takes about 15 µs, so a million take many seconds. From LevelCapacity on, an entry
// with commands does none of that work while earlier entries have left a backlog, except as much as its commands add.
// The leader proposes entries without commands for it, at the pace of its machine. See journal/mass-expiry.md.

// expiryStepCount replaces lease.MaxExpiryCount before the commands of an entry, from LevelCapacity on.
const expiryStepCount = 512

// applyEntry advances log time by elapsed, ends what is then due, and applies the commands of batch.
func (m *Machine) applyEntry(elapsed time.Duration, batch []byte) {
	previousTime := m.logTime
	m.logTime += elapsed
	m.pending.Barriers = m.barriers.ExpireRounds(m.getContext(), m.pending.Barriers, m.abandonGatheredValues)
	isPaced := m.level >= LevelCapacity
	if isPaced {
		m.scaleCommitTable()
		if !m.leases.HasDueDeadline(previousTime) || len(batch) == 0 {
			m.expireLeases(expiryStepCount)
		}
	} else {
		m.expireLeases(lease.MaxExpiryCount)
	}
	m.leases.Sweep()
	previousBytes := m.leases.MeasureBytes()
	m.applyCommands(batch)
	// So no rate of grants and puts outruns the expiry. A key with a TTL counts twice there: as a deadline and as a key.
	if leaseBytes := m.leases.MeasureBytes(); isPaced && m.err == nil && leaseBytes > previousBytes {
		credit := int(2 * (leaseBytes - previousBytes) / lease.AttachmentOverheadBytes)
		for ; credit > 0 && m.leases.HasDueDeadline(m.logTime); credit -= lease.MaxExpiryCount {
			m.expireLeases(min(credit, lease.MaxExpiryCount))
		}
	}
}

// expireLeases ends, in one commit, leases and keys whose deadline has passed. It stops once the deadlines and keys number maxCount.
func (m *Machine) expireLeases(maxCount int) {
	if keys, endedCount := m.leases.Expire(m.logTime, maxCount, m.extendGatheredValue); endedCount > 0 {
		m.pending.ExpiredCount += endedCount + len(keys)
		m.commitDeletions(keys)
	}
}

// addDeadline lowers the update's NextDeadline to deadline, a log time, if hasDeadline.
func (m *Machine) addDeadline(deadline time.Duration, hasDeadline bool) {
	if delay := max(deadline-m.logTime, 0); hasDeadline && (!m.pending.HasDeadline || delay < m.pending.NextDeadline) {
		m.pending.NextDeadline, m.pending.HasDeadline = delay, true
	}
}
