package server

import (
	"slices"
	"time"

	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/flow"
)

const (
	// tasksPerLimit sets the part of a workQueue's limit that one background task spends.
	tasksPerLimit = 4
	// backlogPollInterval is how often a workQueue measures the output of backlogged connections.
	backlogPollInterval = 5 * time.Millisecond
)

// workQueue bounds the work for large replies in one batch of events. A small request can cause one, and one event can
// resume any number of requests. The excess waits here, before its reply is built, and continues in background tasks: by
// connection in turn, and by user and directory within each. Work is measured in bytes. See journal/bounded-callbacks.md.
//
// Invariant: while turns is not empty, a background task or pollTimer is pending.
type workQueue struct {
	loop       event.Loop
	background *event.BackgroundQueue
	limitBytes int
	// isBacklogged reports whether the requests of a connection must wait for its output.
	isBacklogged func(*connection) bool
	// spentBytes is the work of the current batch. onBatchEnd is deferred while it is not zero.
	spentBytes int
	onBatchEnd func()

	turns        []*connectionWork
	byConnection map[*connection]*connectionWork
	// current is the request that has its turn.
	current     *Request
	isScheduled bool // a background task is pending
	pollTimer   event.Timer
}

// connectionWork holds the queued requests of one connection. Some may have finished.
type connectionWork struct {
	flow.FairQueue[queuedWork]
	connection *connection
}

type queuedWork struct {
	request *Request
	resume  func()
}

func newWorkQueue(loop event.Loop, background *event.BackgroundQueue, limitBytes int, isBacklogged func(*connection) bool) *workQueue {
	q := &workQueue{loop: loop, background: background, limitBytes: limitBytes, isBacklogged: isBacklogged, byConnection: map[*connection]*connectionWork{}}
	q.onBatchEnd, q.pollTimer = func() { q.spentBytes = 0 }, loop.NewTimer(q.scheduleTask)
	return q
}

// chargeWork counts one step of byteCount.
func (q *workQueue) chargeWork(byteCount int) {
	if q.spentBytes == 0 {
		q.loop.Defer(q.onBatchEnd)
	}
	q.spentBytes += requestOverheadBytes + byteCount
}

// canProceed reports whether r may take a step now, for which the caller then charges. Otherwise the caller calls pushRequest.
func (q *workQueue) canProceed(r *Request) bool {
	return r == q.current || q.spentBytes < q.limitBytes && !q.isBacklogged(r.connection)
}

// pushRequest calls resume at the turn of r, which reads key, unless r has finished by then.
func (q *workQueue) pushRequest(r *Request, key []byte, resume func()) {
	c := r.connection
	queued := q.byConnection[c]
	if queued == nil {
		queued = &connectionWork{connection: c}
		q.byConnection[c], q.turns = queued, append(q.turns, queued)
		q.scheduleTask()
	}
	queued.Push(r.GetRestrictedUser(), key, 1, queuedWork{r, r.Postpone(resume)})
}

func (q *workQueue) scheduleTask() {
	if !q.isScheduled {
		q.isScheduled = true
		q.background.Push(q.resumeRequests)
	}
}

func (q *workQueue) resumeRequests() {
	endBytes := q.spentBytes + q.limitBytes/tasksPerLimit
	for q.spentBytes < endBytes {
		index := slices.IndexFunc(q.turns, func(queued *connectionWork) bool {
			return queued.connection.isClosed || !q.isBacklogged(queued.connection)
		})
		if index < 0 {
			break
		}
		queued := q.turns[index]
		q.turns = append(q.turns, q.turns[:index]...)
		clear(q.turns[:index+1])
		q.turns = q.turns[index+1:]
		next := queued.Pop()
		if queued.IsEmpty() {
			delete(q.byConnection, queued.connection)
		} else {
			q.turns = append(q.turns, queued)
		}
		q.chargeWork(0)
		q.current = next.request
		next.resume()
		q.current = nil
	}
	switch q.isScheduled = false; {
	case len(q.turns) == 0:
	case q.spentBytes < endBytes:
		q.pollTimer.Reset(backlogPollInterval)
	default:
		q.scheduleTask()
	}
}
