package client

import (
	"context"
	"slices"
	"time"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/retry"
	"holloway.example/rootcast/internal/wire"
)

// maxFreeCallCount bounds the calls that a Pipeline keeps for reuse.
const maxFreeCallCount = 4096

// pipelinedCall is a read, a commit or a barrier of a Pipeline.
type pipelinedCall struct {
	ctx context.Context
	// overdueTime is when the first attempt is abandoned.
	overdueTime time.Time

	// A read has these.
	session    *Session
	required   requirement
	keys       []string
	finishRead func([]Entry, error)

	// A commit has these.
	commit       *commit
	finishCommit func(CommitResult, error)

	// barrier is set for a barrier.
	barrier *pipelinedBarrier
}

func (p *Pipeline) newCall(ctx context.Context) *pipelinedCall {
	p.inFlightCount++
	last := len(p.freeCalls) - 1
	if last < 0 {
		return &pipelinedCall{ctx: ctx}
	}
	call := p.freeCalls[last]
	p.freeCalls, call.ctx = p.freeCalls[:last], ctx
	return call
}

func (p *Pipeline) releaseCall(call *pipelinedCall) {
	p.inFlightCount--
	if call.commit != nil {
		call.commit.release()
	}
	if *call = (pipelinedCall{}); len(p.freeCalls) < maxFreeCallCount {
		p.freeCalls = append(p.freeCalls, call)
	}
}

// GetMany starts session.GetMany, and passes its result to done.
// The entries and their values are valid only until done returns.
func (p *Pipeline) GetMany(ctx context.Context, session *Session, keys []string, done func([]Entry, error), options ...ReadOption) {
	call := p.newCall(ctx)
	call.session, call.keys, call.finishRead = session, keys, done
	var err error
	if call.required, err = session.parseRequirement(options); err != nil {
		p.runInBackground(func() func() { return func() { p.completeRead(call, nil, err) } })
		return
	}
	link := p.getSessionLink(session, call.required.token)
	if link == nil || ctx.Err() != nil || kv.ValidateKeys(keys) != nil {
		p.continueRead(call)
		return
	}
	// The blocking call gets the other half of the time, in which it learns the broker's version for its error.
	now, request := time.Now(), &p.buffers.request
	request.Timeout, request.Freshness = limitTimeout(ctx, now, retry.FirstAttemptTimeout)/2, call.required.freshness
	p.buffers.setKeys(keys)
	p.queueCall(link, call, request, now)
}

// Commit starts session.Commit, and passes its result to done.
func (p *Pipeline) Commit(ctx context.Context, session *Session, txn Txn, done func(CommitResult, error)) {
	call := p.newCall(ctx)
	call.finishCommit = done
	if err := txn.Validate(); err != nil {
		p.runInBackground(func() func() { return func() { p.completeCommit(call, CommitResult{}, err) } })
		return
	}
	call.commit = session.newCommit(txn)
	link, now := p.getSessionLink(session, Token{}), time.Now()
	timeout := limitTimeout(ctx, now, retry.FirstAttemptTimeout+call.commit.retry.extraTimeout)
	if link == nil || ctx.Err() != nil || call.commit.prepareAttempt(ctx, link.connection, timeout) != nil {
		p.continueCommit(call)
		return
	}
	p.queueCall(link, call, &call.commit.request, now)
}

// getReplyBuffer returns the message into which the reply to call is decoded.
func (p *Pipeline) getReplyBuffer(call *pipelinedCall) wire.Message {
	switch {
	case call.commit != nil:
		return &call.commit.reply
	case call.barrier != nil && call.barrier.wait != nil:
		return &call.barrier.wait.reply
	case call.barrier != nil:
		return &call.barrier.confirmation
	}
	return &p.buffers.reply
}

// finishAttempt completes or continues call. err has the meaning of connection.roundTrip's.
func (p *Pipeline) finishAttempt(call *pipelinedCall, connection *connection, err error) {
	if call.barrier != nil {
		p.finishBarrierAttempt(call, connection, err)
		return
	}
	if state := call.commit; state != nil {
		switch err = state.finishAttempt(connection, err); {
		case err == nil:
			result, err := state.convertReply()
			p.completeCommit(call, result, err)
		case IsRetryable(err):
			state.retry.recordError(call.ctx, err, !isNoReply(err))
			p.continueCommit(call)
		default:
			p.completeCommit(call, CommitResult{}, state.rules.DescribeFailure(err))
		}
		return
	}
	reply := &p.buffers.reply
	if err != nil || validateItems(reply.Items, len(call.keys)) != nil || slices.ContainsFunc(reply.Items, kv.Item.IsChunked) ||
		call.session.bindConnection(connection) != nil {
		p.continueRead(call)
		return
	}
	snapshot := call.session.advance(reply.Version, call.required.establishes)
	p.entries = append(p.entries[:0], make([]Entry, len(reply.Items))...)
	for index := range reply.Items {
		fillEntry(&p.entries[index], call.keys[index], &reply.Items[index], snapshot)
	}
	p.completeRead(call, p.entries, nil)
}

func (p *Pipeline) continueRead(call *pipelinedCall) {
	p.runInBackground(func() func() {
		entries, err := call.session.readKeys(call.ctx, call.required, call.keys)
		return func() { p.completeRead(call, entries, err) }
	})
}

func (p *Pipeline) continueCommit(call *pipelinedCall) {
	p.runInBackground(func() func() {
		result, err := call.commit.runAttempts(call.ctx)
		return func() { p.completeCommit(call, result, err) }
	})
}

func (p *Pipeline) completeRead(call *pipelinedCall, entries []Entry, err error) {
	done := call.finishRead
	p.releaseCall(call)
	done(entries, err)
}

func (p *Pipeline) completeCommit(call *pipelinedCall, result CommitResult, err error) {
	done := call.finishCommit
	p.releaseCall(call)
	done(result, err)
}
