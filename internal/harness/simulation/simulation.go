// Package simulation runs the real member and broker logic under seeded faults, on
// the fake clock, network and disks of package simulated, and checks what clients saw.
//
// A schedule is a function of its seed. It draws a configuration, runs a workload
// while it injects faults, and heals them. It then requires that every call
// succeeds, that all members converge, and that the history passes package checker.
package simulation

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"holloway.example/rootcast/internal/harness/checker"
	"holloway.example/rootcast/internal/platform/event/simulated"
	"holloway.example/rootcast/internal/state/statemachine"
)

const (
	// recoveryTimeout bounds the time from the end of the faults until every member serves under a leader.
	recoveryTimeout = 20 * time.Second
	// progressTimeout bounds each later phase.
	progressTimeout = 2 * time.Minute
	// deadlineSlack covers the scheduling delay of a client's loop.
	deadlineSlack = time.Millisecond
	// maxFailureCount bounds the failures that a Result explains, besides those of its Report.
	maxFailureCount = 5
)

// Result is the outcome of one schedule.
type Result struct {
	// Err is nil if the schedule broke no promise and no invariant.
	Err error
	// History and Report are unset if the schedule panicked.
	History checker.History
	Report  *checker.Report
	// Coverage counts the faults that were injected and the events that they caused, by name.
	Coverage map[string]int
}

// schedule is the state of one run. One goroutine at a time uses it.
type schedule struct {
	world     *simulated.World
	random    *rand.Rand
	logOutput io.Writer
	logger    *slog.Logger
	settings  settings

	members []*memberNode
	brokers []*brokerNode
	nodes   []*node // of both
	network network
	faults  faultInjector
	load    load
	// operator is nil unless members change.
	operator *operator

	digests  digestTable
	failures []error
	coverage map[string]int

	// cleanups stop every replica that was ever opened. They run once isFinished, when nothing is recorded any more.
	cleanups   []func()
	isFinished bool
	logLevel   slog.LevelVar
}

// Run runs the schedule of seed, with 3 voters if seed is even and otherwise with 5.
// It writes the logs of all nodes to logOutput, unless that is nil.
func Run(seed uint64, logOutput io.Writer) Result { return runSchedule(seed, logOutput, variant{}) }

// RunWithMembershipChanges is Run, with an operator that changes the members during the faults.
func RunWithMembershipChanges(seed uint64, logOutput io.Writer) Result {
	return runSchedule(seed, logOutput, variant{changesMembers: true})
}

// RunWithSpares is RunWithMembershipChanges, in which the operator also adds spares, replaces members and denies certificates.
// A quarter of the schedules have the faults of a leaderChurn.
func RunWithSpares(seed uint64, logOutput io.Writer) Result {
	return runSchedule(seed, logOutput, variant{changesMembers: true, hasSpares: true, hasLeaderChurn: seed%8 >= 6})
}

// RunWithBursts is Run, with further clients that send bursts of commits and of wide reads.
func RunWithBursts(seed uint64, logOutput io.Writer) Result {
	return runSchedule(seed, logOutput, variant{hasBursts: true})
}

// RunWithInterruptedChanges is RunWithMembershipChanges, with the faults of a leaderChurn in place of random ones.
func RunWithInterruptedChanges(seed uint64, logOutput io.Writer) Result {
	return runSchedule(seed, logOutput, variant{changesMembers: true, hasLeaderChurn: true})
}

// RunWithSlowMachines is Run, with large commits and with slowFaultKinds. A quarter of the schedules also change the members.
func RunWithSlowMachines(seed uint64, logOutput io.Writer) Result {
	return runSchedule(seed, logOutput, variant{hasSlowMachines: true, changesMembers: seed%8 >= 6})
}

type variant struct {
	changesMembers, hasSpares, hasBursts, hasLeaderChurn, hasSlowMachines bool
	hasLocksAndFollowers, limitsMemory, limitsRate, forcesRecovery        bool
}

