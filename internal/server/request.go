package server

import (
	"time"

	"holloway.example/rootcast/internal/event"
	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/tree"
	"holloway.example/rootcast/internal/wire"
)

const (
	// requestOverheadBytes estimates the memory of a request besides its body.
	requestOverheadBytes = 512
	// keyOverheadBytes covers a key's slice headers in the request and in its fetch, and its entry in the index of fetches.
	keyOverheadBytes = 64
	// arrivalGrace lets the outcome of a round that times out reach an arrival before its own deadline.
	arrivalGrace = 2 * time.Second
)

// request is an admitted request. Once it is finished, reply and fail do nothing,
// so a backend's late callback is harmless.
type request struct {
	connection  *connection
	id          uint64
	messageType wire.Type
	deadline    time.Duration
	cost        int
	isFinished  bool
	// commitBodyBytes is part of cost. See retain for referenceCount, which includes one until the request finishes.
	commitBodyBytes, referenceCount int
	// minVersion is the least version that may answer the request, as far as it is known.
	minVersion uint64
	// stage is set by enterStage.
	stage  stage
	timing requestTiming
	// resume is set while the request is in the waiter table.
	resume func()
	// keyWait is set while the request waits for a key, at keyWaitIndex of its requests.
	keyWait      *keyWait
	keyWaitIndex int
	// queuedStep is set while the request is in the wideReadQueue, and walkKeyCount once that has admitted its tree walk.
	queuedStep   func()
	walkKeyCount int
	// retention is set once nodeFetchCount has reached maxUnretainedFetches.
	nodeFetchCount int
	retention      *tree.Retention
	// watcher is set for a Watch.
	watcher *watcher
	// check is set once a restricted user's request was authorized, and is repeated when the policy changes.
	check accessCheck
	// withdraw is set while the backend's call of a large commit is open.
	withdraw func()
	// owner is set if the request is part of a missedRead.
	owner *missedRead

	index       int // in connection.requests
	heapIndexes [heapCount]int
}

func (r *request) reply(message wire.Message) {
	if !r.isFinished {
		r.finish()
		r.connection.announceNewHead()
		r.connection.send(r.id, message)
	}
}

func (r *request) fail(err error) {
	refusal := wire.NewError(err)
	r.timing.errorCode = refusal.Cause.Code
	r.reply(refusal)
}

// proceed reports whether work on the request should go on. A non-nil err fails it.
func (r *request) proceed(err error) bool {
	if err != nil {
		r.fail(err)
	}
	return !r.isFinished
}

// finish releases the request without answering it.
func (r *request) finish() {
	r.isFinished = true
	r.recordDurations()
	c, s := r.connection, r.connection.server
	s.waiters.remove(r)
	s.wideReads.remove(r)
	if r.keyWait != nil {
		r.keyWait.remove(r)
	}
	if r.watcher != nil {
		r.watcher.release()
	}
	if r.withdraw != nil {
		r.withdrawCommit()
	}
	s.requests.deadlines.remove(r)
	r.release()
	var moved *request
	c.requests, moved = swapRemove(c.requests, r.index)
	moved.index = r.index
}

// forwardReply returns a backend callback that passes the outcome on to the request's sender.
func forwardReply[Reply wire.Message](r *request) func(Reply, error) {
	r.retain()
	return func(reply Reply, err error) {
		if r.release(); r.proceed(err) {
			r.reply(reply)
		}
	}
}

// requestTable bounds the memory of unanswered requests and enforces their deadlines with one timer.
type requestTable struct {
	server     *Server
	totalBytes int
	// commitBodyBytes is part of totalBytes.
	commitBodyBytes int
	deadlines       requestHeap
	timer           event.Timer
	// timerDeadline is when the timer fires, or zero if it is stopped.
	timerDeadline   time.Duration
	slowLogLimiters [kindUntimed]slowLogLimiter
}

func (t *requestTable) init(s *Server) {
	*t = requestTable{server: s, deadlines: requestHeap{slot: deadlineHeap}, timer: s.loop.NewTimer(t.expireRequests)}
}

// isWithinShare lets a share hold no more of a budget than remains free, so
// a greedy one always leaves room for the others.
func isWithinShare(connectionBytes, totalBytes, limitBytes int) bool {
	return connectionBytes <= limitBytes-totalBytes
}

func (t *requestTable) checkCapacity(c *connection, messageType wire.Type, bodyBytes int) error {
	limit := t.server.options.PendingBytes
	if !isWithinShare(c.pendingBytes+bodyBytes+requestOverheadBytes, t.totalBytes, limit) {
		return kv.Errorf(kv.CodeOverloaded, "unanswered requests take %d of %d bytes, %d of them from this connection",
			t.totalBytes, limit, c.pendingBytes)
	}
	if messageType == wire.TypeCommit {
		bodyBytes = 0
	}
	return t.server.checkMemory(c, messageType, bodyBytes+requestOverheadBytes)
}

func (t *requestTable) add(c *connection, id uint64, message wire.Request, bodyBytes int) *request {
	r := &request{cost: bodyBytes}
	if message.Type() == wire.TypeCommit {
		r.commitBodyBytes = bodyBytes
		t.commitBodyBytes += bodyBytes
	}
	if read, isRead := message.(*wire.Read); isRead {
		r.cost += len(read.Keys) * keyOverheadBytes
	}
	t.insert(r, c, id, message)
	return r
}

// insert admits r, whose cost is that of its message so far.
func (t *requestTable) insert(r *request, c *connection, id uint64, message wire.Request) {
	now := t.server.loop.TurnTime()
	r.connection, r.id, r.messageType, r.deadline = c, id, message.Type(), now+max(message.GetTimeout(), time.Millisecond)
	r.cost, r.index, r.referenceCount = r.cost+requestOverheadBytes, len(c.requests), 1
	r.timing.kind, r.timing.stageStartTime = classifyRequest(message), now
	if r.messageType == wire.TypeArrive {
		r.deadline += arrivalGrace
	}
	c.requests = append(c.requests, r)
	c.pendingBytes += r.cost
	t.totalBytes += r.cost
	t.deadlines.add(r, uint64(r.deadline))
	t.armTimer(r.deadline, now)
}

func (t *requestTable) armTimer(deadline, now time.Duration) {
	if t.timerDeadline == 0 || deadline < t.timerDeadline {
		t.timerDeadline = deadline
		t.timer.Reset(deadline - now)
	}
}

func (t *requestTable) expireRequests() {
	now := t.server.loop.Now()
	t.timerDeadline = 0
	for r := t.deadlines.peek(); r != nil; r = t.deadlines.peek() {
		if r.deadline > now {
			t.armTimer(r.deadline, now)
			return
		}
		if r.watcher != nil && r.watcher.feed != nil {
			r.watcher.reportProgress()
		} else {
			r.fail(r.describeTimeout())
		}
	}
}

func (r *request) describeTimeout() error {
	if r.stage == stageConfirmation {
		// Nothing was forwarded yet, so the error is retryable for a commit too.
		return r.describeReadTimeout()
	}
	switch r.messageType {
	case wire.TypeCommit:
		return kv.Errorf(kv.CodeOutcomeUnknown, "the commit was forwarded, and its outcome did not arrive in time")
	case wire.TypeArrive, wire.TypeRenew, wire.TypeConfirm, wire.TypeStatus:
		return kv.Errorf(kv.CodeUnavailable, "the commit group did not answer in time")
	default:
		return r.describeReadTimeout()
	}
}
