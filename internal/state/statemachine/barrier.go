package statemachine

import (
	"slices"
	"strings"

	"github.com/RaduBerinde/btreemap"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/replicated"
)

// applyArrival applies a commandArrival or a commandArrivalSets, and returns its own event, without its tag.
func (m *Machine) applyArrival(next command) BarrierEvent {
	arrival, err := m.parseArrival(next)
	if arrival == nil {
		return BarrierEvent{Err: kv.Errorf(kv.CodeInvalidArgument, "barrier arrival of %d bytes: %v", len(next.body), err)}
	}
	event := BarrierEvent{Name: arrival.Name, Err: err}
	switch {
	case event.Err != nil:
	case arrival.Round > m.barriers.sequence:
		event.Err = kv.Errorf(kv.CodeInvalidArgument, "round %d of barrier %q is above the store's newest round %d",
			arrival.Round, arrival.Name, m.barriers.sequence)
	default:
		event.Reply, event.Err = m.resolveArrival(next.kind, arrival)
		event.IsPending = event.Err == nil && event.Reply.Outcome == 0
	}
	return event
}

// parseArrival returns nil for a malformed command, and otherwise the error of its validation.
func (m *Machine) parseArrival(next command) (*wire.ArrivalSets, error) {
	if next.kind == commandArrival {
		return m.parseOldArrival(next.body)
	}
	if m.level.LacksArrivalSets() || m.codec.Parse(next.body, &m.arrivalSets) != nil || m.level.LacksBarrierTime() && m.arrivalSets.HasLogTimes() {
		return nil, wire.ErrMalformed
	}
	return &m.arrivalSets, m.arrivalSets.Validate()
}

// resolveArrival returns the zero reply if the arrival joined a round that stays open.
func (m *Machine) resolveArrival(kind commandKind, arrival *wire.ArrivalSets) (wire.ArriveReply, error) {
	table := &m.barriers
	if ended, ok := table.findOutcome(arrival.Name, arrival.Round); ok {
		if reply, isRejected := m.checkArrival(arrival, ended.roundIdentity); isRejected {
			return reply, nil
		}
		return ended.buildReply(), nil
	}
	open, isOpen := table.findRound(arrival.Name)
	if !isOpen {
		open.roundIdentity = roundIdentity{name: arrival.Name, floor: table.findFloor(arrival.Name)}
	}
	if open.size != arrival.Size && !open.isSizeFixed(m.logTime) {
		open.size, open.bitset = arrival.Size, nil
	}
	if reply, isRejected := m.checkArrival(arrival, open.roundIdentity); isRejected {
		return reply, nil
	}
	if open.arrivedCount == 0 && kind == commandArrivalSets {
		open.owner = m.findRoundOwner(open.name)
	}
	if err := table.reserveCapacity(open, arrival.ArrivalSets); err != nil {
		return wire.ArriveReply{}, err
	}
	open.prepareWrite(table.generation)
	hadRanks := open.arrivedCount > 0
	if kind == commandArrival && !open.hasArrivalSets() {
		open.addRanks(m.arrive.Ranks)
		open.deadline = max(open.deadline, m.logTime+m.arrive.Timeout)
	} else {
		open.enableArrivalSets()
		for index := range arrival.ArrivalSets {
			open.mergeArrivalSet(&arrival.ArrivalSets[index], m.logTime, m.getBarrierTime(), m.level)
		}
	}
	if hadRanks && open.arrivedCount == 0 {
		m.abandonGatheredValues(open.name)
	}
	return m.settleRound(open, arrival.ArrivalSets), nil
}

// settleRound ends or stores a round to which holds were applied, and returns their reply.
func (m *Machine) settleRound(open round, arrivalSets []wire.ArrivalSet) (reply wire.ArriveReply) {
	isComplete := open.arrivedCount == open.size
	switch {
	case isComplete && open.hasArrivalSets() && open.challengeArrivalSets(m.logTime, m.getBarrierTime(), m.barriers.confirmationDeadline, m.level):
		reply = wire.ArriveReply{Outcome: wire.BarrierChallenged, Version: m.version, Size: open.size}
		m.pending.Barriers = append(m.pending.Barriers, BarrierEvent{Name: open.name, Reply: reply})
	case isComplete:
		return m.releaseRound(open)
	case !slices.ContainsFunc(arrivalSets, func(applied wire.ArrivalSet) bool { return len(applied.Callers) > 0 }):
		reply = wire.ArriveReply{Outcome: wire.BarrierTimedOut, Version: m.version, Size: open.size}
	}
	m.barriers.storeRound(open)
	return reply
}

// checkArrival rejects an arrival that may belong to an earlier round, or that has another size.
func (m *Machine) checkArrival(arrival *wire.ArrivalSets, target roundIdentity) (reply wire.ArriveReply, isRejected bool) {
	switch {
	case arrival.Round < target.floor:
		return wire.ArriveReply{Outcome: wire.BarrierForgotten, Version: m.version, Size: arrival.Size}, true
	case arrival.Size != target.size:
		return wire.ArriveReply{Outcome: wire.BarrierSizeMismatch, Version: m.version, Size: target.size}, true
	}
	return wire.ArriveReply{}, false
}

// endRound closes a round at the current version, and returns the reply to its
// arrivals. A timeout is not recorded, so that callers with time left can arrive
// again with the same Round.
func (m *Machine) endRound(open round, kind wire.BarrierOutcome) wire.ArriveReply {
	m.barriers.removeRound(open.name)
	ended := outcome{roundIdentity: open.roundIdentity, kind: kind, version: m.version}
	reply := ended.buildReply()
	if kind == wire.BarrierTimedOut {
		reply.Missing = open.listMissing()
	} else {
		m.barriers.recordOutcome(ended)
		if open.hasArrivalSets() {
			m.recordRoundCallers(open)
		}
	}
	m.pending.Barriers = append(m.pending.Barriers, BarrierEvent{Name: open.name, Reply: reply})
	return reply
}

func (m *Machine) expireRounds() {
	for {
		key, _, ok := m.barriers.deadlines.Min()
		if !ok || key.deadline > m.logTime {
			return
		}
		open, _ := m.barriers.findRound(key.name)
		open.prepareWrite(m.barriers.generation)
		if open.hasArrivalSets() && open.expireArrivalSets(m.logTime) {
			m.barriers.storeRound(open)
		} else {
			m.endRound(open, wire.BarrierTimedOut)
		}
	}
}

// addRoundDeadline sets the update's NextDeadline to a lower bound on that of the open rounds.
func (m *Machine) addRoundDeadline(update *Update) {
	if key, _, ok := m.barriers.deadlines.Min(); ok {
		update.NextDeadline, update.HasDeadline = key.deadline-m.logTime, true
	}
	if m.barriers.deadlines.Len() > m.barriers.emptyRounds.Len() {
		update.NextDeadline = min(update.NextDeadline, replicated.MaxUnloggedTime)
	}
}

// abortRounds ends the rounds within prefix. A grant of prefix does not cover the name
// without its last "/", so a nonzero user ends only the rounds at which it may arrive.
func (m *Machine) abortRounds(prefix string, user uint32) {
	for _, open := range m.barriers.listRoundsWithin(prefix) {
		if user == 0 || m.level.AbortsUngrantedRounds() || m.policy.GetAccess(user).CheckWrite(open.name) == nil {
			m.endRound(open, wire.BarrierDeleted)
		}
	}
}

// listRoundsWithin returns in order the open rounds whose name, or name followed by "/", starts with prefix.
func (s *barrierState) listRoundsWithin(prefix string) (rounds []round) {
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
