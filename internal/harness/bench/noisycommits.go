package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"holloway.example/rootcast/internal/harness/bench/keyspace"
	"holloway.example/rootcast/internal/harness/bench/target"
	"holloway.example/rootcast/internal/model/kv"
)

const (
	// heavyUserID is the Unix user of the activity "commits" and of --other-user. No process needs to have it.
	heavyUserID = 61234
	// defaultHeavyConcurrency is its number of commits in flight, and heavyKeyCount that of the keys that it overwrites.
	defaultHeavyConcurrency = 2048
	heavyKeyCount           = 100_000
	otherUserInterval       = 10 * time.Millisecond
)

// The values of --heavy-placement, besides placementAll.
const (
	placementOne   = "one"
	placementApart = "apart"
)

// placeHeavyUser returns the endpoints of the other jobs, and those of the activity "commits".
func (g *generator) placeHeavyUser() (jobEndpoints, heavyEndpoints []int) {
	all := g.listEndpoints(noEndpoint)
	switch split := max(len(all)/2, 2); g.config.heavyPlacement {
	case placementOne:
		return all, all[len(all)-1:]
	case placementApart:
		return all[:split], all[min(split, len(all)-1):]
	default:
		return all, all
	}
}

// connectHeavyUser returns a session of heavyUserID on each endpoint. Its error matches errors.ErrUnsupported if there can be no such user.
func (g *generator) connectHeavyUser(ctx context.Context, endpointIndexes []int) ([]*session, error) {
	dialer, hasUsers := g.cluster.(target.UserDialer)
	if !hasUsers {
		return nil, errors.ErrUnsupported
	}
	if err := dialer.GrantPrefix(ctx, heavyUserID, heavyPrefix); err != nil {
		return nil, fmt.Errorf("grant prefix %q to user %d: %w", heavyPrefix, heavyUserID, err)
	}
	var sessions []*session
	for _, endpointIndex := range endpointIndexes {
		connection, err := dialer.DialAsUser(ctx, endpointIndex, heavyUserID)
		if err != nil {
			return nil, err
		}
		g.connections = append(g.connections, connection)
		created, err := connection.NewSession(g.result.InitialVersion)
		if err != nil {
			return nil, err
		}
		sessions = append(sessions, &session{Session: created, endpointIndex: endpointIndex})
	}
	return sessions, nil
}

// startOtherUser starts the commits of --other-user, which are in no figure. stop returns the error that ended them early.
func (g *generator) startOtherUser(ctx context.Context) (stop func() error, err error) {
	if !g.config.hasOtherUser {
		return func() error { return nil }, nil
	}
	sessions, err := g.connectHeavyUser(ctx, []int{0})
	if err != nil {
		return nil, fmt.Errorf("--other-user: %w", err)
	}
	ctx, cancel := context.WithCancel(ctx)
	var writer errgroup.Group
	writer.Go(func() error {
		for sleep(ctx, otherUserInterval) == nil {
			if _, err := sessions[0].Commit(ctx, []kv.Operation{{Kind: kv.OperationPut, Key: heavyPrefix + "other"}}); err != nil && ctx.Err() == nil {
				return fmt.Errorf("--other-user: %w", err)
			}
		}
		return nil
	})
	return func() error {
		cancel()
		return writer.Wait()
	}, nil
}

// sendSmallCommits keeps --concurrency puts in flight for --duration, and returns the time until the last is answered.
func (u *heavyUser) sendSmallCommits(ctx context.Context, sessions []*session) (time.Duration, error) {
	g, start := u.generator, time.Now()
	errs := make([]error, min(len(sessions), max(1, runtime.GOMAXPROCS(0)/(2*procsPerPipeline))))
	depth := max(1, cmp.Or(g.config.concurrency, defaultHeavyConcurrency)/len(errs))
	var drivers sync.WaitGroup
	for index := range errs {
		own, seed := sessions[index*len(sessions)/len(errs):(index+1)*len(sessions)/len(errs)], g.random.Uint64()
		drivers.Go(func() { errs[index] = u.runCommitPipeline(ctx, own, depth, seed) })
	}
	drivers.Wait()
	return time.Since(start), errors.Join(errs...)
}

func (u *heavyUser) runCommitPipeline(ctx context.Context, sessions []*session, depth int, seed uint64) error {
	g := u.generator
	pipeline, err := g.cluster.(target.PipelineOpener).OpenPipeline()
	if err != nil {
		return err
	}
	defer pipeline.Close()
	random, value, end := rand.New(rand.NewPCG(seed, 0)), make([]byte, keyspace.MinValueBytes), time.Now().Add(g.config.duration)
	deadlines := deadlineSource{parent: ctx, timeout: g.config.timeout}
	for now := time.Now(); now.Before(end) && ctx.Err() == nil || pipeline.Len() > 0; now = time.Now() {
		for pipeline.Len() < depth && now.Before(end) && ctx.Err() == nil {
			r, key := g.newRequest(deadlines.getContext(now), now, 0), heavyPrefix+strconv.Itoa(random.IntN(heavyKeyCount))
			r.phase, r.operations = u.requests, append(r.operations[:0], kv.Operation{Kind: kv.OperationPut, Key: key, Value: value})
			r.beginCall(call{session: sessions[random.IntN(len(sessions))], isWrite: true})
			pipeline.StartCommit(r.ctx, r.call.session.Session, r.operations, func(version uint64, err error) {
				if r.finishCommit(key, version, err) != 0 {
					u.unitCount.Add(1)
				}
				r.release()
			})
		}
		pipeline.Poll(maxSleep)
	}
	return nil
}
