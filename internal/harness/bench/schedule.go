package bench

import (
	"context"
	"math"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"holloway.example/rootcast/internal/harness/bench/report"
)

const (
	// maxPacerRate is the rate at which a stream is split over another pacer.
	maxPacerRate = 100_000
	// minSleep limits the wakeups of a pacer that does not start handoffs. The
	// lateness that it causes counts in the latencies.
	minSleep = 200 * time.Microsecond
	// maxSleep bounds the time that a pacer takes to notice the end of the traffic.
	maxSleep = 50 * time.Millisecond
	// burstChunkSize is the number of a burst's ranks that one goroutine starts.
	burstChunkSize = 512
)

// stream is a sequence of requests of one kind.
type stream struct {
	metric report.Metric
	// rate is the cost to start each second. With a cost of 1, arrivals are a Poisson process.
	rate float64
	// plan returns the next request and its cost. It runs on the pacer's thread.
	plan func(random *rand.Rand) (run func(*request), cost int)
	// calls is set if each request is one call, so that a pipeline can start it in place of plan.
	calls *callSource
}

// callSource describes requests that are one call each, by a uniformly random one of sessions.
type callSource struct {
	sessions []*session
	// plan sets the request's keys. It does not block.
	plan func(r *request, caller *session) call
}

func (s callSource) runBlocking(r *request) {
	r.runCall(s.plan(r, s.sessions[r.random.IntN(len(s.sessions))]))
}

func newCallStream(metric report.Metric, rate float64, calls callSource) stream {
	created := newStream(metric, rate, calls.runBlocking)
	created.calls = &calls
	return created
}

func newStream(metric report.Metric, rate float64, run func(*request)) stream {
	return stream{metric: metric, rate: rate, plan: func(*rand.Rand) (func(*request), int) { return run, 1 }}
}

// traffic is a set of running request sources.
type traffic struct {
	// end is nil until stop.
	end     atomic.Pointer[time.Time]
	sources sync.WaitGroup
	// pacerCount counts the pacers that run or have requests in flight, and startOpenLoop until it has started them.
	pacerCount atomic.Int64
}

func (t *traffic) hasEndedBy(moment time.Time) bool {
	end := t.end.Load()
	return end != nil && moment.After(*end)
}

// stop waits for the requests that were scheduled until now, those that a late pacer has yet to start included.
func (t *traffic) stop() {
	t.end.Store(new(time.Now()))
	t.sources.Wait()
}

// startOpenLoop starts each stream's requests on schedule, whether or not earlier ones have completed.
func (g *generator) startOpenLoop(ctx context.Context, streams ...stream) (*traffic, error) {
	running := &traffic{}
	running.pacerCount.Add(1)
	defer running.pacerCount.Add(-1)
	if g.usesPipelines() {
		var err error
		if streams, err = g.startOpenPipelines(ctx, streams, running); err != nil {
			return nil, err
		}
	}
	for _, whole := range streams {
		pacerCount := int(math.Ceil(whole.rate / maxPacerRate))
		for range pacerCount {
			share := stream{metric: whole.metric, rate: whole.rate / float64(pacerCount), plan: whole.plan}
			random := rand.New(rand.NewPCG(g.random.Uint64(), g.random.Uint64()))
			running.pacerCount.Add(1)
			running.sources.Go(func() {
				defer running.pacerCount.Add(-1)
				g.paceStream(ctx, share, random, running)
			})
		}
	}
	return running, nil
}

// lockPacerThread prepares the goroutine for sleepInKernel.
func lockPacerThread() {
	// The thread exits with the goroutine, so its timer slack affects nothing else.
	runtime.LockOSThread()
	// If this fails, the default slack of 50 µs shows in the lateness.
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(time.Microsecond), 0, 0, 0)
}

// sleepInKernel avoids Go's timers, which an idle runtime rounds up to a millisecond. A signal ends it early.
func sleepInKernel(duration time.Duration) {
	_ = unix.Nanosleep(new(unix.NsecToTimespec(duration.Nanoseconds())), nil)
}

