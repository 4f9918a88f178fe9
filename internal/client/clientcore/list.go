package clientcore

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

// maxListPrefetchBytes bounds the chunked values that a listing fetches ahead of its consumer.
const maxListPrefetchBytes = 8 << 20

var errRangeUnsupported = kv.Errorf(kv.CodeInvalidArgument,
	"a count, a reverse listing and an end key need a broker of release 0.9.0 or later: upgrade the broker to which this client connects")

// listing is the state of one iteration.
type listing struct {
	session  *Session
	request  wire.List
	page     wire.EncodedListReply
	snapshot kv.Token
	// limit, unless it is zero, is how many more entries may be yielded.
	limit int
	// chunkedItems holds the page's chunked items that were not yielded yet. loadedEntries has the values of the first of them.
	chunkedItems  []wire.ListEntry
	loadedEntries []kv.Entry
}

func newListRequest(prefix string, options ReadOptions) wire.List {
	return wire.List{
		Prefix: []byte(prefix), Start: []byte(options.Start), End: []byte(options.End),
		OneLevel: options.HasAny(OptionOneLevel), KeysOnly: options.HasAny(OptionKeysOnly), IsReverse: options.HasAny(OptionReverse),
	}
}

// CountKeys returns the number of keys that ListPrefix would yield, and their snapshot.
func (s *Session) CountKeys(ctx context.Context, required Requirement, prefix string, options ReadOptions) (int, kv.Token, error) {
	request := newListRequest(prefix, options)
	request.Freshness, request.IsCount = required.Freshness, true
	if err := request.Validate(); err != nil {
		return 0, kv.Token{}, err
	}
	var reply wire.CountReply
	var snapshot kv.Token
	if err := s.RunRead(ctx, required, func() (err error) {
		snapshot, err = s.sendRead(ctx, required, exchange{&request, &request.Timeout, &reply}, &reply.Version, skipValidation)
		return err
	}); err != nil {
		return 0, kv.Token{}, err
	}
	return int(min(reply.KeyCount, uint64(cmp.Or(options.Limit, math.MaxInt)))), snapshot, nil
}

// ListPrefix yields the keys that start with prefix, in order and from one snapshot, which it returns.
// The error is nil when the listing is complete or yield returned false.
func (s *Session) ListPrefix(
	ctx context.Context, required Requirement, prefix string, options ReadOptions, yield func(kv.Entry, error) bool,
) (kv.Token, error) {
	l := listing{session: s, request: newListRequest(prefix, options), limit: options.Limit}
	if err := l.request.Validate(); err != nil {
		return kv.Token{}, err
	}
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
		l.request = newListRequest(prefix, options)
		if err := l.readPage(ctx, required); err != nil {
			return err
		}
		isComplete := (len(l.page.Next) == 0 || l.limit > 0 && l.page.EntryCount >= l.limit) && len(l.chunkedItems) == 0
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
		if isStopped || err != nil || len(l.page.Next) == 0 {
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
	for key := range l.page.All() {
		keys = append(keys, string(key))
	}
	return keys, string(l.request.Start), nil
}

// readPage reads the page of request, and sets request.Start, or request.End in reverse, to the next page's.
func (l *listing) readPage(ctx context.Context, required Requirement) (err error) {
	l.request.Freshness = required.Freshness
	if l.limit > 0 {
		l.request.MaxEntries = uint32(min(l.limit, math.MaxInt32))
	}
	l.snapshot, err = l.session.sendRead(ctx, required, exchange{&l.request, &l.request.Timeout, &l.page}, &l.page.Version, l.inspectPage)
	if err == nil && l.request.IsReverse {
		l.request.End = bytes.Clone(l.page.Next)
	} else if err == nil {
		l.request.Start = bytes.Clone(l.page.Next)
	}
	return err
}

// inspectPage validates page, and finds its chunked items.
func (l *listing) inspectPage() error {
	l.chunkedItems, l.loadedEntries = nil, nil
	if err := l.validateProgress(); err != nil || l.request.KeysOnly {
		return err
	}
	for key, item := range l.page.All() {
		if err := validateItem(&item); err != nil {
			return err
		}
		if item.IsChunked() {
			l.chunkedItems = append(l.chunkedItems, wire.ListEntry{Key: key, Item: item})
		}
	}
	return nil
}

func (l *listing) validateProgress() error {
	if !l.request.IsReverse {
		return validateNextKey(l.request.Start, l.page.Next)
	}
	if len(l.request.End) > 0 && bytes.Compare(l.page.Next, l.request.End) >= 0 {
		return fmt.Errorf("%w: next page ends at %.64q, not before %.64q", wire.ErrMalformed, l.page.Next, l.request.End)
	}
	return nil
}

func validateNextKey(start, next []byte) error {
	if len(next) > 0 && bytes.Compare(next, start) <= 0 {
		return fmt.Errorf("%w: next page starts at %.64q, not after %.64q", wire.ErrMalformed, next, start)
	}
	return nil
}

// loadValues fetches the values of the first chunkedItems, up to about maxListPrefetchBytes.
func (l *listing) loadValues(ctx context.Context) error {
	var items []kv.Item
	for valueBytes := 0; len(items) < len(l.chunkedItems) && valueBytes < maxListPrefetchBytes; {
		listed := l.chunkedItems[len(items)]
		l.loadedEntries, items = append(l.loadedEntries, newEntry(string(listed.Key), listed.Item, l.snapshot)), append(items, listed.Item)
		valueBytes += int(listed.Item.Size)
	}
	return l.session.fetchChunkedValues(ctx, l.loadedEntries, items)
}

func (l *listing) yieldPage(ctx context.Context, yield func(kv.Entry, error) bool) (isStopped bool, err error) {
	for key, item := range l.page.All() {
		entry := kv.Entry{Key: string(key), Found: true, IsPrefix: !item.Exists(), ModifiedVersion: item.Version, Snapshot: l.snapshot}
		switch {
		case l.request.KeysOnly || entry.IsPrefix:
		case !item.IsChunked():
			entry.Value = item.Data
		default:
			if len(l.loadedEntries) == 0 {
				if err := l.loadValues(ctx); err != nil {
					return false, err
				}
			}
			entry, l.loadedEntries[0] = l.loadedEntries[0], kv.Entry{}
			l.chunkedItems, l.loadedEntries = l.chunkedItems[1:], l.loadedEntries[1:]
		}
		if !yield(entry, nil) || l.limit == 1 {
			return true, nil
		}
		l.limit = max(l.limit-1, 0)
	}
	return false, nil
}
