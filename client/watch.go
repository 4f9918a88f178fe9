package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/wire"
)

// watchPollTimeout is about how often an idle watch repeats its request.
const watchPollTimeout = 30 * time.Second

// WatchTarget is what a watch covers. See WatchKey and WatchPrefix.
type WatchTarget = kv.WatchTarget

// WatchKey covers one key.
func WatchKey(key string) WatchTarget { return WatchTarget{Key: key} }

// WatchPrefix covers the keys that start with prefix, which may be any bytes, as in List.
func WatchPrefix(prefix string) WatchTarget { return WatchTarget{Key: prefix, IsPrefix: true} }

// WatchBatch takes a watcher from the snapshot of the previous batch to Snapshot.
type WatchBatch struct {
	Snapshot Token
	// Entries holds the changed keys in order, as they are in Snapshot. Found is false for a deleted key.
	Entries []Entry
	// IsReset means that Entries is the target's whole state, so that every other key is absent.
	// A watch has at most one such batch.
	IsReset bool
}

// Watch yields the target's state in a snapshot that is as fresh as options require, with IsReset,
// and then its changes. Batches are in version order, and raise the session's token. They may skip
// intermediate values, but never the last. The watch survives reconnects and a slow consumer, for
// which it remembers the target's keys. It ends with an error when ctx ends or the store is replaced.
func (s *Session) Watch(ctx context.Context, target WatchTarget, options ...ReadOption) iter.Seq2[WatchBatch, error] {
	return func(yield func(WatchBatch, error) bool) {
		required, err := s.parseRequirement(options)
		if err == nil {
			err = yieldChanges(ctx, &watch{session: s, target: target, required: required}, s.loadBatch, yield)
		}
		if err != nil {
			yield(WatchBatch{}, err)
		}
	}
}

// WatchAfter is Watch for a caller that has the target's state at token: it yields only later changes.
// If the store can no longer compare with the caller's snapshot, one batch has IsReset. Until
// then, a batch may report the deletion of a key that was already absent.
func (s *Session) WatchAfter(ctx context.Context, target WatchTarget, token Token) iter.Seq2[WatchBatch, error] {
	return func(yield func(WatchBatch, error) bool) {
		err := validateToken(token)
		if err == nil {
			err = yieldChanges(ctx, &watch{session: s, target: target, snapshot: token}, s.loadBatch, yield)
		}
		if err != nil {
			yield(WatchBatch{}, err)
		}
	}
}

func (s *Session) loadBatch(ctx context.Context, changes *changeSet) (batch WatchBatch, hasContent bool, err error) {
	err = s.fetchChunkedValues(ctx, changes.Entries, changes.items)
	return changes.WatchBatch, changes.IsReset || len(changes.Entries) > 0, err
}

// changeSet is a batch whose chunked values are not fetched yet.
type changeSet struct {
	WatchBatch
	items []kv.Item // of Entries
}

func (c *changeSet) addChange(key string, item kv.Item) {
	c.Entries, c.items = append(c.Entries, newEntry(key, item, c.Snapshot)), append(c.items, item)
}

// watch is the state of one iteration.
type watch struct {
	session *Session
	target  WatchTarget
	// required applies to the first snapshot, unless the watch starts from a token.
	required requirement
	// snapshot is where the consumer is. It is zero before the first batch of a watch that starts with the state.
	snapshot Token
	// versions maps the target's keys in snapshot to their modified versions. It is nil until a reset.
	versions map[string]uint64
}

// yieldChanges passes each set of changes through load to yield, until that returns false.
// The watch advances only after load, so a value that expires during its transfer is replaced by a newer one.
func yieldChanges[Element any](
	ctx context.Context, w *watch,
	load func(context.Context, *changeSet) (element Element, hasContent bool, err error), yield func(Element, error) bool,
) error {
	if err := w.target.Validate(); err != nil {
		return err
	}
	for {
		var (
			changes    *changeSet
			element    Element
			hasContent bool
		)
		err := restartOnExpiry(ctx, w.required, func() (err error) {
			if changes, err = w.readChanges(ctx); err == nil {
				element, hasContent, err = load(ctx, changes)
			}
			return err
		})
		if w.session.finishRead(w.required, err) != nil {
			return err
		}
		if w.recordChanges(changes); hasContent && !yield(element, nil) {
			return nil
		}
	}
}

func (w *watch) readChanges(ctx context.Context) (*changeSet, error) {
	if w.snapshot.IsZero() {
		return w.compareState(ctx, w.required)
	}
	changes, err := w.pollChanges(ctx)
	if errors.Is(err, ErrSnapshotExpired) {
		// The store could not compare with the snapshot, so a newer one exists.
		return w.compareState(ctx, requirement{freshness: wire.Freshness{Version: w.snapshot.Version + 1}, token: w.snapshot})
	}
	return changes, err
}

func (w *watch) recordChanges(changes *changeSet) {
	if w.snapshot = changes.Snapshot; changes.IsReset {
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
func (w *watch) isChange(key string, item kv.Item) bool {
	return w.versions == nil || w.versions[key] != item.Version
}

// pollChanges waits for the changes after the watch's snapshot. There are none if the request times out.
func (w *watch) pollChanges(ctx context.Context) (*changeSet, error) {
	request := wire.Watch{Target: w.target, Since: w.snapshot.Version}
	changes := new(changeSet)
	for {
		var reply wire.WatchReply
		retry := retrier{client: w.session.client}
		if request.Until == 0 {
			// The jitter spreads the requests of watches that started together.
			retry.extraTimeout = watchPollTimeout - rand.N(watchPollTimeout/2)
		}
		err := retry.run(ctx, func(connection *connection, timeout time.Duration) error {
			if err := w.session.checkConnection(connection, w.snapshot); err != nil {
				return err
			}
			request.Timeout = timeout
			if err := connection.roundTrip(ctx, &request, timeout, &reply); err != nil {
				return err
			}
			if err := validateChanges(&request, &reply); err != nil {
				return connection.rejectReply(err)
			}
			return w.session.bindConnection(connection)
		})
		if err != nil {
			return nil, err
		}
		changes.Snapshot = w.session.advance(reply.Version, false)
		for _, entry := range reply.Entries {
			if key := string(entry.Key); w.isChange(key, entry.Item) {
				changes.addChange(key, entry.Item)
			}
		}
		if request.Since, request.Until, request.Start = reply.Base, reply.Version, reply.Next; len(reply.Next) == 0 {
			return changes, nil
		}
	}
}

func validateChanges(request *wire.Watch, reply *wire.WatchReply) error {
	if reply.Version < request.Since || request.Until != 0 && reply.Version != request.Until {
		return fmt.Errorf("%w: the changes after version %d end at version %d", wire.ErrMalformed, request.Since, reply.Version)
	}
	return validatePage(&wire.List{Start: request.Start}, &reply.ListReply)
}

// compareState reads the target's whole state, and returns its differences from the consumer's, or a reset.
func (w *watch) compareState(ctx context.Context, required requirement) (*changeSet, error) {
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
func (w *watch) readState(ctx context.Context, required requirement) (snapshot Token, present []keyedItem, err error) {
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
			return Token{}, nil, err
		}
		for index, item := range l.items {
			present = append(present, keyedItem{l.entries[index].Key, item})
		}
		if required = newExactRequirement(l.snapshot); len(l.request.Start) == 0 {
			return l.snapshot, present, nil
		}
	}
}
