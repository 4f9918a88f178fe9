package broker_test

import (
	"testing"
	"time"
)

func TestBurstGoesThroughFollowerOnce(t *testing.T) {
	const commitCount, directCount = 120, 95 // The fixture has one open commit, at the follower.
	f := newRelayFixture(t)
	for range 2 { // The second pass is a retry of each commit.
		for index := range commitCount {
			f.client.send(makeCommit(1 + index))
		}
		f.Run(10 * time.Millisecond)
		if f.leader.commitCount != directCount || f.followers[0].commitCount != 1+commitCount-directCount {
			t.Fatalf("the leader got %d commits and the follower %d, expected %d and %d",
				f.leader.commitCount, f.followers[0].commitCount, directCount, 1+commitCount-directCount)
		}
	}
}
