package clientcore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

// maxOperationOverheadBytes bounds the encoding of an operation apart from its key and value, and that of a commit's other fields.
const maxOperationOverheadBytes = 48

// errNotMerged means that no attempt is in the log, and that only an ordinary commit gets the outcome of the writes.
var errNotMerged = fmt.Errorf("%w: the fence's writes were not merged", kv.ErrUnavailable)

// Fence is a Commit and then a Barrier. While no attempt can be in the log, it sends both as one wire.Fence.
type Fence struct {
	Barrier *Barrier
	Request wire.Fence
	Reply   wire.FenceReply

	// commit is nil once the writes have a result, and if there are none.
	commit                        *Commit
	isMergeable, areWritesApplied bool
	// isIdempotent is set if a repeated call may write again, so that no error needs to mention the writes.
	isIdempotent bool
}

// NewFence returns a call of client.Session.Fence. Barrier.Finish must follow, also after an error.
func (s *Session) NewFence(name string, rank, size int, operations []kv.Operation) (*Fence, error) {
	barrier, err := s.NewBarrier(name, rank, size)
	if err != nil {
		return &Fence{Barrier: barrier}, err
	}
	return s.newFence(barrier, operations)
}

func (s *Session) newFence(barrier *Barrier, operations []kv.Operation) (f *Fence, err error) {
	f = &Fence{Barrier: barrier}
	if len(operations) == 0 {
		return f, nil
	}
	if f.commit, err = s.NewCommit(kv.Txn{Operations: operations}); err != nil {
		return f, err
	}
	bodyBytes := maxOperationOverheadBytes
	for index := range operations {
		bodyBytes += len(operations[index].Key) + len(operations[index].Value) + maxOperationOverheadBytes
	}
	f.commit.ignoresResults, f.isMergeable = true, bodyBytes <= wire.MaxPartBytes && barrier.resumption.Kind == 0
	if f.isMergeable {
		// The ranks of a job all wait at once, so few get a buffer from the pool.
		f.commit.Request.Body = slices.Grow(f.commit.Request.Body, bodyBytes)
	}
	return f, nil
}

// GetCommit returns the commit of the writes, or nil if they need no further attempt.
func (f *Fence) GetCommit() *Commit { return f.commit }

// CanMerge reports whether the next attempt on connection is a wire.Fence.
func (f *Fence) CanMerge(connection *Connection) bool {
	return f.isMergeable && !f.commit.IsUncertain() && connection.mergerID != 0
}

// RunWrites continues until the writes have a result. sendCommit is Commit.SendAttempt or its equivalent. After a
// success, the call continues with Barrier unless that is in PhaseEnded.
func (f *Fence) RunWrites(ctx context.Context, sendCommit func(context.Context, *Connection, time.Duration) error) error {
	if f.commit == nil {
		return nil
	}
	result, err := f.commit.RunAttempts(ctx, func(ctx context.Context, connection *Connection, timeout time.Duration) error {
		if f.CanMerge(connection) {
			if err := f.sendAttempt(ctx, connection); !errors.Is(err, errNotMerged) {
				return err
			}
		}
		return sendCommit(ctx, connection, timeout)
	})
	return f.finishWrites(result, err)
}

// selectGroup returns the merge group at connection. A part's ID names its group, so another group takes a new body.
func (f *Fence) selectGroup(connection *Connection) uint64 {
	group := wire.ComputeMergeGroup(connection.mergerID, f.Barrier.key.name)
	if id := f.commit.Body.ID; !id.IsPart() || id.GetGroup() != group {
		f.commit.bodyStore = 0
	}
	return group
}

func (f *Fence) sendAttempt(ctx context.Context, connection *Connection) error {
	f.selectGroup(connection)
	if _, err := f.commit.refreshLogIndex(ctx, connection); err != nil {
		return err
	}
	if err := f.PrepareAttempt(ctx, connection); err != nil {
		return err
	}
	return f.finishAttempt(connection, connection.RoundTrip(ctx, &f.Request, &f.Reply))
}

