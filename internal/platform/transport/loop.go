// Package transport implements event.Loop, with its clock, timers, workers and connections, on epoll.
//
// One goroutine reads a request, runs its handler and writes the reply, so a request to an idle
// process wakes one thread once. Only handshakes and workers have goroutines of their own.
package transport

import (
	"context"
	"math"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"holloway.example/rootcast/internal/platform/budget"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/mutation"
)

// Loop implements event.Loop.
//
// Callbacks run in batches, one batch at a time. A batch runs posted callbacks, input and timers, and
// ends with the deferred callbacks and a flush. The loop's goroutine waits after every batch, as its
// WaitMode selects; it wakes itself first if work remains. A caller of PostAndRun that finds
// the loop idle runs the batch itself.
type Loop struct {
	limits        Limits
	authenticator *Authenticator
	poller        *poller
	goroutines    sync.WaitGroup
	lifetime      context.Context // canceled when the last batch has ended
	wakers        sync.WaitGroup  // calls of Post and PostAndRun that are using poller
	inline        inlineRunner

	mutex   sync.Mutex
	posted  []func()
	isAwake bool // a batch will see posted without another wakeup
	isDone  bool // Post drops its callback

	// batchMutex is held during each batch.
	batchMutex sync.Mutex

	// The remaining fields, and those of the timers and connections, belong to the running batch.
	isClosing            bool
	turnTime             time.Duration // zero until TurnTime is called in a turn
	spareCallbacks       []func()
	deferred             []func()
	timers               timerQueue
	conns                map[*conn]struct{}
	connsByFD            []*conn
	readable             connQueue
	touched              connQueue // connections to flush
	readBuffer           []byte    // shared by all connections
	inputBudget          inputBudget
	outputBytes          int // sum of outputBytes over conns
	dialedOutputBytes    int // sum of outputBytes and sentSharedBytes over dialed conns
	heldBytes            int // sum of input.heldBytes and sentSharedBytes over conns
	memory               *budget.MemoryBudget
	loss                 lossMeter
	logLimiter           rate.Sometimes
	restrictedConnCounts map[uint32]int // open connections by restricted Unix user

	allocator event.Worker // nil until growInput needs it
}

// connQueue lists connections that have work for the next batch.
type connQueue struct{ conns, spare []*conn }

// drain calls visit with each listed connection. Those that visit adds stay listed.
func (q *connQueue) drain(visit func(*conn)) {
	q.conns, q.spare = q.spare[:0], q.conns
	for _, c := range q.spare {
		visit(c)
	}
	clear(q.spare)
}

// NewLoop returns a running loop. authenticator authenticates Dial, and may be nil if the loop never dials.
func NewLoop(authenticator *Authenticator, limits Limits) (*Loop, error) {
	p, err := newPoller()
	if err != nil {
		return nil, err
	}
	lifetime, cancel := context.WithCancel(context.Background())
	l := &Loop{
		limits:        limits,
		authenticator: authenticator,
		poller:        p,
		logLimiter:    rate.Sometimes{First: 10, Interval: time.Second},
		lifetime:      lifetime,
		timers:        timerQueue{start: time.Now(), armedDeadline: noDeadline},
		conns:         make(map[*conn]struct{}),
		readBuffer:    make([]byte, readBufferBytes),
		inputBudget:   inputBudget{limitBytes: limits.inputBudgetBytes},
	}
	l.memory = budget.New(l)
	l.inline.loop, l.inline.watchdog = l, time.AfterFunc(math.MaxInt64, l.inline.checkProgress)
	l.inline.watchdog.Stop() // Any runtime timer makes each sleep of the process set a kernel timer.
	l.goroutines.Go(func() {
		defer cancel()
		p.run(l.inline.runBatches)
		l.releaseResources()
	})
	return l, nil
}

// Close closes the loop's connections and waits for its goroutines, including work that
// was already given to a Worker. No callback runs afterwards. Do not call it on the loop.
func (l *Loop) Close() {
	l.Post(func() { l.isClosing = true })
	l.goroutines.Wait()
}

func (l *Loop) releaseResources() {
	l.mutex.Lock()
	l.posted, l.isDone = nil, true
	l.mutex.Unlock()
	l.wakers.Wait()
	l.inline.close()
	for c := range l.conns {
		c.release()
	}
	l.poller.close()
}

