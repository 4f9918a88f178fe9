package kv

import (
	"errors"
	"fmt"
)

// Code classifies an error. The values are part of the wire and disk formats.
type Code uint8

// The error codes. Each has a sentinel error below that describes it.
const (
	CodeOK Code = iota
	CodeNotFresh
	CodeUnavailable
	CodeOverloaded
	CodeNotFound
	CodeConditionFailed
	CodeOutcomeUnknown
	CodeWrongStore
	CodeSnapshotExpired
	CodeBarrierAborted
	CodeTooLarge
	CodeQuotaExceeded
	CodePermissionDenied
	CodeInvalidArgument
	CodeLeaseExpired
	CodeKeyExists
)

// Sentinel errors, for errors.Is. The first three are retryable.
var (
	// ErrNotFresh means that no snapshot new enough was available in time.
	ErrNotFresh error = &Error{Code: CodeNotFresh}
	// ErrUnavailable means that the store could not be reached. A write was not applied.
	ErrUnavailable error = &Error{Code: CodeUnavailable}
	// ErrOverloaded means that a queue was full. A write was not applied.
	ErrOverloaded error = &Error{Code: CodeOverloaded}
	// ErrNotFound means that the key is absent from the snapshot.
	ErrNotFound error = &Error{Code: CodeNotFound}
	// ErrConditionFailed means that a transaction's condition was false, and nothing was applied.
	ErrConditionFailed error = &Error{Code: CodeConditionFailed}
	// ErrOutcomeUnknown means that a write was applied once or not at all.
	ErrOutcomeUnknown error = &Error{Code: CodeOutcomeUnknown}
	// ErrWrongStore means that a token belongs to another store.
	ErrWrongStore error = &Error{Code: CodeWrongStore}
	// ErrSnapshotExpired means that the exact version has left the history window.
	ErrSnapshotExpired error = &Error{Code: CodeSnapshotExpired}
	// ErrBarrierAborted means that a barrier timed out or was deleted.
	ErrBarrierAborted error = &Error{Code: CodeBarrierAborted}
	// ErrTooLarge means that the input exceeds a limit.
	ErrTooLarge error = &Error{Code: CodeTooLarge}
	// ErrQuotaExceeded means that the write would grow the store past its quota.
	ErrQuotaExceeded error = &Error{Code: CodeQuotaExceeded}
	// ErrPermissionDenied means that the caller may not perform the operation.
	ErrPermissionDenied error = &Error{Code: CodePermissionDenied}
	// ErrInvalidArgument means that the input is malformed.
	ErrInvalidArgument error = &Error{Code: CodeInvalidArgument}
	// ErrLeaseExpired means that a lease expired or was revoked. A write that named it was not applied.
	ErrLeaseExpired error = &Error{Code: CodeLeaseExpired}
	// ErrKeyExists means that a destination key of a move or a copy exists, and nothing was applied.
	ErrKeyExists error = &Error{Code: CodeKeyExists}
)

var codeNames = [...]string{
	"ok", "not fresh", "unavailable", "overloaded", "not found", "condition failed", "outcome unknown",
	"wrong store", "snapshot expired", "barrier aborted", "too large", "quota exceeded",
	"permission denied", "invalid argument", "lease expired", "key exists",
}

// String returns the code's name.
func (c Code) String() string {
	if int(c) < len(codeNames) {
		return codeNames[c]
	}
	return fmt.Sprintf("error code %d", uint8(c))
}

// Error is an error that keeps its class across the wire. Message quotes users' bytes with %q.
type Error struct {
	Code    Code
	Message string
}

// Errorf returns an *Error with a formatted message.
func Errorf(code Code, format string, arguments ...any) error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func (e *Error) Error() string {
	if e.Message == "" {
		return e.Code.String()
	}
	return e.Code.String() + ": " + e.Message
}

// Is reports whether target is an *Error with the same code.
func (e *Error) Is(target error) bool {
	other, ok := target.(*Error)
	return ok && other.Code == e.Code
}

// CodeOf returns the code of the first *Error in err's chain, or CodeOK if there is none.
func CodeOf(err error) Code {
	if coded, ok := errors.AsType[*Error](err); ok {
		return coded.Code
	}
	return CodeOK
}

// IsRetryable reports whether the same call may succeed later and had no effect.
func IsRetryable(err error) bool {
	code := CodeOf(err)
	return code == CodeNotFresh || code == CodeUnavailable || code == CodeOverloaded
}
