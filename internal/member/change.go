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
				call.finish(errNoLeader)
				return
			}
			waiting, err := advance(c.newChangeStep(status), request)
			if err != nil {
				call.finish(err)
				return
			}
			finishWithResult(call, admin.ChangeProgress{
				Waiting: waiting, Leader: r.config.Name,
				Voters: c.members.listNames(c.members.listVoters()), Learners: c.members.listNames(c.members.listLearners()),
			})
		})
	})
}

func (c *consensus) newChangeStep(status kv.Status) *changeStep {
	s := &changeStep{consensus: c, status: status, matchIndexes: map[uint64]uint64{}}
	c.node.WithProgress(func(raftID uint64, _ raft.ProgressType, progress tracker.Progress) {
		role := s.getRole(c.members.findID(raftID).name)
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

func (s *changeStep) isCaughtUp(member memberInfo) bool {
	_, isCaughtUp := s.matchIndexes[member.raftID]
	return isCaughtUp
}

// describeLag explains why member is not caught up.
func (s *changeStep) describeLag(member memberInfo) string {
	if role := s.getRole(member.name); role == kv.RoleUnreachable || role == kv.RoleRecovering {
		return fmt.Sprintf("%s is %s", member.name, role)
	}
	return member.name + " is behind"
}

func (s *changeStep) addMember(request admin.AddRequest) (string, error) {
	member := s.members.findName(request.Name)
	switch address := s.config.findAddress(member); {
	case member.raftID == 0:
		return s.addLearner(request)
	case address != request.Address:
		return "", newChangeRefusal("member %q has address %q, not %q: remove it, and add it again with an empty data directory",
			member.name, address, request.Address)
	case member.isVoter && request.IsLearner:
		return "", newChangeRefusal("member %q is a voter: remove it, and add it again as a learner with an empty data directory", member.name)
	case member.isVoter:
		return s.awaitDurableCommit(), nil
	case !s.isCaughtUp(member):
		return fmt.Sprintf("the learner at %s to start and catch up (%s)", address, s.describeLag(member)), nil
	case request.IsLearner:
		return s.awaitDurableCommit(), nil
	}
	member.isVoter = true
	return s.startChange(raftpb.ConfChangeAddNode, member, s.members.putMember(member))
}

func (s *changeStep) addLearner(request admin.AddRequest) (string, error) {
	other := s.members.findMember(func(member memberInfo) bool {
		return strings.EqualFold(member.name, request.Name) || strings.EqualFold(s.config.findAddress(member), request.Address)
	})
	switch {
	case request.Name == "" || request.Address == "":
		return "", newChangeRefusal("name is %q and address is %q: expected both", request.Name, request.Address)
	case other.raftID != 0:
		return "", newChangeRefusal("member %q at %q has the name or the address of %q: remove it first", other.name, s.config.findAddress(other), request.Name)
	case len(s.members.list) >= maxMemberCount:
		return "", newChangeRefusal("member count is %d, which is the limit", len(s.members.list))
	}
	learner := memberInfo{name: request.Name, raftID: s.members.nextID, address: request.Address}
	return s.startChange(raftpb.ConfChangeAddLearnerNode, learner, s.members.putMember(learner))
}

func (s *changeStep) removeMember(request admin.RemoveRequest) (string, error) {
	member := s.members.findName(request.Name)
	if member.raftID == 0 {
		return s.awaitDurableCommit(), nil
	} else if member.isVoter && s.members.countVoters() == 1 {
		return "", newChangeRefusal("member %q is the last voter, and cannot be removed", member.name)
	}
	return s.startChange(raftpb.ConfChangeRemoveNode, member, s.members.removeMember(member.name))
}

// startChange proposes the change of subject that creates next, unless that is unsafe or under way.
func (s *changeStep) startChange(kind raftpb.ConfChangeType, subject memberInfo, next membership) (string, error) {
	const waiting = "the change to be committed"
	if level := s.replica.applied.snapshot.Level; level < statemachine.LevelAdministration {
		return "", newChangeRefusal("the store is at feature level %d, and changing members needs level %d: run this release on every member first",
			level, statemachine.LevelAdministration)
	}
	if s.hasPendingChange() {
		if s.changer.subject != subject.name {
			return "", newChangeRefusal("a change of member %q is not committed yet: members change one at a time", s.changer.subject)
		}
		return waiting, nil
	}
	if err := cmp.Or(s.checkMajority(next, "after the change"), s.checkMajority(s.members, "now")); err != nil {
		return "", err
	}
	if subject.raftID == s.raftID {
		return s.transferLeader(admin.TransferRequest{From: subject.name})
	}
	return waiting, s.proposeChange(kind, subject, next)
}

func (s *changeStep) checkMajority(members membership, label string) error {
	var lags []string
	for _, member := range members.list {
		if member.isVoter && !s.isCaughtUp(member) {
			lags = append(lags, s.describeLag(member))
		}
	}
	if voterCount := members.countVoters(); voterCount-len(lags) < members.countQuorum() {
		return newLagRefusal("the change would lose the majority: %d of %d voters %s are reachable and caught up, and %d are required (%s)",
			voterCount-len(lags), voterCount, label, members.countQuorum(), strings.Join(lags, ", "))
	}
	return nil
}

// awaitDurableCommit returns "" once an entry after the last change is applied. The members
// that wrote that entry also wrote the commit index, so they need no removed member after a restart.
func (s *changeStep) awaitDurableCommit() (waiting string) {
	if s.replica.applied.snapshot.Index > s.members.position.Index {
		return ""
	}
	s.proposer.queue = append(s.proposer.queue, proposal{refused: func(error) {}})
	s.scheduleFlush()
	return "the change to be committed"
}

func (s *changeStep) transferLeader(request admin.TransferRequest) (string, error) {
	target := s.members.findName(request.To)
	switch {
	case target.raftID == s.raftID, request.To == "" && request.From != s.config.Name:
		return "", nil
	case request.To == "":
		for _, member := range s.members.list {
			if member.isVoter && member.raftID != s.raftID && s.matchIndexes[member.raftID] > s.matchIndexes[target.raftID] {
				target = member
			}
		}
		if target.raftID == 0 {
			return "", newLagRefusal("no voter other than the leader %q is reachable and caught up", s.config.Name)
		}
	case !target.isVoter:
		return "", newChangeRefusal("%q is not among the voters %q", request.To, s.members.listNames(s.members.listVoters()))
	case !s.isCaughtUp(target):
		return "", newLagRefusal("member %q cannot lead: %s", target.name, s.describeLag(target))
	}
	// Another target would restart the timeout of the handover, during which commits are refused.
	if s.node.BasicStatus().LeadTransferee == raft.None {
		s.expectLeaderChange(reasonAdministrator)
		s.node.TransferLeader(target.raftID)
		s.scheduleFlush()
	}
	return s.config.Name + " to hand over leadership", nil
}
