package broker_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/broker/role"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/transport"
	"holloway.example/rootcast/internal/server"
)

const testUser = 1001

var (
	writableGrant = kv.Grant{User: testUser, Prefix: "own/", IsWritable: true}
	readOnlyGrant = kv.Grant{User: testUser, Prefix: "shared/"}
)

// setGrants commits a policy with grants, which are in order.
func (m *scriptedMember) setGrants(grants ...kv.Grant) {
	policy := kv.NewPolicy(uint64(len(m.history)), grants, nil)
	m.loop.Post(func() { m.server.SetPolicy(policy) })
	m.write()
}

// dialAs sends the leaf a Hello from the Unix user uid that asks to act as actingUser.
func (w *testWorld) dialAs(uid, actingUser uint32) (*testClient, error) {
	w.t.Helper()
	c := w.dial("leaf", event.Peer{Role: event.RoleLocal, UID: uid})
	c.conn.Send(c.codec.AppendFrame(nil, wire.Revision, &wire.Hello{Protocol: wire.ProtocolVersion, User: actingUser}))
	return c, c.receive(0, &c.welcome)
}

func (w *testWorld) connectUser() *testClient {
	w.t.Helper()
	c, err := w.dialAs(testUser, 0)
	if err != nil {
		w.t.Fatalf("connecting as user %d: %v", testUser, err)
	}
	return c
}

// startGrantedChain starts a member, a relay and a leaf, and grants both prefixes to testUser.
func startGrantedChain(t *testing.T, leafConfig broker.Config) (*testWorld, *scriptedMember, *broker.Broker) {
	w := newTestWorld(t)
	member := w.startMember("member", 1)
	w.startBroker("relay", broker.Config{Role: role.Relay}, "member")
	leafConfig.FilterGrants = true
	leaf := w.startBroker("leaf", leafConfig, "relay")
	member.setGrants(writableGrant, readOnlyGrant)
	return w, member, leaf
}

func buildCommit(body wire.CommitBody) *wire.Commit {
	return &wire.Commit{Timeout: testTimeout, Body: new(wire.Codec).Append(nil, &body)}
}

func buildWrite(kind kv.OperationKind, key string, conditions ...kv.Condition) *wire.Commit {
	return buildCommit(wire.CommitBody{Txn: kv.Txn{Conditions: conditions, Operations: []kv.Operation{{Kind: kind, Key: key}}}})
}

