package bench

import (
	"context"
	"fmt"
	"sync"
	"time"

	"holloway.example/rootcast/internal/harness/bench/keyspace"
	"holloway.example/rootcast/internal/harness/bench/report"
	"holloway.example/rootcast/internal/harness/bench/target"
)

const (
	// exchangeSessionPercent is the default of --ranks, as a share of the sessions. Other jobs have the rest, whatever --ranks is.
	exchangeSessionPercent = 80
	// exchangeInterval is the part of --duration for each exchange. exchangeGap separates an exchange from the next.
	exchangeInterval = 5 * time.Second
	exchangeGap      = time.Second
	// exchangeTimeoutFactor multiplies --timeout, since one deadline covers all steps of all ranks.
	exchangeTimeoutFactor = 6
)

// Values of --exchange-reads and --exchange-placement.
const (
	readsSparse    = "sparse"
	readsAll       = "all"
	placementAll   = "all"
	placementRelay = "relay"
)

func newAttempt(sequence uint64) keyspace.Job {
	return keyspace.NewJob(keyspace.KindExchange, 0, sequence)
}

// runExchange repeats the address exchange of one large job, and its deletion.
func (g *generator) runExchange(ctx context.Context) error {
	return g.runLargeJob(ctx, func(job *largeJob, sequence uint64) (report.Exchange, error) {
		start, err := g.beginExchange(ctx, exchangeGap, report.Phase{Name: report.PhaseExchange, IsHeadline: true})
		if err != nil {
			return report.Exchange{}, err
		}
		times, err := job.exchangeAddresses(ctx, start, ExchangeRequest{Job: newAttempt(sequence)})
		if err == nil {
			err = g.waitForExchangeEnd(ctx)
		}
		if err == nil {
			times.Extend(g.deleteAttempt(ctx, start, newAttempt(sequence)))
		}
		return times, err
	})
}

// runRestartJob starts the large job, and then restarts it repeatedly. Each time, its ranks wait at a barrier for one that
// has died. They are then killed, and their successors connect and exchange addresses while the old attempt is deleted.
func (g *generator) runRestartJob(ctx context.Context) error {
	var previous report.Exchange
	return g.runLargeJob(ctx, func(job *largeJob, sequence uint64) (report.Exchange, error) {
		if sequence == 0 {
			start, err := g.beginExchange(ctx, exchangeGap, report.Phase{Name: "first_start"})
			if err != nil {
				return report.Exchange{}, err
			}
			if previous, err = job.exchangeAddresses(ctx, start, ExchangeRequest{Job: newAttempt(0)}); err != nil {
				return report.Exchange{}, err
			}
		}
		g.beginPhase(ctx, report.Phase{Name: phaseBetweenExchanges})
		if err := job.runOnServers(func(index int) error { return job.callServer(ctx, index, "StartStep", newAttempt(sequence), nil) }); err != nil {
			return report.Exchange{}, err
		}
		// No call reports that a rank has arrived. The arrivals take less time than the exchange did.
		start, err := g.beginExchange(ctx, exchangeGap+previous.Read, report.Phase{Name: report.PhaseExchange, IsHeadline: true})
		if err != nil {
			return report.Exchange{}, err
		}
		var deletion report.Exchange
		var deleter sync.WaitGroup
		deleter.Go(func() { deletion = g.deleteAttempt(ctx, start, newAttempt(sequence)) })
		previous, err = job.exchangeAddresses(ctx, start, ExchangeRequest{Job: newAttempt(sequence + 1), IsRestart: true})
		deleter.Wait()
		if err != nil {
			return report.Exchange{}, err
		}
		previous.Extend(deletion)
		previous.Deleted = max(previous.Deleted, previous.Read)
		return previous, g.waitForExchangeEnd(ctx)
	})
}

// runLargeJob records the result of each call of runAttempt, while other jobs run on their own sessions.
// Only the requests that those schedule during an exchange count in the top-level figures.
func (g *generator) runLargeJob(ctx context.Context, runAttempt func(job *largeJob, sequence uint64) (report.Exchange, error)) error {
	g.noteEmulation(target.Call(g.config.ExchangeMode))
	job := &largeJob{generator: g}
	defer job.stop()
	if err := job.connect(ctx); err != nil {
		return err
	}
	sessionShare := g.config.getSessionShare()
	sessions, err := g.connectSessions(ctx, g.listEndpoints(noEndpoint), sessionShare-sessionShare*exchangeSessionPercent/100)
	if err != nil {
		return err
	}
	jobs, err := g.startJobs(ctx, sessions)
	if err != nil {
		return err
	}
	if err := g.waitForStart(ctx); err != nil {
		return err
	}
	err = g.runTraffic(ctx, jobs.listStreams(), func() error {
		count := max(1, uint64(g.config.duration/exchangeInterval))
		defer g.startProfiles(ctx, report.PhaseExchange, time.Duration(count)*exchangeGap)()
		for sequence := range count {
			g.beginPhase(ctx, report.Phase{Name: phaseBetweenExchanges})
			if err := job.runOnServers(func(index int) error { return job.callServer(ctx, index, "PrepareExchange", struct{}{}, nil) }); err != nil {
				return err
			}
			result, err := runAttempt(job, sequence)
			if err != nil {
				return err
			}
			g.logger.Info("exchanged addresses", "started", result.Started, "published", result.Published, "completed", result.Completed,
				"released", result.Released, "read", result.Read, "deleted", result.Deleted, "failed", result.HasFailed)
			g.result.Exchanges = append(g.result.Exchanges, result)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return job.collectResults(ctx)
}

const phaseBetweenExchanges = "between_exchanges"

// beginExchange waits for gap and for the other generators, and then begins a phase. Each generator
// times the exchange from its own release at that barrier, which is the result.
func (g *generator) beginExchange(ctx context.Context, gap time.Duration, description report.Phase) (time.Time, error) {
	g.beginPhase(ctx, report.Phase{Name: phaseBetweenExchanges})
	if err := sleep(ctx, gap); err != nil {
		return time.Time{}, err
	}
	// beginPhase would otherwise wait for the sampler inside the new phase.
	g.usageSampler.Wait()
	if _, err := g.waitForGenerators(ctx, "exchange-start"); err != nil {
		return time.Time{}, err
	}
	g.beginPhase(ctx, description)
	return time.Now(), nil
}

// waitForExchangeEnd returns when no generator's ranks still read.
func (g *generator) waitForExchangeEnd(ctx context.Context) error {
	if g.config.GeneratorCount == 1 {
		return nil
	}
	if _, err := g.waitForGenerators(ctx, "exchange-end"); err != nil {
		return fmt.Errorf("finish the exchange: %w", err)
	}
	return nil
}

// deleteAttempt deletes the job's keys in generator 0, and returns the times of that step. The call counts as one of the ranks'.
func (g *generator) deleteAttempt(ctx context.Context, start time.Time, job keyspace.Job) (times report.Exchange) {
	if g.config.generatorIndex == 0 {
		ctx, cancel := context.WithTimeout(ctx, exchangeTimeoutFactor*g.config.timeout)
		defer cancel()
		r := g.newRequest(ctx, time.Now(), 0)
		defer r.release()
		r.phase = &phase{isHeavyUser: true}
		times.HasFailed = r.deletePrefix(g.control, job.Prefix()) == 0
		times.Deletion = time.Since(r.scheduled)
		g.result.Ranks.Add(new(r.phase.collectTraffic()))
	}
	times.Deleted = time.Since(start)
	return times
}
