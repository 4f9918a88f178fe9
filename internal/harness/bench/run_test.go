package bench_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/bench"
	"holloway.example/rootcast/internal/harness/bench/report"
	"holloway.example/rootcast/internal/harness/bench/rootcast"
	"holloway.example/rootcast/internal/harness/bench/target"
	"holloway.example/rootcast/internal/harness/testcluster"
	"holloway.example/rootcast/internal/platform/mutation"
)

// lightArguments suit two loaded cores under the race detector. No test asserts on speed.
var lightArguments = []string{
	"run", "--json", "--scale=small", "--keys=5000", "--commit-rate=200", "--read-rate=1000",
	"--duration=1s", "--warmup=100ms", "--timeout=2m", "--deadline=5m",
}

// runCommand returns the exit status and the summary of a command that is expected to print one.
func runCommand(t *testing.T, open target.Opener, arguments ...string) (int, report.Summary) {
	t.Helper()
	var output bytes.Buffer
	program := bench.Program{TargetName: "rootcast", Open: open, Output: &output, ErrorOutput: t.Output()}
	status := program.Run(t.Context(), arguments)
	var summary report.Summary
	if err := json.Unmarshal(output.Bytes(), &summary); err != nil {
		t.Errorf("%q exited with status %d and printed %q: %v", arguments, status, output.String(), err)
	}
	return status, summary
}

// runCorrectly runs a light workload, and expects answers, no violation and no failure.
func runCorrectly(t *testing.T, arguments ...string) report.Summary {
	t.Helper()
	status, summary := runCommand(t, rootcast.Open, slices.Concat(lightArguments, arguments)...)
	expectCorrect(t, status, summary)
	return summary
}

func expectCorrect(t *testing.T, status int, summary report.Summary) {
	t.Helper()
	if status != 0 || summary.ViolationCount+summary.FailedCount != 0 || summary.CheckedCount == 0 {
		t.Errorf("exit status is %d, and the summary is:\n%s", status, &summary)
	}
}

// startCluster returns the argument that selects the sockets of a new cluster.
func startCluster(t *testing.T) string {
	t.Helper()
	cluster := testcluster.Start(t, devcluster.Options{BrokerCount: 4, Fanout: 2})
	return "--endpoints=" + filepath.Join(filepath.Dir(cluster.Brokers[0].Endpoint), "broker?.sock")
}

func TestJobsAtSmallHasNoViolationAndNoFailure(t *testing.T) {
	profileDirectory := t.TempDir()
	summary := runCorrectly(t, "--rootcast-binary", testcluster.BuildBinary(t),
		"--workload=jobs", "--duration=3s", "--profile-directory", profileDirectory)
	if summary.HandoffCount == 0 || summary.MemberFetchCount == 0 ||
		summary.CPUCores == 0 || summary.BrokerRSS == 0 || summary.MemberRSS == 0 {
		t.Errorf("a figure is missing from the summary:\n%s", &summary)
	}
	for _, name := range []string{"generator", "member3", "broker8"} {
		if content, err := os.ReadFile(filepath.Join(profileDirectory, "jobs-"+name+".pprof")); len(content) == 0 {
			t.Errorf("the CPU profile of %s is empty: %v", name, err)
		}
	}
}

func TestCheckerCatchesABrokerThatIgnoresTokens(t *testing.T) {
	binary := testcluster.BuildBinary(t, "mutation")
	t.Setenv(mutation.EnvironmentVariable, string(mutation.SkipTokenCheck))
	status, summary := runCommand(t, rootcast.Open, slices.Concat(lightArguments,
		[]string{"--rootcast-binary", binary, "--brokers=3", "--sessions=50", "--broker-arg=--announce-delay=200ms"})...)
	if status != bench.ExitViolation || !strings.Contains(strings.Join(summary.ViolationExamples, "\n"), "older than token") {
		t.Errorf("exit status is %d, and the summary is:\n%s", status, &summary)
	}
}

func TestWorkloadsOnARunningCluster(t *testing.T) {
	common := []string{startCluster(t), "--sessions=60", "--concurrency=8"}
	for name, test := range map[string]struct {
		arguments []string
		getFigure func(report.Summary) float64
	}{
		"saturate": {[]string{"--duration=600ms"}, func(s report.Summary) float64 { return float64(len(s.Phases)) }},
		"pipelined saturate": {
			[]string{"--workload=saturate", "--duration=600ms", "--connections=2"},
			func(s report.Summary) float64 { return float64(len(s.Phases)) },
		},
		"pipelined jobs": {[]string{"--workload=jobs", "--connections=2"}, func(s report.Summary) float64 { return s.HandoffP50 }},
		"soak":           {nil, func(s report.Summary) float64 { return s.HandoffP50 }},
		"watch":          {[]string{"--watches=200"}, func(s report.Summary) float64 { return s.WatchP50 }},
		"lease":          {[]string{"--leases=200", "--lease-ttl=2m"}, func(s report.Summary) float64 { return s.HandoffP50 }},
		"storm":          {[]string{"--duration=500ms"}, func(s report.Summary) float64 { return s.HandoffP50 }},
	} {
		t.Run(name, func(t *testing.T) {
			summary := runCorrectly(t, slices.Concat(common, []string{"--workload", name}, test.arguments)...)
			if test.getFigure(summary) == 0 {
				t.Errorf("the workload's figure is missing from the summary:\n%s", &summary)
			}
		})
	}
}

