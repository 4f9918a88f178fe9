package server

import (
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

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
