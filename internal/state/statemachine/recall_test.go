package statemachine

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/history"
)

func newRecallDriver(t *testing.T) *gatherDriver {
	return &gatherDriver{driver: newDriverAtLevel(NewestLevel), t: t, snapshots: history.New(history.Limits{WindowBytes: 1})}
}

// runAllgather passes a round with a rank for each value, and returns the version of its release. A rank whose value is "lost" puts none.
func (d *gatherDriver) runAllgather(barrier string, values ...string) uint64 {
	arrival := wire.ArrivalSet{ID: 1, TTL: wire.MaxArrivalSetTTL, LogTime: d.barriers.GetTime(d.logTime)}
	var batch []byte
	for rank, value := range values {
		caller := wire.NewCaller(uint32(rank), 5)
		if arrival.Callers = append(arrival.Callers, caller); value != "lost" {
			batch = AppendCommit(batch, 1, d.buildBody(kv.Operation{Kind: kv.OperationPutGathered, Key: kv.FormatGatherKey(barrier, uint64(caller)), Value: []byte(value)}))
		}
	}
	sets := &wire.ArrivalSets{Name: barrier, Round: d.readRound(barrier), Size: uint32(len(values)), ArrivalSets: []wire.ArrivalSet{arrival}}
	reply := d.applyBatch(0, AppendArrivalSets(batch, 1, sets)).Barriers[0].Reply
	requireEqual(d.t, "outcome of the arrival", reply.Outcome, wire.BarrierReleased)
	return reply.Version
}

func (d *gatherDriver) appendGatherCommand(batch []byte, user uint32, barrier string, command wire.GatherCommand) []byte {
	d.sequence++
	body := wire.CommitBody{ID: wire.CommitID{Sequence: d.sequence}, RecentIndex: d.index, User: user}
	body.Txn.Operations = []kv.Operation{wire.NewGatherOperation(barrier, &command)}
	return AppendCommit(batch, 1, new(wire.Codec).Append(nil, &body))
}

// sendGatherCommand also returns the values at the version of a recall.
func (d *gatherDriver) sendGatherCommand(user uint32, barrier string, command wire.GatherCommand) (reply wire.CommitReply, values []string) {
	d.snapshots.Add(d.applyBatch(0, nil).GetHistoryUpdate(), 0)
	update := d.applyBatch(0, d.appendGatherCommand(nil, user, barrier, command))
	d.snapshots.Add(update.GetHistoryUpdate(), 0)
	reply = update.Commits[0].Reply
	if version := wire.UnpackGatherRecallReply(reply.Results).Version; version > update.PreviousVersion {
		content, err := d.snapshots.Pin(version, 0)
		requireEqual(d.t, "error of the pin", err, nil)
		for key := range content.All([]byte(kv.FormatRecallPrefix(barrier))) {
			value, _ := content.Value(key)
			values = append(values, string(value))
		}
	}
	return reply, values
}

func (d *gatherDriver) requireRecall(barrier string, version uint64, expectedOutcome wire.GatherOutcome, expectedValues ...string) {
	d.t.Helper()
	d.applyBatch(minRecallInterval, nil)
	reply, values := d.sendGatherCommand(0, barrier, wire.GatherCommand{Version: version, ExpiredVersion: d.version})
	requireEqual(d.t, "outcome of the recall", wire.UnpackGatherRecallReply(reply.Results).Outcome, expectedOutcome)
	requireEqual(d.t, "recalled values", values, expectedValues)
}

func TestValuesStayUntilEveryRankHasThem(t *testing.T) {
	d := newRecallDriver(t)
	values := []string{"", strings.Repeat("large", 2<<20), "two"}
	version := d.runAllgather(testGatherBarrier, values...)
	for _, rank := range []uint32{0, 0, 99, 2} {
		d.requireKeyCount(0)
		previousVersion := d.version
		d.sendGatherCommand(0, testGatherBarrier, wire.GatherCommand{Version: version, Ranks: []uint32{rank}})
		d.sendGatherCommand(0, testGatherBarrier, wire.GatherCommand{Version: version - 1, Ranks: []uint32{1}})
		requireEqual(t, "version after receipts", d.version, previousVersion)
		d.Machine = restoreState(t, d.State())
		d.requireRecall(testGatherBarrier, version, wire.GatherComplete, values...)
	}
	d.sendGatherCommand(0, testGatherBarrier, wire.GatherCommand{Version: version, Ranks: []uint32{1}})
	requireEqual(t, "retained bytes", d.barriers.GetRetainedBytes(), 0)
	d.requireRecall(testGatherBarrier, version, wire.GatherComplete)
}

func TestRecallOfMoreValuesThanFitInACommit(t *testing.T) {
	d, values := newRecallDriver(t), make([]string, kv.MaxCommitOperations+1)
	d.requireRecall(testGatherBarrier, d.runAllgather(testGatherBarrier, values...), wire.GatherComplete, values...)
}

func TestRecallTellsWhyARoundHasNoValues(t *testing.T) {
	d := newRecallDriver(t)
	replaced := d.runAllgather(testGatherBarrier, "a", "b")
	void := d.runAllgather(testGatherBarrier, "a", "lost")
	deleted := d.runAllgather(testGatherBarrier, "a", "b")
	d.commitOperations(buildPrefixDeletion("job/1/"))
	d.Machine = restoreState(t, d.State())
	for version, expected := range map[uint64]wire.GatherOutcome{replaced: wire.GatherComplete, void: wire.GatherVoid, deleted: wire.GatherComplete, void + 1: wire.GatherUnknown} {
		d.requireRecall(testGatherBarrier, version, expected)
	}
}

