package faults

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"testing"
	"time"

	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/checker"
	"holloway.example/rootcast/internal/harness/faults"
	"holloway.example/rootcast/internal/harness/testcluster"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/platform/mutation"
)

var nonzeroBrokerCounter = regexp.MustCompile(`(?m)^rootcast_broker_(\w+)_total(\S*) [1-9]`)

// listNonzeroCounters returns the names of such counters of the members, and of the brokers with metricsAddresses.
func listNonzeroCounters(t *testing.T, status kv.Status, metricsAddresses []string) (names []string) {
	for _, member := range status.Members {
		for name, count := range member.Counters {
			if count > 0 {
				names = append(names, name)
			}
		}
	}
	for _, address := range metricsAddresses {
		response, err := (&http.Client{Timeout: time.Minute}).Get("http://" + address + "/metrics") //nolint:noctx // it has a timeout
		if err != nil {
			t.Error(err)
			continue
		}
		text, _ := io.ReadAll(response.Body) // A partial text has fewer counters.
		_ = response.Body.Close()
		for _, match := range nonzeroBrokerCounter.FindAllStringSubmatch(string(text), -1) {
			names = append(names, match[1]+match[2])
		}
	}
	return names
}

// TestSlowMachines requires that every run passes. It adds longer runs until each mechanism of flow control has acted.
func TestSlowMachines(t *testing.T) {
	t.Parallel()
	missing := []string{"won_hedges", "won_commit_hedges", `parent_changes{reason="slow"}`, "slow_leader_handovers", "append_waits"}
	for attempt := 1; attempt <= maxMutationAttempts && len(missing) > 0; attempt++ {
		t.Logf("attempt %d looks for %q", attempt, missing)
		plan := faults.NewSlowPlan(uint64(attempt-1), time.Duration(attempt)*3*time.Second)
		var addresses []string
		for index := range plan.BrokerCount {
			port, lock, err := devcluster.ReservePort()
			testcluster.RequireNoError(t, err)
			t.Cleanup(func() { _ = lock.Close() })
			addresses = append(addresses, fmt.Sprint("127.0.0.1:", port))
			plan.BrokerArguments = append(plan.BrokerArguments, []string{"--metrics-address=" + addresses[index]})
		}
		for index := range plan.Sequences[0] {
			plan.Sequences[0][index].Inspect = func(status kv.Status) {
				names := listNonzeroCounters(t, status, addresses)
				missing = slices.DeleteFunc(missing, func(name string) bool { return slices.Contains(names, name) })
			}
		}
		runPlan(t, plan)
	}
	if len(missing) > 0 {
		t.Errorf("the counters %q stayed at 0", missing)
	}
}

func TestFlowControlMutations(t *testing.T) {
	const delay = time.Second
	largeCommits := faults.Fault{Kind: faults.LargeCommits, Target: faults.Leader, Duration: 2 * delay}
	restart := faults.Fault{Kind: faults.Kill, Target: faults.Follower, Delay: delay}
	divergence := regexp.MustCompile(`differs from a peer's|has root`)
	for _, test := range []struct {
		mutation   mutation.Fault
		isExpected failureMatcher
		// faults run concurrently.
		faults []faults.Fault
	}{
		{
			mutation.HedgeWithoutVersion, matchRule(checker.RuleSnapshot),
			[]faults.Fault{
				{Kind: faults.BlockLink, Target: faults.Leader, Delay: delay, Duration: 2 * delay},
				{Kind: faults.SlowOutput, Target: faults.Follower, Delay: 2 * delay, Duration: delay},
			},
		},
		{
			mutation.IgnoreHedgedCommit, matchRule(checker.RuleRefusedWrite),
			[]faults.Fault{{Kind: faults.DisconnectSlowRelay, Target: faults.Relay, Delay: 2 * delay, Duration: delay}},
		},
		{
			mutation.KeepFilteredCache, matchRule(checker.RuleSnapshot),
			[]faults.Fault{{Kind: faults.SlowOutput, Target: faults.Relay, Delay: delay, Duration: 2 * delay}},
		},
		{
			mutation.DropStagedFragments, func(_ *checker.Report, err error) bool { return divergence.MatchString(err.Error()) },
			[]faults.Fault{largeCommits, largeCommits, restart, restart},
		},
	} {
		t.Run(string(test.mutation), func(t *testing.T) {
			t.Parallel()
			requireFailure(t, test.mutation, test.isExpected, func(attempt int) faults.Plan {
				plan := faults.Plan{
					Seed: uint64(attempt), MemberCount: 3, BrokerCount: 4, Fanout: 2, MemberProcCount: 2,
					MemberArguments: []string{"--checkpoint-bytes=65536"}, BrokerArguments: slices.Repeat([][]string{{"--announce-delay=200ms"}}, 2),
				}
				for _, fault := range test.faults {
					plan.Sequences = append(plan.Sequences, slices.Repeat([]faults.Fault{fault}, attempt))
				}
				return plan
			})
		})
	}
}
