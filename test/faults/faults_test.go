package faults

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/checker"
	"holloway.example/rootcast/internal/harness/faults"
	"holloway.example/rootcast/internal/harness/testcluster"
	"holloway.example/rootcast/internal/platform/mutation"
)

const maxMutationAttempts = 5

// fixedSeeds have 3 and 5 members. Together they contain every kind of fault.
var fixedSeeds = []uint64{3, 13, 22, 38}

func TestFixedSeedsCoverEveryKind(t *testing.T) {
	// listKinds returns the kinds of fault and of damage, the targets and the member counts of seeds.
	listKinds := func(seeds []uint64) map[string]bool {
		kinds := map[string]bool{}
		for _, seed := range seeds {
			plan := faults.NewPlan(seed)
			kinds[fmt.Sprint(plan.MemberCount, " members")] = true
			for _, fault := range slices.Concat(plan.Sequences...) {
				kinds[string(fault.Kind)], kinds[string(fault.Damage)], kinds[string(fault.Target)] = true, true, true
			}
		}
		return kinds
	}
	allSeeds := make([]uint64, 1000)
	for index := range allSeeds {
		allSeeds[index] = uint64(index)
	}
	covered := listKinds(fixedSeeds)
	for kind := range listKinds(allSeeds) {
		if !covered[kind] {
			t.Errorf("seeds %d do not include %q", fixedSeeds, kind)
		}
	}
}

func TestSeeds(t *testing.T) {
	for _, seed := range fixedSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runPlan(t, faults.NewPlan(seed))
		})
	}
}

func runPlan(t *testing.T, plan faults.Plan) {
	// Unlike t.TempDir, this keeps the files of a failed run.
	parent, err := os.MkdirTemp("", "rootcast-faults-") //nolint:usetesting // see above
	if err != nil {
		t.Fatal(err)
	}
	defer os.Remove(parent)
	options := faults.Options{Binary: testcluster.BuildBinary(t, "mutation"), Directory: filepath.Join(parent, "run")}
	if plan.StartsOnPreviousRelease {
		options.PreviousBinary = *previousBinary
	}
	result, err := faults.Run(t.Context(), plan, options)
	if err != nil {
		events, _ := os.ReadFile(filepath.Join(options.Directory, "faults.log"))
		t.Fatalf("%v\n%s\nfiles: %s\nreplay: go test -race ./test/faults -run '^%s$'", err, events, options.Directory,
			strings.ReplaceAll(t.Name(), "/", "$/^"))
	}
	t.Log(faults.SummarizeReport(result.Report))
}

// TestMutations gives each deliberate bug the faults that expose it. AcknowledgeBeforeSync
// needs a power loss, so only the simulation and runs on several machines show it.
func TestMutations(t *testing.T) {
	delayedAnnouncements := slices.Repeat([][]string{{"--announce-delay=200ms", "--read-path=tree"}}, 3)
	for _, test := range []struct {
		mutation        mutation.Fault
		expectedRule    checker.Rule
		brokerArguments [][]string
		fault           faults.Fault
	}{
		{
			mutation.SkipTokenCheck, checker.RuleToken, delayedAnnouncements,
			faults.Fault{Kind: faults.BlockInput, Target: faults.Leaf, Duration: time.Second},
		},
		{
			mutation.DropFingerprint, checker.RuleSnapshot, nil,
			faults.Fault{Kind: faults.Pause, Target: faults.Leaf, Delay: time.Second},
		},
		{
			mutation.SkipDeduplication, checker.RuleAppliedTwice, nil,
			faults.Fault{Kind: faults.ResetConnection, Target: faults.Leaf, Delay: 300 * time.Millisecond, Duration: 300 * time.Millisecond},
		},
		{
			mutation.SkipWithdrawal, checker.RuleBarrierWithdrawal, nil,
			faults.Fault{Kind: faults.Pause, Target: faults.Leaf},
		},
		// The last two faults continue as soon as a commit succeeds, so Duration is only a timeout.
		{
			mutation.StaleLeaderLatest, checker.RuleLatest, nil,
			faults.Fault{Kind: faults.DeposeLeader, Target: faults.Leader, Delay: 300 * time.Millisecond, Duration: 10 * time.Second},
		},
		{
			mutation.VoteWithRolledBackDisk, checker.RuleLostWrite, nil,
			faults.Fault{Kind: faults.DamageQuorum, Target: faults.Leader, Damage: faults.RollBack, Duration: 10 * time.Second},
		},
	} {
		t.Run(string(test.mutation), func(t *testing.T) {
			t.Parallel()
			requireFailure(t, test.mutation, matchRule(test.expectedRule), func(attempt int) faults.Plan {
				return faults.Plan{
					Seed: uint64(attempt), MemberCount: 3, BrokerCount: 3, Fanout: 3, MemberProcCount: 2,
					AbandonsArrivals: test.mutation == mutation.SkipWithdrawal,
					BrokerArguments:  test.brokerArguments, Sequences: [][]faults.Fault{slices.Repeat([]faults.Fault{test.fault}, attempt)},
				}
			})
		})
	}
}

// failureMatcher takes the report and the error of a failed run.
type failureMatcher func(*checker.Report, error) bool

func matchRule(rule checker.Rule) failureMatcher {
	return func(report *checker.Report, _ error) bool { return report.ViolationCounts[rule] > 0 }
}

// requireFailure runs plans with bug until one fails as expected.
func requireFailure(t *testing.T, bug mutation.Fault, isExpected failureMatcher, buildPlan func(attempt int) faults.Plan) {
	t.Cleanup(devcluster.RemoveOrphanedWitnesses)
	// A fault exposes a bug only if it meets the right calls, so each attempt has more faults and more time.
	for attempt := 1; attempt <= maxMutationAttempts; attempt++ {
		result, err := faults.Run(t.Context(), buildPlan(attempt), faults.Options{
			Binary: testcluster.BuildBinary(t, "mutation"), Directory: filepath.Join(t.TempDir(), "run"), Mutation: bug,
			RecoveryTimeout: time.Duration(attempt) * 3 * time.Second,
		})
		if err != nil && result.Report != nil && isExpected(result.Report, err) {
			t.Logf("attempt %d has the violations %v: %.200v", attempt, result.Report.ViolationCounts, err)
			return
		}
		t.Logf("attempt %d returned %v", attempt, err)
	}
	t.Errorf("none of %d runs has the expected failure", maxMutationAttempts)
}
