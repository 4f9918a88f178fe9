package bench

import (
	"context"
	"math/rand/v2"

	"holloway.example/rootcast/internal/harness/bench/keyspace"
	"holloway.example/rootcast/internal/harness/bench/report"
	"holloway.example/rootcast/internal/harness/bench/target"
)

const (
	maxEnsembleJobSize = 64
	// maxBurstSeconds is the size of the largest burst, in seconds of --job-rate.
	maxBurstSeconds = 0.05
)

// ensembleSlot is a set of sessions on which any number of short jobs may run at once.
type ensembleSlot struct {
	allocation
	plan exchangePlan
}

// runEnsemble starts short jobs in bursts, beside a sample of handoffs.
func (g *generator) runEnsemble(ctx context.Context) error {
	g.noteEmulation(target.Call(g.config.ExchangeMode))
	jobs, err := g.connectJobs(ctx, noEndpoint)
	if err != nil {
		return err
	}
	var slots []*ensembleSlot
	for _, placed := range assignJobs(g.random, jobs.sessions, maxEnsembleJobSize) {
		slot := &ensembleSlot{plan: exchangePlan{Mode: exchangeMode(g.config.ExchangeMode), Size: len(placed), CallerCount: len(placed)}}
		for rank := range placed {
			slot.plan.Callers = append(slot.plan.Callers, exchangeCaller{Index: rank})
		}
		slot.sessions, slots = placed, append(slots, slot)
	}
	rate := g.config.OfferedJobRate / float64(g.config.GeneratorCount)
	bursts := stream{metric: report.MetricJobStart, rate: rate, plan: func(random *rand.Rand) (func(*request), int) {
		count := 1 + random.IntN(max(1, int(rate*maxBurstSeconds)))
		return func(r *request) {
			r.runBurst(count, func(child *request, _ int) bool { return slots[child.random.IntN(len(slots))].runJob(child) })
		}, count
	}}
	return g.runTraffic(ctx, []stream{bursts, jobs.newHandoffSample()}, func() error {
		return g.measurePhase(ctx, report.Phase{Name: "ensemble", IsHeadline: true}, g.config.duration)
	})
}

// runJob exchanges the addresses of a new job, and deletes it. It reports whether the job started.
func (s *ensembleSlot) runJob(r *request) bool {
	g := r.generator
	started := g.newJob(keyspace.KindExchange)
	outcome := exchange{exchangePlan: &s.plan, job: started.Job}.runCallers(r, s.sessions)
	hasStarted := !outcome.Times.HasFailed
	r.finishRequest(report.MetricJobStart, hasStarted)
	r.recordLatency(report.MetricJobLateness, outcome.Times.Started)
	g.checkBarrier(started.Prefix()+exchangeBarrierName, outcome.Written, outcome.Released)
	if hasStarted {
		started.startVersion = s.sessions[0].floor.Load()
		r.countCompletion(func(traffic *report.Traffic) { traffic.JobStartCount++ })
	}
	s.deleteJob(r, started)
	return hasStarted
}
