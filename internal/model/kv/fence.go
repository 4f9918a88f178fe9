package kv

import "errors"

// ErrWritesApplied is also matched by the error of a fence whose writes were applied, and whose barrier then failed.
var ErrWritesApplied = errors.New("the fence's writes were applied")
