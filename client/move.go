package client

import (
	"context"
	"iter"

	"holloway.example/rootcast/internal/model/kv"
)

const (
	// AllKeys is the limit of a move or a copy of a whole prefix.
	AllKeys = kv.AllKeys
	// MaxResultNameBytes bounds the names of OperationResult.Keys in one commit, which are the keys without their prefix.
	MaxResultNameBytes = kv.MaxResultNameBytes
)

// ErrKeyExists means that a destination key of a move or a copy exists, and nothing was applied.
var ErrKeyExists = kv.ErrKeyExists

// MoveOperation moves the first limit keys under source, or AllKeys, to the same names under destination. Both prefixes
// must end in "/", and must not overlap. OperationResult.Count and Keys tell what moved, which may be nothing.
//
// An existing destination key fails the commit with ErrKeyExists; see Operation.AllowOverwrite.
// A key keeps its lease or its deadline, unless the operation has a Lease or a TTL.
func MoveOperation(source, destination string, limit int) Operation {
	return Operation{Kind: kv.OperationMove, Key: source, Value: []byte(destination), Delta: int64(limit)}
}

// CopyOperation is MoveOperation that leaves the source unchanged. The copies are permanent, unless the operation has a Lease or a TTL.
func CopyOperation(source, destination string, limit int) Operation {
	return Operation{Kind: kv.OperationCopy, Key: source, Value: []byte(destination), Delta: int64(limit)}
}

// PutSequentialOperation puts value at a new key under prefix, which must end in "/". Such keys sort in commit
// order, and within a commit in the order of its operations. OperationResult.Key has the key. It takes a Lease or a TTL like any put.
func PutSequentialOperation(prefix string, value []byte) Operation {
	return Operation{Kind: kv.OperationPutSequential, Key: prefix, Value: value}
}

// FormatSequentialKey returns the key of the first sequential put under prefix by the commit with version.
// It sorts after the keys of all earlier commits, and so can bound a range.
func FormatSequentialKey(prefix string, version uint64) string {
	return kv.FormatSequentialKey(prefix, version)
}

// FollowSequence yields the sequential keys under prefix that are above afterKey, in order, and then waits for new ones.
// It misses only those that are deleted before it reads them. Unlike Watch it remembers no keys, so a consumer may
// stall for any time, and resume in another process from its last key. It ends with an error when ctx ends or the store is replaced.
func (s *Session) FollowSequence(ctx context.Context, prefix, afterKey string, options ...ReadOption) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		required, err := s.parseRequirement(options)
		follower := s.core.NewSequenceFollower(prefix, afterKey, required)
		for entries := []Entry(nil); err == nil; entries, err = follower.ReadEntries(ctx) {
			for _, entry := range entries {
				if !yield(entry, nil) {
					return
				}
			}
		}
		yield(Entry{}, err)
	}
}

// DeleteRangeOperation deletes the keys from start up to, but excluding, end. Its cost does not depend on their number.
func DeleteRangeOperation(start, end string) Operation {
	return Operation{Kind: kv.OperationDeleteRange, Key: start, Value: []byte(end)}
}

// IfPrefixUnchangedSince holds unless a key under prefix, which must end in "/", was written or deleted after version.
// It can also fail after the deletion of an absent key there, or after deletions in 65,536 other directories.
func IfPrefixUnchangedSince(prefix string, version uint64) Condition {
	return Condition{Kind: kv.ConditionPrefixUnchangedSince, Key: prefix, Version: version}
}
