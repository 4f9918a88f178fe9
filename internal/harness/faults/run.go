// Package faults injects faults into a cluster of real processes under load, and
// checks the history of its clients. See docs/testing.md.
package faults

import (
	"cmp"
	"context"
	"debug/buildinfo"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"time"

	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/checker"
	"holloway.example/rootcast/internal/platform/mutation"
)

const startTimeout = 2 * time.Minute

// Options describes where a plan runs.
type Options struct {
	// Binary is a rootcast executable with the build tag "mutation". See CheckBuildTag.
	Binary string
	// PreviousBinary, if set, is such an executable of an earlier release. See listBinaries.
	PreviousBinary string
	// Directory must not exist. It is removed after a run that passes. After a
	// failure it holds faults.log, history.json.gz, and the nodes' logs and data.
	Directory string
	// Mutation is the deliberate bug of every node.
	Mutation mutation.Fault
	// RecoveryTimeout is that of LoadConfig. A run that is expected to fail ends sooner with a short one.
	RecoveryTimeout time.Duration
	// KeepsFiles keeps Directory after a run that passes.
	KeepsFiles bool
	// Drivers is that of LoadConfig.
	Drivers []string
}

// Result describes a run.
type Result struct {
	// Report is nil if the load did not start.
	Report *checker.Report
	// RecoveryTime is the time from the end of the last fault until every member served.
	RecoveryTime time.Duration
}

// runner is the state of one run.
type runner struct {
	plan    Plan
	options Options
	events  *log.Logger
	network *devcluster.Network
	cluster *devcluster.Cluster
	// nodes holds the members and then the brokers.
	nodes, members []*node
	load           *Load
	// damageMutex is taken before any node's owner lock. See lockDamage.
	damageMutex sync.Mutex

	// cancel ends the faults and the waits for recovery.
	cancel       context.CancelFunc
	failureMutex sync.Mutex
	failures     []error
}

// Run executes plan on a new cluster. It returns an error if the history violates a
// rule, if the members do not recover or agree, or if a node exits on its own.
func Run(ctx context.Context, plan Plan, options Options) (Result, error) {
	if err := os.Mkdir(options.Directory, 0o700); err != nil {
		return Result{}, err
	}
	eventFile, err := os.Create(filepath.Join(options.Directory, "faults.log"))
	if err != nil {
		return Result{}, err
	}
	defer eventFile.Close()
	r := &runner{plan: plan, options: options, events: log.New(eventFile, "", log.Lmicroseconds), network: devcluster.NewNetwork()}
	defer r.network.Close()
	r.events.Print(plan)
	result, err := r.runCluster(ctx)
	if err != nil {
		r.events.Print(err)
		return result, err
	}
	if options.KeepsFiles {
		return result, nil
	}
	defer devcluster.RemoveOrphanedWitnesses()
	return result, os.RemoveAll(options.Directory)
}

// CheckBuildTag refuses an executable that would ignore the disk and clock faults.
func CheckBuildTag(binary string) error {
	info, err := buildinfo.ReadFile(binary)
	if err != nil {
		return fmt.Errorf("rootcast executable: %w", err)
	}
	if !slices.ContainsFunc(info.Settings, func(setting debug.BuildSetting) bool {
		return setting.Key == "-tags" && slices.Contains(strings.Split(setting.Value, ","), "mutation")
	}) {
		return fmt.Errorf("executable %q was built without -tags mutation, which disk and clock faults need", binary)
	}
	return nil
}

func (r *runner) runCluster(parent context.Context) (result Result, err error) {
	ctx, cancel := context.WithCancel(parent)
	defer cancel()
	r.cancel = cancel
	if err := r.startCluster(ctx); err != nil {
		return result, fmt.Errorf("start cluster: %w", err)
	}
	loadConfig := LoadConfig{Endpoints: r.listEndpoints(), Seed: r.plan.Seed, RecoveryTimeout: r.options.RecoveryTimeout, Drivers: r.options.Drivers}
	loadConfig.AbandonsArrivals, loadConfig.HasPreviousRelease = r.plan.AbandonsArrivals, r.options.PreviousBinary != ""
	if r.load, err = DialLoad(ctx, loadConfig); err != nil {
		r.reportFailure(err)
		return result, r.stopCluster()
	}
	result.RecoveryTime = r.runFaults(ctx)
	r.load.Close()
	err = errors.Join(parent.Err(), r.stopCluster())
	history := r.load.History()
	result.Report = CheckHistory(history)
	if err = errors.Join(err, result.Report.Err()); err != nil || r.options.KeepsFiles {
		err = errors.Join(err, WriteHistory(filepath.Join(r.options.Directory, "history.json.gz"), history))
	}
	return result, err
}

