package member

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/proposal"
	"holloway.example/rootcast/internal/mutation"
)

const (
	// maxReadAttempts is the number of unanswered ReadIndex requests at which callers wait for an answer or a retry.
	maxReadAttempts  = 4
	readRetryTicks   = 2
	readTimeoutTicks = 2 * base.ElectionTicks
)

// confirmer batches callers of Confirm into ReadIndex requests. Every request has
// a new, higher ID, and an answer serves exactly the callers that arrived before
// its request was sent. Raft drops requests silently, so they are retried.
type confirmer struct {
	waiters []confirmation // in order of arrival
	// Requests in [answeredID, NextID) are unanswered. The IDs start at random, so
	// that an answer to an earlier process matches nothing.
	answeredID, nextID uint64
	sendTick           int
	isRetryDue         bool
}

type confirmation struct {
	// firstID is that of the first request sent after the caller arrived.
	firstID uint64
	tick    int
	done    func(index uint64, err error)
}

func (c *consensus) addConfirmation(done func(index uint64, err error)) {
	f := &c.confirmer
	switch {
	case mutation.Enabled(mutation.StaleLeaderLatest) && c.isLeader():
		done(c.hardState.GetCommit(), nil)
	case len(f.waiters) >= proposal.MaxConfirmations:
		done(0, proposal.ErrConfirmationLimit)
	default:
		f.waiters = append(f.waiters, confirmation{firstID: f.nextID, tick: c.replica.env.TickCount, done: done})
	}
}

// canReadIndex guards against a sole voter, which Raft lets answer before it has
// committed in its term. Its commit index may be older than before a restart.
func (c *consensus) canReadIndex() bool {
	return c.replica.applied.Term == c.hardState.GetTerm() || c.members.CountQuorum() > 1
}

func (c *consensus) flushConfirmations() {
	f := &c.confirmer
	if len(f.waiters) == 0 || c.leaderID == raft.None || c.isLeader() && !c.canReadIndex() {
		return
	}
	hasUnsent := f.waiters[len(f.waiters)-1].firstID == f.nextID
	if f.isRetryDue || hasUnsent && f.nextID-f.answeredID < maxReadAttempts {
		c.node.ReadIndex(binary.LittleEndian.AppendUint64(nil, f.nextID))
		f.nextID++
		f.sendTick, f.isRetryDue = c.replica.env.TickCount, false
	}
}

func (c *consensus) finishConfirmations(state raft.ReadState) {
	f := &c.confirmer
	if len(state.RequestCtx) != 8 {
		return
	}
	id := binary.LittleEndian.Uint64(state.RequestCtx)
	if id < f.answeredID || id >= f.nextID {
		return
	}
	f.answeredID = id + 1
	count := 0
	for ; count < len(f.waiters) && f.waiters[count].firstID <= id; count++ {
		f.waiters[count].done(state.Index, nil)
	}
	f.waiters = slices.Delete(f.waiters, 0, count)
}

// failConfirmations fails the count oldest callers.
func (c *consensus) failConfirmations(count int, err error) {
	f := &c.confirmer
	for _, waiter := range f.waiters[:count] {
		waiter.done(0, err)
	}
	f.waiters = slices.Delete(f.waiters, 0, count)
}

func (c *consensus) tickConfirmer() {
	f, tickCount := &c.confirmer, c.replica.env.TickCount
	count := 0
	for count < len(f.waiters) && tickCount-f.waiters[count].tick >= readTimeoutTicks {
		count++
	}
	c.failConfirmations(count, base.ErrNoQuorum)
	f.isRetryDue = f.isRetryDue || tickCount-f.sendTick >= readRetryTicks
}
