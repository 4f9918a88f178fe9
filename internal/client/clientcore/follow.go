package clientcore

import (
	"context"
	"fmt"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree/valuehash"
	"holloway.example/rootcast/internal/model/wire"
)

// ErrValueReplaced is client.ErrValueReplaced.
var ErrValueReplaced = fmt.Errorf("%w: the followed value was replaced", kv.ErrInvalidArgument)

// Follower is the position of one consumer of an appended value.
//
// A watch may skip the put or the deletion that replaced a value. So each new item's
// hash is compared with that of the previous value followed by the new suffix.
type Follower struct {
	watch Watch
	// offset is that of the next byte to return. After the first snapshot, followed holds all bytes before it.
	offset   int
	followed valuehash.Hasher
}

// NewFollower returns a follower of key from offset on, in a first snapshot that satisfies required.
func (s *Session) NewFollower(key string, offset int, required Requirement) Follower {
	return Follower{watch: s.NewWatch(kv.WatchTarget{Key: key}, required, kv.Token{}), offset: offset}
}

// ReadSuffix returns an entry with the value's next bytes, if there are any.
func (f *Follower) ReadSuffix(ctx context.Context) (entry kv.Entry, hasContent bool, err error) {
	err = f.watch.consumeChanges(ctx, func(changes *changeSet) (err error) {
		entry, err = f.loadSuffix(ctx, changes)
		return err
	})
	return entry, len(entry.Value) > 0, err
}

func (f *Follower) loadSuffix(ctx context.Context, changes *changeSet) (entry kv.Entry, err error) {
	switch {
	case len(changes.Entries) > 0:
		entry = changes.Entries[0]
	case !changes.IsReset || f.offset == 0:
		return entry, nil
	default:
		entry = kv.Entry{Key: f.watch.target.Key, Snapshot: changes.Snapshot}
	}
	if _, err := requireFound(entry); err != nil {
		return entry, err
	}
	item := changes.items[0]
	if !changes.IsReset && int(item.Size) < f.offset {
		return entry, f.newReplacedError(entry)
	}
	entry.Value, err = f.watch.session.fetchSuffix(ctx, entry, item, f.offset)
	if err == nil && changes.IsReset && f.offset > 0 {
		f.followed, err = f.watch.session.hashPrefix(ctx, entry, item, f.offset)
	}
	if err != nil {
		return entry, err
	}
	f.followed.Append(entry.Value)
	if !f.followed.Matches(item) {
		return entry, f.newReplacedError(entry)
	}
	f.offset = int(item.Size)
	return entry, nil
}

func (f *Follower) newReplacedError(entry kv.Entry) error {
	return fmt.Errorf("%w: key %q at version %d does not start with its previous %d bytes",
		ErrValueReplaced, f.watch.target.Key, entry.ModifiedVersion, f.offset)
}

// hashPrefix returns a hasher of the first size bytes of item. It takes the hashes of full chunks from the manifest.
func (s *Session) hashPrefix(ctx context.Context, entry kv.Entry, item kv.Item, size int) (hasher valuehash.Hasher, err error) {
	if size >= valuehash.ChunkBytes {
		request := newValueRequest(entry, item, wire.ManifestOffset)
		manifest := make([]byte, valuehash.ComputeManifestBytes(int(item.Size)))
		if err = s.fetchPage(ctx, &request, manifest); err != nil {
			return hasher, err
		}
		hasher = valuehash.New(manifest, size)
	}
	rest, err := s.fetchRange(ctx, entry, item, hasher.Size(), size)
	hasher.Append(rest)
	return hasher, err
}
