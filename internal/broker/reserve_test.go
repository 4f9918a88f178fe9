package broker_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/flow"
	"holloway.example/rootcast/internal/platform/transport"
)

func TestOneBrokerGetsTheWholeRateAtAnyRoundTrip(t *testing.T) {
	t.Run("commits", func(t *testing.T) { checkWholeRate(t, false) })
	t.Run("fences", func(t *testing.T) { checkWholeRate(t, true) })
}

func checkWholeRate(t *testing.T, usesFences bool) {
	const rate, commitCount = 200, 1000
	for _, delay := range []time.Duration{0, 20 * time.Millisecond, 120 * time.Millisecond} {
		w, member, _ := startGrantedChain(t, broker.Config{LinkDelay: transport.Delay{Base: delay}})
		limited := writableGrant
		limited.Rate, member.answersCommits = rate, true
		member.setGrants(limited)
		w.Run(time.Second)
		c, startTime := w.connectUser(), w.Now()
		sendCommits := func(count int) (refusedCount int) {
			var ids []uint64
			for range count {
				body := wire.CommitBody{ID: wire.CommitID{Sequence: c.lastID}, Txn: kv.Txn{Operations: []kv.Operation{{Kind: kv.OperationPut, Key: "own/a"}}}}
				commit := buildCommit(body)
				commit.Timeout = time.Minute
				if usesFences {
					ids = append(ids, c.send(&wire.Fence{Commit: *commit, Name: "own/fence", Size: commitCount}))
				} else {
					ids = append(ids, c.send(commit))
				}
			}
			for _, id := range ids {
				var reply wire.Message = &wire.CommitReply{}
				if usesFences {
					reply = &wire.FenceReply{}
				}
				if err := c.receive(id, reply); kv.CodeOf(err) == kv.CodeOverloaded {
					refusedCount++
				} else if err != nil {
					t.Fatal(err)
				}
			}
			return refusedCount
		}
		if count := sendCommits(sendCommits(commitCount)); count > 0 {
			t.Errorf("with a delay of %s, %d commits were refused again", delay, count)
		}
		if elapsed, expected := w.Now()-startTime, commitCount*time.Second/rate; elapsed < expected*9/10 || elapsed > expected+5*delay+100*time.Millisecond {
			t.Errorf("with a delay of %s, the commits took %s, expected about %s", delay, elapsed, expected)
		}
	}
}

func TestCommitKeepsItsBodyUntilItsReservation(t *testing.T) {
	for _, valueBytes := range []int{100, wire.MaxSmallCommitBytes + 1, event.MaxCopiedFrameBytes + 1} {
		w, member, _ := startGrantedChain(t, broker.Config{})
		w.Run(time.Second)
		c := w.connect("leaf")
		// After this refusal, the commits of the client, which has full access, wait for reservations.
		w.sendCommitsFor(time.Millisecond, c, member, kv.Errorf(kv.CodeOverloaded, "user 0 is limited to 5000 commits a second"))
		operation := kv.Operation{Kind: kv.OperationPut, Key: "key", Value: bytes.Repeat([]byte{'v'}, valueBytes)}
		commit := buildCommit(wire.CommitBody{Txn: kv.Txn{Operations: []kv.Operation{operation}}})
		member.commitBodies = nil
		c.send(commit)
		w.RunUntil(time.Second, func() bool { return len(member.commitBodies) > 0 })
		if !slices.Equal(member.commitBodies, []string{string(commit.Body)}) {
			t.Errorf("with a value of %d bytes, the member got %d commits, expected one with the client's body", valueBytes, len(member.commitBodies))
		}
	}
}

