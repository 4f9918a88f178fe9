package simulated

import (
	"time"

	"holloway.example/rootcast/internal/event"
)

// Process is one run of a node. A restart is a new Process with the same name.
type Process struct {
	world *World
	peer  event.Peer

	loops       []*Loop
	conns       []*conn
	isDead      bool
	isPaused    bool
	clockOffset time.Duration
}

// NewProcess starts a process that authenticates as peer. Its name is also its address.
func (w *World) NewProcess(peer event.Peer) *Process { return &Process{world: w, peer: peer} }

// Kill stops the process for ever. Its peers see their connections close, unless
// isSilent, as after a power loss; then they notice only when they next send.
func (p *Process) Kill(isSilent bool) {
	p.isDead = true
	for _, c := range p.conns {
		if isSilent {
			c.isClosed = true
		} else {
			c.Close()
		}
	}
}

// SetPaused stops or resumes the process's loops and workers. Its clock keeps running.
func (p *Process) SetPaused(isPaused bool) {
	p.isPaused = isPaused
	for _, l := range p.loops {
		l.wake()
	}
}

// AdvanceClock makes the process's clock jump forward.
func (p *Process) AdvanceClock(jump time.Duration) { p.clockOffset += jump }

// Loop implements event.Loop.
type Loop struct {
	process          *Process
	posted, deferred []func()
	isAwake          bool
}

// NewLoop adds a loop to the process.
func (p *Process) NewLoop() *Loop {
	l := &Loop{process: p}
	p.loops = append(p.loops, l)
	return l
}

// Now implements event.Loop.
func (l *Loop) Now() time.Duration { return l.process.world.now + l.process.clockOffset }

// Post implements event.Loop.
func (l *Loop) Post(callback func()) {
	l.posted = append(l.posted, callback)
	l.wake()
}

// Defer implements event.Loop.
func (l *Loop) Defer(callback func()) { l.deferred = append(l.deferred, callback) }

// wake schedules a batch after a random delay, which varies how events are batched.
func (l *Loop) wake() {
	if !l.isAwake && len(l.posted) > 0 {
		l.isAwake = true
		l.process.world.Schedule(l.process.world.DrawDuration(0, 100*time.Microsecond), l.runBatch)
	}
}

func (l *Loop) runBatch() {
	l.isAwake = false
	if l.process.isPaused {
		return
	}
	batch := l.posted
	l.posted = nil
	for ; len(batch) > 0; batch, l.deferred = l.deferred, nil {
		for _, callback := range batch {
			if !l.process.isDead {
				callback()
			}
		}
	}
}

type timer struct {
	loop       *Loop
	callback   func()
	generation uint64
}

// NewTimer implements event.Loop.
func (l *Loop) NewTimer(callback func()) event.Timer { return &timer{loop: l, callback: callback} }

func (t *timer) Stop() { t.generation++ }

func (t *timer) Reset(delay time.Duration) {
	t.generation++
	generation := t.generation
	t.loop.process.world.Schedule(delay, func() {
		if generation != t.generation {
			return
		}
		t.loop.Post(func() {
			if generation == t.generation {
				t.callback()
			}
		})
	})
}

type worker struct {
	loop *Loop
	jobs []job
}

type job struct{ work, done func() }

// NewWorker implements event.Loop.
func (l *Loop) NewWorker() event.Worker { return &worker{loop: l} }

func (w *worker) Do(work, done func()) {
	if w.jobs = append(w.jobs, job{work, done}); len(w.jobs) == 1 {
		w.scheduleJob()
	}
}

// scheduleJob runs the first job's work atomically, at the end of its simulated duration.
func (w *worker) scheduleJob() {
	p := w.loop.process
	p.world.Schedule(p.world.WorkLatency(p.peer.Name), func() {
		if p.isDead {
			return
		}
		if !p.isPaused {
			next := w.jobs[0]
			next.work()
			w.jobs = w.jobs[1:]
			if next.done != nil {
				w.loop.Post(next.done)
			}
		}
		if len(w.jobs) > 0 {
			w.scheduleJob()
		}
	})
}
