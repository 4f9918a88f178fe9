package broker_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/broker/role"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/transport"
)

// sendCommitsFor sends a commit about every millisecond, and answers each that reaches member with err. It returns the counts of both.
func (w *testWorld) sendCommitsFor(duration time.Duration, c *testClient, member *scriptedMember, err error) (sentCount, forwardedCount int) {
	for endTime := w.Now() + duration; w.Now() < endTime; sentCount++ {
		previousCount := member.commitCount
		id := c.send(makeCommit(int(c.lastID)))
		w.RunUntil(time.Second, func() bool { return member.commitCount > previousCount || c.frames[id] != nil })
		if member.commitCount > previousCount {
			forwardedCount++
			member.loop.Post(func() { member.finishCommit(&wire.CommitReply{Version: 1}, err) })
		}
		if actual := c.receive(id, new(wire.CommitReply)); err != nil && (actual == nil || actual.Error() != err.Error()) {
			w.t.Fatalf("a commit got the error %v, expected %v", actual, err)
		}
		w.Run(time.Millisecond)
	}
	return sentCount, forwardedCount
}

func TestMemberThatRefusesCommitsGetsOnlyProbes(t *testing.T) {
	// The leaf has fallen back to a member.
	for _, brokerRole := range []role.Role{role.TopRelay, role.Leaf} {
		w := newTestWorld(t)
		member := w.startMember("member", 1)
		w.startBroker("broker", broker.Config{Role: brokerRole}, "member")
		c := w.connect("broker")
		if sentCount, forwardedCount := w.sendCommitsFor(time.Second, c, member, kv.Errorf(kv.CodeOverloaded, "one user's rate")); forwardedCount != sentCount {
			t.Errorf("role %d: %d of %d commits were forwarded beside an overload, expected all", brokerRole, forwardedCount, sentCount)
		}
		if _, forwardedCount := w.sendCommitsFor(3*time.Second, c, member, kv.Errorf(kv.CodeUnavailable, "no leader")); forwardedCount > 60 {
			t.Errorf("role %d: %d commits were forwarded without a leader, expected at most 60", brokerRole, forwardedCount)
		}
		w.sendCommitsFor(110*time.Millisecond, c, member, nil)
		if sentCount, forwardedCount := w.sendCommitsFor(time.Second, c, member, nil); forwardedCount != sentCount {
			t.Errorf("role %d: %d of %d commits were forwarded afterwards, expected all", brokerRole, forwardedCount, sentCount)
		}
	}
}

func TestCommitWaitsForThreeQuartersOfItsTimeout(t *testing.T) {
	for _, address := range []string{"relay", "leaf"} {
		w, member, direct := startPacedRelay(t)
		w.startBroker("leaf", broker.Config{Role: role.Leaf}, "relay")
		w.Run(time.Second)
		c := w.connect(address)
		sendCommit := func(timeout time.Duration) uint64 {
			commit := makeCommit(int(c.lastID))
			commit.Timeout = timeout
			return c.send(commit)
		}
		expectRefusal := func(id uint64, isExpected bool) {
			t.Helper()
			if isRefused := c.frames[id] != nil && errors.Is(c.receive(id, new(wire.CommitReply)), kv.ErrUnavailable); isRefused != isExpected {
				t.Errorf("at the %s, the refusal of commit %d is %t after %s, expected %t", address, id, isRefused, w.Now(), isExpected)
			}
		}
		for index := range minCommitWindow {
			direct.send(makeCommit(1000 + index))
		}
		w.Run(time.Millisecond)
		shortID, firstID, secondID, thirdID := sendCommit(time.Second), sendCommit(2*time.Second), sendCommit(4*time.Second), sendCommit(8*time.Second)
		w.Run(1600 * time.Millisecond)
		expectRefusal(shortID, address == "relay") // A leaf cannot know the outcome after 1 s.
		expectRefusal(firstID, true)
		expectRefusal(secondID, false)
		w.Run(1500 * time.Millisecond)
		expectRefusal(secondID, true)
		w.answerCommit(member, &wire.CommitReply{Version: 1}, nil)
		w.Run(4 * time.Second)
		expectRefusal(thirdID, false)
		if forwarded := member.commitBodies[minCommitWindow:]; !slices.Equal(forwarded, []string{string(makeCommit(int(thirdID) - 1).Body)}) {
			t.Errorf("at the %s, the queued commits %q were forwarded, expected only the last", address, forwarded)
		}
	}
}

func TestRetryOfForwardedCommitPassesTheQueue(t *testing.T) {
	w, member, c := startPacedRelay(t)
	for index := range 3 * minCommitWindow {
		c.send(makeCommit(index))
	}
	w.Run(time.Second)
	retryID := c.send(makeCommit(minCommitWindow - 1))
	w.Run(windowTestDelay)
	w.answerCommit(member, &wire.CommitReply{Version: 1}, nil)
	if err := c.receive(retryID, new(wire.CommitReply)); err != nil {
		t.Errorf("the retry got %v, expected the outcome of the first attempt", err)
	}
}

// The retry gets its reply within 50 ms. If that were the window's base latency, the usual 400 ms would look like an overload.
func TestRetryOfForwardedCommitDoesNotShrinkTheWindow(t *testing.T) {
	const latency = 400 * time.Millisecond
	countForwardedCommits := func(hasRetry bool) int {
		w := newTestWorld(t)
		member := w.startMember("member", 1)
		member.answersCommits = true
		w.startBroker("relay", broker.Config{Role: role.TopRelay, LinkDelay: transport.Delay{Base: latency}}, "member")
		c := w.connect("relay")
		for index := range 20 * minCommitWindow {
			c.send(makeCommit(index))
		}
		if w.Run(latency - 50*time.Millisecond); hasRetry {
			c.send(makeCommit(0))
		}
		w.Run(5 * latency / 2)
		return member.commitCount
	}
	if count, expected := countForwardedCommits(true), countForwardedCommits(false); count != expected || count <= 4*minCommitWindow {
		t.Errorf("%d commits were forwarded with a retry and %d without, expected the same growth of the window", count, expected)
	}
}
