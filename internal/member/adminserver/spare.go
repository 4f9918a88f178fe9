package adminserver

import (
	"errors"
	"fmt"
	"maps"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/membership"
	"holloway.example/rootcast/internal/member/raftnode"
	"holloway.example/rootcast/internal/model/admin"
	"holloway.example/rootcast/internal/model/kv"
)

// spareWarningTicks separates the warnings of a leader that cannot replace a failed voter.
const spareWarningTicks = 1200

// spareMonitor replaces a failed voter by a spare, in two changes. The first promotes the spare and marks the
// failed voter as outgoing. The second, which any later leader also proposes, demotes that voter to a spare.
// No timeout bears on safety, and the voters never become fewer than they were. See journal/spares.md.
type spareMonitor struct {
	// failedTicks holds, by Raft ID, for how long each voter has been failing while the group had a leader.
	// Followers count too, so that an election does not restart the delay.
	failedTicks map[uint64]int
	// members is the membership at the last tick.
	members membership.Set
	// retiringID is the old voter of the last replacement that this leader could not record, below feature level 8.
	retiringID                       uint64
	isEvaluating                     bool
	nextAttemptTick, nextWarningTick int
}

// TickSpares makes a leader take the next step of replacing a failed voter, or of a recorded replacement.
func (s *Server) TickSpares() {
	node, monitor := s.Supervisor.Node, &s.spares
	if !s.Supervisor.IsServing || node.LeaderID == 0 {
		return
	}
	s.reportPromotions(node.Members)
	s.countFailedTicks(node)
	needsSpare := s.findFailedVoter(node.Members).RaftID != 0 || node.Members.CountVoters() == minSwapVoterCount-1
	isDue := node.Members.FindOutgoing().RaftID != 0 || node.Members.HasReplacement() || needsSpare && node.Members.ListSpares() != nil
	if node.IsLeader() && node.Members.Version > 0 && s.Pipeline.Applied.Snapshot.Index == node.Members.Position.Index {
		node.ProposeEmptyEntry() // As in pollDurableCommit: after a power loss, no recovery then awaits a former voter.
	}
	if !isDue || !node.IsLeader() || node.Changer.HasPendingChange() || monitor.isEvaluating || s.TickCount < monitor.nextAttemptTick {
		return
	}
	monitor.isEvaluating = true
	s.startEvaluation(changeRequester{
		admit: func() bool { return true }, isWaiting: func() bool { return true }, advance: s.advanceSwap, finish: s.finishSwapStep,
	})
}

func (s *Server) reportPromotions(members membership.Set) {
	if members.Version > s.spares.members.Version {
		for _, raftID := range s.spares.members.ListSpares() {
			if promoted := members.FindID(raftID); promoted.IsVoter {
				s.Counters.SparePromotions.Add(1)
				s.Logger.Warn("a spare has become a voter", "member", promoted.Name, "version", members.Version)
			}
		}
	}
	s.spares.members = members
}

// countFailedTicks counts a voter that the leader finds silent or behind. A follower only knows whether it is connected.
func (s *Server) countFailedTicks(node *raftnode.Node) {
	if s.spares.failedTicks == nil {
		s.spares.failedTicks = map[uint64]int{}
	}
	var matchIndexes map[uint64]uint64
	if node.IsLeader() {
		matchIndexes = node.Changer.ListMatchIndexes()
	}
	maps.DeleteFunc(s.spares.failedTicks, func(raftID uint64, _ int) bool { return !node.Members.FindID(raftID).IsVoter })
	for _, peer := range s.Network.Peers {
		_, isCaughtUp := matchIndexes[peer.RaftID]
		if isCaughtUp || !node.IsLeader() && peer.IsReachable() {
			delete(s.spares.failedTicks, peer.RaftID)
		} else if node.Members.FindID(peer.RaftID).IsVoter {
			s.spares.failedTicks[peer.RaftID]++
		}
	}
}

func (s *Server) measureFailure(voter membership.Member) time.Duration {
	return time.Duration(s.spares.failedTicks[voter.RaftID]) * s.Config.TickInterval
}

// findFailedVoter returns a voter that has been failing for SpareDelay, or the zero value.
func (s *Server) findFailedVoter(members membership.Set) membership.Member {
	return members.FindMember(func(member membership.Member) bool {
		return member.IsVoter && s.measureFailure(member) >= s.Config.SpareDelay
	})
}

func (s *Server) advanceSwap(step *changeStep) (string, error) {
	if step.Changer.HasPendingChange() {
		return waitingForCommit, nil
	} else if outgoing := step.Members.FindOutgoing(); outgoing.RaftID != 0 {
		return step.demoteVoter(outgoing)
	}
	// A replacement that is waiting or refused delays neither another one, nor the promotion of a spare.
	var refusals []error
	for _, successor := range step.Members.List {
		if successor.PredecessorID == 0 {
			continue
		}
		waiting, err := step.advanceReplacement(step.Members.FindID(successor.PredecessorID), successor)
		if waiting == waitingForCommit || step.isProbing {
			return waiting, err
		}
		refusals = append(refusals, err)
	}
	waiting, err := s.promoteNeededSpare(step)
	return waiting, errors.Join(append(refusals, err)...)
}

