package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"holloway.example/rootcast/internal/client/clientcore"
	"holloway.example/rootcast/internal/client/retry"
	"holloway.example/rootcast/internal/model/kv"
)

// WatchTarget is what a watch covers. See WatchKey and WatchPrefix.
type WatchTarget = kv.WatchTarget

// WatchKey covers one key.
func WatchKey(key string) WatchTarget { return WatchTarget{Key: key} }

// WatchPrefix covers the keys that start with prefix, which may be any bytes, as in List.
func WatchPrefix(prefix string) WatchTarget { return WatchTarget{Key: prefix, IsPrefix: true} }

// WatchBatch takes a watcher from the snapshot of the previous batch to its Snapshot. Entries holds the
// changed keys in order, with Found false for a deleted key. With IsReset, Entries is the target's whole state.
type WatchBatch = clientcore.WatchBatch

// Watch yields the target's state in a snapshot that is as fresh as options require, with IsReset,
// and then its changes. Batches are in version order, and raise the session's token. They may skip
// intermediate values, but never the last. The watch survives reconnects and a slow consumer, for
// which it remembers the target's keys. It ends with an error when ctx ends or the store is replaced.
func (s *Session) Watch(ctx context.Context, target WatchTarget, options ...ReadOption) iter.Seq2[WatchBatch, error] {
	return func(yield func(WatchBatch, error) bool) {
		required, err := s.parseRequirement(options)
		watch := s.core.NewWatch(target, required, Token{})
		yieldChanges(ctx, watch.ReadBatch, yield, err)
	}
}

// WatchAfter is Watch for a caller that has the target's state at token: it yields only later changes.
// If the store can no longer compare with the caller's snapshot, one batch has IsReset. Until
// then, a batch may report the deletion of a key that was already absent.
func (s *Session) WatchAfter(ctx context.Context, target WatchTarget, token Token) iter.Seq2[WatchBatch, error] {
	return func(yield func(WatchBatch, error) bool) {
		watch := s.core.NewWatch(target, clientcore.Requirement{}, token)
		yieldChanges(ctx, watch.ReadBatch, yield, clientcore.ValidateToken(token))
	}
}

// ErrValueReplaced means that a followed value no longer starts with the bytes that were already followed.
// It also matches ErrInvalidArgument.
var ErrValueReplaced = clientcore.ErrValueReplaced

// Follow yields the bytes of an appended value from offset on, and then those of later appends. After each
// entry, the yielded bytes together are the key's value in Entry.Snapshot, from offset on. The offset refers to the
// value in the first snapshot. With offset 0, Follow waits for an absent key.
//
// It ends with ErrNotFound when the key is deleted, and with ErrValueReplaced when any earlier byte changes.
func (s *Session) Follow(ctx context.Context, key string, offset int, options ...ReadOption) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		required, err := s.parseRequirement(options)
		follower := s.core.NewFollower(key, offset, required)
		yieldChanges(ctx, follower.ReadSuffix, yield, err)
	}
}

// yieldChanges yields each result of readNext that has content, and then its first error.
// If err, the result of validating the call's arguments, is not nil, it yields only that.
func yieldChanges[Element WatchBatch | Entry](
	ctx context.Context, readNext func(context.Context) (Element, bool, error), yield func(Element, error) bool, err error,
) {
	var element, zero Element
	deadline, hasDeadline := ctx.Deadline()
	isIdleAtDeadline := false
	for err == nil {
		var hasContent bool
		if element, hasContent, err = readNext(ctx); err == nil {
			if hasContent && !yield(element, nil) {
				return
			}
			isIdleAtDeadline = !hasContent && hasDeadline && time.Until(deadline) <= retry.MaxReplyMargin
		}
	}
	// The polls get shorter until the deadline interrupts one. That is no failure of a broker which answered the previous one.
	if isIdleAtDeadline && errors.Is(err, context.DeadlineExceeded) {
		err = fmt.Errorf("%w (%w)", kv.Errorf(kv.CodeNotFresh, "the broker reported no further change"), context.DeadlineExceeded)
	}
	yield(zero, err)
}
