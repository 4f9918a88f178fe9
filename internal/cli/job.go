package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/client/adminclient"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/node/config"
)

const jobPrefixVariable = "ROOTCAST_JOB_PREFIX"

func newJobCommand() *cobra.Command {
	return newParentCommand("job", "Start, inspect and end a job", newJobStartCommand(), newJobInspectCommand(), newJobEndCommand())
}

func newJobStartCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "start PREFIX --user USER",
		Short: "Create a job's grant and quota, with a scheduler's certificate",
		Long: `Let USER read and write under PREFIX, set its quota, and print the token of the change.
It is safe to repeat. The exit status is 1 if another user's job within PREFIX has not ended.`,
		Example: "  rootcast job start job/42/0/ --user alice --quota 1GiB",
	}
	user := command.Flags().String("user", "", "the job's Unix `USER`: a numeric ID, or a name in /etc/passwd")
	quota := command.Flags().String("quota", "", "limit on the `SIZE` of the job's keys and values, such as 1GiB (default none)")
	requireFlags(command, "user")
	configureJobCommand(command, func() (change kv.PolicyChange, err error) {
		change.Kind = kv.ChangeStartJob
		change.User, err = resolveUser(*user)
		if err == nil && command.Flags().Changed("quota") {
			change.Bytes, err = config.ParseQuota(*quota)
		}
		return change, err
	})
	return command
}

func newJobEndCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "end PREFIX",
		Short: "Remove all state of a job, with a scheduler's certificate",
		Long: `Remove the keys, barriers, grants and quotas under PREFIX, and the leases whose keys
are all under it. Print the token of the change. It is safe to repeat.`,
		Example: "  rootcast job end job/42/0/",
	}
	configureJobCommand(command, func() (kv.PolicyChange, error) { return kv.PolicyChange{Kind: kv.ChangeEndJob}, nil })
	return command
}

// configureJobCommand makes command apply the result of buildChange to its one argument, the prefix.
func configureJobCommand(command *cobra.Command, buildChange func() (kv.PolicyChange, error)) {
	command.Args = requireArguments(1, 1)
	isForced := command.Flags().Bool("force", false, forceFlagUsage)
	configureAdminCommand(command, defaultAdminTimeout, func(ctx context.Context, members *adminclient.Client, arguments []string) error {
		change, err := buildChange()
		if err = errors.Join(err, checkPrefixDepth(arguments[0], command.Name(), *isForced)); err != nil {
			return err
		}
		change.Prefix = []byte(arguments[0])
		token, err := members.ChangePolicy(ctx, change)
		if err != nil {
			return err
		}
		return printToken(command, token)
	})
}

// findJobPrefix returns the prefix of the caller's job: that in the environment, or else its only read-write
// grant. It is empty for a caller with full access, and on a broker that cannot list grants.
func findJobPrefix(ctx context.Context, connection *client.Client) (string, error) {
	if prefix, isSet := os.LookupEnv(jobPrefixVariable); isSet {
		if err := kv.ValidatePrefix(prefix); err != nil {
			return "", fmt.Errorf("%s: %w", jobPrefixVariable, err)
		}
		return prefix, nil
	}
	grants, err := connection.ListGrants(ctx)
	if errors.Is(err, client.ErrInvalidArgument) {
		return "", nil
	} else if len(grants) == 0 {
		return "", err
	}
	grants = slices.DeleteFunc(grants, func(grant client.Grant) bool { return !grant.IsWritable })
	if len(grants) != 1 {
		return "", fmt.Errorf("the user has %d read-write grants, expected 1: give the job's prefix, or set %s", len(grants), jobPrefixVariable)
	}
	return grants[0].Prefix, nil
}
