package report

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"holloway.example/rootcast/internal/harness/bench/keyspace"
	"holloway.example/rootcast/internal/harness/bench/ledger"
)

// newReport returns one generator's report of a 2 s phase in which each handoff took latency.
func newReport(generatorIndex, handoffCount int, latency time.Duration) *Report {
	phase := &Phase{Name: "jobs", IsHeadline: true, Duration: 2 * time.Second}
	for range handoffCount {
		phase.Traffic.Latencies[MetricHandoff].Record(latency)
		phase.Traffic.CommitCount++
	}
	return &Report{Parameters: Parameters{GeneratorCount: 2}, GeneratorIndex: generatorIndex, Phases: []*Phase{phase}}
}

func expectClose(t *testing.T, name string, actual, expected float64) {
	t.Helper()
	if math.Abs(actual-expected) > expected/100 {
		t.Errorf("%s is %v, expected %v", name, actual, expected)
	}
}

func TestFailuresAreInfiniteInValidJSON(t *testing.T) {
	for failedCount, expectedP99 := range map[int]float64{10: 5, 11: Infinity} {
		result := newReport(0, 1000-failedCount, 5*time.Millisecond)
		for range failedCount {
			result.Phases[0].Traffic.Latencies[MetricHandoff].RecordFailure()
		}
		encoded, err := json.Marshal(result.Summarize())
		var decoded Figures
		if err != nil || json.Unmarshal(encoded, &decoded) != nil {
			t.Fatalf("summary %s is not valid JSON: %v", encoded, err)
		}
		expectClose(t, "p50", decoded.HandoffP50, 5)
		expectClose(t, "p99", decoded.HandoffP99, expectedP99)
		expectClose(t, "p99.9", decoded.HandoffP999, Infinity)
	}
}

func writeResultFile(t *testing.T, result *Report, spans ...ledger.Span) string {
	t.Helper()
	return writeResultOrSummary(t, result, false, spans...)
}

func writeResultOrSummary(t *testing.T, result *Report, isSummary bool, spans ...ledger.Span) string {
	t.Helper()
	history := ledger.New(result.InitialVersion)
	for _, span := range spans {
		if err := history.Add(span); err != nil {
			t.Fatal(err)
		}
	}
	var content bytes.Buffer
	if err := Write(&content, result, history, isSummary); err != nil {
		t.Fatal(err)
	}
	return writeFile(t, content.Bytes())
}

func writeFile(t *testing.T, content []byte) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "result.bin")
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestMergeCombinesHistogramsAndChecksAcrossGenerators(t *testing.T) {
	writer := writeResultFile(t, newReport(0, 900, time.Millisecond),
		ledger.Span{Key: 1, Write: 1, From: 3, To: 3, IsAcknowledged: true},
		ledger.Span{Key: 1, Write: 2, From: 8, To: 8, IsAcknowledged: true})
	for name, test := range map[string]struct {
		read                   ledger.Span
		expectedViolationCount int64
	}{
		"current value":   {ledger.Span{Key: 1, Write: 1, From: 3, To: 7}, 0},
		"stale value":     {ledger.Span{Key: 1, Write: 1, From: 3, To: 8}, 1},
		"unwritten value": {ledger.Span{Key: 1, Write: 5, From: 9, To: 9}, 1},
	} {
		merged, err := Merge([]string{writeResultFile(t, newReport(1, 100, 40*time.Millisecond), test.read), writer})
		if err != nil {
			t.Fatal(err)
		}
		summary := merged.Summarize()
		if summary.ViolationCount != test.expectedViolationCount {
			t.Errorf("%s: violations are %q, expected %d", name, summary.ViolationExamples, test.expectedViolationCount)
		}
		expectClose(t, "p50", summary.HandoffP50, 1)
		expectClose(t, "p99", summary.HandoffP99, 40)
		expectClose(t, "commit rate", summary.CommitRate, 500)
	}
}

