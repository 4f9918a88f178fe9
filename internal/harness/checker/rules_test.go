package checker

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
)

const (
	testStore   kv.StoreID = 0xabc
	testTimeout            = 10 * time.Second
)

func buildToken(version uint64) kv.Token { return kv.Token{Store: testStore, Version: version} }

func buildPut(key, value string) kv.Operation {
	return kv.Operation{Kind: kv.OperationPut, Key: key, Value: []byte(value)}
}

func buildEntry(key, value string, version uint64) kv.Entry {
	return kv.Entry{Key: key, Value: []byte(value), Found: version != 0, ModifiedVersion: version}
}

func buildMarker(key string, version uint64) kv.Entry { return buildEntry(key, markerValue, version) }

func buildReadResponse(version uint64, entries ...kv.Entry) Response {
	for index := range entries {
		entries[index].Snapshot = buildToken(version)
	}
	return Response{Token: buildToken(version), Entries: entries}
}

func buildBarrierRequest(rank int) Request {
	return Request{Kind: KindBarrier, Barrier: Barrier{Name: "b", Rank: rank, Size: 2}}
}

// script writes a history call by call. Its calls run one after another, unless a test changes their times.
type script struct {
	*Recorder
	now time.Duration
}

func (s *script) recordCall(session SessionID, request Request, response Response) *Operation {
	operation := s.Begin(session, request, testTimeout)
	s.Finish(operation, response)
	return operation
}

func (s *script) recordCommit(session SessionID, marker string, version uint64, operations ...kv.Operation) *Operation {
	txn := kv.Txn{Operations: append([]kv.Operation{buildPut(marker, markerValue)}, operations...)}
	return s.recordCall(session, Request{Kind: KindCommit, Txn: txn}, Response{Token: buildToken(version)})
}

func (s *script) recordFailedCommit(marker string, err error) *Operation {
	operation := s.recordCommit(0, marker, 0)
	operation.Response = NewErrorResponse(err)
	return operation
}

func (s *script) recordFailedCondition(version uint64, conditions ...kv.Condition) {
	operation := s.recordFailedCommit("conditional", kv.ErrConditionFailed)
	operation.Txn.Conditions, operation.Token = conditions, buildToken(version)
}

func (s *script) recordRead(session SessionID, freshness Freshness, version uint64, entries ...kv.Entry) *Operation {
	request := Request{Kind: KindRead, Freshness: freshness}
	for _, entry := range entries {
		request.Keys = append(request.Keys, entry.Key)
	}
	return s.recordCall(session, request, buildReadResponse(version, entries...))
}

// recordRound records two concurrent ranks that are released at version.
func (s *script) recordRound(version uint64) {
	first, second := s.Begin(0, buildBarrierRequest(0), testTimeout), s.Begin(1, buildBarrierRequest(1), testTimeout)
	s.Finish(first, Response{Token: buildToken(version)})
	s.Finish(second, Response{Token: buildToken(version)})
}

func (s *script) recordRelease(rank int, version uint64) {
	s.recordCall(SessionID(rank), buildBarrierRequest(rank), Response{Token: buildToken(version)})
}

func (s *script) recordAbort(rank int) *Operation {
	return s.recordCall(SessionID(rank), buildBarrierRequest(rank), NewErrorResponse(kv.ErrBarrierAborted))
}

func (s *script) recordFinal(version uint64, entries ...kv.Entry) {
	s.recordCall(99, Request{Kind: KindList, IsFinal: true, Freshness: eventual}, buildReadResponse(version, entries...))
}

var (
	eventual = Freshness{Mode: ModeEventual}
	latest   = Freshness{Mode: ModeLatest}
)

type ruleCase struct {
	name string
	// expected holds every rule that the history violates.
	expected []Rule
	write    func(s *script)
}

