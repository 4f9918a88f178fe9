//go:build mutation

package simulation_test

import (
	"fmt"
	"strings"
	"testing"

	"holloway.example/rootcast/internal/harness/checker"
	"holloway.example/rootcast/internal/harness/simulation"
	"holloway.example/rootcast/internal/platform/mutation"
)

// TestSchedulesCatchMutations requires that the default schedules catch each deliberate
// fault. A panic often does so first, so some schedule must also show it in the clients' history.
func TestSchedulesCatchMutations(t *testing.T) {
	for _, test := range []struct {
		fault mutation.Fault
		rule  checker.Rule
	}{
		{mutation.AcknowledgeBeforeSync, checker.RuleLostWrite},
		{mutation.SkipTokenCheck, checker.RuleToken},
		{mutation.SkipDeduplication, checker.RuleAppliedTwice},
		{mutation.VoteWithRolledBackDisk, checker.RuleLostWrite},
		{mutation.StaleLeaderLatest, checker.RuleLatest},
		{mutation.DropFingerprint, checker.RuleSnapshot},
	} {
		t.Run(string(test.fault), func(t *testing.T) {
			defer mutation.Set(test.fault)()
			isCaught, isInHistory := false, false
			runSchedules(simulation.Run, 0, 10*defaultScheduleCount, nil, func(seed uint64, result simulation.Result) bool {
				isCaught = isCaught || result.Err != nil && seed < defaultScheduleCount
				if result.Report != nil && result.Report.ViolationCounts[test.rule] > 0 {
					t.Logf("seed %d violates the rule %q", seed, test.rule)
					isInHistory = true
				}
				return !isInHistory
			})
			if !isCaught {
				t.Errorf("all %d default schedules pass", defaultScheduleCount)
			}
			if !isInHistory {
				t.Errorf("none of %d schedules violates the rule %q", 10*defaultScheduleCount, test.rule)
			}
		})
	}
}

func TestInterruptedChangesCatchMutation(t *testing.T) {
	checkMutationsAreCaught(t, simulation.RunWithInterruptedChanges, expectedFailures{
		mutation.CommitAnnouncedIndex: func(result simulation.Result) bool { return result.Err != nil },
	})
}

func TestSlowMachinesCatchMutations(t *testing.T) {
	checkMutationsAreCaught(t, simulation.RunWithSlowMachines, expectedFailures{
		mutation.HedgeWithoutVersion: matchRule(checker.RuleSnapshot),
		mutation.IgnoreHedgedCommit:  matchRule(checker.RuleRefusedWrite),
		mutation.KeepFilteredCache:   matchRule(checker.RuleSnapshot),
		mutation.DropStagedFragments: func(result simulation.Result) bool { return strings.Contains(fmt.Sprint(result.Err), "has digest") },
	})
}

func TestLocksAndFollowersCatchMutations(t *testing.T) {
	checkMutationsAreCaught(t, simulation.RunWithLocksAndFollowers, expectedFailures{
		mutation.SkipLockRecheck:  matchRule(checker.RuleLockExclusion),
		mutation.SkipSequencePage: matchRule(checker.RuleSnapshot),
	})
}

// expectedFailures has, for each fault, a predicate that some schedule's result must satisfy.
type expectedFailures map[mutation.Fault]func(simulation.Result) bool

func matchRule(rule checker.Rule) func(simulation.Result) bool {
	return func(result simulation.Result) bool {
		return result.Report != nil && result.Report.ViolationCounts[rule] > 0
	}
}

func checkMutationsAreCaught(t *testing.T, run scheduleRunner, failures expectedFailures) {
	for fault, isExpectedFailure := range failures {
		t.Run(string(fault), func(t *testing.T) {
			defer mutation.Set(fault)()
			isCaught := false
			runSchedules(run, 0, defaultScheduleCount, nil, func(seed uint64, result simulation.Result) bool {
				if isExpectedFailure(result) {
					t.Logf("seed %d fails: %.200v", seed, result.Err)
					isCaught = true
				}
				return !isCaught
			})
			if !isCaught {
				t.Errorf("none of %d schedules has the expected failure", defaultScheduleCount)
			}
		})
	}
}
