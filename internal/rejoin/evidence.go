package rejoin

// This file holds what a Machine learns from its driver, and not from a Message.

// ListUnverifiedVoters returns the Config.Nonce, by Raft ID, of each voter whose answer lacks Message.IsRecovered,
// if the recovery waits for nothing else. Releases up to 0.4.0 never set that flag.
func (m *Machine) ListUnverifiedVoters() map[uint64]uint64 {
	if m.phase != phaseQuery || m.state.Store == 0 || m.isProvisional {
		return nil
	}
	nonces, verified := map[uint64]uint64{}, *m
	verified.answers = append([]answer(nil), m.answers...)
	for index, voter := range m.config.Voters {
		if a := &verified.answers[index]; voter != m.config.ID && m.isUndamaged(a.disk) && !a.isRecovered {
			nonces[voter], a.isRecovered = a.nonce, true
		}
	}
	if !verified.hasQuorum(func(Disk) bool { return true }) {
		return nil
	}
	return nonces
}

// ObserveRecovered handles the news that voter was serving at some time after ListUnverifiedVoters returned its nonce.
// Only a later answer with that nonce counts as recovered, since it shows that the news was about the same Machine.
func (m *Machine) ObserveRecovered(voter, nonce uint64) {
	if m.recoveredNonces == nil {
		m.recoveredNonces = map[uint64]uint64{}
	}
	m.recoveredNonces[voter] = nonce
}

// ResumeRecovery keeps the completed steps of previous, which a failed write has ended, so that the next attempt costs
// no election. It must directly follow New, and disk must hold every vote, entry and epoch that previous made durable.
func (m *Machine) ResumeRecovery(previous *Machine, disk Disk) {
	lacksFence := previous.phase == phaseCatchUp && ExtractEpoch(disk.Term) < previous.epoch
	if m.phase == phaseQuery && m.config.Verdict == VerdictUnknown && !m.isProvisional && disk.Store == previous.state.Store && !lacksFence {
		m.phase, m.epoch, m.floor = min(previous.phase, phaseCatchUp), previous.epoch, previous.floor
	}
}
