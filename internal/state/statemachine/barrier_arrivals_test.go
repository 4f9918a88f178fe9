package statemachine

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/barrier"
	"holloway.example/rootcast/internal/state/replicated"
)

func newArrivalSetDriver(limits Limits) *driver {
	d := newDriver(limits)
	d.applyBatch(0, AppendLevel(nil, LevelIsolation))
	return d
}

// buildArrivalSet returns an arrival set whose callers have id as their ticket.
func buildArrivalSet(id, epoch uint64, ranks ...uint32) wire.ArrivalSet {
	built := wire.ArrivalSet{ID: id, Epoch: epoch, TTL: wire.MaxArrivalSetTTL}
	for _, rank := range ranks {
		built.Callers = append(built.Callers, wire.NewCaller(rank, id))
	}
	return built
}

// sendArrivalSet applies sent to the current round of name, and returns its own event.
func (d *driver) sendArrivalSet(name string, size uint32, sent wire.ArrivalSet) BarrierEvent {
	message := wire.ArrivalSets{Name: name, Round: d.readRound(name), Size: size, ArrivalSets: []wire.ArrivalSet{sent}}
	events := d.applyBatch(0, AppendArrivalSets(nil, 1, &message)).Barriers
	return events[len(events)-1]
}

func TestArrivalSetsMatchModel(t *testing.T) {
	const size = 5
	type modelArrivalSet struct {
		epoch    uint64
		deadline time.Duration
		ranks    []uint32
	}
	rapid.Check(t, func(t *rapid.T) {
		d, model := newArrivalSetDriver(Limits{OutcomeCount: 2}), map[uint64]modelArrivalSet{}
		for range 60 {
			previous := d.State()
			d.applyBatch(time.Duration(rapid.IntRange(0, 4).Draw(t, "seconds"))*time.Second, nil)
			id, epoch := rapid.Uint64Range(1, 3).Draw(t, "id"), rapid.Uint64Range(1, 4).Draw(t, "epoch")
			ranks := rapid.SliceOfN(rapid.Uint32Range(0, size-1), 0, 3).Draw(t, "ranks")
			if stored := model[id]; epoch >= stored.epoch {
				if epoch > stored.epoch || stored.deadline <= d.logTime {
					stored.ranks = nil
				}
				model[id] = modelArrivalSet{epoch, d.logTime + wire.MaxArrivalSetTTL, append(stored.ranks, ranks...)}
			}
			missing := []uint32{0, 1, 2, 3, 4}
			for stored := range maps.Values(model) {
				missing = slices.DeleteFunc(missing, func(rank uint32) bool { return stored.deadline > d.logTime && slices.Contains(stored.ranks, rank) })
			}
			event := d.sendArrivalSet("b", size, buildArrivalSet(id, epoch, ranks...))
			requireEqual(t, "release", event.Reply.Outcome == wire.BarrierReleased, len(missing) == 0)
			if _, actual := d.DescribeBarrier("b", true); len(missing) > 0 {
				requireEqual(t, "missing ranks", actual.Ranks, missing)
			} else {
				clear(model)
			}
			restoreState(t, previous) // fails if a published state has changed
			if rapid.Bool().Draw(t, "restore") {
				d.Machine = restoreState(t, d.State())
			}
		}
		d.applyBatch(wire.MaxArrivalSetTTL, nil)
		requireEqual(t, "HasDeadline", d.applyBatch(barrier.EmptyArrivalSetTTL, nil).HasDeadline, false)
		requireEqual(t, "bytes of open rounds", d.barriers.GetUsage().RoundBytes, 0)
	})
}

func TestArrivalSetsJoinRoundOfLowerLevel(t *testing.T) {
	d := newDriver(Limits{})
	d.sendArrival("b", 0, 3, 0)
	requireEqual(t, "hold below LevelIsolation", kv.CodeOf(d.sendArrivalSet("b", 3, buildArrivalSet(1, 1, 1)).Err), kv.CodeInvalidArgument)
	d.applyBatch(0, AppendLevel(nil, LevelIsolation))
	d.sendArrivalSet("b", 3, buildArrivalSet(1, 1, 1))
	d.Machine = restoreState(t, d.State())
	requireEqual(t, "outcome", d.sendArrival("b", 0, 3, 2).Reply.Outcome, wire.BarrierReleased)
}

