// Package statetest has the assertions that the tests of the replicated state share.
package statetest

import "reflect"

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