// runSchedule runs a schedule that ends with a rebooted sole voter twice: with a new witness, and with a forced recovery.
func runSchedule(seed uint64, logOutput io.Writer, selected variant) Result {
	result := newSchedule(seed, logOutput, selected).runAndCheck(selected)
	if result.Err == nil && result.Coverage[soleVoterEvent] > 0 {
		selected.forcesRecovery = true
		result.Err = newSchedule(seed, logOutput, selected).runAndCheck(selected).Err
	}
	return result
}

func newSchedule(seed uint64, logOutput io.Writer, selected variant) *schedule {
	world := simulated.NewWorld(seed)
	s := &schedule{world: world, random: world.Random, logOutput: logOutput, digests: newDigestTable(), coverage: map[string]int{laterElectionEvent: -1}}
	s.logLevel.Set(slog.LevelDebug)
	s.logger = s.newLogger("simulation")
	s.settings = drawSettings(seed, s.random)
	if selected.changesMembers {
		s.operator = &operator{schedule: s, minVoterCount: choose(s.random, 1, 2, 3, 3, 3, 3)}
		s.settings.LearnerCount = 0
		// A change takes several round trips under one leader.
		s.settings.FaultDuration, s.settings.MaxFaultInterval = max(s.settings.FaultDuration, 8*time.Second), 2*s.settings.MaxFaultInterval
	}
	if selected.hasSpares {
		s.operator.minVoterCount, s.settings.SpareDelay = 3, choose(s.random, 200*time.Millisecond, 600*time.Millisecond)
		s.settings.MaxOutage = max(s.settings.MaxOutage, 3*time.Second)
	}
	if selected.hasSlowMachines {
		s.settings.adaptToSlowMachines()
	}
	if selected.limitsRate {
		s.settings.FirstLevel, s.settings.GrantRate = statemachine.NewestLevel, choose[uint64](s.random, 20, 50, 200)
	}
	s.logger.Info("drew the settings", "settings", fmt.Sprintf("%+v", s.settings))
	return s
}

func (s *schedule) runAndCheck(selected variant) (result Result) {
	defer func() {
		if cause := recover(); cause != nil {
			s.failures = append(s.failures, fmt.Errorf("panic at %v: %v\n%s", s.world.Now(), cause, debug.Stack()))
		}
		s.load.close()
		result.Err, result.Coverage = errors.Join(s.failures...), s.coverage
	}()
	s.startCluster()
	s.load.start(s)
	if selected.hasBursts {
		s.load.startBursts()
	}
	if selected.hasSlowMachines {
		s.load.startLargeCommits()
	}
	if selected.hasLocksAndFollowers {
		s.load.startLocksAndFollowers()
	}
	s.injectAndHealFaults(selected)
	if selected.forcesRecovery {
		s.checkForcedRecovery()
		s.stopReplicas()
		return result
	}
	s.checkRecovery(selected)
	result.History = s.load.recorder.History()
	result.History.MayExceedQuota = selected.limitsMemory
	result.Report = checker.Check(result.History, deadlineSlack)
	s.failures = append(s.failures, result.Report.Err())
	s.coverage["unknown outcome, applied"] = result.Report.UnknownAppliedCount
	s.coverage["unknown outcome, not applied"] = result.Report.UnknownCount - result.Report.UnknownAppliedCount
	for _, m := range s.members {
		m.collectCounters()
	}
	s.stopReplicas()
	return result
}

func (s *schedule) stopReplicas() {
	s.isFinished = true
	s.logLevel.Set(slog.LevelError + 1)
	for _, b := range s.brokers {
		b.kill(true)
	}
	for _, cleanup := range s.cleanups {
		cleanup()
	}
	s.world.Run(recoveryTimeout)
}

