package recovery

import (
	"holloway.example/rootcast/internal/admin"
	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/statemachine"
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
		batch = statemachine.AppendLevel(batch, statemachine.NewestLevel)
		if s.disk.Durable.Generation == 0 {
			first.Version = 0 // The store has served, and has replaced no other, so it keeps its versions.
		}
	}
	s.Node.ProposeInTerm(statemachine.AppendStart(batch, first), func(error) {})
}

func (s *Supervisor) lacksStartCommand() bool {
	return s.applied.Snapshot.Level < statemachine.LevelAccounting
}

// checkForcedUpgrade refuses to force a log without the start command beside a running member that would serve it at once.
// An absent member gets its log from the new store's leader, and stops at a level that it lacks.
func (s *Supervisor) checkForcedUpgrade(status kv.Status) error {
	if !s.disk.Durable.HasLog() {
		return nil // The machine refuses.
	}
	for _, member := range status.Members {
		isRunning := member.Role != kv.RoleUnreachable || s.machine.HasAnswered(s.known.FindName(member.Name).RaftID)
		if err := admin.CheckForcedUpgrade(status.FeatureLevel, member); err != nil && isRunning {
			return err
		}
	}
	return nil
}
