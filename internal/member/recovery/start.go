package recovery

import (
	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/statemachine"
)

// needsStart reports whether a forced recovery created the store, and has not yet skipped the versions that it lost.
// Programs may still hold those as lease IDs. No member serves until then, so the store's versions have no gap.
func (s *Supervisor) needsStart() bool {
	return s.disk.Durable.Generation > 0 && s.applied.Snapshot.AcceptsStart()
}

// proposeStart runs at each tick, which also repeats a refused or lost proposal.
func (s *Supervisor) proposeStart() {
	if s.Node.IsLeader() && s.needsStart() {
		first := kv.Token{Store: s.applied.Snapshot.Store, Version: kv.ComputeFirstVersion(s.Config.ReadWallClock())}
		s.Node.ProposeInTerm(statemachine.AppendStart(nil, first), func(error) {})
	}
}
