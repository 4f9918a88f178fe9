package bench

import (
	"cmp"
	"context"
	"debug/buildinfo"
	"encoding/json"
	"errors"
	"fmt"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/google/renameio/v2"
	"golang.org/x/sync/errgroup"

	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/bench/report"
	"holloway.example/rootcast/internal/platform/mutation"
)

const (
	outputDelay = 20 * time.Millisecond
	// A node that is short of CPU runs for cpuRunTime in every cpuPeriod.
	cpuRunTime, cpuPeriod = 10 * time.Millisecond, 40 * time.Millisecond
	bandwidthShare        = 0.9
	syncSlowdownFactor    = 10
	// operationsPerSync counts the write and the fsync, each of which mutation.Injection delays.
	operationsPerSync = 2
)

// slowdownNames have the form ROLE_KIND. The role "followers" is two followers at once.
var slowdownNames = []string{
	"relay_delay", "relay_cpu", "relay_bandwidth",
	"follower_delay", "follower_cpu", "follower_bandwidth", "follower_sync",
	"leader_delay", "leader_cpu", "leader_bandwidth", "leader_sync",
	"followers_delay", "followers_cpu", "followers_bandwidth", "followers_sync",
}

// nodeLoad describes a member or relay in the phase before a slowdown.
type nodeLoad struct {
	node           *devcluster.Node
	bytesPerSecond float64
	metrics        report.NodeSample
}

// prepareSlowdowns puts a proxy on each link, and gives each member an injection file.
func (g *generator) prepareSlowdowns(cluster *devcluster.Cluster) error {
	for _, member := range cluster.Members {
		member.Environment = append(member.Environment, mutation.InjectionVariable+"="+getInjectionPath(member))
		if err := setDiskDelay(member, 0); err != nil {
			return err
		}
	}
	return g.network.RouteLinks(cluster)
}

func getInjectionPath(member *devcluster.Node) string { return member.DataDirectory + ".injection" }

func setDiskDelay(member *devcluster.Node, delay time.Duration) error {
	contents, err := json.Marshal(mutation.Injection{DiskDelay: delay})
	return errors.Join(err, renameio.WriteFile(getInjectionPath(member), contents, 0o600))
}

func isMutationBuild(binary string) bool {
	info, err := buildinfo.ReadFile(binary)
	return err == nil && slices.ContainsFunc(info.Settings, func(setting debug.BuildSetting) bool {
		return setting.Key == "-tags" && slices.Contains(strings.Split(setting.Value, ","), "mutation")
	})
}

// selectSlowdowns returns the slowdowns of --phases that the cluster supports, and notes the others.
func (g *generator) selectSlowdowns() (names []string) {
	canSlowSyncs := isMutationBuild(g.cluster.Members()[0].Argv[0])
	for _, name := range g.config.selectPhases(slowdownNames) {
		switch role, kind, _ := strings.Cut(name, "_"); {
		case role == "followers" && g.config.MemberCount < 5:
			if slices.Contains(g.config.phases, role) || slices.Contains(g.config.phases, name) {
				g.addNote(name + " did not run: it needs --members 5")
			}
		case kind == "sync" && !canSlowSyncs:
			g.addNote(name + " did not run: it needs nodes that were built with -tags mutation")
		default:
			names = append(names, name)
		}
	}
	return names
}

// runDegraded runs jobs while nodes get each slowdown for --duration, with the same time in between.
func (g *generator) runDegraded(ctx context.Context) error {
	if g.findFaultyRelay() == noEndpoint {
		return g.newNoRelayError()
	}
	names := g.selectSlowdowns()
	jobs, err := g.connectJobs(ctx, noEndpoint)
	if err != nil {
		return err
	}
	return g.runTraffic(ctx, jobs.listStreams(), func() error {
		g.beginPhase(ctx, report.Phase{Name: "healthy", IsBaseline: true})
		loads, err := g.measureLoads(ctx, g.config.duration)
		for index := 0; index < len(names) && err == nil; index++ {
			loads, err = g.measureSlowdown(ctx, names[index], loads)
		}
		return err
	})
}

// measureLoads returns after duration, with the loads of the members and relays in that time.
func (g *generator) measureLoads(ctx context.Context, duration time.Duration) ([]nodeLoad, error) {
	nodes := g.listScrapedNodes()
	loads := make([]nodeLoad, len(nodes))
	var group errgroup.Group
	for index, node := range nodes {
		group.Go(func() (err error) {
			uplink, load := g.network.GetUplink(node.Name), &loads[index]
			load.node = node
			load.metrics, err = measureMetrics(ctx, node.MetricsAddress, func() {
				sentBytes := uplink.CountSentBytes()
				// If ctx ends, the second scrape fails.
				_ = sleep(ctx, duration)
				load.bytesPerSecond = float64(uplink.CountSentBytes()-sentBytes) / duration.Seconds()
			})
			return err
		})
	}
	return loads, group.Wait()
}

