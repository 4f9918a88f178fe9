package cli

import (
	"errors"
	"fmt"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/gateway/pmi"
	"holloway.example/rootcast/internal/platform/proctree"
)

// The exit statuses of a failed command.
const (
	exitNotFound       = 1 // also a failed condition, an expired lease, a lost lock or an existing destination key
	exitFinalError     = 2
	exitOutcomeUnknown = 3   // also a success whose result was not recorded
	exitRetryable      = 75  // EX_TEMPFAIL
	exitSignalBase     = 128 // plus the number of the signal that ended a wait for a lock
)

// errSucceeded marks a failure that followed the command's effect. Its status must not mean "not applied".
var errSucceeded = errors.New("the command succeeded")

// errNotStarted marks a stop signal that "lock" or "lease run" has received before its program started.
var errNotStarted = errors.New("the program was not started")

// describeLateFailure returns nil if err is nil. It does not wrap err, whose class must not select the exit status.
func describeLateFailure(token client.Token, consequence string, err error) error {
	if err == nil {
		return nil
	}
	success := errSucceeded
	if token != (client.Token{}) {
		success = fmt.Errorf("%w at token %s", errSucceeded, token)
	}
	return fmt.Errorf("%w, but %s: %s", success, consequence, err.Error())
}

// getExitStatus returns the process's exit status for a command's result.
func getExitStatus(err error) int {
	if failure, ok := errors.AsType[*programError](err); ok {
		return failure.exit.GetStatus()
	}
	if failure, ok := errors.AsType[*pmi.JobError](err); ok {
		return failure.Status
	}
	if number, ok := errors.AsType[stopSignalError](err); ok && errors.Is(err, errNotStarted) {
		return exitSignalBase + int(number)
	}
	switch {
	case err == nil:
		return 0
	case errors.Is(err, client.ErrOutcomeUnknown), errors.Is(err, errSucceeded):
		return exitOutcomeUnknown
	case client.IsRetryable(err):
		return exitRetryable
	case errors.Is(err, client.ErrNotFound), errors.Is(err, client.ErrConditionFailed), errors.Is(err, client.ErrLeaseExpired),
		errors.Is(err, client.ErrKeyExists), errors.Is(err, errLockLost):
		return exitNotFound
	default:
		return exitFinalError
	}
}

// programError is the failure of a program whose exit status the command passes on.
type programError struct {
	exit proctree.Exit
	name string
}

func (e *programError) Error() string { return fmt.Sprintf("program %q: %v", e.name, e.exit) }
