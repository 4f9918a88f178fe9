// Package transport implements event.Loop, with its clock, timers, workers and
// connections, on Go's network poller.
//
// A Loop is a lock, not a goroutine. The goroutine that read a request takes the
// lock, runs the handler and writes the reply, so a request costs no handoff.
//
// Lock order: Loop.mutex, then any other lock of this package. The others are leaves.
package transport

import (
	"context"
	"crypto/tls"
	"sync"
	"sync/atomic"
	"time"

	"holloway.example/rootcast/internal/event"
	"holloway.example/rootcast/internal/mutation"
)

// maxBatchTurns bounds how many turns may leave their deferred callbacks and output to a later one.
const maxBatchTurns = 32

// limits are the bounds of one loop.
type limits struct {
	pauseBytes       int // output above which an accepted connection delivers no frames
	connOutputBytes  int // output above which a connection is closed
	loopOutputBytes  int // total output above which the connection with the most is closed
	connCount        int // connections above which accepted ones are refused
	inputBudgetBytes int // see inputBudget
	// inputCheckInterval is how often a reader with a grown buffer releases it or checks its progress.
	inputCheckInterval time.Duration
	stalledCheckCount  int           // see largeFrameBytes
	dialTimeout        time.Duration // includes the TLS handshake
	lingerTimeout      time.Duration // how long a closed connection may take to write its output
}

var defaultLimits = limits{
	pauseBytes:         1 << 20,
	connOutputBytes:    3 * event.MaxFrameBytes,
	loopOutputBytes:    256 << 20,
	connCount:          1 << 16,
	inputBudgetBytes:   64 << 20,
	inputCheckInterval: time.Second,
	stalledCheckCount:  10,
	dialTimeout:        10 * time.Second,
	lingerTimeout:      5 * time.Second,
}

// Loop implements event.Loop.
//
// Callbacks run in turns, each under mutex. A batch is a run of turns that ends with
// the deferred callbacks and a flush. Invariant: while mutex is free, either deferred
// and touched are empty, or a goroutine counted in waiterCount will take a turn.
type Loop struct {
	limits      limits
	dialConfig  *tls.Config
	inputBudget *inputBudget
	posted      *taskQueue
	goroutines  sync.WaitGroup
	lifetime    context.Context // canceled by Close
	cancel      context.CancelFunc
	waiterCount atomic.Int32

	mutex       sync.Mutex // guards the fields below, and those of the loop's timers and connections
	isClosed    bool
	turnCount   int // in the current batch
	deferred    []func()
	touched     []*conn // connections to flush
	conns       map[*conn]struct{}
	outputBytes int // sum of outputBytes over conns
}

// NewLoop returns a running loop. dialConfig authenticates Dial, and may be nil if the loop never dials.
func NewLoop(dialConfig *tls.Config) *Loop { return newLoop(dialConfig, defaultLimits) }

func newLoop(dialConfig *tls.Config, limits limits) *Loop {
	l := &Loop{
		limits:      limits,
		dialConfig:  dialConfig,
		inputBudget: newInputBudget(limits.inputBudgetBytes),
		conns:       make(map[*conn]struct{}),
	}
	l.lifetime, l.cancel = context.WithCancel(context.Background())
	l.posted = l.startTaskQueue(func(callbacks []func()) {
		l.runTurn(func() { runTasks(callbacks) })
	})
	return l
}

// Close closes the loop's connections and waits for its goroutines, including work that
// was already given to a Worker. No callback runs afterwards. Do not call it on the loop.
func (l *Loop) Close() {
	l.runTurn(func() {
		l.finishBatch()
		l.isClosed = true
		for c := range l.conns {
			c.release()
		}
	})
	l.cancel()
	l.goroutines.Wait()
}

// Now returns CLOCK_BOOTTIME. It is safe for concurrent use, and all loops share it.
func (l *Loop) Now() time.Duration {
	return systemClock.readTime() + mutation.GetInjection().ClockOffset
}

