package proposal

import (
	"sync"
	"time"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/platform/event"
)

// MaxConfirmations bounds the callers of ReadIndex that wait in each queue.
const MaxConfirmations = 1 << 16

// ErrConfirmationLimit refuses a caller beyond MaxConfirmations.
var ErrConfirmationLimit = kv.Errorf(kv.CodeOverloaded, "%d reads are already waiting for the leader", MaxConfirmations)

// Inbox passes requests from any goroutine to the loop, with one wakeup for all that arrive together.
//
// Invariant: if it is not empty, isDrainPosted is set.
type Inbox struct {
	Loop event.Loop
	// Drain runs on Loop, and must call TakeRequests or RefuseRequests.
	Drain func()

	mutex         sync.Mutex
	proposals     []Batch
	proposalBytes int
	arrivalTime   time.Duration // of the first proposal
	confirmations []func(index uint64, err error)
	isDrainPosted bool
}

// Propose queues batch, or calls refused on the loop.
func (i *Inbox) Propose(batch []byte, refused func(error)) {
	proposed := newBatch(batch, refused)
	err := kv.CheckLimit("batch size in bytes", len(batch), MaxBatchBytes)
	i.mutex.Lock()
	if err == nil && i.proposalBytes+len(batch) > base.MaxBacklogBytes {
		err = base.ErrBacklog
	}
	if err == nil {
		if len(i.proposals) == 0 {
			i.arrivalTime = i.Loop.Now()
		}
		i.proposals = append(i.proposals, proposed)
		i.proposalBytes += len(batch)
	}
	i.unlock()
	if err != nil {
		i.Loop.Post(func() { refused(err) })
	}
}

// ReadIndex queues a request for a read index, or fails it on the loop.
func (i *Inbox) ReadIndex(done func(index uint64, err error)) {
	i.mutex.Lock()
	isFull := len(i.confirmations) >= MaxConfirmations
	if !isFull {
		i.confirmations = append(i.confirmations, done)
	}
	i.unlock()
	if isFull {
		i.Loop.Post(func() { done(0, ErrConfirmationLimit) })
	}
}

// unlock releases the inbox's mutex, and wakes the loop for the first request.
func (i *Inbox) unlock() {
	mustPost := !i.isDrainPosted && len(i.confirmations)+len(i.proposals) > 0
	i.isDrainPosted = i.isDrainPosted || mustPost
	i.mutex.Unlock()
	if mustPost {
		i.Loop.Post(i.Drain)
	}
}

// TakeRequests empties the inbox. arrivalTime is that of the first proposal.
func (i *Inbox) TakeRequests() (proposals []Batch, confirmations []func(index uint64, err error), arrivalTime time.Duration) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	proposals, confirmations = i.proposals, i.confirmations
	i.proposals, i.proposalBytes, i.confirmations, i.isDrainPosted = nil, 0, nil, false
	return proposals, confirmations, i.arrivalTime
}

// RefuseRequests empties the inbox, and fails every request with err.
func (i *Inbox) RefuseRequests(err error) {
	proposals, confirmations, _ := i.TakeRequests()
	RefuseAll(proposals, err)
	for _, done := range confirmations {
		done(0, err)
	}
}
