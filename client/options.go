package client

import (
	"time"

	"holloway.example/rootcast/internal/client/clientcore"
	"holloway.example/rootcast/internal/model/kv"
)

// ReadOption changes the freshness of a read, or the shape of a listing. AtLeast
// combines with Latest or MaxStaleness. Other freshness options exclude each other.
type ReadOption struct {
	kind      clientcore.OptionKind
	token     Token
	staleness time.Duration
	key       string
	limit     int
}

const (
	freshnessOptions = clientcore.OptionAtLeast | clientcore.OptionLatest | clientcore.OptionMaxStaleness | clientcore.OptionEventual
	listingOptions   = clientcore.OptionOneLevel | clientcore.OptionKeysOnly |
		clientcore.OptionStart | clientcore.OptionEnd | clientcore.OptionLimit | clientcore.OptionReverse
)

// AtLeast reads a snapshot at least as new as token and as the session. A
// successful read hands token to the session.
func AtLeast(token Token) ReadOption { return ReadOption{kind: clientcore.OptionAtLeast, token: token} }

// Latest reads a snapshot that has every commit acknowledged before the read began. It needs a majority.
func Latest() ReadOption { return ReadOption{kind: clientcore.OptionLatest} }

// MaxStaleness reads a snapshot that has every commit acknowledged more than
// staleness before the read began, and is at least as new as the session's token.
func MaxStaleness(staleness time.Duration) ReadOption {
	return ReadOption{kind: clientcore.OptionMaxStaleness, staleness: staleness}
}

// Eventual reads a snapshot that the broker can serve without waiting, even if it is older than the session's token.
func Eventual() ReadOption { return ReadOption{kind: clientcore.OptionEventual} }

// OneLevel makes List return one entry with IsPrefix for all the keys under each deeper component.
func OneLevel() ReadOption { return ReadOption{kind: clientcore.OptionOneLevel} }

// KeysOnly makes List omit values. The broker still fetches those of up to 2 KiB, which are inside the tree's nodes.
func KeysOnly() ReadOption { return ReadOption{kind: clientcore.OptionKeysOnly} }

// mergeOptions combines options, whose kinds must be in allowed.
func mergeOptions(options []ReadOption, allowed clientcore.OptionKind) (merged clientcore.ReadOptions, err error) {
	for _, option := range options {
		switch option.kind {
		case clientcore.OptionAtLeast:
			if err := clientcore.ValidateToken(option.token); err != nil {
				return merged, err
			}
			merged.Token, err = merged.Token.Merge(option.token)
			if err != nil {
				return merged, err
			}
		case clientcore.OptionMaxStaleness:
			if option.staleness < 0 {
				return merged, kv.Errorf(kv.CodeInvalidArgument, "maximum staleness %s is negative", option.staleness)
			}
			if !merged.HasAny(clientcore.OptionMaxStaleness) || option.staleness < merged.Staleness {
				merged.Staleness = option.staleness
			}
		case clientcore.OptionStart:
			merged.Start = option.key
		case clientcore.OptionEnd:
			merged.End = option.key
		case clientcore.OptionLimit:
			if option.limit < 1 {
				return merged, kv.Errorf(kv.CodeInvalidArgument, "limit is %d: expected at least 1", option.limit)
			}
			merged.Limit = option.limit
		default:
		}
		merged.Kind |= option.kind
	}
	switch {
	case merged.HasAny(listingOptions &^ allowed):
		err = kv.Errorf(kv.CodeInvalidArgument, "the options OneLevel, KeysOnly, Start, End, Limit and Reverse apply only to List and Count")
	case merged.HasAny(freshnessOptions &^ allowed):
		err = kv.Errorf(kv.CodeInvalidArgument, "a Snapshot has an exact version and takes no freshness option")
	case merged.HasAny(clientcore.OptionEventual) && merged.HasAny(freshnessOptions&^clientcore.OptionEventual):
		err = kv.Errorf(kv.CodeInvalidArgument, "the option Eventual excludes every other freshness option")
	case merged.HasAny(clientcore.OptionLatest) && merged.HasAny(clientcore.OptionMaxStaleness):
		err = kv.Errorf(kv.CodeInvalidArgument, "the options Latest and MaxStaleness exclude each other")
	}
	return merged, err
}

func (s *Session) parseRequirement(options []ReadOption) (clientcore.Requirement, error) {
	merged, err := mergeOptions(options, freshnessOptions)
	return s.core.BuildRequirement(merged), err
}
