package simulation

import (
	"errors"
	"io"
	"slices"
	"time"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/model/kv"
)

// ampleBytes is a quota that no workload reaches.
const ampleBytes = 1 << 40

// RunWithMemoryLimits is Run, with members whose memory limits move around the store's size during the
// faults, and whose exports are aborted. A quarter of the schedules also change the members.
func RunWithMemoryLimits(seed uint64, logOutput io.Writer) Result {
	return runSchedule(seed, logOutput, variant{limitsMemory: true, changesMembers: seed%8 >= 6})
}

// machineMemory is the member.Memory of a machine.
type machineMemory struct {
	base.UnlimitedMemory
	limit    kv.MemoryLimit
	schedule *schedule // nil without a limit
}

func (m *machineMemory) GetLimit() kv.MemoryLimit { return m.limit }

// CheckImport fails for half of the quotas, so that received checkpoints are also loaded from the disk.
func (m *machineMemory) CheckImport() error {
	if m.limit.QuotaBytes%2 == 0 {
		return nil
	}
	m.schedule.countEvent("import refused for memory", true)
	return errors.New("the simulated memory is full")
}

// AddExport aborts some exports during the faults.
func (m *machineMemory) AddExport(abort func()) (remove func()) {
	isRemoved := false
	if s := m.schedule; s != nil && !s.faults.isStopped && s.drawChance(4) {
		s.world.Schedule(s.world.DrawDuration(0, 4*s.settings.MaxWorkLatency), func() {
			if s.countEvent("export aborted for memory", !isRemoved); !isRemoved {
				abort()
			}
		})
	}
	return func() { isRemoved = true }
}

// AddRequiredExport advances some exports during the faults.
func (m *machineMemory) AddRequiredExport(advance func(byteCount int) bool) (remove func()) {
	return m.AddExport(func() { advance(1) })
}

func (m *memberNode) setMemoryQuotas(quotaBytes, leaseQuotaBytes uint64) {
	m.memory.schedule = m.schedule
	m.memory.limit = kv.MemoryLimit{Member: m.name, Cause: "simulated", Bytes: 1 + quotaBytes, QuotaBytes: quotaBytes, LeaseQuotaBytes: leaseQuotaBytes}
}

// changeMemoryLimits repeats until the faults end, and then gives each member another ample limit.
func (s *schedule) changeMemoryLimits() {
	for _, m := range s.members {
		m.setMemoryQuotas(ampleBytes+s.random.Uint64N(ampleBytes), ampleBytes)
	}
	if s.faults.isStopped {
		return
	}
	m := choose(s.random, s.members...)
	usedBytes := m.snapshot.Tree.Size().Footprint
	m.setMemoryQuotas(choose(s.random, usedBytes/2, usedBytes+s.random.Uint64N(4096), ampleBytes), choose[uint64](s.random, 0, 1024, ampleBytes))
	s.world.Schedule(s.world.DrawDuration(0, 2*time.Second), s.changeMemoryLimits)
}

// hasFinalMemoryLimit reports whether every member has applied the ample limit of the smallest voter.
func (s *schedule) hasFinalMemoryLimit() bool {
	current := s.listCurrentMembers()
	expected := kv.MemoryLimit{QuotaBytes: 2 * ampleBytes}
	for _, m := range current {
		isVoter := s.operator == nil && !m.isLearner || s.operator != nil && slices.Contains(s.operator.view.Voters, m.name)
		if !m.isHealthy() {
			return false
		} else if limit := m.memory.limit; isVoter && limit.QuotaBytes < expected.QuotaBytes {
			expected = limit
		}
	}
	return expected.QuotaBytes >= ampleBytes && expected.LeaseQuotaBytes == ampleBytes && current != nil &&
		!slices.ContainsFunc(current, func(m *memberNode) bool { return m.replica.GetState().GetMemoryUsage().Limit != expected })
}
