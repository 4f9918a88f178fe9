package kv

import (
	"fmt"
	"strconv"
	"strings"
)

// An allgather is a round of the barrier that FormatGatherBarrier names. Before it arrives, each call puts its value below
// that name, with OperationPutGathered. At the version that releases the round, the keys are one for each rank, or
// none if a value was lost, and the ranks then repeat the round. The next version deletes them. See also wire/gather.go.
const (
	gatherSuffix = "/.rootcast-allgather"
	// recallSuffix has the size of gatherSuffix, so that every value's key fits with either.
	recallSuffix = "/.rootcast-retention"
	// gatherKeySuffixBytes covers a separator and a wire.Caller in hexadecimal.
	gatherKeySuffixBytes = 1 + 16
)

// ValidateAllgather checks the arguments of an allgather other than its value.
func ValidateAllgather(name string, rank, size int) error {
	if err := ValidateBarrier(name, rank, size); err != nil {
		return err
	}
	if strings.Contains(name, gatherSuffix) {
		return Errorf(CodeInvalidArgument, "allgather name %.128q contains %q, which is reserved", name, gatherSuffix)
	}
	return CheckLimit("allgather name size in bytes", len(name), MaxKeyBytes-len(gatherSuffix)-gatherKeySuffixBytes)
}

// FormatGatherBarrier returns the name of the barrier of the allgather name.
func FormatGatherBarrier(name string) string { return name + gatherSuffix }

// IsGatherBarrier reports whether barrier is a result of FormatGatherBarrier.
func IsGatherBarrier(barrier string) bool { return strings.HasSuffix(barrier, gatherSuffix) }

// FormatRecallPrefix returns the prefix that replaces barrier+"/" in the keys of recalled values. The next round may use the latter.
func FormatRecallPrefix(barrier string) string {
	return strings.TrimSuffix(barrier, gatherSuffix) + recallSuffix + "/"
}

// FormatGatherKey returns the key of the value of caller, a wire.Caller. The keys of a barrier sort like their callers.
func FormatGatherKey(barrier string, caller uint64) string {
	return fmt.Sprintf("%s/%016x", barrier, caller)
}

// ParseGatherKey is the inverse of FormatGatherKey.
func ParseGatherKey(key string) (barrier string, caller uint64, isValid bool) {
	barrierBytes := len(key) - gatherKeySuffixBytes
	if barrierBytes < 0 || key[barrierBytes] != '/' || !IsGatherBarrier(key[:barrierBytes]) {
		return "", 0, false
	}
	caller, isValid = ParseGatherCaller(key[barrierBytes+1:])
	return key[:barrierBytes], caller, isValid
}

// ParseGatherCaller parses the last component of a result of FormatGatherKey.
func ParseGatherCaller(digits string) (caller uint64, isValid bool) {
	caller, err := strconv.ParseUint(digits, 16, 64)
	return caller, err == nil && len(digits) == gatherKeySuffixBytes-1 && !strings.ContainsAny(digits, "ABCDEF")
}

func (o *Operation) validateGatheredPut() error {
	if _, _, isValid := ParseGatherKey(o.Key); !isValid {
		return Errorf(CodeInvalidArgument, "key %.128q is not that of a value in an allgather", o.Key)
	}
	return nil
}
