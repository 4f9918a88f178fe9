package client

import (
	"context"
	"time"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/retry"
	"holloway.example/rootcast/internal/wire"
)

// pipelinedBarrier reads its round, unless the session has it, and then arrives.
type pipelinedBarrier struct {
	session      *Session
	key          barrierKey
	size         int
	done         func(Token, error)
	confirmation wire.ConfirmReply
	// wait is nil until the round is known.
	wait *barrierWait
}

// Barrier starts session.Barrier, and passes its result to done.
func (p *Pipeline) Barrier(ctx context.Context, session *Session, name string, rank, size int, done func(Token, error)) {
	call := p.newCall(ctx)
	barrier := &pipelinedBarrier{session: session, key: barrierKey{name: name, rank: rank}, size: size, done: done}
	call.barrier = barrier
	if kv.ValidateBarrier(name, rank, size) != nil {
		p.continueBarrier(call)
		return
	}
	if round, isUnresolved := session.getRound(barrier.key); isUnresolved {
		barrier.wait = session.newBarrierWait(barrier.key, round, size)
	}
	p.sendBarrierRequest(call)
}

func (p *Pipeline) sendBarrierRequest(call *pipelinedCall) {
	barrier := call.barrier
	link := p.getSessionLink(barrier.session, Token{})
	if link == nil || call.ctx.Err() != nil {
		p.continueBarrier(call)
		return
	}
	now := time.Now()
	timeout := limitTimeout(call.ctx, now, retry.FirstAttemptTimeout) / 2
	if barrier.wait == nil {
		p.queueCall(link, call, &wire.Confirm{Timeout: timeout, Barrier: barrier.key.name}, now)
		return
	}
	barrier.wait.prepareArrival(call.ctx)
	p.queueCall(link, call, &barrier.wait.request, now)
	// A longer wait arrives again as a blocking call, which notices a paused broker and reads the missing ranks.
	call.overdueTime = now.Add(timeout)
}

func (p *Pipeline) finishBarrierAttempt(call *pipelinedCall, connection *connection, err error) {
	switch barrier := call.barrier; {
	case err != nil || barrier.session.bindConnection(connection) != nil:
	case barrier.wait == nil:
		barrier.session.advance(barrier.confirmation.Version, true)
		if round, err := barrier.session.keepRound(barrier.key, barrier.confirmation.Round); err == nil {
			barrier.wait = barrier.session.newBarrierWait(barrier.key, round, barrier.size)
			p.sendBarrierRequest(call)
			return
		}
	default:
		// The blocking call repeats an arrival whose reply is malformed.
		if isFinal, _ := barrier.wait.applyReply(connection); isFinal {
			p.releaseCall(call)
			barrier.done(barrier.wait.resolveRound())
			return
		}
	}
	p.continueBarrier(call)
}

func (p *Pipeline) continueBarrier(call *pipelinedCall) {
	barrier := call.barrier
	p.runInBackground(func() func() {
		var token Token
		var err error
		if barrier.wait == nil {
			token, err = barrier.session.Barrier(call.ctx, barrier.key.name, barrier.key.rank, barrier.size)
		} else {
			token, err = barrier.wait.waitForOutcome(call.ctx)
		}
		return func() {
			p.releaseCall(call)
			barrier.done(token, err)
		}
	})
}
