package client

import (
	"errors"

	"holloway.example/rootcast/internal/model/kv"
)

type (
	// StoreID identifies one history of versions.
	StoreID = kv.StoreID
	// Token names a snapshot of one store. It prints as "<store ID>.<version>".
	Token = kv.Token
	// Entry is a key as it was read from one snapshot.
	Entry = kv.Entry
	// Txn is an atomic transaction: if every condition holds, the operations apply in order.
	Txn = kv.Txn
	// Condition is a predicate of a Txn. See IfVersion, IfValue and IfAbsent.
	Condition = kv.Condition
	// Operation is a write of a Txn. See PutOperation and the other constructors.
	Operation = kv.Operation
	// Status describes the store and its members.
	Status = kv.Status
	// MemberStatus describes one member of the commit group.
	MemberStatus = kv.MemberStatus
)

// Limits on input. A call that exceeds one fails with ErrTooLarge and sends nothing.
const (
	MaxKeyBytes         = kv.MaxKeyBytes
	MaxValueBytes       = kv.MaxValueBytes
	MaxCommitBytes      = kv.MaxCommitBytes
	MaxCommitOperations = kv.MaxCommitOperations
	MaxReadKeys         = kv.MaxReadKeys
	MaxBarrierSize      = kv.MaxBarrierSize
)

// Retryable errors, for errors.Is. The call had no effect.
var (
	// ErrNotFresh means that no snapshot new enough was available in time.
	ErrNotFresh = kv.ErrNotFresh
	// ErrUnavailable means that the store could not be reached. A write was not applied.
	ErrUnavailable = kv.ErrUnavailable
	// ErrOverloaded means that a queue was full. A write was not applied.
	ErrOverloaded = kv.ErrOverloaded
)

// Final errors, for errors.Is.
var (
	// ErrNotFound means that the key is absent from the snapshot.
	ErrNotFound = kv.ErrNotFound
	// ErrConditionFailed means that a condition was false and nothing was applied. See ConditionError.
	ErrConditionFailed = kv.ErrConditionFailed
	// ErrOutcomeUnknown means that a write was applied once or not at all.
	ErrOutcomeUnknown = kv.ErrOutcomeUnknown
	// ErrWrongStore means that a token belongs to another store than the broker serves.
	ErrWrongStore = kv.ErrWrongStore
	// ErrSnapshotExpired means that the exact version is no longer available.
	ErrSnapshotExpired = kv.ErrSnapshotExpired
	// ErrBarrierAborted means that a barrier timed out or was deleted. See BarrierError.
	ErrBarrierAborted = kv.ErrBarrierAborted
	// ErrTooLarge means that the input exceeds a limit.
	ErrTooLarge = kv.ErrTooLarge
	// ErrQuotaExceeded means that the write would grow the store past its quota.
	ErrQuotaExceeded = kv.ErrQuotaExceeded
	// ErrPermissionDenied means that the caller may not open the socket or perform the operation.
	ErrPermissionDenied = kv.ErrPermissionDenied
	// ErrInvalidArgument means that the input is malformed.
	ErrInvalidArgument = kv.ErrInvalidArgument
	// ErrUnsupported means that the store or the broker needs an upgrade for the call. The error also matches ErrInvalidArgument.
	ErrUnsupported = errors.ErrUnsupported
	// ErrClosed means that Client.Close was called.
	ErrClosed = errors.New("client is closed")
)

// IsRetryable reports whether the call that returned err had no effect and may succeed later.
func IsRetryable(err error) bool { return kv.IsRetryable(err) }

// ParseToken parses the output of Token.String.
func ParseToken(text string) (Token, error) { return kv.ParseToken(text) }

// PutOperation sets key to value.
func PutOperation(key string, value []byte) Operation {
	return Operation{Kind: kv.OperationPut, Key: key, Value: value}
}

// PutIfAbsentOperation sets key to value if the earlier operations leave it absent. Otherwise it is skipped,
// and the commit still succeeds. OperationResult.IsApplied tells which. It takes a Lease or a TTL like any put.
func PutIfAbsentOperation(key string, value []byte) Operation {
	return Operation{Kind: kv.OperationPutIfAbsent, Key: key, Value: value}
}

// PutIfPresentOperation is PutIfAbsentOperation for a key that must be present.
func PutIfPresentOperation(key string, value []byte) Operation {
	return Operation{Kind: kv.OperationPutIfPresent, Key: key, Value: value}
}

// DeleteOperation deletes key. Deleting an absent key succeeds.
func DeleteOperation(key string) Operation {
	return Operation{Kind: kv.OperationDelete, Key: key}
}

// DeletePrefixOperation deletes every key under prefix, which must end in "/" and have no empty component.
func DeletePrefixOperation(prefix string) Operation {
	return Operation{Kind: kv.OperationDeletePrefix, Key: prefix}
}

// DeleteRawPrefixOperation deletes every key that starts with prefix: "job/1" also deletes "job/10".
func DeleteRawPrefixOperation(prefix string) Operation {
	return Operation{Kind: kv.OperationDeleteRawPrefix, Key: prefix}
}

// AddOperation adds delta to the decimal int64 value of key. An absent key counts as 0.
func AddOperation(key string, delta int64) Operation {
	return Operation{Kind: kv.OperationAdd, Key: key, Delta: delta}
}

// AppendOperation appends suffix to the value of key. An absent key counts as empty.
func AppendOperation(key string, suffix []byte) Operation {
	return Operation{Kind: kv.OperationAppend, Key: key, Value: suffix}
}

// IfVersion holds if the ModifiedVersion of key is version. Version 0 means absent.
func IfVersion(key string, version uint64) Condition {
	return Condition{Kind: kv.ConditionVersionEquals, Key: key, Version: version}
}

// IfValue holds if key is present and has value.
func IfValue(key string, value []byte) Condition {
	return Condition{Kind: kv.ConditionValueEquals, Key: key, Value: value}
}

// IfAbsent holds if key is absent.
func IfAbsent(key string) Condition {
	return Condition{Kind: kv.ConditionAbsent, Key: key}
}

// IfUnchangedSince holds unless key was written or deleted after version, even if it was absent before and after.
// It can also fail for an absent key that a later deletion covered, or after 65,536 deletions of other keys,
// or if any deletion was followed by the rise to feature level 5.
func IfUnchangedSince(key string, version uint64) Condition {
	return Condition{Kind: kv.ConditionUnchangedSince, Key: key, Version: version}
}