func TestIdleLeaderLogsTimeWhileRankWaits(t *testing.T) {
	d := newArrivalSetDriver(Limits{})
	d.sendArrivalSet("b", 2, buildArrivalSet(1, 1, 0))
	requireEqual(t, "NextDeadline with a caller", d.applyBatch(0, nil).NextDeadline, replicated.MaxUnloggedTime)
	d.sendArrivalSet("b", 2, buildArrivalSet(1, 2))
	requireEqual(t, "NextDeadline without callers", d.applyBatch(0, nil).NextDeadline, barrier.EmptyArrivalSetTTL)
}

func TestOnlyResentArrivalSetCompletesRoundAfterInterruption(t *testing.T) {
	for name, arriveAndInterrupt := range map[string]func(*driver){
		"election": func(d *driver) {
			d.applyBatch(0, AppendLevel(nil, LevelFencing))
			d.sendArrivalSet("b", 2, buildArrivalSet(1, 1, 0))
			d.Apply(d.index+1, nil)
		},
		"rise of the level": func(d *driver) {
			d.sendArrival("b", 0, 2, 0)
			d.applyBatch(0, AppendLevel(nil, LevelFencing))
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDriver(Limits{})
			arriveAndInterrupt(d)
			d.Publish()
			d.Machine = restoreState(t, d.State())
			requireEqual(t, "outcome of rank 1", d.sendArrivalSet("b", 2, buildArrivalSet(2, 1, 1)).Reply.Outcome, wire.BarrierChallenged)
			requireEqual(t, "outcome of the resent hold", d.sendArrivalSet("b", 2, buildArrivalSet(1, 1, 0)).Reply.Outcome, wire.BarrierReleased)
		})
	}
}

func TestDelayedRenewalCompletesNoRoundAfterInterruption(t *testing.T) {
	for name, entry := range map[string][]byte{"election": nil, "pause": EncodeEntry(0, AppendPause(nil, time.Second))} {
		t.Run(name, func(t *testing.T) {
			d := newDriverAtLevel(LevelAccounting)
			d.applyBatch(time.Second, nil)
			d.Apply(d.index+1, entry)
			d.sendArrivalSet("b", 2, buildArrivalSet(1, 1, 0))
			d.Machine = restoreState(t, d.State())
			requireEqual(t, "outcome of rank 1", d.sendArrivalSet("b", 2, buildArrivalSet(2, 1, 1)).Reply.Outcome, wire.BarrierChallenged)
			for rank, expected := range []wire.BarrierOutcome{0, wire.BarrierReleased} {
				confirmed := buildArrivalSet(uint64(rank)+1, 1, uint32(rank))
				confirmed.IsConfirmed = true
				requireEqual(t, "outcome of a confirmed hold", d.sendArrivalSet("b", 2, confirmed).Reply.Outcome, expected)
			}
			d.applyBatch(wire.MaxArrivalSetTTL, nil)
			requireEqual(t, "outcome after the period", d.sendArrivalSet("b", 1, buildArrivalSet(1, 1, 0)).Reply.Outcome, wire.BarrierReleased)
		})
	}
}

func TestDelayedRenewalsDoNotReviveExpiredArrivalSet(t *testing.T) {
	d := newDriverAtLevel(LevelAccounting)
	d.sendArrivalSet("b", 2, buildArrivalSet(1, 1, 0))
	d.applyBatch(2*wire.MaxArrivalSetTTL, nil)
	for range 2 {
		d.sendArrivalSet("b", 2, buildArrivalSet(1, 1, 0))
	}
	d.Machine = restoreState(t, d.State())
	requireEqual(t, "outcome of rank 1", d.sendArrivalSet("b", 2, buildArrivalSet(2, 1, 1)).Reply.Outcome, wire.BarrierChallenged)
	confirmed := buildArrivalSet(1, 1, 0)
	confirmed.IsConfirmed = true
	requireEqual(t, "outcome of the confirmed hold", d.sendArrivalSet("b", 2, confirmed).Reply.Outcome, wire.BarrierReleased)
}

