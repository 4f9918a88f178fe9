package simulation

import (
	"holloway.example/rootcast/internal/member"
	"holloway.example/rootcast/internal/member/datadir"
	"holloway.example/rootcast/internal/state/statemachine"
)

// selectFirstLevel starts one store in five at a level that is only replayed, as after an upgrade with all nodes stopped.
func selectFirstLevel(seed uint64) statemachine.FeatureLevel {
	if seed%5 != 4 {
		return statemachine.NewestLevel
	}
	return statemachine.LevelInitial + statemachine.FeatureLevel(seed/5%uint64(statemachine.OldestServingLevel-statemachine.LevelInitial))
}

// bootstrapStore is member.Bootstrap of the release whose newest level is settings.FirstLevel.
func (s *settings) bootstrapStore(config member.ReplicaConfig) error {
	if s.FirstLevel == statemachine.NewestLevel && s.GrantRate == 0 {
		return member.Bootstrap(config, storeID, s.Limits)
	}
	if err := config.Resolve(); err != nil {
		return err
	}
	machine := statemachine.New(storeID, uint64(storeID), s.Limits)
	machine.Apply(member.BootstrapIndex, statemachine.EncodeEntry(0, s.appendLimitedGrant(statemachine.AppendLevel(nil, s.FirstLevel))))
	machine.Publish()
	_, err := datadir.CreateStore(&config, machine, true)
	return err
}

// checkServingLevel is called after each change of m.health or m.snapshot.
func (m *memberNode) checkServingLevel() {
	if level := m.snapshot.Level; level < statemachine.OldestServingLevel && (m.health.IsServing || m.snapshot.Version > 0) {
		m.schedule.addFailure("%s has served at feature level %d, expected at least %d", m, level, statemachine.OldestServingLevel)
	}
}
