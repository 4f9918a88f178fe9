package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"holloway.example/rootcast/internal/harness/bench/keyspace"
)

const (
	// minJobSize ranks have enough distinct keys for the largest read.
	minJobSize        = 4
	maxJobSize        = 4096
	maxRanksPerBroker = 64
)

// jobSet divides sessions into allocations, each of which runs one job after another.
// A job's successor starts before it is deleted, so every session always has a
// job, and a slow barrier does not reduce the offered load.
type jobSet struct {
	generator   *generator
	sessions    []*session
	allocations []*allocation
}

type allocation struct {
	// sessions is indexed by rank.
	sessions []*session
	current  atomic.Pointer[job]
}

type job struct {
	keyspace.Job
	// startVersion covers the first write of each rank's keys.
	startVersion uint64
	// users is read-locked by each request that uses the job's keys, and write-locked permanently by the deletion.
	users        sync.RWMutex
	messageCount atomic.Uint64
	stepCount    atomic.Uint64
}

func (g *generator) newJob(kind keyspace.Kind) *job {
	return &job{Job: keyspace.NewJob(kind, g.config.generatorIndex, g.jobSequence.Add(1))}
}

// acquireJob returns the running job, which is not deleted before release. It never blocks.
func (a *allocation) acquireJob() *job {
	for {
		if current := a.current.Load(); current.users.TryRLock() {
			return current
		}
	}
}

func (j *job) release() { j.users.RUnlock() }

func (s *jobSet) drawSession(random *rand.Rand) *session {
	return s.sessions[random.IntN(len(s.sessions))]
}

// startJobs places jobs on all sessions, and writes the first jobs' keys in large commits.
func (g *generator) startJobs(ctx context.Context, sessions []*session) (*jobSet, error) {
	s := &jobSet{generator: g, sessions: sessions}
	// The start of the largest job uses a tenth of one second's commits.
	sizeLimit := min(maxJobSize, len(sessions)/4, int(g.config.OfferedCommitRate/10))
	for _, placed := range assignJobs(g.random, sessions, max(minJobSize, sizeLimit)) {
		added := &allocation{sessions: placed}
		s.allocations = append(s.allocations, added)
		for rank, member := range placed {
			member.allocation, member.rank = added, rank
		}
	}
	g.logger.Info("starting jobs", "jobs", len(s.allocations), "sessions", len(sessions))
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(dialConcurrency)
	for _, started := range s.allocations {
		first := g.newJob(keyspace.KindJob)
		started.current.Store(first)
		group.Go(func() error {
			r := g.newRequest(ctx, time.Now(), 0)
			defer r.release()
			for ranks := range slices.Chunk(listRanks(len(started.sessions)), loadBatchKeyCount/keyspace.RankSlotCount) {
				r.setRankKeys(first.Job, ranks...)
				first.startVersion = r.writeKeys(started.sessions[0])
				if first.startVersion == 0 {
					return g.describeFailure("start the first jobs")
				}
			}
			return nil
		})
	}
	return s, group.Wait()
}

func listRanks(size int) []int {
	ranks := make([]int, size)
	for rank := range ranks {
		ranks[rank] = rank
	}
	return ranks
}

// describeFailure returns an error for a request that the run cannot continue without.
func (g *generator) describeFailure(action string) error {
	g.findingsMutex.Lock()
	defer g.findingsMutex.Unlock()
	return fmt.Errorf("%s: requests failed: %q", action, g.result.Failures.ListExamples())
}

