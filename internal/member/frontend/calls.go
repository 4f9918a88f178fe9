package frontend

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"holloway.example/rootcast/internal/member"
	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/state/statemachine"
)

const (
	noDeadline = time.Duration(math.MaxInt64)
	// callSweepInterval is how often a frontend fails the calls that are past their deadlines.
	callSweepInterval = time.Second
	// maxBatchBytes is the size at which a batch is proposed without waiting for the end of the events.
	// With one more small commit, Propose still copies it, so its buffer is reused.
	maxBatchBytes = base.MaxCopiedBatchBytes - wire.MaxSmallCommitBytes
)

// pendingProposal is a command that was proposed and is not applied yet. Exactly one callback is set.
type pendingProposal struct {
	deadline  time.Duration
	onCommit  func(*wire.CommitReply, error)
	onRenewal func(*wire.RenewReply, error)
	arrival   barrierWaiter
	// large is nil unless the command is a large commit.
	large *largeCommit
	// isMerged delays a commit's reply until its tree is built. The brokers' windows then also bound the builds, for which every fresh read waits.
	isMerged bool
}

// barrierWaiter is an arrival that waits for the end of its round.
type barrierWaiter struct {
	deadline time.Duration
	size     uint32
	done     func(*wire.ArriveReply, error)
}

// deliverOutcome answers w with an event of its barrier's round. That round has another size if it took one after w's callers had left.
func (w barrierWaiter) deliverOutcome(reply *wire.ArriveReply) {
	if reply.Size != w.size && (reply.Outcome == wire.BarrierReleased || reply.Outcome == wire.BarrierDeleted) {
		reply = &wire.ArriveReply{Outcome: wire.BarrierSizeMismatch, Version: reply.Version, Size: reply.Size}
	}
	w.done(reply, nil)
}

// indexWaiter is a confirmed read, or the reply of a merged commit, that waits for the frontend to apply index.
type indexWaiter struct {
	index    uint64
	deadline time.Duration
	done     func(error)
}

// keyWaiter is the server's one call that waits for a key.
type keyWaiter struct {
	deadline time.Duration
	done     func(*wire.ReadReply, error)
}

// callTable holds a frontend's calls that wait for the log. Commands are matched to
// their results by tag; tags start at a random value, so no two frontends share one.
type callTable struct {
	loop     event.Loop
	replica  *member.Replica
	firstTag uint64 // immutable
	// batch holds the commands with tags above proposedTag, up to lastTag.
	batch                []byte
	proposedTag, lastTag uint64
	copyWorker           event.Worker // nil until it is needed

	proposals proposalTable
	// largeTags indexes proposals by largeCommit.bodyHash.
	largeTags    map[xxh3.Uint128]uint64
	barriers     map[string][]barrierWaiter
	indexWaiters []indexWaiter
	keyWaiters   map[string]keyWaiter

	sweepTimer       event.Timer
	isSweepScheduled bool
}

func (c *callTable) init(loop event.Loop, replica *member.Replica, random *rand.Rand) {
	firstTag := random.Uint64() >> 1
	*c = callTable{
		loop: loop, replica: replica, firstTag: firstTag, proposedTag: firstTag, lastTag: firstTag, sweepTimer: loop.NewTimer(c.sweep),
		barriers: map[string][]barrierWaiter{}, keyWaiters: map[string]keyWaiter{}, largeTags: map[xxh3.Uint128]uint64{},
	}
}

// Commit implements server.Backend.
func (s *Frontend) Commit(message *wire.Commit, done func(*wire.CommitReply, error)) (withdraw func()) {
	proposal := pendingProposal{deadline: s.loop.Now() + message.Timeout, onCommit: done}
	if len(message.Body) > wire.MaxSmallCommitBytes {
		return s.calls.addLargeCommit(proposal, message.Body)
	}
	proposal.isMerged = wire.IsMergedBody(message.Body)
	tag := s.calls.addProposal(proposal)
	s.calls.batch = statemachine.AppendCommit(s.calls.batch, tag, message.Body)
	return nil
}

// Arrive implements server.Backend.
func (s *Frontend) Arrive(message *wire.ArrivalSets, done func(*wire.ArriveReply, error)) {
	now := s.loop.Now()
	waiter := barrierWaiter{deadline: now + message.Timeout - wire.ArrivalSetsReplyMargin, size: message.Size}
	waiter.done = func(reply *wire.ArriveReply, err error) {
		if err == nil {
			reply = new(*reply) // It may be part of an immutable update.
			reply.LogTime = s.applied.BarrierTime
		}
		done(reply, err)
	}
	tag := s.calls.addProposal(pendingProposal{deadline: now + message.Timeout, arrival: waiter})
	wire.OmitUser(message)
	s.calls.batch = statemachine.AppendArrivalSets(s.calls.batch, tag, message)
}

