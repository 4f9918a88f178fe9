package server

import (
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
)

const (
	// requestOverheadBytes estimates the memory of a request besides its body.
	requestOverheadBytes = 512
	// keyOverheadBytes covers a key's slice headers in the request and in its fetch, and its entry in the index of fetches.
	keyOverheadBytes = 64
)

// Request is an admitted request, and an element of a requestTable. Once it is finished, reply and Fail do nothing,
// so a backend's late callback is harmless.
type Request struct {
	table       *requestTable
	connection  *connection
	holder      *share // is charged for the request
	id          uint64
	messageType wire.Type
	deadline    time.Duration
	cost        int
	isFinished  bool
	// isOccasional is wire.IsOccasionalBody of a client's commit or fence.
	isOccasional bool
	// commitBodyBytes is part of cost. See retain for referenceCount, which includes one until the request finishes.
	commitBodyBytes, referenceCount int
	// minVersion is the least version that may answer the request, as far as it is known.
	minVersion uint64
	// stage is set by enterStage.
	stage  stage
	timing requestTiming
	// queue is set while the request waits in it. A keyWait holds it at keyWaitIndex, and the others call resume at its turn.
	queue        interface{ remove(*Request) }
	resume       func()
	keyWaitIndex int
	// finishWalk is set once the WideReadQueue has admitted the request's tree walk.
	finishWalk func()
	// retention is set once nodeFetchCount has reached maxUnretainedFetches.
	nodeFetchCount int
	retention      *tree.Retention
	// watcher is set for a Watch.
	watcher *watcher
	// check is set once a restricted user's request was authorized, and is repeated when the policy changes.
	check accessCheck
	// withdraw is set while the backend's call of a large or merged commit is open, and while a fence is a part of a merged commit.
	withdraw func()
	// receiveReply is set for a request of the server itself, and takes the reply or error in place of the connection.
	receiveReply func(wire.Message)
	// recycle, if set, is called when referenceCount has reached zero.
	recycle func()
	// reusable, if set, contains the request.
	reusable *reusableCommit

	index       int // in connection.requests
	heapIndexes [heapCount]int
}

// IsFinished reports whether the request was answered, or its connection has closed.
func (r *Request) IsFinished() bool { return r.isFinished }

// MinVersion returns the least version that may answer the request.
func (r *Request) MinVersion() uint64 { return r.minVersion }

// Cost returns the memory, in bytes, for which the request is charged.
func (r *Request) Cost() int { return r.cost }

// IsHedge reports whether the request arrived on a child's standby link.
func (r *Request) IsHedge() bool { return r.connection.isStandby }

// GetRestrictedUser returns the request's Unix user, or zero if that has full access.
func (r *Request) GetRestrictedUser() uint32 {
	if r.connection.account == nil {
		return 0
	}
	return r.connection.account.user
}

func (r *Request) reply(message wire.Message) {
	if r.isFinished {
		return
	}
	r.finish()
	if refusal, isRefusal := message.(*wire.Error); isRefusal && (r.messageType == wire.TypeCommit || r.messageType == wire.TypeFence) {
		r.table.rates.observeError(r, &refusal.Cause)
	}
	if r.receiveReply != nil {
		r.receiveReply(message)
	} else {
		r.table.announcer.announceNewHead(r.connection)
		if commitReply, isCommitReply := message.(*wire.CommitReply); isCommitReply {
			r.connection.sendReplyTimeline(commitReply)
		}
		r.connection.send(r.id, message)
	}
}

// Fail answers the request with err.
func (r *Request) Fail(err error) {
	refusal := wire.NewError(err)
	r.timing.errorCode = refusal.Cause.Code
	r.reply(refusal)
}

// isRefusedForAnother reports whether err, which has ended a call that r shared, concerns only the share of the call's opener.
func (r *Request) isRefusedForAnother(opener *share, err error) bool {
	code := kv.CodeOf(err)
	return (code == kv.CodeOverloaded || code == kv.CodeQuotaExceeded) && r.holder.user != opener.user
}

// proceed reports whether work on the request should go on. A non-nil err fails it.
func (r *Request) proceed(err error) bool {
	if err != nil {
		r.Fail(err)
	}
	return !r.isFinished
}

