package statemachine

import (
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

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
		m.setLeaseLimits()
	}
}

// GetMemoryUsage returns the memory limit, and what counts against it.
func (s *State) GetMemoryUsage() kv.MemoryUsage {
	return kv.MemoryUsage{Limit: s.memoryLimit, UsedBytes: s.Tree.Size().Footprint, LeaseBytes: s.leaseBytes}
}
