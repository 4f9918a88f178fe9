package bench

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

	"holloway.example/rootcast/internal/harness/bench/keyspace"
	"holloway.example/rootcast/internal/harness/bench/ledger"
	"holloway.example/rootcast/internal/harness/bench/report"
	"holloway.example/rootcast/internal/harness/bench/target"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/platform/prefetch"
)

const (
	// maxPipelineRate is the rate of calls at which an open loop gets another pipeline.
	maxPipelineRate = 60_000
	// pollInterval is the period at which an open loop starts the calls that are due, and takes
	// the answers. Both delays count in the latencies.
	pollInterval = 500 * time.Microsecond
	// handoffPollInterval is the same for the pipeline of the handoffs.
	handoffPollInterval = 100 * time.Microsecond
	// maxStartsPerPoll bounds the calls of a stream that a pipeline starts before it takes the answers. After a stall of the generator,
	// the calls in flight thus stay in the CPU cache, while unanswered calls never delay a start.
	maxStartsPerPoll = 1024
	// procsPerPipeline is the number of cores for which a closed loop gets one pipeline.
	procsPerPipeline = 2
)

// usesPipelines reports whether single calls start on pipelines. A session that has
// a connection to itself stands for a process, and makes blocking calls.
func (g *generator) usesPipelines() bool {
	_, isSupported := g.cluster.(target.PipelineOpener)
	return isSupported && g.config.connectionsPerBroker > 0
}

// pipelineDriver starts calls on one pipeline, from one goroutine. It has the
// sessions of some of the endpoints, so that its requests to a broker share a wakeup.
type pipelineDriver struct {
	generator *generator
	pipeline  target.Pipeline
	// source backs random. As an allocation of its own, it would share a cache line with those of other drivers.
	source    rand.PCG
	random    *rand.Rand
	deadlines deadlineSource
	// The driver has each endpoint whose index is congruent to index modulo count.
	index, count int
	free         []*pipelinedRequest
	hotSpans     [hotKeyCount]ledger.Span

	// inbox holds the ranks that other goroutines have queued.
	inboxMutex sync.Mutex
	inbox      []roundRank
}

// pipelinedRequest is a request with its callbacks, which are allocated once.
type pipelinedRequest struct {
	request
	onWritten func(uint64, error)
	onRead    func([]kv.Entry, error)
	// These back keys and names, unless a call has more. One prefetch then covers all that a callback reads.
	keyArray  [maxReadKeyCount]keyspace.Key
	nameArray [maxReadKeyCount]string
}

// callShare is the part of a callSource that one driver starts.
type callShare struct {
	callSource
	// fraction is its share of the source's sessions.
	fraction float64
	// drawn[:drawnCount] holds the sessions of the next calls.
	drawn      [32]*session
	drawnCount int
}

// openDrivers returns count drivers, or one for each endpoint if that is fewer.
func (g *generator) openDrivers(ctx context.Context, count int) ([]*pipelineDriver, error) {
	count = min(count, g.cluster.EndpointCount())
	var drivers []*pipelineDriver
	for index := range count {
		pipeline, err := g.cluster.(target.PipelineOpener).OpenPipeline()
		if err != nil {
			for _, opened := range drivers {
				opened.pipeline.Close()
			}
			return nil, err
		}
		added := &pipelineDriver{
			generator: g, pipeline: pipeline, index: index, count: count,
			deadlines: deadlineSource{parent: ctx, timeout: g.config.timeout},
		}
		added.source.Seed(g.random.Uint64(), g.random.Uint64())
		added.random, drivers = rand.New(&added.source), append(drivers, added)
	}
	return drivers, nil
}

func (d *pipelineDriver) selectShare(calls callSource) callShare {
	sessions := slices.DeleteFunc(slices.Clone(calls.sessions), func(candidate *session) bool {
		return candidate.endpointIndex%d.count != d.index
	})
	return callShare{callSource: callSource{sessions, calls.plan}, fraction: float64(len(sessions)) / float64(len(calls.sessions))}
}

// drawSession draws sessions ahead of their calls, so that their cache misses overlap.
func (d *pipelineDriver) drawSession(share *callShare) *session {
	if share.drawnCount == 0 {
		share.drawnCount = len(share.drawn)
		var addresses [len(share.drawn)]prefetch.Address
		for index := range share.drawn {
			share.drawn[index] = share.sessions[d.random.IntN(len(share.sessions))]
			addresses[index] = prefetch.Locate(share.drawn[index], 0)
		}
		prefetch.Each(addresses[:], 1)
		for _, drawn := range share.drawn {
			d.pipeline.PrefetchSession(drawn.Session)
			prefetch.Value(drawn.allocation)
		}
		for _, drawn := range share.drawn {
			if drawn.allocation != nil {
				prefetch.ValueForWrite(drawn.allocation.current.Load())
			}
		}
	}
	share.drawnCount--
	return share.drawn[share.drawnCount]
}

func (d *pipelineDriver) newRequest(ctx context.Context, scheduled time.Time) *pipelinedRequest {
	if len(d.free) == 0 {
		r := &pipelinedRequest{}
		r.initialize(d.generator, uint32(d.index))
		r.hotSpans, r.keys, r.names = &d.hotSpans, r.keyArray[:0], r.nameArray[:0]
		r.onWritten = func(version uint64, err error) {
			version = r.finishWrite(version, err)
			if written := r.call; written.receiver != nil && version != 0 {
				d.startRead(r, call{session: written.receiver, handedVersion: version, expected: expectPresent, receiver: written.receiver, job: written.job})
			} else {
				d.finishRequest(r, version != 0)
			}
		}
		r.onRead = func(entries []kv.Entry, err error) {
			prefetch.Value(r)
			d.finishRequest(r, r.finishRead(entries, err))
		}
		d.free = append(d.free, r)
	}
	r := d.free[len(d.free)-1]
	d.free = d.free[:len(d.free)-1]
	r.reset(ctx, scheduled, d.random.Uint64())
	return r
}

