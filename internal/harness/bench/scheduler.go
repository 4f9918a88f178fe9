package bench

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"holloway.example/rootcast/internal/harness/bench/keyspace"
	"holloway.example/rootcast/internal/harness/bench/report"
	"holloway.example/rootcast/internal/harness/bench/target"
	"holloway.example/rootcast/internal/model/kv"
)

const (
	// queryRate is the rate of counts and of range reads. A scan of the whole queue can sustain it.
	queryRate      = 5
	newestJobCount = 20
	// competitionTimeoutFactor multiplies --timeout for calls that wait for their competitors, and for a log's backlog.
	competitionTimeoutFactor = 6
)

// schedulerPhases is in the order of the run. Only claim changes the queue.
var schedulerPhases = []struct {
	name string
	call target.Call // empty if no store emulates it
	run  func(s *schedulerRun, ctx context.Context, description report.Phase) error
}{
	{"count", "", (*schedulerRun).measureCounts},
	{"newest", "", (*schedulerRun).measureNewest},
	{"head", "", (*schedulerRun).measureHead},
	{"claim", target.CallMoveFirst, (*schedulerRun).measureClaims},
	{"archive", target.CallMovePrefix, (*schedulerRun).measureArchives},
	{"events", target.CallEventLog, (*schedulerRun).measureEvents},
	{"lock_few", target.CallLock, (*schedulerRun).measureFewContenders},
	{"lock_many", target.CallLock, (*schedulerRun).measureManyContenders},
}

func listSchedulerPhaseNames() (names []string) {
	for _, next := range schedulerPhases {
		names = append(names, next.name)
	}
	return names
}

// schedulerRun is the state of the scheduler workload. Its fields are immutable once the first phase begins.
type schedulerRun struct {
	generator *generator
	// clients are on the endpoints in turn.
	clients []schedulerClient
	// prefix has all keys of the workload.
	prefix, queuePrefix, claimedPrefix string
}

type schedulerClient struct {
	target.Scheduler
	session *session
}

// runScheduler measures each of a job scheduler's operations for --duration.
func (g *generator) runScheduler(ctx context.Context) error {
	s := &schedulerRun{generator: g, prefix: keyspace.GeneratorPrefix(0) + "scheduler/"}
	s.queuePrefix, s.claimedPrefix = s.prefix+"queue/", s.prefix+"claimed/"
	if err := s.connectClients(ctx); err != nil {
		return err
	}
	if err := g.waitForStart(ctx); err != nil {
		return err
	}
	selected := g.config.selectPhases(listSchedulerPhaseNames())
	for _, next := range schedulerPhases {
		if slices.Contains(selected, next.name) {
			g.noteEmulation(next.call)
			if err := next.run(s, ctx, report.Phase{Name: next.name, IsHeadline: true}); err != nil {
				return fmt.Errorf("phase %s: %w", next.name, err)
			}
		}
	}
	return nil
}

// connectClients fills the queue, and hands its token to each client.
func (s *schedulerRun) connectClients(ctx context.Context) error {
	g := s.generator
	sessions, err := g.connectSessions(ctx, g.listEndpoints(noEndpoint), max(g.config.workerCount, g.config.contenderCount, fewContenderCount))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	var version uint64
	for indexes := range slices.Chunk(listRanks(g.config.queueLength), loadBatchKeyCount) {
		var puts []kv.Operation
		for _, index := range indexes {
			puts = append(puts, s.buildPut(s.queuePrefix, index))
		}
		if version, err = g.control.Commit(ctx, puts); err != nil {
			return fmt.Errorf("fill the queue: %w", err)
		}
	}
	for _, connected := range sessions {
		opener, ok := connected.Session.(target.SchedulerOpener)
		if !ok {
			return fmt.Errorf("--target %s does not support --workload scheduler", g.config.Target)
		}
		if _, err := connected.Read(ctx, []string{s.prefix + "absent"}, version); err != nil {
			return fmt.Errorf("read the queue's version %d: %w", version, err)
		}
		s.clients = append(s.clients, schedulerClient{opener.OpenScheduler(), connected})
	}
	return nil
}

// buildPut returns the put of an element of a sequence. The keys under prefix sort by index, and the value does not depend on prefix.
func (s *schedulerRun) buildPut(prefix string, index int) kv.Operation {
	value := s.generator.values.Append(nil, keyspace.NewKey(keyspace.KindData, index), keyspace.LoadWriteID)
	return kv.Operation{Kind: kv.OperationPut, Key: fmt.Sprintf("%s%010d", prefix, index), Value: value}
}

