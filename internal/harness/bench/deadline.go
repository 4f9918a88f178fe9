package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime/pprof"
	"syscall"
	"time"

	"holloway.example/rootcast/internal/harness/bench/target"
)

// stackDumpDelay is the time in which signaled processes write their stacks.
const stackDumpDelay = 2 * time.Second

var errDeadline = errors.New("the run did not finish within --deadline")

// computeDefaultDeadline exceeds the time of a run in which every request times out.
func (c *config) computeDefaultDeadline(selected workload) time.Duration {
	durationFactor := 4 + 3*len(selected.phaseNames)
	if selected.hasLargeJob {
		durationFactor = 4 * exchangeTimeoutFactor * max(1, int(c.timeout/exchangeInterval))
	}
	return 2*setupTimeout + max(0, time.Until(c.startTime)) + 4*c.warmup + time.Duration(durationFactor)*c.duration
}

// writeStacks writes each distinct stack once, with its number of goroutines.
func writeStacks(output io.Writer) {
	// The caller is already reporting a failure on the same output.
	_ = pprof.Lookup("goroutine").WriteTo(output, 1)
}

// runWithinDeadline is runOnCluster, unless --deadline passes first. It then has all processes write their stacks, and
// returns even if the run ignores its context. The generator's state must not be used after an error.
func (g *generator) runWithinDeadline(ctx context.Context, open target.Opener) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	finished := make(chan error, 1)
	go func() { finished <- g.runOnCluster(ctx, open) }()
	select {
	case err := <-finished:
		return err
	case <-time.After(g.config.deadline):
	}
	g.hasMissedDeadline.Store(true)
	g.logger.Error(errDeadline.Error(), "deadline", g.config.deadline)
	writeStacks(g.errorOutput)
	g.monitor.signalChildren(syscall.SIGQUIT)
	time.Sleep(stackDumpDelay)
	cancel(errDeadline)
	select {
	case err := <-finished:
		g.logger.Info("the run stopped", "error", err)
	case <-time.After(g.config.timeout):
	}
	return fmt.Errorf("%w %s: the stacks are above, and in the logs of the nodes that it started, whose directory is kept", errDeadline, g.config.deadline)
}