func TestRequestsOutsideTheGrantsAreDenied(t *testing.T) {
	w, member, leaf := startGrantedChain(t, broker.Config{})
	version := member.write("own/a", "1", "secret/a", "2", "shared/a", "3")
	owner, c, secret := w.connect("leaf"), w.connectUser(), []byte("secret/a")
	owner.expectValues(owner.sendRead(atLeast(version), "secret/a"), "2")
	c.expectValues(c.sendRead(atLeast(version), "own/a", "shared/a"), "1", "3")
	for name, request := range map[string]wire.Message{
		"cached read":        &wire.Read{Timeout: testTimeout, Keys: [][]byte{secret}},
		"one of two keys":    &wire.Read{Timeout: testTimeout, Keys: [][]byte{[]byte("own/a"), secret}},
		"exact read":         &wire.Read{Timeout: testTimeout, Freshness: wire.Freshness{Mode: wire.ModeExact, Version: version}, Keys: [][]byte{secret}},
		"key wait":           &wire.WaitKey{Timeout: testTimeout, Key: secret},
		"listing of all":     &wire.List{Timeout: testTimeout, OneLevel: true, Start: []byte("own/")},
		"count of all":       &wire.List{Timeout: testTimeout, Start: []byte("own/"), End: []byte("own0"), IsCount: true},
		"reverse listing":    &wire.List{Timeout: testTimeout, End: []byte("own0"), IsReverse: true},
		"listing of sibling": &wire.List{Timeout: testTimeout, Prefix: []byte("own")},
		"key watch":          &wire.Watch{Timeout: testTimeout, Target: kv.WatchTarget{Key: "secret/a"}},
		"watch of all":       &wire.Watch{Timeout: testTimeout, Target: kv.WatchTarget{IsPrefix: true}},
		"value":              &wire.ReadValue{Timeout: testTimeout, Version: version, Key: secret},
		"tree node":          &wire.Fetch{Timeout: testTimeout, Version: version, Locators: []wire.Locator{{Key: []byte("own/a")}}},
		"missing ranks":      &wire.ReadIndex{Timeout: testTimeout, Barrier: "secret/b", ListMissing: true},
		"arrival":            &wire.Arrive{Timeout: testTimeout, Name: "shared/b", Size: 1, Ranks: []uint32{0}},
		"awaited keys":       &wire.ListWaits{Timeout: testTimeout, Prefix: "own"},
		"survey":             &wire.Survey{Timeout: testTimeout},
		"put":                buildWrite(kv.OperationPut, "shared/a"),
		"append":             buildWrite(kv.OperationAppend, "shared/a"),
		"prefix deletion":    buildWrite(kv.OperationDeleteRawPrefix, "own"),
		"condition":          buildWrite(kv.OperationPut, "own/a", kv.Condition{Kind: kv.ConditionAbsent, Key: "secret/a"}),
	} {
		if err := c.receive(c.send(request), &wire.Error{}); kv.CodeOf(err) != kv.CodePermissionDenied {
			t.Errorf("%s returned %v, expected %s", name, err, kv.CodePermissionDenied)
		}
	}
	forged := wire.CommitBody{User: testUser + 1, Txn: kv.Txn{Operations: []kv.Operation{{Kind: kv.OperationPut, Key: "own/a"}}}}
	_ = c.expectError(c.send(buildCommit(forged)), kv.CodeInvalidArgument)
	if member.commitCount+len(member.arrivals) > 0 {
		t.Errorf("%d commits and %d arrivals reached the member, expected none", member.commitCount, len(member.arrivals))
	}
	for key, expected := range map[string]bool{"own/a": true, "secret/a": false} {
		if _, _, isAnswered := leaf.ReadCached(testUser, kv.Token{Store: 1}, [][]byte{[]byte(key)}); isAnswered != expected {
			t.Errorf("ReadCached of %q answered: %t, expected %t", key, isAnswered, expected)
		}
	}
}

func TestValueIsServedOnlyUnderItsOwnKey(t *testing.T) {
	w, member, _ := startGrantedChain(t, broker.Config{})
	ownValue := strings.Repeat("o", 2*kv.MaxInlineBytes)
	version := member.write("own/a", ownValue, "secret/a", strings.Repeat("s", 2*kv.MaxInlineBytes))
	buildRead := func(key, keyOfManifest string) *wire.ReadValue {
		_, item := member.history[version].Value([]byte(keyOfManifest))
		return &wire.ReadValue{Timeout: testTimeout, Version: version, Key: []byte(key), Manifest: wire.Hash(item.Data)}
	}
	owner, c := w.connect("leaf"), w.connectUser()
	var reply wire.ValueReply
	if err := owner.receive(owner.send(buildRead("secret/a", "secret/a")), &reply); err != nil {
		t.Fatal(err)
	}
	for _, stage := range []string{"current", "overwritten"} {
		_ = c.expectError(c.send(buildRead("own/a", "secret/a")), kv.CodePermissionDenied)
		if err := c.receive(c.send(buildRead("own/a", "own/a")), &reply); err != nil || !bytes.Equal(reply.Data, []byte(ownValue)) {
			t.Fatalf("read of the %s value returned %d bytes and %v, expected %d bytes", stage, len(reply.Data), err, len(ownValue))
		}
		c.expectValues(c.sendRead(atLeast(member.write("own/a", stage)), "own/a"), stage)
	}
}

