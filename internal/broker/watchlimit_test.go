package broker_test

import (
	"fmt"
	"testing"
	"time"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/broker/role"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

func TestLeafServesTwentyThousandWatchesAndRefusesThoseAboveItsLimit(t *testing.T) {
	const servedCount, sentCount = 20_000, 25_000
	for _, isRestricted := range []bool{false, true} {
		w := newTestWorld(t)
		member := w.startMember("member", 1)
		w.startBroker("leaf", broker.Config{}, "member")
		member.setGrants(writableGrant)
		c := w.connect("leaf")
		if isRestricted {
			c = w.connectUser()
		}
		formatKey := func(index int) string { return fmt.Sprintf("own/%060d", index) }
		var ids []uint64
		for index := range sentCount {
			ids = append(ids, c.send(&wire.Watch{Timeout: time.Minute, Since: 1, Target: kv.WatchTarget{Key: formatKey(index)}}))
		}
		w.Run(time.Second)
		refusedCount := len(c.frames)
		if refusedCount == 0 || refusedCount > sentCount-servedCount {
			t.Fatalf("%d of %d watches were refused, expected at least %d to be served", refusedCount, sentCount, servedCount)
		}
		for _, id := range ids[sentCount-refusedCount:] {
			_ = c.expectError(id, kv.CodeQuotaExceeded)
		}
		c.expectValues(c.sendRead(atLeast(0), "own/other"), "")
		member.write(formatKey(servedCount-1), "new")
		c.expectChanges(ids[servedCount-1], formatKey(servedCount-1)+"=new")
	}
}

func TestWithdrawnWatchesDoNotCountAgainstTheLimit(t *testing.T) {
	const roundCount, watchCount = 8, 4_000
	w := newTestWorld(t)
	version := w.startMember("member", 1).write("other", "")
	w.startBroker("leaf", broker.Config{}, "member")
	c := w.connect("leaf")
	for round := range roundCount {
		var ids []uint64
		for index := range watchCount {
			ids = append(ids, c.send(&wire.Watch{Timeout: time.Minute, Since: version, Target: kv.WatchTarget{Key: fmt.Sprint(round, "/", index)}}))
		}
		w.Run(100 * time.Millisecond)
		if len(c.frames) != 0 {
			t.Fatalf("%d watches of round %d were refused, expected none", len(c.frames), round)
		}
		for _, id := range ids {
			c.conn.Send(c.codec.AppendFrame(nil, id, &wire.Withdraw{}))
		}
		w.Run(100 * time.Millisecond)
		if len(c.frames) != watchCount {
			t.Fatalf("%d withdrawn watches were answered, expected %d", len(c.frames), watchCount)
		}
		clear(c.frames)
		w.Run(time.Second)
	}
}

func TestAbandonedWatchesCauseNoFinalError(t *testing.T) {
	w := newTestWorld(t)
	version := w.startMember("member", 1).write("other", "")
	w.startBroker("leaf", broker.Config{}, "member")
	for _, c := range []*testClient{w.connectAtRevision("leaf", wire.OldestClientRevision), w.connectAtRevision("leaf", wire.OldestClientRevision)} {
		for index := range 30_000 {
			c.send(&wire.Watch{Timeout: time.Minute, Since: version, Target: kv.WatchTarget{Key: fmt.Sprint(index)}})
		}
		_ = c.expectError(c.lastID, kv.CodeOverloaded)
	}
	c := w.connect("leaf")
	for index := range 20_000 {
		c.send(&wire.Watch{Timeout: time.Minute, Since: version, Target: kv.WatchTarget{Key: fmt.Sprint("new/", index)}})
	}
	_ = c.expectError(c.lastID, kv.CodeOverloaded)
}

func TestWithdrawnWatchIsReleasedAtEveryHop(t *testing.T) {
	w := newTestWorld(t)
	member := w.startMember("member", 1)
	version := member.write("other", "")
	w.startBroker("relay", broker.Config{Role: role.Relay}, "member")
	w.startBroker("leaf", broker.Config{}, "relay")
	c := w.connect("leaf")
	w.Run(time.Second)
	idleBytes := member.server.CountRequestBytes()
	id := c.send(&wire.Watch{Timeout: time.Minute, Since: version, Target: kv.WatchTarget{Key: "key"}})
	if w.Run(time.Second); member.server.CountRequestBytes() <= idleBytes {
		t.Fatal("the watch did not reach the member")
	}
	c.conn.Send(c.codec.AppendFrame(nil, id, &wire.Withdraw{}))
	w.Run(16 * time.Second) // Each of the three feeds has an idle timeout of 5 s.
	const dormantRecordBytes = 80
	if retainedBytes := member.server.CountRequestBytes(); retainedBytes != idleBytes+dormantRecordBytes {
		t.Errorf("the member retains %d bytes, expected %d and the record of a dormant watch", retainedBytes, idleBytes)
	}
	w.Run(time.Minute + 5*time.Second)
	if retainedBytes := member.server.CountRequestBytes(); retainedBytes != idleBytes {
		t.Errorf("the member retains %d bytes, expected %d", retainedBytes, idleBytes)
	}
}
