package statemachine

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/replicated"
)

const heavyUser, lightUser = 1, 2

func startTwoUsers(limits Limits) *driver {
	d := newDriver(limits)
	d.applyBatch(0, AppendLevel(nil, LevelIntegrity))
	d.changePolicy(buildChange(kv.ChangeGrantWrite, heavyUser, "heavy/"), buildChange(kv.ChangeGrantWrite, lightUser, "light/"))
	return d
}

func (d *driver) buildBodyOfUser(user uint32, operations ...kv.Operation) []byte {
	d.sequence++
	return new(wire.Codec).Append(nil, &wire.CommitBody{ID: wire.CommitID{Sequence: d.sequence}, RecentIndex: d.index, Txn: kv.Txn{Operations: operations}, User: user})
}

func TestLargeResultsOfOneUserEvictNoRecordOfAnother(t *testing.T) {
	const limitBytes = 256 << 10
	d := startTwoUsers(Limits{CommitRecordBytes: limitBytes})
	buildCopy := func(user uint32, prefix string) []byte {
		return d.buildBodyOfUser(user, kv.Operation{Kind: kv.OperationCopyOverwriting, Key: prefix + "from/", Value: []byte(prefix + "to/"), Delta: 1},
			buildAdd(prefix+"counter", 1))
	}
	name := strings.Repeat("k", 1000)
	d.commitOperations(buildPut("heavy/from/"+name, ""), buildPut("light/from/"+name, ""))
	bodies := [][]byte{d.buildBody(buildPut("root", "")), d.buildBodyOfUser(lightUser, buildPut("light/key", "")), buildCopy(lightUser, "light/")}
	var replies []wire.CommitReply
	for _, body := range bodies {
		replies = append(replies, d.commitBody(body))
	}
	var heavyBodies [][]byte
	for index := range 1000 {
		heavyBodies = append(heavyBodies, buildCopy(heavyUser, "heavy/"))
		batch, restored := AppendCommit(nil, 1, heavyBodies[index]), d.Machine
		if index%200 == 0 {
			restored = restoreState(t, d.State())
			restored.Apply(d.index+1, EncodeEntry(time.Millisecond, batch))
		}
		if update := d.applyBatch(time.Millisecond, batch); restored != d.Machine {
			requireEqual(t, "digest of the restored machine", restored.Publish().Digest, update.Digest)
		}
	}
	d.Machine = restoreState(t, d.State())
	for index, body := range bodies {
		retried := d.commitBody(body)
		retried.LogIndex = replies[index].LogIndex
		requireEqual(t, fmt.Sprint("reply to retry ", index), fmt.Sprint(retried), fmt.Sprint(replies[index]))
	}
	requireEqual(t, "result of the heavy user's oldest retry", d.commitBody(heavyBodies[0]).Result, kv.CodeOutcomeUnknown)
	requireEqual(t, "result of its newest retry", d.commitBody(heavyBodies[len(heavyBodies)-1]).Result, kv.CodeOK)
	requireEqual(t, "its counter", d.readValue("heavy/counter"), "1000")
	if usedBytes := d.commits.GetUsage().RecordBytes; usedBytes > limitBytes {
		t.Errorf("the records take %d bytes, expected at most %d", usedBytes, limitBytes)
	}
	// Archived replies leave with their records.
	for range 20_000 {
		d.commitOperations(buildPut("root", ""))
	}
	for _, record := range exportRecords(t, d.State()) {
		requireEqual(t, "whether a reply is still archived", record[0] == replicated.RecordArchivedReply, false)
	}
}

// This is a known issue: see journal/bugs/one-user-shortens-deduplication-window.md.
func TestSmallCommitsOfOneUserEvictTheRecordsOfAnother(t *testing.T) {
	const limitCount = 64
	d := startTwoUsers(Limits{CommitRecordCount: limitCount})
	appliedBody, lostBody := d.buildBodyOfUser(lightUser, buildAdd("light/counter", 1)), d.buildBodyOfUser(lightUser, buildAdd("light/counter", 1))
	requireEqual(t, "result of the first attempt", d.commitBody(appliedBody).Result, kv.CodeOK)
	for range 2 * limitCount {
		requireEqual(t, "result of the heavy user's put", d.commitAs(heavyUser, buildPut("heavy/key", "")).Result, kv.CodeOK)
	}
	for _, body := range [][]byte{appliedBody, lostBody} {
		if result := d.commitBody(body).Result; result != kv.CodeOutcomeUnknown {
			t.Fatalf("the light user's retry has the result %v: remove the known issue", result)
		}
	}
	requireEqual(t, "its counter", d.readValue("light/counter"), "1")
}

