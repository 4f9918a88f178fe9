package clientcore

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"holloway.example/rootcast/internal/client/retry"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

const (
	// maxArrivalTimeout bounds the timeout of one Arrive. A longer wait arrives again.
	maxArrivalTimeout = 30 * 24 * time.Hour
	// maxTicket keeps a ticket within the bits of a wire.Caller, and exact in any JSON parser.
	maxTicket = 1<<40 - 1
	// maxPrintedRanks bounds the ranks in the message of a BarrierError.
	maxPrintedRanks = 32

	evictedRoundReason = "has no record of the round any more"
)

// BarrierRound is the round that a rank joined and whose outcome it has not learned.
type BarrierRound struct {
	// Name is a byte slice so that any name survives JSON encoding.
	Name  []byte `json:"name_base64"`
	Rank  int    `json:"rank"`
	Round uint64 `json:"round"`
	// Ticket tells the call from others of its rank. It is zero in the state of release 0.3.0.
	Ticket uint64 `json:"ticket,omitempty"`
	// IsSince is set for a fence that has not learned its round. Round is then a version that preceded the call.
	IsSince bool `json:"is_since,omitempty"`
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
		return []error{kv.ErrBarrierAborted}
	}
	return []error{kv.ErrBarrierAborted, e.contextErr}
}

// BarrierPhase names the next request of a Barrier.
type BarrierPhase uint8

// A call reads its round with wire.ReadIndex, and then repeats wire.Arrive, always with that round, until it has a result.
const (
	PhaseLookup BarrierPhase = iota
	PhaseArrival
	PhaseEnded
)

// Barrier is one rank's call at a barrier. Only QueryMissingRanks, which sets missing, may run concurrently with another method.
type Barrier struct {
	Phase BarrierPhase
	// Token and Err are the call's result in PhaseEnded.
	Token kv.Token
	Err   error

	session *Session
	key     barrierKey
	// resumption identifies an earlier call whose round this call continues. It is zero if there is none.
	resumption wire.Resumption
	round      joinedRound
	// record is nil for a proxied call, and for one that did not start.
	record *roundRecord
	// isResolved is set if the call's result is the round's outcome.
	isResolved bool
	// history is set for a proxied call, whose round the session does not record.
	history                *BarrierHistory
	isProvisional, wasSent bool

	lookup      wire.ReadIndex
	lookupReply wire.ReadIndexReply
	arrival     wire.Arrive
	reply       wire.ArriveReply
	missing     atomic.Pointer[wire.Missing]
}

func (s *Session) newBarrier(name string, rank, size int) *Barrier {
	return &Barrier{
		session: s, key: barrierKey{name, rank}, round: joinedRound{kind: wire.ResumeRound, ticket: s.Client.DrawBelow(maxTicket) + 1},
		arrival: wire.Arrive{Name: name, Size: uint32(size), Ranks: []uint32{uint32(rank)}},
	}
}

// NewBarrier returns a call of client.Session.Barrier. It resumes the session's unresolved round for name and rank, if there is one.
// Finish must follow, and is optional after an error.
func (s *Session) NewBarrier(name string, rank, size int) (*Barrier, error) {
	b := s.newBarrier(name, rank, size)
	if err := kv.ValidateBarrier(name, rank, size); err != nil {
		return b, err
	}
	return b, b.referenceRecord()
}

func (b *Barrier) setResumption(round joinedRound) {
	if round.kind != 0 {
		b.resumption = wire.Resumption{Kind: round.kind, Round: round.position, Rank: uint32(b.key.rank), Ticket: round.ticket}
	}
}

func (b *Barrier) getResumedRound() joinedRound {
	return joinedRound{b.resumption.Kind, b.resumption.Round, b.resumption.Ticket}
}

// recordRound records b.round as the successor of replaced. If an overlapping call has recorded another round, b continues in that one.
func (b *Barrier) recordRound(replaced joinedRound) {
	if kept := b.replaceRound(replaced, b.round); kept.kind == wire.ResumeRound {
		b.round = kept
	} else {
		b.Phase = PhaseLookup
		b.setResumption(kept)
	}
}

