package cli

import (
	"context"

	"github.com/spf13/cobra"

	"holloway.example/rootcast/internal/client/adminclient"
	"holloway.example/rootcast/internal/model/kv"
)

func changePolicyAndPrint(ctx context.Context, command *cobra.Command, admin *adminclient.Client, changes ...kv.PolicyChange) error {
	token, err := admin.ChangePolicy(ctx, changes...)
	if err != nil {
		return err
	}
	return printToken(command, token)
}

// addRawFlag returns a function that checks a prefix argument.
func addRawFlag(command *cobra.Command) (validatePrefix func(string) error) {
	isRaw := command.Flags().Bool("raw", false, "accept any bytes as the prefix: job/1 then also covers job/10")
	return func(prefix string) error {
		if *isRaw {
			return nil
		}
		return kv.ValidatePrefix(prefix)
	}
}

func newDeleteEverythingCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "delete-everything STORE_ID",
		Short: "Delete every key of the store, as an administrator",
		Long: `Delete every key in one commit and print its token. STORE_ID, which "rootcast status"
shows, confirms which store is meant. Barriers are aborted. Grants, quotas and leases stay.`,
		Args: requireArguments(1, 1),
	}
	configureAdminCommand(command, defaultAdminTimeout, func(ctx context.Context, admin *adminclient.Client, arguments []string) error {
		token, err := admin.DeleteEverything(ctx, arguments[0])
		if err != nil {
			return err
		}
		return printToken(command, token)
	})
	return command
}