// Renew implements server.Backend.
func (s *Frontend) Renew(message *wire.Renew, done func(*wire.RenewReply, error)) {
	tag := s.calls.addProposal(pendingProposal{deadline: s.loop.Now() + message.Timeout, onRenewal: done})
	s.calls.batch = statemachine.AppendRenewal(s.calls.batch, tag, message)
}

// ReadIndex implements server.Backend.
func (s *Frontend) ReadIndex(message *wire.ReadIndex, done func(*wire.ReadIndexReply, error)) {
	finish := func(err error) {
		reply := &wire.ReadIndexReply{Version: s.applied.Version}
		switch {
		case err != nil || message.Barrier == "":
		case message.Resumption.Kind != 0:
			reply.Round, reply.Outcome = s.replica.ResumeBarrier(message.Barrier, message.Resumption)
		default:
			reply.Round, reply.Missing = s.replica.DescribeBarrier(message.Barrier, message.ListMissing)
		}
		if message.Barrier != "" {
			reply.LogTime = s.applied.BarrierTime
		}
		done(reply, err)
	}
	deadline := s.loop.Now() + message.Timeout
	s.replica.ReadIndex(func(index uint64, err error) {
		s.loop.Post(func() {
			if err != nil {
				finish(err)
			} else {
				s.waitForIndex(indexWaiter{index, deadline, finish})
			}
		})
	})
}

func (s *Frontend) waitForIndex(waiter indexWaiter) {
	s.updates.drainOncePerBatch()
	if waiter.index <= s.applied.Index {
		waiter.done(nil)
		return
	}
	s.calls.indexWaiters = append(s.calls.indexWaiters, waiter)
	s.calls.scheduleSweep()
}

// WaitForKey implements server.Backend.
func (s *Frontend) WaitForKey(message *wire.WaitKey, done func(*wire.ReadReply, error)) {
	s.calls.keyWaiters[string(message.Key)] = keyWaiter{s.loop.Now() + message.Timeout, done}
	s.calls.scheduleSweep()
}

// isOwnTag reports whether tag is in this frontend's range. It is safe from any goroutine.
func (c *callTable) isOwnTag(tag uint64) bool { return tag-c.firstTag < 1<<48 }

// addProposal returns the tag of the command that the caller then appends to the batch.
func (c *callTable) addProposal(proposal pendingProposal) uint64 {
	if len(c.batch) >= maxBatchBytes {
		c.proposeBatch()
	}
	if len(c.batch) == 0 {
		c.loop.Defer(c.proposeBatch)
	}
	c.lastTag++
	c.proposals.add(c.lastTag, proposal)
	c.scheduleSweep()
	return c.lastTag
}

func (c *callTable) proposeBatch() {
	if len(c.batch) == 0 {
		return
	}
	batch, firstTag, lastTag := c.batch, c.proposedTag+1, c.lastTag
	c.batch, c.proposedTag = nil, lastTag
	if len(batch) <= base.MaxCopiedBatchBytes {
		c.batch = batch[:0] // Propose copies it.
	}
	c.proposeCommands(batch, firstTag, lastTag)
}

func (c *callTable) proposeCommands(batch []byte, firstTag, lastTag uint64) {
	c.replica.Propose(batch, func(refusal error) {
		c.loop.Post(func() {
			for tag := firstTag; tag <= lastTag; tag++ {
				c.failProposal(tag, refusal, refusal)
			}
		})
	})
}

func (c *callTable) takeProposal(tag uint64) (proposal pendingProposal, isKnown bool) {
	if proposal, isKnown = c.proposals.take(tag); proposal.large != nil {
		delete(c.largeTags, proposal.large.bodyHash)
	}
	return proposal, isKnown
}

func (c *callTable) failProposal(tag uint64, commitErr, idempotentErr error) {
	switch proposal, isKnown := c.takeProposal(tag); {
	case !isKnown:
	case proposal.onCommit != nil:
		if proposal.large != nil {
			c.replica.Withdraw(tag)
		}
		proposal.onCommit(nil, commitErr)
	case proposal.onRenewal != nil:
		proposal.onRenewal(nil, idempotentErr)
	default:
		proposal.arrival.done(nil, idempotentErr)
	}
}

