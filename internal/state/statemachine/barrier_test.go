package statemachine

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/barrier"
)

func (d *driver) completeOtherBarriers(count int) {
	for index := range count {
		name := fmt.Sprint("other/", index)
		d.sendArrival(name, d.readRound(name), 1, 0)
	}
}

func TestRetryDoesNotCountInNextRound(t *testing.T) {
	d := newDriver(Limits{})
	d.sendArrival("b", 0, 2, 0)
	requireEqual(t, "repeated arrival is pending", d.sendArrival("b", 0, 2, 0).IsPending, true)
	released := wire.ArriveReply{Outcome: wire.BarrierReleased, Version: 1, Size: 2}
	requireEqual(t, "last arrival", d.sendArrival("b", 0, 2, 1).Reply, released)

	requireEqual(t, "next round is pending", d.sendArrival("b", d.readRound("b"), 2, 1).IsPending, true)
	requireEqual(t, "retry of the first round", d.sendArrival("b", 0, 2, 0).Reply, released)
	_, missing := d.DescribeBarrier("b", true)
	requireEqual(t, "missing ranks", missing, wire.Missing{Count: 1, Ranks: []uint32{0}})
}

func TestReleaseSurvivesPrefixDeletion(t *testing.T) {
	d := newDriver(Limits{})
	d.sendArrival("job/1/start", 0, 2, 0, 1)
	d.commitOperations(buildPrefixDeletion("job/1/"))
	requireEqual(t, "retry", d.sendArrival("job/1/start", 0, 2, 0).Reply, wire.ArriveReply{Outcome: wire.BarrierReleased, Version: 1, Size: 2})
}

func TestPrefixDeletionAbortsOnlyItsRounds(t *testing.T) {
	d := newDriver(Limits{})
	for _, name := range []string{"job", "job/1", "job/1-a", "job/1/a", "job/1/b/c", "job/10"} {
		d.sendArrival(name, 0, 2, 0)
	}
	deleted := wire.ArriveReply{Outcome: wire.BarrierDeleted, Version: 1, Size: 2}
	requireEqual(t, "events", d.applyOperations(buildPrefixDeletion("job/1/")).Barriers, []BarrierEvent{
		{Name: "job/1", Reply: deleted}, {Name: "job/1/a", Reply: deleted}, {Name: "job/1/b/c", Reply: deleted},
	})
	requireEqual(t, "late arrival", d.sendArrival("job/1/a", 0, 2, 1).Reply, deleted)
}

func TestRoundExpiresAtLatestDeadline(t *testing.T) {
	d := newDriver(Limits{})
	d.sendArrival("b", 0, 5000, 0)
	d.applyBatch(30*time.Second, nil)
	d.sendArrival("b", 0, 5000, 2)
	requireEqual(t, "NextDeadline", d.applyBatch(59*time.Second, nil).NextDeadline, time.Second)

	update := d.applyBatch(time.Second, nil)
	reply := update.Barriers[0].Reply
	requireEqual(t, "outcome", reply.Outcome, wire.BarrierTimedOut)
	requireEqual(t, "missing count", reply.Missing.Count, 4998)
	requireEqual(t, "listed count", len(reply.Missing.Ranks), wire.MaxMissingRanks)
	requireEqual(t, "lowest missing ranks", reply.Missing.Ranks[:2], []uint32{1, 3})
	requireEqual(t, "HasDeadline", update.HasDeadline, false)
	requireEqual(t, "arrival with the same round is pending", d.sendArrival("b", 0, 5000, 0).IsPending, true)
}

func TestLongOpenRoundOutlivesHorizon(t *testing.T) {
	d := newDriver(Limits{OutcomeCount: 4})
	d.sendArrival("long", 0, 2, 0)
	d.completeOtherBarriers(10)
	requireEqual(t, "resend is pending", d.sendArrival("long", 0, 2, 0).IsPending, true)
	requireEqual(t, "old round of another name", d.sendArrival("new", 0, 2, 0).Reply.Outcome, wire.BarrierForgotten)
	released := d.sendArrival("long", d.readRound("long"), 2, 1).Reply
	requireEqual(t, "outcome", released.Outcome, wire.BarrierReleased)
	requireEqual(t, "resend after the release", d.sendArrival("long", 0, 2, 0).Reply, released)
}