func (d *driver) sendArrivalAtRound(name string, round uint64, size, rank uint32, ticket uint64) wire.ArriveReply {
	sent := wire.ArrivalSet{ID: ticket, Epoch: 1, TTL: wire.MaxArrivalSetTTL, Callers: wire.AppendCallers(nil, rank, ticket)}
	slices.Sort(sent.Callers)
	events := d.applyBatch(0, AppendArrivalSets(nil, 1, &wire.ArrivalSets{Name: name, Round: round, Size: size, ArrivalSets: []wire.ArrivalSet{sent}})).Barriers
	return events[len(events)-1].Reply
}

func TestBarriersOfOneUserEvictNoLastOutcomeOfAnother(t *testing.T) {
	const ticket = 1<<50 + 7
	d := startTwoUsers(Limits{OutcomeCount: 16, OutcomeBytes: 64 << 10})
	round, version := d.readRound("light/b"), d.version
	d.sendArrivalAtRound("light/b", round, 2, 0, ticket)
	release := d.sendArrivalAtRound("light/b", round, 2, 1, 9)
	for index := range 500 {
		d.sendArrivalSet(fmt.Sprintf("heavy/%0500d", index), 1, buildArrivalSet(1, 1, 0))
	}
	d.Machine = restoreState(t, d.State())
	requireEqual(t, "reply to the repeated arrival", fmt.Sprint(d.sendArrivalAtRound("light/b", round, 2, 0, ticket)), fmt.Sprint(release))
	for kind, position := range map[wire.ResumptionKind]uint64{wire.ResumeRound: round, wire.ResumeSince: version, wire.ResumeRecent: 0} {
		resumedRound, outcome := d.ResumeBarrier("light/b", wire.Resumption{Kind: kind, Round: position, Ticket: ticket})
		requireEqual(t, fmt.Sprint("round and outcome of resumption kind ", kind), []any{resumedRound, outcome}, []any{round, wire.BarrierReleased})
	}
	requireEqual(t, "outcome of the heavy user's oldest", d.sendArrivalAtRound(fmt.Sprintf("heavy/%0500d", 0), 1, 1, 0, 1).Outcome, wire.BarrierForgotten)
}

// The reference evicts nothing. Both machines get the arrivals that open a round, and answer the earlier ones again.
func TestArchivedOutcomesMatchThoseThatWereNotEvicted(t *testing.T) {
	type call struct {
		name          string
		round, ticket uint64
	}
	d, reference := startTwoUsers(Limits{OutcomeCount: 3, OutcomeBytes: 4 << 10}), startTwoUsers(Limits{})
	random := rand.New(rand.NewPCG(1, 1))
	var calls []call
	for range 2000 {
		name := fmt.Sprint([]string{"heavy/", "light/"}[random.IntN(2)], random.IntN(5))
		next := call{name, d.readRound(name), random.Uint64() | 1}
		calls = append(calls, next)
		for _, sent := range []call{next, calls[max(len(calls)-1-random.IntN(20), 0)]} {
			resumption := wire.Resumption{Kind: wire.ResumeRound, Round: sent.round, Ticket: sent.ticket}
			round, outcome := d.ResumeBarrier(sent.name, resumption)
			if expectedRound, expected := reference.ResumeBarrier(sent.name, resumption); outcome != wire.BarrierForgotten {
				requireEqual(t, "resumed outcome", outcome, expected)
				requireEqual(t, "whether the resumed round differs", outcome != 0 && round != expectedRound, false)
			}
			reply, expected := d.sendArrivalAtRound(sent.name, sent.round, 1, 0, sent.ticket), reference.sendArrivalAtRound(sent.name, sent.round, 1, 0, sent.ticket)
			if reply.Outcome != wire.BarrierForgotten {
				requireEqual(t, "reply", fmt.Sprint(reply), fmt.Sprint(expected))
			}
		}
	}
}
