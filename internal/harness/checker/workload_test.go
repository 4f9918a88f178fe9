package checker

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/statemachine"
)

const (
	sessionCount = 12
	// maxLag is how many versions an eventual read may be behind.
	maxLag = 32
)

// storeBug is a deliberate fault of a simulation's store.
type storeBug int

const (
	bugNone storeBug = iota
	bugIgnoresFreshness
	bugAppliesRetry
	bugRefusesAppliedCommit
	bugDropsCommit
)

type simulatedSession struct {
	operation *Operation
	// response is set once the store has executed operation.
	response *Response
	// round is the unresolved barrier round, if hasRound.
	round    uint64
	hasRound bool
}

// simulation runs the workload on the real state machine, with interleaved
// sessions, lost requests and lost replies.
type simulation struct {
	random   *rand.Rand
	bug      storeBug
	now      time.Duration
	isHealed bool
	recorder *Recorder
	workload *Workload
	sessions [sessionCount]simulatedSession

	machine   *statemachine.Machine
	appliedAt time.Duration
	trees     [maxLag]tree.Tree // by version modulo maxLag
}

func runSimulation(seed uint64, operationCount int, bug storeBug) History {
	s := &simulation{
		random: rand.New(rand.NewPCG(seed, 1)), bug: bug, machine: statemachine.New(testStore, seed, statemachine.Limits{}),
		workload: NewWorkload(WorkloadConfig{Seed: seed, Prefix: "run/", SessionCount: sessionCount}),
	}
	s.recorder = NewRecorder(0, func() time.Duration { return s.now })
	s.trees[0] = s.machine.State().Tree
	s.applyBatch(statemachine.AppendLevel(nil, statemachine.NewestLevel))
	for startedCount, runningCount := 0, 0; startedCount < operationCount || runningCount > 0; s.now += 10 * time.Millisecond {
		id := SessionID(s.random.IntN(sessionCount))
		switch session := &s.sessions[id]; {
		case session.response != nil:
			s.recorder.Finish(session.operation, *session.response)
			s.workload.Learn(session.operation)
			session.operation, session.response = nil, nil
			runningCount--
		case session.operation != nil:
			session.response = s.executeRequest(session)
		case startedCount < operationCount:
			session.operation = s.recorder.Begin(id, s.workload.Next(id), testTimeout)
			runningCount++
			startedCount++
			if startedCount == operationCount*3/4 {
				s.isHealed = true
				s.recorder.MarkHealed(0)
			}
		}
	}
	final := s.recorder.Begin(sessionCount, s.workload.BuildFinalListing(), testTimeout)
	s.recorder.Finish(final, s.readSnapshot(&final.Request, s.machine.State().Version))
	return s.recorder.History()
}

func (s *simulation) drawFault() bool { return !s.isHealed && s.random.IntN(20) == 0 }

// executeRequest returns nil while a barrier waits.
func (s *simulation) executeRequest(session *simulatedSession) *Response {
	request, version := &session.operation.Request, s.machine.State().Version
	switch {
	case request.Kind == KindObserve:
		return new(Response)
	case request.Kind == KindBarrier:
		return s.executeBarrier(session)
	case s.drawFault():
		return new(NewErrorResponse(kv.ErrUnavailable))
	case request.Kind == KindCommit:
		return new(s.executeCommit(request.Txn))
	case request.Freshness.Mode == ModeExact && version-request.Freshness.Token.Version >= maxLag:
		return new(NewErrorResponse(kv.ErrSnapshotExpired))
	case request.Freshness.Mode == ModeExact:
		version = request.Freshness.Token.Version
	case request.Kind != KindWaitKey && (request.Freshness.Mode == ModeEventual || s.bug == bugIgnoresFreshness):
		version -= min(version, s.random.Uint64N(maxLag))
	}
	return new(s.readSnapshot(request, version))
}

func (s *simulation) applyBatch(batch []byte) *statemachine.Update {
	s.machine.Apply(s.machine.State().Index+1, statemachine.EncodeEntry(s.now-s.appliedAt, batch))
	update := s.machine.Publish()
	s.appliedAt, s.trees[update.Version%maxLag] = s.now, update.Tree
	return update
}

func (s *simulation) applyTxn(txn kv.Txn) wire.CommitReply {
	var codec wire.Codec
	index := s.machine.State().Index
	body := codec.Append(nil, &wire.CommitBody{ID: wire.CommitID{Sequence: index}, RecentIndex: index, Txn: txn})
	return s.applyBatch(statemachine.AppendCommit(nil, 1, body)).Commits[0].Reply
}

func (s *simulation) executeCommit(txn kv.Txn) Response {
	if s.drawFault() {
		if s.bug == bugDropsCommit {
			return Response{Token: buildToken(s.machine.State().Version + 1)}
		}
		return NewErrorResponse(kv.ErrOutcomeUnknown)
	}
	reply := s.applyTxn(txn)
	if s.drawFault() {
		switch s.bug {
		case bugAppliesRetry:
			reply = s.applyTxn(txn)
		case bugRefusesAppliedCommit:
			return NewErrorResponse(kv.ErrUnavailable)
		default:
			return NewErrorResponse(kv.ErrOutcomeUnknown)
		}
	}
	results, _ := reply.Results.Unpack(txn.Operations, reply.Version)
	response := NewCommitResponse(buildToken(reply.Version), results)
	response.Code, response.FailedCondition = reply.Result, int(reply.FailedCondition)
	if reply.Result != kv.CodeOK {
		response.Error = reply.Result.String()
	}
	return response
}

