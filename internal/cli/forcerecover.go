package cli

import (
	"cmp"
	"context"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"holloway.example/rootcast/internal/client/adminclient"
	"holloway.example/rootcast/internal/model/kv"
)

func newForceRecoverCommand() *cobra.Command {
	var selectedStore string
	var stoppedNames []string
	command := &cobra.Command{
		Use:   "force-recover",
		Short: "Resume a store whose members cannot recover automatically; may lose commits",
		Long: `Resume writes without the members that "status" lists as awaited. The running voter
with the most recent log continues it under a new store ID, which is printed.
The command returns once that store serves and the running brokers have adopted it.
It writes the store's generation to the cluster file: copy that to the members.

Commits that only absent members hold are lost, and all tokens become invalid.
An absent member moves its data to a quarantine directory when it returns. The command
continues the store that the cluster file names, and needs --store for another. It
refuses if a running learner has a more recent log: see "backup --data-dir".

A majority of the voters must be running, with empty data directories if need be.
The command changes nothing if the store has a leader.`,
		Example: "  rootcast member force-recover --cluster /etc/rootcast/cluster.toml",
		Args:    requireArguments(0, 0),
	}
	configureAdminCommand(command, defaultAdminTimeout, func(ctx context.Context, admin *adminclient.Client, _ []string) error {
		store, err := strconv.ParseUint(cmp.Or(selectedStore, "0"), 16, 64)
		if err != nil || store == 0 && command.Flags().Changed("store") {
			return fmt.Errorf("--store is %q: expected a store ID of 16 hexadecimal digits", selectedStore)
		}
		if err := excludeOmittedMembers(ctx, command, admin, stoppedNames); err != nil {
			return err
		}
		records, err := openChangeRecords(command)
		if err != nil {
			return err
		}
		forced, err := admin.ForceRecover(ctx, kv.StoreID(store), records.listRemovedNames())
		if err != nil {
			return err
		}
		completeReplacement(ctx, command, admin, forced.Store, forced.Generation)
		return printSuccessMessage(command, "Member %s continues its log as store %s.", forced.VoterName, forced.Store)
	})
	command.Flags().StringVar(&selectedStore, "store", "", "`ID` of the store to continue; the commits of all other stores are given up")
	addStoppedFlag(command, &stoppedNames)
	return command
}
