package server

import (
	"encoding/binary"
	"fmt"
	"strings"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

// formatRateCharges returns the charges of user 7's transaction, as PREFIX=COUNT.
func formatRateCharges(txn kv.Txn) string {
	policy := kv.NewPolicy(1, []kv.Grant{
		{User: 7, Prefix: "team/", IsWritable: true},
		{User: 7, Prefix: "team/live/hot/", Rate: 2, IsWritable: true},
		{User: 7, Prefix: "team/live/hot/inner/", Rate: 2, IsWritable: true},
		{User: 7, Prefix: "team/slow/", Rate: 2, IsWritable: true},
		{User: 8, Prefix: "team/stage/", Rate: 2, IsWritable: true},
	}, nil)
	body := new(wire.Codec).Append(nil, &wire.CommitBody{User: 7, Txn: txn})
	var texts []string
	for _, charge := range listRateCharges(policy, body, wire.MeasureCommit(body)) {
		texts = append(texts, fmt.Sprintf("%s=%d", charge.grant.Prefix, charge.callCount))
	}
	return strings.Join(texts, " ")
}

func TestCommitCountsAgainstEachGrantThatItMayWriteUnder(t *testing.T) {
	const hot = "team/live/hot/=1 team/live/hot/inner/=1"
	for _, test := range []struct {
		kind                 kv.OperationKind
		key, value, expected string
	}{
		{kv.OperationPut, "team/live/", "", ""},
		{kv.OperationPut, "team/live/hot/a", "", "team/live/hot/=1"},
		{kv.OperationCopyOverwriting, "team/stage/", "team/live/", hot},
		{kv.OperationCopy, "team/live/", "team/stage/", ""},
		{kv.OperationMove, "team/live/", "team/stage/", hot},
		{kv.OperationDeletePrefix, "team/", "", hot + " team/slow/=1"},
		{kv.OperationDeleteRawPrefix, "team/s", "", "team/slow/=1"},
		{kv.OperationDeleteRange, "team/live/hot/j", "team/slow/", "team/live/hot/=1"},
		{kv.OperationDeleteRange, "team/m", "team/slow/a", "team/slow/=1"},
	} {
		operation := kv.Operation{Kind: test.kind, Key: test.key, Value: []byte(test.value)}
		if actual := formatRateCharges(kv.Txn{Operations: []kv.Operation{operation, operation}}); actual != test.expected {
			t.Errorf("operation %d on %q and %q is charged as %q, expected %q", test.kind, test.key, test.value, actual, test.expected)
		}
	}
}

func TestRankOfFenceCountsOnlyAgainstItsOwnGrants(t *testing.T) {
	var parts []byte
	for _, key := range []string{"team/slow/a", "team/a", "team/live/hot/a", "team/b", "team/slow/b"} {
		part := new(wire.Codec).Append(nil, &wire.CommitBody{Txn: kv.Txn{Operations: []kv.Operation{{Kind: kv.OperationPut, Key: key}}}})
		parts = append(binary.AppendUvarint(parts, uint64(len(part))), part...)
	}
	if actual, expected := formatRateCharges(wire.NewMergedTxn("team/fence", parts)), "team/live/hot/=1 team/slow/=2"; actual != expected {
		t.Errorf("the merged commit is charged as %q, expected %q", actual, expected)
	}
}

func TestRefusalByRateDiffersFromOtherOverload(t *testing.T) {
	policy := kv.NewPolicy(1, []kv.Grant{{User: 7, Prefix: "team/", Rate: 1, IsWritable: true}}, nil)
	body := new(wire.Codec).Append(nil, &wire.CommitBody{User: 7, Txn: kv.Txn{Operations: []kv.Operation{{Kind: kv.OperationPut, Key: "team/a"}}}})
	var limiter rateLimiter
	_, _ = limiter.admitCommit(policy, body, 0)
	_, refusal := limiter.admitCommit(policy, body, 0)
	for err, expected := range map[error]bool{refusal: true, kv.Errorf(kv.CodeOverloaded, "the log's backlog is full"): false} {
		if actual := isRateRefusal(&wire.NewError(err).Cause); actual != expected {
			t.Errorf("isRateRefusal(%v) is %t, expected %t", err, actual, expected)
		}
	}
}

func TestOnlyAStreamIsSlowedBesideALightUser(t *testing.T) {
	const commitCount, interval = 100_000, 10 * time.Microsecond
	policy := kv.NewPolicy(1, []kv.Grant{{User: 1, Prefix: "job/", IsWritable: true}}, nil)
	for sessionCount, isSlowed := range map[int]bool{100: true, commitCount / kv.MaxOccasionalCommits: false} {
		var limiter rateLimiter
		var codec wire.Codec
		now, refusedCount, meters := time.Hour, 0, make([]kv.CommitMeter, sessionCount)
		commit := func(body wire.CommitBody, latency time.Duration) {
			body.Txn.Operations = []kv.Operation{{Kind: kv.OperationPut, Key: "job/key"}}
			isSampled, err := limiter.admitCommit(policy, codec.Append(nil, &body), now)
			if isSampled {
				limiter.observeLatency(latency)
			} else if err != nil {
				refusedCount++
			}
		}
		commit(wire.CommitBody{}, time.Millisecond)
		now += 100 * time.Millisecond
		for index := range commitCount {
			if now += interval; index%1000 == 0 {
				commit(wire.CommitBody{}, 10*time.Millisecond)
			}
			body := wire.CommitBody{ID: wire.CommitID{Sequence: uint64(index) + 1000}, User: 1}
			if meters[index%sessionCount].CountCommit(time.Unix(0, int64(now))) {
				body.ID.MarkOccasional()
			}
			commit(body, 10*time.Millisecond)
		}
		if isSlowed && refusedCount < commitCount/2 || !isSlowed && refusedCount > 0 {
			t.Errorf("%d of %d commits of %d sessions were refused", refusedCount, commitCount, sessionCount)
		}
	}
}
