// Package kv defines the data model that every other package shares: tokens,
// entries, transactions, errors and limits. It imports nothing of Rootcast.
package kv

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// StoreID identifies one history of versions. Anything that can lose history
// assigns a new one. Zero is never the ID of a store.
type StoreID uint64

// String returns the ID as 16 hexadecimal digits.
func (id StoreID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// Token names a snapshot of one store. As a freshness requirement it is a lower
// bound, so it never expires. The zero Token requires nothing.
type Token struct {
	Store   StoreID
	Version uint64
}

// firstVersionAlignment divides the version of every empty store, so a history shows whether its first versions are missing.
const firstVersionAlignment = 1000

// ComputeFirstVersion returns the version at which a store starts. A lease ID is a version, and the last version of an earlier
// store is unknown. No store averages one version a microsecond, so none has reached the result, which is below 2^53.
func ComputeFirstVersion(now time.Time) uint64 {
	return uint64(max(now.UnixMicro(), 0)) / firstVersionAlignment * firstVersionAlignment
}

// InferFirstVersion returns the version of the empty store, given that of one of its first 1,000 commits.
func InferFirstVersion(earlyVersion uint64) uint64 {
	return (max(earlyVersion, 1) - 1) / firstVersionAlignment * firstVersionAlignment
}

// IsZero reports whether the token names no snapshot.
func (t Token) IsZero() bool { return t == Token{} }

// String returns "<store ID>.<version>", which ParseToken accepts.
func (t Token) String() string { return t.Store.String() + "." + strconv.FormatUint(t.Version, 10) }

// ParseToken parses the output of Token.String. Its error matches ErrInvalidArgument.
func ParseToken(text string) (Token, error) {
	storeText, versionText, _ := strings.Cut(text, ".")
	store, storeErr := strconv.ParseUint(storeText, 16, 64)
	version, versionErr := strconv.ParseUint(versionText, 10, 64)
	if len(storeText) != 16 || storeErr != nil || versionErr != nil || store == 0 {
		return Token{}, Errorf(CodeInvalidArgument,
			"malformed token %.64q: expected <nonzero store ID, 16 hex digits>.<version>", text)
	}
	return Token{Store: StoreID(store), Version: version}, nil
}

// MarshalText implements encoding.TextMarshaler.
func (t Token) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *Token) UnmarshalText(text []byte) (err error) {
	*t, err = ParseToken(string(text))
	return err
}

// Merge returns the newer of two tokens. Its error matches ErrWrongStore when
// they belong to different stores.
func (t Token) Merge(other Token) (Token, error) {
	switch {
	case t.IsZero():
		return other, nil
	case other.IsZero():
		return t, nil
	case t.Store != other.Store:
		return t, Errorf(CodeWrongStore, "token %s does not belong to store %s", other, t.Store)
	}
	return Token{Store: t.Store, Version: max(t.Version, other.Version)}, nil
}