func TestLaggingBrokerNeverPairsOldGrantsWithNewData(t *testing.T) {
	w, member, _ := startGrantedChain(t, broker.Config{AnnounceDelay: transport.Delay{Base: time.Hour}})
	c := w.connectUser()
	version := c.expectValues(c.sendRead(atLeast(1), "shared/a"), "")
	sendRevokedRequests := func() []uint64 {
		return []uint64{
			c.send(&wire.WaitKey{Timeout: testTimeout, Key: []byte("shared/a")}),
			c.send(&wire.Watch{Timeout: testTimeout, Since: version, Target: kv.WatchTarget{Key: "shared/", IsPrefix: true}}),
			c.sendRead(atLeast(version+2), "shared/a"),
		}
	}
	revoked := sendRevokedRequests()
	kept := c.send(&wire.WaitKey{Timeout: testTimeout, Key: []byte("own/a")})
	w.Run(50 * time.Millisecond)
	member.setGrants(writableGrant)
	member.write("shared/a", "secret", "own/a", "1")
	for _, id := range revoked {
		_ = c.expectError(id, kv.CodeUnavailable)
	}
	for _, id := range sendRevokedRequests() {
		_ = c.expectError(id, kv.CodePermissionDenied)
	}
	c.expectValues(kept, "1")

	member.setGrants(writableGrant, readOnlyGrant)
	c.expectValues(c.sendRead(atLeast(0), "shared/a"), "secret")
	member.setGrants()
	_ = c.expectError(c.sendRead(wire.Freshness{Mode: wire.ModeLatest}, "own/a"), kv.CodePermissionDenied)
	if !w.RunUntil(time.Second, func() bool { return c.isClosed }) {
		t.Error("the connection of a user without grants is still open")
	}
	if _, err := w.dialAs(testUser, 0); kv.CodeOf(err) != kv.CodePermissionDenied {
		t.Errorf("connecting without a grant returned %v, expected %s", err, kv.CodePermissionDenied)
	}
}

func TestReplacedPolicyCausesNoFinalError(t *testing.T) {
	w, member, _ := startGrantedChain(t, broker.Config{AnnounceDelay: transport.Delay{Base: time.Hour}})
	c := w.connectUser()
	member.setGrants()
	w.Run(time.Second)
	member.setGrants(writableGrant)
	version := member.write("own/a", "1")
	w.Run(time.Second)
	_ = c.expectError(c.sendRead(atLeast(version), "own/a"), kv.CodeUnavailable)
	_ = c.expectError(0, kv.CodeUnavailable)
	c = w.connectUser()
	c.expectValues(c.sendRead(atLeast(version), "own/a"), "1")
}

func TestParentThatIsBehindDoesNotRestoreAGrant(t *testing.T) {
	w := newTestWorld(t)
	ahead, behind := w.startMember("ahead", 1), w.startMember("behind", 1)
	ahead.setGrants(writableGrant, readOnlyGrant)
	behind.setGrants(writableGrant, readOnlyGrant)
	ahead.setGrants(writableGrant)
	w.startBroker("leaf", broker.Config{}, "ahead", "behind")
	owner, c := w.connect("leaf"), w.connectUser()
	owner.expectValues(owner.sendRead(atLeast(ahead.write("shared/a", "secret")), "shared/a"), "secret")
	ahead.process.Kill(false)
	w.Run(10 * time.Second)
	_ = c.expectError(c.sendRead(atLeast(0), "shared/a"), kv.CodePermissionDenied)
	if behind.confirmCount == 0 {
		t.Error("the broker did not change parents")
	}
}

