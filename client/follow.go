package client

import (
	"context"
	"iter"
	"slices"
	"time"

	"holloway.example/rootcast/internal/kv"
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

// Follow yields the bytes of an appended value from offset on, and then those of later appends:
// each Entry.Value continues the previous one. With offset 0 it waits for an absent key.
//
// It ends with ErrNotFound when the key is deleted, and with ErrInvalidArgument when the value is
// shorter than the bytes already read. It does not notice a put of a value that is at least as long.
func (s *Session) Follow(ctx context.Context, key string, offset int, options ...ReadOption) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		offset := offset
		loadSuffix := func(ctx context.Context, changes *changeSet) (entry Entry, hasContent bool, err error) {
			switch {
			case len(changes.Entries) > 0:
				entry = changes.Entries[0]
			case !changes.IsReset || offset == 0:
				return entry, false, nil
			default:
				entry = Entry{Key: key, Snapshot: changes.Snapshot}
			}
			if _, err := requireFound(entry); err != nil {
				return entry, false, err
			}
			entry.Value, err = s.fetchSuffix(ctx, entry, changes.items[0], offset)
			offset += len(entry.Value)
			return entry, len(entry.Value) > 0, err
		}
		required, err := s.parseRequirement(options)
		if err == nil {
			err = yieldChanges(ctx, &watch{session: s, target: WatchKey(key), required: required}, loadSuffix, yield)
		}
		if err != nil {
			yield(Entry{}, err)
		}
	}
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
	if !item.IsChunked() {
		return item.Data[offset:], nil
	}
	suffix := make([]byte, int(item.Size)-offset)
	request := wire.ReadValue{Version: entry.Snapshot.Version, Key: []byte(entry.Key), Manifest: wire.Hash(item.Data), Offset: uint32(offset)}
	for page := range slices.Chunk(suffix, wire.ValuePageBytes) {
		if err := s.fetchPage(ctx, &request, page); err != nil {
			return nil, err
		}
		request.Offset += wire.ValuePageBytes
	}
	return suffix, nil
}
