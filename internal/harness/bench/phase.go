package bench

import (
	"context"
	"slices"
	"sync"
	"time"

	"holloway.example/rootcast/internal/harness/bench/report"
)

const (
	phaseShardCount  = 32
	progressInterval = 2 * time.Second
)

// phase collects the measurements of one interval. Requests that were scheduled
// in it keep recording after it ends, so its traffic is collected last.
type phase struct {
	// Name, IsHeadline, IsFault, isMeasured, start and previous are immutable. The controller owns the rest of Phase.
	report.Phase
	isMeasured bool
	start      time.Time
	previous   *phase
	// slowed, unless it is nil, takes the requests of the sessions on slowedEndpoint. Both are immutable.
	slowed         *phase
	slowedEndpoint int
	// isHeavyUser marks a phase that is never current, and whose requests are in no figure of the other jobs.
	isHeavyUser bool
	shards      [phaseShardCount]phaseShard
}

// selectForSession returns the phase of a request in which participant, which may be nil, makes a call.
func (p *phase) selectForSession(participant *session) *phase {
	if p.slowed != nil && participant != nil && participant.endpointIndex == p.slowedEndpoint {
		return p.slowed
	}
	return p
}

// findPhase returns the phase of a scheduled time, so that a late generator does not move requests into the next phase.
func (g *generator) findPhase(scheduled time.Time) *phase {
	found := g.phase.Load()
	for scheduled.Before(found.start) {
		found = found.previous
	}
	return found
}

// collectPhases adds all phases to the result. No request may be in flight.
func (g *generator) collectPhases() {
	var phases []*phase
	for next := g.phase.Load(); next != nil; next = next.previous {
		phases = append(phases, next)
	}
	for _, next := range slices.Backward(phases) {
		if next.slowed != nil {
			next.SlowedTraffic = new(next.slowed.collectTraffic())
		}
		next.Traffic = next.collectTraffic()
		if next.isMeasured {
			g.result.AddPhase(&next.Phase)
		} else {
			g.result.Unmeasured.Add(&next.Traffic)
		}
	}
}

type phaseShard struct {
	mutex   sync.Mutex
	traffic report.Traffic
	// timeline holds the samples since the last collectTimeline.
	timeline report.Timeline
	_        [64]byte // keeps shards on separate cache lines
}

func (s *phaseShard) recordLatency(second int, metric report.Metric, latency time.Duration) {
	s.traffic.Latencies[metric].Record(latency)
	s.timeline.GetSecond(second).Latencies[metric].Record(latency)
}

func (s *phaseShard) recordInfiniteLatency(second int, metric report.Metric) {
	s.traffic.Latencies[metric].RecordFailure()
	s.timeline.GetSecond(second).Latencies[metric].FailedCount++
}

func (p *phase) lockShard(hint uint32) *phaseShard {
	shard := &p.shards[hint%phaseShardCount]
	shard.mutex.Lock()
	return shard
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

func newUnmeasuredPhase() *phase { return &phase{Phase: report.Phase{Name: "unmeasured"}} }

// beginPhase ends the current phase, and starts a measured one.
func (g *generator) beginPhase(ctx context.Context, description report.Phase) {
	g.switchPhase(ctx, &phase{Phase: description, isMeasured: true})
}

// endPhase ends the current phase. Later requests are not measured.
func (g *generator) endPhase(ctx context.Context) {
	g.switchPhase(ctx, newUnmeasuredPhase())
	g.usageSampler.Wait()
}

// switchPhase takes the previous phase's usage in the background, since a status
// request to a busy or degraded cluster would delay the events of the next phase.
func (g *generator) switchPhase(ctx context.Context, next *phase) {
	previous := g.phase.Load()
	next.start, next.previous = time.Now(), previous
	g.phase.Store(next)
	previous.Duration = next.start.Sub(previous.start)
	g.usageSampler.Wait()
	g.usageSampler.Go(func() { previous.Usage = g.monitor.takeUsage(ctx) })
}

// measurePhase begins a phase, and returns after duration. The phase lasts until the next switch.
func (g *generator) measurePhase(ctx context.Context, description report.Phase, duration time.Duration) error {
	g.beginPhase(ctx, description)
	defer g.startProfiles(ctx, description.Name, duration)()
	return sleep(ctx, duration)
}

// logProgress logs the rates since the previous line, and the latency of the current phase so far.
func (g *generator) logProgress(ctx context.Context) {
	var previous *phase
	var earlier report.Traffic
	for sleep(ctx, progressInterval) == nil {
		current := g.phase.Load()
		if current != previous {
			earlier = report.Traffic{}
		}
		traffic, seconds := current.collectTraffic(), min(progressInterval, time.Since(current.start)).Seconds()
		if current.isMeasured || traffic.CheckedCount+traffic.FailedCount > 0 {
			g.logger.Info("running", "phase", current.Name,
				"commits_per_s", int(float64(traffic.CommitCount-earlier.CommitCount)/seconds),
				"reads_per_s", int(float64(traffic.ReadCount-earlier.ReadCount)/seconds),
				"handoff_p99_ms", report.FormatFigure(traffic.Latencies[report.MetricHandoff].ComputeQuantile(0.99, time.Millisecond)),
				"failed_count", traffic.FailedCount)
		}
		previous, earlier = current, traffic
	}
}
