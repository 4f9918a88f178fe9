package statemachine

import "time"

// Ending a lease with a key takes about 15 µs, so a million take many seconds. From LevelCapacity on, an entry
// with commands does none of that work while earlier entries have left a backlog, except as much as its commands add.
// The leader proposes entries without commands for it, at the pace of its machine. See journal/mass-expiry.md.
const (
	// maxExpiryCount bounds the deadlines and keys of one expiry. With one more lease, it is below kv.MaxCommitOperations.
	maxExpiryCount = 4096
	// expiryStepCount replaces maxExpiryCount before the commands of an entry, from LevelCapacity on.
	expiryStepCount = 512
)

// applyEntry advances log time by elapsed, ends what is then due, and applies the commands of batch.
func (m *Machine) applyEntry(elapsed time.Duration, batch []byte) {
	previousTime := m.logTime
	m.logTime += elapsed
	m.expireRounds()
	isPaced := m.level >= LevelCapacity
	if isPaced {
		m.scaleCommitTable()
		if _, _, hasBacklog := m.leases.findDue(previousTime); !hasBacklog || len(batch) == 0 {
			m.expireLeases(expiryStepCount)
		}
	} else {
		m.expireLeases(maxExpiryCount)
	}
	m.leases.sweepDetached(sweptKeysPerEntry)
	previousBytes := m.measureLeaseBytes()
	m.applyCommands(batch)
	// So no rate of grants and puts outruns the expiry. A key with a TTL counts twice there: as a deadline and as a key.
	if leaseBytes := m.measureLeaseBytes(); isPaced && m.err == nil && leaseBytes > previousBytes {
		m.expireLeases(int(min(2*(leaseBytes-previousBytes)/attachmentOverheadBytes, maxExpiryCount)))
	}
}

// expireLeases ends, in one commit, leases and keys whose deadline has passed. It stops once the deadlines and keys number maxCount.
func (m *Machine) expireLeases(maxCount int) {
	var keys []string
	count, extendedCount := 0, 0
	for ; count+len(keys) < maxCount; count++ {
		id, key, isFound := m.leases.findDue(m.logTime)
		if !isFound {
			break
		}
		if id == 0 && m.extendGatheredValue(key) {
			extendedCount++
		} else if keys = m.leases.removeLease(id, keys); id == 0 {
			m.leases.detachKey(key)
			keys = append(keys, key)
		}
	}
	if count > extendedCount {
		m.pending.ExpiredCount += count - extendedCount + len(keys)
		m.commitDeletions(keys)
	}
}
