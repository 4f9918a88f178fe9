package client

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"slices"
	"time"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/wire"
)

// maxListPrefetchBytes bounds the chunked values that a listing fetches ahead of its consumer.
const maxListPrefetchBytes = 8 << 20

// List yields the keys that start with prefix, in order and from one snapshot.
// The empty prefix lists the whole store. An error is the last element. Each
// iteration is a new read, and keeps its snapshot pinned until it ends.
func (s *Session) List(ctx context.Context, prefix string, options ...ReadOption) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		merged, err := mergeOptions(options, freshnessOptions|listingOptions)
		if err == nil {
			required := s.buildRequirement(merged)
			err = s.finishRead(required, s.listPrefix(ctx, required, prefix, merged, yield))
		}
		if err != nil {
			yield(Entry{}, err)
		}
	}
}

// listing is the state of one iteration.
type listing struct {
	session *Session
	request wire.List
	// The current page. items[index] is zero for an entry without a value to return.
	entries  []Entry
	items    []kv.Item
	snapshot Token
	// loadedCount is the number of the page's entries whose values were fetched.
	loadedCount int
}

// listPrefix returns nil when the listing is complete or yield returned false.
func (s *Session) listPrefix(
	ctx context.Context, required requirement, prefix string, options ReadOption, yield func(Entry, error) bool,
) error {
	if err := kv.CheckLimit("prefix size in bytes", len(prefix), kv.MaxKeyBytes); err != nil {
		return err
	}
	l := listing{session: s, request: wire.List{
		Prefix: []byte(prefix), OneLevel: options.hasAny(optionOneLevel), KeysOnly: options.hasAny(optionKeysOnly),
	}}
	var pinned *Snapshot
	releasePin := func() {
		if pinned != nil {
			pinned.Close()
		}
	}
	defer releasePin()
	// The listing can restart until its first yield.
	err := restartOnExpiry(ctx, required, func() (err error) {
		releasePin()
		l.request.Start = nil
		if err := l.readPage(ctx, required); err != nil {
			return err
		}
		isComplete := len(l.request.Start) == 0 && !slices.ContainsFunc(l.items, kv.Item.IsChunked)
		if !isComplete && required.freshness.Mode != wire.ModeExact {
			if pinned, err = s.pinSnapshot(ctx, l.snapshot); err != nil {
				return err
			}
		}
		return l.loadValues(ctx)
	})
	if err != nil {
		return err
	}
	laterPages := newExactRequirement(l.snapshot)
	for {
		if isStopped, err := l.yieldPage(ctx, yield); isStopped || err != nil || len(l.request.Start) == 0 {
			return err
		}
		if err := l.readPage(ctx, laterPages); err != nil {
			return err
		}
	}
}

// readPage reads the page at request.Start, and sets request.Start to the next page's.
func (l *listing) readPage(ctx context.Context, required requirement) (err error) {
	var reply wire.ListReply
	l.snapshot, err = l.session.runRead(ctx, required, func(connection *connection, timeout time.Duration) (uint64, error) {
		l.request.Timeout, l.request.Freshness = timeout, required.freshness
		if err := connection.roundTrip(ctx, &l.request, timeout, &reply); err != nil {
			return 0, err
		}
		if err := validatePage(&l.request, &reply); err != nil {
			return 0, connection.rejectReply(err)
		}
		return reply.Version, nil
	})
	if err != nil {
		return err
	}
	l.request.Start = bytes.Clone(reply.Next)
	l.entries, l.items, l.loadedCount = l.entries[:0], l.items[:0], 0
	for _, listed := range reply.Entries {
		entry := newEntry(string(listed.Key), listed.Item, l.snapshot)
		entry.Found, entry.IsPrefix = true, !listed.Item.Exists()
		if l.request.KeysOnly {
			entry.Value, listed.Item = nil, kv.Item{}
		}
		l.entries, l.items = append(l.entries, entry), append(l.items, listed.Item)
	}
	return nil
}

func validatePage(request *wire.List, reply *wire.ListReply) error {
	if len(reply.Next) > 0 && bytes.Compare(reply.Next, request.Start) <= 0 {
		return fmt.Errorf("%w: next page starts at %.64q, not after %.64q", wire.ErrMalformed, reply.Next, request.Start)
	}
	if request.KeysOnly {
		return nil
	}
	for _, listed := range reply.Entries {
		if err := validateItem(listed.Item); err != nil {
			return err
		}
	}
	return nil
}

// loadValues fetches the page's next values, up to about maxListPrefetchBytes.
func (l *listing) loadValues(ctx context.Context) error {
	start := l.loadedCount
	for valueBytes := 0; l.loadedCount < len(l.entries) && valueBytes < maxListPrefetchBytes; l.loadedCount++ {
		valueBytes += int(l.items[l.loadedCount].Size)
	}
	return l.session.fetchChunkedValues(ctx, l.entries[start:l.loadedCount], l.items[start:l.loadedCount])
}

func (l *listing) yieldPage(ctx context.Context, yield func(Entry, error) bool) (isStopped bool, err error) {
	for index := range l.entries {
		if index == l.loadedCount {
			if err := l.loadValues(ctx); err != nil {
				return false, err
			}
		}
		if !yield(l.entries[index], nil) {
			return true, nil
		}
		l.entries[index] = Entry{}
	}
	return false, nil
}
