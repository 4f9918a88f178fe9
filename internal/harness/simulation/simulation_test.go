package simulation_test

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"maps"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"

	"holloway.example/rootcast/internal/harness/simulation"
	"holloway.example/rootcast/internal/platform/slab"
)

const (
	defaultScheduleCount = 200
	shortScheduleCount   = 10
)

var (
	firstSeed     = flag.Uint64("seed", 0, "seed of the first schedule")
	scheduleCount = flag.Uint64("schedules", defaultScheduleCount, "number of schedules, with consecutive seeds")
	shouldLog     = flag.Bool("log", false, "print the logs of all nodes and clients; use it with -schedules=1")
)

// A tree node that is read after it was freed then has no valid contents.
func init() { slab.ClearOnFree.Store(true) }

func TestMain(m *testing.M) {
	flag.Parse()
	if testing.Short() {
		*scheduleCount = min(*scheduleCount, shortScheduleCount)
	}
	m.Run()
}

type scheduleRunner func(seed uint64, logOutput io.Writer) simulation.Result

// runSchedules runs count schedules on all processors. It passes each result to
// visit, one at a time, and starts no more once that has returned false.
func runSchedules(run scheduleRunner, first, count uint64, logOutput io.Writer, visit func(seed uint64, result simulation.Result) bool) {
	var group errgroup.Group
	var mutex sync.Mutex
	isStopped := false
	group.SetLimit(runtime.GOMAXPROCS(0))
	for seed := first; seed < first+count; seed++ {
		mutex.Lock()
		shouldStart := !isStopped
		mutex.Unlock()
		if !shouldStart {
			break
		}
		group.Go(func() error {
			result := run(seed, logOutput)
			mutex.Lock()
			defer mutex.Unlock()
			isStopped = isStopped || !visit(seed, result)
			return nil
		})
	}
	_ = group.Wait() // no function returns an error
}

func TestSchedules(t *testing.T) {
	checkSchedules(t, simulation.Run, *scheduleCount,
		"election after the first", "checkpoint installed", "rejoin", "second bootstrap", "suspension after a disk error", "crash in a disk operation",
		"unknown outcome, applied", "unknown outcome, not applied", "commit resolved by a retry",
		"call: barrier, succeeded", "call: barrier, barrier aborted",
		"watch compared snapshots", "watch resumed from the whole state", "call: renew, succeeded", "call: renew, unavailable",
		"hedged read that won", "hedged commit that won", "request queued in a send window")
}

func TestSchedulesWithBursts(t *testing.T) {
	checkSchedules(t, simulation.RunWithBursts, (*scheduleCount+49)/50, "wide read", "request queued in a send window")
}

func TestSchedulesWithSlowMachines(t *testing.T) {
	checkSchedules(t, simulation.RunWithSlowMachines, (*scheduleCount+4)/5,
		"hedged read that won", "hedged commit that won", "move from a slow parent", "handover by a slow leader", "append held without congestion window",
		"fragment of a staged commit", "election during a staged commit", "staged commit loaded from a checkpoint or log", "member added",
		"large commit dropped by a withdrawal")
}

func TestSchedulesWithLocksAndFollowers(t *testing.T) {
	checkSchedules(t, simulation.RunWithLocksAndFollowers, (*scheduleCount+9)/10,
		"call: lock, succeeded", "call: lock, lease expired", "call: unlock, succeeded", "followed key", "followed suffix", "followed value ended")
}

func TestSchedulesWithMemoryLimits(t *testing.T) {
	checkSchedules(t, simulation.RunWithMemoryLimits, (*scheduleCount+4)/5, "call: commit, quota exceeded", "export aborted for memory", "checkpoint installed",
		"import refused for memory")
}

func TestSchedulesWithRateLimit(t *testing.T) {
	checkSchedules(t, simulation.RunWithRateLimit, (*scheduleCount+9)/10, "commit refused by a rate limit", "commit timed out in a rate queue")
}

