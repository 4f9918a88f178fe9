package adminserver

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/membership"
	"holloway.example/rootcast/internal/member/raftnode"
	"holloway.example/rootcast/internal/model/admin"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/state/statemachine"
)

const (
	probeTicks, probeChecksPerTick = base.RetryTicks, 10
	waitingForCommit               = "the change to be committed"
	waitingForSwap                 = "a replaced voter to be demoted or removed"
)

// writeProbe is an empty entry that shows which disks work. In an idle store, a member whose disk hangs counts as caught up.
type writeProbe struct {
	index uint64 // above every acknowledgment before the probe; 0 until it is proposed
	tick  int
}

// changeStep is one evaluation of a request on the leader, as admin.ChangeProgress describes.
type changeStep struct {
	*raftnode.Node
	applied *statemachine.Snapshot
	// matchIndexes holds the log length of each member that answers, serves and keeps up with the log.
	matchIndexes map[uint64]uint64
	status       kv.Status
	probe        *writeProbe
	spares       *spareMonitor
	// isProbing means that the step was refused only because too few voters have acknowledged probe.
	isProbing bool
	// addedID is admin.ChangeProgress.AddedID.
	addedID uint64
}

func newChangeRefusal(format string, arguments ...any) error {
	return kv.Errorf(kv.CodeInvalidArgument, format, arguments...)
}

// newLagRefusal returns a refusal that a brief delay of one member can cause, so it is worth a few attempts.
func newLagRefusal(format string, arguments ...any) error {
	return kv.Errorf(kv.CodeConditionFailed, format, arguments...)
}

// changeRequester is an administrator's call, or the leader's spareMonitor.
type changeRequester struct {
	// admit reports whether advance may run. Otherwise it has ended the request.
	admit     func() bool
	isWaiting func() bool
	advance   func(*changeStep) (waiting string, err error)
	finish    func(admin.ChangeProgress, error)
}

// handleChange returns the handler that runs advance with the members' current status.
func handleChange[Request admin.Request](advance func(*changeStep, Request) (waiting string, err error)) handler {
	return handleOnLeader(func(s *Server, call *adminCall, request Request) {
		s.serveChange(call, func(step *changeStep) (string, error) { return advance(step, request) })
	})
}

func (s *Server) serveChange(call *adminCall, advance func(*changeStep) (string, error)) {
	s.startEvaluation(changeRequester{
		admit: func() bool { return s.admitRequest(call, &s.membershipFences, "") }, isWaiting: func() bool { return !call.isClosed }, advance: advance,
		finish: func(progress admin.ChangeProgress, err error) {
			if err != nil {
				call.finish(err)
			} else {
				finishWithResult(call, progress)
			}
		},
	})
}

func (s *Server) startEvaluation(requester changeRequester) {
	s.CollectStatus(func(status kv.Status) { s.evaluateChange(requester, status, new(writeProbe)) })
}

// evaluateChange finishes with the result of advance, which it repeats for up to probeTicks while a probe is unacknowledged.
func (s *Server) evaluateChange(requester changeRequester, status kv.Status, probe *writeProbe) {
	node := s.Supervisor.Node
	if node == nil || !node.PrepareChange() {
		requester.finish(admin.ChangeProgress{}, base.ErrNoLeader)
		return
	} else if !requester.admit() {
		return
	}
	step := newChangeStep(node, &s.Pipeline.Applied.Snapshot, status)
	step.probe, step.spares = probe, &s.spares
	waiting, err := requester.advance(step)
	if step.isProbing && requester.isWaiting() && s.TickCount < probe.tick+probeTicks {
		s.Loop.NewTimer(func() { s.evaluateChange(requester, status, probe) }).Reset(s.Config.TickInterval / probeChecksPerTick)
		return
	}
	members := node.Members
	requester.finish(admin.ChangeProgress{
		Waiting: waiting, Leader: s.Config.Name, AddedID: step.addedID, Outgoing: members.FindOutgoing().Name,
		Voters: members.ListNames(members.ListVoters()), Learners: members.ListNames(members.ListLearners()), Spares: members.ListNames(members.ListSpares()),
	}, err)
}

func newChangeStep(node *raftnode.Node, applied *statemachine.Snapshot, status kv.Status) *changeStep {
	s := &changeStep{Node: node, applied: applied, status: status, matchIndexes: node.Changer.ListMatchIndexes()}
	maps.DeleteFunc(s.matchIndexes, func(raftID, _ uint64) bool {
		role := s.findStatus(s.Members.FindID(raftID).Name).Role
		return raftID != s.RaftID && role != kv.RoleFollower && role != kv.RoleLearner
	})
	return s
}