func runRuleCases(t *testing.T, prepare, finish func(s *script), cases []ruleCase) {
	t.Helper()
	for _, test := range cases {
		t.Run(test.name, func(t *testing.T) {
			s := new(script)
			s.Recorder = NewRecorder(0, func() time.Duration { return s.now })
			prepare(s)
			test.write(s)
			finish(s)
			report := Check(s.History(), time.Second)
			if actual := slices.Sorted(maps.Keys(report.ViolationCounts)); !slices.Equal(actual, test.expected) {
				t.Fatalf("violated rules are %v, expected %v: %v", actual, test.expected, report.Err())
			}
			for _, rule := range test.expected {
				if !strings.Contains(report.Err().Error(), "\n  "+string(rule)+": ") {
					t.Errorf("the error does not explain rule %s: %v", rule, report.Err())
				}
			}
		})
	}
}

func writeNothing(*script) {}

var commitCases = []ruleCase{
	{"unknown outcomes applied and not", nil, func(s *script) {
		s.recordFailedCommit("a", kv.ErrOutcomeUnknown)
		s.recordFailedCommit("b", kv.ErrOutcomeUnknown)
		s.recordCommit(0, "c", 1)
		s.recordFinal(2, buildMarker("b", 2), buildMarker("c", 1))
	}},
	{"no final listing", []Rule{RuleInvalidHistory}, func(s *script) { s.recordCommit(0, "a", 1) }},
	{"repeated marker", []Rule{RuleInvalidHistory}, func(s *script) {
		s.recordCommit(0, "a", 1)
		s.recordCommit(0, "a", 2)
		s.recordFinal(2, buildMarker("a", 2))
	}},
	{"acknowledged write lost", []Rule{RuleLostWrite}, func(s *script) {
		s.recordCommit(0, "a", 1)
		s.recordFinal(0)
	}},
	{"write lost after a read saw it", []Rule{RuleLostWrite}, func(s *script) {
		s.recordFailedCommit("a", kv.ErrOutcomeUnknown)
		s.recordRead(0, eventual, 1, buildMarker("a", 1))
		s.recordFinal(0)
	}},
	{"add applied twice", []Rule{RuleAppliedTwice, RuleSnapshot, RuleVersionGap}, func(s *script) {
		s.recordFailedCommit("a", kv.ErrOutcomeUnknown).Txn.Operations[0] = kv.Operation{Kind: kv.OperationAdd, Key: "a", Delta: 1}
		s.recordFinal(2, buildEntry("a", "2", 2))
	}},
	{"put applied again after its reply", []Rule{RuleAppliedTwice, RuleSnapshot, RuleVersionGap}, func(s *script) {
		s.recordCommit(0, "a", 1)
		s.recordFinal(2, buildMarker("a", 2))
	}},
	{"refused write visible", []Rule{RuleRefusedWrite}, func(s *script) {
		s.recordFailedCommit("a", kv.ErrUnavailable)
		s.recordFinal(1, buildMarker("a", 1))
	}},
	{"version of two commits", []Rule{RuleVersionReused}, func(s *script) {
		s.recordCommit(0, "a", 1)
		s.recordCommit(0, "b", 1).Clock = 1
		s.recordFinal(1, buildMarker("a", 1), buildMarker("b", 1))
	}},
	{"gap between commits", []Rule{RuleVersionGap}, func(s *script) {
		s.recordCommit(0, "a", 2)
		s.recordFinal(2, buildMarker("a", 2))
	}},
	{"gap at the end", []Rule{RuleVersionGap}, func(s *script) { s.recordFinal(1) }},
	{"commit ordered before an earlier one", []Rule{RuleCommitOrder}, func(s *script) {
		s.recordCommit(0, "a", 2)
		s.recordCommit(1, "b", 1)
		s.recordFinal(2, buildMarker("a", 2), buildMarker("b", 1))
	}},
	{"commits of two clocks in any order", nil, func(s *script) {
		s.recordCommit(0, "a", 2)
		s.recordCommit(0, "b", 1).Clock = 1
		s.recordFinal(2, buildMarker("a", 2), buildMarker("b", 1))
	}},
	{"applied despite a false condition", []Rule{RuleCondition}, func(s *script) {
		s.recordCommit(0, "a", 1).Txn.Conditions = []kv.Condition{{Kind: kv.ConditionValueEquals, Key: "k"}}
		s.recordFinal(1, buildMarker("a", 1))
	}},
	{"skipped put reported as applied", []Rule{RuleCondition}, func(s *script) {
		s.recordCommit(0, "a", 1, kv.Operation{Kind: kv.OperationPutIfPresent, Key: "k"}).Applied = []bool{true}
		s.recordFinal(1, buildMarker("a", 1))
	}},
	{"skipped put took effect", []Rule{RuleSnapshot}, func(s *script) {
		s.recordCommit(0, "a", 1, kv.Operation{Kind: kv.OperationPutIfPresent, Key: "k"}).Applied = []bool{false}
		s.recordFinal(1, buildMarker("a", 1), buildEntry("k", "", 1))
	}},
	{"move reported the wrong key", []Rule{RuleMove}, func(s *script) {
		move := kv.Operation{Kind: kv.OperationMove, Key: "q/", Value: []byte("r/"), Delta: 1}
		s.recordCommit(0, "a", 1, buildPut("q/1", ""), buildPut("q/2", ""), move).Created = [][]string{{"r/2"}}
		s.recordFinal(1, buildMarker("a", 1), buildEntry("q/2", "", 1), buildEntry("r/1", "", 1))
	}},
	{"copy overwrote a key", []Rule{RuleMove}, func(s *script) {
		copyAll := kv.Operation{Kind: kv.OperationCopy, Key: "q/", Value: []byte("r/"), Delta: kv.AllKeys}
		s.recordCommit(0, "a", 1, buildPut("q/1", ""), buildPut("r/1", "old"), copyAll).Created = [][]string{{"r/1"}}
		s.recordFinal(1, buildMarker("a", 1), buildEntry("q/1", "", 1), buildEntry("r/1", "", 1))
	}},
	{"prefix condition missed a deleted key", []Rule{RuleCondition}, func(s *script) {
		s.recordCommit(0, "a", 1, buildPut("q/1", ""), kv.Operation{Kind: kv.OperationDelete, Key: "q/1"})
		s.recordCommit(0, "b", 2).Txn.Conditions = []kv.Condition{{Kind: kv.ConditionPrefixUnchangedSince, Key: "q/"}}
		s.recordFinal(2, buildMarker("a", 1), buildMarker("b", 2))
	}},
	{"prefix condition failed without a change", []Rule{RuleCondition}, func(s *script) {
		s.recordCommit(0, "a", 1, kv.Operation{Kind: kv.OperationDelete, Key: "r/1"})
		s.recordFailedCondition(1, kv.Condition{Kind: kv.ConditionPrefixUnchangedSince, Key: "q/"})
		s.recordFinal(1, buildMarker("a", 1))
	}},
	{"wrong sum", []Rule{RuleSum}, func(s *script) {
		s.recordCommit(0, "a", 1, kv.Operation{Kind: kv.OperationAdd, Key: "n", Delta: 5}).Sums = []int64{10}
		s.recordFinal(1, buildMarker("a", 1), buildEntry("n", "5", 1))
	}},
}

