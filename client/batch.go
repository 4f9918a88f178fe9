package client

import (
	"context"

	"holloway.example/rootcast/internal/client/clientcore"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

// maxRequestKeyBytes bounds the keys in one request of a Batch. A leaf that is short of memory admits 4 MiB of requests.
const maxRequestKeyBytes = 2 << 20

// Batch is a reusable read of many keys from one snapshot. Unlike GetMany, it
// allocates nothing for each key, and transfers a value above 2 KiB only when
// Value asks for it. It is not safe for concurrent use.
//
// Its results are valid from a successful read until the next read or Reset.
type Batch struct {
	session  *Session
	buffers  clientcore.ReadBuffers
	request  wire.Read // in flight; its keys are some of those in buffers
	snapshot Token
}

// NewBatch returns an empty batch that reads in the session.
func (s *Session) NewBatch() *Batch { return &Batch{session: s} }

// Reset removes the keys and the results.
func (b *Batch) Reset() {
	clear(b.buffers.Reply.Items)
	b.buffers.SetKeys(nil)
}

// AddKey adds a copy of key, unless it is invalid or the batch has MaxReadKeys keys.
func (b *Batch) AddKey(key []byte) error {
	if err := kv.ValidateKey(key); err != nil {
		return err
	}
	if err := kv.CheckLimit("key count of the read", b.Len()+1, MaxReadKeys); err != nil {
		return err
	}
	copy(b.buffers.AddKey(len(key)), key)
	return nil
}

// Len returns the number of keys.
func (b *Batch) Len() int { return len(b.buffers.Request.Keys) }

// Keys returns the keys, which the caller must not change. They are valid until Reset or WaitForKey.
func (b *Batch) Keys() [][]byte { return b.buffers.Request.Keys }

// Read reads the keys from a snapshot that is as fresh as options require.
func (b *Batch) Read(ctx context.Context, options ...ReadOption) error {
	required, err := b.session.parseRequirement(options)
	if err != nil {
		return err
	}
	return b.readKeys(ctx, required)
}

// ReadAt reads the keys at exactly the version of token, or fails with ErrSnapshotExpired.
// It keeps that version for another 15 s, space permitting, and no limit on pins refuses it.
func (b *Batch) ReadAt(ctx context.Context, token Token) error {
	return b.readExactVersion(ctx, token, false)
}

// ReadRecent is ReadAt for a version that is still in the history window, as is the one before a commit that has just returned.
// It counts against no limit on pins, and does not keep the version for a later read.
func (b *Batch) ReadRecent(ctx context.Context, token Token) error {
	return b.readExactVersion(ctx, token, true)
}

func (b *Batch) readExactVersion(ctx context.Context, token Token, isTransient bool) error {
	if err := clientcore.ValidateToken(token); err != nil {
		return err
	}
	required := clientcore.NewExactRequirement(token)
	required.Freshness.IsTransient = isTransient
	return b.readKeys(ctx, required)
}

// WaitForKey makes key the only key, and reads it like Session.WaitForKey.
func (b *Batch) WaitForKey(ctx context.Context, key []byte, options ...ReadOption) error {
	required, err := b.session.parseRequirement(options)
	if err != nil {
		return err
	}
	b.Reset()
	if err := b.AddKey(key); err != nil {
		return err
	}
	return b.session.core.RunRead(ctx, required, func() (err error) {
		// If key came from Keys, AddKey may have overwritten it.
		b.snapshot, err = b.session.core.WaitForItem(ctx, required, b.Keys()[0], &b.buffers.Reply)
		return err
	})
}

// readKeys reads the keys that do not fit the first request at exactly the version of its reply.
func (b *Batch) readKeys(ctx context.Context, required clientcore.Requirement) error {
	keys, reply := b.Keys(), &b.buffers.Reply
	return b.session.core.RunRead(ctx, required, func() error {
		err := b.readSegment(ctx, required, keys, reply)
		for err == nil && len(reply.Items) < len(keys) {
			var segment wire.ReadReply
			exact := clientcore.NewExactRequirement(b.snapshot)
			exact.Freshness.IsTransient = required.Freshness.IsTransient
			err = b.readSegment(ctx, exact, keys[len(reply.Items):], &segment)
			reply.Items = append(reply.Items, segment.Items...)
		}
		return err
	})
}

// readSegment reads as many of the first keys as fit one request.
func (b *Batch) readSegment(ctx context.Context, required clientcore.Requirement, keys [][]byte, reply *wire.ReadReply) (err error) {
	keyCount := 0
	for keyBytes := 0; keyCount < len(keys) && keyBytes < maxRequestKeyBytes; keyCount++ {
		keyBytes += len(keys[keyCount])
	}
	b.request.Keys = keys[:keyCount]
	b.snapshot, err = b.session.core.ReadItems(ctx, required, &b.request, reply)
	return err
}

// Snapshot names the snapshot that was read.
func (b *Batch) Snapshot() Token { return b.snapshot }

// ModifiedVersion returns the version of the last write of the key at index, or 0 if the key is absent.
func (b *Batch) ModifiedVersion(index int) uint64 { return b.buffers.Reply.Items[index].Version }

// Size returns the size in bytes of the value at index.
func (b *Batch) Size(index int) int { return int(b.buffers.Reply.Items[index].Size) }

// Value returns the value at index. A value above 2 KiB is transferred on each call, which
// fails with ErrSnapshotExpired if the snapshot is no longer available: read the batch again.
func (b *Batch) Value(ctx context.Context, index int) ([]byte, error) {
	item := &b.buffers.Reply.Items[index]
	if !item.IsChunked() {
		return item.Data, nil
	}
	return b.session.core.FetchValue(ctx, string(b.Keys()[index]), *item, b.snapshot)
}