func (s *changeStep) isCaughtUp(member membership.Member) bool {
	_, isCaughtUp := s.matchIndexes[member.RaftID]
	return isCaughtUp
}

// describeLag explains why member is not caught up.
func (s *changeStep) describeLag(member membership.Member) string {
	if role := s.findStatus(member.Name).Role; role == kv.RoleUnreachable || role == kv.RoleRecovering {
		return fmt.Sprintf("%s is %s", member.Name, role)
	}
	return member.Name + " is behind"
}

func (s *changeStep) describeCatchUp(learner membership.Member) string {
	return fmt.Sprintf("the learner at %s to start and catch up (%s)", learner.FindAddress(&s.Config), s.describeLag(learner))
}

// checkAddress accepts the zero Member.
func (s *changeStep) checkAddress(member membership.Member, expected string) error {
	if address := member.FindAddress(&s.Config); member.RaftID != 0 && address != expected {
		return newChangeRefusal("member %q has address %q, not %q: remove it, and add it again with an empty data directory", member.Name, address, expected)
	}
	return nil
}

func (s *changeStep) addMember(request admin.AddRequest) (string, error) {
	member := s.Members.FindName(request.Name)
	request.IsLearner = request.IsLearner || request.IsSpare
	if err := s.followAddedMember(request.Name, request.AddedID); err != nil {
		return "", err
	}
	switch {
	case request.IsSpare && s.checkRosterLevel() != nil:
		return "", s.checkRosterLevel()
	case member.RaftID == 0:
		return s.addLearner(membership.Member{Name: request.Name, Address: request.Address, IsSpare: request.IsSpare})
	case s.checkAddress(member, request.Address) != nil:
		return "", s.checkAddress(member, request.Address)
	case member.IsOutgoing():
		return waitingForSwap, nil
	case member.IsVoter && request.IsLearner && !request.IsSpare: // The leader may have promoted a spare since the last attempt.
		return "", newChangeRefusal("member %q is a voter: remove it, and add it again as a learner with an empty data directory", member.Name)
	case member.IsVoter:
		return s.pollDurableCommit(request.Name), nil
	case member.PredecessorID != 0 && (request.IsLearner || s.Members.FindID(member.PredecessorID).RaftID != 0):
		return "", s.newReplacementRefusal(member)
	case request.IsLearner && request.IsSpare != member.IsSpare:
		return s.setSpare(member, request.IsSpare)
	case (!request.IsLearner || request.IsSpare) && s.checkMemory(member.Name) != nil:
		return "", s.checkMemory(member.Name)
	case !s.isCaughtUp(member):
		return s.describeCatchUp(member), nil
	case request.IsLearner:
		return s.pollDurableCommit(request.Name), nil
	}
	return s.promoteLearner(member)
}

// followAddedMember refuses a request whose earlier attempt has added name as earlierID, if that member has been removed since.
// An ID whose proposal was lost is unused, or belongs to another member.
func (s *changeStep) followAddedMember(name string, earlierID uint64) error {
	if earlierID != 0 && earlierID < s.Members.NextID && s.Members.FindID(earlierID).RaftID == 0 {
		return newChangeRefusal("member %q was removed while this command waited for it", name)
	}
	// Until then, a member of release 0.9.0 may lead, and refuse the field.
	if s.applied.Level >= statemachine.LevelIntegrity {
		s.addedID = cmp.Or(s.Members.FindName(name).RaftID, s.Members.NextID)
	}
	return nil
}

func (s *changeStep) addLearner(learner membership.Member) (string, error) {
	other := s.Members.FindMember(func(member membership.Member) bool {
		return strings.EqualFold(member.Name, learner.Name) || strings.EqualFold(member.FindAddress(&s.Config), learner.Address)
	})
	switch {
	case learner.Name == "" || learner.Address == "":
		return "", newChangeRefusal("name is %q and address is %q: expected both", learner.Name, learner.Address)
	case other.RaftID != 0:
		return "", newChangeRefusal("member %q at %q has the name or the address of %q: remove it first", other.Name, other.FindAddress(&s.Config), learner.Name)
	case len(s.Members.List) >= base.MaxMemberCount:
		return "", newChangeRefusal("member count is %d, which is the limit", len(s.Members.List))
	}
	learner.RaftID = s.Members.NextID
	return s.startChange(raftpb.ConfChangeAddLearnerNode, learner, s.Members.PutMembers(learner))
}