// executeBarrier repeats the arrival each time that it is called, as a client does after a reconnect.
func (s *simulation) executeBarrier(session *simulatedSession) *Response {
	barrier := session.operation.Barrier
	if s.now >= session.operation.Deadline || s.drawFault() {
		return new(NewErrorResponse(kv.ErrBarrierAborted))
	}
	if !session.hasRound {
		session.round, _ = s.machine.DescribeBarrier(barrier.Name, false)
		session.hasRound = true
	}
	events := s.applyBatch(statemachine.AppendArrival(nil, 1, &wire.Arrive{
		Timeout: session.operation.Deadline - s.now, Name: barrier.Name, Round: session.round,
		Size: uint32(barrier.Size), Ranks: []uint32{uint32(barrier.Rank)},
	})).Barriers
	event := events[len(events)-1]
	if event.IsPending {
		return nil
	}
	// A rank that moves to a new session loses its round, so some completions release nobody.
	session.hasRound = false
	if event.Reply.Outcome != wire.BarrierReleased || s.drawFault() {
		return new(NewErrorResponse(kv.ErrBarrierAborted))
	}
	return &Response{Token: buildToken(event.Reply.Version)}
}

func (s *simulation) readSnapshot(request *Request, version uint64) Response {
	snapshot := s.trees[version%maxLag]
	readEntry := func(key string) kv.Entry {
		value, item := snapshot.Value([]byte(key))
		if request.KeysOnly {
			value = nil
		}
		return kv.Entry{Key: key, Value: value, Found: item.Exists(), ModifiedVersion: item.Version, Snapshot: buildToken(version)}
	}
	var entries []kv.Entry
	for _, key := range request.Keys {
		entries = append(entries, readEntry(key))
	}
	for key := range snapshot.All([]byte(request.Prefix)) {
		suffix, hasPrefix := strings.CutPrefix(string(key), request.Prefix)
		if request.Kind != KindList || !hasPrefix {
			break
		}
		if string(key) < request.Range.Start || request.Range.End != "" && string(key) >= request.Range.End {
			continue
		}
		component, _, isNested := strings.Cut(suffix, "/")
		if name := request.Prefix + component + "/"; !request.OneLevel || !isNested {
			entries = append(entries, readEntry(string(key)))
		} else if len(entries) == 0 || entries[len(entries)-1].Key != name {
			entries = append(entries, kv.Entry{Key: name, Found: true, IsPrefix: true, Snapshot: buildToken(version)})
		}
	}
	if request.Range.IsReverse {
		slices.Reverse(entries)
	}
	if limit := request.Range.Limit; limit > 0 && limit < len(entries) {
		entries = entries[:limit]
	}
	if request.Range.IsCount {
		return Response{Token: buildToken(version), KeyCount: len(entries)}
	}
	return NewReadResponse(entries)
}

func TestCorrectStoreHasNoViolation(t *testing.T) {
	for seed := range uint64(10) {
		report := Check(runSimulation(seed, 3000, bugNone), testTimeout)
		if err := report.Err(); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		for _, kind := range []Kind{KindCommit, KindRead, KindWaitKey, KindList, KindBarrier, KindObserve} {
			if report.SuccessCounts[kind] == 0 {
				t.Errorf("seed %d: no %s succeeded", seed, kind)
			}
		}
		if report.UnknownAppliedCount == 0 || report.UnknownAppliedCount == report.UnknownCount {
			t.Errorf("seed %d: %d of %d unknown outcomes applied, expected some", seed, report.UnknownAppliedCount, report.UnknownCount)
		}
	}
}

func TestWorkloadExposesStoreBugs(t *testing.T) {
	for bug, expected := range map[storeBug][]Rule{
		bugIgnoresFreshness:     {RuleSession, RuleToken, RuleLatest, RuleMaxStaleness},
		bugAppliesRetry:         {RuleAppliedTwice, RuleVersionGap, RuleSum},
		bugRefusesAppliedCommit: {RuleRefusedWrite},
		bugDropsCommit:          {RuleLostWrite, RuleVersionReused},
	} {
		report := Check(runSimulation(1, 3000, bug), testTimeout)
		for _, rule := range expected {
			if report.ViolationCounts[rule] == 0 {
				t.Errorf("bug %d does not violate rule %s: %v", bug, rule, report.ViolationCounts)
			}
		}
	}
}

func TestHistoryIsDeterministic(t *testing.T) {
	if !reflect.DeepEqual(runSimulation(1, 500, bugNone), runSimulation(1, 500, bugNone)) {
		t.Fatal("two runs of seed 1 have different histories")
	}
}

func TestHistoriesMergeThroughJSON(t *testing.T) {
	whole := runSimulation(1, 1000, bugNone)
	parts := []History{{HealedAt: whole.HealedAt}, {}}
	for _, operation := range whole.Operations {
		operation.Clock = ClockID(operation.Session % 2)
		parts[operation.Clock].Operations = append(parts[operation.Clock].Operations, operation)
	}
	var merged History
	for _, part := range parts {
		encoded, err := json.Marshal(part)
		if err != nil {
			t.Fatal(err)
		}
		var decoded History
		if err := json.Unmarshal(encoded, &decoded); err != nil {
			t.Fatal(err)
		}
		merged.Merge(decoded)
	}
	if actual, expected := Check(merged, testTimeout), Check(whole, testTimeout); actual.Err() != nil || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("the merged history's report is %+v, expected %+v", actual, expected)
	}
}

func BenchmarkCheck(b *testing.B) {
	for _, operationCount := range []int{100_000, 1_000_000} {
		b.Run(fmt.Sprint(operationCount), func(b *testing.B) {
			history := runSimulation(1, operationCount, bugNone)
			for b.Loop() {
				if err := Check(history, testTimeout).Err(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
