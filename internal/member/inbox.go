package member

import (
	"sync"
	"time"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/member/base"
)

// maxConfirmations bounds the callers of Confirm that wait in each queue.
const maxConfirmations = 1 << 16

// inbox passes requests from any goroutine to the loop, with one wakeup for all that arrive together.
//
// Invariant: if it is not empty, isDrainPosted or isPolled is set.
type inbox struct {
	mutex         sync.Mutex
	proposals     []proposal
	proposalBytes int
	arrivalTime   time.Duration // of the first proposal
	confirmations []func(index uint64, err error)
	isDrainPosted bool
	// isPolled is set while the leader would hold new proposals, and will drain the inbox when that ends.
	isPolled bool
}

// Propose submits batch, a concatenation of state machine commands. It copies a batch of
// up to MaxCopiedBatchBytes, and takes ownership of a larger one. The batch enters a log at
// most once, and its results arrive as events of an Update. refused is called, on the
// Replica's loop, only if it is certain that the batch is in no log. If Health.LossCount changes
// before either happens, the outcome is unknown. Propose is safe from any goroutine.
func (r *Replica) Propose(batch []byte, refused func(error)) {
	proposed := newProposal(batch, refused)
	err := kv.CheckLimit("batch size in bytes", len(batch), maxBatchBytes)
	i := &r.inbox
	i.mutex.Lock()
	if err == nil && i.proposalBytes+len(batch) > base.MaxBacklogBytes {
		err = base.ErrBacklog
	}
	if err == nil {
		if len(i.proposals) == 0 {
			i.arrivalTime = r.env.Loop.Now()
		}
		i.proposals = append(i.proposals, proposed)
		i.proposalBytes += len(batch)
	}
	r.unlockInbox()
	if err != nil {
		r.env.Loop.Post(func() { refused(err) })
	}
}

// Confirm calls done, on the Replica's loop, with a log index that covers every
// commit acknowledged before the call, or with a retryable error after at most two
// election timeouts. Confirm is safe from any goroutine.
func (r *Replica) Confirm(done func(index uint64, err error)) {
	i := &r.inbox
	i.mutex.Lock()
	isFull := len(i.confirmations) >= maxConfirmations
	if !isFull {
		i.confirmations = append(i.confirmations, done)
	}
	r.unlockInbox()
	if isFull {
		r.env.Loop.Post(func() { done(0, errConfirms) })
	}
}

// unlockInbox releases the inbox's mutex, and wakes the loop if a request must not wait for the next poll.
func (r *Replica) unlockInbox() {
	i := &r.inbox
	mustPost := !i.isDrainPosted &&
		(len(i.confirmations) > 0 || len(i.proposals) > 0 && (!i.isPolled || i.proposalBytes >= maxHeldBytes))
	i.isDrainPosted = i.isDrainPosted || mustPost
	i.mutex.Unlock()
	if mustPost {
		r.env.Loop.Post(r.drainInbox)
	}
}

func (r *Replica) setInboxPolled(isPolled bool) {
	r.inbox.mutex.Lock()
	r.inbox.isPolled = isPolled
	r.unlockInbox()
}

func (r *Replica) drainInbox() {
	i := &r.inbox
	i.mutex.Lock()
	proposals, confirmations, arrivalTime := i.proposals, i.confirmations, i.arrivalTime
	i.proposals, i.proposalBytes, i.confirmations, i.isDrainPosted = nil, 0, nil, false
	i.mutex.Unlock()

	c := r.consensus
	if c == nil {
		refuseAll(proposals, base.ErrStopped)
		for _, done := range confirmations {
			done(0, base.ErrStopped)
		}
		return
	}
	if len(proposals) > 0 {
		c.stageTimers.recordArrival(arrivalTime)
	}
	c.proposer.queue = append(c.proposer.queue, proposals...)
	for _, done := range confirmations {
		c.addConfirmation(done)
	}
	c.ScheduleFlush()
}
