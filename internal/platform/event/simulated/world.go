// Package simulated implements package event over a fake clock, network and disks. One
// goroutine runs every event, in an order that depends only on the seed.
package simulated

import (
	"container/heap"
	"log/slog"
	"math/rand/v2"
	"time"
)

// World is a clock, a queue of events, and the processes that they belong to.
type World struct {
	// Random is the source of all randomness in the world.
	Random *rand.Rand
	// NetworkLatency and WorkLatency return the duration of the next frame's
	// transfer and of a worker's next function. Tests may replace them.
	NetworkLatency func(from, to string) time.Duration
	WorkLatency    func(process string) time.Duration
	// Machines holds the resources of the processes that are started later, by name.
	Machines map[string]*Machine

	// workTime is the sum of AddWorkTime while isInWorker.
	workTime   time.Duration
	isInWorker bool

	now          time.Duration
	queue        eventQueue
	lastSequence uint64
	listeners    map[listenerKey][]listener
	// blocked holds, for each direction that is partitioned, the deliveries that wait for it to heal.
	blocked map[direction][]func()
}

// NewWorld returns an empty world.
func NewWorld(seed uint64) *World {
	w := &World{
		Random: rand.New(rand.NewPCG(seed, seed)), now: time.Hour, Machines: map[string]*Machine{},
		listeners: map[listenerKey][]listener{}, blocked: map[direction][]func(){},
	}
	w.NetworkLatency = func(string, string) time.Duration { return w.DrawDuration(100*time.Microsecond, time.Millisecond) }
	w.WorkLatency = func(string) time.Duration { return w.DrawDuration(50*time.Microsecond, 2*time.Millisecond) }
	return w
}

// DrawDuration returns a uniformly random duration in [low, high).
func (w *World) DrawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(w.Random.Int64N(int64(high-low)))
}

// Now returns the world's time.
func (w *World) Now() time.Duration { return w.now }

// ReadWallClock returns the world's time as a date, which is the same in every run.
func (w *World) ReadWallClock() time.Time { return time.Unix(1_800_000_000, 0).Add(w.now) }

// ReplaceLogTime is a slog.HandlerOptions.ReplaceAttr that gives records the world's time.
func (w *World) ReplaceLogTime(_ []string, attribute slog.Attr) slog.Attr {
	if attribute.Key == slog.TimeKey {
		return slog.Duration(slog.TimeKey, w.now.Round(time.Millisecond))
	}
	return attribute
}

// Schedule runs action after delay, outside any process.
func (w *World) Schedule(delay time.Duration, action func()) {
	w.lastSequence++
	heap.Push(&w.queue, &scheduledEvent{w.now + max(delay, 0), w.lastSequence, action})
}

// Run runs the events of the given duration.
func (w *World) Run(duration time.Duration) { w.RunUntil(duration, func() bool { return false }) }

// RunUntil runs events until condition holds, and returns false if timeout passes first.
func (w *World) RunUntil(timeout time.Duration, condition func() bool) bool {
	deadline := w.now + timeout
	for !condition() {
		if len(w.queue) == 0 || w.queue[0].time > deadline {
			w.now = deadline
			return false
		}
		next := w.queue[0]
		heap.Pop(&w.queue)
		w.now = next.time
		next.action()
	}
	return true
}

type scheduledEvent struct {
	time     time.Duration
	sequence uint64
	action   func()
}

type eventQueue []*scheduledEvent

func (q eventQueue) Len() int { return len(q) }

func (q eventQueue) Less(i, j int) bool {
	return q[i].time < q[j].time || (q[i].time == q[j].time && q[i].sequence < q[j].sequence)
}

func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }

func (q *eventQueue) Push(value any) {
	if scheduled, isEvent := value.(*scheduledEvent); isEvent {
		*q = append(*q, scheduled)
	}
}

func (q *eventQueue) Pop() any {
	*q = (*q)[:len(*q)-1]
	return nil
}
