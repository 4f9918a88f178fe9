package client

import (
	"context"
	"iter"
	"runtime"
	"sync/atomic"
	"time"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/wire"
)

const pinRenewalInterval = wire.PinDuration / 3

// Snapshot reads at exactly one version, or fails with ErrSnapshotExpired. It
// renews a pin on that version until Close. It is safe for concurrent use.
type Snapshot struct {
	session     *Session
	token       Token
	isClosed    atomic.Bool
	stopRenewal context.CancelFunc
}

// Snapshot pins a snapshot that is as fresh as options require. The caller must Close it.
func (s *Session) Snapshot(ctx context.Context, options ...ReadOption) (*Snapshot, error) {
	required, err := s.parseRequirement(options)
	if err != nil {
		return nil, err
	}
	var snapshot *Snapshot
	err = restartOnExpiry(ctx, required, func() error {
		token, err := s.readVersion(ctx, required)
		if err == nil {
			snapshot, err = s.pinSnapshot(ctx, token)
		}
		return err
	})
	return snapshot, s.finishRead(required, err)
}

// SnapshotAt pins exactly the version of token, which may be older than the
// session's. It waits for a version that the broker does not have yet.
func (s *Session) SnapshotAt(ctx context.Context, token Token) (*Snapshot, error) {
	if err := validateToken(token); err != nil {
		return nil, err
	}
	if _, err := s.readVersion(ctx, requirement{freshness: wire.Freshness{Version: token.Version}, token: token}); err != nil {
		return nil, err
	}
	return s.pinSnapshot(ctx, token)
}

// readVersion returns the token of a snapshot that satisfies required.
func (s *Session) readVersion(ctx context.Context, required requirement) (Token, error) {
	return s.runRead(ctx, required, func(connection *connection, timeout time.Duration) (uint64, error) {
		var reply wire.ReadReply
		err := connection.roundTrip(ctx, &wire.Read{Timeout: timeout, Freshness: required.freshness}, timeout, &reply)
		return reply.Version, err
	})
}

func (s *Session) pinSnapshot(ctx context.Context, token Token) (*Snapshot, error) {
	if err := s.sendPin(ctx, token); err != nil {
		return nil, err
	}
	renewalCtx, stopRenewal := context.WithCancel(s.client.lifetime)
	snapshot := &Snapshot{session: s, token: token, stopRenewal: stopRenewal}
	// A handle that is dropped without Close must not hold a member's memory forever.
	runtime.AddCleanup(snapshot, func(stop context.CancelFunc) { stop() }, stopRenewal)
	go s.renewPin(renewalCtx, token)
	return snapshot, nil
}

func (s *Session) sendPin(ctx context.Context, token Token) error {
	_, err := s.runRead(ctx, newExactRequirement(token), func(connection *connection, timeout time.Duration) (uint64, error) {
		request := &wire.Pin{Timeout: timeout, Version: token.Version}
		return token.Version, connection.roundTrip(ctx, request, timeout, new(wire.PinReply))
	})
	return err
}

// renewPin runs until ctx ends.
func (s *Session) renewPin(ctx context.Context, token Token) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(pinRenewalInterval):
		}
		// Reads report a lost pin. A refusal does not end the renewals, because the broker's next parent may have the version.
		_ = s.sendPin(ctx, token)
	}
}

// Token names the snapshot.
func (s *Snapshot) Token() Token { return s.token }

// Close stops renewing the pin. Later reads fail with ErrSnapshotExpired.
func (s *Snapshot) Close() {
	s.isClosed.Store(true)
	s.stopRenewal()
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
	return s.session.readKey(ctx, newExactRequirement(s.token), key)
}

// GetMany is Session.GetMany at the snapshot's version.
func (s *Snapshot) GetMany(ctx context.Context, keys []string) ([]Entry, error) {
	if err := s.checkOpen(); err != nil {
		return nil, err
	}
	return s.session.readKeys(ctx, newExactRequirement(s.token), keys)
}

// List is Session.List at the snapshot's version. It takes only OneLevel and KeysOnly.
func (s *Snapshot) List(ctx context.Context, prefix string, options ...ReadOption) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		defer runtime.KeepAlive(s) // the pin must outlive a slow consumer
		merged, err := mergeOptions(options, listingOptions)
		if err == nil {
			err = s.checkOpen()
		}
		if err == nil {
			err = s.session.listPrefix(ctx, newExactRequirement(s.token), prefix, merged, yield)
		}
		if err != nil {
			yield(Entry{}, err)
		}
	}
}