// assignJobs partitions sessions into jobs whose sizes have a Pareto distribution
// with shape 1. A job has 1, 2, 4 ... or 64 consecutive ranks on each broker, and spans at least two.
func assignJobs(random *rand.Rand, sessions []*session, sizeLimit int) [][]*session {
	var unplaced [][]*session // a queue of each broker's unplaced sessions
	positions := map[int]int{}
	for _, next := range sessions {
		if _, isKnown := positions[next.endpointIndex]; !isKnown {
			positions[next.endpointIndex] = len(unplaced)
			unplaced = append(unplaced, nil)
		}
		position := positions[next.endpointIndex]
		unplaced[position] = append(unplaced[position], next)
	}
	random.Shuffle(len(unplaced), func(left, right int) { unplaced[left], unplaced[right] = unplaced[right], unplaced[left] })

	var jobs [][]*session
	for remaining := len(sessions); remaining > 0; {
		size := int(min(minJobSize/(1-random.Float64()), float64(sizeLimit)))
		if remaining-size < minJobSize {
			size = remaining
		}
		ranksPerBroker := min(maxRanksPerBroker>>random.IntN(7), size/2)
		var placed []*session
		for len(placed) < size {
			free := unplaced[0]
			count := min(ranksPerBroker, size-len(placed), len(free))
			placed, unplaced = append(placed, free[:count]...), unplaced[1:]
			if count < len(free) {
				unplaced = append(unplaced, free[count:])
			}
		}
		jobs, remaining = append(jobs, placed), remaining-size
	}
	return jobs
}

func (r *request) setRankKeys(job keyspace.Job, ranks ...int) {
	r.keys = r.keys[:0]
	for _, rank := range ranks {
		for slot := range keyspace.RankSlotCount {
			r.keys = append(r.keys, job.Key(rank, slot))
		}
	}
}

// planBurst replaces a job in two bursts of three, and otherwise steps one. The cost is the number of commits.
func (s *jobSet) planBurst(random *rand.Rand) (run func(*request), cost int) {
	selected := s.allocations[random.IntN(len(s.allocations))]
	if random.IntN(3) == 0 {
		return selected.stepJob, len(selected.sessions)
	}
	return selected.replaceJob, len(selected.sessions) + 1
}

// stepJob has each rank update its state, meet the others, and read the state of its successor.
func (a *allocation) stepJob(r *request) {
	current := a.acquireJob()
	defer current.release()
	name := fmt.Sprint(current.Prefix(), "step-", current.stepCount.Add(1))
	r.runRound(a.sessions, name, func(child *request, rank int) {
		child.setStateKeys(current.Job, rank, drawUpdateKeyCount(child.random))
	}, func(child *request, rank int) {
		child.setStateKeys(current.Job, (rank+1)%len(a.sessions), 1)
	})
}

// replaceJob has each rank of a new job publish its keys, meet the others, and
// read the address of its successor. Then it deletes the previous job.
func (a *allocation) replaceJob(r *request) {
	started := r.generator.newJob(keyspace.KindJob)
	started.startVersion = r.runRound(a.sessions, started.Prefix()+"start", func(child *request, rank int) {
		child.setRankKeys(started.Job, rank)
	}, func(child *request, rank int) {
		child.keys = append(child.keys[:0], started.Key((rank+1)%len(a.sessions), keyspace.SlotAddress))
	})
	// A job that failed to start is deleted in place of its predecessor.
	retired := started
	if started.startVersion != 0 {
		retired = a.current.Swap(started)
	}
	retired.users.Lock()
	a.deleteJob(r, retired)
}

// deleteJob deletes a job that has no request in flight, checks on another
// broker that it is gone, and verifies and frees its history.
func (a *allocation) deleteJob(r *request, retired *job) {
	g := r.generator
	var cancel context.CancelFunc
	r.ctx, cancel = context.WithTimeout(context.WithoutCancel(r.ctx), g.config.timeout)
	defer cancel()
	r.callStart = time.Now()
	version := r.deletePrefix(a.sessions[0], retired.Prefix())
	// If the job failed to start, a write of unknown outcome may recreate an address after the deletion.
	if lastRank := len(a.sessions) - 1; version != 0 && retired.startVersion != 0 {
		r.keys = append(r.keys[:0], retired.Key(0, keyspace.SlotAddress), retired.Key(lastRank, keyspace.SlotAddress))
		r.readKeys(a.sessions[lastRank], version, expectAbsent)
	}
	r.setRankKeys(retired.Job, listRanks(len(a.sessions))...)
	for sequence := range min(retired.messageCount.Load(), keyspace.RankLimit) {
		r.keys = append(r.keys, retired.Key(int(sequence), keyspace.SlotMessage))
	}
	for _, key := range r.keys {
		if err := g.ledger.Remove(key); err != nil {
			g.recordViolation(err)
		}
	}
}
