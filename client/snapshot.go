package client

import (
	"context"
	"iter"
	"runtime"
	"sync/atomic"

	"holloway.example/rootcast/internal/client/clientcore"
	"holloway.example/rootcast/internal/model/kv"
)

// Snapshot reads at exactly one version, or fails with ErrSnapshotExpired. It
// renews a pin on that version until Close. It is safe for concurrent use.
type Snapshot struct {
	session  *clientcore.Session
	token    Token
	isClosed atomic.Bool
	unpin    func()
}

// Snapshot pins a snapshot that is as fresh as options require. The caller must Close it.
func (s *Session) Snapshot(ctx context.Context, options ...ReadOption) (*Snapshot, error) {
	required, err := s.parseRequirement(options)
	if err != nil {
		return nil, err
	}
	token, unpin, err := s.core.PinSnapshot(ctx, required)
	if err != nil {
		return nil, err
	}
	return s.newSnapshot(token, unpin), nil
}

// SnapshotAt pins exactly the version of token, which may be older than the
// session's. It waits for a version that the broker does not have yet.
func (s *Session) SnapshotAt(ctx context.Context, token Token) (*Snapshot, error) {
	unpin, err := s.core.PinVersion(ctx, token)
	if err != nil {
		return nil, err
	}
	return s.newSnapshot(token, unpin), nil
}

func (s *Session) newSnapshot(token Token, unpin func()) *Snapshot {
	snapshot := &Snapshot{session: &s.core, token: token, unpin: unpin}
	// A handle that is dropped without Close must not hold a member's memory forever.
	runtime.AddCleanup(snapshot, func(unpin func()) { unpin() }, unpin)
	return snapshot
}

// Token names the snapshot.
func (s *Snapshot) Token() Token { return s.token }

// Close releases the pin. Later reads fail with ErrSnapshotExpired.
func (s *Snapshot) Close() {
	s.isClosed.Store(true)
	s.unpin()
}

func (s *Snapshot) checkOpen() error {
	if s.isClosed.Load() {
		return kv.Errorf(kv.CodeSnapshotExpired, "snapshot %s is closed", s.token)
	}
	return nil
}

// Get is Session.Get at the snapshot's version.
func (s *Snapshot) Get(ctx context.Context, key string) (Entry, error) {
	if err := s.checkOpen(); err != nil {
		return Entry{}, err
	}
	return s.session.ReadKey(ctx, clientcore.NewExactRequirement(s.token), key)
}

// GetMany is Session.GetMany at the snapshot's version.
func (s *Snapshot) GetMany(ctx context.Context, keys []string) ([]Entry, error) {
	if err := s.checkOpen(); err != nil {
		return nil, err
	}
	return s.session.ReadKeys(ctx, clientcore.NewExactRequirement(s.token), keys)
}

// List is Session.List at the snapshot's version. It takes no freshness option.
func (s *Snapshot) List(ctx context.Context, prefix string, options ...ReadOption) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		defer runtime.KeepAlive(s) // the pin must outlive a slow consumer
		merged, err := mergeOptions(options, listingOptions)
		if err == nil {
			err = s.checkOpen()
		}
		if err == nil {
			_, err = s.session.ListPrefix(ctx, clientcore.NewExactRequirement(s.token), prefix, merged, yield)
		}
		if err != nil {
			yield(Entry{}, err)
		}
	}
}
