package server

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
)

// barrierHost answers lookups and merged commits at once, and holds the calls of arrival sets.
type barrierHost struct {
	*testHost
	tasks       []func()
	finishRound func(*wire.ArriveReply, error)
	client      event.Handler
	codec       wire.Codec
	frame       []byte
	// resumptions lists those of the lookups, which get resumedOutcome.
	resumptions    []wire.Resumption
	resumedOutcome wire.BarrierOutcome
}

func newBarrierHost(readClock func() time.Duration) *barrierHost {
	h := &barrierHost{testHost: newTestHost(readClock, Options{})}
	h.server = New(h, h, Options{})
	h.server.SetStore(1, Snapshot{}, 1)
	h.client = h.connectPeer(event.Peer{Role: event.RoleLocal})
	return h
}

func (h *barrierHost) Defer(task func()) { h.tasks = append(h.tasks, task) }

func (h *barrierHost) ReadIndex(message *wire.ReadIndex, done func(*wire.ReadIndexReply, error)) {
	if message.Resumption.Kind != 0 {
		h.resumptions = append(h.resumptions, message.Resumption)
	}
	done(&wire.ReadIndexReply{Outcome: h.resumedOutcome}, nil)
}

func (*barrierHost) Commit(_ *wire.Commit, done func(*wire.CommitReply, error)) func() {
	done(&wire.CommitReply{Version: 1, Results: wire.MergedResult{}.Pack()}, nil)
	return nil
}

func (h *barrierHost) Arrive(_ *wire.ArrivalSets, done func(*wire.ArriveReply, error)) {
	h.finishRound = done
}

func (h *barrierHost) sendRequest(rank uint32, message wire.Message) {
	h.frame = h.codec.AppendFrame(h.frame[:0], uint64(rank)+1, message)
	h.client.HandleFrame(h.frame)
}

// runRound calls arrive for each rank, with 64 ranks in each batch of events.
func (h *barrierHost) runRound(size uint32, arrive func(rank uint32)) {
	for rank := range size {
		for arrive(rank); (rank%64 == 63 || rank == size-1) && len(h.tasks) > 0; h.tasks = h.tasks[1:] {
			h.tasks[0]()
		}
	}
}

func newPartBody() []byte {
	put := kv.Operation{Kind: kv.OperationPut, Key: "job/1/address", Value: make([]byte, 256)}
	return new(wire.Codec).Append(nil, &wire.CommitBody{Txn: kv.Txn{Operations: []kv.Operation{put}}})
}

func TestWaitingRankIsChargedLittle(t *testing.T) {
	const size = 1000
	h, body := newBarrierHost(func() time.Duration { return 1 }), newPartBody()
	h.runRound(size, func(rank uint32) {
		h.sendRequest(rank, &wire.Fence{Commit: wire.Commit{Timeout: time.Second, Body: body}, Name: "b", Rank: rank, Size: size, Ticket: 1})
	})
	if count, pendingBytes := h.server.arrivalSets.arrivalCount, h.server.memory.pendingBytes; count != size || pendingBytes > 200*size {
		t.Errorf("%d arrivals take %d bytes, expected %d arrivals of at most 200 bytes each", count, pendingBytes, size)
	}
	h.finishRound(&wire.ArriveReply{Outcome: wire.BarrierReleased}, nil)
	if pendingBytes := h.server.memory.pendingBytes; pendingBytes != 0 || len(h.server.fences.groups) != 0 {
		t.Errorf("%d bytes and %d groups remain after the release, expected none", pendingBytes, len(h.server.fences.groups))
	}
}

func TestRetriedFencesShareALookupUnlessARoundHasEnded(t *testing.T) {
	shared := wire.Resumption{Kind: wire.ResumeSince, Round: 5}
	calls := []wire.Resumption{{Kind: wire.ResumeSince, Round: 7, Ticket: 1}, {Kind: wire.ResumeSince, Round: 5, Rank: 1, Ticket: 2}, {Kind: wire.ResumeSince, Round: 9, Rank: 2, Ticket: 3}}
	for outcome, expected := range map[wire.BarrierOutcome][]wire.Resumption{0: {shared}, wire.BarrierReleased: append([]wire.Resumption{shared}, calls...)} {
		h := newBarrierHost(func() time.Duration { return 1 })
		h.resumedOutcome = outcome
		h.runRound(uint32(len(calls)), func(rank uint32) {
			h.sendRequest(rank, &wire.ReadIndex{Timeout: time.Second, Barrier: "b", Resumption: calls[rank]})
		})
		if !slices.Equal(h.resumptions, expected) {
			t.Errorf("with outcome %d the backend got %+v, expected %+v", outcome, h.resumptions, expected)
		}
	}
}

