package bench

import (
	"context"
	"slices"

	"holloway.example/rootcast/internal/bench/keyspace"
	"holloway.example/rootcast/internal/bench/report"
)

const zipfExponent = 0.99

// runZipf reads and writes the bulk-loaded keys, with one distribution for both and for all generators.
func (g *generator) runZipf(ctx context.Context) error {
	sessions, err := g.connectSessions(ctx, g.listEndpoints(noEndpoint), g.config.getSessionShare())
	if err != nil {
		return err
	}
	distribution := keyspace.NewZipf(g.config.KeyCount, zipfExponent)
	// prepareRequest draws distinct keys and a session.
	prepareRequest := func(r *request, keyCount int) *session {
		for len(r.keys) < keyCount {
			if key := keyspace.NewKey(keyspace.KindData, distribution.DrawIndex(r.random)); !slices.Contains(r.keys, key) {
				r.keys = append(r.keys, key)
			}
		}
		return sessions[r.random.IntN(len(sessions))]
	}
	streams := []stream{
		newStream(report.MetricHandoff, handoffShare*g.config.getCommitShare(), func(r *request) {
			writer := prepareRequest(r, 1)
			r.handOff(writer, drawRemoteSession(r.random, writer, sessions, nil))
		}),
		newStream(report.MetricCommit, (1-handoffShare)*g.config.getCommitShare(), func(r *request) {
			r.writeKeys(prepareRequest(r, drawUpdateKeyCount(r.random)))
		}),
		newStream(report.MetricRead, g.config.getReadShare()/meanReadKeyCount, func(r *request) {
			r.readKeys(prepareRequest(r, drawReadKeyCount(r.random)), 0, expectPresent)
		}),
	}
	if err := g.waitForStart(ctx); err != nil {
		return err
	}
	return g.runTraffic(ctx, streams, func() error {
		return g.measurePhase(ctx, report.Phase{Name: "zipf", IsHeadline: true}, g.config.duration)
	})
}
