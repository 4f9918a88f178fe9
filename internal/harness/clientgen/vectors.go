package main

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"holloway.example/rootcast/internal/client/retry"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

// vector is a request that clients/tests/wire_test.c must encode, and the reply that it must decode.
// That test stops the client's clock and makes its random numbers zero.
type vector struct{ request, reply wire.Message }

const (
	mergerID = 0x1122334455667788
	logIndex = 70_000
	// callTimeout is that of the test's calls.
	callTimeout    = time.Minute
	attemptTimeout = retry.FirstAttemptTimeout
)

func newItem(version uint64, value string) kv.Item {
	return kv.Item{Version: version, Size: uint32(len(value)), Data: []byte(value)}
}

func newCommit(timeout time.Duration, id wire.CommitID, txn kv.Txn) wire.Commit {
	body := new(wire.Codec).Append(nil, &wire.CommitBody{ID: id, RecentIndex: logIndex, Txn: txn})
	return wire.Commit{Timeout: timeout, Body: body, MaxIndexAge: retry.MaxIndexAge}
}

func listReadVectors() []vector {
	atLeast := wire.Freshness{Mode: wire.ModeAtLeast, Version: 300}
	manifest := wire.Hash{1, 2, 31: 255}
	largeValue := bytes.Repeat([]byte("v"), kv.MaxInlineBytes+1)
	entries := []wire.ListEntry{{Key: []byte("p/b"), Item: newItem(290, "2")}}
	return []vector{
		{
			&wire.Read{Timeout: attemptTimeout, Freshness: wire.Freshness{Mode: wire.ModeLatest}, Keys: [][]byte{[]byte("a"), []byte("absent")}},
			&wire.ReadReply{Version: 300, Items: []kv.Item{newItem(200, "x\x00y"), {}}},
		},
		{
			&wire.WaitKey{
				Timeout: attemptTimeout, Key: []byte("large"),
				Freshness: wire.Freshness{Mode: wire.ModeMaxStaleness, Version: 300, Staleness: 1500 * time.Millisecond},
			},
			&wire.ReadReply{Version: 300, Items: []kv.Item{{Version: 250, Size: uint32(len(largeValue)), Data: manifest[:]}}},
		},
		{&wire.ReadValue{Timeout: attemptTimeout, Version: 300, Key: []byte("large"), Manifest: manifest}, &wire.ValueReply{Data: largeValue}},
		{
			&wire.List{Timeout: attemptTimeout, Freshness: atLeast, Prefix: []byte("p/"), Start: []byte("p/a"), End: []byte("p/z"), MaxEntries: 1, IsReverse: true},
			&wire.ListReply{Version: 300, Entries: entries},
		},
		{&wire.List{Timeout: attemptTimeout, Freshness: atLeast, Prefix: []byte("p/"), IsCount: true}, &wire.CountReply{Version: 300, KeyCount: 1 << 33}},
		{
			&wire.List{Timeout: attemptTimeout, Freshness: atLeast, Prefix: []byte("q/"), OneLevel: true},
			wire.NewError(&kv.Error{Code: kv.CodePermissionDenied, Message: "no grant"}),
		},
		{
			&wire.Watch{Timeout: attemptTimeout + 30*time.Second, Target: kv.WatchTarget{Key: "p/", IsPrefix: true}, Since: 280},
			&wire.WatchReply{ListReply: wire.ListReply{Version: 300, Entries: entries}, IsContinuous: true, Base: 285},
		},
	}
}

