// Package barrier holds the open rounds and the recent outcomes of all barriers. It knows
// nothing of keys, and leaves the version of a round's release to its caller.
package barrier

import (
	"slices"
	"strings"
	"time"

	"github.com/RaduBerinde/btreemap"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/replicated"
)

// Event is the result of the arrival with Tag. If Tag is 0, it is the end
// of the open round of Name, and Reply answers every arrival that is pending in it.
type Event struct {
	Tag  uint64
	Name string
	// IsPending means that the arrival joined the open round, and has no Reply yet.
	IsPending bool
	Reply     wire.ArriveReply
	// Err means that the arrival did not count, and has no Reply. It matches
	// kv.ErrOverloaded, kv.ErrInvalidArgument or kv.ErrTooLarge.
	Err error
}

// Result is the effect of an arrival.
type Result struct {
	// Reply is zero if the arrival joined a round that stays open, or if IsComplete.
	Reply wire.ArriveReply
	// IsAbandoned means that the arrival withdrew the last rank of its round.
	IsAbandoned bool
	// IsComplete means that Round has all its ranks. Release must be the table's next change.
	IsComplete bool
	Round      Round
}

// ApplyArrival applies a valid arrival. old is nil, unless arrival is its ConvertOldArrival. After an error, the arrival does not count.
func (t *Table) ApplyArrival(context replicated.Context, arrival *wire.ArrivalSets, old *wire.Arrive) (result Result, err error) {
	if arrival.Round > t.sequence {
		return result, kv.Errorf(kv.CodeInvalidArgument, "round %d of barrier %q is above the store's newest round %d", arrival.Round, arrival.Name, t.sequence)
	}
	if ended, ok := t.findArrivalOutcome(arrival.Name, arrival.Round); ok {
		if reply, isRejected := checkArrival(context, arrival, ended.roundIdentity); isRejected {
			return Result{Reply: reply}, nil
		}
		return Result{Reply: ended.buildReply()}, nil
	}
	open, isOpen := t.findRound(arrival.Name)
	if !isOpen {
		open.roundIdentity = roundIdentity{name: arrival.Name, floor: t.findFloor(arrival.Name)}
	}
	if open.size != arrival.Size && !open.isSizeFixed(context.LogTime) {
		open.size, open.bitset = arrival.Size, nil
	}
	if reply, isRejected := checkArrival(context, arrival, open.roundIdentity); isRejected {
		return Result{Reply: reply}, nil
	}
	if open.arrivedCount == 0 && old == nil {
		open.owner = findRoundOwner(context, open.name)
	}
	if err := t.reserveCapacity(context, open, arrival.ArrivalSets); err != nil {
		return result, err
	}
	open.prepareWrite(t.generation)
	hadRanks := open.arrivedCount > 0
	if old != nil && !open.hasArrivalSets() {
		open.addRanks(old.Ranks)
		open.deadline = max(open.deadline, context.LogTime+old.Timeout)
	} else {
		open.enableArrivalSets()
		for index := range arrival.ArrivalSets {
			open.mergeArrivalSet(&arrival.ArrivalSets[index], context.LogTime, t.GetTime(context.LogTime), context.Level)
		}
	}
	result.IsAbandoned = hadRanks && open.arrivedCount == 0
	t.settleRound(context, open, arrival.ArrivalSets, &result)
	return result, nil
}

// settleRound stores a round to which arrivalSets were applied, unless it is complete.
func (t *Table) settleRound(context replicated.Context, open Round, arrivalSets []wire.ArrivalSet, result *Result) {
	isComplete := open.arrivedCount == open.size
	switch {
	case isComplete && open.hasArrivalSets() && open.challengeArrivalSets(context.LogTime, t.GetTime(context.LogTime), t.confirmationDeadline, context.Level):
		result.Reply = wire.ArriveReply{Outcome: wire.BarrierChallenged, Version: context.Version, Size: open.size}
	case isComplete:
		result.IsComplete, result.Round = true, open
		return
	case !slices.ContainsFunc(arrivalSets, func(applied wire.ArrivalSet) bool { return len(applied.Callers) > 0 }):
		result.Reply = wire.ArriveReply{Outcome: wire.BarrierTimedOut, Version: context.Version, Size: open.size}
	}
	t.storeRound(open)
}

// checkArrival rejects an arrival that may belong to an earlier round, or that has another size.
func checkArrival(context replicated.Context, arrival *wire.ArrivalSets, target roundIdentity) (reply wire.ArriveReply, isRejected bool) {
	switch {
	case arrival.Round < target.floor:
		return wire.ArriveReply{Outcome: wire.BarrierForgotten, Version: context.Version, Size: arrival.Size}, true
	case arrival.Size != target.size:
		return wire.ArriveReply{Outcome: wire.BarrierSizeMismatch, Version: context.Version, Size: target.size}, true
	}
	return wire.ArriveReply{}, false
}

