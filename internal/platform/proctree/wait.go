package proctree

import (
	"context"
	"log/slog"
	"time"
)

// descendantExitTimeout is the time that the descendants of a successful program have to exit before SIGTERM.
const descendantExitTimeout = 5 * time.Second

// WaitForDescendants lets the processes that outlast a successful program, such as its output filter, exit by themselves.
// It returns once none is left, ctx has ended, or descendantExitTimeout has passed.
func (t *Tree) WaitForDescendants(ctx context.Context) {
	timeout := time.After(descendantExitTimeout)
	for t.hasSignalableProcess() {
		select {
		case <-ctx.Done():
			return
		case <-timeout:
			slog.Warn("terminating the processes that outlast the program: their output may be incomplete", "timeout", descendantExitTimeout)
			return
		case <-t.reaped:
		case <-time.After(maxPollInterval):
		}
	}
}
