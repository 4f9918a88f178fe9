//go:build !race

package loadsim

import (
	"flag"
	"log/slog"
	"testing"
	"time"

	"holloway.example/rootcast/internal/platform/event/simulated"
)

var (
	isPeak        = flag.Bool("peak", false, "run at the scale Peak in place of Small")
	firstSeed     = flag.Uint64("seed", 1, "seed of each run, and first seed of the search")
	searchCount   = flag.Uint64("seeds", 2, "number of seeds in the search")
	memberCount   = flag.Int("members", 5, "number of members")
	hasJobCommits = flag.Bool("jobs", false, "set Scale.HasJobCommits")
	noiseDuration = flag.Duration("noise-duration", 30*time.Second, "simulated time with steal time on all hosts")
	hasLog        = flag.Bool("log", false, "print the nodes' logs")
)

const (
	// reactionTime and recoveryTime are the goals after the start and the end of a slowdown.
	reactionTime = 3 * time.Second
	recoveryTime = 10 * time.Second
	// measuredTime is the period of one measurement, and settleTime how long its calls may take.
	measuredTime = 3 * time.Second
	settleTime   = 200 * time.Millisecond
	maxLag       = 100 * time.Millisecond
)

// run is a cluster whose healthy latencies are known.
type run struct {
	*Cluster
	t       *testing.T
	healthy latencies
	totals  Totals // at the end of the warm-up
}

type latencies struct{ handoffP50, handoffP99, readP99 time.Duration }

func startRun(t *testing.T, seed uint64) *run {
	scale := Small
	if *isPeak {
		scale = Peak
	}
	scale.MemberCount, scale.HasJobCommits = *memberCount, *hasJobCommits
	return startScaledRun(t, seed, scale)
}

func startScaledRun(t *testing.T, seed uint64, scale Scale) *run {
	if testing.Short() {
		t.Skip("-short omits the load simulation")
	}
	t.Parallel()
	r := &run{t: t, Cluster: Start(seed, scale, func(w *simulated.World) *slog.Logger {
		if !*hasLog {
			return slog.New(slog.DiscardHandler)
		}
		return slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{ReplaceAttr: w.ReplaceLogTime}))
	})}
	r.Run(time.Second)
	r.totals = r.SumCounters()
	r.healthy = r.measurePeriod("healthy", measuredTime)
	return r
}

// measurePeriod runs the cluster, and returns the latencies of the calls that start within duration.
func (r *run) measurePeriod(name string, duration time.Duration) latencies {
	startTime, before := r.Now(), r.SumCounters()
	var previousBytes []int
	for _, n := range r.Members {
		previousBytes = append(previousBytes, n.Machine.SentBytes)
	}
	r.Run(duration + settleTime)
	maxSentBytes := 0
	for index, n := range r.Members {
		maxSentBytes = max(maxSentBytes, n.Machine.SentBytes-previousBytes[index])
	}
	measure := func(series *Series, quantile float64) time.Duration {
		return min(series.MeasureQuantile(quantile, startTime, startTime+duration), time.Hour).Round(100 * time.Microsecond)
	}
	measured := latencies{measure(r.Handoffs(), 0.5), measure(r.Handoffs(), 0.99), measure(r.Reads(), 0.99)}
	after := r.SumCounters()
	r.t.Logf("%-9s handoff %v / %v, read %v, lag %v, relays %s, elections %d, moves %d, hedges %.1f%%, output %.1f MB/s",
		name, measured.handoffP50, measured.handoffP99, measured.readP99, r.MeasureLag().Round(time.Millisecond), r.DescribeMembers(),
		after.Elections-before.Elections, after.ParentConnections-before.ParentConnections,
		100*float64(after.Hedges-before.Hedges)/float64(after.Requests-before.Requests), float64(maxSentBytes)/1e6/(duration+settleTime).Seconds())
	return measured
}

// expectLatency fails the test if a p99 of the next period exceeds factor times the healthy one.
func (r *run) expectLatency(name string, factor float64) {
	r.t.Helper()
	r.expectAtMost(name, r.measurePeriod(name, measuredTime), factor)
}

func (r *run) expectAtMost(name string, measured latencies, factor float64) {
	r.t.Helper()
	if float64(measured.handoffP99) > factor*float64(r.healthy.handoffP99) || float64(measured.readP99) > factor*float64(r.healthy.readP99) {
		r.t.Errorf("%s: handoff and read p99 are %v and %v, expected at most %g times %v and %v",
			name, measured.handoffP99, measured.readP99, factor, r.healthy.handoffP99, r.healthy.readP99)
	}
}

// expectOnset measures the reaction to a slowdown that adds delay to each of a handoff's two crossings of the leader's link.
func (r *run) expectOnset(delay time.Duration) {
	r.t.Helper()
	limit := r.healthy.handoffP99 + 3*delay
	if measured := r.measurePeriod("onset", reactionTime/2); measured.handoffP99 > limit {
		r.t.Errorf("handoff p99 is %v at the onset, expected at most %v", measured.handoffP99, limit)
	}
}

func (r *run) expectCatchUp(timeout time.Duration) {
	r.t.Helper()
	startTime := r.Now()
	if !r.RunUntil(timeout, func() bool { return r.MeasureLag() <= maxLag }) {
		r.t.Errorf("a member lags by %v after %v, expected at most %v", r.MeasureLag(), timeout, maxLag)
	}
	if elapsed := r.Now() - startTime; elapsed > 2*settleTime {
		r.t.Logf("catch-up  %v, handoff %v / %v", elapsed.Round(time.Millisecond),
			r.Handoffs().MeasureQuantile(0.5, startTime, r.Now()-settleTime), r.Handoffs().MeasureQuantile(0.99, startTime, r.Now()-settleTime))
	}
}

func (r *run) expectNoElection() {
	r.t.Helper()
	if count := r.SumCounters().Elections - r.totals.Elections; count != 0 {
		r.t.Errorf("there were %d elections, expected 0", count)
	}
}

func (r *run) expectNoChange() {
	r.t.Helper()
	if totals := r.SumCounters(); totals.Elections != r.totals.Elections || totals.ParentConnections != r.totals.ParentConnections {
		r.t.Errorf("the totals went from %+v to %+v, expected no election and no change of parent", r.totals, totals)
	}
}

func (r *run) pauseNodes(duration time.Duration, nodes ...*Node) {
	for _, n := range nodes {
		r.Schedule(duration, Pause(r.Cluster, n))
	}
	r.Run(duration)
}

// listMinority returns the largest set of followers that a majority does not need.
func (r *run) listMinority() []*Node { return r.ListFollowers()[:len(r.Members)/2] }
