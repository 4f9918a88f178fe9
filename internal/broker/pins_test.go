package broker_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

func TestExpiryIsRetryableWhileAnEarlierParentMayHaveThePin(t *testing.T) {
	w := newTestWorld(t)
	holder, other := w.startMember("holder", 1), w.startMember("other", 1)
	for _, member := range []*scriptedMember{holder, other} {
		member.write("key", "old")
		member.write("key", "new")
	}
	other.oldestVersion = 2
	w.startBroker("leaf", broker.Config{}, "holder", "other")
	c := w.connect("leaf")
	pin := &wire.Pin{Timeout: testTimeout, Version: 1}
	if err := c.receive(c.send(pin), &wire.PinReply{}); err != nil {
		t.Fatal(err)
	}
	holder.process.SetPaused(true)
	w.Run(wire.PinDuration / 2)
	_ = c.expectError(c.send(pin), kv.CodeUnavailable)
	_ = c.expectError(c.send(&wire.Pin{Timeout: testTimeout}), kv.CodeSnapshotExpired)
	w.Run(wire.PinDuration/2 + time.Second)
	_ = c.expectError(c.send(pin), kv.CodeSnapshotExpired)
}

func TestConcurrentPinsOfAUserReachTheMemberOnceWithThatUser(t *testing.T) {
	w, member, _ := startGrantedChain(t, broker.Config{})
	c := w.connectUser()
	pin := &wire.Pin{Timeout: testTimeout, Version: member.write("own/a", "1"), User: testUser + 1}
	for _, id := range []uint64{c.send(pin), c.send(pin)} {
		if err := c.receive(id, &wire.PinReply{}); err != nil {
			t.Fatal(err)
		}
	}
	if !slices.Equal(member.pinUsers, []uint32{testUser}) {
		t.Errorf("the member got pins of the users %v, expected one of user %d", member.pinUsers, testUser)
	}
}

func TestPinOfAnotherUserReachesTheMember(t *testing.T) {
	w, member, _ := startGrantedChain(t, broker.Config{})
	version := member.write("own/a", "1")
	restricted, root := w.connectUser(), w.connect("leaf")
	for _, c := range []*testClient{restricted, restricted, root, root} {
		if err := c.pinVersion(version); err != nil {
			t.Fatal(err)
		}
	}
	if !slices.Equal(member.pinUsers, []uint32{testUser, 0}) {
		t.Errorf("the member got pins of the users %v, expected one of user %d and one of root", member.pinUsers, testUser)
	}
}

func TestReadOfOverwrittenValueTakesOnlyATransientPin(t *testing.T) {
	w, member, _ := startGrantedChain(t, broker.Config{})
	c := w.connectUser()
	key := []byte("own/a")
	version := member.write("own/a", strings.Repeat("o", 2*kv.MaxInlineBytes))
	_, item := member.history[version].Value(key)
	readNewest := &wire.Read{Timeout: testTimeout, Freshness: wire.Freshness{Version: member.write("own/a", "new")}, Keys: [][]byte{key}}
	readValue := &wire.ReadValue{Timeout: testTimeout, Version: version, Key: key, Manifest: wire.Hash(item.Data)}
	err := errors.Join(c.receive(c.send(readNewest), &wire.ReadReply{}), c.receive(c.send(readValue), &wire.ValueReply{}))
	if err != nil || len(member.pinUsers) > 0 {
		t.Fatalf("the read returned %v and took pins of the users %v, expected no error and no pin", err, member.pinUsers)
	}
	err = c.receive(c.send(&wire.Pin{Timeout: testTimeout, Version: version}), &wire.PinReply{})
	if err != nil || len(member.pinUsers) != 1 {
		t.Errorf("a later Pin returned %v and took pins of the users %v, expected no error and one pin", err, member.pinUsers)
	}
}

func (c *testClient) pinVersion(version uint64) error {
	return c.receive(c.send(&wire.Pin{Timeout: testTimeout, Version: version}), &wire.PinReply{})
}