func (s *changeStep) removeMember(request admin.RemoveRequest) (string, error) {
	member := s.Members.FindName(request.Name)
	similar := s.Members.FindMember(func(other membership.Member) bool { return strings.EqualFold(other.Name, request.Name) })
	switch {
	case member.RaftID == 0 && similar.RaftID != 0:
		return "", newChangeRefusal("%q is not a member, but %q is: names are case-sensitive", request.Name, similar.Name)
	case member.RaftID == 0:
		return s.pollDurableCommit(request.Name), nil
	case member.IsVoter && request.IsWithdrawal:
		return "", newChangeRefusal(admin.LateWithdrawalRefusal)
	case member.IsVoter && s.Members.CountVoters() == 1:
		return "", newChangeRefusal("member %q is the last voter, and cannot be removed", member.Name)
	}
	return s.startChange(raftpb.ConfChangeRemoveNode, member, s.Members.RemoveMember(member.Name))
}

// startChange proposes the change of subject that creates next, unless that is unsafe or under way.
func (s *changeStep) startChange(kind raftpb.ConfChangeType, subject membership.Member, next membership.Set) (string, error) {
	if level := s.applied.Level; level < statemachine.LevelAdministration {
		return "", newChangeRefusal("the store is at feature level %d, and changing members needs level %d: run this release on every member first",
			level, statemachine.LevelAdministration)
	}
	outgoing := s.Members.FindOutgoing()
	if outgoing.RaftID != 0 && outgoing.RaftID != subject.RaftID {
		return waitingForSwap, nil
	}
	if s.Changer.HasPendingChange() {
		if s.Changer.Subject != subject.Name && s.Changer.Subject != "" {
			return "", newLagRefusal("a change of member %q is not committed yet: members change one at a time", s.Changer.Subject)
		}
		return waitingForCommit, nil
	}
	if err := s.checkMajorities(next); err != nil {
		return "", err
	}
	if subject.RaftID == s.RaftID {
		return s.transferLeader(admin.TransferRequest{From: subject.Name})
	}
	if subject.IsVoter {
		if err := s.checkProbe(next); err != nil {
			return "", err
		}
	}
	return waitingForCommit, s.Changer.ProposeChange(kind, subject, next)
}

// checkProbe is checkMajorities for the members that have acknowledged the probe, which it proposes the first time.
func (s *changeStep) checkProbe(next membership.Set) error {
	if s.probe.index == 0 {
		*s.probe = writeProbe{index: slices.Max(slices.Collect(maps.Values(s.matchIndexes))) + 1, tick: s.TickCount}
		s.ProposeEmptyEntry()
	}
	maps.DeleteFunc(s.matchIndexes, func(_, matchIndex uint64) bool { return matchIndex < s.probe.index })
	err := s.checkMajorities(next)
	s.isProbing = err != nil
	return err
}

func (s *changeStep) checkMajorities(next membership.Set) error {
	return cmp.Or(s.checkMajority(next, "after the change"), s.checkMajority(s.Members, "now"))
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

// pollDurableCommit returns "" once an entry after the last change is applied. The members
// that wrote that entry also wrote the commit index, so they need no removed member after a restart.
// It also waits for a pending change of the member called name, which would undo the result.
func (s *changeStep) pollDurableCommit(name string) (waiting string) {
	if s.Changer.HasPendingChange() && s.Changer.Subject == name {
		return "an earlier change of " + name + " to be committed"
	} else if s.applied.Index > s.Members.Position.Index {
		return ""
	}
	s.ProposeEmptyEntry()
	return waitingForCommit
}

func (s *changeStep) transferLeader(request admin.TransferRequest) (string, error) {
	target := s.Members.FindName(request.To)
	switch {
	case target.RaftID == s.RaftID, request.To == "" && request.From != s.Config.Name:
		return "", nil
	case request.To == "":
		for _, member := range s.Members.List {
			if member.IsVoter && member.RaftID != s.RaftID && s.matchIndexes[member.RaftID] > s.matchIndexes[target.RaftID] {
				target = member
			}
		}
		if target.RaftID == 0 {
			return "", newLagRefusal("no voter other than the leader %q is reachable and caught up", s.Config.Name)
		}
	case !target.IsVoter:
		return "", newChangeRefusal("%q is not among the voters %q", request.To, s.Members.ListNames(s.Members.ListVoters()))
	case !s.isCaughtUp(target):
		return "", newLagRefusal("member %q cannot lead: %s", target.Name, s.describeLag(target))
	}
	s.HandOverTo(target.RaftID)
	return s.Config.Name + " to hand over leadership", nil
}
