package broker_test

import (
	"testing"

	"holloway.example/rootcast/internal/broker"
)

func TestStatsOfLoopsAreSummed(t *testing.T) {
	sum := broker.Stats{ParentName: "member", PacedRequests: 1}
	sum.FetchedKeys, sum.ParentChanges[1] = 2, 3
	orphan := sum
	orphan.ParentName = ""
	if sum.Add(&orphan); sum.PacedRequests != 2 || sum.FetchedKeys != 4 || sum.ParentChanges[1] != 6 || sum.ParentName != "" {
		t.Errorf("the sum is %+v, expected doubled counters and no parent", sum)
	}
}