func TestLateRanksShareOneRecall(t *testing.T) {
	d := newRecallDriver(t)
	version := d.runAllgather(testGatherBarrier, "a", "b")
	first, _ := d.sendGatherCommand(0, testGatherBarrier, wire.GatherCommand{Version: version, ExpiredVersion: version})
	second, _ := d.sendGatherCommand(0, testGatherBarrier, wire.GatherCommand{Version: version, ExpiredVersion: version})
	requireEqual(t, "version and results of the second recall", []any{second.Version, second.Results}, []any{first.Version, first.Results})
	early, _ := d.sendGatherCommand(0, testGatherBarrier, wire.GatherCommand{Version: version, ExpiredVersion: d.version})
	requireEqual(t, "result of an immediate repetition", early.Result, kv.CodeUnavailable)
}

func TestRecallsHaveTheCostAndTheBoundsOfCopies(t *testing.T) {
	d, value := newRecallDriver(t), strings.Repeat("v", kv.MaxValueBytes)
	d.applyBatch(0, AppendMemoryLimit(nil, kv.MemoryLimit{Bytes: 1 << 30, QuotaBytes: 1 << 27, LeaseQuotaBytes: 1 << 26}))
	var batch []byte
	for _, name := range []string{"a", "b"} {
		version := d.runAllgather(kv.FormatGatherBarrier(name), value)
		requireEqual(t, "whether the release has the cost of its values", d.GetEntryCost().CopiedBytes >= len(value), true)
		batch = d.appendGatherCommand(batch, 0, kv.FormatGatherBarrier(name), wire.GatherCommand{Version: version, ExpiredVersion: version})
	}
	update := d.applyBatch(0, batch)
	requireEqual(t, "results", []kv.Code{update.Commits[0].Reply.Result, update.Commits[1].Reply.Result}, []kv.Code{kv.CodeOK, kv.CodeOverloaded})
	requireEqual(t, "copied values", update.Cost.CopiedBytes/len(value), 1)
}

func TestRecallNeedsAGrantFromBeforeTheRelease(t *testing.T) {
	d, barrier := newRecallDriver(t), kv.FormatGatherBarrier("a/addresses")
	d.changePolicy(buildGrant(7))
	version := d.runAllgather(barrier, "secret")
	d.changePolicy(buildGrant(8))
	for user, isPermitted := range map[uint32]bool{7: true, 8: false, 9: false} {
		reply, _ := d.sendGatherCommand(user, barrier, wire.GatherCommand{Version: version, ExpiredVersion: version})
		requireEqual(t, fmt.Sprintf("whether user %d recalls", user), reply.Result == kv.CodeOK, isPermitted)
	}
}

func TestRetainedValuesOfTheLargestUserAreEvictedFirst(t *testing.T) {
	const quotaBytes = 64 << 10
	d, small, value := newRecallDriver(t), kv.FormatGatherBarrier("a/addresses"), strings.Repeat("v", 10<<10)
	d.applyBatch(0, AppendMemoryLimit(nil, kv.MemoryLimit{Bytes: 1 << 30, QuotaBytes: 1 << 28, LeaseQuotaBytes: quotaBytes}))
	d.changePolicy(buildGrant(7))
	version := d.runAllgather(small, "small")
	var versions []uint64
	for index := range 20 {
		versions = append(versions, d.runAllgather(kv.FormatGatherBarrier(fmt.Sprint("b/", index)), value))
		requireEqual(t, "whether the retained rounds fit", d.barriers.GetRetainedBytes() <= quotaBytes, true)
	}
	d.requireRecall(testGatherBarrier, d.runAllgather(testGatherBarrier, strings.Repeat("v", quotaBytes)), wire.GatherComplete)
	d.requireRecall(kv.FormatGatherBarrier("b/0"), versions[0], wire.GatherComplete)
	d.requireRecall(kv.FormatGatherBarrier("b/19"), versions[19], wire.GatherComplete, value)
	d.requireRecall(small, version, wire.GatherComplete, "small")
}

// A copy or an import of a prefix with an open allgather makes its reserved keys permanent.
func TestCopiedValuesAreNoPartOfARound(t *testing.T) {
	d := newRecallDriver(t)
	d.commitOperations(buildPut(kv.FormatGatherKey(testGatherBarrier, uint64(wire.NewCaller(0, 4))), "copied"))
	d.putValue(0, 5, "zero")
	d.putValue(1, 5, "one")
	d.arrive(0, 1, 5)
	values, _ := d.arrive(1, 1, 5)
	requireEqual(t, "values", values, []string{"zero", "one"})
}

// BenchmarkAllgatherRelease times the puts and the release of 1,000 values of 1 KiB.
func BenchmarkAllgatherRelease(b *testing.B) {
	d, values := &gatherDriver{driver: newDriverAtLevel(NewestLevel), t: b}, slices.Repeat([]string{strings.Repeat("v", 1<<10)}, 1000)
	for b.Loop() {
		d.runAllgather(testGatherBarrier, values...)
	}
}
