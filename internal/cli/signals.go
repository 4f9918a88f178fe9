package cli

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/cobra"
)

// defaultGracePeriod is above the time that schedulers allow by default, so that their own SIGKILL sets the limit.
const defaultGracePeriod = 5 * time.Minute

func addGracePeriodFlag(command *cobra.Command, gracePeriod *time.Duration) {
	command.Flags().DurationVar(gracePeriod, "grace-period", defaultGracePeriod, "`time` that the program has to exit after this command gets SIGTERM")
}

// catchSIGPIPE makes every later write to a closed pipe return an error. Child processes would inherit signal.Ignore.
func catchSIGPIPE() { signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) }

// catchJobSignals catches the signals that a scheduler or a terminal sends to a job, and extraSignals, until stop is called.
func catchJobSignals(extraSignals ...os.Signal) (received <-chan os.Signal, stop func()) {
	catchSIGPIPE()
	caught := append([]os.Signal{syscall.SIGINT, syscall.SIGTERM, syscall.SIGUSR1, syscall.SIGUSR2}, extraSignals...)
	// Catching SIGHUP would undo nohup, for child processes too.
	if !signal.Ignored(syscall.SIGHUP) {
		caught = append(caught, syscall.SIGHUP)
	}
	signals := make(chan os.Signal, len(caught))
	signal.Notify(signals, caught...)
	return signals, func() { signal.Stop(signals) }
}

// notifyOnStopSignalOrHangup is notifyOnStopSignal with SIGHUP, except under nohup.
// A second SIGHUP does not terminate the process, since a closed terminal causes two.
func notifyOnStopSignalOrHangup(parent context.Context) (context.Context, context.CancelFunc) {
	ctx, stop := notifyOnStopSignal(parent)
	if signal.Ignored(syscall.SIGHUP) {
		return ctx, stop
	}
	ctx, stopHangup := signal.NotifyContext(ctx, syscall.SIGHUP)
	return ctx, func() {
		stopHangup()
		stop()
	}
}

type stopSignalError syscall.Signal

func (e stopSignalError) Error() string { return fmt.Sprintf("%s signal received", syscall.Signal(e)) }

// cancelOnStopSignal consumes signals until finish is called, and cancels ctx at any but SIGUSR1 and SIGUSR2.
// Each call of finish returns the error that describes that signal, or nil.
func cancelOnStopSignal(parent context.Context, signals <-chan os.Signal) (ctx context.Context, finish func() error) {
	ctx, cancel := context.WithCancelCause(parent)
	finished, result := make(chan struct{}), make(chan error, 1)
	go func() {
		defer close(result)
		for {
			select {
			case <-finished:
				return
			case received := <-signals:
				if received != syscall.SIGUSR1 && received != syscall.SIGUSR2 {
					number, _ := received.(syscall.Signal)
					err := stopSignalError(number)
					cancel(err)
					result <- err
					return
				}
			}
		}
	}()
	return ctx, sync.OnceValue(func() error {
		close(finished)
		return <-result
	})
}
