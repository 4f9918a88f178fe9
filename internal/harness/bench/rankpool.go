package bench

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"holloway.example/rootcast/internal/harness/bench/keyspace"
)

// rankStackBytes is about the deepest stack of a rank's calls.
const rankStackBytes = 6 << 10

// rankPool has a waiting goroutine for each rank, with a grown stack and a request, as a rank's process exists before its first call.
type rankPool struct {
	// starts holds a channel for each rank.
	starts []chan func(*request)
}

// newRankPool returns once the goroutines wait. They end with close.
func newRankPool(g *generator, rankCount int) *rankPool {
	pool := &rankPool{starts: make([]chan func(*request), rankCount)}
	var starting sync.WaitGroup
	starting.Add(rankCount)
	for index := range pool.starts {
		start := make(chan func(*request), 1)
		pool.starts[index] = start
		go func() {
			var own request
			own.initialize(g, rand.Uint32())
			own.reserveRankBuffers()
			growStack()
			starting.Done()
			for run := range start {
				run(&own)
			}
		}()
	}
	starting.Wait()
	return pool
}

// reserveWriteBuffers grows the buffers for a rank's write.
func (r *request) reserveWriteBuffers() {
	r.keys = append(r.keys, newAttempt(0).Key(keyspace.RankLimit-1, keyspace.SlotAddress))
	r.buildPuts(keyspace.LoadWriteID)
}

// reserveRankBuffers also grows those for its read of peers.
func (r *request) reserveRankBuffers() {
	r.reserveWriteBuffers()
	r.keys = slices.Repeat(r.keys, exchangePeerCount)
	r.buildNames()
}

func (p *rankPool) close() {
	for _, start := range p.starts {
		close(start)
	}
}

//go:noinline
func growStack() {
	var frame [rankStackBytes]byte
	runtime.KeepAlive(&frame)
}

// runBurst is parent.runBurst on the pool's goroutines, or on new ones if p is nil.
func (p *rankPool) runBurst(parent *request, count int, run func(child *request, index int) bool) bool {
	if p == nil {
		return parent.runBurst(count, run)
	}
	var running sync.WaitGroup
	var hasFailed atomic.Bool
	seed := parent.random.Uint64()
	running.Add(count)
	for index, start := range p.starts[:count] {
		start <- func(child *request) {
			defer running.Done()
			child.reset(parent.ctx, parent.callStart, seed+uint64(index))
			child.phase = parent.phase
			if !run(child, index) {
				hasFailed.Store(true)
			}
		}
	}
	running.Wait()
	return !hasFailed.Load()
}