func (r *runner) startCluster(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	r.cluster, err = devcluster.Start(ctx, devcluster.Options{
		Binary: r.listBinaries(0, 1)[0], Directory: r.options.Directory,
		MemberCount: r.plan.MemberCount, SpareCount: r.plan.SpareCount, BrokerCount: r.plan.BrokerCount, Fanout: r.plan.Fanout,
		ExtraMemberArguments: r.plan.MemberArguments,
		Environment: []string{
			devcluster.RaceOptions, mutation.EnvironmentVariable + "=" + string(r.options.Mutation),
		},
		BeforeStart: r.configureNodes,
	})
	if err != nil {
		return err
	}
	for _, started := range r.nodes {
		started.watchProcess()
	}
	return nil
}

// configureNodes routes every connection between nodes through a proxy, and applies the plan's settings.
func (r *runner) configureNodes(cluster *devcluster.Cluster) error {
	for index, arguments := range r.plan.BrokerArguments {
		cluster.Brokers[index].Argv = append(cluster.Brokers[index].Argv, arguments...)
	}
	for _, member := range cluster.Members {
		member.Environment = append(member.Environment, fmt.Sprint("GOMAXPROCS=", r.plan.MemberProcCount))
	}
	for index, dialer := range cluster.Nodes() {
		added := &node{Node: dialer, reportFailure: r.reportFailure, injectionPath: filepath.Join(cluster.Directory, dialer.Name+".injection")}
		random := rand.New(rand.NewPCG(r.plan.Seed, ^uint64(index)))
		added.drawBinary = func() string { return drawElement(random, r.listBinaries(index, len(cluster.Members))) }
		dialer.Argv[0] = added.drawBinary()
		added.saveInjection()
		dialer.Environment = append(dialer.Environment, mutation.InjectionVariable+"="+added.injectionPath)
		r.nodes = append(r.nodes, added)
	}
	r.members = r.nodes[:len(cluster.Members)]
	return r.network.RouteLinks(cluster)
}

func (r *runner) listEndpoints() []string {
	var endpoints []string
	for _, broker := range r.cluster.Brokers {
		endpoints = append(endpoints, broker.Endpoint)
	}
	return endpoints
}

// runFaults runs the load from its start to the final listing.
func (r *runner) runFaults(ctx context.Context) (recoveryTime time.Duration) {
	r.reportFailure(r.load.monitor.waitForStatus(ctx, checkMembersServe))
	if !r.plan.IsQuiet {
		r.load.Start()
	}
	var sequences sync.WaitGroup
	for index, sequence := range r.plan.Sequences {
		sequences.Go(func() { r.runSequence(ctx, index, sequence) })
	}
	sequences.Wait()
	r.logEvent("all faults have ended")
	if r.plan.IsQuiet {
		r.load.Start()
	}
	recoveryTime, err := r.load.Finish(ctx)
	r.reportFailure(err)
	r.logEvent("the load has ended")
	r.reportFailure(r.load.RecordFinalListing(ctx))
	return recoveryTime
}

// stopCluster stops the nodes, and returns all failures of the run.
func (r *runner) stopCluster() error {
	for _, stopped := range r.nodes {
		stopped.isExitExpected.Store(true)
	}
	r.reportFailure(r.cluster.Stop())
	for _, stopped := range r.nodes {
		r.reportFailure(stopped.CheckLog())
	}
	r.failureMutex.Lock()
	defer r.failureMutex.Unlock()
	return errors.Join(r.failures...)
}

// reportFailure makes the run fail and ends its faults, unless err is nil.
func (r *runner) reportFailure(err error) {
	if err == nil {
		return
	}
	r.failureMutex.Lock()
	defer r.failureMutex.Unlock()
	r.failures = append(r.failures, err)
	r.cancel()
}

// logEvent writes a line with the wall time of the nodes' logs, and the time of the history.
func (r *runner) logEvent(format string, arguments ...any) {
	r.events.Printf("%.3fs %s", r.load.readTime().Seconds(), fmt.Sprintf(format, arguments...))
}

// listBinaries returns the executables from which each start of the node at index draws. A member cannot run
// a release below the store's feature level. With an odd seed, the first member therefore bootstraps the store
// with the previous release and keeps it, which holds the level down. With an even seed, only brokers run that release.
func (r *runner) listBinaries(index, memberCount int) []string {
	current, previous := r.options.Binary, cmp.Or(r.options.PreviousBinary, r.options.Binary)
	switch isOdd := r.plan.Seed%2 == 1; {
	case r.plan.StartsOnPreviousRelease, isOdd && index == 0:
		return []string{previous}
	case !isOdd && index < memberCount:
		return []string{current}
	}
	return []string{current, current, previous}
}
