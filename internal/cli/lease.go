package cli

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"holloway.example/rootcast/client"
)

const (
	leaseVariable   = "ROOTCAST_LEASE"
	defaultLeaseTTL = 10 * time.Second
	ttlFlagUsage    = "how long the lease lasts without a renewal"
	// terminationTimeout is how long lease run waits for its program between SIGTERM and SIGKILL.
	terminationTimeout = 5 * time.Second
	// signalStatusBase plus a signal's number is a shell's status for a program that the signal killed.
	signalStatusBase = 128
)

func newLeaseCommand() *cobra.Command {
	command := newParentCommand("lease", "Manage leases, whose keys are deleted when their owner stops renewing them",
		newLeaseGrantCommand(), newLeaseRunCommand(),
		newLeaseActionCommand("renew", "Restart a lease's TTL once", renewLease),
		newLeaseActionCommand("keep-alive", "Renew a lease until interrupted; fail when it may be lost", keepLeaseAlive),
		newLeaseActionCommand("revoke", "End a lease, delete its keys in one commit and print its token", revokeLease),
	)
	command.Example = `  lease=$(rootcast lease grant --ttl 10s)
  rootcast put job/42/1/alive/0 node7 --lease "$lease"
  rootcast lease keep-alive "$lease" &
  rootcast lease run --ttl 10s -- ./rank.sh`
	return command
}

// formatLease returns the token of the grant, which names the lease on the command line.
func formatLease(session *client.Session, lease *client.Lease) client.Token {
	return client.Token{Store: session.Token().Store, Version: uint64(lease.ID())}
}

// parseLease also makes the command's session require the lease's store.
func (f *clientFlags) parseLease(name, text string) (id client.LeaseID, err error) {
	if f.leaseToken, err = parseTokenSetting(name, text); err == nil && f.leaseToken.Version == 0 {
		err = fmt.Errorf("%s %q names no lease", name, text)
	}
	return client.LeaseID(f.leaseToken.Version), err
}

func newLeaseGrantCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "grant", Short: "Create a lease and print the token of that commit, which names the lease", Args: requireArguments(0, 0),
	}
	flags := addClientFlags(command, defaultTimeout)
	ttl := command.Flags().Duration("ttl", defaultLeaseTTL, ttlFlagUsage)
	command.RunE = func(*cobra.Command, []string) error {
		token, err := queryInSession(flags, func(ctx context.Context, current *invocation) (client.Token, error) {
			lease, err := current.session.GrantLease(ctx, *ttl)
			if err != nil {
				return client.Token{}, err
			}
			lease.Close()
			return formatLease(current.session, lease), nil
		})
		if err != nil {
			return err
		}
		return flags.printResult(resultJSON{Token: token})
	}
	return command
}

// leaseAction acts on an existing lease. It returns a token to print, or zero.
type leaseAction func(ctx context.Context, flags *clientFlags, session *client.Session, id client.LeaseID) (client.Token, error)

func newLeaseActionCommand(name, summary string, action leaseAction) *cobra.Command {
	command := &cobra.Command{Use: name + " LEASE", Short: summary, Args: requireArguments(1, 1)}
	flags := addClientFlags(command, defaultTimeout)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		id, err := flags.parseLease("LEASE", arguments[0])
		if err != nil {
			return err
		}
		token, err := queryInSession(flags, func(ctx context.Context, current *invocation) (client.Token, error) {
			return action(ctx, flags, current.session, id)
		})
		if err != nil || token.IsZero() {
			return err
		}
		return flags.printResult(resultJSON{Token: token})
	}
	return command
}

func renewLease(ctx context.Context, _ *clientFlags, session *client.Session, id client.LeaseID) (client.Token, error) {
	lease, err := session.ResumeLease(ctx, id)
	if err == nil {
		lease.Close()
	}
	return client.Token{}, err
}

func revokeLease(ctx context.Context, _ *clientFlags, session *client.Session, id client.LeaseID) (client.Token, error) {
	return session.RevokeLease(ctx, id)
}

