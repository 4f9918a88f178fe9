package recovery

import (
	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/statemachine"
)

// needsStart reports whether the store has yet to skip the versions of earlier stores, which programs may still hold
// as lease IDs. No member serves until then, so the store's versions have no gap.
// Below LevelProvenance, a bootstrapped or restored store serves without a start command.
func (s *Supervisor) needsStart() bool {
	return (s.disk.Durable.Generation > 0 || s.applied.Snapshot.Level >= statemachine.LevelProvenance) && s.applied.Snapshot.AcceptsStart()
}

// proposeStart runs at each tick, which also repeats a refused or lost proposal.
func (s *Supervisor) proposeStart() {
	if s.Node.IsLeader() && s.needsStart() {
		first := kv.Token{Store: s.applied.Snapshot.Store, Version: kv.ComputeFirstVersion(s.Config.ReadWallClock())}
		s.Node.ProposeInTerm(statemachine.AppendStart(nil, first), func(error) {})
	}
}
