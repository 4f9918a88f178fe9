package broker_test

import (
	"testing"
	"time"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

const limitedRate, limitedCommitCount = 100, 500

func connectLimitedUser(t *testing.T) (*testWorld, *testClient) {
	w, member, _ := startGrantedChain(t, broker.Config{})
	limited := writableGrant
	limited.Rate, member.answersCommits = limitedRate, true
	member.setGrants(limited)
	w.Run(time.Second)
	return w, w.connectUser()
}

func (c *testClient) buildLimitedPut(isOccasional bool) *wire.Commit {
	id := wire.CommitID{Sequence: kv.MaxOccasionalCommits + 1 + c.lastID}
	if isOccasional {
		id.MarkOccasional()
	}
	commit := buildCommit(wire.CommitBody{ID: id, Txn: kv.Txn{Operations: []kv.Operation{{Kind: kv.OperationPut, Key: "own/a"}}}})
	commit.Timeout = time.Minute
	return commit
}

func (c *testClient) sendLimitedPuts(count int, isOccasional bool) (ids []uint64) {
	for range count {
		ids = append(ids, c.send(c.buildLimitedPut(isOccasional)))
	}
	return ids
}

func (c *testClient) countRefusals(ids []uint64) (refusedCount int) {
	for _, id := range ids {
		if err := c.receive(id, new(wire.CommitReply)); kv.CodeOf(err) == kv.CodeOverloaded {
			refusedCount++
		} else if err != nil {
			c.world.t.Fatal(err)
		}
	}
	return refusedCount
}

// A grant's rate stands in for the default limit, whose onset depends on latencies. Its burst admits the two requests.
func TestOccasionalCommitAndFenceDoNotWaitBehindStream(t *testing.T) {
	w, c := connectLimitedUser(t)
	streamIDs := c.sendLimitedPuts(c.countRefusals(c.sendLimitedPuts(limitedCommitCount, false)), false)
	w.Run(time.Second)
	commitErr := c.receive(c.send(c.buildLimitedPut(true)), new(wire.CommitReply))
	fenceErr := c.receive(c.send(&wire.Fence{Commit: *c.buildLimitedPut(true), Name: "own/fence", Size: 1}), new(wire.FenceReply))
	if commitErr != nil || fenceErr != nil {
		t.Errorf("the commit got the error %v and the fence %v, expected none", commitErr, fenceErr)
	}
	if c.frames[streamIDs[len(streamIDs)/2]] != nil {
		t.Error("the commit and the fence were answered after half of the stream, expected before")
	}
}

func TestRateCoversStreamAndOccasionalCommitsTogether(t *testing.T) {
	w, c := connectLimitedUser(t)
	startTime, streamCount, occasionalCount, roundCount := w.Now(), limitedCommitCount, limitedCommitCount, 0
	for ; streamCount+occasionalCount > 0; roundCount++ {
		streamIDs, occasionalIDs := c.sendLimitedPuts(streamCount, false), c.sendLimitedPuts(occasionalCount, true)
		streamCount, occasionalCount = c.countRefusals(streamIDs), c.countRefusals(occasionalIDs)
	}
	if elapsed, expected := w.Now()-startTime, 2*limitedCommitCount*time.Second/limitedRate; elapsed < expected*95/100 || elapsed > expected*11/10 {
		t.Errorf("the commits took %s, expected about %s", elapsed, expected)
	}
	if roundCount != 2 {
		t.Errorf("the commits needed %d attempts, expected 2", roundCount)
	}
}
