package broker_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/broker/survey"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/usage"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/event/simulated"
	"holloway.example/rootcast/internal/platform/transport"
)

func listEndpoints(names ...string) (endpoints []event.Endpoint) {
	for _, name := range names {
		endpoints = append(endpoints, event.Endpoint{Name: name, Address: name, Service: event.ServiceStore, IsRelay: !strings.HasPrefix(name, "member")})
	}
	return endpoints
}

// startUsageTree starts member1 > top > middle > {leaf1, leaf2}, and member2 > other. It returns the processes by name.
func (w *testWorld) startUsageTree() map[string]*simulated.Process {
	processes := map[string]*simulated.Process{"member1": w.startMember("member1", 1).process, "member2": w.startMember("member2", 1).process}
	for _, line := range []string{"top member1 member2", "other member2 member1", "middle top", "leaf1 middle", "leaf2 middle"} {
		names := strings.Fields(line)
		processes[names[0]] = w.NewProcess(event.Peer{Role: event.RoleBroker, Name: names[0]})
		w.startBrokerInProcess(processes[names[0]], broker.Config{Parents: listEndpoints(names[1:]...)})
	}
	return processes
}

// measureUsage calls sendRequests during a window of one second.
func (w *testWorld) measureUsage(query usage.Query, sendRequests func()) (result *survey.UsageResult) {
	query.Window = time.Second
	loop := w.NewProcess(event.Peer{Role: event.RoleAdmin, Name: "admin"}).NewLoop()
	survey.CollectUsage(loop, listEndpoints("member1", "member2"), w.Random.Uint64()|1, query, 2*time.Second, func(r *survey.UsageResult) { result = r })
	w.Run(100 * time.Millisecond)
	sendRequests()
	w.RunUntil(testTimeout, func() bool { return result != nil })
	slices.Sort(result.AnsweredBrokers)
	return result
}

func describeRows(summary usage.Summary) string {
	var rows []string
	for _, row := range summary.Rows {
		rows = append(rows, fmt.Sprintf("%s=%d@%s/%d", row.Name, row.Counts[usage.Requests], row.BusiestBroker, row.BrokerCount))
	}
	return strings.Join(rows, " ")
}

func TestUsageCountsEachRequestOnceAtItsBroker(t *testing.T) {
	w := newTestWorld(t)
	w.startUsageTree()
	leaf, top, other := w.connect("leaf1"), w.connect("top"), w.connect("other")
	sendRequests := func() {
		for _, c := range []*testClient{leaf, leaf, top, other} {
			c.sendRead(atLeast(0), "job/1/0/key")
		}
		other.sendRead(atLeast(0), "config/key")
	}
	sendRequests()
	result := w.measureUsage(usage.Query{Depth: 2, User: usage.SeveralUsers}, sendRequests)
	if users, keys := describeRows(result.Users), describeRows(result.Keys); keys != "job/1/=4@leaf1/3 config/=1@other/1" || !strings.HasPrefix(users, "0=5@") ||
		!result.IsFinal || len(result.AnsweredBrokers) != 5 || result.Keys.Total[usage.SentBytes] == 0 {
		t.Errorf("users are %q and keys %q in %+v", users, keys, result)
	}
	if keys := describeRows(w.measureUsage(usage.Query{Prefix: "job/1/", Depth: 1}, sendRequests).Keys); keys != "job/1/0/=4@leaf1/3" {
		t.Errorf("the keys under a prefix are %q", keys)
	}
	if keys := describeRows(w.measureUsage(usage.Query{User: 7}, sendRequests).Keys); keys != "" {
		t.Errorf("the keys of another user are %q", keys)
	}
}

func TestSilentBrokerCostsNoOtherUsage(t *testing.T) {
	w := newTestWorld(t)
	processes, leaf := w.startUsageTree(), w.connect("leaf1")
	processes["leaf2"].SetPaused(true)
	result := w.measureUsage(usage.Query{Depth: 1}, func() { leaf.sendRead(atLeast(0), "a/key") })
	if result.IsFinal || describeRows(result.Keys) != "a/=1@leaf1/1" || fmt.Sprint(result.AnsweredBrokers) != "[leaf1 middle other top]" {
		t.Errorf("the result is %+v", result)
	}
}

func TestBrokerWithTwoParentsIsMeasuredOnce(t *testing.T) {
	w := newTestWorld(t)
	w.startUsageTree()
	var results []*survey.UsageResult
	loop := w.NewProcess(event.Peer{Role: event.RoleAdmin, Name: "admin"}).NewLoop()
	for range 2 {
		survey.CollectUsage(loop, listEndpoints("member1"), 1, usage.Query{Window: time.Second}, testTimeout, func(r *survey.UsageResult) { results = append(results, r) })
	}
	if !w.RunUntil(testTimeout, func() bool { return len(results) == 2 }) || len(results[0].AnsweredBrokers) != 0 || len(results[1].AnsweredBrokers) != 4 {
		t.Errorf("the results of one query ID are %+v, expected an empty one and one of 4 brokers", results)
	}
}

func TestBrokerThatChangesItsParentDuringTheWindowIsMeasured(t *testing.T) {
	w := newTestWorld(t)
	processes := w.startUsageTree()
	w.startBrokerInProcess(w.NewProcess(event.Peer{Role: event.RoleBroker, Name: "mover"}), broker.Config{Parents: listEndpoints("leaf2", "other")})
	mover := w.connect("mover")
	result := w.measureUsage(usage.Query{Depth: 1}, func() {
		mover.sendRead(atLeast(0), "a/key")
		processes["leaf2"].SetPaused(true)
	})
	if describeRows(result.Keys) != "a/=1@mover/1" || fmt.Sprint(result.AnsweredBrokers) != "[leaf1 middle mover other top]" {
		t.Errorf("the result is %+v, expected all brokers but leaf2", result)
	}
}