func TestCommitRules(t *testing.T) { runRuleCases(t, writeNothing, writeNothing, commitCases) }

// In readCases, session 0 has written "old" at version 1, and "new" at version 2, to two keys.
var readCases = []ruleCase{
	{"eventual read is stale", nil, func(s *script) { s.recordRead(0, eventual, 1, buildEntry("d/x", "old", 1)) }},
	{"wrong value", []Rule{RuleSnapshot}, func(s *script) { s.recordRead(0, latest, 2, buildEntry("d/x", "old", 2)) }},
	{"false absence", []Rule{RuleSnapshot}, func(s *script) { s.recordRead(0, latest, 2, buildEntry("d/x", "", 0)) }},
	{"values of two snapshots", []Rule{RuleSnapshot}, func(s *script) {
		s.recordRead(0, latest, 2, buildEntry("d/x", "new", 2), buildEntry("d/y/z", "old", 1))
	}},
	{"tokens of two snapshots", []Rule{RuleTornRead}, func(s *script) {
		s.recordRead(0, latest, 2, buildMarker("a", 1), buildMarker("b", 2)).Entries[0].Snapshot.Version = 1
	}},
	{"wait returns an absent key", []Rule{RuleSnapshot}, func(s *script) {
		s.recordRead(0, eventual, 1, buildEntry("b", "", 0)).Kind = KindWaitKey
	}},
	{"one-level listing of keys", nil, func(s *script) {
		s.recordCall(0, Request{Kind: KindList, Prefix: "d/", OneLevel: true, KeysOnly: true},
			buildReadResponse(2, buildEntry("d/x", "", 2), kv.Entry{Key: "d/y/", Found: true, IsPrefix: true}))
	}},
	{"listing omits a key", []Rule{RuleSnapshot}, func(s *script) {
		s.recordCall(0, Request{Kind: KindList, Prefix: "d/"}, buildReadResponse(2, buildEntry("d/x", "new", 2)))
	}},
	{"last key of a reverse listing", nil, func(s *script) {
		s.recordCall(0, Request{Kind: KindList, Prefix: "d/", Range: Range{IsReverse: true, Limit: 1}}, buildReadResponse(2, buildEntry("d/y/z", "new", 2)))
	}},
	{"reverse listing starts at the first key", []Rule{RuleSnapshot}, func(s *script) {
		s.recordCall(0, Request{Kind: KindList, Prefix: "d/", Range: Range{IsReverse: true, Limit: 1}}, buildReadResponse(2, buildEntry("d/x", "new", 2)))
	}},
	{"empty range", nil, func(s *script) {
		s.recordCall(0, Request{Kind: KindList, Prefix: "d/", Range: Range{End: "d/x"}}, Response{})
	}},
	{"count includes the end key", []Rule{RuleSnapshot}, func(s *script) {
		s.recordCall(0, Request{Kind: KindList, Prefix: "d/", Range: Range{End: "d/y/z", IsCount: true}}, Response{Token: buildToken(2), KeyCount: 2})
	}},
	{"empty eventual listing", nil, func(s *script) {
		s.recordCall(0, Request{Kind: KindList, Prefix: "d/", Freshness: eventual}, Response{})
	}},
	{"empty session listing", []Rule{RuleSnapshot}, func(s *script) { s.recordCall(0, Request{Kind: KindList, Prefix: "d/"}, Response{}) }},
	{"true condition failed", []Rule{RuleCondition}, func(s *script) {
		s.recordFailedCondition(2, kv.Condition{Kind: kv.ConditionVersionEquals, Key: "d/x", Version: 2})
	}},
	{"condition failed in the past", []Rule{RuleCommitOrder}, func(s *script) {
		s.recordFailedCondition(1, kv.Condition{Kind: kv.ConditionVersionEquals, Key: "d/x", Version: 2})
	}},
	{"session misses its write", []Rule{RuleSession}, func(s *script) { s.recordRead(0, Freshness{}, 1) }},
	{"session reads backward", []Rule{RuleSession}, func(s *script) {
		s.recordRead(1, eventual, 2)
		s.recordRead(1, Freshness{Mode: ModeAtLeast, Token: buildToken(1)}, 1)
	}},
	{"established session is stale", nil, func(s *script) {
		s.recordCall(1, Request{Kind: KindObserve, Freshness: Freshness{Token: buildToken(1)}}, Response{})
		s.recordRead(1, Freshness{}, 1)
	}},
	{"observed token ignored", []Rule{RuleToken}, func(s *script) {
		s.recordCall(1, Request{Kind: KindObserve, Freshness: Freshness{Token: buildToken(2)}}, Response{})
		s.recordRead(1, Freshness{}, 1)
	}},
	{"token of the read ignored", []Rule{RuleToken}, func(s *script) { s.recordRead(1, Freshness{Mode: ModeAtLeast, Token: buildToken(2)}, 1) }},
	{"exact read is newer", []Rule{RuleExactVersion}, func(s *script) { s.recordRead(1, Freshness{Mode: ModeExact, Token: buildToken(1)}, 2) }},
	{"latest is stale", []Rule{RuleLatest}, func(s *script) { s.recordRead(1, latest, 1) }},
	{"latest on another clock", nil, func(s *script) { s.recordRead(1, latest, 1).Clock = 1 }},
	{"new session is stale", []Rule{RuleLatest}, func(s *script) {
		s.recordRead(1, eventual, 1)
		s.recordRead(1, Freshness{}, 1)
	}},
	{"staleness within the bound", nil, func(s *script) { s.recordRead(1, Freshness{Mode: ModeMaxStaleness, Staleness: time.Second}, 1) }},
	{"staleness past the bound", []Rule{RuleMaxStaleness}, func(s *script) {
		s.now += 2 * time.Second
		s.recordRead(1, Freshness{Mode: ModeMaxStaleness, Staleness: time.Second}, 1)
	}},
	{"token of another store", []Rule{RuleOneStore}, func(s *script) { s.recordRead(0, latest, 2).Token.Store++ }},
	{"ordinary read expires", []Rule{RuleErrorClass}, func(s *script) {
		s.recordCall(0, Request{Kind: KindRead}, NewErrorResponse(kv.ErrSnapshotExpired))
	}},
	{"error without a class", []Rule{RuleErrorClass}, func(s *script) { s.recordFailedCommit("c", errors.New("EOF")) }},
	{"late error", []Rule{RuleDeadline}, func(s *script) { s.recordFailedCommit("c", kv.ErrUnavailable).End += 2 * testTimeout }},
	{"call never returns", []Rule{RuleDeadline}, func(s *script) {
		s.Begin(0, Request{Kind: KindRead}, testTimeout)
		s.now += 2 * testTimeout
	}},
	{"no commit after healing", []Rule{RuleProgress}, func(s *script) { s.MarkHealed(0) }},
}

