package promises

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/client/clientcore"
	"holloway.example/rootcast/internal/platform/poll"
)

const (
	greedyDuration = 6 * time.Second
	// probeTimeout is the deadline of each of the other client's calls.
	probeTimeout    = 5 * time.Second
	maxRecoveryTime = 2 * time.Second
)

// greedyLoad is one connection on which callerCount goroutines repeat sendRequest.
type greedyLoad struct {
	callerCount int
	sendRequest func(ctx context.Context, session *client.Session, sequence int64) error
}

func commitRepeatedly(callerCount, operationCount int, buildOperation func(index int) client.Operation) greedyLoad {
	buildOperations := sync.OnceValue(func() (operations []client.Operation) {
		for index := range operationCount {
			operations = append(operations, buildOperation(index))
		}
		return operations
	})
	return greedyLoad{callerCount, func(ctx context.Context, session *client.Session, _ int64) error {
		_, err := session.Commit(ctx, client.Txn{Operations: buildOperations()})
		return err
	}}
}

func listCommitLoads() map[string]greedyLoad {
	putBytes := func(size int) func(int) client.Operation {
		return func(index int) client.Operation {
			return client.PutOperation(fmt.Sprint("greedy/", index), make([]byte, size))
		}
	}
	return map[string]greedyLoad{
		"small commits": commitRepeatedly(30_000, 1, putBytes(100)),
		"abandoned commits": {30_000, func(ctx context.Context, session *client.Session, sequence int64) error {
			ctx, cancel := context.WithTimeout(ctx, 10*time.Millisecond)
			defer cancel()
			return dropResult(session.Put(ctx, fmt.Sprint("greedy/", sequence%1000), make([]byte, 2000)))
		}},
		"100 KiB commits": commitRepeatedly(1000, 1, putBytes(100<<10)),
		"16 MiB commits":  commitRepeatedly(4, 1, putBytes(16<<20)),
		"100,000 puts":    commitRepeatedly(4, 100_000, putBytes(100)),
		"100,000 appends to one key": commitRepeatedly(1, 100_000, func(int) client.Operation {
			return client.AppendOperation("greedy/log", []byte("0123456789"))
		}),
		"100,000 puts and prefix deletions": commitRepeatedly(1, 100_000, func(index int) client.Operation {
			return []client.Operation{
				client.PutOperation(fmt.Sprint("greedy/", index), nil), client.AddOperation(fmt.Sprint("greedy/", index), 1),
				client.DeletePrefixOperation(fmt.Sprintf("wide/%d/", index)), client.DeletePrefixOperation("wide/"),
			}[index%4]
		}),
	}
}

func listReadLoads() map[string]greedyLoad {
	_, keys := buildPuts("wide/", 10_000, nil)
	return map[string]greedyLoad{
		"cache misses": {30_000, func(ctx context.Context, session *client.Session, sequence int64) error {
			_, err := session.GetMany(ctx, []string{fmt.Sprint("absent/", sequence)}, client.Latest())
			return err
		}},
		"20 MB reads": {32, func(ctx context.Context, session *client.Session, _ int64) error {
			_, err := session.GetMany(ctx, keys)
			return err
		}},
		"128 KB reads": {2000, func(ctx context.Context, session *client.Session, sequence int64) error {
			return dropResult(session.GetMany(ctx, keys[sequence*64%9900:][:64]))
		}},
		"listings": {64, func(ctx context.Context, session *client.Session, _ int64) error {
			for _, err := range session.List(ctx, "wide/") {
				if err != nil {
					return err
				}
			}
			return nil
		}},
		"future tokens": {30_000, func(ctx context.Context, session *client.Session, sequence int64) error {
			_, err := session.Get(ctx, "key", client.AtLeast(client.Token{Store: session.Token().Store, Version: 1<<60 - uint64(sequence)}))
			return err
		}},
		"key waits": {30_000, func(ctx context.Context, session *client.Session, sequence int64) error {
			_, err := session.WaitForKey(ctx, fmt.Sprint("absent/", sequence))
			return err
		}},
		"watches": {30_000, func(ctx context.Context, session *client.Session, sequence int64) (err error) {
			for _, err = range session.Watch(ctx, client.WatchKey(fmt.Sprint("absent/", sequence))) {
				continue
			}
			return err
		}},
		"largest barriers": {1000, func(ctx context.Context, session *client.Session, sequence int64) error {
			_, err := session.Barrier(ctx, fmt.Sprintf("greedy/%0100d", sequence), 0, 4_194_304>>(sequence/200*4%20))
			return err
		}},
	}
}

