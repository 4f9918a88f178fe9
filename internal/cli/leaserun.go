package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"holloway.example/rootcast/client"
)

const leaseVariable = "ROOTCAST_LEASE"

func newLeaseRunCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "run -- PROGRAM [ARGUMENT ...]",
		Short: "Hold a new lease while a program runs",
		Long: `Grant a lease, pass it to PROGRAM in ` + leaseVariable + `, renew it while PROGRAM
runs, and then revoke it. The exit status is PROGRAM's. If the lease may be lost,
PROGRAM and all its descendants are terminated, and the command fails. Descendants
that outlive PROGRAM are terminated before the lease is revoked.`,
		Example: `  rootcast lease run -- sh -c 'rootcast put job/42/1/alive/0 up --lease "$` + leaseVariable + `" && exec ./rank'`,
		Args:    requireArguments(1, math.MaxInt),
	}
	command.Flags().SetInterspersed(false)
	flags := addClientFlags(command, defaultTimeout)
	ttl := command.Flags().Duration("ttl", defaultLeaseTTL, ttlFlagUsage)
	var gracePeriod time.Duration
	addGracePeriodFlag(command, &gracePeriod)
	command.RunE = func(_ *cobra.Command, argv []string) error {
		return flags.runInSession(func(ctx context.Context, current *invocation) error {
			lease, err := current.session.GrantLease(ctx, *ttl)
			if err != nil {
				return err
			}
			runErr := runWithLease(command, argv, lease, formatLease(current.session, lease), gracePeriod)
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), flags.timeout)
			defer cancel()
			if _, err := lease.Revoke(ctx); err != nil {
				// The program's status stands: a retryable one would make a script run it again.
				command.PrintErrf("rootcast: lease %d was not revoked, and will expire: %v\n", lease.ID(), err)
			}
			return runErr
		})
	}
	return command
}

// runWithLease returns once a program and its descendants have ended. It stops them if the lease may be lost or the command is interrupted.
func runWithLease(command *cobra.Command, argv []string, lease *client.Lease, leaseToken client.Token, gracePeriod time.Duration) error {
	signals, stop := catchJobSignals()
	defer stop()
	supervisor, control, err := startSupervisor(command, argv, append(os.Environ(), leaseVariable+"="+leaseToken.String()))
	if err != nil {
		return err
	}
	ctx, abort := context.WithCancel(command.Context())
	defer abort()
	go func() {
		select {
		case <-lease.Done():
		case <-ctx.Done():
		}
		_ = control.Close()
	}()
	exited := make(chan error, 1)
	go func() { exited <- supervisor.Wait() }()
	var signalErr error
	for {
		select {
		case received := <-signals:
			switch number, _ := received.(syscall.Signal); number {
			case syscall.SIGUSR1, syscall.SIGUSR2:
				_, _ = control.Write([]byte{byte(number)})
				continue
			case syscall.SIGTERM:
				_, _ = control.Write([]byte{byte(number)})
				time.AfterFunc(gracePeriod-terminationTimeout, abort)
			default:
				abort()
			}
			signalErr = fmt.Errorf("program %q was stopped: %s signal received", argv[0], received)
		case err := <-exited:
			if exit, ok := errors.AsType[*exec.ExitError](err); ok {
				err = &programError{ExitError: exit, name: argv[0]}
			}
			return cmp.Or(lease.Err(), err, signalErr, ctx.Err())
		}
	}
}
