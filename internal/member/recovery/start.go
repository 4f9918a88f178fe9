package recovery

import (
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/state/statemachine"
)

// needsStart reports whether the log lacks an entry without which no member serves: the rise from a level that is only
// replayed, or the start of this store. That skips the versions of earlier stores, which programs may still hold as lease IDs.
func (s *Supervisor) needsStart() bool {
	return s.applied.Snapshot.Level < statemachine.OldestServingLevel || s.applied.Snapshot.AcceptsStart()
}

// proposeStart runs at each tick, which also repeats a refused or lost proposal.
func (s *Supervisor) proposeStart() {
	if !s.Node.IsLeader() || !s.needsStart() {
		return
	}
	first := kv.Token{Store: s.applied.Snapshot.Store, Version: kv.ComputeFirstVersion(s.Config.ReadWallClock())}
	var batch []byte
	if s.applied.Snapshot.Level < statemachine.OldestServingLevel {
		if !s.Node.HasAppliedTerm() {
			return // The log may already have a rise, after which members of release 0.8.0 serve.
		}
		batch = s.applied.Snapshot.AppendRise(batch, statemachine.NewestLevel, s.Config.TreeSeed)
		if durable := &s.disk.Durable; durable.Generation == 0 || durable.Origin.Store == durable.Store {
			first.Version = 0 // The store has replaced no other, or its restore has skipped their versions.
		}
	}
	s.Node.ProposeInTerm(statemachine.AppendStart(batch, first), func(error) {})
}
