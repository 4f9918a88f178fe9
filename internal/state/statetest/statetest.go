// Package statetest has the helpers that the tests of the replicated state share.
package statetest

import (
	"reflect"

	"holloway.example/rootcast/internal/model/kv"
)

// Reporter is the part of testing.T that rapid.T also has.
type Reporter interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

// RequireEqual ends the test unless actual, the value of subject, is deeply equal to expected.
func RequireEqual[T any](t Reporter, subject string, actual, expected T) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("%s is %+v, expected %+v", subject, actual, expected)
	}
}

// BuildPut returns a put without a lifetime.
func BuildPut(key, value string) kv.Operation {
	return kv.Operation{Kind: kv.OperationPut, Key: key, Value: []byte(value)}
}

// BuildAdd returns an add of delta.
func BuildAdd(key string, delta int64) kv.Operation {
	return kv.Operation{Kind: kv.OperationAdd, Key: key, Delta: delta}
}

// BuildPrefixDeletion returns the deletion of a raw prefix.
func BuildPrefixDeletion(prefix string) kv.Operation {
	return kv.Operation{Kind: kv.OperationDeleteRawPrefix, Key: prefix}
}
