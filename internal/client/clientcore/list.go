package clientcore

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

// maxListPrefetchBytes bounds the chunked values that a listing fetches ahead of its consumer.
const maxListPrefetchBytes = 8 << 20

// listing is the state of one iteration.
type listing struct {
	session *Session
	request wire.List
	// The current page. items[index] is zero for an entry without a value to return.
	entries  []kv.Entry
	items    []kv.Item
	snapshot kv.Token
	// loadedCount is the number of the page's entries whose values were fetched.
	loadedCount int
}

// ListPrefix yields the keys that start with prefix, in order and from one snapshot, which it returns.
// The error is nil when the listing is complete or yield returned false.
func (s *Session) ListPrefix(
	ctx context.Context, required Requirement, prefix string, options ReadOptions, yield func(kv.Entry, error) bool,
) (kv.Token, error) {
	if err := kv.CheckLimit("prefix size in bytes", len(prefix), kv.MaxKeyBytes); err != nil {
		return kv.Token{}, err
	}
	l := listing{session: s, request: wire.List{
		Prefix: []byte(prefix), OneLevel: options.HasAny(OptionOneLevel), KeysOnly: options.HasAny(OptionKeysOnly),
	}}
	var unpin func()
	releasePin := func() {
		if unpin != nil {
			unpin()
		}
	}
	defer releasePin()
	// The listing can restart until its first yield.
	err := s.restartOnExpiry(ctx, required, func() (err error) {
		releasePin()
		l.request.Start = nil
		if err := l.readPage(ctx, required); err != nil {
			return err
		}
		isComplete := len(l.request.Start) == 0 && !slices.ContainsFunc(l.items, kv.Item.IsChunked)
		if !isComplete && required.Freshness.Mode != wire.ModeExact {
			if unpin, err = s.startPin(ctx, l.snapshot); err != nil {
				return err
			}
		}
		return l.loadValues(ctx)
	})
	snapshot := l.snapshot
	for ; err == nil; err = l.readPage(ctx, NewExactRequirement(snapshot)) {
		isStopped, err := l.yieldPage(ctx, yield)
		if isStopped || err != nil || len(l.request.Start) == 0 {
			return snapshot, s.finishRead(required, err)
		}
	}
	return kv.Token{}, err
}

// ListKeyPage returns at most maxKeyCount keys that have prefix, from start on, and the start of the next page.
func (s *Session) ListKeyPage(ctx context.Context, required Requirement, prefix, start string, maxKeyCount int) (keys []string, next string, err error) {
	if maxKeyCount < 1 {
		return nil, "", kv.Errorf(kv.CodeInvalidArgument, "maxKeyCount is %d: expected at least 1", maxKeyCount)
	}
	if err := kv.CheckLimit("size in bytes of the prefix or start key", max(len(prefix), len(start)), kv.MaxKeyBytes); err != nil {
		return nil, "", err
	}
	l := listing{session: s, request: wire.List{
		Prefix: []byte(prefix), Start: []byte(start), KeysOnly: true, MaxEntries: uint32(min(maxKeyCount, wire.MaxPageEntries)),
	}}
	if err := s.RunRead(ctx, required, func() error { return l.readPage(ctx, required) }); err != nil {
		return nil, "", err
	}
	for _, entry := range l.entries {
		keys = append(keys, entry.Key)
	}
	return keys, string(l.request.Start), nil
}

// readPage reads the page at request.Start, and sets request.Start to the next page's.
func (l *listing) readPage(ctx context.Context, required Requirement) (err error) {
	var reply wire.ListReply
	l.request.Freshness = required.Freshness
	l.snapshot, err = l.session.sendRead(ctx, required, exchange{&l.request, &l.request.Timeout, &reply}, &reply.Version,
		func() error { return validatePage(&l.request, &reply) })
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

func (l *listing) yieldPage(ctx context.Context, yield func(kv.Entry, error) bool) (isStopped bool, err error) {
	for index := range l.entries {
		if index == l.loadedCount {
			if err := l.loadValues(ctx); err != nil {
				return false, err
			}
		}
		if !yield(l.entries[index], nil) {
			return true, nil
		}
		l.entries[index] = kv.Entry{}
	}
	return false, nil
}
