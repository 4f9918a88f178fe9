package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/bench/keyspace"
	"holloway.example/rootcast/internal/harness/bench/ledger"
	"holloway.example/rootcast/internal/harness/bench/report"
	"holloway.example/rootcast/internal/harness/bench/target"
)

// setupTimeout limits each step of the setup, the wait for other generators included.
const setupTimeout = 10 * time.Minute

type workload struct {
	run func(g *generator, ctx context.Context) error
	// flagDefaults overrides the scale's.
	flagDefaults map[string]string
	// writesData is true if the workload overwrites bulk-loaded keys.
	writesData        bool
	needsRelays       bool
	controlsProcesses bool
	// slowsNodes is true if the workload needs a proxy on each link.
	slowsNodes bool
	// hasLargeJob is true if the workload takes --ranks, and exchangesAddresses if it takes --exchange-mode.
	hasLargeJob, exchangesAddresses bool
	// phaseNames holds the names that --phases selects from.
	phaseNames []string
	// garbageFactor, unless it is zero, is the generator's rate of garbage as a multiple of that in jobs.
	garbageFactor float64
}

var workloads = map[string]workload{
	"jobs":        {run: (*generator).runJobs},
	"zipf":        {run: (*generator).runZipf, writesData: true},
	"exchange":    {run: (*generator).runExchange, hasLargeJob: true, exchangesAddresses: true},
	"saturate":    {run: (*generator).runSaturate, writesData: true, flagDefaults: map[string]string{"duration": "40s"}},
	"soak":        {run: (*generator).runSoak, flagDefaults: map[string]string{"duration": "30m"}},
	"watch":       {run: (*generator).runWatch},
	"lease":       {run: (*generator).runLease},
	"storm":       {run: (*generator).runStorm, needsRelays: true},
	"lag":         {run: (*generator).runLag, needsRelays: true, controlsProcesses: true},
	"failover":    {run: (*generator).runFailover, needsRelays: true, controlsProcesses: true},
	"cold":        {run: (*generator).runCold, needsRelays: true, flagDefaults: map[string]string{"warmup": "0s", "duration": "30s"}},
	"restart-job": {run: (*generator).runRestartJob, hasLargeJob: true, exchangesAddresses: true},
	"ensemble":    {run: (*generator).runEnsemble, exchangesAddresses: true, garbageFactor: 8},
	"start-faults": {
		run: (*generator).runStartFaults, hasLargeJob: true, exchangesAddresses: true, needsRelays: true, controlsProcesses: true,
		phaseNames: startFaultNames,
	},
	"scheduler": {
		run: (*generator).runScheduler, garbageFactor: 8,
		phaseNames: listSchedulerPhaseNames(), flagDefaults: map[string]string{"duration": "10s", "warmup": "2s"},
	},
	"noisy": {
		run: (*generator).runNoisy, needsRelays: true, garbageFactor: 32,
		phaseNames: heavyActivityNames, flagDefaults: map[string]string{"duration": "15s"},
	},
	"degraded": {
		run: (*generator).runDegraded, needsRelays: true, controlsProcesses: true, slowsNodes: true,
		phaseNames: slowdownNames, flagDefaults: map[string]string{"duration": "15s"},
	},
	"restart": {
		run: (*generator).runRestart, needsRelays: true, controlsProcesses: true,
		flagDefaults: map[string]string{"sessions": "10000", "connections": "4"},
	},
}

// generator is the state of one run in one process.
//
// One goroutine, the controller, runs the workload's function: it connects
// sessions, starts traffic, switches phases and injects faults. Each request in flight
// has a goroutine of its own, and takes only sharded locks unless it goes wrong.
type generator struct {
	// These are immutable once traffic starts.
	config  *config
	cluster target.Cluster
	logger  *slog.Logger
	// errorOutput is the logger's output. It is safe for concurrent use.
	errorOutput io.Writer
	values      keyspace.Values
	writesData  bool
	ledger      *ledger.Ledger
	// loadVersions holds the version of each batch of the bulk load, or 0 if this process did not load it.
	loadVersions []uint64
	// control is the controller's session, on endpoint 0.
	control *session
	// network is nil unless the workload slows nodes.
	network *devcluster.Network

	// roundDrivers is empty, or runs the jobs' rounds. It changes only while no open loop runs.
	roundDrivers []*pipelineDriver

	// These are safe for concurrent use.
	monitor           *monitor
	phase             atomic.Pointer[phase]
	timelineStart     atomic.Pointer[time.Time]
	hasMissedDeadline atomic.Bool
	requests          sync.Pool
	_                 [64]byte // keeps the counters off the cache lines that every request reads
	writeSequence     atomic.Uint64
	jobSequence       atomic.Uint64

	// These belong to the controller.
	random       *rand.Rand
	connections  []target.Connection
	usageSampler sync.WaitGroup
	// stopTimeline completes the timeline of result.
	stopTimeline func()
	// stormRoundCount is equal in all generators.
	stormRoundCount uint64
	// findingsMutex guards the violations and failures of result.
	findingsMutex sync.Mutex
	result        report.Report
}

func newGenerator(settings *config, errorOutput io.Writer) *generator {
	g := &generator{
		errorOutput:  errorOutput,
		config:       settings,
		stopTimeline: func() {},
		logger:       slog.New(slog.NewTextHandler(errorOutput, nil)),
		values:       keyspace.Values{Seed: settings.Seed},
		writesData:   workloads[settings.Workload].writesData,
		random:       rand.New(rand.NewPCG(settings.Seed, uint64(settings.generatorIndex))),
		result:       report.Report{Parameters: settings.Parameters, GeneratorIndex: settings.generatorIndex},
	}
	g.monitor = newMonitor(settings.generatorIndex == 0, g.logger)
	g.phase.Store(newUnmeasuredPhase())
	return g
}

