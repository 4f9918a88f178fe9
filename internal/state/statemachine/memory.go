package statemachine

import (
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

// leaseOverheadBytes estimates the memory of a lease besides its keys.
const leaseOverheadBytes = 448

// memoryLimitRecord is the replicated limit: that of the smallest voter, as the leader last reported it.
type memoryLimitRecord kv.MemoryLimit

// Code implements wire.Layout.
func (r *memoryLimitRecord) Code(c *wire.Codec) {
	c.String(&r.Member)
	c.String(&r.Cause)
	c.Uint64(&r.Bytes)
	c.Uint64(&r.QuotaBytes)
	c.Uint64(&r.LeaseQuotaBytes)
}

// AppendMemoryLimit appends a command that replaces the memory limit. It needs LevelCapacity, and takes no version.
func AppendMemoryLimit(batch []byte, limit kv.MemoryLimit) []byte {
	var codec wire.Codec
	return appendCommand(batch, command{kind: commandMemoryLimit, body: codec.Append(nil, (*memoryLimitRecord)(&limit))})
}

func (m *Machine) applyMemoryLimit(body []byte) {
	var record memoryLimitRecord
	if m.level >= LevelCapacity && m.codec.Parse(body, &record) == nil {
		m.keys.MemoryLimit = kv.MemoryLimit(record)
	}
}

func (m *Machine) measureLeaseBytes() uint64 {
	return uint64(m.leases.leases.Len())*leaseOverheadBytes + m.leases.summarizeAttachments().totalBytes
}

// limitByLeaseQuota lowers maxCount to the number of units of unitBytes that fit in the lease quota beside otherBytes.
// If it does, explanation is the end of a refusal's message.
func (m *Machine) limitByLeaseQuota(maxCount, unitBytes, otherBytes uint64) (_ uint64, explanation leaseLimitCause) {
	limit := &m.keys.MemoryLimit
	if count := (limit.LeaseQuotaBytes - min(otherBytes, limit.LeaseQuotaBytes)) / unitBytes; limit.IsSet() && count < maxCount {
		return count, leaseLimitCause{limit}
	}
	return maxCount, leaseLimitCause{}
}

// leaseLimitCause is formatted only for a refusal.
type leaseLimitCause struct{ limit *kv.MemoryLimit }

func (c leaseLimitCause) String() string {
	if c.limit == nil {
		return ""
	}
	return ", because " + c.limit.String()
}

// GetMemoryUsage returns the memory limit, and what counts against it.
func (s *State) GetMemoryUsage() kv.MemoryUsage {
	return kv.MemoryUsage{Limit: s.memoryLimit, UsedBytes: s.Tree.Size().Footprint, LeaseBytes: s.leaseBytes}
}
