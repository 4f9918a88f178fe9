package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

var released = &wire.ArriveReply{Outcome: wire.BarrierReleased, Version: 40, Size: 4}

// startBarrierBroker answers arrivals from replies, and gives each new call the next round: 1, 2, ...
func startBarrierBroker(t *testing.T, replies ...wire.Message) *fakeBroker {
	var round atomic.Uint64
	answerArrival := replyInOrder(replies...)
	return startBroker(t, func(request wire.Message) wire.Message {
		switch request := request.(type) {
		case *wire.ReadIndex:
			if request.ListMissing {
				return &wire.ReadIndexReply{Version: 5, Missing: wire.Missing{Count: 2, Ranks: []uint32{1, 3}}}
			}
			reply := &wire.ReadIndexReply{Version: 5, Round: round.Add(1)}
			if request.Resumption.Kind == wire.ResumeRound {
				reply.Round = request.Resumption.Round
			}
			return reply
		case *wire.Arrive:
			return answerArrival(request)
		}
		return echoKeys(request)
	})
}

func formatArrivalRounds(broker *fakeBroker) string {
	var rounds []uint64
	for _, arrival := range getRequests[*wire.Arrive](broker) {
		rounds = append(rounds, arrival.Round)
	}
	return fmt.Sprint(rounds)
}

func TestBarrierRetriesKeepTheRound(t *testing.T) {
	broker := startBarrierBroker(t, disconnect, newRefusal(kv.CodeUnavailable), &wire.ArriveReply{Outcome: wire.BarrierTimedOut}, released)
	ctx, session := newContext(t, testTimeout), dialSession(t, broker)
	for range 2 {
		token, err := session.Barrier(ctx, "barrier", 0, 4)
		expectError(t, err, nil)
		expectEqual(t, "token", token, newToken(40))
	}
	expectEqual(t, "session token", session.Token(), newToken(40))
	expectEqual(t, "rounds", formatArrivalRounds(broker), "[1 1 1 1 2]")
}

func TestBarrierTimeoutNamesMissingRanksAndKeepsTheRound(t *testing.T) {
	t.Parallel()
	broker := startBarrierBroker(t, nil, released)
	session := dialSession(t, broker)
	const name = "barrier\xff"
	_, err := session.Barrier(newContext(t, 2*time.Second), name, 0, 4)
	expectError(t, err, ErrBarrierAborted, "missing ranks: 1, 3")
	expectError(t, err, context.DeadlineExceeded)
	aborted, _ := errors.AsType[*BarrierError](err)
	expectEqual(t, "missing ranks", fmt.Sprint(aborted.MissingCount, aborted.Missing), "2 [1 3]")

	encoded, err := json.Marshal(session.State())
	expectError(t, err, nil)
	var state SessionState
	expectError(t, json.Unmarshal(encoded, &state), nil)
	successor := session.client.NewSession()
	expectError(t, successor.Restore(state), nil)
	for _, rank := range []int{2, 0, 0} {
		_, err = successor.Barrier(newContext(t, testTimeout), name, rank, 4)
		expectError(t, err, nil)
	}
	expectEqual(t, "rounds", formatArrivalRounds(broker), "[1 2 1 4]") // the resumed call keeps its round
}

func TestBarrierFinalOutcomesResolveTheRound(t *testing.T) {
	for _, test := range []struct {
		outcome  wire.BarrierOutcome
		expected error
		fragment string
	}{
		{wire.BarrierDeleted, ErrBarrierAborted, "deleted"},
		{wire.BarrierForgotten, ErrBarrierAborted, "no record"},
		{wire.BarrierSizeMismatch, ErrInvalidArgument, "has size 8, and rank 0 arrived with size 4"},
	} {
		session := dialSession(t, startBarrierBroker(t, &wire.ArriveReply{Outcome: test.outcome, Version: 12, Size: 8}))
		_, err := session.Barrier(newContext(t, testTimeout), "barrier", 0, 4)
		expectError(t, err, test.expected, test.fragment)
		expectEqual(t, "unresolved round count", len(session.State().Barriers), 0)
		expectEqual(t, "session token", session.Token(), newToken(12))
	}
}

func TestBarrierWithoutMajorityIsRetryable(t *testing.T) {
	t.Parallel()
	session := dialSession(t, startBroker(t, replyInOrder(newRefusal(kv.CodeUnavailable))))
	_, err := session.Barrier(newContext(t, time.Second), "barrier", 0, 4)
	expectError(t, err, ErrUnavailable)
}

func TestBarrierWaitLeavesPausedBroker(t *testing.T) {
	t.Parallel()
	paused := startBroker(t, replyInOrder(&wire.ReadIndexReply{Round: 77}, nil))
	fallback := startBarrierBroker(t, released)
	_, err := dialSession(t, paused, fallback).Barrier(newContext(t, testTimeout), "barrier", 0, 4)
	expectError(t, err, nil)
	expectEqual(t, "rounds at the fallback", formatArrivalRounds(fallback), "[77]")
}

func TestBarrierWaitStaysOnResponsiveBroker(t *testing.T) {
	t.Parallel()
	waiting, fallback := startBarrierBroker(t, nil), startBarrierBroker(t, released)
	_, err := dialSession(t, waiting, fallback).Barrier(newContext(t, 3*time.Second), "barrier", 0, 4)
	expectError(t, err, ErrBarrierAborted)
	expectEqual(t, "request count at the fallback", len(getRequests[wire.Message](fallback)), 0)
}
