package bench

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"holloway.example/rootcast/internal/harness/bench/keyspace"
	"holloway.example/rootcast/internal/harness/bench/report"
	"holloway.example/rootcast/internal/model/kv"
)

// heavySessionCount sessions write large values, or scan.
const heavySessionCount = 4

var (
	heavyActivityNames = []string{"values", "batches", "scans", "storm", "commits"}
	heavyUnits         = map[string]string{"values": "values", "batches": "commits", "scans": "keys", "storm": "rounds", "commits": "commits"}
	// heavyPrefix is deleted with the jobs of generator 0.
	heavyPrefix = keyspace.GeneratorPrefix(0) + "heavy/"
)

// runNoisy runs jobs alone, then beside each activity of a heavy user, and then those activities alone.
// Generator 0 is the heavy user. The other generators add only their readers to its storm.
func (g *generator) runNoisy(ctx context.Context) error {
	names, sessions := g.config.selectPhases(heavyActivityNames), map[string][]*session{}
	jobEndpoints, heavyEndpoints := g.placeHeavyUser()
	for _, name := range slices.Clone(names) {
		count := heavySessionCount
		switch {
		case name == "commits":
			var err error
			if sessions[name], err = g.connectHeavyUser(ctx, heavyEndpoints); errors.Is(err, errors.ErrUnsupported) {
				g.addNote("commits did not run: it needs a second user, and so a Rootcast cluster that the benchmark starts")
				names = slices.DeleteFunc(names, func(other string) bool { return other == name })
			} else if err != nil {
				return err
			}
			continue
		case name == "storm":
			count = g.cluster.EndpointCount()
		case g.config.generatorIndex != 0:
			continue
		case name == "batches":
			count = g.config.heavyConnectionCount
		}
		connected, err := g.dialSessions(ctx, g.listEndpoints(noEndpoint), count, count)
		if err != nil {
			return err
		}
		sessions[name] = connected
	}
	jobs, err := g.connectJobsAt(ctx, jobEndpoints)
	if err != nil {
		return err
	}
	err = g.runTraffic(ctx, jobs.listStreams(), func() error {
		if err := g.measurePhase(ctx, report.Phase{Name: "jobs", IsBaseline: true}, g.config.duration); err != nil {
			return err
		}
		for _, name := range names {
			if err := g.measureHeavyUser(ctx, name, report.Phase{Name: name, IsHeadline: true}, sessions[name]); err != nil {
				return err
			}
			g.beginPhase(ctx, report.Phase{Name: name + "_recovery"})
			if err := cmp.Or(g.deleteHeavyKeys(ctx), sleep(ctx, g.config.duration*2/3)); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	for _, name := range names {
		if name == "commits" {
			// The store limits a heavy user until a second after another's last commit.
			if err := sleep(ctx, 2*time.Second); err != nil {
				return err
			}
		}
		err := g.measureHeavyUser(ctx, name, report.Phase{Name: name + report.AloneSuffix}, sessions[name])
		g.endPhase(ctx)
		if err := cmp.Or(err, g.deleteHeavyKeys(ctx)); err != nil {
			return err
		}
	}
	return nil
}

func (g *generator) deleteHeavyKeys(ctx context.Context) error {
	if g.config.generatorIndex != 0 {
		return nil
	}
	return g.deleteKeys(ctx, heavyPrefix)
}

// heavyUser is one activity in one phase.
type heavyUser struct {
	generator *generator
	// requests takes the measurements of its calls.
	requests *phase
	// unitCount is the work that was completed.
	unitCount atomic.Int64
}

// measureHeavyUser begins a phase in all generators, and runs the activity called name in it.
func (g *generator) measureHeavyUser(ctx context.Context, name string, description report.Phase, sessions []*session) error {
	_, err := g.waitForGenerators(ctx, description.Name)
	if err != nil {
		return err
	}
	user := &heavyUser{generator: g, requests: &phase{isHeavyUser: true}}
	g.beginPhase(ctx, description)
	defer g.startProfiles(ctx, description.Name, g.config.duration)()
	elapsed := g.config.duration
	switch {
	case name == "storm":
		elapsed, err = user.runStorm(ctx, sessions)
	case len(sessions) == 0:
		err = sleep(ctx, elapsed)
	case name == "commits":
		elapsed, err = user.sendSmallCommits(ctx, sessions)
	case name == "scans":
		elapsed = user.scanStore(ctx, sessions)
	case name == "values":
		elapsed = user.writeLargeValues(ctx, sessions)
	default:
		elapsed = user.sendLargeCommits(ctx, sessions)
	}
	traffic := user.requests.collectTraffic()
	g.phase.Load().HeavyUser = report.HeavyUser{
		Rate: float64(user.unitCount.Load()) / elapsed.Seconds(), Unit: heavyUnits[name],
		CheckedCount: traffic.CheckedCount, FailedCount: traffic.FailedCount,
	}
	return err
}

// runClosedLoop repeats runStep, which returns its completed units, on workerCount goroutines. After --duration,
// but not before one step has returned, it cancels the calls in flight. It returns the time until then.
func (u *heavyUser) runClosedLoop(ctx context.Context, workerCount int, runStep func(r *request, workerIndex int) int) time.Duration {
	g, start := u.generator, time.Now()
	ctx, cancel := context.WithTimeout(ctx, g.config.duration+g.config.timeout)
	var workers sync.WaitGroup
	defer workers.Wait()
	defer cancel()
	firstStep, finishFirstStep := context.WithCancel(ctx)
	defer finishFirstStep()
	for index := range workerCount {
		workers.Go(func() {
			for ctx.Err() == nil {
				r := g.newRequest(ctx, time.Now(), 0)
				r.phase = u.requests
				u.unitCount.Add(int64(runStep(r, index)))
				r.release()
				finishFirstStep()
			}
		})
	}
	// The controller's next call reports the end of ctx.
	_ = sleep(ctx, g.config.duration)
	<-firstStep.Done()
	return time.Since(start)
}

func (u *heavyUser) newByteSource() *rand.ChaCha8 {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], u.generator.random.Uint64())
	return rand.NewChaCha8(seed)
}

// writeLargeValues has each session overwrite a key of its own with new values of the largest size.
func (u *heavyUser) writeLargeValues(ctx context.Context, sessions []*session) time.Duration {
	// An abandoned commit of an earlier phase must not overwrite these keys.
	prefix := fmt.Sprint(heavyPrefix, "value-", u.generator.random.Uint32(), "-")
	sources, values := make([]*rand.ChaCha8, len(sessions)), make([][]byte, len(sessions))
	for index := range sessions {
		sources[index], values[index] = u.newByteSource(), make([]byte, kv.MaxValueBytes)
	}
	return u.repeatCommits(ctx, sessions, func(index int) []kv.Operation {
		_, _ = sources[index].Read(values[index]) // never fails
		return []kv.Operation{{Kind: kv.OperationPut, Key: fmt.Sprint(prefix, index), Value: values[index]}}
	})
}

// sendLargeCommits has all sessions put the same keys, which bounds the memory of the generator and of the store.
func (u *heavyUser) sendLargeCommits(ctx context.Context, sessions []*session) time.Duration {
	// All phases write the same values, because a commit that one phase has abandoned may be applied in the next.
	source, operations := rand.NewChaCha8([32]byte{}), make([]kv.Operation, kv.MaxCommitOperations)
	for index := range operations {
		value := make([]byte, keyspace.MinValueBytes)
		_, _ = source.Read(value) // never fails
		operations[index] = kv.Operation{Kind: kv.OperationPut, Key: fmt.Sprint(heavyPrefix, index), Value: value}
	}
	return u.repeatCommits(ctx, sessions, func(int) []kv.Operation { return operations })
}

// repeatCommits commits in a closed loop, and reads back the last key of the first commit that succeeds.
func (u *heavyUser) repeatCommits(ctx context.Context, sessions []*session, buildOperations func(index int) []kv.Operation) time.Duration {
	var hasReadBack atomic.Bool
	return u.runClosedLoop(ctx, len(sessions), func(r *request, index int) int {
		operations := buildOperations(index)
		version, err := r.commit(sessions[index], operations)
		if err != nil {
			return 0
		}
		if last := operations[len(operations)-1]; !hasReadBack.Swap(true) {
			entries, err := sessions[index].Read(r.ctx, []string{last.Key}, 0)
			if r.finishCall(report.MetricRead, 1, err) && (len(entries) != 1 || entries[0].ModifiedVersion < version || !bytes.Equal(entries[0].Value, last.Value)) {
				u.generator.recordViolation(fmt.Errorf("key %q does not show its write at version %d", last.Key, version))
			}
		}
		return 1
	})
}

// scanStore lists the loaded keys in order, one batch of the load at a time, and starts again at their end.
func (u *heavyUser) scanStore(ctx context.Context, sessions []*session) time.Duration {
	g := u.generator
	var batchCount atomic.Int64
	return u.runClosedLoop(ctx, len(sessions), func(r *request, index int) int {
		first := int(batchCount.Add(1)-1) % len(g.loadVersions) * loadBatchKeyCount
		for keyIndex := first; keyIndex < min(first+loadBatchKeyCount, g.config.KeyCount); keyIndex++ {
			r.keys = append(r.keys, keyspace.NewKey(keyspace.KindData, keyIndex))
		}
		r.beginCall(call{session: sessions[index], expected: expectPresent})
		entries, err := sessions[index].List(r.ctx, path.Dir(r.buildNames()[0])+"/", g.result.InitialVersion)
		if g.config.reusesKeys {
			// The earlier run may have loaded more than --keys keys.
			entries = entries[:min(len(entries), len(r.keys))]
		}
		if !r.finishRead(entries, err) {
			return 0
		}
		return len(r.keys)
	})
}

// runStorm runs the rounds that the storm workload schedules in --duration. Only generator 0 counts them.
func (u *heavyUser) runStorm(ctx context.Context, readers []*session) (time.Duration, error) {
	g, start := u.generator, time.Now()
	interval := g.computeStormInterval()
	count := max(1, g.config.duration/interval)
	if g.config.generatorIndex == 0 {
		u.unitCount.Store(int64(count))
	}
	if err := g.runStormRounds(ctx, u.requests, int(count), interval, readers); err != nil {
		return 0, err
	}
	err := sleep(ctx, g.config.duration-time.Since(start))
	return time.Since(start), err
}
