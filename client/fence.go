package client

import (
	"context"
	"time"

	"holloway.example/rootcast/internal/client/clientcore"
	"holloway.example/rootcast/internal/model/kv"
)

// ErrWritesApplied is also matched by the error of a Fence whose writes were applied, and whose barrier then failed.
var ErrWritesApplied = kv.ErrWritesApplied

// Fence commits operations atomically and then calls Barrier, normally in one request. The broker merges
// the writes of its ranks, which makes it much cheaper than the two calls. The token covers every participant's writes.
//
// The writes apply at most once, and the rank arrives only after them. They were applied if the error matches ErrWritesApplied,
// they may have been if it matches ErrOutcomeUnknown, and otherwise they were not. After those two errors the
// round may be unresolved, as after a Barrier. Another Fence would write again, so Barrier is the call that resumes it.
func (s *Session) Fence(ctx context.Context, name string, rank, size int, operations ...Operation) (Token, error) {
	fence, err := s.core.NewFence(name, rank, size, operations)
	defer fence.Barrier.Finish()
	if err != nil {
		return Token{}, err
	}
	return s.client.runFence(ctx, fence)
}

// runFence runs the remaining steps of fence.
func (c *Client) runFence(ctx context.Context, fence *clientcore.Fence) (Token, error) {
	c.barrierCount.Add(1)
	defer c.barrierCount.Add(-1)
	if err := fence.RunWrites(ctx, newCommitSender(fence.GetCommit())); err != nil {
		return Token{}, err
	}
	token, err := fence.Barrier.Token, fence.Barrier.Err
	if fence.Barrier.Phase != clientcore.PhaseEnded {
		token, err = c.waitAtBarrier(ctx, fence.Barrier)
	}
	return fence.BuildResult(ctx, token, err)
}

// Fence starts session.Fence, and passes its result to done.
func (p *Pipeline) Fence(ctx context.Context, session *Session, name string, rank, size int, operations []Operation, done func(Token, error)) {
	if len(operations) == 0 {
		p.Barrier(ctx, session, name, rank, size, done)
		return
	}
	call := p.newCall(ctx)
	fence, err := session.core.NewFence(name, rank, size, operations)
	call.session, call.fence, call.barrier = session, fence, &pipelinedBarrier{Barrier: fence.Barrier, done: done}
	if err != nil {
		p.runInBackground(func() func() { return func() { p.completeBarrier(call, Token{}, err) } })
		return
	}
	p.sendFenceRequest(call)
}

func (p *Pipeline) sendFenceRequest(call *pipelinedCall) {
	fence, link, now := call.fence, p.getSessionLink(call.session, Token{}), time.Now()
	if link == nil || call.ctx.Err() != nil || !fence.CanMerge(link.connection) || !link.updateLogIndex(now) ||
		fence.PrepareAttempt(call.ctx, link.connection) != nil {
		p.continueFence(call)
		return
	}
	p.queueCall(link, call, &fence.Request, now)
	call.barrier.link, call.barrier.connection, call.barrier.arrivalID = link, link.connection, link.getLastID()
}

func (p *Pipeline) finishFenceAttempt(call *pipelinedCall, connection *clientcore.Connection, attemptErr error) {
	fence := call.fence
	switch err := fence.FinishAttempt(call.ctx, connection, attemptErr); {
	case err != nil:
		p.completeBarrier(call, Token{}, err)
	case fence.Barrier.Phase == clientcore.PhaseEnded:
		token, err := fence.BuildResult(call.ctx, fence.Barrier.Token, fence.Barrier.Err)
		p.completeBarrier(call, token, err)
	default:
		p.continueFence(call)
	}
}

func (p *Pipeline) continueFence(call *pipelinedCall) {
	p.finishWaitInBackground(call, func() (Token, error) { return call.session.client.runFence(call.ctx, call.fence) })
}