func TestOnlyFullAccessMayActAsAnotherUser(t *testing.T) {
	w, _, _ := startGrantedChain(t, broker.Config{})
	if _, err := w.dialAs(testUser+1, testUser); kv.CodeOf(err) != kv.CodePermissionDenied {
		t.Errorf("acting as another user returned %v, expected %s", err, kv.CodePermissionDenied)
	}
	c, err := w.dialAs(0, testUser)
	if err != nil {
		t.Fatal(err)
	}
	c.expectValues(c.sendRead(atLeast(0), "own/a"), "")
	_ = c.expectError(c.sendRead(atLeast(0), "secret/a"), kv.CodePermissionDenied)
}

func TestUserWithoutGrantsCostsLittle(t *testing.T) {
	w, member, _ := startGrantedChain(t, broker.Config{})
	var clients []*testClient
	for index := range 200 {
		c := w.dial("leaf", event.Peer{Role: event.RoleLocal, UID: testUser + 1})
		if clients = append(clients, c); index%2 == 0 {
			c.conn.Send(c.codec.AppendFrame(nil, 0, &wire.Hello{Protocol: wire.ProtocolVersion}))
		}
	}
	if !w.RunUntil(testTimeout, func() bool { return !slices.ContainsFunc(clients, func(c *testClient) bool { return !c.isClosed }) }) {
		t.Error("a connection is still open")
	}
	if member.confirmCount > 3 {
		t.Errorf("the member got %d confirmations, expected at most 3", member.confirmCount)
	}
}

func TestConnectionsOfOneUserHaveOneShare(t *testing.T) {
	w, _, _ := startGrantedChain(t, broker.Config{Server: server.Options{PendingBytes: 64 << 10}})
	var last *testClient
	for connectionIndex := range 40 {
		last = w.connectUser()
		for index := range 8 {
			last.send(&wire.WaitKey{Timeout: time.Minute, Key: fmt.Appendf(nil, "own/%d/%d", connectionIndex, index)})
		}
	}
	_ = last.expectError(1, kv.CodeOverloaded)
	owner := w.connect("leaf")
	keys := slices.Repeat([]string{strings.Repeat("k", kv.MaxKeyBytes)}, 16)
	owner.expectValues(owner.sendRead(atLeast(0), keys...), make([]string, len(keys))...)
}

// The relay has never seen a grant, so it hedges. The leaf has one from its earlier parent.
func TestHedgeOfOutdatedRelayDoesNotBypassARevocation(t *testing.T) {
	checkHedgeOfOutdatedRelay(t, func(freshness wire.Freshness, key []byte) wire.Message {
		return &wire.Read{Timeout: testTimeout, Freshness: freshness, Keys: [][]byte{key}}
	})
}

func TestKeyWaitAtOutdatedRelayDoesNotBypassARevocation(t *testing.T) {
	checkHedgeOfOutdatedRelay(t, func(_ wire.Freshness, key []byte) wire.Message {
		return &wire.WaitKey{Timeout: testTimeout, Key: key}
	})
}

func checkHedgeOfOutdatedRelay(t *testing.T, buildRequest func(wire.Freshness, []byte) wire.Message) {
	w := newTestWorld(t)
	earlier, follower, standby := w.startMember("earlier", 1), w.startMember("follower", 1), w.startMember("standby", 1)
	relay := w.startBroker("relay", broker.Config{Role: role.TopRelay}, "follower", "standby")
	w.openStandbyLinks(w.connect("relay"), follower, earlier, follower, standby)
	earlier.setGrants(readOnlyGrant)
	standby.setGrants(readOnlyGrant)
	w.startBroker("leaf", broker.Config{}, "earlier", "relay")
	c := w.connectUser()
	c.expectValues(c.sendRead(atLeast(0), "shared/a"), "")
	earlier.process.Kill(false)
	w.Run(time.Second)
	standby.setGrants()
	id := c.send(buildRequest(atLeast(standby.write("shared/a", "secret")), []byte("shared/a")))
	if err := c.receive(id, &wire.ReadReply{}); err == nil || relay.GetStats().WonHedges == 0 {
		t.Errorf("the read returned %v after %d won hedges, expected an error after at least one", err, relay.GetStats().WonHedges)
	}
}