func TestArrivalSetCompletesRoundOnlyWithRecentLogTime(t *testing.T) {
	const sendTime = time.Minute
	for name, test := range map[string]struct {
		logTime, delay           time.Duration
		isConfirmed, hasElection bool
		pauseCount               int
		expected                 wire.BarrierOutcome
		level                    FeatureLevel
	}{
		"recent arrival":             {logTime: sendTime, delay: 8 * time.Second, expected: wire.BarrierReleased},
		"delayed arrival":            {logTime: sendTime, delay: 9 * time.Second, expected: wire.BarrierChallenged},
		"delayed answer":             {logTime: sendTime, delay: 9 * time.Second, isConfirmed: true, expected: wire.BarrierChallenged},
		"answer before an election":  {logTime: sendTime, isConfirmed: true, hasElection: true, expected: wire.BarrierChallenged},
		"answer before short pauses": {logTime: sendTime, isConfirmed: true, pauseCount: 8, expected: wire.BarrierReleased},
		"answer before long pauses":  {logTime: sendTime, isConfirmed: true, pauseCount: 9, expected: wire.BarrierChallenged},
		"arrival before a pause":     {logTime: sendTime, pauseCount: 1, expected: wire.BarrierChallenged},
		"time of another store":      {logTime: time.Hour, isConfirmed: true, expected: wire.BarrierChallenged},
		"arrival of revision 3":      {expected: wire.BarrierChallenged},
		"answer of revision 3":       {isConfirmed: true, expected: wire.BarrierReleased, level: LevelProvenance},
		"answer without a time":      {isConfirmed: true, expected: wire.BarrierChallenged},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDriverAtLevel(cmp.Or(test.level, NewestLevel))
			sendArrivalSet := func(rank uint32, logTime time.Duration, isConfirmed bool) wire.BarrierOutcome {
				sent := buildArrivalSet(uint64(rank)+1, 1, rank)
				sent.LogTime, sent.IsConfirmed = logTime, isConfirmed
				return d.sendArrivalSet("b", 2, sent).Reply.Outcome
			}
			d.applyBatch(sendTime, nil)
			if test.hasElection {
				d.Apply(d.index+1, nil)
			}
			for range test.pauseCount {
				d.applyBatch(0, AppendPause(nil, time.Second))
			}
			d.applyBatch(test.delay, nil)
			sendArrivalSet(0, test.logTime, test.isConfirmed)
			d.applyBatch(time.Second, nil)
			d.Machine = restoreState(t, d.State())
			requireEqual(t, "outcome of rank 1", sendArrivalSet(1, d.State().BarrierTime, true), test.expected)
			if test.expected == wire.BarrierChallenged {
				d.applyBatch(time.Millisecond, nil)
				sendArrivalSet(1, d.State().BarrierTime, true)
				requireEqual(t, "outcome of the answers", sendArrivalSet(0, d.State().BarrierTime, true), wire.BarrierReleased)
			}
		})
	}
}

func TestGrantOfDirectoryDoesNotCoverBarrierWithItsName(t *testing.T) {
	for level, expectedCount := range map[FeatureLevel]uint32{LevelIsolation: 0, LevelFencing: 1} {
		d := newDriver(Limits{})
		countBarriers := func(user uint32) uint32 {
			inspection, err := d.State().InspectPrefix("a/", user)
			requireEqual(t, "error of InspectPrefix", err, nil)
			return inspection.BarrierCount
		}
		d.applyBatch(0, AppendLevel(nil, level))
		d.changePolicy(buildGrant(1))
		d.sendArrivalSet("a", 2, buildArrivalSet(1, 1, 0))
		d.sendArrivalSet("a/b", 2, buildArrivalSet(1, 1, 0))
		requireEqual(t, "barrier count with full access", countBarriers(0), 2)
		requireEqual(t, "barrier count for user 1", countBarriers(1), 1)
		requireEqual(t, "deletion", d.commitAs(1, buildPrefixDeletion("a/")).Result, kv.CodeOK)
		requireEqual(t, "barrier count after the deletion", countBarriers(0), expectedCount)
	}
}

func TestRoundWithoutRanksRefusesNobody(t *testing.T) {
	d := newArrivalSetDriver(Limits{OpenRoundCount: 1})
	d.sendArrivalSet("a", 2, buildArrivalSet(1, 1, 0))
	requireEqual(t, "past the count limit", kv.CodeOf(d.sendArrivalSet("b", 2, buildArrivalSet(1, 1, 0)).Err), kv.CodeOverloaded)
	d.sendArrivalSet("a", 2, buildArrivalSet(1, 2))
	requireEqual(t, "another size is pending", d.sendArrivalSet("a", 100, buildArrivalSet(2, 1, 99)).IsPending, true)
	d.sendArrivalSet("a", 100, buildArrivalSet(2, 2))
	requireEqual(t, "another name is pending", d.sendArrivalSet("b", 2, buildArrivalSet(1, 3, 0)).IsPending, true)
}

