package bench

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"holloway.example/rootcast/internal/bench/report"
)

const (
	phaseShardCount  = 16
	progressInterval = 2 * time.Second
)

// phase collects the measurements of one interval. Requests that were scheduled
// in it keep recording after it ends, so its traffic is collected last.
type phase struct {
	// Name, IsHeadline, IsFault and start are immutable. The controller owns the rest of Phase.
	report.Phase
	start  time.Time
	shards [phaseShardCount]phaseShard
}

type phaseShard struct {
	mutex   sync.Mutex
	traffic report.Traffic
	_       [64]byte // keeps shards on separate cache lines
}

func (p *phase) lockShard() *phaseShard {
	shard := &p.shards[rand.Uint32()%phaseShardCount]
	shard.mutex.Lock()
	return shard
}

func (p *phase) recordLatency(metric report.Metric, latency time.Duration) {
	shard := p.lockShard()
	shard.traffic.Latencies[metric].Record(latency)
	shard.mutex.Unlock()
}

func (p *phase) collectTraffic() (total report.Traffic) {
	for index := range p.shards {
		shard := &p.shards[index]
		shard.mutex.Lock()
		total.Add(&shard.traffic)
		shard.mutex.Unlock()
	}
	return total
}

// beginPhase ends the current phase, and starts a measured one.
func (g *generator) beginPhase(ctx context.Context, description report.Phase) {
	next := &phase{Phase: description, start: time.Now()}
	g.measuredPhases = append(g.measuredPhases, next)
	g.switchPhase(ctx, next)
}

// endPhase ends the current phase. Later requests are not measured.
func (g *generator) endPhase(ctx context.Context) {
	g.switchPhase(ctx, g.unmeasured)
	g.usageSampler.Wait()
}

// switchPhase takes the previous phase's usage in the background, since a status
// request to a busy or degraded cluster would delay the events of the next phase.
func (g *generator) switchPhase(ctx context.Context, next *phase) {
	previous := g.phase.Swap(next)
	previous.Duration = time.Since(previous.start)
	g.usageSampler.Wait()
	g.usageSampler.Go(func() { previous.Usage = g.monitor.takeUsage(ctx) })
}

// measurePhase begins a phase, and returns after duration. The phase lasts until the next switch.
func (g *generator) measurePhase(ctx context.Context, description report.Phase, duration time.Duration) error {
	g.beginPhase(ctx, description)
	defer g.startProfiles(ctx, description.Name, duration)()
	return sleep(ctx, duration)
}

// logProgress logs the rates since the previous line, and the latencies of the current phase so far.
func (g *generator) logProgress(ctx context.Context) {
	previous := map[*phase]report.Traffic{}
	for sleep(ctx, progressInterval) == nil {
		current := g.phase.Load()
		traffic := current.collectTraffic()
		earlier, interval := previous[current], progressInterval
		if traffic.CheckedCount == earlier.CheckedCount && traffic.FailedCount == earlier.FailedCount && current == g.unmeasured {
			continue
		}
		previous = map[*phase]report.Traffic{g.unmeasured: previous[g.unmeasured], current: traffic}
		name := "unmeasured"
		if current != g.unmeasured {
			name, interval = current.Name, min(interval, time.Since(current.start))
		}
		g.logger.Info("running", "phase", name,
			"commits_per_s", int(float64(traffic.CommitCount-earlier.CommitCount)/interval.Seconds()),
			"reads_per_s", int(float64(traffic.ReadCount-earlier.ReadCount)/interval.Seconds()),
			"handoff_p99_ms", report.FormatFigure(traffic.Latencies[report.MetricHandoff].ComputeQuantile(0.99, time.Millisecond)),
			"failed_count", traffic.FailedCount)
	}
}