// finish releases the request without answering it.
func (r *Request) finish() {
	r.isFinished = true
	r.table.durations.recordRequest(r)
	if r.queue != nil {
		r.queue.remove(r)
	}
	if r.finishWalk != nil {
		r.finishWalk()
	}
	if r.watcher != nil {
		r.watcher.release()
	}
	if r.withdraw != nil {
		r.withdrawCommit()
	}
	r.table.deadlines.remove(r)
	r.Release()
	var moved *Request
	r.connection.requests, moved = swapRemove(r.connection.requests, r.index)
	moved.index = r.index
}

// forwardReply returns a backend callback that passes the outcome on to the request's sender.
func forwardReply[Reply wire.Message](r *Request) func(Reply, error) {
	r.retain()
	return func(reply Reply, err error) {
		r.Release()
		if r.proceed(err) {
			r.reply(reply)
		}
	}
}

// requestTable admits requests, and enforces their deadlines with one timer.
type requestTable struct {
	loop      event.Loop
	head      *Head
	memory    *memoryLedger
	announcer *announcer
	rates     *rateTable
	durations durationRecorder
	deadlines requestHeap
	timer     event.Timer
	// timerDeadline is when the timer fires, or zero if it is stopped.
	timerDeadline time.Duration
}

func newRequestTable(loop event.Loop, head *Head, memory *memoryLedger, announcer *announcer, durations durationRecorder) *requestTable {
	t := &requestTable{loop: loop, head: head, memory: memory, announcer: announcer, durations: durations, deadlines: requestHeap{slot: deadlineHeap}}
	t.timer = loop.NewTimer(t.expireRequests)
	return t
}

func (t *requestTable) add(c *connection, holder *share, id uint64, message wire.Request, bodyBytes int) *Request {
	r := &Request{holder: holder}
	if message.Type() == wire.TypeCommit {
		t.insertCommit(r, c, id, message, bodyBytes)
	} else {
		t.insert(r, c, id, message, bodyBytes)
	}
	return r
}

func (t *requestTable) insertCommit(r *Request, c *connection, id uint64, message wire.Request, bodyBytes int) {
	t.insert(r, c, id, message, bodyBytes)
	r.commitBodyBytes = bodyBytes
	r.countCommitBody(1)
}

// insert admits r, which has its holder, and whose message takes messageBytes.
func (t *requestTable) insert(r *Request, c *connection, id uint64, message wire.Request, messageBytes int) {
	now := t.loop.TurnTime()
	r.connection, r.id, r.messageType, r.deadline = c, id, message.Type(), now+max(message.GetTimeout(), time.Millisecond)
	r.table, r.index, r.referenceCount = t, len(c.requests), 1
	r.timing.kind, r.timing.stageStartTime = classifyRequest(message), now
	c.requests = append(c.requests, r)
	r.addCost(messageBytes + requestOverheadBytes)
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
	now := t.loop.Now()
	t.timerDeadline = 0
	for r := t.deadlines.peek(); r != nil; r = t.deadlines.peek() {
		if r.deadline > now {
			t.armTimer(r.deadline, now)
			return
		}
		r.expire()
	}
}

// expire answers the request as at its deadline.
func (r *Request) expire() {
	if r.watcher != nil && r.watcher.feed != nil {
		r.watcher.reportProgress()
	} else {
		r.Fail(r.describeTimeout())
	}
}

func (r *Request) describeTimeout() error {
	if queued, isQueued := r.queue.(*queuedCommit); isQueued {
		return queued.describeTimeout()
	}
	if r.stage == stageConfirmation {
		// Nothing was forwarded yet, so the error is retryable for a commit too.
		return r.describeReadTimeout()
	}
	if r.stage == stageQueue && (r.messageType == wire.TypeCommit || r.messageType == wire.TypeFence) {
		return kv.Errorf(kv.CodeUnavailable, "the commit timed out at a broker behind others, and was not sent")
	}
	switch r.messageType {
	case wire.TypeCommit, wire.TypeFence:
		return kv.Errorf(kv.CodeOutcomeUnknown, "the commit was forwarded, and its outcome did not arrive in time")
	case wire.TypeArrive, wire.TypeRenew, wire.TypeReadIndex, wire.TypeStatus, wire.TypeGatherRecall:
		return kv.Errorf(kv.CodeUnavailable, "the commit group did not answer in time")
	default:
		return r.describeReadTimeout()
	}
}