func TestMergeRejectsAnIncompleteOrMixedSet(t *testing.T) {
	first := writeResultFile(t, newReport(0, 1, time.Millisecond))
	otherRun := newReport(1, 1, time.Millisecond)
	otherRun.InitialVersion = 99
	content, err := os.ReadFile(writeResultFile(t, newReport(1, 1, time.Millisecond)))
	if err != nil {
		t.Fatal(err)
	}
	for expected, paths := range map[string][]string{
		"generator 1 of 2 is missing": {first},
		"generator 0 is also in":      {first, first},
		"another run":                 {first, writeResultFile(t, otherRun)},
		"format is":                   {first, writeFile(t, []byte("not a result"))},
		"reading spans":               {first, writeFile(t, content[:len(content)-1])},
	} {
		if _, err := Merge(paths); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Merge returned %v, expected an error with %q", err, expected)
		}
	}
}

func TestMergeWithoutAnOmittedGeneratorIsNotCrossChecked(t *testing.T) {
	otherGeneratorsWrite := ledger.Span{Key: 1, Write: 5, From: 9, To: 9}
	merged, err := Merge([]string{writeResultFile(t, newReport(0, 1, time.Millisecond), otherGeneratorsWrite)}, 1)
	if err != nil {
		t.Fatal(err)
	}
	notes := strings.Join(merged.Notes, "; ")
	if summary := merged.Summarize(); summary.ViolationCount != 0 || notes != "generator 1 is omitted; "+NotCrossCheckedNote {
		t.Errorf("violations are %q and notes %q, expected none and the omission", summary.ViolationExamples, notes)
	}
}

func TestMergeOfSummariesChecksSharedAndPrivateKeys(t *testing.T) {
	sharedKeys := []keyspace.Key{keyspace.NewKey(keyspace.KindHot, 0)}
	for rank := range 10 * summarySamplePeriod {
		sharedKeys = append(sharedKeys, keyspace.NewJob(keyspace.KindExchange, 0, 0).Key(rank, keyspace.SlotAddress))
	}
	reads := []ledger.Span{{Key: keyspace.NewJob(keyspace.KindJob, 1, 1).Key(0, 0), Write: 9, From: 3, To: 3}}
	var writes []ledger.Span
	expectedCount := int64(1)
	for _, key := range sharedKeys {
		writes = append(writes, ledger.Span{Key: key, Write: 1, From: 3, To: 3, IsAcknowledged: true})
		reads = append(reads, ledger.Span{Key: key, Write: 1, From: 2, To: 4})
		if isInSummary(key) {
			expectedCount++
		}
	}
	merged, err := Merge([]string{
		writeResultOrSummary(t, newReport(0, 1, time.Millisecond), true, writes...),
		writeResultOrSummary(t, newReport(1, 1, time.Millisecond), true, reads...),
	})
	if err != nil {
		t.Fatal(err)
	}
	if expectedCount < 5 || merged.Violations.Count != expectedCount {
		t.Errorf("the violations are %+v, expected %d and at least 5", merged.Violations, expectedCount)
	}
}

func TestMergeGroupsFailuresByCallStageAndError(t *testing.T) {
	var paths []string
	for index := range 2 {
		result := newReport(index, 1, time.Millisecond)
		for version := range 3 {
			err := fmt.Errorf("key %q lacks versions %s7 after %s", strings.Repeat("k", version), strings.Repeat("12, ", version), time.Duration(version)*700*time.Millisecond)
			result.Failures.Record(NewFailure(MetricRead, StageCalled, fmt.Sprint(index, "/7"), time.Now(), err))
		}
		result.Failures.Record(NewFailure(MetricCommit, StageLate, "0/1", time.Now(), errors.New("overloaded")))
		paths = append(paths, writeResultFile(t, result))
	}
	merged, err := Merge(paths)
	if err != nil {
		t.Fatal(err)
	}
	groups := merged.Summarize().Failures
	if len(groups) != 2 || groups[0].FailureKey != (FailureKey{"read", StageCalled, "key * lacks versions * after *"}) ||
		groups[0].Count != 6 || groups[0].CountsByBroker["1/7"] != 3 || groups[1].CountsByBroker["0/1"] != 2 {
		t.Errorf("the groups are %v, expected 6 reads on two brokers and 2 commits on one", groups)
	}
}
