package statemachine

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

func TestLimitsGrowWithTheMemoryFromLevelCapacity(t *testing.T) {
	const unscaledCount = 8
	limits := Limits{LeaseCount: unscaledCount, LeasedKeyBytes: unscaledCount * measureAttachment("key/000")}
	for level, scale := range map[FeatureLevel]int{LevelProvenance: 1, LevelCapacity: 3} {
		d := newDriver(limits)
		d.applyBatch(0, AppendLevel(nil, level))
		d.setMemoryBytes(3 * unscaledMemoryBytes)
		countAccepted := func(submit func(index int) wire.CommitReply) (acceptedCount int) {
			for submit(acceptedCount).Result == kv.CodeOK {
				acceptedCount++
			}
			return acceptedCount
		}
		changeGrant := func(kind kv.PolicyChangeKind, index int) wire.CommitReply {
			// Each grant counts as 1 KiB.
			change := kv.PolicyChange{Kind: kind, User: uint32(index + 1), Prefix: []byte(strings.Repeat("p", 1<<10-12))}
			return d.applyBatch(0, AppendPolicyChanges(nil, 1, wire.PolicyChanges{change})).Commits[0].Reply
		}
		requireEqual(t, "lease count", countAccepted(func(int) wire.CommitReply {
			return d.commitOperations(kv.Operation{Kind: kv.OperationGrantLease, TTL: time.Minute})
		}), scale*unscaledCount)
		requireEqual(t, "count of keys with a TTL", countAccepted(func(index int) wire.CommitReply {
			return d.commitOperations(buildLeasedPut(fmt.Sprintf("key/%03d", index), 0, time.Minute))
		}), scale*unscaledCount)
		requireEqual(t, "grant count", countAccepted(func(index int) wire.CommitReply { return changeGrant(kv.ChangeGrantRead, index) }), scale*kv.MaxPolicyBytes>>10)
		d.setMemoryBytes(unscaledMemoryBytes)
		requireEqual(t, "revocation above a lowered limit", changeGrant(kv.ChangeRevoke, 0).Result, kv.CodeOK)
	}
}