func listWriteVectors() []vector {
	// A commit's timeout grows with its size, and is rounded up.
	const commitTimeout = attemptTimeout + time.Millisecond
	commit := newCommit(commitTimeout, wire.CommitID{Sequence: 1}, kv.Txn{
		Conditions: []kv.Condition{
			{Kind: kv.ConditionVersionEquals, Key: "a", Version: 200},
			{Kind: kv.ConditionValueEquals, Key: "b", Value: []byte("old")},
		},
		Operations: []kv.Operation{
			{Kind: kv.OperationPut, Key: "a", Value: []byte("new"), TTL: 90 * time.Second},
			{Kind: kv.OperationAdd, Key: "sum", Delta: -1000},
			{Kind: kv.OperationPutIfAbsent, Key: "c", Value: []byte("3")},
			{Kind: kv.OperationMove, Key: "from/", Value: []byte("to/"), Delta: kv.AllKeys},
		},
	})
	var results kv.PackedResults
	results.Append(kv.Result{Kind: kv.ResultSum, Sum: -999})
	results.Append(kv.Result{Kind: kv.ResultIsApplied, IsApplied: true})
	results.AppendTransfer([]string{"first", "second"}, kv.ComputeNameWords(4))
	part := newCommit(wire.MaxFenceTimeout, wire.NewPartID(wire.ComputeMergeGroup(mergerID, "fence"), wire.CommitID{}),
		kv.Txn{Operations: []kv.Operation{{Kind: kv.OperationDelete, Key: "a"}}})
	return []vector{
		{&commit, &wire.CommitReply{Version: 301, LogIndex: logIndex, Results: results}},
		{&commit, &wire.CommitReply{Result: kv.CodeConditionFailed, Version: 301, LogIndex: logIndex, FailedCondition: 1}},
		{&wire.ReadIndex{Timeout: attemptTimeout, Barrier: "barrier"}, &wire.ReadIndexReply{Version: 301, Round: 2048}},
		{
			&wire.Arrive{Timeout: callTimeout, Name: "barrier", Round: 2048, Size: 500, Ranks: []uint32{130}, Ticket: 1},
			&wire.ArriveReply{Outcome: wire.BarrierDeleted, Version: 302, Size: 500, Missing: wire.Missing{Count: 3, Ranks: []uint32{7, 400}}},
		},
		{
			&wire.Fence{Commit: part, Name: "fence", Rank: 1, Size: 2, Ticket: 1, SinceVersion: 302},
			&wire.FenceReply{Version: 303, LogIndex: logIndex, Round: 3072, Arrival: wire.ArriveReply{Outcome: wire.BarrierReleased, Version: 304, Size: 2}},
		},
		{&wire.Renew{Timeout: attemptTimeout, Leases: []kv.LeaseID{275}}, &wire.RenewReply{Version: 304, TTLs: []time.Duration{time.Hour}}},
	}
}

// appendFrameLiteral appends an initializer of a rootcast_bytes with the message's frame and its length prefix.
func appendFrameLiteral(text []byte, id uint64, message wire.Message) []byte {
	frame := wire.AppendWithLength(nil, new(wire.Codec).AppendFrame(nil, id, message))
	text = append(text, "    {\""...)
	for _, value := range frame {
		if value >= 'a' && value <= 'z' || value == '/' {
			text = append(text, value)
		} else {
			text = fmt.Appendf(text, `\%03o`, value)
		}
	}
	return fmt.Appendf(text, "\", %d},\n", len(frame))
}

func generateVectors() []byte {
	text := fmt.Appendf(nil, "// %s\n// clang-format off\n", generatedNotice)
	text = append(text, "static const struct {\n  const char *name;\n  rootcast_bytes request, reply;\n} wire_vectors[] = {\n"...)
	appendVector := func(requestID, replyID uint64, exchange vector) {
		text = fmt.Appendf(text, "  {\n    \"%T\",\n", exchange.request)
		text = appendFrameLiteral(text, requestID, exchange.request)
		text = append(appendFrameLiteral(text, replyID, exchange.reply), "  },\n"...)
	}
	head := wire.Head{Root: wire.Root{Version: 299, Hash: wire.Hash{0xff}}, LogIndex: logIndex, QuorumAge: time.Second, Leader: "leader"}
	appendVector(wire.Revision, 0, vector{
		&wire.Hello{Protocol: wire.ProtocolVersion},
		&wire.Welcome{Store: 0xfedcba9876543210, Head: head, Revision: wire.Revision, MergerID: mergerID},
	})
	const firstRequestID = 2 // 1 is the ID of the C client's probes
	for index, exchange := range slices.Concat(listReadVectors(), listWriteVectors()) {
		appendVector(uint64(firstRequestID+index), uint64(firstRequestID+index), exchange)
	}
	return append(text, "};\n"...)
}
