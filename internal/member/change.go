package member

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"holloway.example/rootcast/internal/admin"
	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/membership"
	"holloway.example/rootcast/internal/member/proposal"
	"holloway.example/rootcast/internal/statemachine"
)

// changeStep is one evaluation of a request on the leader, as admin.ChangeProgress describes.
type changeStep struct {
	*consensus
	// matchIndexes holds the log length of each member that answers, serves and keeps up with the log.
	matchIndexes map[uint64]uint64
	status       kv.Status
}

func newChangeRefusal(format string, arguments ...any) error {
	return kv.Errorf(kv.CodeInvalidArgument, format, arguments...)
}

// newLagRefusal returns a refusal that a brief delay of one member can cause, so it is worth a few attempts.
func newLagRefusal(format string, arguments ...any) error {
	return kv.Errorf(kv.CodeConditionFailed, format, arguments...)
}

// handleChange returns the handler that runs advance with the members' current status.
func handleChange[Request admin.Request](advance func(*changeStep, Request) (waiting string, err error)) adminHandler {
	return handleOnLeader(func(r *Replica, call *adminCall, request Request) {
		r.CollectStatus(func(status kv.Status) {
			c := r.consensus
			if c != nil {
				c.drainReady()
			}
			if c == nil || !c.isLeader() || c.changer.appliedTerm != c.hardState.GetTerm() {
				call.finish(base.ErrNoLeader)
				return
			}
			waiting, err := advance(c.newChangeStep(status), request)
			if err != nil {
				call.finish(err)
				return
			}
			finishWithResult(call, admin.ChangeProgress{
				Waiting: waiting, Leader: r.env.Config.Name,
				Voters: c.members.ListNames(c.members.ListVoters()), Learners: c.members.ListNames(c.members.ListLearners()),
			})
		})
	})
}

func (c *consensus) newChangeStep(status kv.Status) *changeStep {
	s := &changeStep{consensus: c, status: status, matchIndexes: map[uint64]uint64{}}
	c.node.WithProgress(func(raftID uint64, _ raft.ProgressType, progress tracker.Progress) {
		role := s.getRole(c.members.FindID(raftID).Name)
		isCurrent := progress.State == tracker.StateReplicate && progress.Match >= c.changer.commitSamples[0]
		if raftID == c.raftID || (role == kv.RoleFollower || role == kv.RoleLearner) && isCurrent && c.isResponsive(raftID) {
			s.matchIndexes[raftID] = progress.Match
		}
	})
	return s
}

func (s *changeStep) getRole(name string) string {
	if index := slices.IndexFunc(s.status.Members, func(member kv.MemberStatus) bool { return member.Name == name }); index >= 0 {
		return s.status.Members[index].Role
	}
	return kv.RoleUnreachable
}

func (s *changeStep) isCaughtUp(member membership.Member) bool {
	_, isCaughtUp := s.matchIndexes[member.RaftID]
	return isCaughtUp
}

// describeLag explains why member is not caught up.
func (s *changeStep) describeLag(member membership.Member) string {
	if role := s.getRole(member.Name); role == kv.RoleUnreachable || role == kv.RoleRecovering {
		return fmt.Sprintf("%s is %s", member.Name, role)
	}
	return member.Name + " is behind"
}

func (s *changeStep) addMember(request admin.AddRequest) (string, error) {
	member := s.members.FindName(request.Name)
	switch address := member.FindAddress(&s.Config); {
	case member.RaftID == 0:
		return s.addLearner(request)
	case address != request.Address:
		return "", newChangeRefusal("member %q has address %q, not %q: remove it, and add it again with an empty data directory",
			member.Name, address, request.Address)
	case member.IsVoter && request.IsLearner:
		return "", newChangeRefusal("member %q is a voter: remove it, and add it again as a learner with an empty data directory", member.Name)
	case member.IsVoter:
		return s.awaitDurableCommit(), nil
	case !s.isCaughtUp(member):
		return fmt.Sprintf("the learner at %s to start and catch up (%s)", address, s.describeLag(member)), nil
	case request.IsLearner:
		return s.awaitDurableCommit(), nil
	}
	member.IsVoter = true
	return s.startChange(raftpb.ConfChangeAddNode, member, s.members.PutMember(member))
}