// BenchmarkRank times a broker's own work for one rank of a round, without I/O.
func BenchmarkRank(b *testing.B) {
	const size = 4096
	start, body := time.Now(), newPartBody()
	h := newBarrierHost(func() time.Duration { return time.Since(start) })
	for name, arrive := range map[string]func(uint32){
		"barrier": func(rank uint32) {
			h.sendRequest(rank, &wire.ReadIndex{Timeout: time.Second, Barrier: "b"})
			h.sendRequest(rank, &wire.Arrive{Timeout: time.Second, Name: "b", Size: size, Ranks: []uint32{rank}, Ticket: 1})
		},
		"fence": func(rank uint32) {
			h.sendRequest(rank, &wire.Fence{Commit: wire.Commit{Timeout: time.Second, Body: body}, Name: "b", Rank: rank, Size: size, Ticket: 1})
		},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				h.runRound(size, arrive)
				h.finishRound(&wire.ArriveReply{Outcome: wire.BarrierReleased}, nil)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*size), "ns/rank")
		})
	}
}

// burstHost holds merged commits, and counts the callers of arrival sets.
type burstHost struct {
	*barrierHost
	commitCallbacks []func(*wire.CommitReply, error)
	callerCount     int
	keys            []string // of all parts
}

func newBurstHost() *burstHost {
	h := &burstHost{barrierHost: newBarrierHost(func() time.Duration { return 1 })}
	h.server = New(h, h, Options{})
	h.server.SetStore(1, Snapshot{}, 1)
	h.client = h.connectPeer(event.Peer{Role: event.RoleLocal})
	return h
}

func (h *burstHost) Commit(message *wire.Commit, done func(*wire.CommitReply, error)) func() {
	h.commitCallbacks = append(h.commitCallbacks, done)
	wire.ScanMergedCommit(message.Body, func(key string) { h.keys = append(h.keys, strings.Clone(key)) })
	return nil
}

func (h *burstHost) Arrive(message *wire.ArrivalSets, _ func(*wire.ArriveReply, error)) {
	h.callerCount += len(message.ArrivalSets[0].Callers)
}

func (h *burstHost) answerCommit(index int) {
	h.runRound(1, func(uint32) {
		h.commitCallbacks[index](&wire.CommitReply{Version: 1, Results: wire.MergedResult{}.Pack()}, nil)
	})
}

func TestEndOfABurstWaitsForNoEarlierCommitAndNoTimer(t *testing.T) {
	const size = 200
	h, body := newBurstHost(), newPartBody()
	h.runRound(size, func(rank uint32) {
		h.sendRequest(rank, &wire.Fence{Commit: wire.Commit{Timeout: time.Second, Body: body}, Name: "b", Rank: rank, Size: size, Ticket: 1})
	})
	if h.answerCommit(0); len(h.commitCallbacks) != 3 {
		t.Fatalf("%d merged commits were sent by the first reply, expected the first, a full one and the remainder", len(h.commitCallbacks))
	}
	firstCallerCount := h.callerCount
	if h.answerCommit(1); h.callerCount != firstCallerCount {
		t.Errorf("%d callers were sent within the call interval while a commit was open, expected none", h.callerCount-firstCallerCount)
	}
	if h.answerCommit(2); h.callerCount != size {
		t.Errorf("%d callers were sent by the last reply, expected %d", h.callerCount, size)
	}
}

func TestInterleavedBarriersSendEachOpenPartOnce(t *testing.T) {
	const size = 1000
	h := newBurstHost()
	var expected []string
	h.runRound(size, func(rank uint32) {
		put := kv.Operation{Kind: kv.OperationPut, Key: fmt.Sprintf("%04d", rank), Value: make([]byte, rank)}
		body := h.codec.Append(nil, &wire.CommitBody{Txn: kv.Txn{Operations: []kv.Operation{put}}})
		h.sendRequest(rank, &wire.Fence{Commit: wire.Commit{Timeout: time.Second, Body: body}, Name: fmt.Sprint(rank % 3), Rank: rank, Size: size, Ticket: 1})
		if rank%7 == 0 {
			h.sendRequest(rank, &wire.Withdraw{})
		} else {
			expected = append(expected, put.Key)
		}
	})
	for index := 0; index < len(h.commitCallbacks); index++ { //nolint:intrange // a reply sends the next commit
		h.answerCommit(index)
	}
	if slices.Sort(h.keys); !slices.Equal(h.keys, expected) {
		t.Errorf("the backend got the keys %q, expected %q", h.keys, expected)
	}
}
