package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"holloway.example/rootcast/internal/harness/bench/keyspace"
	"holloway.example/rootcast/internal/harness/bench/ledger"
	"holloway.example/rootcast/internal/harness/bench/target"
	"holloway.example/rootcast/internal/model/kv"
)

const (
	loadBatchKeyCount = 4096
	// loadConcurrency is the number of bulk commits in flight, over all generators.
	loadConcurrency = 16
	dialConcurrency = 64
	hotKeyCount     = 16
)

// prepareStore loads the keys, together with the other generators, and creates the ledger.
func (g *generator) prepareStore(ctx context.Context) error {
	control, err := g.connectSessions(ctx, []int{0}, 1)
	if err != nil {
		return err
	}
	g.control = control[0]
	if err := g.deleteJobs(ctx); err != nil {
		return err
	}
	start := time.Now()
	g.loadVersions = make([]uint64, (g.config.KeyCount+loadBatchKeyCount-1)/loadBatchKeyCount)
	if !g.config.reusesKeys {
		if err := g.loadKeys(ctx); err != nil {
			return fmt.Errorf("load the keys: %w", err)
		}
	}
	g.result.LoadDuration = time.Since(start)
	g.result.InitialVersion, err = g.waitForGenerators(ctx, "loaded")
	if err != nil {
		return err
	}
	g.ledger = ledger.New(g.result.InitialVersion)
	if g.config.reusesKeys {
		// With the earlier run's schedule, reads of cold keys would hit the brokers' caches.
		g.random = rand.New(rand.NewPCG(g.random.Uint64(), g.result.InitialVersion))
	}
	if g.config.isAttached() {
		g.result.TopLevelBrokerCount = min(g.config.Fanout, g.config.BrokerCount)
	}
	for _, broker := range g.cluster.Brokers() {
		if broker.Depth == 1 {
			g.result.TopLevelBrokerCount++
		}
	}
	return nil
}

// deleteJobs deletes all jobs of this generator, those of an interrupted run included.
func (g *generator) deleteJobs(ctx context.Context) error {
	return g.deleteKeys(ctx, keyspace.GeneratorPrefix(g.config.generatorIndex))
}

func (g *generator) deleteKeys(ctx context.Context, prefix string) error {
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	if _, err := g.control.Commit(ctx, []kv.Operation{{Kind: kv.OperationDeletePrefix, Key: prefix}}); err != nil {
		return fmt.Errorf("delete prefix %q: %w", prefix, err)
	}
	return nil
}

// loadKeys commits this generator's share of the batches of data keys.
func (g *generator) loadKeys(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(1, loadConcurrency/g.config.GeneratorCount))
	if g.config.generatorIndex == 0 {
		group.Go(func() error {
			_, err := g.loadBatch(ctx, keyspace.KindHot, 0, hotKeyCount)
			return err
		})
	}
	progress := rate.Sometimes{Interval: progressInterval}
	for batch := g.config.generatorIndex; batch < len(g.loadVersions) && ctx.Err() == nil; batch += g.config.GeneratorCount {
		first := batch * loadBatchKeyCount
		progress.Do(func() { g.logger.Info("loading keys", "loaded", first, "total", g.config.KeyCount) })
		group.Go(func() (err error) {
			g.loadVersions[batch], err = g.loadBatch(ctx, keyspace.KindData, first, min(first+loadBatchKeyCount, g.config.KeyCount))
			return err
		})
	}
	return group.Wait()
}

func (g *generator) loadBatch(ctx context.Context, kind keyspace.Kind, first, end int) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	r := g.newRequest(ctx, time.Now(), 0)
	defer r.release()
	for index := first; index < end; index++ {
		r.keys = append(r.keys, keyspace.NewKey(kind, index))
	}
	return g.control.Commit(ctx, r.buildPuts(keyspace.LoadWriteID))
}

// waitForGenerators returns the version of a barrier of all generators.
func (g *generator) waitForGenerators(ctx context.Context, name string) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	version, err := g.control.Barrier(ctx, "bench/generators/"+name, g.config.generatorIndex, g.config.GeneratorCount)
	if err != nil {
		return 0, fmt.Errorf("wait for %d generators at barrier %q: %w", g.config.GeneratorCount, name, err)
	}
	return version, nil
}

// waitForStart returns when all generators are ready, and not before --start-time. It starts the timeline.
func (g *generator) waitForStart(ctx context.Context) error {
	// The setup's garbage is collected now, and the next collection is paced for the heap that the traffic has.
	runtime.GC()
	defer g.startTimeline(ctx)
	if _, err := g.waitForGenerators(ctx, "ready"); err != nil || g.config.startTime.IsZero() {
		return err
	}
	remaining := time.Until(g.config.startTime)
	if remaining < 0 {
		return fmt.Errorf("--start-time %s passed %s before the generators were ready",
			g.config.startTime.Format(time.RFC3339), -remaining.Round(time.Millisecond))
	}
	return sleep(ctx, remaining)
}

// session is a session of the target, and what the checker knows about it.
type session struct {
	target.Session
	endpointIndex int
	// floor is the newest version that the session wrote, read or was handed.
	// The checker tracks it, and does not rely on the client's token.
	floor atomic.Uint64
	// allocation is nil unless the session is a rank of the jobs workload.
	allocation *allocation
	rank       int
}

func (s *session) raiseFloor(version uint64) {
	for floor := s.floor.Load(); floor < version && !s.floor.CompareAndSwap(floor, version); {
		floor = s.floor.Load()
	}
}

// listEndpoints returns the indexes of all endpoints but excludedIndex.
func (g *generator) listEndpoints(excludedIndex int) []int {
	var indexes []int
	for index := range g.cluster.EndpointCount() {
		if index != excludedIndex {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// noEndpoint is the argument of listEndpoints that excludes nothing.
const noEndpoint = -1

// connectSessions returns count sessions that hold the token of the bulk load.
// Session i uses endpointIndexes[i % len(endpointIndexes)].
func (g *generator) connectSessions(ctx context.Context, endpointIndexes []int, count int) ([]*session, error) {
	if g.config.connectionsPerBroker > 0 {
		return g.dialSessions(ctx, endpointIndexes, count, min(count, g.config.connectionsPerBroker*len(endpointIndexes)))
	}
	return g.dialSessions(ctx, endpointIndexes, count, count)
}

// dialSessions is connectSessions on connectionCount new connections.
func (g *generator) dialSessions(ctx context.Context, endpointIndexes []int, count, connectionCount int) ([]*session, error) {
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	connections := make([]target.Connection, connectionCount)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(dialConcurrency)
	for index := range connections {
		group.Go(func() (err error) {
			connections[index], err = g.cluster.Dial(ctx, endpointIndexes[index%len(endpointIndexes)])
			return err
		})
	}
	err := group.Wait()
	for _, connection := range connections {
		if connection != nil {
			g.connections = append(g.connections, connection)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("open %d connections: %w", len(connections), err)
	}
	sessions := make([]*session, count)
	for index := range sessions {
		created := &session{endpointIndex: endpointIndexes[index%len(endpointIndexes)]}
		created.Session, err = connections[index%len(connections)].NewSession(g.result.InitialVersion)
		if err != nil {
			return nil, err
		}
		created.floor.Store(g.result.InitialVersion)
		sessions[index] = created
	}
	return sessions, nil
}

func (g *generator) closeConnections() (err error) {
	for _, connection := range g.connections {
		err = errors.Join(err, connection.Close())
	}
	g.connections = nil
	return err
}
