package statemachine

import (
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/replicated"
)

// applyArrival applies a commandArrival or a commandArrivalSets, and returns its own event, without its tag.
func (m *Machine) applyArrival(next command) BarrierEvent {
	arrival, err := m.parseArrival(next)
	if arrival == nil {
		return BarrierEvent{Err: kv.Errorf(kv.CodeInvalidArgument, "barrier arrival of %d bytes: %v", len(next.body), err)}
	} else if err != nil {
		return BarrierEvent{Name: arrival.Name, Err: err}
	}
	var old *wire.Arrive
	if next.kind == commandArrival {
		old = &m.arrive
	}
	result, err := m.barriers.ApplyArrival(m.getContext(), arrival, old)
	if result.IsAbandoned {
		m.abandonGatheredValues(arrival.Name)
	}
	if result.IsComplete {
		result.Reply = m.releaseRound(arrival.Name, &result.Round)
	} else if result.Reply.Outcome == wire.BarrierChallenged {
		m.pending.Barriers = append(m.pending.Barriers, BarrierEvent{Name: arrival.Name, Reply: result.Reply})
	}
	return BarrierEvent{Name: arrival.Name, IsPending: err == nil && result.Reply.Outcome == 0, Reply: result.Reply, Err: err}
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

func (m *Machine) abortRounds(prefix string, user uint32) {
	m.pending.Barriers = m.barriers.AbortRounds(m.getContext(), prefix, user, m.pending.Barriers)
}

// applyPause counts a pause of unknown duration as wire.MaxArrivalSetTTL, which outdates every arrival set.
func (m *Machine) applyPause(body []byte) {
	omittedTime := wire.MaxArrivalSetTTL
	if nanoseconds, _, ok := replicated.SplitUvarint(body); ok && nanoseconds < uint64(omittedTime) {
		omittedTime = time.Duration(nanoseconds)
	}
	m.barriers.StartConfirmationPeriod(m.getContext(), omittedTime)
}

// DescribeBarrier returns the wire.Arrive.Round for a call that starts now and,
// if listMissing, the ranks that the open round of name lacks.
func (m *Machine) DescribeBarrier(name string, listMissing bool) (round uint64, missing wire.Missing) {
	barriers := &m.State().barriers
	if listMissing {
		missing = barriers.ListMissing(name)
	}
	return barriers.ChooseRound(name), missing
}

// ResumeBarrier returns the Round and Outcome of the wire.ReadIndexReply for call. It is safe from any goroutine.
func (m *Machine) ResumeBarrier(name string, call wire.Resumption) (uint64, wire.BarrierOutcome) {
	return m.State().barriers.Resume(name, call)
}