// failProposals fails the proposals with deadlines up to deadline. They may still be applied.
func (c *callTable) failProposals(deadline time.Duration, reason string) {
	var tags []uint64
	for tag, proposal := range c.proposals.iterateProposals() {
		if proposal.deadline <= deadline {
			tags = append(tags, tag)
		}
	}
	commitErr := kv.Errorf(kv.CodeOutcomeUnknown, "the commit was proposed, and %s", reason)
	idempotentErr := kv.Errorf(kv.CodeUnavailable, "the request was proposed, and %s", reason)
	for _, tag := range tags {
		if proposal := c.proposals.find(tag); proposal != nil && proposal.large != nil && deadline != noDeadline {
			c.abandonLargeCommit(tag, commitErr)
		} else {
			c.failProposal(tag, commitErr, idempotentErr)
		}
	}
}

// failWaiters fails every call, other than a proposal, with a deadline up to deadline.
func (c *callTable) failWaiters(deadline time.Duration, reason string) {
	err := kv.Errorf(kv.CodeUnavailable, "%s", reason)
	for _, name := range slices.Sorted(maps.Keys(c.barriers)) {
		c.barriers[name] = slices.DeleteFunc(c.barriers[name], func(waiter barrierWaiter) bool {
			if deadline == noDeadline {
				waiter.done(nil, err)
			} else if waiter.deadline <= deadline {
				// A long wait is no error, and its broker has sent a renewal.
				waiter.done(&wire.ArriveReply{Outcome: wire.BarrierTimedOut}, nil)
			}
			return waiter.deadline <= deadline
		})
		if len(c.barriers[name]) == 0 {
			delete(c.barriers, name)
		}
	}
	c.finishIndexWaiters(func(waiter indexWaiter) bool { return waiter.deadline <= deadline }, err)
	var expiredKeys []string
	for key, waiter := range c.keyWaiters {
		if waiter.deadline <= deadline {
			expiredKeys = append(expiredKeys, key)
		}
	}
	slices.Sort(expiredKeys)
	for _, key := range expiredKeys {
		c.finishKeyWaiter(key, nil, kv.ErrNotFresh)
	}
}

func (c *callTable) finishKeyWaiter(key string, reply *wire.ReadReply, err error) {
	waiter := c.keyWaiters[key]
	delete(c.keyWaiters, key)
	waiter.done(reply, err)
}

func (c *callTable) finishIndexWaiters(isFinished func(indexWaiter) bool, err error) {
	c.indexWaiters = slices.DeleteFunc(c.indexWaiters, func(waiter indexWaiter) bool {
		if isFinished(waiter) {
			waiter.done(err)
		}
		return isFinished(waiter)
	})
}

func (c *callTable) handleUpdate(update *statemachine.Update) {
	if update.IsReset {
		// Health.LossCount fails the proposals whose entries were skipped. Later ones still get their results.
		c.failWaiters(noDeadline, "the member replaced its state")
	}
	for index := range update.Renewals {
		if proposal, _ := c.takeProposal(update.Renewals[index].Tag); proposal.onRenewal != nil {
			proposal.onRenewal(&update.Renewals[index].Reply, nil)
		}
	}
	for index := range update.Barriers {
		c.handleBarrierEvent(&update.Barriers[index])
	}
	c.finishIndexWaiters(func(waiter indexWaiter) bool { return waiter.index <= update.Index }, nil)
	if len(c.keyWaiters) == 0 {
		return
	}
	for _, key := range update.Keys {
		if _, isAwaited := c.keyWaiters[key]; !isAwaited {
			continue
		}
		if item, _, _ := update.Tree.View().Get([]byte(key)); item.Exists() {
			c.finishKeyWaiter(key, &wire.ReadReply{Version: update.Version, Items: []kv.Item{item}}, nil)
		}
	}
}

func (c *callTable) handleBarrierEvent(barrier *statemachine.BarrierEvent) {
	if barrier.Tag == 0 {
		waiters := c.barriers[barrier.Name]
		delete(c.barriers, barrier.Name)
		for _, waiter := range waiters {
			waiter.deliverOutcome(&barrier.Reply)
		}
		return
	}
	switch proposal, _ := c.takeProposal(barrier.Tag); {
	case proposal.arrival.done == nil:
	case barrier.IsPending:
		c.barriers[barrier.Name] = append(c.barriers[barrier.Name], proposal.arrival)
	default:
		proposal.arrival.done(&barrier.Reply, barrier.Err)
	}
}

func (c *callTable) scheduleSweep() {
	if !c.isSweepScheduled {
		c.isSweepScheduled = true
		c.sweepTimer.Reset(callSweepInterval)
	}
}

func (c *callTable) sweep() {
	c.isSweepScheduled = false
	const reason = "the log did not advance in time"
	c.failProposals(c.loop.Now(), reason)
	c.failWaiters(c.loop.Now(), reason)
	if !c.proposals.isEmpty() || len(c.barriers)+len(c.indexWaiters)+len(c.keyWaiters) > 0 {
		c.scheduleSweep()
	}
}
