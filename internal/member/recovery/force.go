package recovery

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/member/peernet"
	"holloway.example/rootcast/internal/rejoin"
)

// minLeaderlessTicks is how long a member must have had no leader before it accepts a
// forced recovery, so that an election or an automatic recovery can finish first.
const minLeaderlessTicks = 60

// ForceRecover continues this member's log as the store newStore, although too
// few members answer for an automatic recovery. Commits that only the absent
// members hold are lost. done is called on the loop. Unless its error matches
// kv.ErrOutcomeUnknown, an error means that nothing changed.
func (s *Supervisor) ForceRecover(status kv.Status, newStore kv.StoreID, done func(error)) {
	var output rejoin.Output
	err := s.checkForce(status)
	if err == nil {
		output, err = s.machine.ForceRecover(s.disk.Durable, newStore)
	}
	if err != nil {
		done(s.describeRefusal(err, status))
		return
	}
	s.soleVoter.isForced = true
	s.Logger.Warn("forcing a recovery", "new_store", newStore, "awaited_members", status.AwaitedMembers)
	s.performOutput(output, func(err error) {
		if err != nil {
			err = kv.Errorf(kv.CodeOutcomeUnknown, "writing the new store ID failed: %v", err)
		}
		done(err)
	})
}

func (s *Supervisor) checkForce(status kv.Status) error {
	leaderIndex := slices.IndexFunc(status.Members, func(member kv.MemberStatus) bool { return member.Role == kv.RoleLeader })
	switch {
	case leaderIndex >= 0:
		return fmt.Errorf("the store needs no recovery: member %q is its leader", status.Members[leaderIndex].Name)
	case s.known.IsRemoved():
		return errors.New("the member was removed; use a cluster file that lists the current members")
	case !s.IsReady():
		return errors.New("the member's disk is busy or has failed")
	case s.TickCount-s.leaderTick < minLeaderlessTicks || len(status.AwaitedMembers) == 0:
		return errors.New("an election or an automatic recovery may still succeed; try again in a few seconds")
	}
	// The status includes the members that answer no poll: learners, and voters that are out of service.
	for _, member := range status.Members {
		store, err := strconv.ParseUint(member.LogEnd.StoreID, 16, 64)
		if err != nil || member.Name == s.Config.Name {
			continue
		}
		disk := rejoin.Disk{State: rejoin.State{Store: kv.StoreID(store)}, Term: member.LogEnd.Term}
		disk.Last = rejoin.Position{Term: member.LogEnd.Term, Index: member.LogEnd.Index}
		if hint := s.announcer.hints[member.Name]; hint.Store == disk.Store {
			disk.State = hint.State
		}
		if err := rejoin.CheckLogOrder(s.disk.Durable, disk, s.known.FindName(member.Name).RaftID); err != nil {
			return err
		}
	}
	return s.checkForcedUpgrade(status)
}

// describeRefusal replaces the Raft IDs in err by names.
func (s *Supervisor) describeRefusal(err error, status kv.Status) error {
	if better, ok := errors.AsType[*rejoin.BetterLogError](err); ok {
		holder := s.known.FindID(better.Voter)
		if !holder.IsVoter {
			return &LearnerAheadError{Name: holder.Name}
		}
		return fmt.Errorf("member %q has a more recent log", holder.Name)
	}
	if _, ok := errors.AsType[*rejoin.UnorderedLogError](err); !ok {
		return err
	}
	var holders []string
	for _, member := range status.Members {
		if member.LogEnd.StoreID != "" {
			holders = append(holders, fmt.Sprintf("%q holds store %s at version %d", member.Name, member.LogEnd.StoreID, member.Version))
		}
	}
	return fmt.Errorf("the members' stores are in no known order: %s; restart each holder of an obsolete store "+
		"with an empty data directory, and repeat this command", strings.Join(holders, ", "))
}

func (s *Supervisor) observeElectedStore(other rejoin.State, isMember bool, reporter string) {
	s.observeOtherStore(other, func() rejoin.Output { return s.machine.ObserveElectedStore(other, isMember, reporter) })
}

func (s *Supervisor) observeChangedStore(other rejoin.State) {
	s.observeOtherStore(other, func() rejoin.Output { return s.machine.DiscardUnusedBootstrap(s.disk.Durable) })
}

// shouldReportServing excludes a sender without a confirmed membership, which serves nothing and may need its link to join this store.
func (s *Supervisor) shouldReportServing(ping peernet.Announcement) bool {
	other := rejoin.State{Store: ping.Store, Generation: ping.Generation, Lineage: ping.Lineage}
	return s.IsServing && len(ping.Members) > 0 && s.disk.Durable.ShouldReportServing(other, s.Node.LeaderID != 0)
}

// observeServingMember handles the news that the member called name serves the store that it has just announced.
func (s *Supervisor) observeServingMember(name string) {
	if hint, isOtherStore := s.announcer.hints[name]; isOtherStore && s.announcer.hasVoterMoved(name, hint.Store) {
		s.observeOtherStore(hint.State, func() rejoin.Output { return s.machine.ObserveServingVoter(hint.State, name) })
	}
}

// observeOtherStore performs the output of observe. It drops the news while the disk is busy, because every announcement repeats it.
// It also does so after a change of the member's identity, on which the announcer's decision to trust the sender depends.
func (s *Supervisor) observeOtherStore(other rejoin.State, observe func() rejoin.Output) {
	machine, identity := s.machine, s.known.Self
	// Stopping Raft closes connections, so it must not run within the handler of a frame.
	s.Loop.Post(func() {
		if s.machine != machine || s.known.Self != identity || !s.IsReady() {
			return
		}
		output := observe()
		if output.StopRaft && !output.DiscardLog {
			s.Logger.Error("the member's store was replaced, so it serves nothing; "+
				"unless it resumes after contact with its peers, check that new_store is the store in use, and only then stop the member and move its data directory aside",
				"store", s.disk.Durable.Store, "new_store", other.Store)
		}
		s.performOutput(output, nil)
	})
}

// LearnerAheadError refuses a forced recovery that would make a learner discard the most recent log. A learner cannot lead.
type LearnerAheadError struct{ Name string }

func (e *LearnerAheadError) Error() string {
	return fmt.Sprintf(`learner %q has a more recent log: stop it, and either restore from "rootcast backup --data-dir" `+
		"on its machine, or repeat this command and lose the commits that only it holds", e.Name)
}
