package adminserver

import (
	"cmp"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/member/membership"
	"holloway.example/rootcast/internal/model/admin"
	"holloway.example/rootcast/internal/state/statemachine"
)

// The first change of a replacement records it as the successor's PredecessorID. Any leader then completes it, in TickSpares.
// Below feature level 8, which a dead member prolongs, the membership has no such field, and only requests advance the replacement.

func (s *changeStep) replaceMember(request admin.ReplaceRequest) (string, error) {
	old, successor := s.Members.FindName(request.OldName), s.Members.FindName(request.Name)
	if err := cmp.Or(s.checkRosterLevel(), s.checkAddress(successor, request.Address), s.followAddedMember(request.Name, request.AddedID)); err != nil {
		return "", err
	}
	var predecessorID uint64
	if s.applied.Level >= statemachine.LevelIntegrity {
		predecessorID = old.RaftID
	}
	switch conflict := s.findConflictingSuccessor(old, successor); {
	case request.OldName == request.Name:
		return "", newChangeRefusal("member %q cannot replace itself", request.Name)
	case old.RaftID == 0 && successor.RaftID == 0:
		return "", newChangeRefusal("%q is not a member, so %q cannot replace it", request.OldName, request.Name)
	case s.Members.FindOutgoing().RaftID != 0:
		return waitingForSwap, nil
	case conflict.RaftID != 0:
		return "", s.newReplacementRefusal(conflict)
	case old.RaftID == 0 && successor.PredecessorID == 0:
		// A successor that gets no vote may have its role before it has run.
		if !successor.IsVoter && !s.isCaughtUp(successor) {
			return s.describeCatchUp(successor), nil
		}
		return s.pollDurableCommit(request.OldName), nil
	case successor.RaftID == 0:
		return s.addLearner(membership.Member{Name: request.Name, Address: request.Address, PredecessorID: predecessorID})
	case old.IsVoter && successor.IsVoter:
		return "", newChangeRefusal("members %q and %q are both voters: expected a new member, a spare or a learner as the second; "+
			`to retire the first, run "rootcast member remove %[1]s --deny"`, old.Name, successor.Name)
	case successor.PredecessorID == 0 && predecessorID != 0 && !successor.IsVoter && s.checkSuccessorMemory(old, successor) == nil:
		successor.PredecessorID = predecessorID
		return s.startChange(raftpb.ConfChangeUpdateNode, successor, s.Members.PutMembers(successor))
	case old.RaftID != 0 && !successor.IsVoter && s.checkSuccessorMemory(old, successor) != nil:
		// The refusal must leave no record, or else a leader would complete the replacement later.
		if s.Changer.HasPendingChange() {
			return waitingForCommit, nil
		} else if successor.PredecessorID != 0 {
			successor.PredecessorID = 0
			return s.startChange(raftpb.ConfChangeUpdateNode, successor, s.Members.PutMembers(successor))
		}
	}
	return s.advanceReplacement(old, successor)
}

// findConflictingSuccessor returns the successor of another recorded replacement that involves old or successor, or the zero value.
func (s *changeStep) findConflictingSuccessor(old, successor membership.Member) membership.Member {
	return s.Members.FindMember(func(member membership.Member) bool {
		if member.RaftID == successor.RaftID {
			return member.PredecessorID != 0 && s.Members.FindID(member.PredecessorID) != old
		}
		return member.PredecessorID != 0 && (member == old || member.PredecessorID == old.RaftID || member.PredecessorID == successor.RaftID)
	})
}

func (s *changeStep) describeReplacement(successor membership.Member) string {
	return fmt.Sprintf("%s is to replace %s", successor.Name, cmp.Or(s.Members.FindID(successor.PredecessorID).Name, "a removed voter"))
}

func (s *changeStep) newReplacementRefusal(successor membership.Member) error {
	return newChangeRefusal(`%s once it has caught up: start it, or withdraw that replacement with "rootcast member remove %s --deny"`,
		s.describeReplacement(successor), successor.Name)
}

func (s *changeStep) checkSuccessorMemory(old, successor membership.Member) error {
	if old.IsVoter || old.IsSpare || old.RaftID == 0 {
		return s.checkMemory(successor.Name)
	}
	return nil
}

// advanceReplacement proposes the next change of a replacement. old is the zero value if it was removed as a voter.
func (s *changeStep) advanceReplacement(old, successor membership.Member) (string, error) {
	switch err := s.checkSuccessorMemory(old, successor); {
	case successor.IsVoter:
	case err != nil:
		return "", err
	case !s.isCaughtUp(successor):
		return s.describeCatchUp(successor), nil
	case old.RaftID == 0:
		return s.promoteLearner(successor)
	case old.IsVoter:
		waiting, err := s.promoteInPlaceOf(successor, old)
		if err == nil && successor.PredecessorID == 0 {
			s.spares.retiringID = old.RaftID
		}
		return waiting, err
	case old.IsSpare && !successor.IsSpare:
		return s.setSpare(successor, true)
	}
	return s.startChange(raftpb.ConfChangeRemoveNode, old, s.Members.RemoveMember(old.Name))
}
