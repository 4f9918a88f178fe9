package bench_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"holloway.example/rootcast/internal/harness/bench/report"
	"holloway.example/rootcast/internal/harness/testcluster"
)

func expectPhases(t *testing.T, summary report.Summary, expected ...string) {
	t.Helper()
	if !slices.EqualFunc(summary.Phases, expected, func(phase report.PhaseSummary, name string) bool { return phase.Name == name }) {
		t.Fatalf("expected the phases %q in:\n%s", expected, &summary)
	}
}

func TestDegradedSlowsEachRole(t *testing.T) {
	slowdowns := []string{"relay_delay", "relay_cpu", "follower_bandwidth", "leader_sync"}
	summary := runCorrectly(t, "--rootcast-binary", testcluster.BuildBinary(t, "mutation"), "--workload=degraded",
		"--brokers=4", "--sessions=40", "--duration=300ms", "--phases", strings.Join(slowdowns, ","))
	expected := []string{"healthy"}
	for _, name := range slowdowns {
		expected = append(expected, name+"_onset", name, name+"_recovery", name+"_after")
	}
	expectPhases(t, summary, expected...)
	for _, phase := range summary.Phases {
		isRelay := strings.HasPrefix(phase.Name, "relay")
		if isRelay != (phase.SlowedSessions != nil) || strings.HasSuffix(phase.Name, "_onset") && isRelay == strings.HasPrefix(phase.Note, "member") {
			t.Errorf("phase %s has the wrong target in:\n%s", phase.Name, &summary)
		}
	}
}

func TestDegradedNamesTheSlowdownsThatCannotRun(t *testing.T) {
	summary := runCorrectly(t, "--rootcast-binary", testcluster.BuildBinary(t), "--workload=degraded",
		"--brokers=4", "--sessions=40", "--duration=100ms", "--phases=leader_sync,followers_cpu")
	if len(summary.Notes) != 2 || !strings.Contains(summary.Notes[0], "-tags mutation") || !strings.Contains(summary.Notes[1], "--members 5") {
		t.Errorf("the notes are %q", summary.Notes)
	}
}

func TestColdRecordsATimelineOfTheNodes(t *testing.T) {
	summary := runCorrectly(t, "--rootcast-binary", testcluster.BuildBinary(t), "--workload=cold",
		"--brokers=4", "--sessions=40", "--warmup=0s", "--timeline-nodes", "--timeline-interval=1h")
	expectPhases(t, summary, "start", "after_start", "steady")
	whole := summary.Timeline[0]
	if whole.HandoffP50 == 0 || len(whole.Nodes) != 5 || whole.Nodes[whole.Leader].HistogramFigures[report.SeriesSyncDuration].Count == 0 {
		t.Errorf("expected handoffs, 3 members, 2 relays and the leader's syncs in %+v", whole)
	}
}

func TestStartFaultsMeasuresEachFault(t *testing.T) {
	summary := runCorrectly(t, "--rootcast-binary", testcluster.BuildBinary(t), "--workload=start-faults",
		"--brokers=6", "--sessions=40", "--rank-processes=0", "--duration=1s")
	expectPhases(t, summary, "between_exchanges", "exchange", "leader_crash", "rack_restart", "brokers_restart", "cluster_restart")
	for _, phase := range summary.Phases[2:] {
		if len(phase.FaultCostSeconds) != 1 || phase.FaultCostSeconds[0] == report.Infinity {
			t.Errorf("phase %s has the costs %v, expected one that is finite", phase.Name, phase.FaultCostSeconds)
		}
	}
}

func TestNoisySummariesMerge(t *testing.T) {
	common := []string{startCluster(t), "--workload=noisy", "--sessions=40", "--generator-count=2", "--duration=200ms", "--heavy-connections=1"}
	var paths [2]string
	var generators sync.WaitGroup
	for index := range paths {
		paths[index] = filepath.Join(t.TempDir(), "summary.bin")
		own := []string{fmt.Sprint("--generator-index=", index), "--output-summary", paths[index]}
		generators.Go(func() { runCorrectly(t, slices.Concat(common, own)...) })
	}
	generators.Wait()
	status, merged := runCommand(t, nil, "merge", "--json", paths[1], paths[0])
	expectCorrect(t, status, merged)
	expectPhases(t, merged, "jobs", "values", "values_recovery", "batches", "batches_recovery", "scans", "scans_recovery", "storm", "storm_recovery",
		"values_alone", "batches_alone", "scans_alone", "storm_alone")
	for _, phase := range merged.Phases[1:] {
		if heavy := phase.HeavyUser; !strings.HasSuffix(phase.Name, "_recovery") && (heavy.Rate == 0 || heavy.CheckedCount == 0 || heavy.FailedCount != 0) {
			t.Errorf("the heavy user of phase %s has %+v", phase.Name, heavy)
		}
	}
	if !slices.Contains(merged.Notes, report.SampledNote) || merged.Timeline[0].WorstGenerator == nil {
		t.Errorf("expected the note of a merge without ledgers, and a worst generator, in:\n%s", &merged)
	}
}