func TestReadRules(t *testing.T) {
	prepare := func(s *script) {
		s.recordCommit(0, "a", 1, buildPut("d/x", "old"), buildPut("d/y/z", "old"))
		s.recordCommit(0, "b", 2, buildPut("d/x", "new"), buildPut("d/y/z", "new"))
	}
	finish := func(s *script) {
		s.recordFinal(2, buildMarker("a", 1), buildMarker("b", 2), buildEntry("d/x", "new", 2), buildEntry("d/y/z", "new", 2))
	}
	runRuleCases(t, prepare, finish, readCases)
}

func TestEmptyListingIsNotExplainedByLaterDeletion(t *testing.T) {
	writeHistory := func(s *script) (listing, deletion *Operation) {
		s.recordCommit(0, "a", 1, buildPut("d/x", "old"))
		listing = s.recordCall(0, Request{Kind: KindList, Prefix: "d/"}, Response{})
		deletion = s.recordCommit(1, "b", 2, kv.Operation{Kind: kv.OperationDeletePrefix, Key: "d/"})
		s.recordFinal(2, buildMarker("a", 1), buildMarker("b", 2))
		return listing, deletion
	}
	runRuleCases(t, writeNothing, writeNothing, []ruleCase{
		{"later deletion", []Rule{RuleSnapshot}, func(s *script) { writeHistory(s) }},
		{"concurrent deletion", nil, func(s *script) {
			listing, deletion := writeHistory(s)
			deletion.Start = listing.Start
		}},
	})
}

