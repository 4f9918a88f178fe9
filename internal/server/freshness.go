package server

import (
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/mutation"
)

// readIndexKey is the part of a wire.ReadIndex that merged requests share.
type readIndexKey struct {
	barrier     string
	listMissing bool
}

// confirmedVersion covers every commit acknowledged before sentAt.
type confirmedVersion struct {
	version uint64
	sentAt  time.Duration
	isValid bool
}

// confirmer asks the commit group for its latest state, with one call for the equal requests of a batch of events.
type confirmer struct {
	loop          event.Loop
	head          *Head
	confirm       func(*wire.ReadIndex, func(*wire.ReadIndexReply, error))
	confirmations merger[readIndexKey, wire.ReadIndexReply]
	resumptions   merger[resumptionKey, wire.ReadIndexReply]
	// sinceResumptions asks, by barrier, whether a round has ended after the lowest version of some wire.ResumeSince.
	sinceResumptions merger[string, wire.ReadIndexReply]
	// lastConfirmed serves ModeMaxStaleness.
	lastConfirmed confirmedVersion
}

func newConfirmer(loop event.Loop, head *Head, confirm func(*wire.ReadIndex, func(*wire.ReadIndexReply, error))) *confirmer {
	c := &confirmer{loop: loop, head: head, confirm: confirm}
	c.confirmations.init(loop, 0, c.forwardReadIndex)
	c.resumptions.init(loop, 0, c.forwardResumption)
	c.sinceResumptions.init(loop, 0, func(barrier string, group *mergedGroup[wire.ReadIndexReply]) {
		c.forwardResumption(resumptionKey{barrier, wire.Resumption{Kind: wire.ResumeSince, Round: group.sinceVersion}}, group)
	})
	return c
}

// reset drops the state of the previous store.
func (c *confirmer) reset() {
	c.lastConfirmed = confirmedVersion{}
	c.confirmations.discard()
	c.resumptions.discard()
	c.sinceResumptions.discard()
}

// resolveFreshness sets the request's minimum version and then calls resume.
func (c *confirmer) resolveFreshness(r *Request, freshness wire.Freshness, resume func()) {
	r.minVersion = freshness.Version
	confirmed := c.lastConfirmed
	switch {
	case freshness.Mode == wire.ModeAtLeast && mutation.Enabled(mutation.SkipTokenCheck):
		r.minVersion = 0
		resume()
	case freshness.Mode == wire.ModeAtLeast || freshness.Mode == wire.ModeExact:
		resume()
	case freshness.Mode == wire.ModeMaxStaleness && confirmed.isValid && c.loop.Now()-confirmed.sentAt <= freshness.Staleness:
		r.minVersion = max(r.minVersion, confirmed.version)
		resume()
	case freshness.Mode == wire.ModeMaxStaleness || freshness.Mode == wire.ModeLatest:
		r.enterStage(stageConfirmation)
		r.retain()
		c.confirmations.join(readIndexKey{}, r.deadline, func(reply *wire.ReadIndexReply, err error) {
			r.Release()
			if r.proceed(err) {
				r.minVersion = max(r.minVersion, reply.Version)
				resume()
			}
		})
	default:
		r.Fail(kv.Errorf(kv.CodeInvalidArgument, "unknown freshness mode %d", freshness.Mode))
	}
}

func (c *confirmer) forwardReadIndex(key readIndexKey, group *mergedGroup[wire.ReadIndexReply]) {
	sentAt, store := c.loop.Now(), c.head.Store
	message := &wire.ReadIndex{Timeout: group.deadline - sentAt, Barrier: key.barrier, ListMissing: key.listMissing}
	c.confirm(message, func(reply *wire.ReadIndexReply, err error) {
		if err == nil && store == c.head.Store && sentAt >= c.lastConfirmed.sentAt {
			c.lastConfirmed = confirmedVersion{version: reply.Version, sentAt: sentAt, isValid: true}
		}
		group.complete(reply, err)
	})
}

// resumptionKey is the part of a wire.ReadIndex with a Resumption that merged requests share.
type resumptionKey struct {
	barrier string
	call    wire.Resumption
}

// serveReadIndex serves a ReadIndex with or without a Resumption. The ranks that resume one
// round first share a request without a ticket, and ask one by one only if the round has ended.
func (c *confirmer) serveReadIndex(r *Request, message *wire.ReadIndex, arrivalSets *arrivalSetTable) {
	call := message.Resumption
	if call.Kind == 0 {
		if r.proceed(kv.CheckLimit("barrier name size in bytes", len(message.Barrier), kv.MaxKeyBytes)) {
			c.confirmations.join(readIndexKey{message.Barrier, message.ListMissing}, r.deadline, arrivalSets.forwardRoundReply(r))
		}
		return
	}
	if !r.proceed(kv.ValidateBarrier(message.Barrier, int(call.Rank), kv.MaxBarrierSize)) {
		return
	}
	key, answer := resumptionKey{message.Barrier, call}, arrivalSets.forwardRoundReply(r)
	if call.Kind != wire.ResumeRound && call.Kind != wire.ResumeSince || r.connection.isBroker() {
		c.resumptions.join(key, r.deadline, answer)
		return
	}
	finishSharedCall := func(reply *wire.ReadIndexReply, err error) {
		if err != nil || reply.Outcome == 0 || r.isFinished {
			answer(reply, err)
		} else {
			c.resumptions.join(key, r.deadline, answer)
		}
	}
	if call.Kind == wire.ResumeRound {
		c.resumptions.join(resumptionKey{message.Barrier, wire.Resumption{Kind: wire.ResumeRound, Round: call.Round}}, r.deadline, finishSharedCall)
	} else if group := c.sinceResumptions.join(message.Barrier, r.deadline, finishSharedCall); len(group.callbacks) == 1 || call.Round < group.sinceVersion {
		group.sinceVersion = call.Round
	}
}

func (c *confirmer) forwardResumption(key resumptionKey, group *mergedGroup[wire.ReadIndexReply]) {
	c.confirm(&wire.ReadIndex{Timeout: group.deadline - c.loop.Now(), Barrier: key.barrier, Resumption: key.call}, group.complete)
}
