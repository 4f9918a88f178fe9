package client

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/retry"
	"holloway.example/rootcast/internal/wire"
)

const (
	// maxUnresolvedRounds bounds a session's table of rounds. Evicting one could count a retry in the wrong round.
	maxUnresolvedRounds = 1 << 18
	// maxArrivalTimeout bounds the timeout of one Arrive. A longer wait arrives again.
	maxArrivalTimeout = 30 * 24 * time.Hour
	// maxIrrevocableArrivalTimeout replaces it for a broker of revision 0, which cannot withdraw an arrival.
	maxIrrevocableArrivalTimeout = time.Minute
	// maxTicket keeps a ticket within the bits of a wire.Caller, and exact in any JSON parser.
	maxTicket = 1<<40 - 1
	// maxQueryMargin bounds how long before its deadline a waiter first asks for the missing ranks.
	maxQueryMargin = 4 * time.Second
	// maxPrintedRanks bounds the ranks in the message of a BarrierError.
	maxPrintedRanks = 32

	forgottenReason = "has no record of the round any more"
)

type barrierKey struct {
	name string
	rank int
}

// joinedRound holds the Round and Ticket of a call's wire.Arrive.
type joinedRound struct {
	position, ticket uint64
}

// BarrierRound is the round that a rank joined and whose outcome it has not learned.
type BarrierRound struct {
	// Name is a byte slice so that any name survives JSON encoding.
	Name  []byte `json:"name_base64"`
	Rank  int    `json:"rank"`
	Round uint64 `json:"round"`
	// Ticket tells the call from others of its rank. It is zero in the state of release 0.3.0.
	Ticket uint64 `json:"ticket,omitempty"`
}

// BarrierError reports a barrier that did not release the caller. It matches ErrBarrierAborted.
type BarrierError struct {
	Name string
	// MissingCount is the number of ranks that had not arrived, or 0 if that is unknown.
	MissingCount int
	// Missing holds the lowest 1,024 of those ranks, in order.
	Missing []int

	reason     string
	contextErr error
}

func newBarrierError(name, reason string, missing *wire.Missing) *BarrierError {
	err := &BarrierError{Name: name, reason: reason, MissingCount: int(missing.Count)}
	for _, rank := range missing.Ranks {
		err.Missing = append(err.Missing, int(rank))
	}
	return err
}

func (e *BarrierError) Error() string {
	message := fmt.Sprintf("barrier aborted: barrier %q %s", e.Name, e.reason)
	if e.MissingCount == 0 {
		return message
	}
	var ranks []string
	for _, rank := range e.Missing[:min(len(e.Missing), maxPrintedRanks)] {
		ranks = append(ranks, fmt.Sprint(rank))
	}
	if e.MissingCount > len(ranks) {
		ranks = append(ranks, fmt.Sprintf("and %d more", e.MissingCount-len(ranks)))
	}
	return message + "; missing ranks: " + strings.Join(ranks, ", ")
}

// Unwrap returns ErrBarrierAborted, and the context's error if the context ended.
func (e *BarrierError) Unwrap() []error {
	if e.contextErr == nil {
		return []error{ErrBarrierAborted}
	}
	return []error{ErrBarrierAborted, e.contextErr}
}

// Barrier returns once ranks 0 to size-1 have all arrived at name. The token,
// which the session then holds, covers every participant's earlier writes.
//
// The arrival counts only while the call waits. If ctx ends after it was sent, the
// error is a *BarrierError and the round stays unresolved: if the round ended while the
// arrival counted, the session's next call for name and rank gets that outcome. Any other
// call joins the current round.
func (s *Session) Barrier(ctx context.Context, name string, rank, size int) (Token, error) {
	key := barrierKey{name: name, rank: rank}
	round, err := s.findRound(ctx, key, size)
	if err != nil {
		return Token{}, err
	}
	return s.newBarrierWait(key, round, size).waitForOutcome(ctx)
}

// BarrierWithID is Barrier for a proxy whose callers resend their requests. The session keeps
// no unresolved round. Instead callID, which must be unique to the call, identifies it in any session
// and process: a repeated call gets the outcome of the round in which the first one counted.
//
// A call with an empty callID cannot be recognized. Its round completes only after its broker has
// confirmed that it still waits, so that a call that is repeated after the broker's death finds the round open.
func (s *Session) BarrierWithID(ctx context.Context, name string, rank, size int, callID string) (Token, error) {
	if err := kv.ValidateBarrier(name, rank, size); err != nil {
		return Token{}, err
	}
	request, ticket := wire.Confirm{Barrier: name}, drawTicket()
	if callID != "" {
		digest := sha256.Sum256([]byte(callID))
		ticket = binary.LittleEndian.Uint64(digest[:])%maxTicket + 1
		request.Resumption = wire.Resumption{Kind: wire.ResumeRecent, Rank: uint32(rank), Ticket: ticket}
	}
	reply, err := s.confirmBarrier(ctx, request)
	if err != nil {
		return Token{}, err
	}
	wait := s.newBarrierWait(barrierKey{name: name, rank: rank}, joinedRound{reply.Round, ticket}, size)
	wait.isProvisional = callID == ""
	return wait.waitForOutcome(ctx)
}

