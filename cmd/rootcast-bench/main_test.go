package main

import (
	"encoding/json"
	"os"
	"os/exec"
	"slices"
	"testing"

	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/bench/report"
	"holloway.example/rootcast/internal/harness/testcluster"
)

// runsMainVariable makes the test executable act as rootcast-bench, and so as its nodes too.
const runsMainVariable = "ROOTCAST_BENCH_TEST_RUNS_MAIN"

func TestMain(m *testing.M) {
	if os.Getenv(runsMainVariable) != "" {
		main()
	}
	m.Run()
}

func TestFaultWorkloadsRunFromOneExecutable(t *testing.T) {
	testcluster.SkipIfShort(t)
	for workload, expectedPhases := range map[string][]string{
		"lag":     {"no_delay", "announce_delay", "link_delay", "relay_paused", "relay_resumed"},
		"restart": {"restarted", "resumed"},
		"failover": {
			"steady", "leader_killed", "leader_restarted", "follower_killed", "follower_restarted", "relay_killed", "relay_restarted",
		},
	} {
		t.Run(workload, func(t *testing.T) {
			command := exec.CommandContext(t.Context(), os.Args[0], "run", "--json", "--workload", workload,
				"--brokers=4", "--sessions=40", "--keys=1000", "--commit-rate=50", "--read-rate=250",
				"--duration=1400ms", "--warmup=0s", "--timeout=2m")
			command.Env = append(os.Environ(), runsMainVariable+"=1", devcluster.RaceOptions)
			command.Stderr = t.Output()
			output, err := command.Output()
			var summary report.Summary
			if err != nil || json.Unmarshal(output, &summary) != nil {
				t.Fatalf("the command printed %q: %v", output, err)
			}
			var phases []string
			for _, phase := range summary.Phases {
				phases = append(phases, phase.Name)
			}
			if !slices.Equal(phases, expectedPhases) || summary.RecoverySeconds == 0 || summary.FailedCount != 0 {
				t.Errorf("expected the phases %q, a recovery time and no failure in:\n%s", expectedPhases, &summary)
			}
		})
	}
}
