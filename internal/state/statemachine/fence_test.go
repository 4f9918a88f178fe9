package statemachine

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/replicated"
)

const testGroup = 77

func (d *driver) buildPart(operations ...kv.Operation) []byte {
	d.sequence++
	id := wire.NewPartID(testGroup, wire.CommitID{Sequence: d.sequence})
	return new(wire.Codec).Append(nil, &wire.CommitBody{ID: id, RecentIndex: d.index, Txn: kv.Txn{Operations: operations}})
}

func (d *driver) commitParts(user uint32, parts ...[]byte) wire.CommitReply {
	return d.commitBody(d.buildMergedCommit(user, parts...))
}

// buildMergedCommit merges parts for the barrier "a/b".
func (d *driver) buildMergedCommit(user uint32, parts ...[]byte) []byte {
	var joined []byte
	for _, part := range parts {
		joined = replicated.AppendSized(joined, part)
	}
	d.sequence++
	body := wire.CommitBody{ID: wire.NewGroupID(testGroup, d.sequence), RecentIndex: d.index, Txn: wire.NewMergedTxn("a/b", joined), User: user}
	return new(wire.Codec).Append(nil, &body)
}

func requireSkipped(t *testing.T, reply wire.CommitReply, expected ...int64) {
	t.Helper()
	if result, isValid := wire.UnpackMergedResult(reply.Results); !isValid || !slices.Equal(result.SkippedIndexes, expected) {
		t.Fatalf("the merged commit got %+v, expected the skipped parts %v", reply, expected)
	}
}

func TestPartAppliesOnceInEitherOrderWithItsRetry(t *testing.T) {
	for _, isRestored := range []bool{false, true} {
		d := newDriverAtLevel(LevelCapacity)
		early, late := d.buildPart(buildAdd("a/sum", 1)), d.buildPart(buildAdd("a/sum", 10))
		restore := func() {
			if isRestored {
				d.Machine = restoreState(t, d.State())
			}
		}
		requireEqual(t, "result of the early retry", d.commitBody(early).Result, kv.CodeOK)
		restore()
		merged := d.commitParts(0, early, late)
		requireSkipped(t, merged, 0)
		requireSkipped(t, d.commitParts(0, d.buildPart(buildAdd("a/sum", 100))))
		restore()
		retry := d.commitBody(late)
		requireEqual(t, "result of the late retry", retry.Result, kv.CodeOK)
		requireEqual(t, "version of the late retry", retry.Version, merged.Version)
		requireEqual(t, "sum", d.readValue("a/sum"), "111")
	}
}

func TestMergedCommitAddsTwoRecords(t *testing.T) {
	d := newDriverAtLevel(LevelCapacity)
	var parts [][]byte
	for range 500 {
		parts = append(parts, d.buildPart(buildAdd("a/sum", 1)))
	}
	requireSkipped(t, d.commitParts(0, parts...))
	requireEqual(t, "record count", d.commits.GetUsage().RecordCount, 2)
	requireEqual(t, "sum", d.readValue("a/sum"), "500")
}

func TestRetriesFindTheirManifestsAcrossSegmentsAndEvictions(t *testing.T) {
	d := newDriver(Limits{CommitRecordCount: 64})
	d.applyBatch(0, AppendLevel(nil, LevelCapacity))
	var parts [][]byte
	var versions []uint64
	for index := range 3000 {
		first, second := d.buildPart(buildAdd("a/sum", 1)), d.buildPart(buildAdd("a/sum", 1))
		version := d.commitParts(0, first, second).Version
		parts, versions = append(parts, first, second), append(versions, version, version)
		for range index % 7 * (index % 3) {
			d.commitOperations(buildPut("other", ""))
		}
		if index%100 == 0 {
			totalBytes := d.commits.GetUsage().RecordBytes
			d.Machine = restoreState(t, d.State())
			requireEqual(t, "restored size", d.commits.GetUsage().RecordBytes, totalBytes)
		}
		for retried := max(len(parts)-6, 0); retried < len(parts); retried++ {
			requireEqual(t, "version of a retry", d.commitBody(parts[retried]).Version, versions[retried])
		}
	}
	requireEqual(t, "sum", d.readValue("a/sum"), "6000")
	requireEqual(t, "whether evicted parts left the index", d.commits.GetUsage().PartCount <= 64, true)
}

