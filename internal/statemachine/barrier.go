package statemachine

import (
	"strings"

	"github.com/RaduBerinde/btreemap"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/wire"
)

// applyArrival returns the arrival's own event, without its tag.
func (m *Machine) applyArrival(body []byte) BarrierEvent {
	arrive := &m.arrive
	if err := m.codec.Parse(body, arrive); err != nil {
		return BarrierEvent{Err: kv.Errorf(kv.CodeInvalidArgument, "barrier arrival of %d bytes: %v", len(body), err)}
	}
	event := BarrierEvent{Name: arrive.Name, Err: arrive.Validate()}
	switch {
	case event.Err != nil:
	case arrive.Round > m.barriers.sequence:
		event.Err = kv.Errorf(kv.CodeInvalidArgument, "round %d of barrier %q is above the store's newest round %d",
			arrive.Round, arrive.Name, m.barriers.sequence)
	default:
		event.Reply, event.Err = m.resolveArrival(arrive)
		event.IsPending = event.Err == nil && event.Reply.Outcome == 0
	}
	return event
}

// resolveArrival returns the zero reply if the arrival joined a round that stays open.
func (m *Machine) resolveArrival(arrive *wire.Arrive) (wire.ArriveReply, error) {
	table := &m.barriers
	if ended, ok := table.findOutcome(arrive.Name, arrive.Round); ok {
		if reply, isRejected := m.checkArrival(arrive, ended.roundIdentity); isRejected {
			return reply, nil
		}
		return ended.buildReply(), nil
	}
	open, isOpen := table.findRound(arrive.Name)
	if !isOpen {
		open.roundIdentity = roundIdentity{name: arrive.Name, size: arrive.Size, floor: table.findFloor(arrive.Name)}
	}
	if reply, isRejected := m.checkArrival(arrive, open.roundIdentity); isRejected {
		return reply, nil
	}
	if !isOpen {
		if err := table.checkCapacity(open.roundIdentity); err != nil {
			return wire.ArriveReply{}, err
		}
	}
	open.addRanks(arrive.Ranks, table.generation)
	open.deadline = max(open.deadline, m.logTime+arrive.Timeout)
	if open.arrivedCount == open.size {
		m.version++
		return m.endRound(open, wire.BarrierReleased), nil
	}
	table.storeRound(open)
	return wire.ArriveReply{}, nil
}

// checkArrival rejects an arrival that may belong to an earlier round, or that has another size.
func (m *Machine) checkArrival(arrive *wire.Arrive, target roundIdentity) (reply wire.ArriveReply, isRejected bool) {
	switch {
	case arrive.Round < target.floor:
		return wire.ArriveReply{Outcome: wire.BarrierForgotten, Version: m.version, Size: arrive.Size}, true
	case arrive.Size != target.size:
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
		m.endRound(open, wire.BarrierTimedOut)
	}
}

// abortRounds ends the open rounds whose name, or name followed by "/", starts with prefix.
func (m *Machine) abortRounds(prefix string) {
	var aborted []round
	if name, isDirectory := strings.CutSuffix(prefix, "/"); isDirectory {
		if open, ok := m.barriers.findRound(name); ok {
			aborted = append(aborted, open)
		}
	}
	for name, open := range m.barriers.rounds.Ascend(btreemap.GE(prefix), btreemap.Max[string]()) {
		if !strings.HasPrefix(name, prefix) {
			break
		}
		aborted = append(aborted, open)
	}
	for _, open := range aborted {
		m.endRound(open, wire.BarrierDeleted)
	}
}
