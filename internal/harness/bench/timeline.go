package bench

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"holloway.example/rootcast/internal/harness/bench/report"
)

// findSecond returns the index in the timeline of moment, or -1 before the timeline starts.
func (g *generator) findSecond(moment time.Time) int {
	start := g.timelineStart.Load()
	if start == nil {
		return -1
	}
	return int(moment.Sub(*start) / time.Second)
}

// startTimeline begins second 0, and sets stopTimeline. The generators call it
// once, after a barrier, which aligns their timelines without a comparison of clocks.
func (g *generator) startTimeline(ctx context.Context) {
	g.timelineStart.Store(new(time.Now()))
	ctx, cancel := context.WithCancel(ctx)
	addresses := slices.Clone(g.config.metricsEndpoints)
	for _, node := range g.listScrapedNodes() {
		addresses = append(addresses, node.MetricsAddress)
	}
	var samplers sync.WaitGroup
	var timeline report.Timeline
	samplers.Go(func() { g.sampleSeconds(ctx, &timeline) })
	samples := make([][]report.NodeSample, len(addresses))
	for index, address := range addresses {
		delay := time.Duration(index) * min(scrapeSpacing, time.Second/time.Duration(len(addresses)))
		samplers.Go(func() { samples[index] = g.sampleNode(ctx, address, delay) })
	}
	g.stopTimeline = func() {
		cancel()
		samplers.Wait()
		g.result.Timelines = map[int]report.Timeline{g.config.generatorIndex: timeline}
		g.result.NodeSamples = slices.Concat(samples...)
	}
}

// waitForIntervalEnd waits until ctx ends or the timeline's age is a multiple of interval. It returns the last second before that.
func (g *generator) waitForIntervalEnd(ctx context.Context, interval time.Duration) int {
	start := *g.timelineStart.Load()
	end := start.Add(time.Since(start).Truncate(interval) + interval)
	if sleep(ctx, time.Until(end)) != nil {
		end = time.Now()
	}
	return g.findSecond(end.Add(-1))
}

// sampleSeconds adds each second's phase, steal time and requests to timeline, the last of them after ctx ends.
func (g *generator) sampleSeconds(ctx context.Context, timeline *report.Timeline) {
	previousSteal := readStealSeconds()
	for isLast := false; !isLast; {
		index := g.waitForIntervalEnd(ctx, time.Second)
		isLast = ctx.Err() != nil
		second, steal := timeline.GetSecond(index), readStealSeconds()
		second.StealSeconds += max(0, steal-previousSteal)
		second.Phase = g.findPhase(g.timelineStart.Load().Add(time.Duration(index)*time.Second + time.Second/2)).Name
		previousSteal = steal
		for next := g.phase.Load(); next != nil; next = next.previous {
			next.collectTimeline(timeline)
		}
	}
}

// collectTimeline moves the shards' samples to timeline.
func (p *phase) collectTimeline(timeline *report.Timeline) {
	for index := range uint32(phaseShardCount) {
		shard := p.lockShard(index)
		collected := shard.timeline
		shard.timeline = nil
		shard.mutex.Unlock()
		for secondIndex, second := range collected {
			timeline.GetSecond(secondIndex).Add(second)
		}
	}
}

// readStealSeconds returns the mean steal time of the machine's cores since it booted, or 0 if that is unknown.
func readStealSeconds() float64 {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	stat, err := filesystem.Stat()
	if err != nil {
		return 0
	}
	return stat.CPUTotal.Steal / float64(max(1, len(stat.CPU)))
}
