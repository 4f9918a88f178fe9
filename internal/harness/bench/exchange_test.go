package bench_test

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"holloway.example/rootcast/internal/harness/bench"
	"holloway.example/rootcast/internal/harness/bench/rootcast"
	"holloway.example/rootcast/internal/harness/bench/target"
	"holloway.example/rootcast/internal/harness/testcluster"
	"holloway.example/rootcast/internal/model/kv"
)

// rankFaultVariable names the element of rankFaults that the rank processes apply.
const rankFaultVariable = "ROOTCAST_BENCH_TEST_RANK_FAULT"

var releaseEarly = fault{alterBarrier: func(uint64) uint64 { return 1 }}

var rankFaults = map[string]struct {
	arguments, expected string
	fault               fault
}{
	"early release":           {"--workload=exchange", "before a participant's write", releaseEarly},
	"early fence":             {"--workload=exchange --exchange-mode=fence", "before a participant's write", releaseEarly},
	"early pipelined release": {"--workload=exchange --connections=1", "before a participant's write", releaseEarly},
	"early pipelined fence":   {"--workload=exchange --exchange-mode=fence --connections=1", "before a participant's write", releaseEarly},
	"unordered allgather":     {"--workload=exchange --exchange-mode=allgather", "address of rank 0", fault{alterGather: slices.Reverse[[][]byte]}},
	"corrupt listing": {
		"--workload=exchange --exchange-reads=all", "never written", fault{alterEntry: func(entry *kv.Entry) { entry.Value[10]++ }},
	},
	// Only the spans of all processes together show that the version is wrong.
	"version of another process's write": {
		"--workload=exchange --exchange-reads=all --ranks=10", "not acknowledged", fault{alterEntry: func(entry *kv.Entry) { entry.ModifiedVersion++ }},
	},
	"release without the dead rank": {
		"--workload=restart-job", "rank 0 never arrived", fault{skipsBarrier: func(name string) bool { return strings.HasSuffix(name, "/step") }},
	},
}

// TestMain lets the test executable act as the rank processes that it starts.
func TestMain(m *testing.M) {
	if slices.Equal(os.Args[1:], []string{bench.RankCommand}) {
		program := bench.Program{Open: rankFaults[os.Getenv(rankFaultVariable)].fault.open, Output: os.Stdout, ErrorOutput: os.Stderr}
		os.Exit(program.Run(context.Background(), os.Args[1:]))
	}
	m.Run()
}

func TestLargeJobRunsInEachMode(t *testing.T) {
	common := []string{startCluster(t), "--sessions=40", "--ranks=203", "--rank-processes=3"}
	for _, arguments := range []string{
		"--workload=exchange --exchange-mode=put",
		"--workload=exchange --exchange-mode=fence --connections=2",
		"--workload=exchange --exchange-mode=fence",
		"--workload=exchange --exchange-mode=allgather --allgather-callers=3",
		"--workload=exchange --exchange-reads=all --rank-processes=0",
		"--workload=restart-job",
		"--workload=restart-job --connections=2",
	} {
		t.Run(arguments, func(t *testing.T) {
			summary := runCorrectly(t, slices.Concat(common, strings.Fields(arguments))...)
			if summary.ExchangeCount != 1 || summary.RankCount != 203 || summary.CheckedCount < 4*203 || summary.ExchangeDeletionSeconds == 0 ||
				summary.ExchangeReadSeconds < summary.ExchangeReleaseSeconds || summary.ExchangeSeconds < summary.ExchangeReadSeconds ||
				(summary.ExchangePublishSeconds > 0) != (summary.ExchangeMode == "put") {
				t.Errorf("the figures of the exchange are missing or out of order in:\n%s", &summary)
			}
			steps := summary.ExchangeSteps[len(summary.ExchangeSteps)-1]
			if read := steps["read"]; read.Max != summary.ExchangeReadSeconds || read.P50 == 0 || read.P50 > read.Max || steps["peers_read"].Max > read.Max {
				t.Errorf("the brokers' steps are %+v, expected the last read after %v s", steps, summary.ExchangeReadSeconds)
			}
		})
	}
}

func TestLargeJobRunsBelowOneRelay(t *testing.T) {
	summary := runCorrectly(t, "--rootcast-binary", testcluster.BuildBinary(t), "--workload=exchange", "--brokers=6", "--fanout=2",
		"--sessions=40", "--ranks=20000", "--connections=1", "--exchange-mode=allgather", "--exchange-placement=relay")
	// Each of the relay's two leaves checks all addresses. The other jobs check fewer than that.
	if summary.CheckedCount/20000 != 2 {
		t.Errorf("expected two readers of 20000 addresses in:\n%s", &summary)
	}
}

func TestCheckerCatchesWrongAnswersInRankProcesses(t *testing.T) {
	common := slices.Concat(lightArguments, []string{startCluster(t), "--sessions=40", "--keys=1000", "--rank-processes=2"})
	for name, test := range rankFaults {
		t.Run(name, func(t *testing.T) {
			t.Setenv(rankFaultVariable, name)
			status, summary := runCommand(t, rootcast.Open, slices.Concat(common, strings.Fields(test.arguments))...)
			expectViolation(t, status, summary, test.expected)
		})
	}
}

func TestDeadlineEndsARunThatIgnoresItsContext(t *testing.T) {
	blockUntilTestEnds := func(context.Context, target.Options) (target.Cluster, error) {
		<-t.Context().Done()
		return nil, t.Context().Err()
	}
	errorFile, err := os.Create(filepath.Join(t.TempDir(), "errors"))
	testcluster.RequireNoError(t, err)
	defer errorFile.Close()
	program := bench.Program{TargetName: "rootcast", Open: blockUntilTestEnds, Output: &bytes.Buffer{}, ErrorOutput: errorFile}
	if status := program.Run(t.Context(), []string{"run", "--directory", t.TempDir(), "--deadline=200ms", "--timeout=1ms"}); status != bench.ExitError {
		t.Errorf("exit status is %d, expected %d", status, bench.ExitError)
	}
	errorOutput, err := os.ReadFile(errorFile.Name())
	testcluster.RequireNoError(t, err)
	testcluster.RequireContains(t, string(errorOutput), "within --deadline 200ms", "goroutine profile", "runWithinDeadline")
}
