package cli

import (
	"errors"
	"fmt"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/gateway/pmi"
	"holloway.example/rootcast/internal/proctree"
)

// The exit statuses of a failed command.
const (
	exitNotFound       = 1 // also a failed condition or an expired lease
	exitFinalError     = 2
	exitOutcomeUnknown = 3
	exitRetryable      = 75 // EX_TEMPFAIL
)

// getExitStatus returns the process's exit status for a command's result.
func getExitStatus(err error) int {
	if failure, ok := errors.AsType[*programError](err); ok {
		return failure.exit.GetStatus()
	}
	if failure, ok := errors.AsType[*pmi.JobError](err); ok {
		return failure.Status
	}
	switch {
	case err == nil:
		return 0
	case errors.Is(err, client.ErrOutcomeUnknown):
		return exitOutcomeUnknown
	case client.IsRetryable(err):
		return exitRetryable
	case errors.Is(err, client.ErrNotFound), errors.Is(err, client.ErrConditionFailed), errors.Is(err, client.ErrLeaseExpired):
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