// countLimitedCommits returns the successful commits of one caller for each timeout, under a grant's rate.
// Each caller has its own leaf. It repeats a refused commit until its timeout, and starts another after pause.
func countLimitedCommits(t *testing.T, rate uint32, timeouts []time.Duration, pause, duration time.Duration) (counts []int, totalCount int) {
	const retryDelay = 100 * time.Millisecond
	w, member, _ := startGrantedChain(t, broker.Config{})
	limited := writableGrant
	limited.Rate, member.answersCommits = rate, true
	member.setGrants(limited)
	type caller struct {
		*testClient
		openID             uint64
		sendTime, deadline time.Duration
	}
	var callers []*caller
	for index := range timeouts {
		name := fmt.Sprint("leaf", index)
		w.startBroker(name, broker.Config{}, "relay")
		c := w.dialAsUser(name, testUser)
		callers = append(callers, &caller{testClient: c})
	}
	for index, c := range callers {
		c.sendTime = w.Now() + pause*time.Duration(index)/time.Duration(len(callers))
	}
	counts = make([]int, len(callers))
	for endTime := w.Now() + duration; w.Now() < endTime; w.Run(time.Millisecond) {
		for index, c := range callers {
			if c.frames[c.openID] != nil && c.openID != 0 {
				if err := c.receive(c.openID, &wire.CommitReply{}); err == nil {
					c.deadline = w.Now()
					counts[index]++
				}
				if c.openID, c.sendTime = 0, w.Now()+retryDelay; c.sendTime >= c.deadline {
					c.sendTime = c.deadline + pause
				}
			}
			if c.openID != 0 || w.Now() < c.sendTime {
				continue
			}
			if w.Now() >= c.deadline {
				c.deadline = w.Now() + timeouts[index]
			}
			commit := buildWrite(kv.OperationPut, fmt.Sprint("own/", index, "/", c.lastID))
			commit.Timeout = c.deadline - w.Now()
			c.openID = c.send(commit)
		}
	}
	return counts, member.commitCount
}

func TestManyBrokersGetTheWholeOfALowRate(t *testing.T) {
	const rate, duration = 4, 30 * time.Second
	// A caller with a pause leaves a reservation after its timeout unused.
	for pause, leafCount := range map[time.Duration]int{0: 8, 2 * time.Second: 32} {
		for _, timeout := range []time.Duration{300 * time.Millisecond, 500 * time.Millisecond, time.Second, 2 * time.Second, 10 * time.Second} {
			_, count := countLimitedCommits(t, rate, slices.Repeat([]time.Duration{timeout}, leafCount), pause, duration)
			if expected := int(rate * duration / time.Second); count < expected*9/10 {
				t.Errorf("with a timeout of %s and a pause of %s, %d commits were admitted, expected about %d", timeout, pause, count, expected)
			}
		}
	}
}

// The other brokers keep the rate reserved for longer than the first caller's timeout.
func TestCallerWithShortTimeoutDoesNotStarve(t *testing.T) {
	const duration, longTimeout = 30 * time.Second, 10 * time.Second
	for rate, timeout := range map[uint32]time.Duration{4: time.Second, 10: 300 * time.Millisecond, 50: 50 * time.Millisecond} {
		counts, totalCount := countLimitedCommits(t, rate, []time.Duration{timeout, longTimeout, longTimeout, longTimeout, longTimeout, longTimeout}, 0, duration)
		if counts[0] < counts[1]/4 || totalCount < int(rate)*int(duration/time.Second)*9/10 {
			t.Errorf("at a rate of %d, the callers made %v commits: expected the whole rate, and a share for the first, whose timeout is %s", rate, counts, timeout)
		}
	}
}

// This is an expected failure. Each member that takes commits from brokers has its own burst, and a rate allows two in all.
func TestFollowersAdmitSeparateBurstsOfARate(t *testing.T) {
	const rate = 100
	w := newTestWorld(t)
	limited := writableGrant
	limited.Rate = rate
	var members []*scriptedMember
	var clients []*testClient
	for _, name := range []string{"first", "second", "third"} {
		member := w.startMember(name, 1)
		member.answersCommits, member.leaderName = true, "unreachable"
		member.setGrants(limited)
		w.startBroker(name+"-broker", broker.Config{}, name)
		members, clients = append(members, member), append(clients, w.dialAsUser(name+"-broker", testUser))
	}
	w.Run(time.Second)
	for _, c := range clients {
		for range rate {
			c.send(buildWrite(kv.OperationPut, fmt.Sprint("own/", c.lastID)))
		}
	}
	w.Run(8 * time.Millisecond)
	admittedCount, burstCount := 0, flow.ComputeBurstCount(time.Second/rate)
	for _, member := range members {
		admittedCount += member.commitCount
	}
	if admittedCount <= 2*burstCount {
		t.Errorf("only %d commits passed at once: remove the known issue, and allow two bursts in TestRateCoversEveryWritePath", admittedCount)
	} else if admittedCount > len(members)*burstCount {
		t.Errorf("%d commits passed at once, expected at most %d for each member", admittedCount, burstCount)
	}
}