func drawTicket() uint64 { return rand.Uint64N(maxTicket) + 1 }

func (s *Session) newBarrierWait(key barrierKey, round joinedRound, size int) *barrierWait {
	return &barrierWait{session: s, key: key, round: round, request: wire.Arrive{
		Name: key.name, Round: round.position, Size: uint32(size), Ranks: []uint32{uint32(key.rank)},
	}}
}

// waitForOutcome arrives until the round has a final outcome or ctx ends.
func (w *barrierWait) waitForOutcome(ctx context.Context) (Token, error) {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		queryCtx, cancel := context.WithCancel(ctx)
		defer cancel()
		remaining := time.Until(deadline)
		defer time.AfterFunc(remaining-min(remaining/2, maxQueryMargin), func() {
			w.queryMissingRanks(queryCtx, w.key.name, deadline)
		}).Stop()
	}
	err := w.session.runAttempts(ctx, func(connection *connection, _ time.Duration) error {
		return w.sendArrival(ctx, connection)
	})
	if err != nil {
		return Token{}, w.describeFailure(ctx, err)
	}
	return w.resolveRound()
}

// PrepareBarrier fixes the identity of the next Barrier call for name and rank,
// without arriving. A process that persists State calls it first, so that after
// a crash during Barrier its successor learns whether the arrival counted.
func (s *Session) PrepareBarrier(ctx context.Context, name string, rank, size int) error {
	_, err := s.findRound(ctx, barrierKey{name: name, rank: rank}, size)
	return err
}

// findRound reads and keeps the round that a call for key joins.
func (s *Session) findRound(ctx context.Context, key barrierKey, size int) (joinedRound, error) {
	if err := kv.ValidateBarrier(key.name, key.rank, size); err != nil {
		return joinedRound{}, err
	}
	request := wire.Confirm{Barrier: key.name}
	unresolved, isUnresolved := s.getRound(key)
	if isUnresolved {
		request.Resumption = wire.Resumption{Kind: wire.ResumeRound, Round: unresolved.position, Rank: uint32(key.rank), Ticket: unresolved.ticket}
	}
	reply, err := s.confirmBarrier(ctx, request)
	if err != nil {
		return joinedRound{}, err
	}
	if reply.Outcome == wire.BarrierForgotten {
		s.forgetRound(key, unresolved)
		return joinedRound{}, newBarrierError(key.name, forgottenReason, &reply.Missing)
	}
	return s.keepRound(key, unresolved, joinedRound{reply.Round, cmp.Or(unresolved.ticket, drawTicket())})
}

func (s *Session) getRound(key barrierKey) (round joinedRound, isUnresolved bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	round, isUnresolved = s.rounds[key]
	return round, isUnresolved
}

func (s *Session) confirmBarrier(ctx context.Context, request wire.Confirm) (*wire.ConfirmReply, error) {
	reply := new(wire.ConfirmReply)
	err := s.runAttempts(ctx, func(connection *connection, timeout time.Duration) error {
		attempt := request
		attempt.Timeout = timeout
		if connection.revision == 0 {
			attempt.Resumption = wire.Resumption{}
			defer reply.KeepRound(request.Resumption)
		}
		return connection.roundTrip(ctx, &attempt, timeout, reply)
	})
	if err != nil {
		return nil, err
	}
	s.advance(reply.Version, true)
	return reply, nil
}

// keepRound records round unless key has an unresolved round other than replaced, and returns the one that applies.
func (s *Session) keepRound(key barrierKey, replaced, round joinedRound) (joinedRound, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	kept, isUnresolved := s.rounds[key]
	if isUnresolved && kept != replaced {
		return kept, nil
	}
	if err := kv.CheckLimit("count of the session's unresolved barrier rounds", len(s.rounds)+1, maxUnresolvedRounds); err != nil && !isUnresolved {
		return joinedRound{}, err
	}
	if s.rounds == nil {
		s.rounds = map[barrierKey]joinedRound{}
	}
	s.rounds[key] = round
	return round, nil
}

func (s *Session) forgetRound(key barrierKey, round joinedRound) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.rounds[key].ticket == round.ticket {
		delete(s.rounds, key)
	}
	if len(s.rounds) == 0 {
		s.rounds = nil
	}
}

