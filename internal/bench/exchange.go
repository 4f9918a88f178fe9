package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"holloway.example/rootcast/internal/bench/keyspace"
	"holloway.example/rootcast/internal/bench/report"
	"holloway.example/rootcast/internal/kv"
)

const (
	exchangeSessionPercent = 80
	exchangePeerCount      = 16
	// exchangeInterval is the part of --duration for each exchange. exchangeGap separates an exchange from the next.
	exchangeInterval = 5 * time.Second
	exchangeGap      = time.Second
	// exchangeTimeoutFactor multiplies --timeout, since one deadline covers all steps of all ranks.
	exchangeTimeoutFactor = 6
)

// runExchange repeats the address exchange of one large job, while other jobs run on the remaining sessions.
// Only the requests that are scheduled during an exchange count in the top-level figures.
func (g *generator) runExchange(ctx context.Context) error {
	sessions, err := g.connectSessions(ctx, g.listEndpoints(noEndpoint), g.config.getSessionShare())
	if err != nil {
		return err
	}
	rankCount := len(sessions) * exchangeSessionPercent / 100
	jobs, err := g.startJobs(ctx, sessions[rankCount:])
	if err != nil {
		return err
	}
	if err := g.waitForStart(ctx); err != nil {
		return err
	}
	return g.runTraffic(ctx, jobs.listStreams(), func() error {
		count := max(1, uint64(g.config.duration/exchangeInterval))
		defer g.startProfiles(ctx, "exchange", time.Duration(count)*exchangeGap)()
		for sequence := range count {
			g.beginPhase(ctx, report.Phase{Name: "between_exchanges"})
			if err := sleep(ctx, exchangeGap); err != nil {
				return err
			}
			if _, err := g.waitForGenerators(ctx, "exchange-start"); err != nil {
				return err
			}
			result, err := g.exchangeAddresses(ctx, keyspace.NewJob(keyspace.KindExchange, 0, sequence), sessions[:rankCount])
			if err != nil {
				return err
			}
			g.logger.Info("exchanged addresses", "ranks", rankCount, "duration", result.Deleted, "failed", result.HasFailed)
			g.result.Exchanges = append(g.result.Exchanges, result)
		}
		return nil
	})
}

// exchangeAddresses runs this generator's ranks of one exchange. Each generator
// times it from its own release at the barrier that precedes the call.
func (g *generator) exchangeAddresses(ctx context.Context, job keyspace.Job, sessions []*session) (report.Exchange, error) {
	g.beginPhase(ctx, report.Phase{Name: "exchange", IsHeadline: true})
	rankContext, cancel := context.WithTimeout(ctx, exchangeTimeoutFactor*g.config.timeout)
	defer cancel()
	r := g.newRequest(rankContext, time.Now(), g.random.Uint64())
	defer r.release()

	count, barrierName := len(sessions), job.Prefix()+"addresses"
	size, firstRank := count*g.config.GeneratorCount, count*g.config.generatorIndex
	written, released := make([]uint64, count), make([]uint64, count)
	publishTimes, releaseTimes := make([]time.Duration, count), make([]time.Duration, count)
	hasSucceeded := r.runBurst(count, func(child *request, index int) bool {
		child.keys = append(child.keys, job.Key(firstRank+index, keyspace.SlotAddress))
		written[index] = child.writeKeys(sessions[index])
		if written[index] == 0 {
			return false
		}
		publishTimes[index] = child.callStart.Sub(r.scheduled)
		released[index] = child.arriveAtBarrier(sessions[index], barrierName, firstRank+index, size)
		if released[index] == 0 {
			return false
		}
		releaseTimes[index] = child.callStart.Sub(r.scheduled)
		child.keys = child.keys[:0]
		for range exchangePeerCount {
			child.keys = append(child.keys, job.Key(child.random.IntN(size), keyspace.SlotAddress))
		}
		if !child.readKeys(sessions[index], 0, expectPresent) {
			return false
		}
		// Consecutive sessions are on consecutive brokers, so the first ranks are one on each.
		return index >= g.cluster.EndpointCount() || child.readEveryBroker(sessions[index], job, count)
	})
	result := report.Exchange{Published: slices.Max(publishTimes), Released: slices.Max(releaseTimes), Read: time.Since(r.scheduled)}
	g.checkBarrier(barrierName, written, released)

	if g.config.GeneratorCount > 1 {
		if _, err := g.waitForGenerators(ctx, "exchange-end"); err != nil {
			return result, fmt.Errorf("finish the exchange: %w", err)
		}
	}
	if g.config.generatorIndex == 0 {
		r.callStart = time.Now()
		hasSucceeded = r.deletePrefix(sessions[0], job.Prefix()) != 0 && hasSucceeded
	}
	result.Deleted, result.HasFailed = time.Since(r.scheduled), !hasSucceeded
	return result, nil
}

// readEveryBroker reads the address of one rank of each broker of each generator.
func (r *request) readEveryBroker(reader *session, job keyspace.Job, ranksPerGenerator int) bool {
	generatorCount := r.generator.config.GeneratorCount
	brokersPerGenerator := min((r.generator.config.BrokerCount+generatorCount-1)/generatorCount, ranksPerGenerator)
	for positions := range slices.Chunk(listRanks(generatorCount*brokersPerGenerator), kv.MaxReadKeys) {
		r.keys = r.keys[:0]
		for _, position := range positions {
			rank := position/brokersPerGenerator*ranksPerGenerator + position%brokersPerGenerator
			r.keys = append(r.keys, job.Key(rank, keyspace.SlotAddress))
		}
		if !r.readKeys(reader, 0, expectPresent) {
			return false
		}
	}
	return true
}
