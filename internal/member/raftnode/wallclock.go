package raftnode

import "holloway.example/rootcast/internal/member/base"

// HandOverForWallClock starts the handover to a caught-up voter with a better wall clock, unless one is in progress.
func (n *Node) HandOverForWallClock(successorID uint64) {
	if n.PrepareChange() && !n.IsHandingOver() && n.Members.FindID(successorID).IsVoter && n.Changer.ListMatchIndexes()[successorID] != 0 {
		n.election.startHandover(successorID, base.ReasonWallClock)
	}
}
