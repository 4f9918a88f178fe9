package bench

import (
	"context"
	"fmt"
	"sync"
	"time"

	"holloway.example/rootcast/internal/bench/report"
)

const (
	// maxInFlightCount bounds the requests of one pacer. A request beyond it fails without being sent.
	maxInFlightCount = 100_000
	// maxIdleWorkerCount bounds the stacks that a backlog leaves for the garbage collector to scan.
	maxIdleWorkerCount = 4096
)

var errBacklog = fmt.Errorf("request was not sent: %d requests of its stream are in flight", maxInFlightCount)

type task struct {
	ctx       context.Context
	scheduled time.Time
	seed      uint64
	run       func(*request)
}

// workerPool runs each task of one pacer at once, on an idle goroutine or a new
// one. It reuses the most recently idle goroutine, whose stack is grown and cached.
// Only the pacer calls dispatch and close.
type workerPool struct {
	generator      *generator
	latenessMetric report.Metric
	workers        sync.WaitGroup

	mutex sync.Mutex
	// idle holds the channels of waiting workers, each of capacity 1.
	idle        []chan task
	workerCount int
	isClosed    bool
}

// dispatch never blocks. It returns false if maxInFlightCount tasks are running.
func (p *workerPool) dispatch(next task) bool {
	p.mutex.Lock()
	if last := len(p.idle) - 1; last >= 0 {
		tasks := p.idle[last]
		p.idle = p.idle[:last]
		p.mutex.Unlock()
		tasks <- next
		return true
	}
	hasCapacity := p.workerCount < maxInFlightCount
	if hasCapacity {
		p.workerCount++
	}
	p.mutex.Unlock()
	if hasCapacity {
		p.startWorker(next)
	}
	return hasCapacity
}

func (p *workerPool) startWorker(first task) {
	p.workers.Go(func() {
		tasks := make(chan task, 1)
		for next, isOpen := first, true; isOpen; next, isOpen = <-tasks {
			r := p.generator.newRequest(next.ctx, next.scheduled, next.seed)
			r.recordLateness(p.latenessMetric)
			next.run(r)
			r.release()
			if !p.addIdleWorker(tasks) {
				return
			}
		}
	})
}

// addIdleWorker returns false if the worker must exit.
func (p *workerPool) addIdleWorker(tasks chan task) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed || len(p.idle) == maxIdleWorkerCount {
		p.workerCount--
		return false
	}
	p.idle = append(p.idle, tasks)
	return true
}

// close waits for the running tasks.
func (p *workerPool) close() {
	p.mutex.Lock()
	p.isClosed = true
	for _, tasks := range p.idle {
		close(tasks)
	}
	p.mutex.Unlock()
	p.workers.Wait()
}