// selectTargets returns the node of role that has the most children, or two for "followers".
// A relay is never broker 0, which the controller uses.
func (g *generator) selectTargets(role string, loads []nodeLoad) []nodeLoad {
	candidates := slices.DeleteFunc(slices.Clone(loads), func(load nodeLoad) bool {
		return load.node == g.cluster.Brokers()[0] || load.node.IsRelay != (role == "relay") || load.metrics.IsLeader() != (role == "leader")
	})
	slices.SortStableFunc(candidates, func(left, right nodeLoad) int {
		return cmp.Compare(right.metrics.Gauges[report.SeriesChildCount], left.metrics.Gauges[report.SeriesChildCount])
	})
	if role == "followers" {
		return candidates[:min(2, len(candidates))]
	}
	return candidates[:min(1, len(candidates))]
}

// measureSlowdown measures the four phases of one slowdown, and returns the loads of the last.
func (g *generator) measureSlowdown(ctx context.Context, name string, loads []nodeLoad) ([]nodeLoad, error) {
	role, kind, _ := strings.Cut(name, "_")
	targets, duration := g.selectTargets(role, loads), g.config.duration
	if len(targets) == 0 {
		g.addNote(name + " did not run: no node had that role")
		return g.measureLoads(ctx, duration/3)
	}
	beginStage := func(suffix string, isHeadline bool) *phase {
		next := &phase{Phase: report.Phase{Name: name + suffix, IsHeadline: isHeadline}, isMeasured: true}
		if index := slices.Index(g.cluster.Brokers(), targets[0].node); index >= 0 {
			next.slowed, next.slowedEndpoint = &phase{}, index
		}
		g.switchPhase(ctx, next)
		return next
	}
	onset := beginStage("_onset", false)
	slowContext, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	var group errgroup.Group
	notes := make([]string, len(targets))
	for index, load := range targets {
		group.Go(func() error {
			effect, err := g.slowNode(ctx, slowContext, kind, load)
			notes[index] = fmt.Sprintf("%s with %.0f children: %s", load.node.Name, load.metrics.Gauges[report.SeriesChildCount], effect)
			return err
		})
	}
	err := sleep(ctx, duration/5)
	beginStage("", true)
	if err := cmp.Or(err, group.Wait()); err != nil {
		return nil, fmt.Errorf("phase %s: %w", name, err)
	}
	onset.Note = strings.Join(notes, "; ")
	beginStage("_recovery", false)
	if err := sleep(ctx, duration*2/3); err != nil {
		return nil, err
	}
	beginStage("_after", false)
	return g.measureLoads(ctx, duration/3)
}

// slowNode applies a kind of slowdown until slowContext ends, and describes its effect.
func (g *generator) slowNode(ctx, slowContext context.Context, kind string, load nodeLoad) (string, error) {
	uplink := g.network.GetUplink(load.node.Name)
	switch kind {
	case "delay":
		defer uplink.SetLimit(outputDelay, 0)()
		<-slowContext.Done()
		return fmt.Sprint("output delayed by ", outputDelay), nil
	case "bandwidth":
		bytesPerSecond := max(1, bandwidthShare*load.bytesPerSecond)
		defer uplink.SetLimit(0, bytesPerSecond)()
		<-slowContext.Done()
		return fmt.Sprintf("output capped at %.2f MB/s", bytesPerSecond/1e6), nil
	case "cpu":
		return limitCPU(slowContext, load.node)
	default:
		healthySeconds := load.metrics.Histograms[report.SeriesSyncDuration].ComputeMean()
		delay := time.Duration(healthySeconds * (syncSlowdownFactor - 1) / operationsPerSync * float64(time.Second))
		if err := setDiskDelay(load.node, delay); err != nil {
			return "", err
		}
		slowed, err := measureMetrics(ctx, load.node.MetricsAddress, func() { <-slowContext.Done() })
		effect := fmt.Sprintf("mean sync %.2f ms, from %.2f", 1000*slowed.Histograms[report.SeriesSyncDuration].ComputeMean(), 1000*healthySeconds)
		return effect, errors.Join(err, setDiskDelay(load.node, 0))
	}
}

// limitCPU pauses and resumes node until ctx ends, and leaves it running. It needs a goroutine of its own.
func limitCPU(ctx context.Context, node *devcluster.Node) (string, error) {
	lockPacerThread()
	sleepUntil := func(end time.Time) {
		for time.Now().Before(end) {
			sleepInKernel(time.Until(end))
		}
	}
	start := time.Now()
	var pausedTime time.Duration
	for ctx.Err() == nil {
		pauseStart := time.Now()
		err := node.Pause()
		sleepUntil(pauseStart.Add(cpuPeriod - cpuRunTime))
		if err := errors.Join(err, node.Resume()); err != nil {
			return "", err
		}
		pausedTime += time.Since(pauseStart)
		sleepUntil(time.Now().Add(cpuRunTime))
	}
	return fmt.Sprintf("stopped for %.0f%% of the time", 100*pausedTime.Seconds()/time.Since(start).Seconds()), nil
}