func (c *testClient) sendUnpin(version uint64) {
	c.conn.Send(c.codec.AppendFrame(nil, wire.UnpinID, &wire.Unpin{Version: version}))
}

func TestPinIsReleasedByItsLastHolder(t *testing.T) {
	w, member, _ := startGrantedChain(t, broker.Config{})
	version := member.write("own/a", "1")
	first, second, onRelay, bystander := w.connectUser(), w.connect("leaf"), w.connect("relay"), w.connect("leaf")
	if err := errors.Join(first.pinVersion(version), second.pinVersion(version), onRelay.pinVersion(version)); err != nil {
		t.Fatal(err)
	}
	for _, c := range []*testClient{bystander, first, first, onRelay, second} {
		if len(member.unpinnedVersions) > 0 {
			t.Fatalf("the member released the versions %v while a connection held its pin", member.unpinnedVersions)
		}
		c.sendUnpin(version)
		w.Run(10 * time.Millisecond)
	}
	if !slices.Equal(member.unpinnedVersions, []uint64{version}) {
		t.Errorf("the member released the versions %v, expected %d", member.unpinnedVersions, version)
	}
	if err := second.pinVersion(version); err != nil || !slices.Equal(member.pinUsers, []uint32{testUser, 0, 0}) {
		t.Errorf("a Pin after the release returned %v, and the member got pins of the users %v, expected one of each, and this one", err, member.pinUsers)
	}
}

func TestClosedConnectionHoldsItsPinUntilItExpires(t *testing.T) {
	w, member, _ := startGrantedChain(t, broker.Config{})
	version := member.write("own/a", "1")
	closed, c := w.connect("leaf"), w.connect("leaf")
	if err := closed.pinVersion(version); err != nil {
		t.Fatal(err)
	}
	closed.conn.Close()
	for expectedCount := range 2 {
		if err := c.pinVersion(version); err != nil {
			t.Fatal(err)
		}
		c.sendUnpin(version)
		w.Run(wire.PinDuration)
		if len(member.unpinnedVersions) != expectedCount {
			t.Errorf("the member released %d pins, expected %d", len(member.unpinnedVersions), expectedCount)
		}
	}
}

func TestExactReadHoldsNoPin(t *testing.T) {
	w, member, _ := startGrantedChain(t, broker.Config{})
	c, version := w.connectUser(), member.write("own/a", "1")
	c.expectValues(c.sendRead(wire.Freshness{Mode: wire.ModeExact, Version: version}, "own/a"), "1")
	if len(member.pinUsers) > 0 {
		t.Errorf("the read holds pins of the users %v, expected none", member.pinUsers)
	}
	if err := c.pinVersion(version); err != nil || len(member.pinUsers) != 1 {
		t.Errorf("a later Pin returned %v and holds pins of the users %v, expected no error and one pin", err, member.pinUsers)
	}
}

func TestPinThatFollowsAnUnpinReachesTheMember(t *testing.T) {
	for _, isAfterReply := range []bool{false, true} {
		w, member, _ := startGrantedChain(t, broker.Config{})
		version := member.write("own/a", "1")
		first, second := w.connect("leaf"), w.connect("leaf")
		w.Run(time.Second)
		pin := &wire.Pin{Timeout: testTimeout, Version: version}
		member.process.SetPaused(true)
		first.send(pin)
		w.Run(10 * time.Millisecond)
		first.sendUnpin(version)
		w.Run(10 * time.Millisecond)
		member.process.SetPaused(!isAfterReply)
		w.Run(10 * time.Millisecond)
		id := second.send(pin)
		w.Run(10 * time.Millisecond)
		member.process.SetPaused(false)
		if err := second.receive(id, &wire.PinReply{}); err != nil || len(member.pinUsers) != 2 {
			t.Errorf("isAfterReply=%t: the Pin returned %v, and the member got %d pins, expected 2", isAfterReply, err, len(member.pinUsers))
		}
	}
}
