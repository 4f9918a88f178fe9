package rootcast

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/harness/bench/target"
	"holloway.example/rootcast/internal/model/kv"
)

const (
	// segmentBytes is the size of a full key of an event log, which no further event fits.
	segmentBytes = kv.MaxValueBytes / target.EventBytes * target.EventBytes
	lockLeaseTTL = time.Minute
)

// scheduler emulates each call as emulations describes.
type scheduler struct {
	session *client.Session
	// segmentIndex is that of a key of the event log whose predecessors are full.
	segmentIndex atomic.Int64
}

func (s session) OpenScheduler() target.Scheduler { return &scheduler{session: s.inner} }

func (s *scheduler) Count(ctx context.Context, prefix string) (count int, err error) {
	for _, err := range s.session.List(ctx, prefix, client.KeysOnly()) {
		if err != nil {
			return 0, err
		}
		count++
	}
	return count, nil
}

// ListRange repeats its two reads if a key is deleted between them.
func (s *scheduler) ListRange(ctx context.Context, prefix string, limit int, isReverse bool) ([]kv.Entry, error) {
	for {
		keys, err := s.listKeys(ctx, prefix, limit, isReverse)
		if err != nil || len(keys) == 0 {
			return nil, err
		}
		entries, err := s.session.GetMany(ctx, keys)
		if err != nil || !slices.ContainsFunc(entries, func(entry kv.Entry) bool { return !entry.Found }) {
			return entries, err
		}
	}
}

func (s *scheduler) listKeys(ctx context.Context, prefix string, limit int, isReverse bool) (keys []string, err error) {
	if !isReverse {
		page, err := s.session.ListKeyPage(ctx, prefix, "", limit)
		return page.Keys, err
	}
	for entry, err := range s.session.List(ctx, prefix, client.KeysOnly()) {
		if err != nil {
			return nil, err
		}
		keys = append(keys[max(0, len(keys)+1-limit):], entry.Key)
	}
	slices.Reverse(keys)
	return keys, nil
}

// moveEntries fails with kv.ErrConditionFailed if any of entries has changed.
func (s *scheduler) moveEntries(ctx context.Context, entries []kv.Entry, source, destination string) (uint64, error) {
	var txn client.Txn
	for _, entry := range entries {
		txn.Conditions = append(txn.Conditions, client.IfVersion(entry.Key, entry.ModifiedVersion))
		txn.Operations = append(txn.Operations,
			client.DeleteOperation(entry.Key), client.PutOperation(destination+strings.TrimPrefix(entry.Key, source), entry.Value))
	}
	result, err := s.session.Commit(ctx, txn)
	return result.Token.Version, err
}

func (s *scheduler) MoveFirst(ctx context.Context, source, destination string) (move target.Move, err error) {
	for ; ; move.ConflictCount++ {
		entries, err := s.ListRange(ctx, source, 1, false)
		if err != nil {
			return move, err
		}
		if len(entries) == 0 {
			return move, kv.ErrNotFound
		}
		move.Name, move.Value = strings.TrimPrefix(entries[0].Key, source), entries[0].Value
		if move.Version, err = s.moveEntries(ctx, entries, source, destination); !errors.Is(err, kv.ErrConditionFailed) {
			return move, err
		}
	}
}

func (s *scheduler) MovePrefix(ctx context.Context, source, destination string) (version uint64, err error) {
	for {
		entries, err := session{s.session}.List(ctx, source, version)
		if err != nil || len(entries) == 0 {
			return version, err
		}
		switch movedVersion, err := s.moveEntries(ctx, entries, source, destination); {
		case err == nil:
			version = movedVersion
		case !errors.Is(err, kv.ErrConditionFailed):
			return 0, err
		}
	}
}

func formatSegmentKey(prefix string, index int64) string { return fmt.Sprint(prefix, index) }

func (s *scheduler) AppendEvent(ctx context.Context, prefix string, event []byte) (uint64, error) {
	for {
		index := s.segmentIndex.Load()
		result, err := s.session.Commit(ctx, client.Txn{Operations: []client.Operation{client.AppendOperation(formatSegmentKey(prefix, index), event)}})
		if !errors.Is(err, kv.ErrTooLarge) {
			return result.Token.Version, err
		}
		s.segmentIndex.CompareAndSwap(index, index+1)
	}
}

func (s *scheduler) FollowEvents(ctx context.Context, prefix string, _ uint64) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		for index := int64(0); ; index++ {
			remainingBytes := segmentBytes
			// Each entry ends at a snapshot, and so has whole events.
			for entry, err := range s.session.Follow(ctx, formatSegmentKey(prefix, index), 0) {
				if err != nil {
					yield(nil, err)
					return
				}
				for event := range slices.Chunk(entry.Value, target.EventBytes) {
					if !yield(event, nil) {
						return
					}
				}
				if remainingBytes -= len(entry.Value); remainingBytes == 0 {
					break
				}
			}
		}
	}
}

// lock queues its contenders by the versions of their leased keys.
type lock struct {
	session     *client.Session
	lease       *client.Lease
	prefix, key string
}

func (s *scheduler) OpenLock(ctx context.Context, name string) (target.Lock, error) {
	lease, err := s.session.GrantLease(ctx, lockLeaseTTL)
	if err != nil {
		return nil, err
	}
	return lock{s.session, lease, name + "/", fmt.Sprint(name, "/", lease.ID())}, nil
}

func (l lock) Acquire(ctx context.Context) (uint64, error) {
	result, err := l.session.Commit(ctx, client.Txn{Operations: []client.Operation{client.PutWithLeaseOperation(l.key, nil, l.lease.ID())}})
	for err == nil {
		var predecessor kv.Entry
		for entry, err := range l.session.List(ctx, l.prefix, client.KeysOnly()) {
			if err != nil {
				return 0, err
			}
			if entry.ModifiedVersion < result.Token.Version && entry.ModifiedVersion > predecessor.ModifiedVersion {
				predecessor = entry
			}
		}
		if predecessor.Key == "" {
			return result.Token.Version, l.lease.Err()
		}
		err = l.waitForChange(ctx, predecessor)
	}
	return 0, err
}

// waitForChange returns when the key of earlier is deleted, or written again by a contender that has queued again.
func (l lock) waitForChange(ctx context.Context, earlier kv.Entry) error {
	for batch, err := range l.session.Watch(ctx, client.WatchKey(earlier.Key)) {
		if err != nil || len(batch.Entries) == 0 || !batch.Entries[0].Found || batch.Entries[0].ModifiedVersion != earlier.ModifiedVersion {
			return err
		}
	}
	return context.Cause(ctx)
}

func (l lock) Release(ctx context.Context) error {
	_, err := l.session.Delete(ctx, l.key)
	return err
}

func (l lock) Close(ctx context.Context) error {
	_, err := l.lease.Revoke(ctx)
	return err
}