func TestMembershipChanges(t *testing.T) {
	checkSchedules(t, simulation.RunWithMembershipChanges, (*scheduleCount+9)/10,
		"member added", "member removed", "leadership transferred", "change refused", "fault: rolled-back disk", "fault: wiped disk")
}

func TestSpares(t *testing.T) {
	checkSchedules(t, simulation.RunWithSpares, (*scheduleCount+9)/10, "spare promoted", "member replaced", "certificate denied", "member removed")
}

// About 2% of the schedules end with a rebooted sole voter, so the default seeds can lack one.
func TestForcedRecoveryOfSoleVoter(t *testing.T) {
	if testing.Short() {
		t.Skip("-short omits the search for a rare schedule")
	}
	hasForced := false
	runSchedules(simulation.RunWithMembershipChanges, 0, 5*defaultScheduleCount, nil, func(seed uint64, result simulation.Result) bool {
		if result.Err != nil {
			t.Errorf("seed %d of TestMembershipChanges failed: %v", seed, result.Err)
		}
		hasForced = hasForced || result.Coverage["sole voter resumed"] > 0
		return !hasForced
	})
	if !hasForced {
		t.Errorf("none of %d schedules forced a recovery", 5*defaultScheduleCount)
	}
}

func TestInterruptedChanges(t *testing.T) {
	checkSchedules(t, simulation.RunWithInterruptedChanges, (*scheduleCount+9)/10, "member added", "member removed", "sync stalled during an interrupted change")
}

// checkSchedules runs count schedules, and requires each of expectedEvents in a twentieth of them, and in one at least.
func checkSchedules(t *testing.T, run scheduleRunner, count uint64, expectedEvents ...string) {
	var logOutput io.Writer
	if *shouldLog {
		logOutput = t.Output()
	}
	scheduleCounts, eventCounts := map[string]int{}, map[string]int{}
	runSchedules(run, *firstSeed, count, logOutput, func(seed uint64, result simulation.Result) bool {
		if result.Err != nil {
			t.Errorf("seed %d failed: %v\nreplay: go test ./internal/harness/simulation -run %s -schedules=1 -seed=%d -log", seed, result.Err, t.Name(), seed)
		}
		for name, count := range result.Coverage {
			scheduleCounts[name] += min(count, 1)
			eventCounts[name] += count
		}
		return true
	})
	var table strings.Builder
	for _, name := range slices.Sorted(maps.Keys(eventCounts)) {
		fmt.Fprintf(&table, "\n%-50s %9d %10d", name, scheduleCounts[name], eventCounts[name])
	}
	t.Logf("coverage of %d schedules:\n%-50s %9s %10s%s", count, "event", "schedules", "total", &table)
	if *scheduleCount < defaultScheduleCount {
		return
	}
	for _, name := range expectedEvents {
		if minCount := max(int(count/20), 1); scheduleCounts[name] < minCount {
			t.Errorf("%d schedules had the event %q, expected at least %d", scheduleCounts[name], name, minCount)
		}
	}
}

func TestSeedReplaysIdentically(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+max(*scheduleCount/25, 1); seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			var firstLog, secondLog bytes.Buffer
			first, second, unlogged := simulation.Run(seed, &firstLog), simulation.Run(seed, &secondLog), simulation.Run(seed, nil)
			secondLines := strings.Split(secondLog.String(), "\n")
			for index, line := range strings.Split(firstLog.String(), "\n") {
				if other := secondLines[min(index, len(secondLines)-1)]; line != other {
					t.Fatalf("log line %d differs between two runs:\n%s\n%s", index+1, line, other)
				}
			}
			if len(first.History.Operations) == 0 || !reflect.DeepEqual(first.History, second.History) ||
				!reflect.DeepEqual(first.History, unlogged.History) {
				t.Errorf("the histories are empty or differ: they have %d, %d and, without a log, %d operations",
					len(first.History.Operations), len(second.History.Operations), len(unlogged.History.Operations))
			}
		})
	}
}