// BenchmarkOldestPartRetry repeats the first of a million parts of one broker and barrier.
func BenchmarkOldestPartRetry(b *testing.B) {
	d := newDriverAtLevel(LevelCapacity)
	oldest := d.buildPart(buildPut("a/0", ""))
	d.commitParts(0, oldest)
	parts := make([][]byte, 100)
	for range 10_000 {
		for index := range parts {
			parts[index] = d.buildPart(buildPut("a/0", ""))
		}
		d.commitParts(0, parts...)
	}
	for b.Loop() {
		d.commitBody(oldest)
	}
}

func TestEvictedManifestMakesRetryUnknown(t *testing.T) {
	d := newDriver(Limits{CommitRecordCount: 16})
	d.applyBatch(0, AppendLevel(nil, LevelCapacity))
	part := d.buildPart(buildAdd("a/sum", 1))
	requireSkipped(t, d.commitParts(0, part))
	for range 32 {
		d.commitOperations(buildPut("other", ""))
	}
	requireEqual(t, "result of the retry", d.commitBody(part).Result, kv.CodeOutcomeUnknown)
	requireSkipped(t, d.commitParts(0, part), 0)
	requireEqual(t, "sum", d.readValue("a/sum"), "1")
}

func TestEachPartHasItsOwnGrantsAndQuota(t *testing.T) {
	d := newDriverAtLevel(LevelCapacity)
	d.changePolicy(buildGrant(7), buildQuota("a/", 500))
	large := string(make([]byte, 1000))
	parts := [][]byte{d.buildPart(buildPut("b/0", "")), d.buildPart(buildPut("a/1", "x")), d.buildPart(buildPut("a/2", large)), {0xff}}
	requireEqual(t, "result without a grant of the barrier", d.commitParts(8, parts...).Result, kv.CodePermissionDenied)
	requireSkipped(t, d.commitParts(7, parts...), 0, 2, 3)
	requireEqual(t, "keys", slices.Equal(listKeys(d.State().Tree), []string{"a/1"}), true)
}

func TestLevel6RefusesMergedCommit(t *testing.T) {
	d := newDriverAtLevel(LevelProvenance)
	part := d.buildPart(buildAdd("a/sum", 1))
	requireEqual(t, "message", d.commitParts(0, part).Message, "unknown operation kind 31")
	requireEqual(t, "result of the part alone", d.commitBody(part).Result, kv.CodeOK)
}

func TestResumeSinceFindsOnlyLaterRounds(t *testing.T) {
	d := newArrivalSetDriver(Limits{OutcomeCount: 4})
	d.completeOtherBarriers(8)
	call := wire.Resumption{Kind: wire.ResumeSince, Round: d.version, Ticket: 5}
	d.requireResumption(t, call, d.readRound("b"), 0)
	d.completeRound(5)
	d.requireResumption(t, call, d.barriers.GetSequence()-1, wire.BarrierReleased)
	d.completeOtherBarriers(8)
	d.requireResumption(t, call, 0, wire.BarrierForgotten)
}

func TestMergedResultBoundsVersionOfLastRound(t *testing.T) {
	d := newDriver(Limits{OutcomeCount: 4})
	d.applyBatch(0, AppendLevel(nil, LevelCapacity))
	readLastEndVersion := func() uint64 {
		result, _ := wire.UnpackMergedResult(d.commitParts(0, d.buildPart(buildPut("a/0", ""))).Results)
		return result.LastEndVersion
	}
	d.completeOtherBarriers(2)
	requireEqual(t, "version before the first round", readLastEndVersion(), 0)
	d.sendArrivalSet("a/b", 1, wire.ArrivalSet{ID: 1, TTL: wire.MaxArrivalSetTTL, Callers: wire.AppendCallers(nil, 0, 5)})
	releaseVersion := d.version
	d.completeOtherBarriers(2)
	requireEqual(t, "version of a recorded round", readLastEndVersion(), releaseVersion)
	d.completeOtherBarriers(8)
	requireEqual(t, "version of the oldest record, after an eviction", readLastEndVersion(), d.version-4)
}

// requireResumption checks the Round and the Outcome with which the barrier "b" answers call.
func (d *driver) requireResumption(t *testing.T, call wire.Resumption, expectedRound uint64, expectedKind wire.BarrierOutcome) {
	t.Helper()
	round, kind := d.ResumeBarrier("b", call)
	requireEqual(t, fmt.Sprintf("round and outcome of %+v", call), []any{round, kind}, []any{expectedRound, expectedKind})
}

