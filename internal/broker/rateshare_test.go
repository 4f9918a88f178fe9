package broker_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
)

// limitedCaller keeps depth commits of writeCount merged writes in flight on its own leaf.
type limitedCaller struct {
	depth, writeCount int

	client                     *testClient
	openIDs                    []uint64
	successCount, refusalCount int
}

func (c *limitedCaller) refillCommits(clientID byte) {
	c.openIDs = slices.DeleteFunc(c.openIDs, func(id uint64) bool {
		if c.client.frames[id] == nil {
			return false
		}
		refusalCount := c.client.countRefusals([]uint64{id})
		c.refusalCount, c.successCount = c.refusalCount+refusalCount, c.successCount+(1-refusalCount)*c.writeCount
		return true
	})
	for len(c.openIDs) < c.depth {
		operations := slices.Repeat([]kv.Operation{{Kind: kv.OperationPut, Key: "own/a"}}, c.writeCount)
		id := wire.CommitID{Client: [16]byte{clientID}, Sequence: kv.MaxOccasionalCommits + 1 + c.client.lastID}
		c.openIDs = append(c.openIDs, c.client.send(buildCommit(wire.CommitBody{ID: id, Txn: kv.Txn{Operations: operations, ChecksQuotasStepwise: true}})))
	}
}

func (w *testWorld) dialAsUser(name string, user uint32) *testClient {
	c := w.dial(name, event.Peer{Role: event.RoleLocal, UID: user})
	c.conn.Send(c.codec.AppendFrame(nil, wire.Revision, &wire.Hello{Protocol: wire.ProtocolVersion}))
	return c
}

// runLimitedCallers counts the callers' results in 3 s, after their leaves have learned of the rate.
func runLimitedCallers(t *testing.T, rate uint32, callers []limitedCaller) {
	w, member, _ := startGrantedChain(t, broker.Config{})
	limited := writableGrant
	limited.Rate, member.answersCommits = rate, true
	member.setGrants(limited)
	for index := range callers {
		name := fmt.Sprint("leaf", index)
		w.startBroker(name, broker.Config{}, "relay")
		callers[index].client = w.dialAsUser(name, testUser)
	}
	for _, duration := range []time.Duration{2 * time.Second, 3 * time.Second} {
		for index := range callers {
			callers[index].successCount, callers[index].refusalCount = 0, 0
		}
		for endTime := w.Now() + duration; w.Now() < endTime; w.Run(time.Millisecond) {
			for index := range callers {
				callers[index].refillCommits(byte(index))
			}
		}
	}
}

func checkWholeRateWithoutRefusals(t *testing.T, rate int, callers []limitedCaller) {
	totalCount := 0
	for index, c := range callers {
		if totalCount += c.successCount; c.refusalCount > 0 {
			t.Errorf("%d reserved commits of caller %d were refused", c.refusalCount, index)
		}
	}
	if expected := 3 * rate; totalCount < expected*9/10 || totalCount > expected*11/10 {
		t.Errorf("the callers made %d writes, expected about %d", totalCount, expected)
	}
}

func TestMergedCommitWaitsForAllOfItsTurns(t *testing.T) {
	for _, rate := range []int{100, 1000} {
		callers := []limitedCaller{{depth: 4, writeCount: rate / 10}, {depth: 3, writeCount: rate * 7 / 100}, {depth: 2, writeCount: 3}, {depth: 1, writeCount: 1}}
		runLimitedCallers(t, uint32(rate), callers)
		checkWholeRateWithoutRefusals(t, rate, callers)
	}
}

func TestSerialCallerPrecedesTheTurnsOfBusyBrokers(t *testing.T) {
	const rate = 5000
	callers := append(slices.Repeat([]limitedCaller{{depth: 200, writeCount: 1}}, 10), limitedCaller{depth: 1, writeCount: 1})
	runLimitedCallers(t, rate, callers)
	checkWholeRateWithoutRefusals(t, rate, callers)
	if serialCount, busyCount := callers[10].successCount, callers[0].successCount; serialCount < busyCount/4 {
		t.Errorf("the serial caller made %d commits, and a busy broker %d", serialCount, busyCount)
	}
}

func TestQueuesOfOneUserLeaveMemoryForAnother(t *testing.T) {
	const jobCount, otherUser = 200, testUser + 1
	w, member, _ := startGrantedChain(t, broker.Config{})
	grants := []kv.Grant{{User: testUser, Prefix: "own/", Rate: 1, IsWritable: true}}
	for index := range jobCount {
		grants = append(grants, kv.Grant{User: testUser, Prefix: fmt.Sprintf("own/%03d/", index), IsWritable: true})
	}
	member.answersCommits = true
	member.setGrants(append(grants, kv.Grant{User: otherUser, Prefix: "other/", IsWritable: true})...)
	w.Run(time.Second)
	sendLargePut := func(c *testClient, key string) uint64 {
		operation := kv.Operation{Kind: kv.OperationPut, Key: key, Value: make([]byte, wire.MaxSmallCommitBytes)}
		return c.send(buildCommit(wire.CommitBody{Txn: kv.Txn{Operations: []kv.Operation{operation}}}))
	}
	limited, other := w.connectUser(), w.dialAsUser("leaf", otherUser)
	for range 2 { // The second round replaces the commits that have passed.
		for _, grant := range grants {
			sendLargePut(limited, grant.Prefix+"a")
		}
		w.Run(100 * time.Millisecond)
	}
	if err := other.receive(sendLargePut(other, "other/a"), new(wire.CommitReply)); err != nil {
		t.Errorf("the commit of a user without a rate failed: %v", err)
	}
}
