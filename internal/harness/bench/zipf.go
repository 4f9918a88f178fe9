package bench

import (
	"context"
	"slices"

	"holloway.example/rootcast/internal/harness/bench/keyspace"
	"holloway.example/rootcast/internal/harness/bench/report"
)

const zipfExponent = 0.99

// runZipf reads and writes the bulk-loaded keys, with one distribution for both and for all generators.
func (g *generator) runZipf(ctx context.Context) error {
	sessions, err := g.connectSessions(ctx, g.listEndpoints(noEndpoint), g.config.getSessionShare())
	if err != nil {
		return err
	}
	distribution := keyspace.NewZipf(g.config.KeyCount, zipfExponent)
	setDistinctKeys := func(r *request, keyCount int) {
		for len(r.keys) < keyCount {
			if key := keyspace.NewKey(keyspace.KindData, distribution.DrawIndex(r.random)); !slices.Contains(r.keys, key) {
				r.keys = append(r.keys, key)
			}
		}
	}
	handoffs := callSource{sessions, func(r *request, writer *session) call {
		setDistinctKeys(r, 1)
		return call{session: writer, isWrite: true, receiver: drawRemoteSession(r.random, writer, sessions, nil)}
	}}
	updates := callSource{sessions, func(r *request, writer *session) call {
		setDistinctKeys(r, drawUpdateKeyCount(r.random))
		return call{session: writer, isWrite: true}
	}}
	reads := callSource{sessions, func(r *request, reader *session) call {
		setDistinctKeys(r, drawReadKeyCount(r.random))
		return call{session: reader, expected: expectPresent}
	}}
	streams := []stream{
		newCallStream(report.MetricHandoff, handoffShare*g.config.getCommitShare(), handoffs),
		newCallStream(report.MetricCommit, (1-handoffShare)*g.config.getCommitShare(), updates),
		newCallStream(report.MetricRead, g.config.getReadShare()/meanReadKeyCount, reads),
	}
	if err := g.waitForStart(ctx); err != nil {
		return err
	}
	return g.runTraffic(ctx, streams, func() error {
		return g.measurePhase(ctx, report.Phase{Name: "zipf", IsHeadline: true}, g.config.duration)
	})
}
