package tree

import (
	"cmp"
	"runtime"
	"runtime/metrics"
	"slices"
	"sync"
	"time"

	"holloway.example/rootcast/internal/platform/slab"
)

// reclaimDelay gathers the generations that one garbage collection reports. They are then released
// oldest first: in the opposite order, a node would be passed on once for each generation that has it.
const reclaimDelay = 5 * time.Millisecond

// cleanupPollInterval separates the checks of Reclaim: the runtime offers no way to wait for its cleanups.
const cleanupPollInterval = 100 * time.Microsecond

// generationQueue releases generations whose handles are unreachable, in the background.
type generationQueue struct {
	queueMutex  sync.Mutex
	unreachable []*generation
	// releaseMutex is held while generations are released.
	releaseMutex sync.Mutex
	// swept holds the unreachable generations that a Sweep still reads, oldest first. releaseMutex guards it.
	swept []*generation
}

var reclaimer generationQueue

// Reclaim runs a garbage collection, and returns once the nodes of the trees that it found unreachable are freed.
func Reclaim() {
	runtime.GC()
	samples := []metrics.Sample{{Name: "/gc/cleanups/queued:cleanups"}, {Name: "/gc/cleanups/executed:cleanups"}}
	metrics.Read(samples)
	for queuedCount := samples[0].Value.Uint64(); samples[1].Value.Uint64() < queuedCount; metrics.Read(samples) {
		time.Sleep(cleanupPollInterval)
	}
	reclaimer.releaseUnreachable()
}

func (q *generationQueue) addUnreachable(g *generation) {
	q.queueMutex.Lock()
	defer q.queueMutex.Unlock()
	q.unreachable = append(q.unreachable, g)
	if len(q.unreachable) == 1 {
		time.AfterFunc(reclaimDelay, q.releaseUnreachable)
	}
}

func (q *generationQueue) endSweep(progress *sweepProgress) {
	progress.isUnreachable.Store(true)
	time.AfterFunc(reclaimDelay, q.releaseUnreachable)
}

func (q *generationQueue) releaseUnreachable() {
	q.releaseMutex.Lock()
	defer q.releaseMutex.Unlock()
	q.queueMutex.Lock()
	generations := slices.Concat(q.unreachable, q.swept)
	q.unreachable, q.swept = nil, nil
	q.queueMutex.Unlock()
	slices.SortFunc(generations, func(a, b *generation) int { return cmp.Compare(a.number, b.number) })
	for _, g := range generations {
		if g.isSwept() {
			q.swept = append(q.swept, g)
		} else {
			g.release()
		}
	}
	for _, g := range slices.Backward(q.swept) {
		g.releasePassedNodes()
	}
	slab.ReleaseExcess()
}
