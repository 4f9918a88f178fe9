package simulated

import (
	"time"

	"holloway.example/rootcast/internal/platform/event"
)

// Process is one run of a node. A restart is a new Process with the same name.
type Process struct {
	world   *World
	peer    event.Peer
	machine *Machine // may be nil

	loops []*Loop
	conns []*conn
	// parkedWorkers have a job that became due while the process was paused.
	parkedWorkers []*worker
	isDead        bool
	isPaused      bool
	clockOffset   time.Duration
}

// NewProcess starts a process that authenticates as peer. Its name is also its address.
func (w *World) NewProcess(peer event.Peer) *Process {
	return &Process{world: w, peer: peer, machine: w.Machines[peer.Name]}
}

// Kill stops the process. Its peers see their connections close, unless
// isSilent, as after a power loss; then they notice only when they next send.
func (p *Process) Kill(isSilent bool) {
	p.isDead, p.isPaused = true, true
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
	p.isPaused = isPaused || p.isDead
	if !p.isPaused {
		p.wake()
	}
}

// Unwind kills the process, and then lets its loops and workers run on without
// network or disks. Its code can then shut down, and end its coroutines, which the
// garbage collector would otherwise keep together with the whole World.
func (p *Process) Unwind() {
	p.Kill(true)
	p.isPaused = false
	p.wake()
}

func (p *Process) wake() {
	for _, l := range p.loops {
		l.wake()
	}
	for _, w := range p.parkedWorkers {
		w.scheduleJob()
	}
	p.parkedWorkers = nil
}

// AdvanceClock makes the process's clock jump forward.
func (p *Process) AdvanceClock(jump time.Duration) { p.clockOffset += jump }

// Loop implements event.Loop.
type Loop struct {
	process          *Process
	posted, deferred []func()
	isAwake          bool
	// busyEndTime is when the CPU time of the batches so far ends.
	busyEndTime time.Duration
}

// NewLoop adds a loop to the process.
func (p *Process) NewLoop() *Loop {
	l := &Loop{process: p}
	p.loops = append(p.loops, l)
	return l
}

// Now implements event.Loop.
func (l *Loop) Now() time.Duration { return l.process.world.now + l.process.clockOffset }

// TurnTime implements event.Loop.
func (l *Loop) TurnTime() time.Duration { return l.Now() }

// Post implements event.Loop.
func (l *Loop) Post(callback func()) {
	if w := l.process.world; w.workTime > 0 {
		w.Schedule(w.workTime, func() { l.Post(callback) })
		return
	}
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
	if w, m := l.process.world, l.process.machine; m != nil {
		if delay := max(l.busyEndTime-w.now, m.measureStall(w.now)); delay > 0 {
			w.Schedule(delay, l.runBatch)
			return
		}
		l.busyEndTime = w.now + m.BatchTime
	}
	l.isAwake = false
	if l.process.isPaused {
		return
	}
	batch := l.posted
	l.posted = nil
	for ; len(batch) > 0; batch, l.deferred = l.deferred, nil {
		for _, callback := range batch {
			if wasKilled := l.process.isDead && l.process.isPaused; !wasKilled {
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
	// busyEndTime is when the last job ends, with its World.AddWorkTime.
	busyEndTime time.Duration
}

type job struct{ work, done func() }

// NewWorker implements event.Loop.
func (l *Loop) NewWorker() event.Worker { return &worker{loop: l} }

func (w *worker) Do(work, done func()) {
	w.jobs = append(w.jobs, job{work, done})
	if len(w.jobs) == 1 {
		w.scheduleJob()
	}
}

// scheduleJob runs the first job's work atomically, at the end of its simulated duration.
func (w *worker) scheduleJob() {
	p := w.loop.process
	delay := max(w.busyEndTime-p.world.now, 0) + p.world.WorkLatency(p.peer.Name)
	p.world.Schedule(delay+p.machine.measureStall(p.world.now+delay), func() {
		if p.isPaused {
			p.parkedWorkers = append(p.parkedWorkers, w)
			return
		}
		next := w.jobs[0]
		p.world.isInWorker = true
		next.work()
		w.jobs = w.jobs[1:]
		if next.done != nil {
			w.loop.Post(next.done)
		}
		w.busyEndTime = p.world.now + p.world.workTime
		p.world.isInWorker, p.world.workTime = false, 0
		if len(w.jobs) > 0 {
			w.scheduleJob()
		}
	})
}
