package broker_test

import (
	"fmt"
	"testing"
	"time"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/flow"
)

// leafFixture is a leaf whose two relays are scripted.
type leafFixture struct {
	*testWorld
	parent, standby *scriptedMember
	leaf            *broker.Broker
	client          *testClient
}

func newIdleLeafFixture(t *testing.T) *leafFixture {
	f := &leafFixture{testWorld: newTestWorld(t)}
	f.parent, f.standby = f.startMember("parent", 1), f.startMember("standby", 1)
	f.leaf = f.startBroker("leaf", buildLeafConfig("parent", "standby"))
	f.client = f.connect("leaf")
	return f
}

func newLeafFixture(t *testing.T) *leafFixture {
	f := newIdleLeafFixture(t)
	f.openStandbyLinks(f.client, f.parent, f.parent, f.standby)
	return f
}

func buildLeafConfig(relays ...string) broker.Config {
	config := broker.Config{FilterAnnouncements: true}
	for _, name := range relays {
		config.Parents = append(config.Parents, event.Endpoint{Name: name, Address: name, Service: event.ServiceStore, IsRelay: true})
	}
	return config
}

func (f *leafFixture) writeToBoth(key, value string) uint64 {
	f.parent.write(key, value)
	return f.standby.write(key, value)
}

func (f *leafFixture) sendHedgedCommit(c *testClient, commit *wire.Commit) uint64 {
	f.t.Helper()
	id := c.send(commit)
	f.Run(50 * time.Millisecond)
	if sent := f.parent.commitBodies; len(f.standby.commitBodies) != 1 || f.standby.commitBodies[0] != sent[len(sent)-1] {
		f.t.Fatalf("the standby got the commits %.64q, expected the last of %.64q", f.standby.commitBodies, sent)
	}
	return id
}

func TestHedgedCommitReportsOnlyARecordedOutcome(t *testing.T) {
	type answer struct {
		reply *wire.CommitReply
		err   error
	}
	applied, refused := answer{reply: &wire.CommitReply{Version: 9}}, answer{err: kv.ErrOverloaded}
	belowHorizon := answer{reply: &wire.CommitReply{Result: kv.CodeOutcomeUnknown}}
	for name, test := range map[string]struct {
		standby, parent answer
		expected        kv.Code
	}{
		"hedge wins":              {applied, refused, kv.CodeOK},
		"hedge is refused":        {refused, applied, kv.CodeOK},
		"hedge is below horizon":  {belowHorizon, applied, kv.CodeOK},
		"parent refuses":          {answer{}, refused, kv.CodeOutcomeUnknown},
		"parent is below horizon": {answer{}, belowHorizon, kv.CodeOutcomeUnknown},
	} {
		t.Run(name, func(t *testing.T) {
			f := newLeafFixture(t)
			id := f.sendHedgedCommit(f.client, makeCommit(1))
			if test.standby != (answer{}) {
				f.answerCommit(f.standby, test.standby.reply, test.standby.err)
			}
			f.answerCommit(f.parent, test.parent.reply, test.parent.err)
			var reply wire.CommitReply
			if err := f.client.receive(id, &reply); kv.CodeOf(err) != test.expected || err == nil && reply.Version != 9 {
				t.Errorf("the commit returned %+v and error %v, expected %s", reply, err, test.expected)
			}
		})
	}
}

func TestRefusalOfHedgedCommitAwaitsTheHedge(t *testing.T) {
	for name, test := range map[string]struct {
		hedgeErr     error
		isHedgeFirst bool
		expected     kv.Code
	}{
		"hedge is refused first": {kv.ErrOverloaded, true, kv.CodeUnavailable},
		"hedge is refused last":  {kv.ErrOverloaded, false, kv.CodeUnavailable},
		"hedge is lost first":    {kv.ErrOutcomeUnknown, true, kv.CodeOutcomeUnknown},
		"hedge is lost last":     {kv.ErrOutcomeUnknown, false, kv.CodeOutcomeUnknown},
		"hedge is applied last":  {nil, false, kv.CodeOK},
	} {
		t.Run(name, func(t *testing.T) {
			f := newLeafFixture(t)
			id := f.sendHedgedCommit(f.client, makeCommit(1))
			if !test.isHedgeFirst {
				f.answerCommit(f.parent, nil, kv.ErrUnavailable)
			}
			f.answerCommit(f.standby, &wire.CommitReply{Version: 9}, test.hedgeErr)
			if test.isHedgeFirst {
				f.answerCommit(f.parent, nil, kv.ErrUnavailable)
			}
			if err := f.client.receive(id, new(wire.CommitReply)); kv.CodeOf(err) != test.expected {
				t.Errorf("the commit returned error %v, expected %s", err, test.expected)
			}
		})
	}
}

