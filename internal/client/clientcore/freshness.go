package clientcore

import (
	"context"
	"errors"
	"fmt"
	"time"

	"holloway.example/rootcast/internal/client/retry"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

// OptionKind is a bit set of read options.
type OptionKind uint16

// Each is the option of the same name in package client.
const (
	OptionAtLeast OptionKind = 1 << iota
	OptionLatest
	OptionMaxStaleness
	OptionEventual
	OptionOneLevel
	OptionKeysOnly
	OptionStart
	OptionEnd
	OptionLimit
	OptionReverse
)

// ReadOptions is a combination of options. Token belongs to OptionAtLeast, and Staleness to OptionMaxStaleness.
type ReadOptions struct {
	Kind      OptionKind
	Token     kv.Token
	Staleness time.Duration
	// Start, End and Limit are zero without their options.
	Start, End string
	Limit      int
}

// HasAny reports whether one of kinds is set.
func (o ReadOptions) HasAny(kinds OptionKind) bool { return o.Kind&kinds != 0 }

// Requirement is the snapshot that one read needs.
type Requirement struct {
	Freshness wire.Freshness
	// Token is the caller's token, if any. Its store must be the connection's.
	Token kv.Token
	// establishes is true if the call's success ends the session's reading at Latest.
	establishes bool
}

// BuildRequirement applies the session's rules to merged options.
func (s *Session) BuildRequirement(options ReadOptions) Requirement {
	if options.HasAny(OptionEventual) {
		return Requirement{}
	}
	isEstablished := s.isEstablished.Load()
	freshness := wire.Freshness{Version: max(s.version.Load(), options.Token.Version)}
	switch {
	case options.HasAny(OptionMaxStaleness):
		// The wire format rounds up, which would weaken the bound.
		freshness.Mode, freshness.Staleness = wire.ModeMaxStaleness, options.Staleness.Truncate(time.Millisecond)
	case options.HasAny(OptionLatest) || !isEstablished && !options.HasAny(OptionAtLeast):
		freshness.Mode = wire.ModeLatest
	}
	return Requirement{
		Freshness:   freshness,
		Token:       options.Token,
		establishes: freshness.Mode == wire.ModeLatest || options.HasAny(OptionAtLeast),
	}
}

// NewExactRequirement requires exactly the snapshot of token.
func NewExactRequirement(token kv.Token) Requirement {
	return Requirement{Freshness: wire.Freshness{Mode: wire.ModeExact, Version: token.Version}, Token: token}
}

// sendRead is sendRequest for a request that reads the snapshot at *version, which may be a field of its reply.
// It raises the session's token to that version, and returns it as the broker sent it.
func (s *Session) sendRead(ctx context.Context, required Requirement, e exchange, version *uint64, validateReply func() error) (kv.Token, error) {
	connection, err := s.sendRequest(ctx, required.Token, 0, e, validateReply)
	if err == nil {
		raiseTo(&connection.headVersion, *version)
		return s.raiseToken(*version, false), nil
	}
	// A broker's ErrNotFresh already names both versions.
	if kv.IsRetryable(err) && !errors.Is(err, kv.ErrNotFresh) {
		err = fmt.Errorf("%w; %s", err, describeVersions(required.Freshness, connection))
	}
	return kv.Token{}, err
}

func describeVersions(freshness wire.Freshness, connection *Connection) string {
	required := fmt.Sprintf("the read requires version %d", freshness.Version)
	if freshness.Mode == wire.ModeLatest {
		required = fmt.Sprintf("the read requires the latest version (at least %d)", freshness.Version)
	}
	if connection == nil {
		return required + ", and no broker reported its version"
	}
	return fmt.Sprintf("%s, and the broker last reported version %d", required, connection.headVersion.Load())
}

// RunRead runs a whole call, all of whose requests are sent by read. It repeats read if its snapshot expires.
func (s *Session) RunRead(ctx context.Context, required Requirement, read func() error) error {
	return s.finishRead(required, s.restartOnExpiry(ctx, required, read))
}

// finishRead takes the result of a whole call, and returns it. A call that fails
// after its first reply has shown the caller nothing, so its retry reads at Latest again.
func (s *Session) finishRead(required Requirement, err error) error {
	if err == nil {
		s.raiseToken(0, required.establishes)
	}
	return err
}

// restartOnExpiry repeats read until its snapshot outlives it, so that only exact-version reads see expiry.
func (s *Session) restartOnExpiry(ctx context.Context, required Requirement, read func() error) error {
	var backoff retry.Backoff
	for {
		err := read()
		if err == nil || required.Freshness.Mode == wire.ModeExact || !errors.Is(err, kv.ErrSnapshotExpired) {
			return err
		}
		if !s.Client.Sleep(ctx, s.Client.drawDuration(backoff.NextRange())) {
			return fmt.Errorf("%w: the read requires version %d, and each snapshot expired during the read: %s (%w)",
				kv.ErrNotFresh, required.Freshness.Version, err.Error(), ctx.Err())
		}
	}
}
