package clientcore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

// WatchBatch takes a watcher from the snapshot of the previous batch to Snapshot.
type WatchBatch struct {
	Snapshot kv.Token
	// Entries holds the changed keys in order, as they are in Snapshot. Found is false for a deleted key.
	Entries []kv.Entry
	// IsReset means that Entries is the target's whole state, so that every other key is absent.
	// A watch has at most one such batch.
	IsReset bool
}

// changeSet is a batch whose chunked values are not fetched yet.
type changeSet struct {
	WatchBatch
	items []kv.Item // of Entries
}

func (c *changeSet) addChange(key string, item kv.Item) {
	c.Entries, c.items = append(c.Entries, newEntry(key, item, c.Snapshot)), append(c.items, item)
}

// Watch is the position of one consumer of a target's changes. A failed call leaves it unchanged.
type Watch struct {
	session *Session
	target  kv.WatchTarget
	// required applies to the first snapshot, unless the watch starts from a token.
	required Requirement
	// snapshot is that of the last batch. It is zero before the first batch of a watch that starts with the state.
	snapshot kv.Token
	// versions maps the target's keys in snapshot to their modified versions. It is nil until a reset.
	versions map[string]uint64
}

// NewWatch returns a watch of the changes after since. If since is zero, it starts with the state in a snapshot that satisfies required.
func (s *Session) NewWatch(target kv.WatchTarget, required Requirement, since kv.Token) Watch {
	return Watch{session: s, target: target, required: required, snapshot: since}
}

// ReadBatch returns the next batch. It has no content if the poll timed out, or found only changes that the consumer has.
func (w *Watch) ReadBatch(ctx context.Context) (batch WatchBatch, hasContent bool, err error) {
	err = w.consumeChanges(ctx, func(changes *changeSet) error {
		batch = changes.WatchBatch
		return w.session.fetchChunkedValues(ctx, batch.Entries, changes.items)
	})
	return batch, batch.IsReset || len(batch.Entries) > 0, err
}

// consumeChanges passes the next set of changes to load. The watch advances only
// after load, so a value that expires during its transfer is replaced by a newer one.
func (w *Watch) consumeChanges(ctx context.Context, load func(*changeSet) error) error {
	if err := w.target.Validate(); err != nil {
		return err
	}
	return w.session.RunRead(ctx, w.required, func() error {
		changes, err := w.readChanges(ctx)
		if err == nil {
			err = load(changes)
		}
		if err == nil {
			w.recordChanges(changes)
		}
		return err
	})
}

func (w *Watch) readChanges(ctx context.Context) (*changeSet, error) {
	if w.snapshot.IsZero() {
		return w.compareState(ctx, w.required)
	}
	changes, err := w.pollChanges(ctx)
	if errors.Is(err, kv.ErrSnapshotExpired) {
		// The store could not compare with the snapshot, so a newer one exists.
		return w.compareState(ctx, Requirement{Freshness: wire.Freshness{Version: w.snapshot.Version + 1}, Token: w.snapshot})
	}
	return changes, err
}

func (w *Watch) recordChanges(changes *changeSet) {
	w.snapshot = changes.Snapshot
	if changes.IsReset {
		w.versions = map[string]uint64{}
	}
	for _, entry := range changes.Entries {
		if entry.Found && w.versions != nil {
			w.versions[entry.Key] = entry.ModifiedVersion
		} else {
			delete(w.versions, entry.Key)
		}
	}
}

// isChange reports whether the consumer may lack item.
func (w *Watch) isChange(key string, item kv.Item) bool {
	return w.versions == nil || w.versions[key] != item.Version
}

// pollChanges waits for the changes after the watch's snapshot. There are none if the request times out.
func (w *Watch) pollChanges(ctx context.Context) (*changeSet, error) {
	request := wire.Watch{Target: w.target, Since: w.snapshot.Version}
	changes := new(changeSet)
	for {
		if err := w.pollPage(ctx, &request, changes); err != nil {
			return nil, err
		}
		if len(request.Start) == 0 {
			return changes, nil
		}
	}
}

// pollPage adds one page to changes, and makes request ask for the next. request.Start is empty after the last.
func (w *Watch) pollPage(ctx context.Context, request *wire.Watch, changes *changeSet) error {
	var reply wire.WatchReply
	var extraTimeout time.Duration
	if client := w.session.Client; request.Until == 0 {
		// The jitter spreads the requests of watches that started together.
		extraTimeout = client.drawDuration(client.WatchPollTimeout/2, client.WatchPollTimeout)
	}
	_, err := w.session.sendRequest(ctx, w.snapshot, extraTimeout, exchange{request, &request.Timeout, &reply},
		func() error { return validateChanges(request, &reply) })
	if err != nil {
		return err
	}
	changes.Snapshot = w.session.raiseToken(reply.Version, false)
	for _, entry := range reply.Entries {
		if key := string(entry.Key); w.isChange(key, entry.Item) {
			changes.addChange(key, entry.Item)
		}
	}
	request.Since, request.Until, request.Start = reply.Base, reply.Version, reply.Next
	return nil
}

func validateChanges(request *wire.Watch, reply *wire.WatchReply) error {
	if reply.Version < request.Since || request.Until != 0 && reply.Version != request.Until {
		return fmt.Errorf("%w: the changes after version %d end at version %d", wire.ErrMalformed, request.Since, reply.Version)
	}
	for _, listed := range reply.Entries {
		if err := validateItem(&listed.Item); err != nil {
			return err
		}
	}
	return validateNextKey(request.Start, reply.Next)
}

// compareState reads the target's whole state, and returns its differences from the consumer's, or a reset.
func (w *Watch) compareState(ctx context.Context, required Requirement) (*changeSet, error) {
	snapshot, present, err := w.readState(ctx, required)
	if err != nil {
		return nil, err
	}
	entries := present
	for key := range w.versions {
		if _, isPresent := slices.BinarySearchFunc(present, key, func(entry keyedItem, key string) int {
			return strings.Compare(entry.key, key)
		}); !isPresent {
			entries = append(entries, keyedItem{key: key})
		}
	}
	slices.SortFunc(entries, func(a, b keyedItem) int { return strings.Compare(a.key, b.key) })
	changes := &changeSet{WatchBatch: WatchBatch{Snapshot: snapshot, IsReset: w.versions == nil}}
	for _, entry := range entries {
		if w.isChange(entry.key, entry.item) {
			changes.addChange(entry.key, entry.item)
		}
	}
	return changes, nil
}

type keyedItem struct {
	key  string
	item kv.Item
}

// readState returns the target's keys in order, from one snapshot.
func (w *Watch) readState(ctx context.Context, required Requirement) (snapshot kv.Token, present []keyedItem, err error) {
	if !w.target.IsPrefix {
		item, snapshot, err := w.session.readItem(ctx, required, w.target.Key)
		if item.Exists() {
			present = append(present, keyedItem{w.target.Key, item})
		}
		return snapshot, present, err
	}
	l := listing{session: w.session, request: wire.List{Prefix: []byte(w.target.Key)}}
	for {
		if err := l.readPage(ctx, required); err != nil {
			return kv.Token{}, nil, err
		}
		for key, item := range l.page.All() {
			present = append(present, keyedItem{string(key), item})
		}
		required = NewExactRequirement(l.snapshot)
		if len(l.request.Start) == 0 {
			return l.snapshot, present, nil
		}
	}
}