func TestEvictedRoundIsNotMistakenForLaterOne(t *testing.T) {
	d := newDriver(Limits{OutcomeCount: 4})
	d.sendArrival("b", 0, 2, 0, 1)
	d.completeOtherBarriers(10)
	round := d.readRound("b")
	d.sendArrival("b", round, 2, 1)
	requireEqual(t, "old retry during the next round", d.sendArrival("b", 0, 2, 0).Reply.Outcome, wire.BarrierForgotten)
	d.sendArrival("b", round, 2, 0)
	requireEqual(t, "old retry after the next round", d.sendArrival("b", 0, 2, 0).Reply.Outcome, wire.BarrierForgotten)
}

func TestRoundIsStableWhileOtherBarriersComplete(t *testing.T) {
	d := newDriver(Limits{})
	d.completeOtherBarriers(wire.RoundAlignment + 1)
	requireEqual(t, "round", d.readRound("b"), wire.RoundAlignment)
	d.completeOtherBarriers(100)
	requireEqual(t, "later round", d.readRound("b"), wire.RoundAlignment)
}

func TestArrivalIsRefused(t *testing.T) {
	d := newDriver(Limits{OpenRoundCount: 2, OpenRoundBytes: 1000})
	requireEqual(t, "past the byte limit", kv.CodeOf(d.sendArrival("a", 0, 10_000, 0).Err), kv.CodeOverloaded)
	d.sendArrival("a", 0, 2, 0)
	d.sendArrival("b", 0, 2, 0)
	requireEqual(t, "past the count limit", kv.CodeOf(d.sendArrival("c", 0, 2, 0).Err), kv.CodeOverloaded)
	requireEqual(t, "rank out of range", kv.CodeOf(d.sendArrival("a", 0, 2, 2).Err), kv.CodeInvalidArgument)
	requireEqual(t, "future round", kv.CodeOf(d.sendArrival("a", 5, 2, 1).Err), kv.CodeInvalidArgument)
	requireEqual(t, "other size", d.sendArrival("a", 0, 3, 1).Reply, wire.ArriveReply{Outcome: wire.BarrierSizeMismatch, Size: 2})
	requireEqual(t, "open round at the limit", d.sendArrival("a", 0, 2, 1).Reply.Outcome, wire.BarrierReleased)
	requireEqual(t, "new round after a release is pending", d.sendArrival("c", 0, 2, 0).IsPending, true)
}

func TestLargeRoundsLeaveRoomForSmallerOnes(t *testing.T) {
	const largeSize = 80_000
	d := newDriver(Limits{OpenRoundBytes: 8 * (barrier.OverheadBytes + 1 + largeSize/8)})
	for _, name := range "abcdefgh" {
		d.sendArrival(string(name), 0, largeSize, 0)
	}
	requireEqual(t, "another large round", kv.CodeOf(d.sendArrival("i", 0, largeSize, 0).Err), kv.CodeOverloaded)
	requireEqual(t, "a smaller round is pending", d.sendArrival("i", 0, largeSize/2, 0).IsPending, true)
}

func TestPublishedStateIsReadableDuringApply(t *testing.T) {
	d := newDriver(Limits{CommitRecordCount: 64, OutcomeCount: 16})
	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(func() {
		for rank := range uint32(1000) {
			d.sendArrival("large", 0, 2000, rank)
			d.completeOtherBarriers(1)
			d.commitOperations(buildAdd("counter", 1))
		}
	})
	for range 200 {
		restoreState(t, d.State())
		if _, missing := d.DescribeBarrier("large", true); missing.Count > 0 {
			requireEqual(t, "lowest missing rank", missing.Ranks[0], 2000-missing.Count)
		}
	}
}
