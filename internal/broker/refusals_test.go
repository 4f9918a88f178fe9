package broker_test

import (
	"errors"
	"testing"
	"time"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/broker/role"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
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

func TestCommitThatWaitsTooLongIsRefusedUnsent(t *testing.T) {
	w, member, c := startPacedRelay(t)
	var lateID, expiringID uint64
	for index := range minCommitWindow + 2 {
		commit := makeCommit(index)
		if commit.Timeout = time.Minute; index > minCommitWindow {
			commit.Timeout = time.Second
		}
		lateID, expiringID = expiringID, c.send(commit)
	}
	w.Run(2 * time.Second)
	w.answerCommit(member, &wire.CommitReply{Version: 1}, nil)
	for _, id := range []uint64{lateID, expiringID} {
		if err := c.receive(id, new(wire.CommitReply)); !errors.Is(err, kv.ErrUnavailable) || member.commitCount != minCommitWindow {
			t.Errorf("commit %d got %v after %d were forwarded, expected kv.ErrUnavailable after %d", id, err, member.commitCount, minCommitWindow)
		}
	}
}
