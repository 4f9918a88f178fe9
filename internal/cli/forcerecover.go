package cli

import (
	"context"

	"github.com/spf13/cobra"

	"holloway.example/rootcast/internal/adminclient"
	"holloway.example/rootcast/internal/kv"
)

func newForceRecoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "force-recover",
		Short: "Resume a store whose members cannot recover automatically; may lose commits",
		Long: `Resume writes without the members that "status" lists as awaited. The running voter
with the most recent log continues it under a new store ID, which is printed.
The command returns once that store serves and the running brokers have adopted it.

Commits that only absent members hold are lost, and all tokens become invalid.
An absent member moves its data to a quarantine directory when it returns. The command
refuses if the running members hold stores in no known order, or if a running learner
has a more recent log: see "backup --data-dir".

A majority of the voters must be running, with empty data directories if need be.
The command changes nothing if the store has a leader.`,
		Example: "  rootcast member force-recover --cluster /etc/rootcast/cluster.toml",
		Args:    requireArguments(0, 0),
	}
	configureAdminCommand(command, defaultAdminTimeout, func(ctx context.Context, admin *adminclient.Client, _ []string) error {
		name, newStore, err := admin.ForceRecover(ctx, func(store kv.StoreID) { recordStore(command, admin, store) })
		if err != nil {
			return err
		}
		waitForBrokers(ctx, command, admin, newStore)
		return printSuccessMessage(command, "Member %s continues its log as store %s.", name, newStore)
	})
	return command
}
