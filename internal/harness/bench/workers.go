package bench

import (
	"context"
	"fmt"
	"sync"
	"time"

	"holloway.example/rootcast/internal/harness/bench/report"
)

const (
	// maxInFlightCount bounds the running and queued requests of one pacer. A request beyond it fails without being sent.
	maxInFlightCount = 100_000
	// maxIdleWorkerCount bounds the stacks that a backlog leaves for the garbage collector to scan.
	maxIdleWorkerCount = 4096
	// A pacer above fastPacerRate runs at most fastWorkerCount requests at once. A goroutine for each
	// request of a backlog would cost so much that the generator never caught up after a stall.
	fastPacerRate   = 25_000
	fastWorkerCount = 1024
)

var errBacklog = fmt.Errorf("request was not sent: %d requests of its stream or pipeline are in flight", maxInFlightCount)

type task struct {
	ctx       context.Context
	scheduled time.Time
	seed      uint64
	run       func(*request)
}

// workerPool runs the tasks of one pacer, on an idle goroutine or a new one. It reuses
// the most recently idle goroutine, whose stack is grown and cached. Past workerLimit,
// tasks queue, and that wait counts in their lateness and latency. Only the pacer calls dispatch and close.
type workerPool struct {
	generator      *generator
	latenessMetric report.Metric
	workerLimit    int
	workers        sync.WaitGroup

	mutex sync.Mutex
	// idle holds the channels of waiting workers, each of capacity 1. It is empty unless backlog is.
	idle        []chan task
	backlog     []task
	workerCount int
	isClosed    bool
}

func computeWorkerLimit(rate float64) int {
	if rate > fastPacerRate {
		return fastWorkerCount
	}
	return maxInFlightCount
}

// dispatch never blocks. It returns false if maxInFlightCount tasks are running or queued.
func (p *workerPool) dispatch(next task) bool {
	p.mutex.Lock()
	if last := len(p.idle) - 1; last >= 0 {
		tasks := p.idle[last]
		p.idle = p.idle[:last]
		p.mutex.Unlock()
		tasks <- next
		return true
	}
	defer p.mutex.Unlock()
	switch {
	case p.workerCount < p.workerLimit:
		p.workerCount++
		p.startWorker(next)
	case p.workerCount+len(p.backlog) < maxInFlightCount:
		p.backlog = append(p.backlog, next)
	default:
		return false
	}
	return true
}

func (p *workerPool) startWorker(first task) {
	p.workers.Go(func() {
		tasks := make(chan task, 1)
		for next, hasTask := first, true; hasTask; next, hasTask = p.waitForTask(tasks) {
			r := p.generator.newRequest(next.ctx, next.scheduled, next.seed)
			r.recordLateness(p.latenessMetric)
			next.run(r)
			r.release()
		}
	})
}

// waitForTask returns false if the worker must exit.
func (p *workerPool) waitForTask(tasks chan task) (next task, hasTask bool) {
	p.mutex.Lock()
	switch {
	case len(p.backlog) > 0:
		next, p.backlog = p.backlog[0], p.backlog[1:]
		p.mutex.Unlock()
		return next, true
	case p.isClosed || len(p.idle) == maxIdleWorkerCount:
		p.workerCount--
		p.mutex.Unlock()
		return task{}, false
	}
	p.idle = append(p.idle, tasks)
	p.mutex.Unlock()
	next, hasTask = <-tasks
	return next, hasTask
}

// close waits for the running and queued tasks.
func (p *workerPool) close() {
	p.mutex.Lock()
	p.isClosed = true
	for _, tasks := range p.idle {
		close(tasks)
	}
	p.mutex.Unlock()
	p.workers.Wait()
}
