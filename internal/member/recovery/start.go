package recovery

import (
	"holloway.example/rootcast/internal/admin"
	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/statemachine"
)

// needsStart reports whether the store has yet to skip the versions of earlier stores, which programs may still hold
// as lease IDs. No member serves until then, so the store's versions have no gap.
// Below LevelProvenance, a bootstrapped or restored store serves without a start command.
// So does one that a release before 0.8.0 has forced below LevelAccounting.
func (s *Supervisor) needsStart() bool {
	if s.lacksStartCommand() {
		return s.disk.Durable.IsForcedUpgrade()
	}
	return (s.disk.Durable.Generation > 0 || s.applied.Snapshot.Level >= statemachine.LevelProvenance) && s.applied.Snapshot.AcceptsStart()
}

// proposeStart runs at each tick, which also repeats a refused or lost proposal.
func (s *Supervisor) proposeStart() {
	if s.Node.IsLeader() && s.needsStart() {
		first := kv.Token{Store: s.applied.Snapshot.Store, Version: kv.ComputeFirstVersion(s.Config.ReadWallClock())}
		var batch []byte
		if s.disk.Durable.IsForcedUpgrade() {
			// A rise to LevelAccounting alone would only guess the users of old TTLs.
			batch = statemachine.AppendLevel(batch, statemachine.LevelProvenance)
		}
		s.Node.ProposeInTerm(statemachine.AppendStart(batch, first), func(error) {})
	}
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