// NewProxiedBarrier returns a call of client.Session.BarrierWithHistory.
func (s *Session) NewProxiedBarrier(name string, rank, size int, callID string, history *BarrierHistory) (*Barrier, error) {
	b := s.newBarrier(name, rank, size)
	b.history, b.isProvisional = cmp.Or(history, new(BarrierHistory)), callID == ""
	b.resumption = wire.Resumption{Kind: wire.ResumeRecent, Rank: uint32(rank)}
	if callID == "" {
		b.resumption.Round = b.history.findEntry(b.key).round
	} else {
		// The low 40 bits are the same in every release, so that a resend is recognized across an upgrade.
		digest := sha256.Sum256([]byte(callID))
		highBits := binary.LittleEndian.Uint64(digest[8:])&^maxTicket | 1<<63
		b.resumption.Ticket = highBits | (binary.LittleEndian.Uint64(digest[:])%maxTicket + 1)
	}
	return b, kv.ValidateBarrier(name, rank, size)
}

// FindRound completes PhaseLookup, unless it is complete. If it succeeds, the call is in PhaseArrival.
func (b *Barrier) FindRound(ctx context.Context) (err error) {
	for b.Phase == PhaseLookup && err == nil {
		err = b.runPhase(ctx)
	}
	return cmp.Or(err, b.Err)
}

// WaitForOutcome follows FindRound. It arrives until the round has a final outcome or ctx ends.
func (b *Barrier) WaitForOutcome(ctx context.Context) (kv.Token, error) {
	if err := b.runPhase(ctx); err != nil {
		return kv.Token{}, b.describeFailure(ctx, err)
	}
	return b.Token, b.Err
}

func (b *Barrier) runPhase(ctx context.Context) error {
	return b.session.runAttempts(ctx, func(connection *Connection, timeout time.Duration) error {
		if err := connection.RoundTrip(ctx, b.PrepareAttempt(ctx, b.session.Client.Now(), timeout), b.GetReplyBuffer()); err != nil {
			return err
		}
		return b.ApplyReply(connection)
	})
}

// PrepareAttempt returns the request of the current phase.
func (b *Barrier) PrepareAttempt(ctx context.Context, now time.Time, lookupTimeout time.Duration) wire.Request {
	if b.Phase == PhaseLookup {
		b.lookup = wire.ReadIndex{Timeout: lookupTimeout, Barrier: b.key.name, Resumption: b.resumption}
		return &b.lookup
	}
	arrival := &b.arrival
	arrival.Timeout, arrival.Round, arrival.Ticket, arrival.IsProvisional = maxArrivalTimeout, b.round.position, b.round.ticket, b.isProvisional
	// The arrival counts until the deadline itself, so that QueryMissingRanks does not list it.
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		arrival.Timeout = min(max(deadline.Sub(now), time.Millisecond), arrival.Timeout)
	}
	b.wasSent, b.reply = true, wire.ArriveReply{}
	return arrival
}

// GetReplyBuffer returns the message into which the reply of the current phase is decoded.
func (b *Barrier) GetReplyBuffer() wire.Message {
	if b.Phase == PhaseLookup {
		return &b.lookupReply
	}
	return &b.reply
}