// PrepareAttempt sets Request for connection, for which CanMerge is true.
func (f *Fence) PrepareAttempt(ctx context.Context, connection *Connection) error {
	b, commit := f.Barrier, f.commit
	commit.mergeGroup = f.selectGroup(connection)
	err := commit.PrepareAttempt(ctx, connection, limitTimeout(ctx, b.session.Client.Now(), wire.MaxFenceTimeout))
	commit.mergeGroup = 0
	if err != nil {
		return err
	}
	previous := f.getSentRound()
	f.Request = wire.Fence{
		Commit: commit.Request, Name: b.key.name, Rank: uint32(b.key.rank), Size: b.arrival.Size, Ticket: b.round.ticket,
		SinceVersion: max(connection.headVersion.Load(), b.session.version.Load()),
	}
	// The rank may count from now on. A wire.Fence cannot name the round that an overlapping call has joined.
	if sent := f.getSentRound(); b.replaceRound(previous, sent) != sent {
		f.isMergeable, commit.bodyStore = false, 0
		return errNotMerged
	}
	return nil
}

func (f *Fence) getSentRound() joinedRound {
	return joinedRound{wire.ResumeSince, f.Request.SinceVersion, f.Request.Ticket}
}

// FinishAttempt takes the result of a round trip of Request outside RunWrites, which continues the call unless the error is final.
func (f *Fence) FinishAttempt(ctx context.Context, connection *Connection, err error) error {
	if err = f.finishAttempt(connection, err); kv.IsRetryable(err) {
		f.commit.RecordError(ctx, err)
		return nil
	}
	return f.finishWrites(f.commit.BuildResult(ctx, err))
}

func (f *Fence) finishAttempt(connection *Connection, err error) error {
	b, commit, reply := f.Barrier, f.commit, &f.Reply
	if err == nil && reply.Result == kv.CodeUnavailable {
		connection.RecordLogIndex(reply.LogIndex, commit.attemptStartTime)
		f.isMergeable, commit.bodyStore = false, 0
		b.replaceRound(f.getSentRound(), joinedRound{})
		return errNotMerged
	}
	commit.Reply = wire.CommitReply{Result: reply.Result, Version: reply.Version, LogIndex: reply.LogIndex}
	if err = commit.FinishAttempt(connection, err); commit.IsUncertain() {
		// The rank may have arrived too.
		f.isMergeable = false
		b.session.bindStore(connection.Store)
		b.setResumption(f.getSentRound())
	} else if err != nil || reply.Result != kv.CodeOK {
		b.replaceRound(f.getSentRound(), joinedRound{})
	}
	if err != nil || reply.Result != kv.CodeOK {
		return err
	}
	b.Phase, b.round.position, b.wasSent, b.reply = PhaseArrival, reply.Round, true, reply.Arrival
	if b.ApplyReply(connection) != nil {
		b.recordRound(f.getSentRound())
	} else {
		b.replaceRound(f.getSentRound(), b.round)
	}
	return nil
}

// finishWrites narrows the resumption of a lost wire.Fence, whose rank a broker lets arrive only after its part was applied.
func (f *Fence) finishWrites(_ CommitResult, err error) error {
	switch b := f.Barrier; {
	case b.resumption.Ticket != f.Request.Ticket, errors.Is(err, kv.ErrOutcomeUnknown):
	case err != nil:
		b.replaceRound(f.getSentRound(), joinedRound{})
	case b.resumption.Kind == wire.ResumeSince:
		// The store may have evicted the outcomes that followed SinceVersion.
		narrowed := joinedRound{wire.ResumeSince, f.commit.Reply.Version - 1, b.resumption.Ticket}
		b.replaceRound(b.getResumedRound(), narrowed)
		b.setResumption(narrowed)
	}
	f.commit.Release()
	f.commit, f.areWritesApplied, f.Request.Commit.Body = nil, err == nil, nil
	return err
}

// BuildResult converts the result of Barrier, which followed a successful RunWrites.
func (f *Fence) BuildResult(ctx context.Context, token kv.Token, err error) (kv.Token, error) {
	switch {
	case err == nil, !f.areWritesApplied, f.isIdempotent:
		return token, err
	case kv.IsRetryable(err):
		// A repeated call would write again.
		f.Barrier.wasSent = true
		err = f.Barrier.describeFailure(ctx, err)
	}
	return token, fmt.Errorf("%w; %w", err, kv.ErrWritesApplied)
}
