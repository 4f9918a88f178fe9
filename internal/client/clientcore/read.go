package clientcore

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

// maxPooledKeys bounds the size of the buffers that readPool retains.
const maxPooledKeys = 256

const maxKeyBlockBytes = 1 << 20

// ReadBuffers holds the reusable messages of a point read.
type ReadBuffers struct {
	Request  wire.Read
	Reply    wire.ReadReply
	keyBytes []byte
}

var readPool = sync.Pool{New: func() any { return new(ReadBuffers) }}

// SetKeys replaces the keys of Request with copies of keys.
func (b *ReadBuffers) SetKeys(keys []string) {
	b.keyBytes, b.Request.Keys = b.keyBytes[:0], b.Request.Keys[:0]
	for _, key := range keys {
		copy(b.AddKey(len(key)), key)
	}
}

// PrepareRequest returns Request for a read of keys, whose reply the caller passes to Session.ApplyReadReply.
func (b *ReadBuffers) PrepareRequest(required *Requirement, keys []string, timeout time.Duration) *wire.Read {
	b.Request.Timeout, b.Request.Freshness = timeout, required.Freshness
	b.SetKeys(keys)
	return &b.Request
}

// AddKey returns the bytes of a new key for the caller to fill. A full block of keyBytes is
// not grown, because earlier keys would keep each of its copies in memory.
func (b *ReadBuffers) AddKey(size int) []byte {
	if cap(b.keyBytes)-len(b.keyBytes) < size {
		b.keyBytes = make([]byte, 0, size+min(2*cap(b.keyBytes), maxKeyBlockBytes))
	}
	start := len(b.keyBytes)
	b.keyBytes = b.keyBytes[:start+size]
	b.Request.Keys = append(b.Request.Keys, b.keyBytes[start:])
	return b.keyBytes[start:]
}

func (b *ReadBuffers) returnToPool() {
	if max(cap(b.Request.Keys), cap(b.Reply.Items)) <= maxPooledKeys {
		clear(b.Reply.Items) // they alias the caller's values
		readPool.Put(b)
	}
}

// ReadKey reads one key. For an absent key it returns ErrNotFound and an Entry whose Snapshot is set.
func (s *Session) ReadKey(ctx context.Context, required Requirement, key string) (kv.Entry, error) {
	if err := kv.ValidateKey(key); err != nil {
		return kv.Entry{}, err
	}
	var entries [1]kv.Entry
	if err := s.readInto(ctx, required, []string{key}, entries[:]); err != nil {
		return kv.Entry{}, err
	}
	return requireFound(entries[0])
}

// ReadKeys reads keys from one snapshot and returns one Entry for each, in order.
func (s *Session) ReadKeys(ctx context.Context, required Requirement, keys []string) ([]kv.Entry, error) {
	if err := kv.ValidateKeys(keys); err != nil {
		return nil, err
	}
	entries := make([]kv.Entry, len(keys))
	if err := s.readInto(ctx, required, keys, entries); err != nil {
		return nil, err
	}
	return entries, nil
}

func (s *Session) readInto(ctx context.Context, required Requirement, keys []string, entries []kv.Entry) error {
	buffers, _ := readPool.Get().(*ReadBuffers)
	defer buffers.returnToPool()
	buffers.SetKeys(keys)
	return s.readEntries(ctx, required, keys, entries, &buffers.Reply, func() (kv.Token, error) {
		return s.ReadItems(ctx, required, &buffers.Request, &buffers.Reply)
	})
}

// WaitForKey returns key from a snapshot that satisfies required and in which it is present.
func (s *Session) WaitForKey(ctx context.Context, required Requirement, key string) (kv.Entry, error) {
	if err := kv.ValidateKey(key); err != nil {
		return kv.Entry{}, err
	}
	var entries [1]kv.Entry
	var reply wire.ReadReply
	if err := s.readEntries(ctx, required, []string{key}, entries[:], &reply, func() (kv.Token, error) {
		return s.WaitForItem(ctx, required, []byte(key), &reply)
	}); err != nil {
		return kv.Entry{}, err
	}
	return requireFound(entries[0])
}

