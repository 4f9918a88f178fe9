package raftnode

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/proposal"
	"holloway.example/rootcast/internal/platform/mutation"
)

const (
	// maxReadAttempts is the number of unanswered ReadIndex requests at which callers wait for an answer or a retry.
	maxReadAttempts  = 4
	readRetryTicks   = 2
	readTimeoutTicks = 2 * base.ElectionTicks
)

// confirmer batches callers of ReadIndex into ReadIndex requests. Every request has
// a new, higher ID, and an answer serves exactly the callers that arrived before
// its request was sent. Raft drops requests silently, so they are retried.
type confirmer struct {
	*raftState
	waiters []confirmation // in order of arrival
	// Requests in [answeredID, NextID) are unanswered. The IDs start at random, so
	// that an answer to an earlier process matches nothing.
	answeredID, nextID   uint64
	sendTick, answerTick int
	isRetryDue           bool
}

type confirmation struct {
	// firstID is that of the first request sent after the caller arrived.
	firstID uint64
	tick    int
	done    func(index uint64, err error)
}

func (c *confirmer) addConfirmation(done func(index uint64, err error)) {
	switch {
	case mutation.Enabled(mutation.StaleLeaderLatest) && c.IsLeader():
		done(c.HardState.GetCommit(), nil)
	case len(c.waiters) >= proposal.MaxConfirmations:
		done(0, proposal.ErrConfirmationLimit)
	default:
		c.waiters = append(c.waiters, confirmation{firstID: c.nextID, tick: c.TickCount, done: done})
	}
}

// canReadIndex guards against a sole voter, which Raft lets answer before it has
// committed in its term. Its commit index may be older than before a restart.
func (c *confirmer) canReadIndex() bool {
	return c.HasAppliedTerm() || c.Members.CountQuorum() > 1
}

func (c *confirmer) flush() {
	if len(c.waiters) == 0 || c.LeaderID == raft.None || c.IsLeader() && !c.canReadIndex() {
		return
	}
	hasUnsent := c.waiters[len(c.waiters)-1].firstID == c.nextID
	if c.isRetryDue || hasUnsent && c.nextID-c.answeredID < maxReadAttempts {
		c.node.ReadIndex(binary.LittleEndian.AppendUint64(nil, c.nextID))
		c.nextID++
		c.sendTick, c.isRetryDue = c.TickCount, false
	}
}

func (c *confirmer) finishConfirmations(state raft.ReadState) {
	if len(state.RequestCtx) != 8 {
		return
	}
	id := binary.LittleEndian.Uint64(state.RequestCtx)
	if id < c.answeredID || id >= c.nextID {
		return
	}
	c.answeredID, c.answerTick = id+1, c.TickCount
	count := 0
	for ; count < len(c.waiters) && c.waiters[count].firstID <= id; count++ {
		c.waiters[count].done(state.Index, nil)
	}
	c.waiters = slices.Delete(c.waiters, 0, count)
}

// failConfirmations fails the count oldest callers.
func (c *confirmer) failConfirmations(count int, err error) {
	for _, waiter := range c.waiters[:count] {
		waiter.done(0, err)
	}
	c.waiters = slices.Delete(c.waiters, 0, count)
}

// tick fails a caller only after readTimeoutTicks without any answer. Answers to earlier requests show a slow leader, not a lost majority.
func (c *confirmer) tick() {
	count := 0
	for count < len(c.waiters) && c.TickCount-max(c.waiters[count].tick, c.answerTick) >= readTimeoutTicks {
		count++
	}
	c.failConfirmations(count, base.ErrNoQuorum)
	c.isRetryDue = c.isRetryDue || c.TickCount-c.sendTick >= readRetryTicks
}
