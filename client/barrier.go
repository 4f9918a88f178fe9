package client

import (
	"context"
	"time"

	"holloway.example/rootcast/internal/client/clientcore"
)

// maxQueryMargin bounds how long before its deadline a waiter first asks for the missing ranks.
const maxQueryMargin = 4 * time.Second

type (
	// BarrierRound is the round that a rank joined and whose outcome it has not learned.
	BarrierRound = clientcore.BarrierRound
	// BarrierError reports that the barrier Name did not release the caller. It matches ErrBarrierAborted. MissingCount
	// is the number of ranks that had not arrived, or 0 if that is unknown, and Missing holds the lowest 1,024 of them.
	BarrierError = clientcore.BarrierError
	// BarrierHistory records the last outcome that one caller got for each of its 64 most recently
	// used pairs of name and rank. The zero value is empty. It is not safe for concurrent use.
	BarrierHistory = clientcore.BarrierHistory
)

// Barrier returns once ranks 0 to size-1 have all arrived at name. The token,
// which the session then holds, covers every participant's earlier writes.
//
// The arrival counts only while the call waits. If ctx ends after it was sent, the
// error is a *BarrierError and the round stays unresolved: if the round ended while the
// arrival counted, the session's next call for name and rank gets that outcome. Any other
// call joins the current round. Calls of one session, name and rank that overlap get the same round.
func (s *Session) Barrier(ctx context.Context, name string, rank, size int) (Token, error) {
	barrier, err := s.core.NewBarrier(name, rank, size)
	if err != nil {
		return Token{}, err
	}
	defer barrier.Finish()
	return s.client.waitAtBarrier(ctx, barrier)
}

// BarrierWithID is Barrier for a proxy whose callers resend their requests. The session keeps
// no unresolved round. Instead callID, which must be unique to the call, identifies it in any session
// and process: a repeated call gets the outcome of the round in which the first one counted.
//
// A call with an empty callID cannot be recognized. It fails with ErrInvalidArgument if rank counted in an earlier
// round of name. Its round completes only after its broker has confirmed that it still waits, so that
// a call that is repeated after the broker's death finds the round open.
func (s *Session) BarrierWithID(ctx context.Context, name string, rank, size int, callID string) (Token, error) {
	return s.BarrierWithHistory(ctx, name, rank, size, callID, nil)
}

// BarrierWithHistory is BarrierWithID for a proxy that keeps one history for each of its callers' connections. A caller
// resends only on another connection, so a round whose outcome is in history does not cause the refusal of an empty callID.
func (s *Session) BarrierWithHistory(ctx context.Context, name string, rank, size int, callID string, history *BarrierHistory) (Token, error) {
	barrier, err := s.core.NewProxiedBarrier(name, rank, size, callID, history)
	if err != nil {
		return Token{}, err
	}
	return s.client.waitAtBarrier(ctx, barrier)
}

// PrepareBarrier fixes the identity of the next Barrier call for name and rank,
// without arriving. A process that persists State calls it first, so that after
// a crash during Barrier its successor learns whether the arrival counted.
func (s *Session) PrepareBarrier(ctx context.Context, name string, rank, size int) error {
	barrier, err := s.core.NewBarrier(name, rank, size)
	if err != nil {
		return err
	}
	defer barrier.Finish()
	return barrier.FindRound(ctx)
}

// waitAtBarrier runs the remaining phases of barrier, and reads the missing ranks shortly before the deadline of ctx.
func (c *Client) waitAtBarrier(ctx context.Context, barrier *clientcore.Barrier) (Token, error) {
	c.barrierCount.Add(1)
	defer c.barrierCount.Add(-1)
	if err := barrier.FindRound(ctx); err != nil {
		return Token{}, err
	}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		queryCtx, cancel := context.WithCancel(ctx)
		defer cancel()
		remaining := time.Until(deadline)
		defer time.AfterFunc(remaining-min(remaining/2, maxQueryMargin), func() { barrier.QueryMissingRanks(queryCtx, deadline) }).Stop()
	}
	return barrier.WaitForOutcome(ctx)
}