// drawInterval returns the time from a request of the given cost to the next one.
func drawInterval(random *rand.Rand, rate float64, cost int) time.Duration {
	return time.Duration((float64(cost-1) + random.ExpFloat64()) / rate * float64(time.Second))
}

func selectLatenessMetric(metric report.Metric) report.Metric {
	if metric == report.MetricHandoff {
		return report.MetricHandoffLateness
	}
	return report.MetricLateness
}

// paceStream starts each request on a worker goroutine.
func (g *generator) paceStream(ctx context.Context, source stream, random *rand.Rand, running *traffic) {
	lockPacerThread()
	latenessMetric, shortestSleep := selectLatenessMetric(source.metric), minSleep
	if source.metric == report.MetricHandoff {
		shortestSleep = 0
	}
	workers := workerPool{generator: g, latenessMetric: latenessMetric, workerLimit: computeWorkerLimit(source.rate)}
	defer workers.close()
	deadlines := deadlineSource{parent: ctx, timeout: g.config.timeout}

	now := time.Now()
	for scheduled, cost := now, 1; ctx.Err() == nil; {
		scheduled = scheduled.Add(drawInterval(random, source.rate, cost))
		for now.Before(scheduled) && !running.hasEndedBy(scheduled) {
			now = time.Now()
			if remaining := scheduled.Sub(now); remaining > 0 {
				sleepInKernel(min(max(remaining, shortestSleep), maxSleep))
			}
		}
		if running.hasEndedBy(scheduled) {
			return
		}
		var run func(*request)
		run, cost = source.plan(random)
		if !workers.dispatch(task{deadlines.getContext(scheduled), scheduled, random.Uint64(), run}) {
			g.recordFailure(g.findPhase(scheduled), scheduled, source.metric, errBacklog)
		}
	}
}

// startClosedLoop keeps concurrency requests in flight.
func (g *generator) startClosedLoop(ctx context.Context, concurrency int, calls callSource) (*traffic, error) {
	running := &traffic{}
	if g.usesPipelines() {
		return running, g.startClosedPipelines(ctx, concurrency, calls, running)
	}
	for range concurrency {
		random := rand.NewPCG(g.random.Uint64(), g.random.Uint64())
		running.sources.Go(func() {
			deadlines := deadlineSource{parent: ctx, timeout: g.config.timeout}
			for now := time.Now(); !running.hasEndedBy(now); now = time.Now() {
				r := g.newRequest(deadlines.getContext(now), now, random.Uint64())
				calls.runBlocking(r)
				r.release()
			}
		})
	}
	return running, nil
}

// runBurst starts count requests at once, all due at the parent's next call, and
// waits for them. It reports whether all of them returned true.
func (r *request) runBurst(count int, run func(child *request, index int) bool) bool {
	var group sync.WaitGroup
	var hasFailed atomic.Bool
	seed := r.random.Uint64()
	for first := 0; first < count; first += burstChunkSize {
		group.Go(func() {
			for index := first; index < min(first+burstChunkSize, count); index++ {
				group.Go(func() {
					child := r.generator.newRequest(r.ctx, r.callStart, seed+uint64(index))
					child.phase, child.lateness = r.phase, r.lateness
					if !run(child, index) {
						hasFailed.Store(true)
					}
					child.release()
				})
			}
		})
	}
	group.Wait()
	r.callStart = time.Now()
	return !hasFailed.Load()
}

// deadlineSource shares one context among consecutive requests, which saves a
// timer for each. A request gets between 95% and 100% of the timeout, from its scheduled start.
type deadlineSource struct {
	parent  context.Context
	timeout time.Duration
	current context.Context
	renewAt time.Time
}

func (d *deadlineSource) getContext(scheduled time.Time) context.Context {
	if scheduled.After(d.renewAt) {
		ctx, cancel := context.WithDeadline(d.parent, scheduled.Add(d.timeout))
		context.AfterFunc(ctx, cancel)
		d.current, d.renewAt = ctx, scheduled.Add(d.timeout/20)
	}
	return d.current
}
