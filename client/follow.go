package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/tree/valuehash"
	"holloway.example/rootcast/internal/wire"
)

// GetFrom is Get for the bytes of the value from offset on. It does not transfer the
// earlier bytes of a large value. An offset past the end fails with ErrInvalidArgument.
func (s *Session) GetFrom(ctx context.Context, key string, offset int, options ...ReadOption) (Entry, error) {
	required, err := s.parseRequirement(options)
	if err != nil {
		return Entry{}, err
	}
	if err := kv.ValidateKey(key); err != nil {
		return Entry{}, err
	}
	var entry Entry
	err = restartOnExpiry(ctx, required, func() error {
		item, snapshot, err := s.readItem(ctx, required, key)
		if entry = newEntry(key, item, snapshot); err == nil && entry.Found {
			entry.Value, err = s.fetchSuffix(ctx, entry, item, offset)
		}
		return err
	})
	if s.finishRead(required, err) != nil {
		return Entry{}, err
	}
	return requireFound(entry)
}

// ErrValueReplaced means that a followed value no longer starts with the bytes that were already followed.
// It also matches ErrInvalidArgument.
var ErrValueReplaced = fmt.Errorf("%w: the followed value was replaced", ErrInvalidArgument)

// Follow yields the bytes of an appended value from offset on, and then those of later appends. After each
// entry, the yielded bytes together are the key's value in Entry.Snapshot, from offset on. The offset refers to the
// value in the first snapshot. With offset 0, Follow waits for an absent key.
//
// It ends with ErrNotFound when the key is deleted, and with ErrValueReplaced when any earlier byte changes.
func (s *Session) Follow(ctx context.Context, key string, offset int, options ...ReadOption) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		required, err := s.parseRequirement(options)
		if err == nil {
			f := follower{session: s, key: key, offset: offset}
			err = yieldChanges(ctx, &watch{session: s, target: WatchKey(key), required: required}, f.loadSuffix, yield)
		}
		if err != nil {
			yield(Entry{}, err)
		}
	}
}

// follower is the state of one iteration of Follow.
//
// A watch may skip the put or the deletion that replaced a value. So each new item's
// hash is compared with that of the previous value followed by the new suffix.
type follower struct {
	session *Session
	key     string
	// offset is that of the next byte to yield. After the first snapshot, followed holds all bytes before it.
	offset   int
	followed valuehash.Hasher
}

func (f *follower) loadSuffix(ctx context.Context, changes *changeSet) (entry Entry, hasContent bool, err error) {
	switch {
	case len(changes.Entries) > 0:
		entry = changes.Entries[0]
	case !changes.IsReset || f.offset == 0:
		return entry, false, nil
	default:
		entry = Entry{Key: f.key, Snapshot: changes.Snapshot}
	}
	if _, err := requireFound(entry); err != nil {
		return entry, false, err
	}
	item := changes.items[0]
	if !changes.IsReset && int(item.Size) < f.offset {
		return entry, false, f.newReplacedError(entry)
	}
	entry.Value, err = f.session.fetchSuffix(ctx, entry, item, f.offset)
	if err == nil && changes.IsReset && f.offset > 0 {
		f.followed, err = f.session.hashPrefix(ctx, entry, item, f.offset)
	}
	if err != nil {
		return entry, false, err
	}
	f.followed.Append(entry.Value)
	if !f.followed.Matches(item) {
		return entry, false, f.newReplacedError(entry)
	}
	f.offset = int(item.Size)
	return entry, len(entry.Value) > 0, nil
}

func (f *follower) newReplacedError(entry Entry) error {
	return fmt.Errorf("%w: key %q at version %d does not start with its previous %d bytes",
		ErrValueReplaced, f.key, entry.ModifiedVersion, f.offset)
}

// hashPrefix returns a hasher of the first size bytes of item. It takes the hashes of full chunks from the manifest.
func (s *Session) hashPrefix(ctx context.Context, entry Entry, item kv.Item, size int) (hasher valuehash.Hasher, err error) {
	if size >= valuehash.ChunkBytes {
		request := newValueRequest(entry, item, wire.ManifestOffset)
		manifest := make([]byte, valuehash.ComputeManifestBytes(int(item.Size)))
		if err = s.fetchPage(ctx, &request, manifest); err == nil {
			hasher = valuehash.New(manifest, size)
		}
		// A broker of revision 0 refuses the request, so the whole prefix is transferred.
		if err != nil && !errors.Is(err, ErrInvalidArgument) {
			return hasher, err
		}
	}
	rest, err := s.fetchRange(ctx, entry, item, hasher.Size(), size)
	hasher.Append(rest)
	return hasher, err
}

// readItem reads one key without fetching a chunked value.
func (s *Session) readItem(ctx context.Context, required requirement, key string) (kv.Item, Token, error) {
	var reply wire.ReadReply
	snapshot, err := s.runRead(ctx, required, func(connection *connection, timeout time.Duration) (uint64, error) {
		request := &wire.Read{Timeout: timeout, Freshness: required.freshness, Keys: [][]byte{[]byte(key)}}
		if err := connection.roundTrip(ctx, request, timeout, &reply); err != nil {
			return 0, err
		}
		if err := validateItems(reply.Items, 1); err != nil {
			return 0, connection.rejectReply(err)
		}
		return reply.Version, nil
	})
	if err != nil {
		return kv.Item{}, Token{}, err
	}
	return reply.Items[0], snapshot, nil
}

// fetchSuffix returns the bytes of a present entry's item from offset on.
func (s *Session) fetchSuffix(ctx context.Context, entry Entry, item kv.Item, offset int) ([]byte, error) {
	if offset < 0 || offset > int(item.Size) {
		return nil, kv.Errorf(kv.CodeInvalidArgument, "offset %d is outside the %d bytes of key %q at version %d",
			offset, item.Size, entry.Key, entry.Snapshot.Version)
	}
	return s.fetchRange(ctx, entry, item, offset, int(item.Size))
}

// fetchRange returns the bytes of item from start to end, which must be within its size.
func (s *Session) fetchRange(ctx context.Context, entry Entry, item kv.Item, start, end int) ([]byte, error) {
	if !item.IsChunked() {
		return item.Data[start:end], nil
	}
	// A broker sends whole pages, so the last one may pass end.
	pageCount := (end - start + wire.ValuePageBytes - 1) / wire.ValuePageBytes
	data := make([]byte, min(pageCount*wire.ValuePageBytes, int(item.Size)-start))
	request := newValueRequest(entry, item, uint32(start))
	for page := range slices.Chunk(data, wire.ValuePageBytes) {
		if err := s.fetchPage(ctx, &request, page); err != nil {
			return nil, err
		}
		request.Offset += wire.ValuePageBytes
	}
	return data[:end-start], nil
}
