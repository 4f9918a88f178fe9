package clientcore

import (
	"context"
	"errors"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/mutation"
)

// SequenceFollower is the position of one consumer of the sequential keys under a prefix. New keys sort after all earlier
// ones, so the position is one key, and pages need no common snapshot.
type SequenceFollower struct {
	// watch has a snapshot while the consumer has all keys of that snapshot. Otherwise the follower reads pages.
	watch   Watch
	lastKey string
}

// NewSequenceFollower returns a follower of the keys above afterKey, from a snapshot that satisfies required.
func (s *Session) NewSequenceFollower(prefix, afterKey string, required Requirement) *SequenceFollower {
	return &SequenceFollower{watch: s.NewWatch(kv.WatchTarget{Key: prefix, IsPrefix: true}, required, kv.Token{}), lastKey: afterKey}
}

// ReadEntries returns the next entries in order. There are none if a poll timed out.
func (f *SequenceFollower) ReadEntries(ctx context.Context) (entries []kv.Entry, err error) {
	w := &f.watch
	if err := errors.Join(w.target.Validate(), kv.CheckLimit("key size in bytes", len(f.lastKey), kv.MaxKeyBytes)); err != nil {
		return nil, err
	}
	err = w.session.RunRead(ctx, w.required, func() error {
		changes, isComplete, err := f.readChanges(ctx)
		w.snapshot = kv.Token{}
		if err != nil {
			return err
		}
		var unread changeSet
		unread.Snapshot = changes.Snapshot
		for index, valueBytes := 0, 0; index < len(changes.Entries); index++ {
			if valueBytes >= maxListPrefetchBytes {
				isComplete = false
				break
			}
			if entry, item := &changes.Entries[index], changes.items[index]; entry.Found && entry.Key > f.lastKey {
				unread.addChange(entry.Key, item)
				valueBytes += int(item.Size)
			}
		}
		if err := w.session.fetchChunkedValues(ctx, unread.Entries, unread.items); err != nil {
			return err
		}
		if entries = unread.Entries; len(entries) > 0 {
			f.lastKey = entries[len(entries)-1].Key
		}
		f.requireSnapshot(changes.Snapshot)
		if isComplete {
			w.snapshot = changes.Snapshot
		}
		return nil
	})
	return entries, err
}

// requireSnapshot makes later pages at least as new as snapshot.
func (f *SequenceFollower) requireSnapshot(snapshot kv.Token) {
	f.watch.required = Requirement{Freshness: wire.Freshness{Version: snapshot.Version}, Token: snapshot}
}

// readChanges returns changes that include the next keys. isComplete means that their snapshot has no further key.
func (f *SequenceFollower) readChanges(ctx context.Context) (changes *changeSet, isComplete bool, err error) {
	w := &f.watch
	if !w.snapshot.IsZero() {
		changes = new(changeSet)
		request := wire.Watch{Target: w.target, Since: w.snapshot.Version}
		switch err := w.pollPage(ctx, &request, changes); {
		case err == nil && len(request.Start) > 0:
			// Further pages may hold every key of a trimmed range. A listing starts above those.
			f.requireSnapshot(changes.Snapshot)
		case !errors.Is(err, kv.ErrSnapshotExpired):
			return changes, true, err
		}
	}
	l := listing{session: w.session, request: wire.List{Prefix: []byte(w.target.Key)}}
	if f.lastKey != "" {
		l.request.Start = []byte(f.lastKey + "\x00") // A page that began at lastKey might hold no other key.
	}
	if err := l.readPage(ctx, w.required); err != nil {
		return nil, false, err
	}
	changes = &changeSet{WatchBatch: WatchBatch{Snapshot: l.snapshot}}
	for key, item := range l.page.All() {
		changes.addChange(string(key), item)
	}
	return changes, len(l.request.Start) == 0 || mutation.Enabled(mutation.SkipSequencePage), nil
}
