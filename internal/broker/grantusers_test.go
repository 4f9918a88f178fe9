package broker_test

import (
	"testing"
	"time"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/broker/role"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
)

func TestLeafHoldsOnlyTheGrantsOfItsUsers(t *testing.T) {
	w, member, leaf := startGrantedChain(t, broker.Config{})
	grants := []kv.Grant{writableGrant}
	for user := range uint32(3) {
		grants = append(grants, kv.Grant{User: testUser + 1 + user, Prefix: "shared/"})
	}
	member.setGrants(grants...)
	member.write("own/a", "1", "shared/a", "2")
	w.Run(time.Second)
	requireUsers := func(subject string, expected ...bool) {
		t.Helper()
		w.Run(time.Second)
		for index, isExpected := range expected {
			if user := uint32(testUser + index); leaf.GetPolicy().GetAccess(user).HasGrants() != isExpected {
				t.Errorf("%s, the leaf has grants of user %d: %t, expected %t", subject, user, !isExpected, isExpected)
			}
		}
	}
	connect := func(user uint32) *testClient {
		t.Helper()
		c, err := w.dialAs(user, 0)
		if err != nil {
			t.Fatalf("connecting as user %d: %v", user, err)
		}
		return c
	}
	requireUsers("without a client", false, false, false, false)

	lasting, brief := connect(testUser), connect(testUser+1)
	brief.expectValues(brief.sendRead(atLeast(0), "shared/a"), "2")
	brief.conn.Close()
	requireUsers("after two users", true, true, false, false)

	w.Run(2 * time.Minute)
	connect(testUser + 2)
	requireUsers("after one has left", true, false, true, false)
	lasting.expectValues(lasting.sendRead(atLeast(0), "own/a"), "1")
	returned := connect(testUser + 1)
	returned.expectValues(returned.sendRead(atLeast(0), "shared/a"), "2")
	_ = returned.expectError(returned.sendRead(atLeast(0), "own/a"), kv.CodePermissionDenied)
}

// sendHelloAs is dialAs without the wait for the Welcome.
func (w *testWorld) sendHelloAs(uid uint32) *testClient {
	c := w.dial("leaf", event.Peer{Role: event.RoleLocal, UID: uid})
	c.conn.Send(c.codec.AppendFrame(nil, wire.Revision, &wire.Hello{Protocol: wire.ProtocolVersion}))
	return c
}

func TestUserIsAdmittedThroughParentThatWasBehind(t *testing.T) {
	w := newTestWorld(t)
	member := w.startMember("member", 1)
	w.startBroker("first", broker.Config{Role: role.Relay}, "member")
	w.startBroker("second", broker.Config{Role: role.Relay}, "member")
	leaf := w.startBroker("leaf", broker.Config{FilterGrants: true}, "first")
	member.setGrants(writableGrant)
	w.Run(time.Second)
	w.SetBlocked("member", "second", true)
	root := w.connect("leaf")
	root.expectValues(root.sendRead(atLeast(member.write("own/a", "1")), "own/a"), "1")
	leaf.Reconfigure(w.buildConfig(broker.Config{FilterGrants: true}, "second"))
	w.Run(10 * time.Millisecond)
	c := w.sendHelloAs(testUser)
	w.Run(10 * time.Millisecond)
	w.SetBlocked("member", "second", false)
	if err := c.receive(0, &c.welcome); err != nil {
		t.Errorf("a granted user was refused: %v", err)
	}
}

func TestPromotedLeafTakesNoChildBeforeItHasAllGrants(t *testing.T) {
	w := newTestWorld(t)
	member := w.startMember("member", 1)
	promoted := w.startBroker("promoted", broker.Config{FilterGrants: true}, "member")
	leaf := w.startBroker("leaf", broker.Config{FilterGrants: true}, "member")
	member.setGrants(writableGrant)
	w.Run(time.Second)
	c := w.connectUser()
	id := c.send(&wire.WaitKey{Timeout: time.Minute, Key: []byte("own/a")})
	w.SetBlocked("member", "promoted", true)
	promoted.Reconfigure(w.buildConfig(broker.Config{Role: role.Relay}, "member"))
	leaf.Reconfigure(w.buildConfig(broker.Config{FilterGrants: true}, "promoted"))
	w.Run(100 * time.Millisecond)
	if !leaf.GetPolicy().GetAccess(testUser).HasGrants() {
		t.Error("the child has adopted a policy without its user's grant")
	}
	w.SetBlocked("member", "promoted", false)
	w.Run(3 * time.Second)
	// The change of parents has ended the first wait.
	if err := c.receive(id, new(wire.ReadReply)); kv.CodeOf(err) != kv.CodeUnavailable || c.isClosed {
		t.Fatalf("the wait returned %v with isClosed %t, expected a retryable error on an open connection", err, c.isClosed)
	}
	c.expectValues(c.sendRead(atLeast(member.write("own/a", "1")), "own/a"), "1")
}

func TestIdleUserThatReturnsWhileItsGrantsLeaveStaysConnected(t *testing.T) {
	w, member, _ := startGrantedChain(t, broker.Config{})
	member.setGrants(writableGrant, kv.Grant{User: testUser + 1, Prefix: "shared/"})
	w.connectUser().conn.Close()
	w.Run(2 * time.Minute)
	w.SetBlocked("relay", "leaf", true)
	w.sendHelloAs(testUser + 1)
	w.Run(10 * time.Millisecond)
	c := w.sendHelloAs(testUser)
	w.Run(10 * time.Millisecond)
	w.SetBlocked("relay", "leaf", false)
	w.Run(time.Second)
	if err := c.receive(0, &c.welcome); err != nil || c.isClosed {
		t.Errorf("the user got error %v with isClosed %t, expected an open connection", err, c.isClosed)
	}
}

func TestUserWhoseGrantHasReturnedGetsNoFinalDenial(t *testing.T) {
	w, member, _ := startGrantedChain(t, broker.Config{})
	c := w.connectUser()
	id := c.send(&wire.WaitKey{Timeout: time.Minute, Key: []byte("own/a")})
	w.Run(time.Second)
	// The leaf learns of the revocation, and its ReadIndex waits.
	w.SetBlocked("relay", "member", true)
	member.setGrants()
	w.Run(300 * time.Millisecond)
	w.sendHelloAs(testUser + 1)
	w.Run(10 * time.Millisecond)
	member.setGrants(writableGrant)
	w.SetBlocked("relay", "member", false)
	if err := c.receive(id, new(wire.ReadReply)); kv.CodeOf(err) != kv.CodeUnavailable {
		t.Errorf("the wait returned %v, expected a retryable error", err)
	}
}
