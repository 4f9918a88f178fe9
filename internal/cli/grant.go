package cli

import (
	"context"
	"fmt"
	"os/user"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"holloway.example/rootcast/internal/client/adminclient"
	"holloway.example/rootcast/internal/model/admin"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/node/config"
)

func newGrantCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "grant USER PREFIX",
		Short: "Let a Unix user read and write the keys under a prefix",
		Long: `Let a Unix user read and write the keys under PREFIX, on every broker, and print
the token of the change. It replaces the user's grant of the same prefix.
That also removes its --rate.
The user cannot read snapshots from before the grant. A prefix of one component
needs --force, because that is what job/$UNSET becomes.

USER is a numeric ID, or a name in this machine's /etc/passwd. For a user from a
directory service, pass "$(id -u NAME)". Root and a broker's own user need no grant.`,
		Example: `  rootcast grant alice job/42/ --quota 1GiB
  rootcast grant alice job/43/ --rate 5000
  rootcast grant 1001 config/ --read-only --force`,
		Args: requireArguments(2, 2),
	}
	isReadOnly := command.Flags().Bool("read-only", false, "allow reads, listings, waits and watches only")
	quota := command.Flags().String("quota", "", "also set the quota of PREFIX to `SIZE`, such as 1GiB; a new quota ends with the last grant within PREFIX")
	rate := command.Flags().String("rate", "", "slow the user's writes under PREFIX, on all brokers together, to `N` commits a second (default no limit)")
	isForced := command.Flags().Bool("force", false, forceFlagUsage)
	validatePrefix := addRawFlag(command)
	configureAdminCommand(command, defaultAdminTimeout, func(ctx context.Context, admin *adminclient.Client, arguments []string) error {
		uid, err := resolveUser(arguments[0])
		if err != nil {
			return err
		}
		if err := validatePrefix(arguments[1]); err != nil {
			return err
		}
		if err := checkPrefixDepth(arguments[1], "grant", *isForced); err != nil {
			return err
		}
		changes := []kv.PolicyChange{{Kind: kv.ChangeGrantWrite, User: uid, Prefix: []byte(arguments[1])}}
		if *isReadOnly {
			changes[0].Kind = kv.ChangeGrantRead
		}
		if command.Flags().Changed("quota") {
			quotaBytes, err := config.ParseQuota(*quota)
			if err != nil {
				return err
			}
			changes = append(changes, kv.PolicyChange{Kind: kv.ChangeSetQuota, Prefix: changes[0].Prefix, Bytes: quotaBytes})
		}
		if command.Flags().Changed("rate") {
			commitRate, err := strconv.ParseUint(strings.TrimSuffix(*rate, "/s"), 10, 64)
			if err != nil || commitRate == 0 || commitRate > kv.MaxGrantRate {
				return newUsageError(command, fmt.Sprintf("--rate is %q: expected a whole number of commits a second, from 1 to %d", *rate, kv.MaxGrantRate))
			} else if *isReadOnly {
				return newUsageError(command, "--rate limits writes, so it cannot be combined with --read-only")
			}
			changes = append(changes, kv.PolicyChange{Kind: kv.ChangeSetRate, User: uid, Prefix: changes[0].Prefix, Bytes: commitRate})
		}
		err = changePolicyAndPrint(ctx, command, admin, changes...)
		if command.Flags().Changed("rate") && err != nil && strings.Contains(err.Error(), "unknown policy change kind") {
			err = fmt.Errorf("%w: --rate needs release 0.9.0 or later on every member", err)
		}
		return err
	})
	return command
}

func newRevokeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "revoke USER PREFIX | USER --all",
		Short: "Remove a Unix user's grant",
		Long: `Remove the user's grant of exactly PREFIX, and print the token of the change.
Waits and watches that no other grant covers fail. The user can no longer renew
or revoke a lease that holds one of its keys under PREFIX. Other keys stay.
A quota from "grant --quota" is removed with the last grant within its prefix.
The exit status is 1 if there is no such grant.`,
		Example: `  rootcast revoke alice job/42/
  rootcast revoke alice --all`,
		Args: requireArguments(1, 2),
	}
	isAll := command.Flags().Bool("all", false, "remove all of the user's grants")
	validatePrefix := addRawFlag(command)
	configureAdminCommand(command, defaultAdminTimeout, func(ctx context.Context, admin *adminclient.Client, arguments []string) error {
		if *isAll != (len(arguments) == 1) {
			return newUsageError(command, "expected either PREFIX or --all")
		}
		uid, err := resolveUser(arguments[0])
		if err != nil {
			return err
		}
		if *isAll {
			return changePolicyAndPrint(ctx, command, admin, kv.PolicyChange{Kind: kv.ChangeRevokeUser, User: uid})
		}
		if err := validatePrefix(arguments[1]); err != nil {
			return err
		}
		return changePolicyAndPrint(ctx, command, admin, kv.PolicyChange{Kind: kv.ChangeRevoke, User: uid, Prefix: []byte(arguments[1])})
	})
	return command
}

func newGrantsCommand() *cobra.Command {
	command := &cobra.Command{Use: "grants", Short: "List the grants", Args: requireArguments(0, 0)}
	isJSON := command.Flags().Bool("json", false, "print JSON")
	configureAdminCommand(command, defaultAdminTimeout, func(ctx context.Context, members *adminclient.Client, _ []string) error {
		report, err := members.ReadPolicy(ctx)
		if err != nil {
			return err
		}
		if *isJSON {
			return printJSONLine(command.OutOrStdout(), append([]admin.Grant{}, report.Policy.Grants...))
		}
		text := []byte("USER\tACCESS\tPREFIX")
		hasRates := slices.ContainsFunc(report.Policy.Grants, func(grant admin.Grant) bool { return grant.Rate != 0 })
		if hasRates {
			text = append(text, "\tRATE"...)
		}
		for _, grant := range report.Policy.Grants {
			access := "read-only"
			if grant.IsWritable {
				access = "read-write"
			}
			text = fmt.Appendf(text, "\n%d\t%s\t%s", grant.User, access, quoteIfNeeded(grant.GetPrefix()))
			if grant.Rate != 0 {
				text = fmt.Appendf(text, "\t%d/s", grant.Rate)
			} else if hasRates {
				text = append(text, "\tnone"...)
			}
		}
		return printColumns(command.OutOrStdout(), string(text)+"\n")
	})
	return command
}

// resolveUser returns the ID of a Unix user that is given by ID or by name.
func resolveUser(name string) (uint32, error) {
	uid, err := strconv.ParseUint(name, 10, 32)
	if err == nil {
		return uint32(uid), nil
	}
	account, err := user.Lookup(name)
	if err != nil {
		return 0, kv.Errorf(kv.CodeInvalidArgument, "user %q is neither a numeric ID nor a name on this machine", name)
	}
	uid, err = strconv.ParseUint(account.Uid, 10, 32)
	return uint32(uid), err
}
