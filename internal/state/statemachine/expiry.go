package statemachine

import (
	"encoding/binary"
	"time"

	"holloway.example/rootcast/internal/state/lease"
	"holloway.example/rootcast/internal/state/replicated"
	"holloway.example/rootcast/internal/state/txn"
)

// Ending a lease with a key takes about 15 µs, so a million take many seconds. From LevelCapacity on, an entry
// does none of that work while earlier entries have left a backlog, except as much as its commands add.
// The leader proposes commands for it, at the pace of its machine. See journal/mass-expiry.md.

// These bound the deadlines and keys of AppendExpiry. From LevelCapacity on, an entry without a backlog ends MinExpiryCount before its commands.
const (
	MinExpiryCount = 512
	MaxExpiryCount = lease.MaxExpiryCount
)

// AppendExpiry appends a command that ends up to count due deadlines and their keys. It needs LevelCapacity.
func AppendExpiry(batch []byte, count int) []byte {
	return appendCommand(batch, command{kind: commandExpiry, body: binary.AppendUvarint(nil, uint64(count))})
}

func (m *Machine) applyExpiry(body []byte) {
	if count, _, _ := replicated.SplitUvarint(body); m.level >= LevelCapacity {
		m.expireLeases(int(min(count, MaxExpiryCount)))
	}
}

// applyEntry advances log time by elapsed, ends what is then due, and applies the commands of batch.
func (m *Machine) applyEntry(elapsed time.Duration, batch []byte) {
	previousTime := m.logTime
	m.logTime += elapsed
	m.startEntry(batch)
	m.pending.Barriers = m.barriers.ExpireRounds(m.getContext(), m.pending.Barriers, m.abandonGatheredValues)
	isPaced := m.level >= LevelCapacity
	if isPaced {
		m.scaleCommitTable()
		if !m.leases.HasDueDeadline(previousTime) {
			m.expireLeases(MinExpiryCount)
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
			previousCount := m.pending.ExpiredCount
			m.expireLeases(min(credit, lease.MaxExpiryCount))
			if m.level >= LevelIntegrity { // The last lease of a step may have many more keys.
				credit -= max(m.pending.ExpiredCount-previousCount-lease.MaxExpiryCount, 0)
			}
		}
	}
}

// expireLeases ends, in one commit, leases and keys whose deadline has passed. It stops once the deadlines and keys number maxCount.
func (m *Machine) expireLeases(maxCount int) {
	endedCount := m.leases.Expire(m.logTime, maxCount, m.extendGatheredValue, func(keys []string) {
		m.pending.ExpiredCount += len(keys)
		m.addCost(txn.ComputeExpiryCost(keys))
		m.commitDeletions(keys)
	})
	m.pending.ExpiredCount += endedCount
	m.addCost(txn.Cost{KeyCount: endedCount})
}

// addDeadline lowers the update's NextDeadline to deadline, a log time, if hasDeadline.
func (m *Machine) addDeadline(deadline time.Duration, hasDeadline bool) {
	if delay := max(deadline-m.logTime, 0); hasDeadline && (!m.pending.HasDeadline || delay < m.pending.NextDeadline) {
		m.pending.NextDeadline, m.pending.HasDeadline = delay, true
	}
}