// Release ends the round of a complete Result at context.Version. Each rank has then left the previous round.
func (t *Table) Release(context replicated.Context, complete *Round, gatherOutcome wire.GatherOutcome) Event {
	t.dropRetainedRound(complete.name)
	return t.endRound(context, *complete, outcome{kind: wire.BarrierReleased, gatherOutcome: gatherOutcome})
}

// endRound closes a round at the current version. A timeout is not recorded,
// so that callers with time left can arrive again with the same wire.Arrive.Round.
func (t *Table) endRound(context replicated.Context, open Round, ended outcome) Event {
	t.removeRound(open.name)
	ended.roundIdentity, ended.version = open.roundIdentity, context.Version
	reply := ended.buildReply()
	if ended.kind == wire.BarrierTimedOut {
		reply.Missing = open.listMissing()
	} else {
		t.recordOutcome(context, ended)
		if open.hasArrivalSets() {
			t.recordRoundCallers(context.Level, open)
		}
	}
	return Event{Name: open.name, Reply: reply}
}

// ExpireRounds drops the arrivals that are due, and appends the ends of rounds to events. It calls onAbandoned for a round that loses its last rank.
func (t *Table) ExpireRounds(context replicated.Context, events []Event, onAbandoned func(name string)) []Event {
	for {
		key, _, ok := t.deadlines.Min()
		if !ok || key.deadline > context.LogTime {
			return events
		}
		open, _ := t.findRound(key.name)
		open.prepareWrite(t.generation)
		hadRanks := open.arrivedCount > 0
		if open.hasArrivalSets() && open.expireArrivalSets(context.LogTime) {
			t.storeRound(open)
		} else {
			events = append(events, t.endRound(context, open, outcome{kind: wire.BarrierTimedOut}))
		}
		if hadRanks && open.arrivedCount == 0 {
			onAbandoned(open.name)
		}
	}
}

// FindNextDeadline returns a lower bound on the log time at which an arrival or a round expires.
func (t *Table) FindNextDeadline(now time.Duration) (deadline time.Duration, isFound bool) {
	key, _, isFound := t.deadlines.Min()
	if t.deadlines.Len() > t.emptyRounds.Len() {
		return min(key.deadline, now+replicated.MaxUnloggedTime), true
	}
	return key.deadline, isFound
}

// AbortRounds ends the rounds within prefix, drops the retained ones, and appends their ends to events. A grant of prefix does not cover
// the name without its last "/", so a nonzero user ends only the rounds at which it may arrive.
func (t *Table) AbortRounds(context replicated.Context, prefix string, user uint32, events []Event) []Event {
	mayAbort := func(name string) bool {
		return user == 0 || context.Level.AbortsUngrantedRounds() || context.Policy.GetAccess(user).CheckWrite(name) == nil
	}
	for _, open := range t.listRoundsWithin(prefix) {
		if mayAbort(open.name) {
			events = append(events, t.endRound(context, open, outcome{kind: wire.BarrierDeleted}))
		}
	}
	t.dropRetainedRounds(prefix, mayAbort)
	return events
}

// listRoundsWithin returns in order the open rounds whose name, or name followed by "/", starts with prefix.
func (s *State) listRoundsWithin(prefix string) (rounds []Round) {
	if name, isDirectory := strings.CutSuffix(prefix, "/"); isDirectory {
		if open, ok := s.findRound(name); ok {
			rounds = append(rounds, open)
		}
	}
	for name, open := range s.rounds.Ascend(btreemap.GE(prefix), btreemap.Max[string]()) {
		if !strings.HasPrefix(name, prefix) {
			break
		}
		rounds = append(rounds, open)
	}
	return rounds
}

// IsWaiting reports whether the open round of name has rank.
func (s *State) IsWaiting(name string, rank uint32) bool {
	open, isOpen := s.findRound(name)
	return isOpen && rank < open.size && open.hasRank(rank)
}

// ListMissing returns the ranks that the open round of name lacks, or zero without such a round.
func (s *State) ListMissing(name string) wire.Missing {
	if open, isOpen := s.findRound(name); isOpen {
		return open.listMissing()
	}
	return wire.Missing{}
}

// Inspect sets the Barriers and BarrierCount of result to the rounds within prefix that have a rank, and whose name is readable.
func (s *State) Inspect(prefix string, isReadable func(name string) bool, result *kv.Inspection) {
	for _, open := range s.listRoundsWithin(prefix) {
		if open.arrivedCount == 0 || !isReadable(open.name) {
			continue
		}
		result.BarrierCount++
		if len(result.Barriers) < kv.MaxInspectedBarriers {
			missing := open.listMissing()
			result.Barriers = append(result.Barriers, kv.OpenBarrier{Name: open.name, Size: open.size, MissingCount: missing.Count, MissingRanks: missing.Ranks})
		}
	}
}