// Every call of another client of the same broker must succeed during the load, and be quick again soon after it.
func TestGreedyClientDoesNotStarveAnother(t *testing.T) {
	requireAuditFlag(t)
	for _, loads := range []map[string]greedyLoad{listCommitLoads(), listReadLoads()} {
		for name, load := range loads {
			t.Run(name, func(t *testing.T) {
				f := startFixture(t, devcluster.Options{BrokerCount: 2, Fanout: 1})
				f.runGreedyLoad(load)
			})
		}
	}
}

// The replies total eight times the output that a leaf may queue.
func TestRanksOfOneNodeCompleteLargeReads(t *testing.T) {
	requireAuditFlag(t)
	const rankCount, readTimeout = 32, 30 * time.Second
	f := startFixture(t, devcluster.Options{BrokerCount: 2, Fanout: 1})
	operations, keys := buildPuts("wide/", 10_000, make([]byte, 1000))
	f.CommitOperations(f.openSession(), operations...)
	ctx, cancel := context.WithTimeout(f.Ctx, readTimeout)
	defer cancel()
	var ranks errgroup.Group
	startTime := time.Now()
	for range rankCount {
		session := f.openSession()
		ranks.Go(func() error { return dropResult(session.GetMany(ctx, keys)) })
	}
	requireNoError(f.T, ranks.Wait())
	t.Logf("the reads took %s", time.Since(startTime))
}

func (f *fixture) runGreedyLoad(load greedyLoad) {
	greedy, other := f.openSession(), f.openSession()
	operations, _ := buildPuts("wide/", 10_000, make([]byte, 2000))
	f.CommitOperations(greedy, operations...)
	ctx, cancel := context.WithTimeout(clientcore.WithoutCallLimit(f.Ctx), greedyDuration)
	defer cancel()
	var callers sync.WaitGroup
	var sequence, successCount atomic.Int64
	for range load.callerCount {
		callers.Go(func() {
			for ctx.Err() == nil {
				if load.sendRequest(ctx, greedy, sequence.Add(1)) == nil {
					successCount.Add(1)
				} else {
					poll.Sleep(ctx, pollInterval)
				}
			}
		})
	}
	var durations []time.Duration
	for ctx.Err() == nil {
		durations = append(durations, f.probeService(other))
		poll.Sleep(ctx, pollInterval)
	}
	callers.Wait()
	stopTime := time.Now()
	for f.probeService(other) > maxRecoveryTime/4 && !f.T.Failed() {
		continue
	}
	slices.Sort(durations)
	f.T.Logf("%d greedy calls succeeded; %d probes: median %s, maximum %s; recovery %s", successCount.Load(), len(durations),
		durations[len(durations)/2].Round(time.Millisecond), slices.Max(durations).Round(time.Millisecond), time.Since(stopTime).Round(time.Millisecond))
	if time.Since(stopTime) > maxRecoveryTime {
		f.T.Errorf("recovery took more than %s", maxRecoveryTime)
	}
}

// probeService makes one call of each kind, and returns the duration of the slowest.
func (f *fixture) probeService(session *client.Session) (slowest time.Duration) {
	key := fmt.Sprint("probe/", time.Now().UnixNano())
	for _, probe := range []struct {
		name string
		call func(context.Context) error
	}{
		{"Put", func(ctx context.Context) error { return dropResult(session.Put(ctx, key, nil)) }},
		{"Get", func(ctx context.Context) error { return dropResult(session.Get(ctx, key, client.Latest())) }},
		{"List", func(ctx context.Context) error { return dropResult(collectEntries(session.List(ctx, key))) }},
		{"Barrier", func(ctx context.Context) error { return dropResult(session.Barrier(ctx, key, 0, 1)) }},
		{"WaitForKey", func(ctx context.Context) error { return waitForLaterKey(ctx, session, key+"/later") }},
	} {
		ctx, cancel := context.WithTimeout(f.Ctx, probeTimeout)
		startTime := time.Now()
		if err := probe.call(ctx); err != nil {
			f.T.Errorf("%s of the other client: %v", probe.name, err)
		}
		cancel()
		slowest = max(slowest, time.Since(startTime))
	}
	return slowest
}

func dropResult[T any](_ T, err error) error { return err }

// waitForLaterKey waits for a key that it writes shortly afterwards.
func waitForLaterKey(ctx context.Context, session *client.Session, key string) error {
	result := make(chan error, 1)
	go func() { result <- dropResult(session.WaitForKey(ctx, key)) }()
	poll.Sleep(ctx, 10*time.Millisecond)
	if _, err := session.Put(ctx, key, nil); err != nil {
		return err
	}
	return <-result
}