func (s *changeStep) addLearner(request admin.AddRequest) (string, error) {
	other := s.members.FindMember(func(member membership.Member) bool {
		return strings.EqualFold(member.Name, request.Name) || strings.EqualFold(member.FindAddress(&s.Config), request.Address)
	})
	switch {
	case request.Name == "" || request.Address == "":
		return "", newChangeRefusal("name is %q and address is %q: expected both", request.Name, request.Address)
	case other.RaftID != 0:
		return "", newChangeRefusal("member %q at %q has the name or the address of %q: remove it first", other.Name, other.FindAddress(&s.Config), request.Name)
	case len(s.members.List) >= base.MaxMemberCount:
		return "", newChangeRefusal("member count is %d, which is the limit", len(s.members.List))
	}
	learner := membership.Member{Name: request.Name, RaftID: s.members.NextID, Address: request.Address}
	return s.startChange(raftpb.ConfChangeAddLearnerNode, learner, s.members.PutMember(learner))
}

func (s *changeStep) removeMember(request admin.RemoveRequest) (string, error) {
	member := s.members.FindName(request.Name)
	if member.RaftID == 0 {
		return s.awaitDurableCommit(), nil
	} else if member.IsVoter && s.members.CountVoters() == 1 {
		return "", newChangeRefusal("member %q is the last voter, and cannot be removed", member.Name)
	}
	return s.startChange(raftpb.ConfChangeRemoveNode, member, s.members.RemoveMember(member.Name))
}

// startChange proposes the change of subject that creates next, unless that is unsafe or under way.
func (s *changeStep) startChange(kind raftpb.ConfChangeType, subject membership.Member, next membership.Set) (string, error) {
	const waiting = "the change to be committed"
	if level := s.replica.applied.Snapshot.Level; level < statemachine.LevelAdministration {
		return "", newChangeRefusal("the store is at feature level %d, and changing members needs level %d: run this release on every member first",
			level, statemachine.LevelAdministration)
	}
	if s.hasPendingChange() {
		if s.changer.subject != subject.Name {
			return "", newChangeRefusal("a change of member %q is not committed yet: members change one at a time", s.changer.subject)
		}
		return waiting, nil
	}
	if err := cmp.Or(s.checkMajority(next, "after the change"), s.checkMajority(s.members, "now")); err != nil {
		return "", err
	}
	if subject.RaftID == s.raftID {
		return s.transferLeader(admin.TransferRequest{From: subject.Name})
	}
	return waiting, s.proposeChange(kind, subject, next)
}

func (s *changeStep) checkMajority(members membership.Set, label string) error {
	var lags []string
	for _, member := range members.List {
		if member.IsVoter && !s.isCaughtUp(member) {
			lags = append(lags, s.describeLag(member))
		}
	}
	if voterCount := members.CountVoters(); voterCount-len(lags) < members.CountQuorum() {
		return newLagRefusal("the change would lose the majority: %d of %d voters %s are reachable and caught up, and %d are required (%s)",
			voterCount-len(lags), voterCount, label, members.CountQuorum(), strings.Join(lags, ", "))
	}
	return nil
}

// awaitDurableCommit returns "" once an entry after the last change is applied. The members
// that wrote that entry also wrote the commit index, so they need no removed member after a restart.
func (s *changeStep) awaitDurableCommit() (waiting string) {
	if s.replica.applied.Snapshot.Index > s.members.Position.Index {
		return ""
	}
	s.proposer.queue = append(s.proposer.queue, proposal.Batch{Refused: func(error) {}})
	s.ScheduleFlush()
	return "the change to be committed"
}

func (s *changeStep) transferLeader(request admin.TransferRequest) (string, error) {
	target := s.members.FindName(request.To)
	switch {
	case target.RaftID == s.raftID, request.To == "" && request.From != s.Config.Name:
		return "", nil
	case request.To == "":
		for _, member := range s.members.List {
			if member.IsVoter && member.RaftID != s.raftID && s.matchIndexes[member.RaftID] > s.matchIndexes[target.RaftID] {
				target = member
			}
		}
		if target.RaftID == 0 {
			return "", newLagRefusal("no voter other than the leader %q is reachable and caught up", s.Config.Name)
		}
	case !target.IsVoter:
		return "", newChangeRefusal("%q is not among the voters %q", request.To, s.members.ListNames(s.members.ListVoters()))
	case !s.isCaughtUp(target):
		return "", newLagRefusal("member %q cannot lead: %s", target.Name, s.describeLag(target))
	}
	// Another target would restart the timeout of the handover, during which commits are refused.
	if s.node.BasicStatus().LeadTransferee == raft.None {
		s.expectLeaderChange(reasonAdministrator)
		s.node.TransferLeader(target.RaftID)
		s.ScheduleFlush()
	}
	return s.Config.Name + " to hand over leadership", nil
}
