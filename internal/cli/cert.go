package cli

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"holloway.example/rootcast/internal/client/adminclient"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/node/config"
	"holloway.example/rootcast/internal/node/credentials"
)

func newCertCommand() *cobra.Command {
	rotate := newParentCommand("rotate-ca", "Replace the certificate authority, in three steps",
		newRotationCommand("trust", "Step 1: create a new authority, and make all credentials trust both", credentials.AddNextAuthority),
		newRotationCommand("reissue", "Step 2: replace all certificates with the new authority's", credentials.PromoteNextAuthority),
		newRotationCommand("drop", "Step 3: delete the old authority, and remove it from all credentials", credentials.DropPreviousAuthority))
	rotate.Long = `Replace the certificate authority without downtime: run trust, reissue and drop.
After each step, copy the credentials to every node and reload it, before the next step.
A step can be repeated.`
	return newParentCommand("cert", "Manage credentials", newCertIssueCommand(), newCertDenyCommand(), rotate)
}

func newCertIssueCommand() *cobra.Command {
	var clusterFile, schedulerPrefix string
	var shouldRenew bool
	command := &cobra.Command{
		Use:   "issue [NAME...]",
		Short: "Issue credentials for nodes of the cluster file, or for a scheduler",
		Long: `Issue credentials for the named nodes, or for all nodes, schedulers and the administrator.
They are signed by credentials/ca.key beside the cluster file, and written to
the same directory. Without --renew, a valid certificate is kept. A denied one
is replaced only if it is named.`,
		Example: `  rootcast cert issue compute4001
  rootcast cert issue scheduler --scheduler-prefix job/
  rootcast cert issue --renew`,
		RunE: func(command *cobra.Command, names []string) error {
			cluster, err := config.Load(clusterFile)
			if err != nil {
				return err
			}
			options := config.IssueOptions{Names: names, ShouldRenew: shouldRenew}
			if command.Flags().Changed("scheduler-prefix") {
				if len(names) == 0 {
					return newUsageError(command, "--scheduler-prefix needs the scheduler's NAME")
				}
				options.SchedulerPrefix = &schedulerPrefix
			}
			return issueCredentials(command, cluster, clusterFile, options)
		},
	}
	addClusterFlag(command, &clusterFile)
	command.Flags().StringVar(&schedulerPrefix, "scheduler-prefix", "", "make NAME a scheduler, which can only start and end the jobs below `PREFIX`")
	command.Flags().BoolVar(&shouldRenew, "renew", false, "also replace valid certificates, which stay accepted unless denied")
	return command
}

// denyTimeout outlasts an election.
const denyTimeout = 10 * time.Second

func newCertDenyCommand() *cobra.Command {
	var clusterFile string
	command := &cobra.Command{
		Use:   "deny NAME...",
		Short: "Deny all certificates that were issued for nodes, a scheduler or the administrator",
		Long: `Deny all certificates issued for each NAME so far, which may be a range such as node[001-128].
The command appends the denials to the cluster file, and adds them to the store, which needs
credentials/ca.key. Every node learns them from there, and closes the denied connections.

Without a majority, or below feature level 7, it only changes the file, and says so.
A denial cannot be withdrawn. A later "cert issue NAME" makes a certificate that is accepted.`,
		Example: `  rootcast cert deny compute0042
  rootcast cert deny 'compute[0001-0128]'`,
		Args: requireArguments(1, math.MaxInt),
		RunE: func(command *cobra.Command, patterns []string) error {
			var names []string
			for _, pattern := range patterns {
				expanded, err := config.ExpandHostList(pattern)
				if err != nil {
					return fmt.Errorf("NAME %q: %w", pattern, err)
				}
				names = append(names, expanded...)
			}
			if names = slices.Compact(slices.Sorted(slices.Values(names))); len(names) == 0 {
				return newUsageError(command, "NAME is empty")
			}
			if err := config.DenyCertificates(clusterFile, config.CredentialsDirectory(clusterFile), names); err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(command.Context(), denyTimeout)
			defer cancel()
			authority, err := adminclient.LoadWithAuthority(ctx, clusterFile, nil)
			if err == nil {
				if err = authority.DenyInStore(ctx, names); err != nil && !errors.Is(err, kv.ErrInvalidArgument) {
					command.PrintErrf("Warning: %v\n", err)
					return printSuccessMessage(command, "Updated %s. The store has not confirmed the denial, and may have applied it.\n"+
						"Repeat this command, or copy the file to the nodes and reload them.", clusterFile)
				}
			}
			// A denial must be possible without a majority, so this failure is no error.
			if err != nil {
				command.PrintErrf("Warning: the store has not confirmed the denial: %v\n", err)
				return printSuccessMessage(command, "Updated only %s. The denial applies, permanently, once you copy it to the nodes and reload them.\n"+
					"If it was a mistake, delete it from the end of that file first.", clusterFile)
			}
			return printSuccessMessage(command, "Updated %s and the store (names: %d). The nodes learn the denial from the store.", clusterFile, len(names))
		},
	}
	addClusterFlag(command, &clusterFile)
	return command
}

func newRotationCommand(name, summary string, advanceRotation func(directory string) error) *cobra.Command {
	var clusterFile string
	command := &cobra.Command{
		Use: name, Short: summary, Args: requireArguments(0, 0),
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := config.Load(clusterFile)
			if err != nil {
				return err
			}
			if err := advanceRotation(config.CredentialsDirectory(clusterFile)); err != nil {
				return err
			}
			return issueCredentials(command, cluster, clusterFile, config.IssueOptions{})
		},
	}
	addClusterFlag(command, &clusterFile)
	return command
}

func issueCredentials(command *cobra.Command, cluster *config.Cluster, clusterFile string, options config.IssueOptions) error {
	directory := config.CredentialsDirectory(clusterFile)
	writtenCount, err := cluster.IssueCredentials(directory, options)
	if err == nil {
		err = syncDirectories(directory)
	}
	if err != nil {
		return err
	}
	message := fmt.Sprintf("Wrote to %s (files: %d). Copy each to its node, and reload the node.", directory, writtenCount)
	if writtenCount == 0 {
		message = fmt.Sprintf("The credentials in %s are up to date.", directory)
	}
	if options.ShouldRenew {
		if authority, err := credentials.LoadAuthority(directory); err == nil {
			message += fmt.Sprintf("\nThey expire with their authority on %s. To replace it, use \"rootcast cert rotate-ca\".", authority.GetExpiry().Format(time.DateOnly))
		}
	}
	if names := cluster.ListDeniedNames(directory); len(names) > 0 {
		message += "\nStill denied, until \"rootcast cert issue\" names them: " + strings.Join(names, " ")
	}
	return printSuccessMessage(command, "%s", message)
}
