package cli

import (
	"context"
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
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if command.ArgsLenAtDash() != 1 {
			return newUsageError(command, "expected one NAME, and then -- before PROGRAM")
		}
		return runner.runProgram(arguments[1:], func(ctx context.Context, current *invocation, lease *client.Lease) ([]string, error) {
			if !command.Flags().Changed("timeout") {
				ctx = command.Context()
			}
			lock, err := current.session.Lock(ctx, arguments[0], lease)
			if err != nil {
				return nil, err
			}
			variables := []string{fmt.Sprint(fencingTokenVariable, "=", lock.FencingToken()), lockKeyVariable + "=" + lock.Key()}
			// The program must read what earlier holders wrote. Without a token or a session file, it reads at Latest.
			if _, isSet := os.LookupEnv(tokenVariable); isSet {
				variables = append(variables, tokenVariable+"="+current.session.Token().String())
			}
			return variables, current.saveSession(ctx)
		})
	}
	return command
}