func TestClientCannotQueryUsage(t *testing.T) {
	w := newTestWorld(t)
	w.startUsageTree()
	for _, address := range []string{"top", "member1"} {
		c := w.connect(address)
		c.send(&wire.UsageQuery{Window: time.Second})
		if err := c.receive(0, new(wire.UsageReport)); kv.CodeOf(err) != kv.CodeInvalidArgument {
			t.Errorf("%s answered a client's query with error %v", address, err)
		}
	}
}

func TestListWaitsCoversAllMembersAndOmitsEndedWaits(t *testing.T) {
	w := newTestWorld(t)
	processes := w.startUsageTree()
	startWait := func(address, key string) *testClient {
		c := w.connect(address)
		c.send(&wire.WaitKey{Timeout: time.Minute, Key: []byte(key)})
		return c
	}
	for _, address := range []string{"leaf1", "leaf1", "other"} {
		startWait(address, "job/1/a")
	}
	startWait("other", "job/1/b")
	startWait("leaf2", "job/2/a")
	ended, asker := startWait("middle", "job/1/ended"), w.connect("leaf1")
	w.Run(10 * time.Millisecond)
	ended.conn.Close()
	w.Run(10 * time.Millisecond)
	// It has no wait under the prefix, so it is not asked.
	processes["leaf2"].SetPaused(true)
	for _, test := range []struct {
		prefix, expected string
		isFinal          bool
	}{{"job/1/", "job/1/a=3@leaf1/2 job/1/b=1@other/1", true}, {"job/", "job/1/a=3@leaf1/2 job/1/b=1@other/1", false}} {
		var reply wire.UsageReport
		err := asker.receive(asker.send(&wire.ListWaits{Timeout: testTimeout, Prefix: test.prefix}), &reply)
		if actual := describeRows(reply.Keys); err != nil || actual != test.expected || reply.IsFinal != test.isFinal {
			t.Errorf("the waits are %q with IsFinal %t and error %v, expected %+v", actual, reply.IsFinal, err, test)
		}
	}
}

func TestRevokedUserCannotListTheNextUsersWaits(t *testing.T) {
	w := newTestWorld(t)
	member := w.startMember("member", 1)
	w.startBroker("leaf", broker.Config{FilterGrants: true, AnnounceDelay: transport.Delay{Base: 2 * time.Second}}, "member")
	w.startBroker("other", broker.Config{}, "member")
	member.setGrants(writableGrant)
	c, waiter := w.connectUser(), w.connect("other")
	listWaits := func() (string, error) {
		var reply wire.UsageReport
		err := c.receive(c.send(&wire.ListWaits{Timeout: testTimeout, Prefix: "own/"}), &reply)
		return describeRows(reply.Keys), err
	}
	waiter.send(&wire.WaitKey{Timeout: time.Minute, Key: []byte("own/first")})
	w.Run(10 * time.Millisecond)
	if rows, err := listWaits(); err != nil || rows != "own/first=1@other/1" {
		t.Fatalf("a granted user got the waits %q and error %v", rows, err)
	}
	member.setGrants()
	waiter.send(&wire.WaitKey{Timeout: time.Minute, Key: []byte("own/private")})
	w.Run(10 * time.Millisecond)
	if rows, err := listWaits(); kv.CodeOf(err) != kv.CodePermissionDenied {
		t.Errorf("a revoked user got the waits %q and error %v", rows, err)
	}
}

func TestNextUserCannotListTheRevokedUsersWaitsOnALaggingBroker(t *testing.T) {
	const nextUser = testUser + 1
	w := newTestWorld(t)
	member := w.startMember("member", 1)
	w.startBroker("leaf", broker.Config{FilterGrants: true, AnnounceDelay: transport.Delay{Base: 100 * time.Millisecond}}, "member")
	w.startBroker("other", broker.Config{}, "member")
	nextGrant := kv.Grant{User: nextUser, Prefix: "own/"}
	member.setGrants(writableGrant, nextGrant)
	waiter, asker := w.connectUser(), w.dial("other", event.Peer{Role: event.RoleLocal, UID: nextUser})
	asker.conn.Send(asker.codec.AppendFrame(nil, wire.Revision, &wire.Hello{Protocol: wire.ProtocolVersion}))
	if err := asker.receive(0, &asker.welcome); err != nil {
		t.Fatal(err)
	}
	expectWaits := func(expectedRows string) {
		t.Helper()
		var reply wire.UsageReport
		err := asker.receive(asker.send(&wire.ListWaits{Timeout: testTimeout, Prefix: "own/"}), &reply)
		if rows := describeRows(reply.Keys); err != nil || rows != expectedRows || !reply.IsFinal || reply.HasGaps {
			t.Fatalf("the listing has the rows %q in %+v and error %v, expected the rows %q", rows, reply, err, expectedRows)
		}
	}
	waiter.send(&wire.WaitKey{Timeout: time.Minute, Key: []byte("own/private")})
	w.Run(time.Second)
	expectWaits("own/private=1@leaf/1")
	w.Run(time.Second)
	member.setGrants(nextGrant)
	expectWaits("")
}
