package client

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

func newChunkedItem(size int) kv.Item {
	return kv.Item{Version: 2, Size: uint32(size), Data: make([]byte, len(wire.Hash{}))}
}

func newPage(version uint64, key, next string) *wire.ListReply {
	return &wire.ListReply{Version: version, Next: []byte(next), Entries: []wire.ListEntry{{Key: []byte(key), Item: newInlineItem("value")}}}
}

func TestChunkedReadRestartsAfterExpiry(t *testing.T) {
	value := make([]byte, 10*wire.ValuePageBytes+17)
	_, _ = rand.Read(value)
	var version atomic.Uint64
	broker := startBroker(t, func(request wire.Message) wire.Message {
		page, ok := request.(*wire.ReadValue)
		switch {
		case !ok:
			return &wire.ReadReply{Version: version.Add(1), Items: []kv.Item{newInlineItem(""), newChunkedItem(len(value))}}
		case page.Version == 1 && page.Offset > 0:
			return newRefusal(kv.CodeSnapshotExpired)
		}
		return &wire.ValueReply{Data: value[page.Offset:min(int(page.Offset)+wire.ValuePageBytes, len(value))]}
	})
	entries, err := dialSession(t, broker).GetMany(newContext(t, testTimeout), []string{"empty", "large"})
	expectError(t, err, nil)
	expectEqual(t, "empty value is found", entries[0].Found, true)
	expectEqual(t, "large value matches", bytes.Equal(entries[1].Value, value), true)
	for _, entry := range entries {
		expectEqual(t, "snapshot", entry.Snapshot, newToken(2))
	}
}

func TestRepeatedExpiryIsRetryable(t *testing.T) {
	t.Parallel()
	broker := startBroker(t, func(request wire.Message) wire.Message {
		if request.Type() == wire.TypeReadValue {
			return newRefusal(kv.CodeSnapshotExpired)
		}
		return &wire.ReadReply{Version: 1, Items: []kv.Item{newChunkedItem(4096)}}
	})
	_, err := dialSession(t, broker).Get(newContext(t, 500*time.Millisecond), "key")
	expectEqual(t, "IsRetryable", IsRetryable(err), true)
}

func TestListPagesComeFromOneSnapshot(t *testing.T) {
	broker := startBroker(t, replyInOrder(
		newPage(6, "old", "p"), newRefusal(kv.CodeSnapshotExpired),
		newPage(7, "a", "b"), &wire.PinReply{}, disconnect, newPage(7, "b", "c"), newRefusal(kv.CodeSnapshotExpired)))
	var keys []string
	var lastErr error
	for entry, err := range dialSession(t, broker).List(newContext(t, testTimeout), "") {
		keys, lastErr = append(keys, entry.Key), err
	}
	expectEqual(t, "keys", fmt.Sprintf("%q", keys), `["a" "b" ""]`)
	expectError(t, lastErr, ErrSnapshotExpired)
	for index, request := range getRequests[*wire.List](broker)[2:] {
		expectEqual(t, "freshness", request.Freshness, wire.Freshness{Mode: wire.ModeExact, Version: 7})
		expectEqual(t, "start", string(request.Start), []string{"b", "b", "c"}[index])
	}
}

func TestListRestartsIfItsFirstValueExpires(t *testing.T) {
	value := make([]byte, kv.MaxInlineBytes+1)
	buildPage := func(version uint64) *wire.ListReply {
		return &wire.ListReply{Version: version, Entries: []wire.ListEntry{{Key: []byte("large"), Item: newChunkedItem(len(value))}}}
	}
	broker := startBroker(t, replyInOrder(
		buildPage(6), &wire.PinReply{}, newRefusal(kv.CodeSnapshotExpired), buildPage(7), &wire.PinReply{}, &wire.ValueReply{Data: value}))
	var snapshots []Token
	for entry, err := range dialSession(t, broker).List(newContext(t, testTimeout), "") {
		expectError(t, err, nil)
		snapshots = append(snapshots, entry.Snapshot)
	}
	expectEqual(t, "snapshots", fmt.Sprint(snapshots), fmt.Sprint([]Token{newToken(7)}))
}

func TestSlowConsumerKeepsThePin(t *testing.T) {
	t.Parallel()
	pins := make(chan uint64, 8)
	broker := startBroker(t, func(request wire.Message) wire.Message {
		if pin, ok := request.(*wire.Pin); ok {
			pins <- pin.Version
			return &wire.PinReply{}
		}
		return newPage(7, "a", "b")
	})
	ctx := newContext(t, testTimeout)
	for _, err := range dialSession(t, broker).List(ctx, "") {
		expectError(t, err, nil)
		for range 2 {
			select {
			case version := <-pins:
				expectEqual(t, "pinned version", version, 7)
			case <-ctx.Done():
				t.Fatal("the pin was not renewed")
			}
		}
		break
	}
}

func TestSnapshotReadsExactVersion(t *testing.T) {
	broker := startBroker(t, replyInOrder(&wire.ReadReply{Version: 9}, &wire.PinReply{},
		&wire.ReadReply{Version: 4, Items: []kv.Item{{}}}, newRefusal(kv.CodeSnapshotExpired)))
	ctx, session := newContext(t, testTimeout), dialSession(t, broker)
	snapshot, err := session.SnapshotAt(ctx, newToken(4))
	expectError(t, err, nil)
	entry, err := snapshot.Get(ctx, "key")
	expectError(t, err, ErrNotFound)
	expectEqual(t, "snapshot", entry.Snapshot, snapshot.Token())
	expectEqual(t, "freshness", getRequests[*wire.Read](broker)[1].Freshness, wire.Freshness{Mode: wire.ModeExact, Version: 4})
	expectEqual(t, "session token", session.Token(), newToken(9))

	_, err = snapshot.GetMany(ctx, []string{"key"})
	expectError(t, err, ErrSnapshotExpired, "scripted refusal")
	snapshot.Close()
	_, err = snapshot.Get(ctx, "key")
	expectError(t, err, ErrSnapshotExpired, "closed")
}

func TestSlowTransferPinsItsSnapshot(t *testing.T) {
	t.Parallel()
	const valueBytes = 4096
	var isPinned atomic.Bool
	broker := startBroker(t, func(request wire.Message) wire.Message {
		switch {
		case request.Type() == wire.TypeRead:
			return &wire.ReadReply{Version: 7, Items: []kv.Item{newChunkedItem(valueBytes)}}
		case request.Type() == wire.TypePin:
			isPinned.Store(true)
			return &wire.PinReply{}
		case isPinned.Load():
			return &wire.ValueReply{Data: make([]byte, valueBytes)}
		}
		return newRefusal(kv.CodeOverloaded)
	})
	ctx, session := newContext(t, testTimeout), dialSession(t, broker)
	_, err := session.Get(ctx, "key")
	expectError(t, err, nil)
	isPinned.Store(false)
	_, err = session.GetFrom(ctx, "key", 0)
	expectError(t, err, nil)
	expectEqual(t, "pinned version", getRequests[*wire.Pin](broker)[0].Version, 7)
}
