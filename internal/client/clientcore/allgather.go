package clientcore

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

// FenceRunner runs all steps of a Fence.
type FenceRunner func(context.Context, *Fence) (kv.Token, error)

// Allgather implements client.Session.Allgather. kv/gather.go describes the protocol.
func (s *Session) Allgather(ctx context.Context, name string, rank, size int, value []byte, runFence FenceRunner) (values [][]byte, err error) {
	if err := kv.ValidateAllgather(name, rank, size); err != nil {
		return nil, err
	}
	for values == nil && err == nil {
		values, err = s.runGatherRound(ctx, kv.FormatGatherBarrier(name), rank, size, value, runFence)
	}
	if aborted, isAborted := errors.AsType[*BarrierError](err); isAborted {
		aborted.Name = name
	}
	return values, err
}

// runGatherRound returns no values and no error if the store lost a value of the round. Every rank then sees that.
func (s *Session) runGatherRound(ctx context.Context, name string, rank, size int, value []byte, runFence FenceRunner) ([][]byte, error) {
	barrier, err := s.NewBarrier(name, rank, size)
	if err == nil && barrier.resumption.Kind != 0 {
		err = barrier.FindRound(ctx)
	}
	if err != nil {
		return nil, err
	}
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
	if errors.Is(err, kv.ErrOutcomeUnknown) {
		aborted := newBarrierError(name, fmt.Sprintf("may lack the value of rank %d: %v", rank, err), new(wire.Missing))
		aborted.contextErr = ctx.Err()
		return nil, aborted
	} else if err != nil {
		return nil, err
	}
	values, ownCaller, err := s.readGatheredValues(ctx, name, rank, size, token)
	// A resumed call has its ticket, and may have passed another value before.
	if values != nil && ownCaller != wire.NewCaller(uint32(rank), barrier.round.ticket) && !bytes.Equal(values[rank], value) {
		return nil, newBarrierError(name, fmt.Sprintf("completed with the value of another call of rank %d", rank), new(wire.Missing))
	}
	if kv.IsRetryable(err) {
		// The rank has counted, so the next call must read this round's values instead of joining the next round.
		barrier.resumeRound(barrier.round)
	} else if err == nil && values == nil {
		// The repetition keeps the ticket, so that a process that restores the state from before this round finds it too.
		barrier.resumeRound(joinedRound{position: token.Version, ticket: barrier.round.ticket, isSince: true})
	}
	return values, err
}

// readGatheredValues also returns the caller whose value is that of rank.
func (s *Session) readGatheredValues(ctx context.Context, barrier string, rank, size int, token kv.Token) (values [][]byte, ownCaller wire.Caller, err error) {
	var unexpectedKey string
	_, err = s.ListPrefix(ctx, NewExactRequirement(token), barrier+"/", ReadOptions{}, func(entry kv.Entry, _ error) bool {
		_, caller, isValid := kv.ParseGatherKey(entry.Key)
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
	case errors.Is(err, kv.ErrSnapshotExpired):
		return nil, 0, fmt.Errorf("the allgather completed too long ago for its values to be read: %w", err)
	case err != nil:
		return nil, 0, err
	case unexpectedKey != "" || values != nil && len(values) != size:
		return nil, 0, kv.Errorf(kv.CodeInvalidArgument, "prefix %.128q is reserved for allgather, and was modified: after %d of %d values it has key %.160q",
			barrier+"/", len(values), size, unexpectedKey)
	}
	return values, ownCaller, nil
}