// ApplyReply advances Phase after a reply from connection, or returns the attempt's error.
func (b *Barrier) ApplyReply(connection *Connection) error {
	if err := b.session.bindConnection(connection); err != nil {
		return err
	}
	if b.Phase == PhaseLookup {
		b.joinRound()
		return nil
	}
	if b.reply.Outcome < wire.BarrierReleased || b.reply.Outcome > wire.BarrierSizeMismatch {
		return connection.rejectReply(fmt.Errorf("%w: barrier outcome %d", wire.ErrMalformed, b.reply.Outcome))
	}
	token := b.session.raiseToken(b.reply.Version, b.reply.Outcome == wire.BarrierReleased)
	switch b.reply.Outcome {
	case wire.BarrierTimedOut:
		b.recordMissing(b.reply.Missing)
		return kv.Errorf(kv.CodeNotFresh, "the round is incomplete at version %d", b.reply.Version)
	case wire.BarrierReleased:
		b.Token = token
	case wire.BarrierSizeMismatch:
		b.Err = kv.Errorf(kv.CodeInvalidArgument,
			"barrier %q has size %d, and rank %d arrived with size %d", b.key.name, b.reply.Size, b.key.rank, b.arrival.Size)
	case wire.BarrierDeleted:
		b.Err = newBarrierError(b.key.name, "was deleted", &b.reply.Missing)
	default:
		b.Err = newBarrierError(b.key.name, evictedRoundReason, &b.reply.Missing)
	}
	if b.history != nil && (b.reply.Outcome == wire.BarrierReleased || b.reply.Outcome == wire.BarrierDeleted) {
		b.history.recordOutcome(b.key, b.round.position)
	}
	b.Phase, b.isResolved = PhaseEnded, true
	return nil
}

// joinRound applies lookupReply.
func (b *Barrier) joinRound() {
	reply, resumed := &b.lookupReply, b.getResumedRound()
	b.session.raiseToken(reply.Version, true)
	b.Phase, b.round = PhaseArrival, joinedRound{wire.ResumeRound, reply.Round, cmp.Or(resumed.ticket, b.round.ticket)}
	switch {
	case b.isProvisional && reply.Outcome != 0:
		b.Err = kv.Errorf(kv.CodeInvalidArgument, "rank %d counted in an earlier round of barrier %q, and this call may be a resend of that one, "+
			"so it did not arrive: give each call a unique ID, or use each name once", b.key.rank, b.key.name)
	case b.history != nil:
	case reply.Outcome == wire.BarrierForgotten:
		b.Err, b.isResolved = newBarrierError(b.key.name, evictedRoundReason, &reply.Missing), true
	default:
		b.recordRound(resumed)
	}
	if b.Err != nil {
		b.Phase = PhaseEnded
	}
}

// QueryMissingRanks reads the missing ranks for the error of a call that ends at deadline.
// It asks twice: now, which also measures the round trip, and as late as that round trip allows.
func (b *Barrier) QueryMissingRanks(ctx context.Context, deadline time.Time) {
	sendQuery := func() {
		request, reply := &wire.ReadIndex{Barrier: b.key.name, ListMissing: true}, new(wire.ReadIndexReply)
		if _, err := b.session.sendRequest(ctx, kv.Token{}, 0, exchange{request, &request.Timeout, reply}, skipValidation); err == nil {
			b.session.raiseToken(reply.Version, true)
			b.recordMissing(reply.Missing)
		}
	}
	client := b.session.Client
	startTime := client.Now()
	sendQuery()
	if now := client.Now(); client.Sleep(ctx, deadline.Sub(now)-retry.MaxReplyMargin-2*now.Sub(startTime)) {
		sendQuery()
	}
}

func (b *Barrier) recordMissing(missing wire.Missing) {
	if missing.Count > 0 {
		b.missing.Store(&missing)
	}
}

// describeFailure converts the error of a wait that ended without an outcome.
func (b *Barrier) describeFailure(ctx context.Context, err error) error {
	if !b.wasSent || !kv.IsRetryable(err) {
		return err
	}
	reason, missing := "timed out", b.missing.Load()
	if errors.Is(ctx.Err(), context.Canceled) {
		reason = "was canceled"
	}
	if missing == nil {
		reason, missing = fmt.Sprintf("%s, and the missing ranks are unknown: %v", reason, err), new(wire.Missing)
	}
	barrierErr := newBarrierError(b.key.name, reason, missing)
	barrierErr.contextErr = ctx.Err()
	return barrierErr
}
