package frontend

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestProposalTableMatchesMap(t *testing.T) {
	random, expected := rand.New(rand.NewPCG(1, 1)), map[uint64]time.Duration{}
	var table proposalTable
	lastTag := uint64(1<<62 - 100)
	for step := range 5000 {
		if step%500 < 150 {
			lastTag++
			expected[lastTag] = time.Duration(step + 1)
			table.add(lastTag, pendingProposal{deadline: expected[lastTag]})
			continue
		}
		tag := lastTag + 5 - random.Uint64N(160)
		if isFound := table.find(tag) != nil; isFound != (expected[tag] != 0) {
			t.Fatalf("find(%d) returned a proposal: %t, expected deadline %d", tag, isFound, expected[tag])
		}
		if proposal, isKnown := table.take(tag); proposal.deadline != expected[tag] || isKnown != (expected[tag] != 0) {
			t.Fatalf("take(%d) returned deadline %d and %t, expected deadline %d", tag, proposal.deadline, isKnown, expected[tag])
		}
		delete(expected, tag)
	}
	var tags []uint64
	for tag := range table.iterateProposals() {
		tags = append(tags, tag)
	}
	if expectedTags := slices.Sorted(maps.Keys(expected)); !slices.Equal(tags, expectedTags) {
		t.Fatalf("the table has tags %v, expected %v", tags, expectedTags)
	}
	for _, tag := range tags {
		table.take(tag)
	}
	if !table.isEmpty() {
		t.Fatalf("the table has %d pages after the last take, expected 0", len(table.pages))
	}
}
