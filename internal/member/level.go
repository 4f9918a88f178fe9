package member

import (
	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/statemachine"
)

// levelCheckTicks separates the leader's attempts to raise the feature level.
const levelCheckTicks = 20

// tickLevel makes a leader raise the feature level to the highest that every member, learners
// included, has just reported. An unreachable member, or one of the first release, reports none.
func (r *Replica) tickLevel() {
	c := r.consensus
	if !c.IsLeader() || r.applied.Snapshot.Level >= statemachine.NewestLevel || r.env.TickCount%levelCheckTicks != 0 {
		return
	}
	r.CollectStatus(func(status kv.Status) {
		level := statemachine.NewestLevel
		for _, member := range status.Members {
			level = min(level, statemachine.FeatureLevel(member.SupportedFeatureLevel))
		}
		if c.IsLeader() && !c.IsStopped && level > r.applied.Snapshot.Level {
			c.Logger.Info("raising the feature level", "level", level)
			r.Propose(statemachine.AppendLevel(nil, level), func(error) {})
		}
	})
}
