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

// A release in the background keeps the free memory that the load would use again within reuseTime, which is about two
// collections. Releasing it would interrupt every thread, and split its huge pages.
const reuseTime = 2 * time.Second

// cleanupPollInterval separates the checks of Reclaim: the runtime offers no way to wait for its cleanups.
const cleanupPollInterval = 100 * time.Microsecond

// maxIdlePolls is a count and not a time, so that a pause of the process does not end the wait.
const maxIdlePolls = 2000

// generationQueue releases generations whose handles are unreachable, in the background.
type generationQueue struct {
	queueMutex  sync.Mutex
	unreachable []*generation
	// releaseMutex is held while generations are released.
	releaseMutex sync.Mutex
	// swept holds the unreachable generations that a Sweep still reads, oldest first. releaseMutex guards it.
	swept []*generation
	// allocationRate is also guarded by releaseMutex.
	allocationRate rateMeter
}

// rateMeter measures the growth of a total over intervals of at least half of reuseTime.
type rateMeter struct {
	sampleTime                time.Time
	sampledBytes, reusedBytes uint64
}

// measureReusedBytes returns the growth of totalBytes in reuseTime.
func (m *rateMeter) measureReusedBytes(totalBytes uint64, now time.Time) uint64 {
	if elapsed := now.Sub(m.sampleTime); elapsed >= reuseTime/2 {
		*m = rateMeter{now, totalBytes, uint64(float64(totalBytes-m.sampledBytes) * reuseTime.Seconds() / elapsed.Seconds())}
	}
	return m.reusedBytes
}

var reclaimer generationQueue

// Reclaim runs a garbage collection, and returns once the nodes of the trees that it found unreachable are freed.
func Reclaim() {
	runtime.GC()
	cleanups.waitUntilExecuted(readCleanupCounts)
	reclaimer.releaseUnreachable(false)
}

func readCleanupCounts() (queuedCount, executedCount uint64) {
	samples := []metrics.Sample{{Name: "/gc/cleanups/queued:cleanups"}, {Name: "/gc/cleanups/executed:cleanups"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64(), samples[1].Value.Uint64()
}

// cleanupWaiter waits for the runtime's cleanups. When GOMAXPROCS falls, as it does with the process's CPU limit,
// the runtime strands those that a removed P has queued, and still counts them.
type cleanupWaiter struct {
	mutex         sync.Mutex
	strandedCount uint64
}

var cleanups cleanupWaiter

// waitUntilExecuted takes the remaining cleanups as stranded after maxIdlePolls without progress, and does not wait for those again.
func (w *cleanupWaiter) waitUntilExecuted(readCounts func() (queuedCount, executedCount uint64)) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	queuedCount, executedCount := readCounts()
	for idleCount := 0; executedCount+w.strandedCount < queuedCount && idleCount < maxIdlePolls; idleCount++ {
		time.Sleep(cleanupPollInterval)
		if _, count := readCounts(); count != executedCount {
			executedCount, idleCount = count, 0
		}
	}
	w.strandedCount = queuedCount - min(executedCount, queuedCount)
}

func (q *generationQueue) addUnreachable(g *generation) {
	q.queueMutex.Lock()
	defer q.queueMutex.Unlock()
	q.unreachable = append(q.unreachable, g)
	if len(q.unreachable) == 1 {
		time.AfterFunc(reclaimDelay, q.releaseInBackground)
	}
}

func (q *generationQueue) endSweep(progress *sweepProgress) {
	progress.isUnreachable.Store(true)
	time.AfterFunc(reclaimDelay, q.releaseInBackground)
}

func (q *generationQueue) releaseInBackground() { q.releaseUnreachable(true) }

func (q *generationQueue) releaseUnreachable(keepsReusedMemory bool) {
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
	var neededBytes uint64
	if keepsReusedMemory {
		neededBytes = q.allocationRate.measureReusedBytes(slab.ReadStats().AllocatedBytes, time.Now())
	}
	slab.ReleaseExcess(neededBytes)
}