func (s *Server) promoteNeededSpare(step *changeStep) (string, error) {
	failed := s.findFailedVoter(step.Members)
	switch {
	case step.Members.ListSpares() == nil:
		return "", nil
	case step.Members.CountVoters() == minSwapVoterCount-1:
		return step.promoteThirdVoter()
	case failed.RaftID == 0 || step.isCaughtUp(failed) || step.Members.CountVoters() < minSwapVoterCount:
		return "", nil
	}
	spare, err := step.selectSpare()
	if err == nil {
		_, err = step.promoteInPlaceOf(spare, failed)
	}
	if err != nil {
		return "", fmt.Errorf("voter %s has been failing for %s: %w", failed.Name, s.measureFailure(failed).Round(time.Second), err)
	}
	s.Logger.Warn("promoting a spare in place of a failed voter", "spare", spare.Name, "voter", failed.Name, "failure_duration", s.measureFailure(failed))
	return waitingForCommit, nil
}

func (s *Server) finishSwapStep(progress admin.ChangeProgress, err error) {
	s.spares.isEvaluating = false
	if err == nil && progress.Waiting == waitingForCommit || errors.Is(err, base.ErrNoLeader) {
		return
	}
	s.spares.nextAttemptTick = s.TickCount + base.RetryTicks
	if err != nil && s.TickCount >= s.spares.nextWarningTick {
		s.spares.nextWarningTick = s.TickCount + spareWarningTicks
		s.Logger.Warn("cannot promote a spare or replace a member yet", "error", err)
	}
}

// selectSpare returns the usable spare with the most memory, because the smallest voter bounds the store.
func (s *changeStep) selectSpare() (best membership.Member, err error) {
	refusals := []error{errors.New("no spare is usable")}
	for _, raftID := range s.Members.ListSpares() {
		spare := s.Members.FindID(raftID)
		if spare.PredecessorID != 0 {
			refusals = append(refusals, errors.New(s.describeReplacement(spare)))
		} else if err := s.checkMemory(spare.Name); err != nil {
			refusals = append(refusals, err)
		} else if !s.isCaughtUp(spare) {
			refusals = append(refusals, errors.New(s.describeLag(spare)))
		} else if best.RaftID == 0 || s.findStatus(spare.Name).MemoryLimit.QuotaBytes > s.findStatus(best.Name).MemoryLimit.QuotaBytes {
			best = spare
		}
	}
	if best.RaftID == 0 {
		return best, errors.Join(refusals...)
	}
	return best, nil
}

// promoteInPlaceOf promotes learner, and marks voter as outgoing in the same change.
func (s *changeStep) promoteInPlaceOf(learner, voter membership.Member) (string, error) {
	voter.IsSpare = true
	return s.promoteLearner(learner, voter)
}

// promoteThirdVoter follows the removal of one of three voters, which the administrator may still have taken for a spare.
func (s *changeStep) promoteThirdVoter() (string, error) {
	spare, err := s.selectSpare()
	if err != nil {
		return "", fmt.Errorf("two voters tolerate no failure: %w", err)
	}
	// The spare takes the vote that a removed voter's successor awaits, so the two exchange their roles.
	successor := s.Members.FindMember(func(member membership.Member) bool {
		return member.PredecessorID != 0 && s.Members.FindID(member.PredecessorID).RaftID == 0
	})
	if successor.RaftID == 0 {
		return s.promoteLearner(spare)
	}
	successor.IsSpare, successor.PredecessorID = true, 0
	return s.promoteLearner(spare, successor)
}

// promoteLearner adds a voter, and stores others in the same change.
func (s *changeStep) promoteLearner(learner membership.Member, others ...membership.Member) (string, error) {
	learner.IsVoter, learner.IsSpare = true, false
	if s.Members.FindID(learner.PredecessorID).RaftID == 0 {
		learner.PredecessorID = 0
	}
	return s.startChange(raftpb.ConfChangeAddNode, learner, s.Members.PutMembers(append(others, learner)...))
}

// minSwapVoterCount is the least number of voters that a demotion leaves. A change that leaves two must be committed
// by both, which the leaving member ensures by never appending it. So that member cannot stay as a learner.
const minSwapVoterCount = 3

// demoteVoter completes promoteInPlaceOf. It removes the old voter of an administrator's replacement, which as a spare could be promoted again.
// Only such a replacement starts with fewer than minSwapVoterCount voters.
func (s *changeStep) demoteVoter(outgoing membership.Member) (string, error) {
	if s.Members.FindSuccessor(outgoing).IsVoter || outgoing.RaftID == s.spares.retiringID || s.Members.CountVoters() <= minSwapVoterCount {
		return s.startChange(raftpb.ConfChangeRemoveNode, outgoing, s.Members.RemoveMember(outgoing.Name))
	}
	spare := outgoing
	spare.IsVoter = false
	return s.startChange(raftpb.ConfChangeAddLearnerNode, outgoing, s.Members.PutMembers(spare))
}

func (s *changeStep) setSpare(learner membership.Member, isSpare bool) (string, error) {
	learner.IsSpare = isSpare
	return s.startChange(raftpb.ConfChangeUpdateNode, learner, s.Members.PutMembers(learner))
}

func (s *changeStep) findStatus(name string) kv.MemberStatus {
	for _, member := range s.status.Members {
		if member.Name == name {
			return member
		}
	}
	return kv.MemberStatus{Name: name, Role: kv.RoleUnreachable}
}