func TestCopiesOfCommitsAreBounded(t *testing.T) {
	f := newIdleLeafFixture(t)
	sendCommit := func() {
		operation := kv.Operation{Kind: kv.OperationPut, Key: fmt.Sprint(f.client.lastID), Value: make([]byte, 30_000)}
		f.client.send(buildCommit(wire.CommitBody{Txn: kv.Txn{Operations: []kv.Operation{operation}}}))
	}
	for range 40 {
		sendCommit()
	}
	f.openStandbyLinks(f.client, f.parent, f.parent, f.standby)
	sendCommit()
	f.sendHedgedCommit(f.client, makeCommit(1))
}

func TestHedgedCommitCarriesItsUser(t *testing.T) {
	f := newLeafFixture(t)
	f.parent.setGrants(writableGrant)
	f.sendHedgedCommit(f.connectUser(), buildWrite(kv.OperationPut, "own/a"))
	if user, _ := wire.ScanCommit([]byte(f.standby.commitBodies[0])); user != testUser {
		t.Errorf("the hedge has user %d, expected %d", user, testUser)
	}
}

// The second read reuses the memory of the first, whose fetch is still open at the parent.
func TestReplyAfterAWonHedgeFillsItsOwnKey(t *testing.T) {
	f := newLeafFixture(t)
	c := f.client
	f.writeToBoth("a", "1")
	c.expectValues(c.sendRead(atLeast(f.writeToBoth("b", "2"))))
	f.parent.process.SetPaused(true)
	c.expectValues(c.sendRead(atLeast(0), "a"), "1")
	id := c.sendRead(atLeast(0), "b")
	f.Run(time.Millisecond)
	f.parent.process.SetPaused(false)
	c.expectValues(id, "2")
	f.Run(10 * time.Millisecond)
	fetchedCount := f.leaf.GetStats().FetchedKeys
	c.expectValues(c.sendRead(atLeast(0), "a", "b"), "1", "2")
	if stats := f.leaf.GetStats(); stats.FetchedKeys != fetchedCount || stats.WonHedges == 0 {
		t.Errorf("the counters are %+v, expected %d fetched keys and a won hedge", stats, fetchedCount)
	}
}

func TestHedgeAnswersFromOneSnapshotAndFillsNoCache(t *testing.T) {
	f := newLeafFixture(t)
	c := f.client
	c.expectValues(c.sendRead(atLeast(f.writeToBoth("cached", "old")), "cached"), "old")
	f.parent.process.SetPaused(true)
	f.standby.write("cached", "new", "missed", "new")
	c.expectValues(c.sendRead(atLeast(0), "cached", "missed"), "new", "new")
	f.parent.process.SetPaused(false)
	f.Run(10 * time.Millisecond)
	c.expectValues(c.sendRead(atLeast(0), "cached", "missed"), "old", "")
}

func TestNoHedgeGoesToAnotherStoreOrAnUnlistedRelay(t *testing.T) {
	for name, exclude := range map[string]func(*leafFixture){
		"store": func(f *leafFixture) {
			f.standby.loop.Post(func() { f.standby.server.SetStore(2, f.standby.getSnapshot(1), 1) })
		},
		"cluster file": func(f *leafFixture) { f.reconfigureBroker(f.leaf, buildLeafConfig("absent", "parent")) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newLeafFixture(t)
			exclude(f)
			f.client.sendMisses(atLeast(0), 2*time.Second)
			f.client.send(makeCommit(1))
			if f.Run(100 * time.Millisecond); f.standby.commitCount != 0 {
				t.Error("the commit was hedged")
			}
		})
	}
}

func TestLeafLeavesSlowRelayAndReturns(t *testing.T) {
	f := newLeafFixture(t)
	latencies := map[string]time.Duration{}
	f.NetworkLatency = func(from, _ string) time.Duration { return latencies[from] + 100*time.Microsecond }
	const slow = 10 * time.Millisecond
	for index, phase := range []struct {
		parentLatency, standbyLatency, idleTime, duration time.Duration
		expectedParent                                    string
		expectedMoves                                     uint64
	}{
		{slow, slow, 0, 2 * time.Second, "parent", 0}, {slow, 0, 0, time.Second, "standby", 1},
		{0, 0, flow.MinRelayBackoff / 3, 10 * time.Second, "standby", 1}, {0, 0, flow.MinRelayBackoff * 3 / 2, time.Second, "parent", 1},
	} {
		latencies["parent"], latencies["standby"] = phase.parentLatency, phase.standbyLatency
		f.Run(phase.idleTime)
		f.client.sendMisses(atLeast(0), phase.duration)
		if stats := f.leaf.GetStats(); stats.ParentName != phase.expectedParent || stats.SlowParentMoves != phase.expectedMoves {
			t.Fatalf("the leaf has %+v, expected %+v", stats, phase)
		}
		expectValueAfterAnnouncement(f.client, f.writeToBoth("key", fmt.Sprint(index)), "key", fmt.Sprint(index))
	}
}
