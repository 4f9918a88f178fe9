package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"holloway.example/rootcast/internal/client/adminclient"
)

// addMemberTimeout covers the transfer of a large store.
const addMemberTimeout = 30 * time.Minute

func newMemberAddCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add NAME",
		Short: "Add a member to the commit group",
		Long: `Add the member that the cluster file lists as NAME. Start it, before or during this command,
with "member run" and an empty data directory.

It joins as a learner, and becomes a voter once it has caught up, unless the cluster file
makes it a learner. The command waits for that, and is safe to interrupt and to repeat.`,
		Example: "  rootcast member add kv4",
		Args:    requireArguments(1, 1),
	}
	configureAdminCommand(command, addMemberTimeout, func(ctx context.Context, admin *adminclient.Client, arguments []string) error {
		name := arguments[0]
		result, err := admin.AddMember(ctx, name, newWaitReporter(command))
		if err != nil {
			return err
		}
		return printChange(command, result, "Added member "+name+".", name+" is already a member.")
	})
	return command
}

func newMemberRemoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "remove NAME",
		Short: "Remove a member from the commit group",
		Long: `Remove a voter or a learner, running or not. A leader first hands over leadership.
The change is refused unless a majority of the remaining voters is reachable and caught up.

Stop the member afterwards. Its data directory can never be used again.
The command is safe to interrupt and to repeat.`,
		Example: "  rootcast member remove kv3",
		Args:    requireArguments(1, 1),
	}
	configureAdminCommand(command, defaultAdminTimeout, func(ctx context.Context, admin *adminclient.Client, arguments []string) error {
		name := arguments[0]
		if name == "" {
			return errors.New("NAME is empty: expected a member's name")
		}
		result, err := admin.RemoveMember(ctx, name, newWaitReporter(command))
		if err != nil {
			return err
		}
		return printChange(command, result, "Removed member "+name+".", fmt.Sprintf("%q is not a member, so nothing changed.", name))
	})
	return command
}

func newTransferLeaderCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "transfer-leader [NAME]",
		Short:   "Make another voter the leader",
		Long:    "Make NAME the leader, or by default the other voter with the longest log. It must be reachable and caught up.",
		Example: "  rootcast member transfer-leader kv2",
		Args:    requireArguments(0, 1),
	}
	configureAdminCommand(command, defaultAdminTimeout, func(ctx context.Context, admin *adminclient.Client, arguments []string) error {
		name := append(arguments, "")[0]
		if len(arguments) > 0 && name == "" {
			return errors.New("NAME is empty: expected a voter's name")
		}
		result, err := admin.TransferLeader(ctx, name, newWaitReporter(command))
		if err != nil {
			return err
		}
		return printChange(command, result, "Transferred leadership.", cmp.Or(name, "Another voter")+" is already the leader.")
	})
	return command
}

func newWaitReporter(command *cobra.Command) adminclient.WaitReporter {
	return func(condition string) { command.PrintErrf("Waiting for %s.\n", condition) }
}

func printChange(command *cobra.Command, result adminclient.ChangeResult, changedMessage, unchangedMessage string) error {
	message := unchangedMessage
	if result.HasChanged {
		message = changedMessage
	}
	return printSuccessMessage(command, "%s\nLeader: %s. Voters: %s. Learners: %s.", message, result.Leader,
		strings.Join(result.Voters, ", "), cmp.Or(strings.Join(result.Learners, ", "), "none"))
}