var barrierCases = []ruleCase{
	{"two rounds", nil, func(s *script) {
		s.recordRound(1)
		s.recordRound(2)
		s.recordFinal(2)
	}},
	{"rank learns of the completion in its next call", nil, func(s *script) {
		s.recordAbort(0)
		s.recordRelease(1, 1)
		s.recordCommit(0, "a", 2)
		s.recordRelease(0, 1)
		s.recordFinal(2, buildMarker("a", 2))
	}},
	{"unobserved completion fills a gap", nil, func(s *script) {
		s.recordAbort(0)
		s.recordAbort(1)
		s.recordFinal(1)
	}},
	{"one rank cannot fill a gap", []Rule{RuleVersionGap}, func(s *script) {
		s.recordAbort(0)
		s.recordAbort(0)
		s.recordFinal(1)
	}},
	{"rank never calls", []Rule{RuleBarrierEarly}, func(s *script) {
		s.recordRelease(0, 1)
		s.recordFinal(1)
	}},
	{"rank calls after the release", []Rule{RuleBarrierEarly}, func(s *script) {
		s.recordRelease(0, 1)
		s.recordRelease(1, 1)
		s.recordFinal(1)
	}},
	{"one call counts in two rounds", []Rule{RuleBarrierEarly}, func(s *script) {
		s.recordAbort(1)
		s.recordRelease(0, 1)
		s.recordRelease(0, 2)
		s.recordFinal(2)
	}},
	{"token misses an earlier write", []Rule{RuleBarrierEarly, RuleBarrierToken}, func(s *script) {
		s.recordCommit(0, "a", 2)
		s.recordRound(1)
		s.recordFinal(2, buildMarker("a", 2))
	}},
	{"completion shares a version with a commit", []Rule{RuleVersionReused}, func(s *script) {
		s.recordRound(1)
		s.recordCommit(0, "a", 1).Clock = 1
		s.recordFinal(1, buildMarker("a", 1))
	}},
}

