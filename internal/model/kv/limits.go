package kv

import "strings"

// Limits on users' input.
const (
	MaxKeyBytes         = 1 << 10
	MaxValueBytes       = 16 << 20
	MaxCommitBytes      = 32 << 20 // keys and values, of conditions and operations together
	MaxCommitOperations = 100_000  // conditions and operations together
	MaxReadKeys         = 10_000
	MaxBarrierSize      = 1 << 22
)

// CheckLimit returns an error that matches ErrTooLarge if actual exceeds limit.
func CheckLimit(quantity string, actual, limit int) error {
	if actual > limit {
		return Errorf(CodeTooLarge, "%s is %d, and the limit is %d", quantity, actual, limit)
	}
	return nil
}

// ValidateKey checks that key is not empty and is within MaxKeyBytes.
func ValidateKey[Key string | []byte](key Key) error {
	if len(key) == 0 {
		return Errorf(CodeInvalidArgument, "key is empty")
	}
	return CheckLimit("key size in bytes", len(key), MaxKeyBytes)
}

// ValidateKeys checks the keys of a multi-key read.
func ValidateKeys[Key string | []byte](keys []Key) error {
	if err := CheckLimit("key count of the read", len(keys), MaxReadKeys); err != nil {
		return err
	}
	for _, key := range keys {
		if err := ValidateKey(key); err != nil {
			return err
		}
	}
	return nil
}

// ValidatePrefix checks that prefix ends in "/" and has no empty component, so
// that "job/1" cannot match "job/10" and "job/$UNSET/" cannot match anything.
func ValidatePrefix(prefix string) error {
	if err := CheckLimit("prefix size in bytes", len(prefix), MaxKeyBytes); err != nil {
		return err
	}
	if !strings.HasSuffix(prefix, "/") {
		return Errorf(CodeInvalidArgument, `prefix %q does not end in "/"`, prefix)
	}
	if prefix[0] == '/' || strings.Contains(prefix, "//") {
		return Errorf(CodeInvalidArgument, "prefix %q has an empty component", prefix)
	}
	return nil
}

// PrefixEnd returns the least key above every key that starts with prefix, or
// nil if there is no such key.
func PrefixEnd(prefix []byte) []byte {
	for index := len(prefix) - 1; index >= 0; index-- {
		if prefix[index] != 0xff {
			return append(prefix[:index:index], prefix[index]+1)
		}
	}
	return nil
}
