package clientcore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

// FenceRunner runs all steps of a Fence.
type FenceRunner func(context.Context, *Fence) (kv.Token, error)

// Allgather is a call of client.Session.Allgather. kv/gather.go describes the protocol.
type Allgather struct {
	barrier *Barrier
	name    string
	value   []byte
	// startErr is the result of a call that did not start.
	startErr error
}

// NewAllgather starts a call. Run and Finish must follow.
func (s *Session) NewAllgather(name string, rank, size int, value []byte) *Allgather {
	a := &Allgather{barrier: s.newBarrier(kv.FormatGatherBarrier(name), rank, size), name: name, value: value}
	if a.startErr = kv.ValidateAllgather(name, rank, size); a.startErr == nil {
		a.startErr = a.barrier.referenceRecord()
	}
	return a
}

// Run returns the call's result.
func (a *Allgather) Run(ctx context.Context, runFence FenceRunner) (values [][]byte, err error) {
	for err = a.startErr; values == nil && err == nil; {
		values, err = a.runRound(ctx, runFence)
	}
	if aborted, isAborted := errors.AsType[*BarrierError](err); isAborted {
		aborted.Name = a.name
	}
	return values, err
}

// Finish is Barrier.Finish.
func (a *Allgather) Finish() { a.barrier.Finish() }

// runRound returns no values and no error if the store lost a value of the round. Every rank then sees that.
func (a *Allgather) runRound(ctx context.Context, runFence FenceRunner) ([][]byte, error) {
	barrier, value := a.barrier, a.value
	s, name, rank, size := barrier.session, barrier.key.name, barrier.key.rank, int(barrier.arrival.Size)
	// The session's State had this round, so a process that restores it may need the values again.
	mayBeSaved := barrier.resumption.Kind != 0
	if mayBeSaved {
		if err := barrier.FindRound(ctx); err != nil {
			return nil, err
		}
	}
	// The key of an earlier call is overwritten, so that the quota needs no space for a second one.
	hasEarlierKey := barrier.takeValueTicket()
	var operations []kv.Operation
	if barrier.lookupReply.Outcome == 0 {
		key := kv.FormatGatherKey(name, uint64(wire.NewCaller(uint32(rank), barrier.round.ticket)))
		operations = []kv.Operation{{Kind: kv.OperationPutGathered, Key: key, Value: value}}
	}
	fence, err := s.newFence(barrier, operations)
	if err != nil {
		return nil, err
	}
	fence.isIdempotent = true
	token, err := runFence(ctx, fence)
	isUncertain := errors.Is(err, kv.ErrOutcomeUnknown)
	if err != nil && (isUncertain || fence.areWritesApplied || hasEarlierKey) {
		barrier.keepValueTicket()
	}
	if isUncertain {
		aborted := newBarrierError(name, fmt.Sprintf("may lack the value of rank %d: %v", rank, err), new(wire.Missing))
		aborted.contextErr = ctx.Err()
		return nil, aborted
	} else if err != nil {
		return nil, err
	}
	values, ownCaller, err := s.fetchGatheredValues(ctx, name, rank, size, token)
	// A resumed call has its ticket, and may have passed another value before. A call that overlaps this one takes its ticket too.
	isResumedValue := mayBeSaved && ownCaller == wire.NewCaller(uint32(rank), barrier.round.ticket)
	if values != nil && !isResumedValue && !bytes.Equal(values[rank], value) {
		return nil, newBarrierError(name, fmt.Sprintf("completed with the value of another call of rank %d", rank), new(wire.Missing))
	}
	switch {
	case values != nil && !mayBeSaved:
		s.sendGatherReceipt(ctx, name, rank, token)
	case kv.IsRetryable(err):
		// The rank has counted, so the next call must read this round's values instead of joining the next round.
		barrier.isResolved = false
	case values == nil && err == nil:
		// The repetition keeps the ticket, so that a process that restores the state from before this round finds it too.
		a.barrier = s.newBarrier(name, rank, size)
		a.barrier.record = barrier.record
		a.barrier.setResumption(barrier.replaceRound(barrier.round, joinedRound{wire.ResumeSince, token.Version, barrier.round.ticket}))
	}
	return values, err
}

func (s *Session) sendGatherReceipt(ctx context.Context, barrier string, rank int, released kv.Token) {
	connection, err := s.Client.Connect(ctx, int(s.Client.PreferredIndex.Load()))
	if err == nil && connection.Store == released.Store && connection.Revision >= wire.RevisionIntegrity {
		connection.sendOneWay(wire.GatherReceiptID, &wire.GatherReceipt{Name: barrier, Version: released.Version, Rank: uint32(rank)})
	}
}

// fetchGatheredValues is readGatheredValues for the round that was released at a token, whose snapshot may have expired.
func (s *Session) fetchGatheredValues(ctx context.Context, barrier string, rank, size int, released kv.Token) ([][]byte, wire.Caller, error) {
	for prefix, snapshot := barrier+"/", released; ; {
		values, ownCaller, err := s.readGatheredValues(ctx, prefix, rank, size, snapshot)
		if !errors.Is(err, kv.ErrSnapshotExpired) {
			return values, ownCaller, err
		}
		var reply wire.GatherRecallReply
		switch err := s.runAttempts(ctx, func(connection *Connection, timeout time.Duration) error {
			if connection.Revision < wire.RevisionIntegrity {
				return nil
			}
			return connection.RoundTrip(ctx, &wire.GatherRecall{Timeout: timeout, Name: barrier, Version: released.Version, ExpiredVersion: snapshot.Version}, &reply)
		}); {
		case err != nil, reply.Outcome == wire.GatherVoid:
			return nil, 0, err
		case reply.Outcome != wire.GatherComplete:
			return nil, 0, newBarrierError(barrier, "has no record any more of whether the round had all its values", new(wire.Missing))
		case reply.Version <= snapshot.Version:
			return nil, 0, kv.Errorf(kv.CodeSnapshotExpired, "the allgather completed at version %d, and the store no longer has its values", released.Version)
		}
		prefix, snapshot.Version = kv.FormatRecallPrefix(barrier), reply.Version
	}
}

// readGatheredValues lists the values below prefix. It also returns the caller whose value is that of rank.
func (s *Session) readGatheredValues(ctx context.Context, prefix string, rank, size int, token kv.Token) (values [][]byte, ownCaller wire.Caller, err error) {
	var unexpectedKey string
	_, err = s.ListPrefix(ctx, NewExactRequirement(token), prefix, ReadOptions{}, func(entry kv.Entry, _ error) bool {
		caller, isValid := kv.ParseGatherCaller(strings.TrimPrefix(entry.Key, prefix))
		if !isValid || len(values) == size || int(wire.Caller(caller).Rank()) != len(values) {
			unexpectedKey = entry.Key
			return false
		}
		if values == nil {
			values = make([][]byte, 0, size)
		}
		if len(values) == rank {
			ownCaller = wire.Caller(caller)
		}
		values = append(values, entry.Value)
		return true
	})
	switch {
	case err != nil:
		return nil, 0, err
	case unexpectedKey != "" || values != nil && len(values) != size:
		return nil, 0, kv.Errorf(kv.CodeInvalidArgument, "prefix %.128q is reserved for allgather, and was modified: after %d of %d values it has key %.160q",
			prefix, len(values), size, unexpectedKey)
	}
	return values, ownCaller, nil
}