func TestGeneratorsMerge(t *testing.T) {
	const generatorCount = 2
	common := []string{startCluster(t), "--sessions=100", fmt.Sprint("--generator-count=", generatorCount)}
	// The second run reads keys that the first one overwrote.
	for _, arguments := range [][]string{
		{"--workload=zipf"}, {"--workload=exchange", "--reuse-keys"}, {"--workload=storm"}, {"--workload=ensemble"},
		{"--workload=exchange", "--exchange-mode=allgather"}, {"--workload=restart-job", "--exchange-mode=fence", "--rank-processes=2"},
	} {
		var paths [generatorCount]string
		var summaries [generatorCount]report.Summary
		var generators sync.WaitGroup
		for index := range generatorCount {
			paths[index] = filepath.Join(t.TempDir(), "result.bin")
			own := []string{fmt.Sprint("--generator-index=", index), "--output", paths[index]}
			generators.Go(func() { summaries[index] = runCorrectly(t, slices.Concat(common, arguments, own)...) })
		}
		generators.Wait()
		status, merged := runCommand(t, nil, "merge", "--json", paths[0], paths[1])
		expectCorrect(t, status, merged)
		if merged.HandoffCount != summaries[0].HandoffCount+summaries[1].HandoffCount ||
			merged.CheckedCount != summaries[0].CheckedCount+summaries[1].CheckedCount ||
			merged.ExchangeSeconds != max(summaries[0].ExchangeSeconds, summaries[1].ExchangeSeconds) ||
			(merged.ExchangeCount == 1) != (merged.RankCount > 0) {
			t.Errorf("the merge of\n%s\nand\n%s\nis\n%s", &summaries[0], &summaries[1], &merged)
		}
	}
}

func TestExascaleIsValidForAGeneratorOnEachOf1000Machines(t *testing.T) {
	var opened target.Options
	open := func(_ context.Context, options target.Options) (target.Cluster, error) {
		opened = options
		return nil, errors.ErrUnsupported
	}
	program := bench.Program{TargetName: "rootcast", Open: open, Output: t.Output(), ErrorOutput: t.Output()}
	program.Run(t.Context(), []string{
		"run", "--scale=exascale", "--workload=exchange", "--ranks=1000000", "--generator-count=1000", "--generator-index=999",
		"--endpoints", strings.Repeat("broker.sock,", 11) + "broker.sock", "--output", filepath.Join(t.TempDir(), "result.bin"),
	})
	if opened.MemberCount != 5 || opened.BrokerCount != 12_000 {
		t.Errorf("the cluster was opened with %+v, expected 5 members and 12000 brokers", opened)
	}
}

func TestInvalidFlagsAreRejectedBeforeAClusterStarts(t *testing.T) {
	for arguments, expected := range map[string]string{
		"--workload=job":                    `--workload is "job"`,
		"--scale=huge":                      `--scale is "huge"`,
		"--target=other":                    `--target is "other"`,
		"--workload=degraded --phases=disk": `--phases has "disk"`,
		"--phases=leader":                   `--phases has "leader"`,
		"--timeline-interval=1500ms":        "--timeline-interval is 1.5s",
		"--keys=-1":                         "--keys is -1",
		"--commit-rate=NaN":                 "--commit-rate is NaN",
		"--brokers=1":                       "--brokers is 1",
		"--duration=0s":                     "--duration is 0s",
		"--generator-index=1":               "--generator-index is 1",
		"--generator-count=2":               "needs --endpoints and --output",
		"--scale=full":                      "needs --endpoints",
		"--scale=exascale":                  "needs --endpoints",
		"--deadline=0s":                     "--deadline is 0s",
		"--ranks=10":                        "does not take --ranks",
		"--workload=exchange --exchange-mode=gather":                      `--exchange-mode is "gather"`,
		"--workload=exchange --ranks=5000000":                             "--ranks is 5000000",
		"--output=" + filepath.Join(t.TempDir(), "missing", "result.bin"): "--output",
		"--workload=failover --endpoints=first.sock,second.sock":          "cannot use --endpoints",
	} {
		var errorOutput bytes.Buffer
		program := bench.Program{TargetName: "rootcast", Output: t.Output(), ErrorOutput: &errorOutput}
		status := program.Run(t.Context(), append([]string{"run"}, strings.Fields(arguments)...))
		if status != bench.ExitError || !strings.Contains(errorOutput.String(), expected) {
			t.Errorf("%s: exit status is %d with %q, expected an error with %q", arguments, status, errorOutput.String(), expected)
		}
	}
}
