package bench

import (
	"cmp"
	"context"

	"holloway.example/rootcast/internal/bench/keyspace"
	"holloway.example/rootcast/internal/bench/report"
)

const (
	maxDefaultConcurrency = 4096
	// probeHandoffRate is the rate, over all generators, of the handoffs that run beside the closed loop.
	probeHandoffRate = 100
	// pipelineDepth is the number of cached reads in flight on one connection.
	pipelineDepth = 1024
)

// runSaturate measures the most commits, the most token reads, and the cost of a cached read.
func (g *generator) runSaturate(ctx context.Context) error {
	jobs, err := g.connectJobs(ctx, noEndpoint)
	if err != nil {
		return err
	}
	concurrency := cmp.Or(g.config.concurrency, min(len(jobs.sessions), maxDefaultConcurrency))
	probes := []stream{newStream(report.MetricHandoff, probeHandoffRate/float64(g.config.GeneratorCount), jobs.handOff)}
	stages := []struct {
		description report.Phase
		concurrency int
		run         func(*request)
		streams     []stream
	}{
		{report.Phase{Name: report.PhaseCommits, IsHeadline: true}, concurrency, func(r *request) {
			r.setUniformKeys(keyspace.KindData, 1)
			r.writeKeys(jobs.drawRank(r.random).session)
		}, probes},
		{report.Phase{Name: report.PhaseReads, IsHeadline: true}, concurrency, jobs.read, probes},
		{report.Phase{Name: report.PhaseCachedReads}, pipelineDepth, func(r *request) {
			r.setHotKeys(1)
			r.readKeys(jobs.sessions[0], 0, expectPresent)
		}, nil},
	}
	for _, stage := range stages {
		if _, err := g.waitForGenerators(ctx, stage.description.Name); err != nil {
			return err
		}
		running := g.startClosedLoop(ctx, stage.concurrency, stage.run)
		err := g.runTraffic(ctx, stage.streams, func() error {
			return g.measurePhase(ctx, stage.description, g.config.duration/3)
		})
		running.stop()
		if err != nil {
			return err
		}
	}
	return nil
}