// Post implements event.Loop.
func (l *Loop) Post(callback func()) { l.posted.add(callback) }

// Defer implements event.Loop.
func (l *Loop) Defer(callback func()) { l.deferred = append(l.deferred, callback) }

// runTurn runs callback on the loop, unless the loop is closed. If other goroutines
// are waiting for a turn, their events join the batch and the last of them ends it.
func (l *Loop) runTurn(callback func()) (hasRun bool) {
	l.waiterCount.Add(1)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.waiterCount.Add(-1)
	if l.isClosed {
		return false
	}
	callback()
	l.turnCount++
	if !l.isClosed && (l.waiterCount.Load() == 0 || l.turnCount >= maxBatchTurns) {
		l.finishBatch()
	}
	return true
}

func (l *Loop) finishBatch() {
	l.turnCount = 0
	for index := 0; index < len(l.deferred); index++ { //nolint:intrange // a callback may defer another
		l.deferred[index]()
	}
	clear(l.deferred)
	l.deferred = l.deferred[:0]
	for _, c := range l.touched {
		c.isTouched = false
		c.flush()
	}
	clear(l.touched)
	l.touched = l.touched[:0]
}

// NewTimer implements event.Loop. Unlike Now, a timer's delay excludes time spent suspended.
func (l *Loop) NewTimer(callback func()) event.Timer {
	t := &timer{}
	expire := func() {
		// An expiry that lost the race with Reset finds a later deadline, which has its own expiry.
		if t.isActive && time.Until(t.deadline) <= 0 {
			t.isActive = false
			callback()
		}
	}
	t.runtimeTimer = time.AfterFunc(time.Hour, func() { l.runTurn(expire) })
	t.runtimeTimer.Stop()
	return t
}

type timer struct {
	runtimeTimer *time.Timer
	deadline     time.Time
	isActive     bool
}

func (t *timer) Reset(delay time.Duration) {
	t.isActive, t.deadline = true, time.Now().Add(delay)
	t.runtimeTimer.Reset(delay)
}

func (t *timer) Stop() {
	t.isActive = false
	t.runtimeTimer.Stop()
}

// NewWorker implements event.Loop. The worker's goroutine lasts until Close.
func (l *Loop) NewWorker() event.Worker {
	return &worker{loop: l, queue: l.startTaskQueue(runTasks)}
}

type worker struct {
	loop  *Loop
	queue *taskQueue
}

func (w *worker) Do(work, done func()) {
	w.queue.add(func() {
		work()
		if done != nil {
			w.loop.Post(done)
		}
	})
}

// taskQueue hands tasks, in order and in batches, to one goroutine. Its users bound it.
type taskQueue struct {
	wakeup chan struct{}

	mutex    sync.Mutex
	tasks    []func()
	isClosed bool
}

func (l *Loop) startTaskQueue(runBatch func(tasks []func())) *taskQueue {
	q := &taskQueue{wakeup: make(chan struct{}, 1)}
	l.goroutines.Go(func() {
		var batch []func()
		for isClosed := false; !isClosed; {
			select {
			case <-q.wakeup:
			case <-l.lifetime.Done():
				isClosed = true
			}
			q.mutex.Lock()
			batch, q.tasks, q.isClosed = q.tasks, batch[:0], isClosed
			q.mutex.Unlock()
			runBatch(batch)
			clear(batch)
		}
	})
	return q
}

func (q *taskQueue) add(task func()) {
	q.mutex.Lock()
	if !q.isClosed {
		q.tasks = append(q.tasks, task)
	}
	isFirst := len(q.tasks) == 1
	q.mutex.Unlock()
	if isFirst {
		signalChannel(q.wakeup)
	}
}

func runTasks(tasks []func()) {
	for _, task := range tasks {
		task()
	}
}

// signalChannel leaves a wakeup in a channel of capacity 1.
func signalChannel(wakeup chan<- struct{}) {
	select {
	case wakeup <- struct{}{}:
	default:
	}
}