// readEntries runs a whole call. It sets the entries of keys from reply, which readItems fills.
func (s *Session) readEntries(
	ctx context.Context, required Requirement, keys []string, entries []kv.Entry, reply *wire.ReadReply, readItems func() (kv.Token, error),
) error {
	return s.RunRead(ctx, required, func() error {
		snapshot, err := readItems()
		if err != nil {
			return err
		}
		clear(entries)
		for index, key := range keys {
			fillEntry(&entries[index], key, &reply.Items[index], snapshot)
		}
		return s.fetchChunkedValues(ctx, entries, reply.Items)
	})
}

// ApplyReadReply completes a read of keys whose only request the caller has sent on connection, and sets
// entries, which must be zero. It reports false if the read needs further requests, which ReadKeys sends.
func (s *Session) ApplyReadReply(connection *Connection, required *Requirement, keys []string, entries []kv.Entry, reply *wire.ReadReply) bool {
	if validateItems(reply.Items, len(keys)) != nil || slices.ContainsFunc(reply.Items, kv.Item.IsChunked) || s.bindConnection(connection) != nil {
		return false
	}
	snapshot := s.raiseToken(reply.Version, required.establishes)
	for index, key := range keys {
		fillEntry(&entries[index], key, &reply.Items[index], snapshot)
	}
	return true
}

// ReadItems fills reply with an item for each key of request, and returns their snapshot. It is a step of RunRead.
func (s *Session) ReadItems(ctx context.Context, required Requirement, request *wire.Read, reply *wire.ReadReply) (kv.Token, error) {
	request.Freshness = required.Freshness
	return s.sendRead(ctx, required, exchange{request, &request.Timeout, reply}, &reply.Version,
		func() error { return validateItems(reply.Items, len(request.Keys)) })
}

// WaitForItem is ReadItems for one key, from a snapshot in which it is present.
func (s *Session) WaitForItem(ctx context.Context, required Requirement, key []byte, reply *wire.ReadReply) (kv.Token, error) {
	request := &wire.WaitKey{Freshness: required.Freshness, Key: key}
	return s.sendRead(ctx, required, exchange{request, &request.Timeout, reply}, &reply.Version,
		func() error { return validateItems(reply.Items, 1) })
}

// readItem reads one key without fetching a chunked value.
func (s *Session) readItem(ctx context.Context, required Requirement, key string) (kv.Item, kv.Token, error) {
	var reply wire.ReadReply
	snapshot, err := s.ReadItems(ctx, required, &wire.Read{Keys: [][]byte{[]byte(key)}}, &reply)
	if err != nil {
		return kv.Item{}, kv.Token{}, err
	}
	return reply.Items[0], snapshot, nil
}

func requireFound(entry kv.Entry) (kv.Entry, error) {
	if !entry.Found {
		return entry, kv.Errorf(kv.CodeNotFound, "key %q at version %d", entry.Key, entry.Snapshot.Version)
	}
	return entry, nil
}

// newEntry converts item. The value of a chunked item is left for fetchChunkedValues.
func newEntry(key string, item kv.Item, snapshot kv.Token) (entry kv.Entry) {
	fillEntry(&entry, key, &item, snapshot)
	return entry
}

// fillEntry is newEntry into a zero Entry, without a copy.
func fillEntry(entry *kv.Entry, key string, item *kv.Item, snapshot kv.Token) {
	entry.Key, entry.Found, entry.ModifiedVersion, entry.Snapshot = key, item.Exists(), item.Version, snapshot
	if entry.Found && !item.IsChunked() {
		entry.Value = item.Data
	}
}

func validateItems(items []kv.Item, expectedCount int) error {
	if len(items) != expectedCount {
		return fmt.Errorf("%w: reply has %d items, expected %d", wire.ErrMalformed, len(items), expectedCount)
	}
	for index := range items {
		if err := validateItem(&items[index]); err != nil {
			return err
		}
	}
	return nil
}

func validateItem(item *kv.Item) error {
	expectedBytes := int(item.Size)
	if item.IsChunked() {
		expectedBytes = len(wire.Hash{})
	}
	if len(item.Data) != expectedBytes || item.Size > kv.MaxValueBytes || !item.Exists() && item.Size != 0 {
		return fmt.Errorf("%w: item has version %d, size %d and %d bytes of data",
			wire.ErrMalformed, item.Version, item.Size, len(item.Data))
	}
	return nil
}
