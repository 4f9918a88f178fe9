package raftnode

import "holloway.example/rootcast/internal/state/statemachine"

// timelineStarter makes a leader start one wire.Timeline in each of its terms.
type timelineStarter struct {
	// startedTerm is the last term whose log has a start, and pendingTerm the last for which one was encoded.
	startedTerm, pendingTerm uint64
}

// appendStart takes the header of an entry, which has no command yet.
func (t *timelineStarter) appendStart(header []byte, state *raftState) []byte {
	if term := state.HardState.GetTerm(); term != t.startedTerm && state.applied.Snapshot.Level >= statemachine.LevelIntegrity {
		t.pendingTerm = term
		return statemachine.AppendTimeline(header, state.Config.Random.Uint64()|1)
	}
	return header
}

// confirmStart is called when Raft has accepted the entry of the last appendStart.
func (t *timelineStarter) confirmStart() { t.startedTerm = t.pendingTerm }
