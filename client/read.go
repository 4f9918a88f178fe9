package client

import (
	"context"
	"iter"

	"holloway.example/rootcast/internal/client/clientcore"
)

// Get reads one key. For an absent key it returns ErrNotFound and an Entry whose Snapshot is set.
func (s *Session) Get(ctx context.Context, key string, options ...ReadOption) (Entry, error) {
	required, err := s.parseRequirement(options)
	if err != nil {
		return Entry{}, err
	}
	if err := s.client.readLimiter.acquire(ctx, key, 1); err != nil {
		return Entry{}, err
	}
	defer s.client.readLimiter.release(1)
	return s.core.ReadKey(ctx, required, key)
}

// GetMany reads keys from one snapshot and returns one Entry for each, in order.
// An absent key is not an error: see Entry.Found. The values share one allocation.
func (s *Session) GetMany(ctx context.Context, keys []string, options ...ReadOption) ([]Entry, error) {
	required, err := s.parseRequirement(options)
	if err != nil {
		return nil, err
	}
	return s.readKeys(ctx, required, keys)
}

func (s *Session) readKeys(ctx context.Context, required clientcore.Requirement, keys []string) ([]Entry, error) {
	if cost := min(len(keys), maxReadCost); cost > 0 {
		if err := s.client.readLimiter.acquire(ctx, keys[0], cost); err != nil {
			return nil, err
		}
		defer s.client.readLimiter.release(cost)
	}
	return s.core.ReadKeys(ctx, required, keys)
}

// GetFrom is Get for the bytes of the value from offset on. It does not transfer the
// earlier bytes of a large value. An offset past the end fails with ErrInvalidArgument.
func (s *Session) GetFrom(ctx context.Context, key string, offset int, options ...ReadOption) (Entry, error) {
	required, err := s.parseRequirement(options)
	if err != nil {
		return Entry{}, err
	}
	return s.core.ReadSuffix(ctx, required, key, offset)
}

// WaitForVersion returns once the broker has a snapshot at least as new as token and as the session.
func (s *Session) WaitForVersion(ctx context.Context, token Token) error {
	_, err := s.GetMany(ctx, nil, AtLeast(token))
	return err
}

// WaitForKey returns key from a fresh enough snapshot in which it is present. If ctx ends first, the error is retryable.
func (s *Session) WaitForKey(ctx context.Context, key string, options ...ReadOption) (Entry, error) {
	required, err := s.parseRequirement(options)
	if err != nil {
		return Entry{}, err
	}
	return s.core.WaitForKey(ctx, required, key)
}

// List yields the keys that start with prefix, in order and from one snapshot.
// The empty prefix lists the whole store. An error is the last element. Each
// iteration is a new read, and keeps its snapshot pinned until it ends.
func (s *Session) List(ctx context.Context, prefix string, options ...ReadOption) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		merged, err := mergeOptions(options, freshnessOptions|listingOptions)
		if err == nil {
			_, err = s.core.ListPrefix(ctx, s.core.BuildRequirement(merged), prefix, merged, yield)
		}
		if err != nil {
			yield(Entry{}, err)
		}
	}
}

// KeyPage is a result of ListKeyPage.
type KeyPage struct {
	Keys []string
	// Next is the start of the next page, or empty after the last page.
	Next string
}

// ListKeyPage returns, in order, at most maxKeyCount of the keys that have prefix and are not
// below start. Unlike List it pins nothing, so each page may come from a newer snapshot.
func (s *Session) ListKeyPage(ctx context.Context, prefix, start string, maxKeyCount int, options ...ReadOption) (KeyPage, error) {
	required, err := s.parseRequirement(options)
	if err != nil {
		return KeyPage{}, err
	}
	keys, next, err := s.core.ListKeyPage(ctx, required, prefix, start, maxKeyCount)
	return KeyPage{Keys: keys, Next: next}, err
}
