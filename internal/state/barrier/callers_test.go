package barrier

import (
	"testing"

	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/replicated"
)

// requireResumption checks the Round and the Outcome with which the barrier "b" answers call.
func (d *driver) requireResumption(t *testing.T, call wire.Resumption, expectedRound uint64, expectedKind wire.BarrierOutcome) {
	t.Helper()
	if round, kind := d.Resume("b", call); round != expectedRound || kind != expectedKind {
		t.Fatalf("resumption %+v got round %d and outcome %d, expected %d and %d", call, round, kind, expectedRound, expectedKind)
	}
}

// completeRound passes the barrier "b" of size 1 with ticket.
func (d *driver) completeRound(ticket uint64) {
	d.sendArrivalSet(1, wire.ArrivalSet{ID: 1, TTL: wire.MaxArrivalSetTTL, Callers: wire.AppendCallers(nil, 0, ticket)})
}

func TestNewCallIDDoesNotMatchCallerWithoutTicket(t *testing.T) {
	d := newDriver(replicated.LevelIsolation, Limits{})
	d.completeRound(0)
	d.requireResumption(t, wire.Resumption{Kind: wire.ResumeRecent, Ticket: 7}, 1, 0)
	d.requireResumption(t, wire.Resumption{Kind: wire.ResumeRound, Ticket: 7}, 0, wire.BarrierReleased)
}

func TestResumedCallIsFoundAfterItsSavedRound(t *testing.T) {
	d := newDriver(replicated.LevelIsolation, Limits{})
	for ticket := range uint64(5) {
		d.completeRound(ticket + 1)
	}
	d.requireResumption(t, wire.Resumption{Kind: wire.ResumeRound, Ticket: 3}, 2, wire.BarrierReleased)
	d.requireResumption(t, wire.Resumption{Kind: wire.ResumeRound, Round: 3, Ticket: 3}, 5, 0)
}

func TestCallIDIsFoundInEveryRecordedRound(t *testing.T) {
	const roundCount, evictedCount = 3*filterRecordCount + 10, filterRecordCount + 5
	d := newDriver(replicated.LevelIsolation, Limits{OutcomeCount: roundCount - evictedCount})
	buildTicket := func(round uint64) uint64 { return replicated.HashNumbers(round) | 1<<63 }
	for round := range uint64(roundCount) {
		d.completeRound(buildTicket(round))
	}
	for range 2 {
		for round := uint64(evictedCount); round < roundCount; round++ {
			call := wire.Resumption{Kind: wire.ResumeRecent, Ticket: buildTicket(round)}
			d.requireResumption(t, call, round, wire.BarrierReleased)
			if round < roundCount-recentOutcomeCount {
				call.Ticket ^= 1 << 50 // another call with the same low 40 bits
				d.requireResumption(t, call, roundCount, 0)
			}
		}
		d.restoreTable(t)
	}
}

func TestCallWithoutTicketFindsOnlyUnreceivedOutcomesOfItsRank(t *testing.T) {
	d := newDriver(replicated.LevelIsolation, Limits{})
	d.requireResumption(t, wire.Resumption{Kind: wire.ResumeRecent}, 0, 0)
	d.completeRound(1)
	d.completeRound(2)
	for range recentOutcomeCount {
		d.sendArrivalSet(3, buildArrivalSet(2))
		d.AbortRounds(d.context, "b", 0, nil)
	}
	d.requireResumption(t, wire.Resumption{Kind: wire.ResumeRecent}, 1, wire.BarrierReleased)
	d.requireResumption(t, wire.Resumption{Kind: wire.ResumeRecent, Round: 1}, 1, wire.BarrierReleased)
	d.requireResumption(t, wire.Resumption{Kind: wire.ResumeRecent, Round: 2}, 4, 0)
	d.requireResumption(t, wire.Resumption{Kind: wire.ResumeRecent, Rank: 1}, 4, 0)
	d.requireResumption(t, wire.Resumption{Kind: wire.ResumeRecent, Rank: 2}, 3, wire.BarrierDeleted)
}

func TestCallWithoutTicketIgnoresRoundsOfResumableCalls(t *testing.T) {
	d, call := newDriver(replicated.LevelFencing, Limits{}), wire.Resumption{Kind: wire.ResumeRecent}
	d.completeRound(1)
	d.requireResumption(t, call, 1, 0)
	d.completeRound(0)
	d.requireResumption(t, call, 1, wire.BarrierReleased)
	provisional := buildArrivalSet(0)
	provisional.IsProvisional, provisional.IsConfirmed = true, true
	d.sendArrivalSet(1, provisional)
	d.completeRound(2)
	d.requireResumption(t, call, 2, wire.BarrierReleased)
}

func TestCallsAreFoundInLargeRoundAndAroundIt(t *testing.T) {
	const size, brokerCount = minLargeRecordCallers, 3
	d := newDriver(replicated.LevelFencing, Limits{})
	buildTicket := func(number uint32) uint64 { return replicated.HashNumbers(uint64(number)) | 1<<63 }
	d.completeRound(buildTicket(size))
	for id := range uint32(brokerCount) {
		sent := wire.ArrivalSet{ID: uint64(id), TTL: wire.MaxArrivalSetTTL}
		for rank := id; rank < size; rank += brokerCount {
			sent.Callers = wire.AppendCallers(sent.Callers, rank, buildTicket(rank))
		}
		d.sendArrivalSet(size, sent)
	}
	d.completeRound(buildTicket(size + 1))
	for range 2 {
		d.requireResumption(t, wire.Resumption{Kind: wire.ResumeRound, Ticket: buildTicket(size)}, 0, wire.BarrierReleased)
		d.requireResumption(t, wire.Resumption{Kind: wire.ResumeRound, Ticket: buildTicket(size + 1)}, 2, wire.BarrierReleased)
		for rank := range uint32(size) {
			d.requireResumption(t, wire.Resumption{Kind: wire.ResumeRound, Rank: rank, Ticket: buildTicket(rank)}, 1, wire.BarrierReleased)
			d.requireResumption(t, wire.Resumption{Kind: wire.ResumeRound, Rank: rank, Ticket: buildTicket(rank) + 1}, 3, 0)
		}
		d.restoreTable(t)
	}
}