func keepLeaseAlive(ctx context.Context, flags *clientFlags, session *client.Session, id client.LeaseID) (client.Token, error) {
	lease, err := session.ResumeLease(ctx, id)
	if err != nil {
		return client.Token{}, err
	}
	defer lease.Close()
	select {
	case <-lease.Done():
		return client.Token{}, lease.Err()
	case <-flags.command.Context().Done():
		return client.Token{}, nil
	}
}

// programError is the failure of a program whose exit status the command passes on.
type programError struct {
	*exec.ExitError
	name string
}

func (e *programError) Error() string { return fmt.Sprintf("program %q: %v", e.name, e.ExitError) }

func (e *programError) getStatus() int {
	if status, ok := e.Sys().(syscall.WaitStatus); ok && status.Signaled() {
		return signalStatusBase + int(status.Signal())
	}
	return e.ExitCode()
}

func newLeaseRunCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "run -- PROGRAM [ARGUMENT ...]",
		Short: "Hold a new lease while a program runs",
		Long: `Grant a lease, pass it to PROGRAM in ` + leaseVariable + `, renew it while PROGRAM
runs, and then revoke it. The exit status is PROGRAM's. If the lease may be lost,
PROGRAM gets SIGTERM and the command fails.`,
		Example: `  rootcast lease run -- sh -c 'rootcast put job/42/1/alive/0 up --lease "$` + leaseVariable + `" && exec ./rank'`,
		Args:    requireArguments(1, math.MaxInt),
	}
	command.Flags().SetInterspersed(false)
	flags := addClientFlags(command, defaultTimeout)
	ttl := command.Flags().Duration("ttl", defaultLeaseTTL, ttlFlagUsage)
	command.RunE = func(_ *cobra.Command, argv []string) error {
		return flags.runInSession(func(ctx context.Context, current *invocation) error {
			lease, err := current.session.GrantLease(ctx, *ttl)
			if err != nil {
				return err
			}
			runErr := runWithLease(command, argv, lease, formatLease(current.session, lease))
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

// runWithLease runs a program, and stops it if the lease may be lost or the command is interrupted.
func runWithLease(command *cobra.Command, argv []string, lease *client.Lease, leaseToken client.Token) error {
	ctx, stop := signal.NotifyContext(command.Context(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		<-lease.Done()
		cancel()
	}()
	program := exec.CommandContext(ctx, argv[0], argv[1:]...)
	program.Stdin, program.Stdout, program.Stderr = command.InOrStdin(), command.OutOrStdout(), command.ErrOrStderr()
	program.Env = append(os.Environ(), leaseVariable+"="+leaseToken.String())
	program.Cancel = func() error { return program.Process.Signal(syscall.SIGTERM) }
	program.WaitDelay = terminationTimeout
	// The program must not outlive the renewals. The signal is tied to the thread that starts it.
	program.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	err := program.Run()
	if leaseErr := lease.Err(); leaseErr != nil && err != nil {
		return leaseErr
	}
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		return &programError{ExitError: exit, name: argv[0]}
	}
	return err
}

// addLifetimeFlags adds the flags of put that limit the life of keys. The result returns the constructor that they select.
func addLifetimeFlags(flags *clientFlags) func() (func(key string, value []byte) client.Operation, error) {
	settings := flags.command.Flags()
	leaseText := settings.String("lease", "", "delete the keys when this `lease` ends")
	ttl := settings.Duration("ttl", 0, "delete the keys after this long, unless they are put again")
	flags.command.MarkFlagsMutuallyExclusive("lease", "ttl")
	return func() (func(string, []byte) client.Operation, error) {
		switch {
		case settings.Changed("lease"):
			id, err := flags.parseLease("--lease", *leaseText)
			return func(key string, value []byte) client.Operation { return client.PutWithLeaseOperation(key, value, id) }, err
		case settings.Changed("ttl"):
			return func(key string, value []byte) client.Operation { return client.PutWithTTLOperation(key, value, *ttl) }, nil
		default:
			return client.PutOperation, nil
		}
	}
}