// checkPuts returns an error unless entries has exactly the keys and values of puts, in order.
func checkPuts(entries []kv.Entry, puts []kv.Operation) error {
	for index, put := range puts[:min(len(puts), len(entries))] {
		if entry := entries[index]; entry.Key != put.Key || !slices.Equal(entry.Value, put.Value) {
			return fmt.Errorf("entry %d is %q with value %.16x, expected %q with value %.16x", index, entry.Key, entry.Value, put.Key, put.Value)
		}
	}
	if len(entries) != len(puts) {
		return fmt.Errorf("there are %d entries, expected %d", len(entries), len(puts))
	}
	return nil
}

func (s *schedulerRun) drawClient(r *request) schedulerClient {
	return s.clients[r.random.IntN(len(s.clients))]
}

// measureOpenLoop runs requests at rate, for the warm-up and one phase.
func (s *schedulerRun) measureOpenLoop(ctx context.Context, description report.Phase, rate float64, run func(*request)) error {
	g := s.generator
	return g.runTraffic(ctx, []stream{newStream(report.MetricOperation, rate, run)}, func() error {
		return g.measurePhase(ctx, description, g.config.duration)
	})
}

// measureCompetition has count competitors repeat run, for warmup and one phase. A competitor stops early if run
// returns false, and the phase ends when all have.
func (s *schedulerRun) measureCompetition(ctx context.Context, description report.Phase, count int, warmup time.Duration, run func(r *request, index int) bool) error {
	g := s.generator
	if warmup == 0 {
		g.beginPhase(ctx, description)
	}
	running, stop := context.WithCancel(ctx)
	var competitors sync.WaitGroup
	defer competitors.Wait()
	defer stop()
	for index := range count {
		competitors.Go(func() {
			deadlines := deadlineSource{parent: ctx, timeout: competitionTimeoutFactor * g.config.timeout}
			for hasWork := true; hasWork && running.Err() == nil; {
				now := time.Now()
				r := g.newRequest(deadlines.getContext(now), now, uint64(index))
				hasWork = run(r, index)
				r.release()
			}
		})
	}
	go func() {
		competitors.Wait()
		stop()
	}()
	if warmup > 0 && sleep(running, warmup) == nil {
		g.beginPhase(ctx, description)
	}
	defer g.startProfiles(running, description.Name, g.config.duration)()
	// An early end of running is no error.
	_ = sleep(running, g.config.duration)
	g.endPhase(ctx)
	return context.Cause(ctx)
}

func (s *schedulerRun) measureCounts(ctx context.Context, description report.Phase) error {
	return s.measureOpenLoop(ctx, description, queryRate, func(r *request) {
		count, err := s.drawClient(r).Count(r.ctx, s.queuePrefix)
		if expected := s.generator.config.queueLength; r.finishCall(report.MetricOperation, 1, err) && count != expected {
			s.generator.recordViolation(fmt.Errorf("count of %q is %d, expected %d", s.queuePrefix, count, expected))
		}
	})
}

func (s *schedulerRun) measureHead(ctx context.Context, description report.Phase) error {
	return s.measureRanges(ctx, description, false, []kv.Operation{s.buildPut(s.queuePrefix, 0)})
}

func (s *schedulerRun) measureNewest(ctx context.Context, description report.Phase) error {
	var expected []kv.Operation
	for offset := range newestJobCount {
		expected = append(expected, s.buildPut(s.queuePrefix, s.generator.config.queueLength-1-offset))
	}
	return s.measureRanges(ctx, description, true, expected)
}

func (s *schedulerRun) measureRanges(ctx context.Context, description report.Phase, isReverse bool, expected []kv.Operation) error {
	return s.measureOpenLoop(ctx, description, queryRate, func(r *request) {
		entries, err := s.drawClient(r).ListRange(r.ctx, s.queuePrefix, len(expected), isReverse)
		if r.finishCall(report.MetricOperation, len(expected), err) {
			s.reportViolation("range of the queue", checkPuts(entries, expected))
		}
	})
}

// reportViolation does nothing if err is nil.
func (s *schedulerRun) reportViolation(subject string, err error) {
	if err != nil {
		s.generator.recordViolation(fmt.Errorf("%s: %w", subject, err))
	}
}
