package faults

import (
	"flag"
	"testing"

	"holloway.example/rootcast/internal/harness/faults"
	"holloway.example/rootcast/internal/model/kv"
)

var spareSeedCount = flag.Uint64("spare-seeds", 1, "least number of runs in TestSpares")

// TestSpares requires that every run passes. It adds runs until a spare has been promoted.
func TestSpares(t *testing.T) {
	t.Parallel()
	var totalCount uint64
	for seed := uint64(0); seed < *spareSeedCount || totalCount == 0 && seed < maxMutationAttempts; seed++ {
		var promotionCount uint64
		plan := faults.NewSparePlan(seed)
		for index := range plan.Sequences[0] {
			plan.Sequences[0][index].Inspect = func(status kv.Status) {
				for _, member := range status.Members {
					promotionCount = max(promotionCount, member.Counters["spare_promotions"])
				}
			}
		}
		runPlan(t, plan)
		t.Logf("seed %d had at least %d promotions", seed, promotionCount)
		totalCount += promotionCount
	}
	if totalCount == 0 {
		t.Error("no spare was promoted")
	}
}
