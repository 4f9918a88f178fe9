package bench

import (
	"context"
	"slices"
	"strings"
	"time"

	"holloway.example/rootcast/internal/harness/bench/keyspace"
	"holloway.example/rootcast/internal/harness/bench/report"
)

const (
	stormListedKeyCount = 256
	// A round starts every stormIntervalPerBroker times the number of brokers, which offers at most 1 GB/s of large values.
	stormIntervalPerBroker = 4 * time.Millisecond
	minStormInterval       = 500 * time.Millisecond
	// calibrationRoundCount rounds have one reader, and show how many fetches a round needs.
	calibrationRoundCount = 4
)

// runStorm has every broker read the same new data right after its commit. A round is one
// handoff of each generator, to its last reader. Generator 0 writes.
func (g *generator) runStorm(ctx context.Context) error {
	readers, err := g.connectSessions(ctx, g.listEndpoints(noEndpoint), g.cluster.EndpointCount())
	if err != nil {
		return err
	}
	if err := g.waitForStart(ctx); err != nil {
		return err
	}
	interval := g.computeStormInterval()
	// The members' counters must be sampled between rounds for the counts of the phases to be exact.
	measureRounds := func(description report.Phase, count int, interval time.Duration, readers []*session) error {
		g.beginPhase(ctx, description)
		g.usageSampler.Wait()
		defer g.endPhase(ctx)
		defer g.startProfiles(ctx, description.Name, time.Duration(count)*interval)()
		return g.runStormRounds(ctx, g.phase.Load(), count, interval, readers)
	}
	if err := g.runStormRounds(ctx, g.phase.Load(), max(1, int(g.config.warmup/interval)), interval, readers); err != nil {
		return err
	}
	var calibrationReaders []*session
	if g.config.generatorIndex == 0 {
		calibrationReaders = readers[len(readers)-1:]
	}
	if err := measureRounds(report.Phase{Name: report.PhaseOneBroker}, calibrationRoundCount, minStormInterval, calibrationReaders); err != nil {
		return err
	}
	return measureRounds(report.Phase{Name: report.PhaseAllBrokers, IsHeadline: true}, max(1, int(g.config.duration/interval)), interval, readers)
}

// computeStormInterval has the same result in all generators, whatever their endpoint counts.
func (g *generator) computeStormInterval() time.Duration {
	return max(minStormInterval, time.Duration(g.config.BrokerCount/g.config.GeneratorCount)*stormIntervalPerBroker)
}

// runStormRounds runs count rounds, whose requests belong to recorded.
func (g *generator) runStormRounds(ctx context.Context, recorded *phase, count int, interval time.Duration, readers []*session) error {
	start := time.Now()
	for round := range count {
		scheduled := start.Add(time.Duration(round) * interval)
		if err := sleep(ctx, time.Until(scheduled)); err != nil {
			return err
		}
		if err := g.runStormRound(ctx, recorded, scheduled, interval+g.config.timeout, readers); err != nil {
			return err
		}
	}
	return nil
}

// runStormRound passes the token to other generators through a barrier, which is then part of the handoff.
func (g *generator) runStormRound(ctx context.Context, recorded *phase, scheduled time.Time, timeout time.Duration, readers []*session) (err error) {
	roundContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	r := g.newRequest(roundContext, scheduled, 0)
	defer r.release()
	r.phase = recorded
	r.recordLateness(report.MetricHandoffLateness)

	g.stormRoundCount++
	listed := keyspace.NewJob(keyspace.KindStorm, 0, 2*g.stormRoundCount-1)
	fetched := keyspace.NewJob(keyspace.KindStorm, 0, 2*g.stormRoundCount)
	listedKeys, pointKeys := listAddressKeys(listed, stormListedKeyCount), listAddressKeys(fetched, maxReadKeyCount)
	slices.SortFunc(listedKeys, func(left, right keyspace.Key) int { return strings.Compare(left.String(), right.String()) })
	largeKeys := []keyspace.Key{fetched.Key(0, keyspace.SlotLarge)}
	isWriter, isDistributed := g.config.generatorIndex == 0, g.config.GeneratorCount > 1
	var version uint64
	if isWriter {
		r.keys = slices.Concat(listedKeys, pointKeys, largeKeys)
		version = r.writeKeys(g.control)
		if version == 0 {
			return g.describeFailure("write the keys of a round")
		}
	}
	if isDistributed {
		if version, err = g.waitForGenerators(ctx, "storm-written"); err != nil {
			return err
		}
	}
	if len(readers) > 0 {
		r.finishHandoff(r.runBurst(3*len(readers), func(child *request, index int) bool {
			reader := readers[index/3]
			child.keys = append(child.keys, [...][]keyspace.Key{listedKeys, pointKeys, largeKeys}[index%3]...)
			if index%3 == 0 {
				return child.listKeys(reader, version, listed.Prefix())
			}
			return child.readKeys(reader, version, expectPresent)
		}))
	}
	if isDistributed {
		if _, err := g.waitForGenerators(ctx, "storm-read"); err != nil {
			return err
		}
	}
	if isWriter {
		r.deletePrefix(g.control, keyspace.GeneratorPrefix(0)+keyspace.StormInfix)
	}
	return nil
}

func listAddressKeys(job keyspace.Job, count int) []keyspace.Key {
	keys := make([]keyspace.Key, count)
	for rank := range keys {
		keys[rank] = job.Key(rank, keyspace.SlotAddress)
	}
	return keys
}
