package member

import (
	"errors"
	"fmt"
	"slices"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/rejoin"
)

// minLeaderlessTicks is how long a member must have had no leader before it accepts a
// forced recovery, so that an election or an automatic recovery can finish first.
const minLeaderlessTicks = 60

// forceRecover continues this member's log as the store newStore, although too
// few members answer for an automatic recovery. Commits that only the absent
// members hold are lost. done is called on the loop. Unless its error matches
// kv.ErrOutcomeUnknown, an error means that nothing changed.
func (r *Replica) forceRecover(newStore kv.StoreID, done func(error)) {
	r.CollectStatus(func(status kv.Status) {
		var output rejoin.Output
		err := r.checkForce(status)
		if err == nil {
			output, err = r.recovery.ForceRecover(r.disk.Durable, newStore)
		}
		if better, ok := errors.AsType[*rejoin.BetterLogError](err); ok {
			err = fmt.Errorf("member %q has a more recent log", r.known.FindID(better.Voter).Name)
		}
		if err != nil {
			done(err)
			return
		}
		r.soleVoter.isForced = true
		r.env.Logger.Warn("forcing a recovery", "new_store", newStore, "awaited_members", status.AwaitedMembers)
		r.performOutput(output, func(err error) {
			if err != nil {
				err = kv.Errorf(kv.CodeOutcomeUnknown, "writing the new store ID failed: %v", err)
			}
			done(err)
		})
	})
}

func (r *Replica) checkForce(status kv.Status) error {
	leaderIndex := slices.IndexFunc(status.Members, func(member kv.MemberStatus) bool { return member.Role == kv.RoleLeader })
	switch {
	case leaderIndex >= 0:
		return fmt.Errorf("the store needs no recovery: member %q is its leader", status.Members[leaderIndex].Name)
	case r.known.IsRemoved():
		return errors.New("the member was removed; use a cluster file that lists the current members")
	case !r.canCallRecovery():
		return errors.New("the member's disk is busy or has failed")
	case r.env.TickCount-r.leaderTick < minLeaderlessTicks || len(status.AwaitedMembers) == 0:
		return errors.New("an election or an automatic recovery may still succeed; try again in a few seconds")
	}
	for _, member := range status.Members {
		if !member.IsVoter && member.Name != r.env.Config.Name && r.isBehind(member.LogEnd) {
			return &learnerAheadError{name: member.Name}
		}
	}
	return nil
}

// isBehind reports whether a log that ends at end has entries of this member's store, if any, that its disk lacks.
func (r *Replica) isBehind(end kv.LogEnd) bool {
	return (r.disk.Durable.Store == 0 || end.StoreID == r.disk.Durable.Store.String()) &&
		rejoin.Position{Term: end.Term, Index: end.Index}.Compare(r.disk.Durable.Last) > 0
}

// learnerAheadError refuses a forced recovery that would make a learner discard the most recent log. A learner cannot lead.
type learnerAheadError struct{ name string }

func (e *learnerAheadError) Error() string {
	return fmt.Sprintf(`learner %q has a more recent log: stop it, and either restore from "rootcast backup --data-dir" `+
		"on its machine, or repeat this command and lose the commits that only it holds", e.name)
}