func (d *pipelineDriver) finishRequest(r *pipelinedRequest, hasSucceeded bool) {
	if r.call.receiver != nil {
		r.finishHandoff(hasSucceeded)
	}
	r.call.releaseJob()
	d.free = append(d.free, r)
}

func (d *pipelineDriver) startCall(r *pipelinedRequest, share *callShare) {
	next := share.plan(&r.request, d.drawSession(share))
	if next.isWrite {
		d.pipeline.StartCommit(r.ctx, next.session.Session, r.beginWrite(next), r.onWritten)
	} else {
		d.startRead(r, next)
	}
}

func (d *pipelineDriver) startRead(r *pipelinedRequest, next call) {
	r.beginCall(next)
	d.pipeline.StartRead(r.ctx, next.session.Session, r.buildNames(), next.getSentVersion(), r.onRead)
}

// callSchedule is one driver's share of a stream.
type callSchedule struct {
	callShare
	metric report.Metric
	rate   float64
	next   time.Time
}

// startOpenPipelines starts the streams of single calls, and returns the other streams.
func (g *generator) startOpenPipelines(ctx context.Context, streams []stream, running *traffic) ([]stream, error) {
	var handoffs, others, blocking []stream
	var totalRate float64
	for _, source := range streams {
		switch {
		case source.calls == nil:
			blocking = append(blocking, source)
		case source.metric == report.MetricHandoff:
			handoffs = append(handoffs, source)
		default:
			others, totalRate = append(others, source), totalRate+source.rate
		}
	}
	handoffDrivers, handoffErr := g.openDrivers(ctx, len(handoffs))
	drivers, err := g.openDrivers(ctx, int(math.Ceil(totalRate/maxPipelineRate)))
	for _, d := range handoffDrivers {
		running.sources.Go(func() { d.runOpenLoop(ctx, d.buildSchedules(handoffs), handoffPollInterval, running) })
	}
	for _, d := range drivers {
		running.sources.Go(func() { d.runOpenLoop(ctx, d.buildSchedules(others), pollInterval, running) })
	}
	g.roundDrivers = drivers
	return blocking, errors.Join(handoffErr, err)
}

// buildSchedules splits each Poisson process by the drivers' shares of its sessions.
func (d *pipelineDriver) buildSchedules(streams []stream) (schedules []*callSchedule) {
	for _, source := range streams {
		added := &callSchedule{callShare: d.selectShare(*source.calls), metric: source.metric}
		added.rate = source.rate * added.fraction
		if added.rate > 0 {
			added.next = time.Now().Add(drawInterval(d.random, added.rate, 1))
			schedules = append(schedules, added)
		}
	}
	return schedules
}

func (d *pipelineDriver) runOpenLoop(ctx context.Context, schedules []*callSchedule, interval time.Duration, running *traffic) {
	defer d.pipeline.Close()
	lockPacerThread()
	// A pacer's request may queue a round for as long as the pacer runs.
	for len(schedules) > 0 || running.pacerCount.Load() > 0 {
		now := time.Now()
		d.startQueuedRanks()
		schedules = slices.DeleteFunc(schedules, func(schedule *callSchedule) bool {
			d.startDueCalls(schedule, now, running)
			return running.hasEndedBy(schedule.next) || ctx.Err() != nil
		})
		d.pipeline.Poll(0)
		if remaining := interval - time.Since(now); remaining > 0 {
			sleepInKernel(remaining)
		}
	}
}

func (d *pipelineDriver) startDueCalls(schedule *callSchedule, now time.Time, running *traffic) {
	for count := 0; count < maxStartsPerPoll && schedule.next.Before(now) && !running.hasEndedBy(schedule.next); count++ {
		if d.pipeline.Len() < maxInFlightCount {
			r := d.newRequest(d.deadlines.getContext(schedule.next), schedule.next)
			r.recordLateness(selectLatenessMetric(schedule.metric))
			d.startCall(r, &schedule.callShare)
		} else {
			d.generator.recordFailure(d.generator.findPhase(schedule.next), schedule.next, schedule.metric, errBacklog)
		}
		schedule.next = schedule.next.Add(drawInterval(d.random, schedule.rate, 1))
	}
}

// startClosedPipelines divides concurrency by the drivers' shares of the sessions.
func (g *generator) startClosedPipelines(ctx context.Context, concurrency int, calls callSource, running *traffic) error {
	drivers, err := g.openDrivers(ctx, min(concurrency, max(1, runtime.GOMAXPROCS(0)/procsPerPipeline)))
	for _, d := range drivers {
		running.sources.Go(func() {
			defer d.pipeline.Close()
			share := d.selectShare(calls)
			depth := int(math.Round(float64(concurrency) * share.fraction))
			for now := time.Now(); depth > 0 && !running.hasEndedBy(now); now = time.Now() {
				for d.pipeline.Len() < depth {
					d.startCall(d.newRequest(d.deadlines.getContext(now), now), &share)
				}
				d.pipeline.Poll(maxSleep)
			}
		})
	}
	return err
}
