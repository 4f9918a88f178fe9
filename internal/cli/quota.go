package cli

import (
	"context"
	"fmt"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"holloway.example/rootcast/internal/client/adminclient"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/node/config"
)

func newQuotaCommand() *cobra.Command {
	return newParentCommand("quota", "Limit the size of the store or of a prefix",
		newQuotaSetCommand(), newQuotaRemoveCommand(), newQuotaListCommand())
}

func newQuotaSetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set PREFIX SIZE | --store SIZE",
		Short: "Set a quota and print the token of the change",
		Long: `Limit the total size of the keys and values under PREFIX, or in the store, whoever
writes them. Past a quota, commits that add to it fail. Deletions always succeed.

A new quota stays until "quota remove". One from "grant --quota" only changes its
size, and still ends with its grants.`,
		Example: `  rootcast quota set job/42/ 1GiB
  rootcast quota set --store 32GiB`,
		Args: requireArguments(1, 2),
	}
	isStore := command.Flags().Bool("store", false, "set the quota of the whole store")
	validatePrefix := addRawFlag(command)
	configureAdminCommand(command, defaultAdminTimeout, func(ctx context.Context, admin *adminclient.Client, arguments []string) error {
		if *isStore != (len(arguments) == 1) {
			return newUsageError(command, "expected SIZE, and either PREFIX or --store")
		}
		quotaBytes, err := config.ParseQuota(arguments[len(arguments)-1])
		if err != nil {
			return err
		}
		if *isStore {
			return changePolicyAndPrint(ctx, command, admin, kv.PolicyChange{Kind: kv.ChangeSetStoreQuota, Bytes: quotaBytes})
		}
		if err := validatePrefix(arguments[0]); err != nil {
			return err
		}
		return changePolicyAndPrint(ctx, command, admin, kv.PolicyChange{Kind: kv.ChangeSetQuota, Prefix: []byte(arguments[0]), Bytes: quotaBytes})
	})
	return command
}

func newQuotaRemoveCommand() *cobra.Command {
	command := &cobra.Command{Use: "remove PREFIX | --store", Short: "Remove a quota and print the token of the change", Args: requireArguments(0, 1)}
	isStore := command.Flags().Bool("store", false, "remove the quota of the whole store, which then may fill its members' memory")
	validatePrefix := addRawFlag(command)
	configureAdminCommand(command, defaultAdminTimeout, func(ctx context.Context, admin *adminclient.Client, arguments []string) error {
		if *isStore != (len(arguments) == 0) {
			return newUsageError(command, "expected either PREFIX or --store")
		}
		if *isStore {
			return changePolicyAndPrint(ctx, command, admin, kv.PolicyChange{Kind: kv.ChangeSetStoreQuota, Bytes: kv.NoStoreQuota})
		}
		if err := validatePrefix(arguments[0]); err != nil {
			return err
		}
		return changePolicyAndPrint(ctx, command, admin, kv.PolicyChange{Kind: kv.ChangeRemoveQuota, Prefix: []byte(arguments[0])})
	})
	return command
}

func newQuotaListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the quotas and their use", Args: requireArguments(0, 0)}
	isJSON := command.Flags().Bool("json", false, "print JSON, in which the store has an empty prefix")
	configureAdminCommand(command, defaultAdminTimeout, func(ctx context.Context, admin *adminclient.Client, _ []string) error {
		report, err := admin.ReadPolicy(ctx)
		if err != nil {
			return err
		}
		if *isJSON {
			return printJSONLine(command.OutOrStdout(), report.Usages)
		}
		text := []byte("USED\tQUOTA\tPREFIX\n")
		for _, usage := range report.Usages {
			name, quota := "(store)", humanize.IBytes(usage.Bytes)
			if usage.Bytes == kv.NoStoreQuota {
				quota = "none"
			}
			if usage.GetPrefix() != "" {
				name = quoteIfNeeded(usage.GetPrefix())
			}
			text = fmt.Appendf(text, "%s\t%s\t%s\n", humanize.IBytes(usage.UsedBytes), quota, name)
		}
		return printColumns(command.OutOrStdout(), string(text))
	})
	return command
}
