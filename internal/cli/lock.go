package cli

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"

	"github.com/spf13/cobra"

	"holloway.example/rootcast/client"
)

const (
	fencingTokenVariable = "ROOTCAST_FENCING_TOKEN"
	lockKeyVariable      = "ROOTCAST_LOCK_KEY"
)

// errLockLost means that the lock's key is gone, so that the next contender holds the lock.
var errLockLost = errors.New("the lock was lost")

func newLockCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "lock NAME -- PROGRAM [ARGUMENT ...]",
		Short: "Hold a lock while a program runs",
		Long: `Wait for the lock NAME, run PROGRAM as "lease run" does, and then release the lock.
Contenders get it in the order of their arrival. The wait has no limit without --timeout.

` + fencingTokenVariable + ` is an integer that grows with each holder. It is the
version of the key ` + lockKeyVariable + `, which exists while the lock is held.`,
		Example: `  rootcast lock locks/backup -- ./backup.sh
  rootcast lock locks/scheduler --timeout 5s -- ./scheduler`,
		Args: requireArguments(2, math.MaxInt),
	}
	runner := addProgramFlags(command)
	runner.describeUnlimitedWait()
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if command.ArgsLenAtDash() != 1 {
			return newUsageError(command, "expected one NAME, and then -- before PROGRAM")
		}
		runner.hasNoDeadline = !command.Flags().Changed("timeout")
		return runner.runProgram(arguments[1:], func(ctx context.Context, current *invocation, lease *programLease) ([]string, error) {
			if err := acquireLock(ctx, arguments[0], lease); err != nil {
				return nil, err
			}
			lock := lease.lock
			variables := []string{fmt.Sprint(fencingTokenVariable, "=", lock.FencingToken()), lockKeyVariable + "=" + lock.Key()}
			// The program must read what earlier holders wrote. Without a token or a session file, it reads at Latest.
			// With --session, the program's session file may be another than this command's.
			_, hasSessionFile := os.LookupEnv(sessionVariable)
			if _, isSet := os.LookupEnv(tokenVariable); isSet || hasSessionFile && command.Flags().Changed("session") {
				variables = append(variables, tokenVariable+"="+current.session.Token().String())
			}
			return variables, current.saveSession(ctx)
		})
	}
	return command
}

// acquireLock waits until ctx ends, and sets lease.lock. No program runs yet, so it replaces a lease that may have expired, and enqueues again.
func acquireLock(ctx context.Context, name string, lease *programLease) (err error) {
	for {
		if lease.lock, err = lease.session.Lock(ctx, name, lease.Lease); err == nil {
			if err = lease.takeOverRenewals(ctx); !errors.Is(err, client.ErrLeaseExpired) {
				return err
			}
		} else if !errors.Is(err, client.ErrLeaseUnconfirmed) {
			return err
		}
		switch err := lease.replaceLease(ctx); {
		case ctx.Err() != nil:
			return fmt.Errorf("%w: lock %.128q was not acquired: %w", client.ErrNotFresh, name, ctx.Err())
		case err != nil:
			return err
		}
	}
}

// checkLockKey returns nil if the lock is held, and readable, at the session's version or a later one.
func checkLockKey(ctx context.Context, session *client.Session, lock *client.Lock) error {
	entries, err := session.GetMany(ctx, []string{lock.Key()})
	if err == nil && !entries[0].Found {
		return describeLostLock(lock)
	}
	return err
}

// watchLockKey returns an error as soon as the lock's key is deleted, or the user loses its grant.
// It returns nil after any other end of the watch, which leaves the check at each renewal.
func watchLockKey(ctx context.Context, session *client.Session, lock *client.Lock) error {
	for batch, err := range session.Watch(ctx, client.WatchKey(lock.Key())) {
		switch {
		case errors.Is(err, client.ErrPermissionDenied):
			return err
		case err != nil:
			return nil //nolint:nilerr // checkLockKey does not depend on the watch.
		case len(batch.Entries) == 0 && batch.IsReset, len(batch.Entries) > 0 && !batch.Entries[0].Found:
			return describeLostLock(lock)
		}
	}
	return nil
}

func describeLostLock(lock *client.Lock) error {
	return fmt.Errorf("%w: key %q was deleted", errLockLost, lock.Key())
}
