package simulation

// probeDeposedLeaders follows each update of m. If m leads, any other member that still considers itself the leader
// must refuse a ReadIndex, or cover that update. Clients' Latest reads reach such a member in very few schedules.
func (m *memberNode) probeDeposedLeaders() {
	for _, other := range m.schedule.members {
		if !m.health.IsLeader || other == m || !other.health.IsLeader || other.snapshot.Store != m.snapshot.Store || other.probedReplica == other.replica {
			continue
		}
		appliedIndex := m.snapshot.Index
		other.probedReplica = other.replica
		other.replica.ReadIndex(func(index uint64, err error) {
			if other.probedReplica = nil; err == nil && index < appliedIndex {
				m.schedule.addFailure("%s confirmed index %d after %s had applied index %d", other.name, index, m.name, appliedIndex)
			}
		})
	}
}