func TestBarrierRules(t *testing.T) { runRuleCases(t, writeNothing, writeNothing, barrierCases) }

func TestBarrierWithdrawalRule(t *testing.T) {
	// buildScript releases rank 1 at releaseVersion, 1 or 2. A commit takes the other version, delay after rank 0 has failed.
	buildScript := func(recoveryTimeout, delay time.Duration, releaseVersion uint64) func(*script) {
		return func(s *script) {
			s.MarkHealed(recoveryTimeout)
			waiting := s.Begin(1, buildBarrierRequest(1), testTimeout)
			s.recordAbort(0)
			s.now += delay
			s.recordCommit(2, "a", 3-releaseVersion)
			s.Finish(waiting, Response{Token: buildToken(releaseVersion)})
			s.recordFinal(2, buildMarker("a", 3-releaseVersion))
		}
	}
	runRuleCases(t, writeNothing, writeNothing, []ruleCase{
		{"completion during the withdrawal", nil, buildScript(0, time.Second, 2)},
		{"late reply of an early completion", nil, buildScript(0, 5*time.Second, 1)},
		{"withdrawal during faults", nil, buildScript(time.Second, 5*time.Second, 2)},
		{"missing withdrawal", []Rule{RuleBarrierWithdrawal}, buildScript(0, 5*time.Second, 2)},
	})
}

func TestProgressRule(t *testing.T) {
	prepare := func(s *script) {
		s.MarkHealed(time.Second)
		s.recordFailedCommit("recovering", kv.ErrUnavailable)
		s.now += 2 * time.Second
		s.recordCommit(0, "a", 1)
	}
	runRuleCases(t, prepare, func(s *script) { s.recordFinal(1, buildMarker("a", 1)) }, []ruleCase{
		{"failure during recovery", nil, writeNothing},
		{"failure after recovery", []Rule{RuleProgress}, func(s *script) { s.recordFailedCommit("b", kv.ErrUnavailable) }},
		{"one rank times out", nil, func(s *script) { s.recordAbort(0).End += testTimeout }},
		{"all ranks time out together", []Rule{RuleProgress}, func(s *script) {
			s.recordAbort(0).End += testTimeout
			s.recordAbort(1).End += testTimeout
		}},
	})
}
