package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"holloway.example/rootcast/internal/harness/bench/keyspace"
	"holloway.example/rootcast/internal/harness/bench/report"
	"holloway.example/rootcast/internal/harness/bench/target"
	"holloway.example/rootcast/internal/model/kv"
)

const (
	// watchedKeyCount keys are written and watched, each by one request at a time.
	watchedKeyCount = 512
	// watchShare is the commits to watched keys, as a share of the commit rate and in addition to it.
	watchShare = 0.1
	// holderConcurrency bounds the watches or leases that are being started.
	holderConcurrency = 512
)

// watchedKey is a key with its writer, and the watch of it on another broker.
type watchedKey struct {
	key    string
	writer *session
	// batches receives the watch's batches.
	batches chan []kv.Entry
}

func getCoordinator(s *session) (target.Coordinator, error) {
	coordinator, ok := s.Session.(target.Coordinator)
	if !ok {
		return nil, errors.New("--target has no watches and leases")
	}
	return coordinator, nil
}

// formatOwnKey returns a key under the prefix that the generator deletes at the end.
func (g *generator) formatOwnKey(kind string, index int) string {
	return fmt.Sprintf("%s%s/%d", keyspace.GeneratorPrefix(g.config.generatorIndex), kind, index)
}

// measureAround runs streams before and after setUp, as the phases "before" and name.
func (g *generator) measureAround(ctx context.Context, streams []stream, name string, setUp func() error) error {
	return g.runTraffic(ctx, streams, func() error {
		if err := g.measurePhase(ctx, report.Phase{Name: "before"}, g.config.duration/2); err != nil {
			return err
		}
		g.endPhase(ctx)
		if err := errors.Join(setUp(), sleep(ctx, g.config.warmup)); err != nil {
			return err
		}
		return g.measurePhase(ctx, report.Phase{Name: name, IsHeadline: true}, g.config.duration/2)
	})
}

// startHolders calls start for each of count watches or leases, with the jobs' sessions in turn.
func (s *jobSet) startHolders(count int, start func(index int, coordinator target.Coordinator) error) error {
	var group errgroup.Group
	group.SetLimit(holderConcurrency)
	for index := range count / s.generator.config.GeneratorCount {
		coordinator, err := getCoordinator(s.sessions[index%len(s.sessions)])
		if err != nil {
			return err
		}
		group.Go(func() error { return start(index, coordinator) })
	}
	return group.Wait()
}

// runWatch measures watch delivery beside the jobs' handoffs, without and with idle watches.
func (g *generator) runWatch(ctx context.Context) error {
	jobs, err := g.connectJobs(ctx, noEndpoint)
	if err != nil {
		return err
	}
	var watches sync.WaitGroup
	defer watches.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	available := make(chan *watchedKey, watchedKeyCount)
	for index := range watchedKeyCount {
		watched := &watchedKey{key: g.formatOwnKey("watched", index), writer: jobs.drawSession(g.random), batches: make(chan []kv.Entry)}
		coordinator, err := getCoordinator(drawRemoteSession(g.random, watched.writer, jobs.sessions, jobs.sessions))
		if err == nil {
			err = g.startWatch(ctx, &watches, coordinator.Watch(ctx, kv.WatchTarget{Key: watched.key}), watched.batches)
		}
		if err != nil {
			return err
		}
		available <- watched
	}
	// The stream is paced like handoffs, with which it is compared.
	deliveries := newStream(report.MetricHandoff, watchShare*g.config.getCommitShare(), func(r *request) { r.deliverChange(available) })
	return g.measureAround(ctx, append(jobs.listStreams(), deliveries), "idle_watches", func() error {
		return jobs.startHolders(g.config.watchCount, func(index int, coordinator target.Coordinator) error {
			idle := kv.WatchTarget{Key: g.formatOwnKey("idle", index) + "/", IsPrefix: index%2 == 0}
			return g.startWatch(ctx, &watches, coordinator.Watch(ctx, idle), nil)
		})
	})
}

// startWatch returns after the first batch, and sends later ones to changes. If that is nil, it expects none.
func (g *generator) startWatch(ctx context.Context, watches *sync.WaitGroup, batches iter.Seq2[[]kv.Entry, error], changes chan<- []kv.Entry) error {
	started := make(chan error, 1)
	watches.Go(func() {
		isFirst := true
		for entries, err := range batches {
			switch {
			case isFirst:
				started <- err
			case ctx.Err() != nil:
			case err != nil || changes == nil:
				g.recordViolation(errors.Join(err, fmt.Errorf("a watch delivered %d unexpected entries", len(entries))))
			default:
				select {
				case changes <- entries:
				case <-ctx.Done():
				}
			}
			isFirst = false
		}
	})
	return <-started
}

// deliverChange records the time from the scheduled start of a commit until a watcher on another broker has its value.
func (r *request) deliverChange(available chan *watchedKey) {
	watched := <-available
	defer func() { available <- watched }()
	value := fmt.Append(nil, r.generator.writeSequence.Add(1))
	version, err := r.commit(watched.writer, []kv.Operation{{Kind: kv.OperationPut, Key: watched.key, Value: value}})
	var delivered kv.Entry
	for err == nil && delivered.ModifiedVersion < version {
		select {
		case entries := <-watched.batches:
			delivered = entries[0]
		case <-r.ctx.Done():
			err = fmt.Errorf("version %d of key %q was not delivered: %w", version, watched.key, r.ctx.Err())
		}
	}
	r.callStart = r.scheduled
	if r.finishCall(report.MetricWatch, 1, err) && delivered.ModifiedVersion == version && !bytes.Equal(delivered.Value, value) {
		r.generator.recordViolation(fmt.Errorf("a watch delivered %q for key %q at version %d, expected %q", delivered.Value, watched.key, version, value))
	}
}

// runLease measures the jobs' traffic without and with live leases, each of which holds a key. None may be lost.
func (g *generator) runLease(ctx context.Context) error {
	jobs, err := g.connectJobs(ctx, noEndpoint)
	if err != nil {
		return err
	}
	leases := make([]target.Lease, g.config.leaseCount/g.config.GeneratorCount)
	err = g.measureAround(ctx, jobs.listStreams(), "live_leases", func() error {
		return jobs.startHolders(g.config.leaseCount, func(index int, coordinator target.Coordinator) (err error) {
			ctx, cancel := context.WithTimeout(ctx, g.config.timeout)
			defer cancel()
			leases[index], err = coordinator.HoldLease(ctx, g.config.leaseTTL, g.formatOwnKey("leased", index))
			return err
		})
	})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute+g.config.timeout)
	defer cancel()
	prefix := keyspace.GeneratorPrefix(g.config.generatorIndex) + "leased/"
	var newestVersion uint64
	for _, holder := range jobs.sessions {
		newestVersion = max(newestVersion, holder.floor.Load())
	}
	entries, err := g.control.List(ctx, prefix, newestVersion)
	lostCount := 0
	for _, lease := range leases {
		if err := lease.Err(); err != nil {
			lostCount++
			g.recordFailure(g.phase.Load().previous, time.Now(), report.MetricRenewal, err)
		}
		lease.Close()
	}
	if err == nil && len(entries) < len(leases)-lostCount {
		g.recordViolation(fmt.Errorf("%d leased keys are present, and %d leases are held", len(entries), len(leases)-lostCount))
	}
	return err
}
