package client

import (
	"context"
	"runtime"
	"slices"

	"holloway.example/rootcast/internal/client/clientcore"
)

// Start makes List and Count omit the keys below key, which is a whole key and not relative to the prefix.
func Start(key string) ReadOption { return ReadOption{kind: clientcore.OptionStart, key: key} }

// End makes List and Count omit key and the keys above it, also with Reverse. The empty key is no bound.
func End(key string) ReadOption { return ReadOption{kind: clientcore.OptionEnd, key: key} }

// Limit makes List end after entryCount entries, and caps the result of Count. entryCount must be at least 1.
func Limit(entryCount int) ReadOption {
	return ReadOption{kind: clientcore.OptionLimit, limit: entryCount}
}

// Reverse makes List yield its entries in descending order.
func Reverse() ReadOption { return ReadOption{kind: clientcore.OptionReverse} }

// Count returns the number of entries that List would yield, in logarithmic time. It does not take OneLevel.
func (s *Session) Count(ctx context.Context, prefix string, options ...ReadOption) (int, error) {
	merged, err := mergeOptions(options, freshnessOptions|listingOptions)
	if err != nil {
		return 0, err
	}
	keyCount, _, err := s.core.CountKeys(ctx, s.core.BuildRequirement(merged), prefix, merged)
	return keyCount, err
}

// Count is Session.Count at the snapshot's version. It takes no freshness option.
func (s *Snapshot) Count(ctx context.Context, prefix string, options ...ReadOption) (int, error) {
	defer runtime.KeepAlive(s)
	merged, err := mergeOptions(options, listingOptions)
	if err == nil {
		err = s.checkOpen()
	}
	if err != nil {
		return 0, err
	}
	keyCount, _, err := s.session.CountKeys(ctx, clientcore.NewExactRequirement(s.token), prefix, merged)
	return keyCount, err
}

// List starts session.List, and passes all its entries to done, or none after an error.
func (p *Pipeline) List(ctx context.Context, session *Session, prefix string, done func([]Entry, error), options ...ReadOption) {
	merged, err := mergeOptions(options, freshnessOptions|listingOptions)
	startBackgroundCall(p, done, func() (entries []Entry, _ error) {
		if err == nil {
			_, err = session.core.ListPrefix(ctx, session.core.BuildRequirement(merged), prefix, merged, func(entry Entry, _ error) bool {
				entries = append(entries, entry)
				return true
			})
		}
		if err != nil {
			return nil, err
		}
		return entries, nil
	})
}

// Count starts session.Count, and passes its result to done.
func (p *Pipeline) Count(ctx context.Context, session *Session, prefix string, done func(int, error), options ...ReadOption) {
	options = slices.Clone(options)
	startBackgroundCall(p, done, func() (int, error) { return session.Count(ctx, prefix, options...) })
}

// startBackgroundCall runs call in a goroutine, and has Poll pass its result to done.
func startBackgroundCall[T any](p *Pipeline, done func(T, error), call func() (T, error)) {
	p.inFlightCount++
	p.runInBackground(func() func() {
		result, err := call()
		return func() {
			p.inFlightCount--
			done(result, err)
		}
	})
}