// barrierWait is one rank's wait for one round. Only missing is shared, with queryMissingRanks.
type barrierWait struct {
	session       *Session
	key           barrierKey
	round         joinedRound
	isProvisional bool
	request       wire.Arrive
	reply         wire.ArriveReply
	wasSent       bool
	missing       atomic.Pointer[wire.Missing]
}

// prepareArrival sets request, which the caller then sends on connection.
func (w *barrierWait) prepareArrival(ctx context.Context, connection *connection) {
	w.request.Timeout, w.request.Ticket, w.request.IsProvisional = maxArrivalTimeout, w.round.ticket, w.isProvisional
	if connection.revision == 0 {
		w.request.Timeout, w.request.Ticket = maxIrrevocableArrivalTimeout, 0
	}
	// The arrival counts until the deadline itself, so that queryMissingRanks does not list it.
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		w.request.Timeout = min(max(time.Until(deadline), time.Millisecond), w.request.Timeout)
	}
	w.wasSent, w.reply = true, wire.ArriveReply{}
}

// applyReply reports whether reply holds the round's final outcome.
func (w *barrierWait) applyReply(connection *connection) (isFinal bool, err error) {
	if w.reply.Outcome < wire.BarrierReleased || w.reply.Outcome > wire.BarrierSizeMismatch {
		return false, connection.rejectReply(fmt.Errorf("%w: barrier outcome %d", wire.ErrMalformed, w.reply.Outcome))
	}
	w.session.advance(w.reply.Version, w.reply.Outcome == wire.BarrierReleased)
	if w.reply.Outcome == wire.BarrierTimedOut {
		w.recordMissing(w.reply.Missing)
	}
	return w.reply.Outcome != wire.BarrierTimedOut, nil
}

// sendArrival returns nil if reply holds the round's final outcome.
func (w *barrierWait) sendArrival(ctx context.Context, connection *connection) error {
	for {
		w.prepareArrival(ctx, connection)
		startTime := time.Now()
		if err := connection.roundTrip(ctx, &w.request, w.request.Timeout, &w.reply); err != nil {
			return err
		}
		if isFinal, err := w.applyReply(connection); isFinal || err != nil {
			return err
		}
		// After a full wait the broker is healthy: arrive again without a failover or a backoff.
		if time.Since(startTime) < maxIrrevocableArrivalTimeout/2 || ctx.Err() != nil {
			return kv.Errorf(kv.CodeNotFresh, "the round is incomplete at version %d", w.reply.Version)
		}
	}
}

// queryMissingRanks asks twice: now, which also measures the round trip, and as late as that round trip allows.
func (w *barrierWait) queryMissingRanks(ctx context.Context, name string, deadline time.Time) {
	query := func() {
		if reply, err := w.session.confirmBarrier(ctx, wire.Confirm{Barrier: name, ListMissing: true}); err == nil {
			w.recordMissing(reply.Missing)
		}
	}
	startTime := time.Now()
	query()
	select {
	case <-time.After(time.Until(deadline) - retry.MaxReplyMargin - 2*time.Since(startTime)):
		query()
	case <-ctx.Done():
	}
}

func (w *barrierWait) recordMissing(missing wire.Missing) {
	if missing.Count > 0 {
		w.missing.Store(&missing)
	}
}

// describeFailure converts the error of a wait that ended without an outcome.
func (w *barrierWait) describeFailure(ctx context.Context, err error) error {
	if !w.wasSent || !IsRetryable(err) {
		return err
	}
	reason, missing := "timed out", w.missing.Load()
	if errors.Is(ctx.Err(), context.Canceled) {
		reason = "was canceled"
	}
	if missing == nil {
		reason, missing = fmt.Sprintf("%s, and the missing ranks are unknown: %v", reason, err), new(wire.Missing)
	}
	barrierErr := newBarrierError(w.request.Name, reason, missing)
	barrierErr.contextErr = ctx.Err()
	return barrierErr
}

// resolveRound forgets the round, whose final outcome is in reply, and returns that outcome.
func (w *barrierWait) resolveRound() (Token, error) {
	w.session.forgetRound(w.key, w.round)
	name := w.request.Name
	switch w.reply.Outcome {
	case wire.BarrierReleased:
		return Token{Store: w.session.Token().Store, Version: w.reply.Version}, nil
	case wire.BarrierSizeMismatch:
		return Token{}, kv.Errorf(kv.CodeInvalidArgument,
			"barrier %q has size %d, and rank %d arrived with size %d", name, w.reply.Size, w.request.Ranks[0], w.request.Size)
	case wire.BarrierDeleted:
		return Token{}, newBarrierError(name, "was deleted", &w.reply.Missing)
	default:
		return Token{}, newBarrierError(name, forgottenReason, &w.reply.Missing)
	}
}