// completeRound passes the barrier "b" of size 1 with ticket.
func (d *driver) completeRound(ticket uint64) {
	d.sendArrivalSet("b", 1, wire.ArrivalSet{ID: 1, TTL: wire.MaxArrivalSetTTL, Callers: wire.AppendCallers(nil, 0, ticket)})
}

// A user can repeat one part a million times, so a lookup that continued past its manifests would stall the store.
func TestRetryOfAnotherUsersPartEndsAtFirstManifest(t *testing.T) {
	d := newDriverAtLevel(LevelCapacity)
	d.changePolicy(buildGrant(7), buildGrant(8))
	part := d.buildPart(buildAdd("a/sum", 1))
	requireSkipped(t, d.commitParts(7, part))
	requireEqual(t, "result for another user", d.commitBody(binary.AppendUvarint(slices.Clone(part), 8)).Result, kv.CodeOutcomeUnknown)
	requireEqual(t, "result for the same user", d.commitBody(binary.AppendUvarint(slices.Clone(part), 7)).Result, kv.CodeOK)
	requireEqual(t, "sum", d.readValue("a/sum"), "1")
}

func TestPartsWithRangeWorkAreNotMerged(t *testing.T) {
	d := newDriverAtLevel(LevelCapacity)
	move, deletion := d.buildPart(buildMove("a/x/", "a/y/", 1)), d.buildPart(kv.Operation{Kind: kv.OperationDeleteRange, Key: "a/0", Value: []byte("a/1")})
	requireSkipped(t, d.commitParts(0, d.buildPart(buildPut("a/x/0", "")), move, deletion), 1, 2)
	requireEqual(t, "result of the move alone", d.commitBody(move).Result, kv.CodeOK)
	requireEqual(t, "keys", listKeys(d.State().Tree), []string{"a/y/0"})
}

func TestReusedPartIDIsSkippedWhateverTheLastRestart(t *testing.T) {
	for _, level := range []FeatureLevel{LevelCapacity, NewestLevel} {
		d := newDriverAtLevel(level)
		d.commitBody(d.buildPart(buildPut("a/first", "")))
		d.sequence--
		reused := d.buildPart(buildPut("a/second", ""))
		d.commitOperations(buildPut("other", ""))
		restarted := &driver{Machine: restoreState(t, d.State()), sequence: d.sequence}
		requireSkipped(t, d.commitParts(0, reused), 0)
		requireSkipped(t, restarted.commitParts(0, reused), 0)
	}
}

func TestReplayedPartHasNoEffect(t *testing.T) {
	d := newDriverAtLevel(NewestLevel)
	d.commitOperations(buildPut("a/text", "x"))
	applied, refused := d.buildPart(buildAdd("a/sum", 1)), d.buildPart(buildAdd("a/text", 1))
	requireSkipped(t, d.commitParts(0, applied, refused, applied), 1, 2)
	d.commitOperations(buildPut("a/text", "0"))
	d.Machine = restoreState(t, d.State())
	requireSkipped(t, d.commitParts(0, applied, refused), 0, 1)
	requireEqual(t, "result of the refused part's retry", d.commitBody(refused).Result, kv.CodeInvalidArgument)
	requireEqual(t, "values", []string{d.readValue("a/sum"), d.readValue("a/text")}, []string{"1", "0"})
}

// BenchmarkMergedCommit applies the parts of a large job's start, beside full tables of records and parts. An operation is one part.
func BenchmarkMergedCommit(b *testing.B) {
	d, parts := newDriverAtLevel(NewestLevel), make([][]byte, 128)
	buildEntry := func() []byte {
		for index := range parts {
			parts[index] = d.buildPart(buildPut(fmt.Sprint("a/", d.sequence%(1<<20)), "address"))
		}
		return EncodeEntry(0, AppendCommit(nil, 1, d.buildMergedCommit(0, parts...)))
	}
	for range 1 << 13 {
		var batch []byte
		for range parts {
			batch = AppendCommit(batch, 1, d.buildBody(buildPut("other", "")))
		}
		d.Apply(d.index+1, buildEntry())
		d.applyBatch(0, batch)
	}
	b.ResetTimer()
	for count := 0; count < b.N; count += len(parts) {
		b.StopTimer()
		d.Publish()
		entry := buildEntry()
		b.StartTimer()
		d.Apply(d.index+1, entry)
	}
}