// Now returns CLOCK_BOOTTIME. It is safe for concurrent use, and all loops share it.
func (l *Loop) Now() time.Duration { return readLoopTime() }

func readLoopTime() time.Duration {
	return systemClock.readTime() + mutation.GetInjection().ClockOffset
}

// TurnTime implements event.Loop.
func (l *Loop) TurnTime() time.Duration {
	if l.turnTime == 0 {
		l.turnTime = l.Now()
	}
	return l.turnTime
}

// runTurn runs a callback of the loop's users.
func (l *Loop) runTurn(callback func()) {
	l.turnTime = 0
	callback()
}

// Post implements event.Loop.
func (l *Loop) Post(callback func()) {
	if l.enqueueCallback(callback) {
		defer l.wakers.Done()
		l.poller.wake()
	}
}

// PostAndRun is Post for a goroutine that holds no lock and has nothing else to do. It runs
// the batch itself if the loop is idle, which saves a wakeup (journal/member-commit-path.md).
func (l *Loop) PostAndRun(callback func()) {
	if l.enqueueCallback(callback) {
		l.runOrWake()
	}
}

// runOrWake causes the batch that enqueueCallback has asked for.
func (l *Loop) runOrWake() {
	defer l.wakers.Done()
	if l.poller.waiter.holdsThread.Load() || !l.batchMutex.TryLock() {
		l.poller.wake()
		return
	}
	l.runSharedBatch()
}

// runSharedBatch runs a batch off the loop's goroutine, unlocks batchMutex, and reports whether the loop is open.
func (l *Loop) runSharedBatch() bool {
	defer l.batchMutex.Unlock()
	if l.isClosing || !l.runBatch() {
		l.poller.wake() // Only the loop's goroutine can end the loop.
		return false
	}
	return true
}

// enqueueCallback reports whether the caller must cause a batch, and then call wakers.Done.
func (l *Loop) enqueueCallback(callback func()) (mustWake bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isDone {
		return false
	}
	l.posted = append(l.posted, callback)
	mustWake, l.isAwake = !l.isAwake, true
	if mustWake {
		l.wakers.Add(1)
	}
	return mustWake
}

// PostAndWait runs callback on the loop, unless the loop closes first. Call it off the loop.
func (l *Loop) PostAndWait(callback func()) {
	done := make(chan struct{})
	l.Post(func() {
		defer close(done)
		callback()
	})
	select {
	case <-done:
	case <-l.lifetime.Done():
	}
}

// Defer implements event.Loop.
func (l *Loop) Defer(callback func()) { l.deferred = append(l.deferred, callback) }

// runBatch returns false once the loop is closed. The caller holds batchMutex.
func (l *Loop) runBatch() bool {
	// No callback has run yet, so no descriptor of these events has been reused.
	for _, ready := range l.poller.pollEvents() {
		if int(ready.Fd) < len(l.connsByFD) && l.connsByFD[ready.Fd] != nil {
			l.connsByFD[ready.Fd].recordReadiness(ready.Events)
		}
	}
	l.inline.writes.finishWrite()
	l.runPosted()
	l.readable.drain((*conn).readInput)
	l.timers.runExpired(l.runTurn)                     // after input, so that a paused process sees replies before their timeouts
	for index := 0; index < len(l.deferred); index++ { //nolint:intrange // a callback may defer another
		l.runTurn(l.deferred[index])
	}
	clear(l.deferred)
	l.deferred = l.deferred[:0]
	l.touched.drain((*conn).flush)
	l.timers.armWakeup(l.poller)

	l.mutex.Lock()
	hasWork := len(l.posted)+len(l.readable.conns)+len(l.touched.conns) > 0
	l.isAwake = hasWork
	l.mutex.Unlock()
	if hasWork {
		l.poller.wake()
	}
	return !l.isClosing
}

func (l *Loop) runPosted() {
	l.mutex.Lock()
	callbacks := l.posted
	l.posted, l.isAwake = l.spareCallbacks, true
	l.mutex.Unlock()
	for _, callback := range callbacks {
		l.runTurn(callback)
	}
	clear(callbacks)
	l.spareCallbacks = callbacks[:0]
}