func TestResumedCallGetsOnlyItsOwnOutcome(t *testing.T) {
	const size = 100
	d := newArrivalSetDriver(Limits{OutcomeBytes: 1000})
	resumeCall := func(ticket uint64) wire.BarrierOutcome {
		_, kind := d.ResumeBarrier("b", wire.Resumption{Kind: wire.ResumeRound, Ticket: ticket})
		return kind
	}
	var ranks []uint32
	for rank := range uint32(size) {
		ranks = append(ranks, rank)
	}
	d.sendArrivalSet("b", size, buildArrivalSet(1, 1, ranks...))
	requireEqual(t, "call that counted", resumeCall(1), wire.BarrierReleased)
	requireEqual(t, "other call", resumeCall(2), 0)
	d.sendArrivalSet("other", size, buildArrivalSet(1, 1, ranks...))
	requireEqual(t, "other call after eviction", resumeCall(2), wire.BarrierForgotten)
}

// BenchmarkLargeBarrier applies one round of 1M ranks, which are on 12,000 brokers in turn. Its last entry ends the round.
func BenchmarkLargeBarrier(b *testing.B) {
	const brokerCount, size, brokersPerEntry = 12_000, 1_008_000, 20
	d, arrivalSets := newArrivalSetDriver(Limits{}), make([]wire.ArrivalSet, brokerCount)
	for rank := range uint32(size) {
		next := &arrivalSets[rank%brokerCount]
		next.ID, next.TTL = replicated.HashNumbers(uint64(rank)), wire.MaxArrivalSetTTL
		next.Callers = wire.AppendCallers(next.Callers, rank, next.ID)
	}
	var lastEntryDuration time.Duration
	for b.Loop() {
		for chunk := range slices.Chunk(arrivalSets, brokersPerEntry) {
			start := time.Now()
			d.applyBatch(0, AppendArrivalSets(nil, 1, &wire.ArrivalSets{Name: "b", Round: d.readRound("b"), Size: size, ArrivalSets: chunk}))
			lastEntryDuration = time.Since(start)
		}
	}
	b.ReportMetric(lastEntryDuration.Seconds()*1000, "last-entry-ms")
	requireEqual(b, "completed round count", d.version, uint64(b.N))
}

// BenchmarkRenewedBarrier is a round of 1M ranks that outlasts one renewal. Each of 12,000 brokers sends one caller, then the others, and then all.
func BenchmarkRenewedBarrier(b *testing.B) {
	const brokerCount, size, brokersPerEntry = 12_000, 1_008_000, 60
	d, callers := newArrivalSetDriver(Limits{}), make([][]wire.Caller, brokerCount)
	for rank := range uint32(size) {
		callers[rank%brokerCount] = append(callers[rank%brokerCount], wire.NewCaller(rank, replicated.HashNumbers(uint64(rank))))
	}
	for b.Loop() {
		b.StopTimer()
		var batches [][]byte
		for step, bounds := range [][2]int{{0, 1}, {1, size/brokerCount - 1}, {0, size/brokerCount - 1}, {size/brokerCount - 1, size / brokerCount}} {
			for chunk := range slices.Chunk(callers, brokersPerEntry) {
				message := wire.ArrivalSets{Name: "b", Round: d.readRound("b"), Size: size}
				for _, listed := range chunk {
					set := wire.ArrivalSet{ID: replicated.HashNumbers(uint64(listed[0])), TTL: wire.MaxArrivalSetTTL - time.Duration(4-step), Callers: listed[bounds[0]:bounds[1]]}
					message.ArrivalSets = append(message.ArrivalSets, set)
				}
				batches = append(batches, AppendArrivalSets(nil, 1, &message))
			}
		}
		b.StartTimer()
		for _, batch := range batches {
			d.applyBatch(0, batch)
		}
	}
	requireEqual(b, "completed round count", d.version, uint64(b.N))
}

func TestRoundOfLowerLevelIsNotMistakenForEvictedOne(t *testing.T) {
	d, call := newDriver(Limits{OutcomeBytes: 1200}), wire.Resumption{Kind: wire.ResumeRound, Ticket: 7}
	d.sendArrival("b", 0, 1, 0)
	d.applyBatch(0, AppendLevel(nil, LevelFencing))
	d.completeRound(1)
	d.Machine = restoreState(t, d.State())
	d.requireResumption(t, call, 0, wire.BarrierReleased)

	var ranks []uint32
	for rank := range uint32(100) {
		ranks = append(ranks, rank)
	}
	for index := range 2 {
		d.sendArrivalSet(fmt.Sprint(index), 100, buildArrivalSet(1, 1, ranks...))
	}
	call.Round = 1
	d.requireResumption(t, call, 1, wire.BarrierForgotten)
}
