package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/retry"
	"holloway.example/rootcast/internal/wire"
)

// ReadOption changes the freshness of a read, or the shape of a listing. AtLeast
// combines with Latest or MaxStaleness. Other freshness options exclude each other.
type ReadOption struct {
	kind      optionKind
	token     Token
	staleness time.Duration
}

// optionKind is a bit set.
type optionKind uint8

const (
	optionAtLeast optionKind = 1 << iota
	optionLatest
	optionMaxStaleness
	optionEventual
	optionOneLevel
	optionKeysOnly

	freshnessOptions = optionAtLeast | optionLatest | optionMaxStaleness | optionEventual
	listingOptions   = optionOneLevel | optionKeysOnly
)

// AtLeast reads a snapshot at least as new as token and as the session. A
// successful read hands token to the session.
func AtLeast(token Token) ReadOption { return ReadOption{kind: optionAtLeast, token: token} }

// Latest reads a snapshot that has every commit acknowledged before the read began. It needs a majority.
func Latest() ReadOption { return ReadOption{kind: optionLatest} }

// MaxStaleness reads a snapshot that has every commit acknowledged more than
// staleness before the read began, and is at least as new as the session's token.
func MaxStaleness(staleness time.Duration) ReadOption {
	return ReadOption{kind: optionMaxStaleness, staleness: staleness}
}

// Eventual reads the broker's current snapshot, even if it is older than the session's token.
func Eventual() ReadOption { return ReadOption{kind: optionEventual} }

// OneLevel makes List return one entry with IsPrefix for all the keys under each deeper component.
func OneLevel() ReadOption { return ReadOption{kind: optionOneLevel} }

// KeysOnly makes List omit values.
func KeysOnly() ReadOption { return ReadOption{kind: optionKeysOnly} }

// mergeOptions combines options, whose kinds must be in allowed.
func mergeOptions(options []ReadOption, allowed optionKind) (merged ReadOption, err error) {
	for _, option := range options {
		switch option.kind {
		case optionAtLeast:
			if err := validateToken(option.token); err != nil {
				return merged, err
			}
			if merged.token, err = merged.token.Merge(option.token); err != nil {
				return merged, err
			}
		case optionMaxStaleness:
			if option.staleness < 0 {
				return merged, kv.Errorf(kv.CodeInvalidArgument, "maximum staleness %s is negative", option.staleness)
			}
			if !merged.hasAny(optionMaxStaleness) || option.staleness < merged.staleness {
				merged.staleness = option.staleness
			}
		default:
		}
		merged.kind |= option.kind
	}
	switch {
	case merged.hasAny(listingOptions &^ allowed):
		err = kv.Errorf(kv.CodeInvalidArgument, "the options OneLevel and KeysOnly apply only to List")
	case merged.hasAny(freshnessOptions &^ allowed):
		err = kv.Errorf(kv.CodeInvalidArgument, "a Snapshot has an exact version and takes no freshness option")
	case merged.hasAny(optionEventual) && merged.hasAny(freshnessOptions&^optionEventual):
		err = kv.Errorf(kv.CodeInvalidArgument, "the option Eventual excludes every other freshness option")
	case merged.hasAny(optionLatest) && merged.hasAny(optionMaxStaleness):
		err = kv.Errorf(kv.CodeInvalidArgument, "the options Latest and MaxStaleness exclude each other")
	}
	return merged, err
}

func (o ReadOption) hasAny(kinds optionKind) bool { return o.kind&kinds != 0 }

// requirement is the snapshot that one read needs.
type requirement struct {
	freshness wire.Freshness
	// token is the caller's token, if any. Its store must be the connection's.
	token Token
	// establishes is true if the call's success ends the session's reading at Latest.
	establishes bool
}

// buildRequirement applies the session's rules to merged options.
func (s *Session) buildRequirement(options ReadOption) requirement {
	if options.hasAny(optionEventual) {
		return requirement{}
	}
	isEstablished := s.isEstablished.Load()
	freshness := wire.Freshness{Version: max(s.version.Load(), options.token.Version)}
	switch {
	case options.hasAny(optionMaxStaleness):
		// The wire format rounds up, which would weaken the bound.
		freshness.Mode, freshness.Staleness = wire.ModeMaxStaleness, options.staleness.Truncate(time.Millisecond)
	case options.hasAny(optionLatest) || !isEstablished && !options.hasAny(optionAtLeast):
		freshness.Mode = wire.ModeLatest
	}
	return requirement{
		freshness:   freshness,
		token:       options.token,
		establishes: freshness.Mode == wire.ModeLatest || options.hasAny(optionAtLeast),
	}
}

func (s *Session) parseRequirement(options []ReadOption) (requirement, error) {
	merged, err := mergeOptions(options, freshnessOptions)
	return s.buildRequirement(merged), err
}

func newExactRequirement(token Token) requirement {
	return requirement{freshness: wire.Freshness{Mode: wire.ModeExact, Version: token.Version}, token: token}
}

// runRead retries attempt, which returns the version of its reply, and raises the
// session's token to it. A reply's version is reported as the broker sent it.
func (s *Session) runRead(
	ctx context.Context, required requirement, attempt func(*connection, time.Duration) (uint64, error),
) (Token, error) {
	var version uint64
	var lastConnection *connection
	attempts := retrier{client: s.client}
	err := attempts.run(ctx, func(connection *connection, timeout time.Duration) (err error) {
		if err := s.checkConnection(connection, required.token); err != nil {
			return err
		}
		lastConnection = connection
		if version, err = attempt(connection, timeout); err != nil {
			return err
		}
		raiseTo(&connection.headVersion, version)
		return s.bindConnection(connection)
	})
	if err == nil {
		return s.advance(version, false), nil
	}
	// A broker's ErrNotFresh already names both versions.
	if IsRetryable(err) && !errors.Is(err, ErrNotFresh) {
		err = fmt.Errorf("%w; %s", err, describeVersions(required.freshness, lastConnection))
	}
	return Token{}, err
}

// finishRead takes the result of a whole call, and returns it. A call that fails
// after its first reply has shown the caller nothing, so its retry reads at Latest again.
func (s *Session) finishRead(required requirement, err error) error {
	if err == nil {
		s.advance(0, required.establishes)
	}
	return err
}

func describeVersions(freshness wire.Freshness, connection *connection) string {
	required := fmt.Sprintf("the read requires version %d", freshness.Version)
	if freshness.Mode == wire.ModeLatest {
		required = fmt.Sprintf("the read requires the latest version (at least %d)", freshness.Version)
	}
	if connection == nil {
		return required + ", and no broker reported its version"
	}
	return fmt.Sprintf("%s, and the broker last reported version %d", required, connection.headVersion.Load())
}

// restartOnExpiry repeats read until its snapshot outlives it, so that only exact-version reads see expiry.
func restartOnExpiry(ctx context.Context, required requirement, read func() error) error {
	var backoff retry.Backoff
	for {
		err := read()
		if err == nil || required.freshness.Mode == wire.ModeExact || !errors.Is(err, ErrSnapshotExpired) {
			return err
		}
		if !sleepBeforeRetry(ctx, &backoff) {
			return fmt.Errorf("%w: the read requires version %d, and each snapshot expired during the read: %s (%w)",
				ErrNotFresh, required.freshness.Version, err.Error(), ctx.Err())
		}
	}
}
