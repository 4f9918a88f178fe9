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
	// maxReservedDataKeys is about the number of data keys that a short run writes or reads.
	maxReservedDataKeys = 4_000_000
)

// runSaturate measures the most commits, the most token reads, and the cost of a cached read.
func (g *generator) runSaturate(ctx context.Context) error {
	jobs, err := g.connectJobs(ctx, noEndpoint)
	if err != nil {
		return err
	}
	g.ledger.Reserve(len(jobs.sessions)*keyspace.RankSlotCount + min(g.config.KeyCount, maxReservedDataKeys))
	concurrency := cmp.Or(g.config.concurrency, min(len(jobs.sessions), maxDefaultConcurrency))
	probes := []stream{newStream(report.MetricHandoff, probeHandoffRate/float64(g.config.GeneratorCount), callSource{jobs.sessions, jobs.planHandoff}.runBlocking)}
	stages := []struct {
		description report.Phase
		concurrency int
		calls       callSource
		streams     []stream
	}{
		{report.Phase{Name: report.PhaseCommits, IsHeadline: true}, concurrency, callSource{jobs.sessions, func(r *request, writer *session) call {
			r.setUniformKeys(keyspace.KindData, 1)
			return call{session: writer, isWrite: true}
		}}, probes},
		{report.Phase{Name: report.PhaseReads, IsHeadline: true}, concurrency, callSource{jobs.sessions, (*request).planRead}, probes},
		{report.Phase{Name: report.PhaseCachedReads}, pipelineDepth, callSource{jobs.sessions[:1], func(r *request, reader *session) call {
			r.setHotKeys(1)
			return call{session: reader, expected: expectPresent}
		}}, nil},
	}
	for _, stage := range stages {
		if _, err := g.waitForGenerators(ctx, stage.description.Name); err != nil {
			return err
		}
		running, err := g.startClosedLoop(ctx, stage.concurrency, stage.calls)
		if err != nil {
			return err
		}
		err = g.runTraffic(ctx, stage.streams, func() error {
			return g.measurePhase(ctx, stage.description, g.config.duration/3)
		})
		running.stop()
		if err != nil {
			return err
		}
	}
	return nil
}
