package client

import (
	"context"
	"time"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/retry"
	"holloway.example/rootcast/internal/wire"
)

// pipelinedBarrier reads its round, and then arrives. An unresolved round is resumed by a blocking call.
type pipelinedBarrier struct {
	session      *Session
	key          barrierKey
	size         int
	done         func(Token, error)
	confirmation wire.ConfirmReply
	// wait is nil until the round is known.
	wait *barrierWait
	// link carried the arrival with arrivalID while it had connection. It is nil if the first attempt sent none.
	link       *link
	connection *connection
	arrivalID  uint64
}

// Barrier starts session.Barrier, and passes its result to done.
func (p *Pipeline) Barrier(ctx context.Context, session *Session, name string, rank, size int, done func(Token, error)) {
	call := p.newCall(ctx)
	barrier := &pipelinedBarrier{session: session, key: barrierKey{name: name, rank: rank}, size: size, done: done}
	call.barrier = barrier
	if _, isUnresolved := session.getRound(barrier.key); isUnresolved || kv.ValidateBarrier(name, rank, size) != nil {
		p.continueBarrier(call)
		return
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
	barrier.wait.prepareArrival(call.ctx, link.connection)
	p.queueCall(link, call, &barrier.wait.request, now)
	barrier.link, barrier.connection, barrier.arrivalID = link, link.connection, link.getLastID()
	// A longer wait arrives again as a blocking call, which notices a paused broker and reads the missing ranks.
	call.overdueTime = now.Add(timeout)
}

func (p *Pipeline) finishBarrierAttempt(call *pipelinedCall, connection *connection, err error) {
	switch barrier := call.barrier; {
	case err != nil || barrier.session.bindConnection(connection) != nil:
	case barrier.wait == nil:
		barrier.session.advance(barrier.confirmation.Version, true)
		current := joinedRound{barrier.confirmation.Round, drawTicket()}
		if round, err := barrier.session.keepRound(barrier.key, joinedRound{}, current); err == nil {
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

// withdrawArrival ends the first attempt's arrival. It counts until the blocking call has ended, so that the rank is never absent in between.
func (p *Pipeline) withdrawArrival(barrier *pipelinedBarrier) {
	if l := barrier.link; l != nil && l.connection == barrier.connection && l.connection.revision > 0 {
		p.activateLink(l)
		l.output = appendRequest(l.output, &p.codec, barrier.arrivalID, &wire.Withdraw{})
	}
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
			if err != nil {
				p.withdrawArrival(barrier)
			}
			p.releaseCall(call)
			barrier.done(token, err)
		}
	})
}
