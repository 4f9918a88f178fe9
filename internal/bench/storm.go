package bench

import (
	"context"
	"slices"
	"strings"
	"time"

	"holloway.example/rootcast/internal/bench/keyspace"
	"holloway.example/rootcast/internal/bench/report"
)

const (
	stormListedKeyCount = 256
	// A round starts every stormIntervalPerBroker times the number of brokers, which offers at most 1 GB/s of large values.
	stormIntervalPerBroker = 4 * time.Millisecond
	minStormInterval       = 500 * time.Millisecond
	// calibrationRoundCount rounds have one reader, and show how many fetches a round needs.
	calibrationRoundCount = 4
)

// runStorm has every broker read the same new data right after its commit. A round is one handoff, to the last reader.
func (g *generator) runStorm(ctx context.Context) error {
	readers, err := g.connectSessions(ctx, g.listEndpoints(noEndpoint), g.cluster.EndpointCount())
	if err != nil {
		return err
	}
	if err := g.waitForStart(ctx); err != nil {
		return err
	}
	interval := max(minStormInterval, time.Duration(len(readers))*stormIntervalPerBroker)
	runRounds := func(count int, interval time.Duration, readers []*session) {
		start := time.Now()
		for round := range count {
			scheduled := start.Add(time.Duration(round) * interval)
			if sleep(ctx, time.Until(scheduled)) == nil {
				g.runStormRound(ctx, scheduled, interval+g.config.timeout, readers)
			}
		}
	}
	// The members' counters must be sampled between rounds for the counts of the phases to be exact.
	measureRounds := func(description report.Phase, count int, interval time.Duration, readers []*session) {
		g.beginPhase(ctx, description)
		g.usageSampler.Wait()
		defer g.endPhase(ctx)
		defer g.startProfiles(ctx, description.Name, time.Duration(count)*interval)()
		runRounds(count, interval, readers)
	}
	runRounds(max(1, int(g.config.warmup/interval)), interval, readers)
	measureRounds(report.Phase{Name: report.PhaseOneBroker}, calibrationRoundCount, minStormInterval, readers[len(readers)-1:])
	measureRounds(report.Phase{Name: report.PhaseAllBrokers, IsHeadline: true}, max(1, int(g.config.duration/interval)), interval, readers)
	return nil
}

func (g *generator) runStormRound(ctx context.Context, scheduled time.Time, timeout time.Duration, readers []*session) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	r := g.newRequest(ctx, scheduled, 0)
	defer r.release()
	r.recordLateness(report.MetricHandoffLateness)

	listed, fetched := g.newJob(keyspace.KindStorm), g.newJob(keyspace.KindStorm)
	listedKeys, pointKeys := listAddressKeys(listed.Job, stormListedKeyCount), listAddressKeys(fetched.Job, maxReadKeyCount)
	slices.SortFunc(listedKeys, func(left, right keyspace.Key) int { return strings.Compare(left.String(), right.String()) })
	largeKeys := []keyspace.Key{fetched.Key(0, keyspace.SlotLarge)}
	r.keys = slices.Concat(listedKeys, pointKeys, largeKeys)
	version := r.writeKeys(g.control)
	r.finishHandoff(version != 0 && r.runBurst(3*len(readers), func(child *request, index int) bool {
		reader := readers[index/3]
		child.keys = append(child.keys, [...][]keyspace.Key{listedKeys, pointKeys, largeKeys}[index%3]...)
		if index%3 == 0 {
			return child.listKeys(reader, version, listed.Prefix())
		}
		return child.readKeys(reader, version, expectPresent)
	}))
	r.deletePrefix(g.control, keyspace.GeneratorPrefix(g.config.generatorIndex))
}

func listAddressKeys(job keyspace.Job, count int) []keyspace.Key {
	keys := make([]keyspace.Key, count)
	for rank := range keys {
		keys[rank] = job.Key(rank, keyspace.SlotAddress)
	}
	return keys
}