func (s *schedule) injectAndHealFaults(selected variant) {
	s.world.Run(s.world.DrawDuration(0, 500*time.Millisecond))
	s.faults.schedule = s
	if s.operator != nil {
		s.operator.start()
	}
	if selected.limitsMemory {
		s.changeMemoryLimits()
	}
	if selected.hasLeaderChurn {
		newLeaderChurn(s).injectFaults(s.settings.FaultDuration)
	} else {
		s.faults.start(selected.hasSlowMachines)
		s.world.Run(s.settings.FaultDuration)
	}
	s.faults.healAll()
	if s.settings.Limits.CommitRecordCount != 0 {
		// A stalled link still loses commits, and past a small deduplication window their retries end as unknown.
		s.world.Run(max(s.network.drainTime-s.world.Now(), 0))
	}
}

func (s *schedule) checkRecovery(selected variant) {
	// A schedule that has already failed gets only the time that a majority needs for the final listing.
	timeout := recoveryTimeout / 4
	if s.operator != nil && s.operator.minVoterCount == 1 {
		s.world.Schedule(soleVoterDelay, func() { s.operator.resumeSoleVoter((*memberNode).restartWithNewWitness) })
	}
	if s.waitUntil("every member serves under a leader", recoveryTimeout, s.isRecovered) {
		timeout = progressTimeout
		if selected.limitsMemory {
			s.waitUntil("the memory limit is that of the smallest voter", recoveryTimeout, s.hasFinalMemoryLimit)
		}
		s.load.markHealed()
		s.waitUntil("every client has made progress", progressTimeout, s.load.hasProgressed)
	}
	s.load.stop()
	for _, b := range s.brokers {
		b.collectCounters()
	}
	s.waitUntil("the final listing returns", timeout, s.load.isFinished)
	s.waitUntil("all members have the same digest", timeout, s.hasConverged)
	if selected.hasSpares {
		s.waitUntil("every broker has the members and the denials", timeout, s.hasSpreadRoster)
	}
}

func (s *schedule) waitUntil(description string, timeout time.Duration, condition func() bool) bool {
	isMet := s.world.RunUntil(timeout, condition)
	if !isMet {
		s.addFailure("timed out after %v waiting until %s; members: %v", timeout, description, s.members)
	}
	return isMet
}

// isRecovered reports whether the members, and no other machines, are healthy.
func (s *schedule) isRecovered() bool {
	current := s.listCurrentMembers()
	return current != nil && !slices.ContainsFunc(s.members, func(m *memberNode) bool { return m.isHealthy() != slices.Contains(current, m) })
}

func (s *schedule) hasConverged() bool {
	current := s.listCurrentMembers()
	if current == nil {
		return false
	}
	expected := &current[0].snapshot
	return s.load.finalVersion <= expected.Version && !slices.ContainsFunc(current, func(m *memberNode) bool {
		return !m.isHealthy() || m.snapshot.Index != expected.Index || m.snapshot.Digest != expected.Digest
	})
}

func (s *schedule) addFailure(format string, arguments ...any) {
	err := fmt.Errorf("at %v: %s", s.world.Now(), fmt.Sprintf(format, arguments...))
	s.logger.Error("failure", "error", err)
	if len(s.failures) < maxFailureCount && !s.isFinished {
		s.failures = append(s.failures, err)
	}
}

func (s *schedule) countEvent(name string, hasOccurred bool) {
	if hasOccurred {
		s.coverage[name]++
	}
}

// newLogger returns a logger whose records carry name and the simulated time.
func (s *schedule) newLogger(name string) *slog.Logger {
	if s.logOutput == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(s.logOutput, &slog.HandlerOptions{
		Level: &s.logLevel,
		ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey {
				return slog.Duration(name, s.world.Now().Round(10*time.Microsecond))
			}
			return attribute
		},
	}))
}

// newRandom returns an independent source for one process.
func (s *schedule) newRandom() *rand.Rand { return rand.New(rand.NewPCG(s.random.Uint64(), 0)) }

func (s *schedule) drawChance(oneIn int) bool { return s.random.IntN(oneIn) == 0 }

func choose[T any](random *rand.Rand, options ...T) T { return options[random.IntN(len(options))] }