func runBenchmark(ctx context.Context, settings *config, open target.Opener, progress io.Writer) (*report.Report, error) {
	g := newGenerator(settings, progress)
	defer prepareHeap(settings.getReadShare() * max(1, workloads[settings.Workload].garbageFactor))()

	// A path that cannot be written is reported before the run, not after it.
	if settings.profileDirectory != "" {
		if err := os.MkdirAll(settings.profileDirectory, 0o755); err != nil {
			return nil, fmt.Errorf("--profile-directory: %w", err)
		}
	}
	outputs := map[string]*os.File{}
	for flag, path := range map[string]string{"--output": settings.outputPath, "--output-summary": settings.summaryPath} {
		if path == "" {
			continue
		}
		output, err := os.Create(path)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", flag, err)
		}
		defer output.Close()
		outputs[flag] = output
	}
	if err := g.runWithinDeadline(ctx, open); err != nil {
		return nil, err
	}

	g.collectPhases()
	for flag, output := range outputs {
		if err := errors.Join(report.Write(output, &g.result, g.ledger, flag == "--output-summary"), output.Close()); err != nil {
			return nil, fmt.Errorf("%s: %w", flag, err)
		}
	}
	// With several generators, only Merge knows all writes.
	if settings.GeneratorCount == 1 {
		g.result.VerifySpans(g.ledger)
	}
	return &g.result, nil
}

func (g *generator) runOnCluster(ctx context.Context, open target.Opener) (err error) {
	options := g.config.cluster
	if !g.config.isAttached() {
		if options.Directory == "" {
			options.Directory, err = os.MkdirTemp("", "rootcast-bench-")
			if err != nil {
				return err
			}
			defer func() {
				if !g.hasMissedDeadline.Load() {
					err = errors.Join(err, os.RemoveAll(options.Directory))
				}
			}()
		}
		g.logger.Info("starting the cluster", "members", options.MemberCount, "brokers", options.BrokerCount, "directory", options.Directory)
	}
	if workloads[g.config.Workload].slowsNodes {
		g.network = devcluster.NewNetwork()
		defer g.network.Close()
		options.BeforeStart = g.prepareSlowdowns
	}
	openContext, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	g.cluster, err = open(openContext, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, g.closeConnections(), g.cluster.Close()) }()
	var filesystem unix.Statfs_t
	if unix.Statfs(options.Directory, &filesystem) == nil && filesystem.Type == unix.TMPFS_MAGIC {
		g.logger.Warn("the data directory is in memory, so fsync is free: set --directory", "directory", options.Directory)
	}

	g.monitor.addCluster(g.cluster)
	var background sync.WaitGroup
	defer background.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	background.Go(func() { g.monitor.samplePeriodically(ctx) })
	background.Go(func() { g.logProgress(ctx) })
	defer func() { g.stopTimeline() }()
	if err := g.prepareStore(ctx); err != nil {
		return err
	}
	stopOtherUser, err := g.startOtherUser(ctx)
	if err != nil {
		return err
	}
	if err := errors.Join(workloads[g.config.Workload].run(g, ctx), stopOtherUser()); err != nil {
		return err
	}
	return errors.Join(context.Cause(ctx), g.deleteJobs(ctx))
}

// addNote reports a way in which the run departs from its definition.
func (g *generator) addNote(note string) {
	g.logger.Warn(note)
	g.result.Notes = append(g.result.Notes, note)
}

// noteEmulation adds a note if the target lacks call.
func (g *generator) noteEmulation(call target.Call) {
	description := g.cluster.DescribeEmulation(call)
	if note := fmt.Sprintf("%s is emulated by %s", call, description); description != "" && !slices.Contains(g.result.Notes, note) {
		g.addNote(note)
	}
}

func (g *generator) recordViolation(err error) {
	g.findingsMutex.Lock()
	defer g.findingsMutex.Unlock()
	g.result.Violations.Record(err)
	if g.result.Violations.Count <= report.MaxExampleCount {
		g.logger.Error("violation", "error", err)
	}
}

// recordFailure records a failed call that has no request.
func (g *generator) recordFailure(scheduledPhase *phase, scheduled time.Time, metric report.Metric, err error) {
	g.recordSessionFailure(scheduledPhase, scheduled, metric, nil, report.StageCalled, err)
}

// recordSessionFailure records a failed call of caller, which may be nil.
func (g *generator) recordSessionFailure(scheduledPhase *phase, scheduled time.Time, metric report.Metric, caller *session, stage report.Stage, err error) {
	second := g.findSecond(scheduled)
	shard := scheduledPhase.lockShard(rand.Uint32())
	shard.traffic.FailedCount++
	if errors.Is(err, errBacklog) {
		shard.traffic.UnsentCount++
		stage = report.StageUnsent
	}
	shard.timeline.GetSecond(second).FailedCount++
	shard.recordInfiniteLatency(second, metric)
	shard.mutex.Unlock()

	broker := strconv.Itoa(g.config.generatorIndex)
	if caller != nil {
		broker += "/" + strconv.Itoa(caller.endpointIndex)
	}
	failure := report.NewFailure(metric, stage, broker, scheduled, err)
	g.findingsMutex.Lock()
	defer g.findingsMutex.Unlock()
	g.result.Failures.Record(failure)
}

// sleep waits for duration, or until ctx ends.
func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
