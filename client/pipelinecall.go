package client

import (
	"context"
	"time"

	"holloway.example/rootcast/internal/client/clientcore"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

// maxFreeCallCount bounds the calls that a Pipeline keeps for reuse.
const maxFreeCallCount = 4096

// pipelinedCall is a read, a commit, a barrier or a fence of a Pipeline.
type pipelinedCall struct {
	ctx context.Context
	// overdueTime is when the first attempt is abandoned.
	overdueTime time.Time

	// A read has these.
	session    *Session
	required   clientcore.Requirement
	keys       []string
	finishRead func([]Entry, error)

	// A commit has these.
	commit       *clientcore.Commit
	finishCommit func(CommitResult, error)

	// A barrier has the first of these, and a fence both.
	barrier *pipelinedBarrier
	fence   *clientcore.Fence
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
		call.commit.Release()
	}
	*call = pipelinedCall{}
	if len(p.freeCalls) < maxFreeCallCount {
		p.freeCalls = append(p.freeCalls, call)
	}
}

// GetMany starts session.GetMany, and passes its result to done.
// The entries and their values are valid only until done returns.
func (p *Pipeline) GetMany(ctx context.Context, session *Session, keys []string, done func([]Entry, error), options ...ReadOption) {
	call := p.newCall(ctx)
	call.session, call.keys, call.finishRead = session, keys, done
	var err error
	call.required, err = session.parseRequirement(options)
	if err != nil {
		p.runInBackground(func() func() { return func() { p.completeRead(call, nil, err) } })
		return
	}
	link := p.getSessionLink(session, call.required.Token)
	if link == nil || ctx.Err() != nil || kv.ValidateKeys(keys) != nil {
		p.continueRead(call)
		return
	}
	now := time.Now()
	p.queueCall(link, call, p.buffers.PrepareRequest(&call.required, keys, link.client.core.GetPipelinedTimeout(ctx, now)), now)
}

// Commit starts session.Commit, and passes its result to done.
func (p *Pipeline) Commit(ctx context.Context, session *Session, txn Txn, done func(CommitResult, error)) {
	call := p.newCall(ctx)
	call.session, call.finishCommit = session, done
	commit, err := session.core.NewCommit(txn)
	if err != nil {
		p.runInBackground(func() func() { return func() { p.completeCommit(call, CommitResult{}, err) } })
		return
	}
	call.commit = commit
	link, now := p.getSessionLink(session, Token{}), time.Now()
	if link == nil || ctx.Err() != nil || !link.updateLogIndex(now) ||
		commit.PrepareAttempt(ctx, link.connection, commit.GetFirstTimeout(ctx, now)) != nil {
		p.continueCommit(call)
		return
	}
	p.queueCall(link, call, &commit.Request, now)
}

// getReplyBuffer returns the message into which the reply to call is decoded.
func (p *Pipeline) getReplyBuffer(call *pipelinedCall) wire.Message {
	switch {
	case call.commit != nil:
		return &call.commit.Reply
	case call.fence != nil:
		return &call.fence.Reply
	case call.barrier != nil:
		return call.barrier.GetReplyBuffer()
	}
	return &p.buffers.Reply
}

// finishAttempt completes or continues call. err has the meaning of connection.RoundTrip's.
func (p *Pipeline) finishAttempt(call *pipelinedCall, connection *clientcore.Connection, err error) {
	switch {
	case call.fence != nil:
		p.finishFenceAttempt(call, connection, err)
	case call.barrier != nil:
		p.finishBarrierAttempt(call, connection, err)
	case call.commit != nil:
		err = call.commit.FinishAttempt(connection, err)
		if err != nil && IsRetryable(err) {
			call.commit.RecordError(call.ctx, err)
			p.continueCommit(call)
			return
		}
		result, err := call.commit.BuildResult(call.ctx, err)
		p.completeCommit(call, result, err)
	default:
		p.entries = append(p.entries[:0], make([]Entry, len(call.keys))...)
		if err != nil || !call.session.core.ApplyReadReply(connection, &call.required, call.keys, p.entries, &p.buffers.Reply) {
			p.continueRead(call)
			return
		}
		p.completeRead(call, p.entries, nil)
	}
}

func (p *Pipeline) continueRead(call *pipelinedCall) {
	p.runInBackground(func() func() {
		entries, err := call.session.readKeys(call.ctx, call.required, call.keys)
		return func() { p.completeRead(call, entries, err) }
	})
}

func (p *Pipeline) continueCommit(call *pipelinedCall) {
	p.runInBackground(func() func() {
		result, err := call.session.client.runCommit(call.ctx, call.commit)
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
