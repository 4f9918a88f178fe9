package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"holloway.example/rootcast/internal/platform/bootclock"
	"holloway.example/rootcast/internal/platform/proctree"
)

const (
	leaseVariable = "ROOTCAST_LEASE"
	// minRevocationTimeout applies if no program has run. It is short, because the command's timeout may have passed.
	minRevocationTimeout = 2 * time.Second
)

func newLeaseRunCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "run -- PROGRAM [ARGUMENT ...]",
		Short: "Hold a new lease while a program runs",
		Long: `Grant a lease, pass it to PROGRAM in ` + leaseVariable + `, renew it while PROGRAM
runs, and then revoke it. The exit status is PROGRAM's. If the lease may be lost,
PROGRAM and all its descendants are terminated, and the command fails. Descendants
that outlive PROGRAM are terminated before the lease is revoked. The lease lasts
` + leaseMargin.String() + ` longer than --ttl, so that they have all ended before it can expire.`,
		Example: `  rootcast lease run -- sh -c 'rootcast put job/42/1/alive/0 up --lease "$` + leaseVariable + `" && exec ./rank'`,
		Args:    requireArguments(1, math.MaxInt),
	}
	command.Flags().SetInterspersed(false)
	runner := addProgramFlags(command)
	command.RunE = func(_ *cobra.Command, argv []string) error {
		return runner.runProgram(argv, func(ctx context.Context, _ *invocation, lease *programLease) ([]string, error) {
			return nil, lease.takeOverRenewals(ctx)
		})
	}
	return command
}

// programRunner holds the flags of a command that runs a program under a lease.
type programRunner struct {
	*clientFlags
	ttl, gracePeriod time.Duration
}

func addProgramFlags(command *cobra.Command) *programRunner {
	r := &programRunner{clientFlags: addClientFlags(command, defaultTimeout)}
	command.Flags().DurationVar(&r.ttl, "ttl", defaultLeaseTTL, "`time` without a renewal after which the program is terminated")
	addGracePeriodFlag(command, &r.gracePeriod)
	return r
}

// runProgram grants a lease, and calls prepare, which must take over its renewals, and whose result it adds to the environment.
// It then runs argv, and revokes the lease.
func (r *programRunner) runProgram(argv []string, prepare func(context.Context, *invocation, *programLease) ([]string, error)) error {
	// Signals stay caught until the lease is revoked and the session is saved.
	stopCatching := func() {}
	defer func() { stopCatching() }()
	return r.runInSession(func(ctx context.Context, current *invocation) error {
		lease, err := grantProgramLease(ctx, current.session, r.ttl)
		if err != nil {
			return err
		}
		var signals <-chan os.Signal
		signals, stopCatching = catchJobSignals()
		preparing, finishPreparing := cancelOnStopSignal(ctx, signals)
		variables, runErr := prepare(preparing, current, lease)
		revocationTimeout := max(r.timeout, minRevocationTimeout)
		if err := finishPreparing(); err != nil {
			runErr, revocationTimeout = fmt.Errorf("%w: %w", errNotStarted, err), minRevocationTimeout
		}
		if runErr == nil {
			variables = append(variables, leaseVariable+"="+formatLease(current.session, lease.Lease).String())
			runErr = runWithLease(r.command, argv, append(r.buildEnvironment(), variables...), lease, r.gracePeriod, signals)
			revocationTimeout = max(r.timeout, defaultTimeout)
		}
		if err := revokeProgramLease(context.WithoutCancel(ctx), lease, revocationTimeout, signals); err != nil {
			// The program's status stands: a retryable one would make a script run it again.
			r.command.PrintErrf("rootcast: lease %d was not revoked, and will expire: %v\n", lease.ID(), err)
		}
		return runErr
	})
}

// revokeProgramLease waits for at most timeout, and at most terminationTimeout after a stop signal.
func revokeProgramLease(parent context.Context, lease *programLease, timeout time.Duration, signals <-chan os.Signal) error {
	ctx, cancel := context.WithTimeout(parent, timeout)
	defer cancel()
	signaled, finish := cancelOnStopSignal(parent, signals)
	defer context.AfterFunc(signaled, func() { time.AfterFunc(terminationTimeout, cancel) })()
	_, err := lease.Revoke(ctx)
	_ = finish()
	return err
}

// runWithLease returns once a program and its descendants have ended. It stops them if the lease may be lost or the command is interrupted.
func runWithLease(command *cobra.Command, argv, environment []string, lease *programLease, gracePeriod time.Duration, signals <-chan os.Signal) error {
	// This process adopts the program's descendants if the supervisor dies.
	tree, err := proctree.New()
	if err != nil {
		return err
	}
	exited, control, err := startSupervisor(tree, command, argv, environment)
	if err != nil {
		return err
	}
	defer control.close()
	termination := newTermination()
	setDeadline := func(deadline bootclock.Time) {
		termination.setDeadline(deadline)
		control.sendDeadline(deadline)
	}
	setDeadline(lease.deadline) // It must precede every signal.
	// The supervisor may be stopped. It is continued for each signal, and killed with the rest if it misses the time for SIGKILL.
	forwardSignal := func(number syscall.Signal) {
		if number == syscall.SIGINT || number == syscall.SIGHUP {
			termination.start(bootclock.Now().Add(terminationTimeout))
		}
		tree.SignalPrograms(syscall.SIGCONT)
		control.sendSignal(number)
	}
	// An interrupt stops the program, but not the renewals.
	renewing, stopRenewing := context.WithCancel(context.WithoutCancel(command.Context()))
	defer stopRenewing()
	leaseErrors := make(chan error, 1)
	go func() {
		err := lease.keepAlive(renewing, setDeadline)
		leaseErrors <- err
		if errors.Is(err, errLockLost) {
			termination.kill() // The next holder may be running.
		}
		forwardSignal(syscall.SIGINT)
	}()
	// The supervisor has the same deadline, but may be stopped.
	defer context.AfterFunc(termination.killed, func() { tree.Terminate(termination.killed, nil) })()
	defer context.AfterFunc(command.Context(), func() { forwardSignal(syscall.SIGINT) })()
	for {
		select {
		case received := <-signals:
			number, _ := received.(syscall.Signal)
			forwardSignal(number)
			if number == syscall.SIGTERM {
				time.AfterFunc(gracePeriod-terminationTimeout, func() { forwardSignal(syscall.SIGINT) })
			}
		case exit := <-exited:
			termination.start(bootclock.Now())
			tree.Terminate(termination.killed, nil)
			stopRenewing()
			leaseErr := <-leaseErrors
			if leaseErr == nil && (control.receiveExpiry() || bootclock.Until(lease.deadline) <= 0) {
				leaseErr = lease.describeUnconfirmed()
			}
			return cmp.Or(leaseErr, convertSupervisorExit(exit, argv[0]), command.Context().Err())
		}
	}
}

// convertSupervisorExit returns nil if the program has succeeded.
func convertSupervisorExit(exit proctree.Exit, programName string) error {
	switch {
	case exit.Signaled():
		return fmt.Errorf("program %q was stopped, because its supervisor ended with %s", programName, exit)
	case exit.GetStatus() != 0:
		return &programError{exit: exit, name: programName}
	default:
		return nil
	}
}
