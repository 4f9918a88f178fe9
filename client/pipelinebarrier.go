package client

import (
	"context"
	"time"

	"holloway.example/rootcast/internal/client/clientcore"
	"holloway.example/rootcast/internal/model/wire"
)

// maxPipelinedWait bounds the time for which an arrival holds its link's later calls in link.pending. A fence waits as long.
const maxPipelinedWait = wire.MaxFenceTimeout * 2 / 5

// pipelinedBarrier sends the first attempt of each phase on a link.
type pipelinedBarrier struct {
	*clientcore.Barrier
	done func(Token, error)
	// link carried the arrival with arrivalID while it had connection. It is nil if the first attempt sent none.
	link       *link
	connection *clientcore.Connection
	arrivalID  uint64
}

// Barrier starts session.Barrier, and passes its result to done.
func (p *Pipeline) Barrier(ctx context.Context, session *Session, name string, rank, size int, done func(Token, error)) {
	call := p.newCall(ctx)
	barrier, err := session.core.NewBarrier(name, rank, size)
	call.session, call.barrier = session, &pipelinedBarrier{Barrier: barrier, done: done}
	if err != nil {
		p.runInBackground(func() func() { return func() { p.completeBarrier(call, Token{}, err) } })
		return
	}
	p.sendBarrierRequest(call)
}

func (p *Pipeline) sendBarrierRequest(call *pipelinedCall) {
	barrier, link := call.barrier, p.getSessionLink(call.session, Token{})
	if link == nil || call.ctx.Err() != nil {
		p.continueBarrier(call)
		return
	}
	now := time.Now()
	timeout := link.client.core.GetPipelinedTimeout(call.ctx, now)
	p.queueCall(link, call, barrier.PrepareAttempt(call.ctx, now, timeout), now)
	if barrier.Phase == clientcore.PhaseArrival {
		barrier.link, barrier.connection, barrier.arrivalID = link, link.connection, link.getLastID()
		// A longer wait arrives again as a blocking call, which reads the missing ranks before its deadline.
		call.overdueTime = now.Add(maxPipelinedWait)
		if deadline, hasDeadline := call.ctx.Deadline(); hasDeadline {
			call.overdueTime = now.Add(min(deadline.Sub(now)/5*2, maxPipelinedWait))
		}
	}
}

func (p *Pipeline) finishBarrierAttempt(call *pipelinedCall, connection *clientcore.Connection, err error) {
	switch barrier := call.barrier; {
	case err != nil || barrier.ApplyReply(connection) != nil:
		p.continueBarrier(call)
	case barrier.Phase == clientcore.PhaseEnded:
		p.completeBarrier(call, barrier.Token, barrier.Err)
	default:
		p.sendBarrierRequest(call)
	}
}

// withdrawArrival ends the first attempt's arrival. It counts until the blocking call has ended, so that the rank is never absent in between.
func (p *Pipeline) withdrawArrival(barrier *pipelinedBarrier) {
	if l := barrier.link; l != nil && l.connection == barrier.connection {
		p.activateLink(l)
		l.output = appendRequest(l.output, &p.codec, barrier.arrivalID, &wire.Withdraw{})
	}
}

func (p *Pipeline) continueBarrier(call *pipelinedCall) {
	p.finishWaitInBackground(call, func() (Token, error) { return call.session.client.waitAtBarrier(call.ctx, call.barrier.Barrier) })
}

func (p *Pipeline) finishWaitInBackground(call *pipelinedCall, wait func() (Token, error)) {
	p.runInBackground(func() func() {
		token, err := wait()
		return func() {
			if err != nil {
				p.withdrawArrival(call.barrier)
			}
			p.completeBarrier(call, token, err)
		}
	})
}

func (p *Pipeline) completeBarrier(call *pipelinedCall, token Token, err error) {
	done := call.barrier.done
	call.barrier.Finish()
	p.releaseCall(call)
	done(token, err)
}
