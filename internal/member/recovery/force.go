package recovery

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"

	"holloway.example/rootcast/internal/member/recovery/rejoin"
	"holloway.example/rootcast/internal/model/admin"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

// minLeaderlessTicks is how long a member must have had no leader before it accepts a
// forced recovery, so that an election or an automatic recovery can finish first.
const minLeaderlessTicks = 60

// ForceRecover continues this member's log as a new store, although too
// few members answer for an automatic recovery. Commits that only the absent
// members hold are lost. done is called on the loop. Unless its error matches
// kv.ErrOutcomeUnknown, an error means that nothing changed.
func (s *Supervisor) ForceRecover(status kv.Status, request rejoin.ForceRequest, done func(error)) {
	var output rejoin.Output
	request.Selection.Generation = max(request.Selection.Generation, status.FindCurrentGeneration())
	err := s.checkForce(status, request.Selection)
	if err == nil {
		output, err = s.machine.ForceRecover(s.disk.Durable, request)
	}
	if err != nil {
		done(s.describeRefusal(err))
		return
	}
	s.soleVoter.isForced = true
	s.Logger.Warn("forcing a recovery", "new_store", request.NewStore, "generation", output.Save.Generation, "awaited_members", status.AwaitedMembers)
	s.performOutput(output, func(err error) {
		if err != nil {
			err = kv.Errorf(kv.CodeOutcomeUnknown, "writing the new store ID failed: %v", err)
		}
		done(err)
	})
}

func (s *Supervisor) checkForce(status kv.Status, selection rejoin.Selection) error {
	leaderIndex := slices.IndexFunc(status.Members, func(member kv.MemberStatus) bool { return member.Role == kv.RoleLeader })
	switch {
	case leaderIndex >= 0:
		return fmt.Errorf("the store needs no recovery: member %q is its leader", status.Members[leaderIndex].Name)
	case s.known.IsRemoved():
		return errors.New("the member was removed; use a cluster file that lists the current members")
	case !s.IsReady():
		return errors.New("the member's disk is busy or has failed")
	case s.TickCount-s.leaderTick < minLeaderlessTicks:
		return errors.New(admin.EarlyForceRefusal)
	case len(status.AwaitedMembers) == 0:
		return errors.New("it awaits no member, so an election or an automatic recovery may still succeed; try again in a few seconds")
	}
	// The status includes the members that answer no poll: learners, and voters that are out of service.
	for _, member := range status.Members {
		if member.Name == s.Config.Name || !s.disk.Durable.HasLog() {
			continue
		}
		if err := selection.CheckLogs(s.disk.Durable.DescribeLog(), admin.DescribeLog(member), s.known.FindName(member.Name).RaftID); err != nil {
			return err
		} else if s.lacksCommit(member.LogEnd) || s.lacksVersion(member) {
			return &LearnerAheadError{Name: member.Name, HasConflict: true}
		}
	}
	return nil
}

// lacksCommit reports whether other has a committed entry of this store that the member's log lacks, although it ends in a later term.
func (s *Supervisor) lacksCommit(other kv.LogEnd) bool {
	if other.StoreID != s.disk.Durable.Store.String() || other.CommitIndex == 0 {
		return false
	}
	term, err := s.disk.Store.Term(other.CommitIndex)
	return errors.Is(err, raft.ErrUnavailable) || err == nil && term != other.CommitTerm
}

// lacksVersion is lacksCommit for a compacted index, and for histories whose terms are equal.
func (s *Supervisor) lacksVersion(other kv.MemberStatus) bool {
	own := &s.applied.Snapshot
	if other.LogEnd.StoreID != s.disk.Durable.Store.String() {
		return false
	} else if other.Version > own.Version {
		return other.LogEnd.AppliedIndex != 0 && other.LogEnd.AppliedIndex <= own.Index
	}
	seen := wire.Evidence{Head: kv.Token{Version: other.Version}, TimelineID: other.LogEnd.TimelineID}
	return own.Timelines.FindReassignedVersion(own.Version, &seen) != 0
}

func (s *Supervisor) holdsEntry(position rejoin.Position) bool {
	term, err := s.disk.Store.Term(position.Index)
	return err == nil && term == position.Term
}

// describeRefusal replaces the Raft IDs in err by names.
func (s *Supervisor) describeRefusal(err error) error {
	if better, ok := errors.AsType[*rejoin.BetterLogError](err); ok {
		holder := s.known.FindID(better.Voter)
		if !holder.IsVoter {
			return &LearnerAheadError{Name: holder.Name}
		}
		return fmt.Errorf("member %q has a more recent log", holder.Name)
	}
	return err
}

// LearnerAheadError refuses a forced recovery that would make a learner discard the most recent log. A learner cannot lead.
type LearnerAheadError struct {
	Name string
	// HasConflict means instead that the member, which may be a voter, has commits that the most recent log lacks.
	HasConflict bool
}

func (e *LearnerAheadError) Error() string {
	format := "learner %q has a more recent log"
	if e.HasConflict {
		format = "member %q has commits that the most recent log lacks"
	}
	return fmt.Sprintf(format, e.Name) + `: stop it, and either restore from "rootcast backup --data-dir" ` +
		"on its machine, or repeat this command and lose the commits that only it holds"
}
