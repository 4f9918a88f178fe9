package cli

import (
	"cmp"
	"context"
	"os"
	"time"

	"github.com/spf13/cobra"

	"holloway.example/rootcast/internal/client/adminclient"
	"holloway.example/rootcast/internal/node/config"
	"holloway.example/rootcast/internal/node/credentials"
)

const defaultAdminTimeout = time.Minute

// configureAdminCommand adds --cluster, --credentials and --timeout, and makes command call run.
func configureAdminCommand(command *cobra.Command, timeout time.Duration, run func(context.Context, *adminclient.Client, []string) error) {
	var clusterFile, credentialsFile string
	addClusterFlag(command, &clusterFile)
	command.Flags().StringVar(&credentialsFile, "credentials", "",
		"credentials `FILE` (default credentials/admin.pem beside the cluster file, or else scheduler.pem)")
	command.Flags().DurationVar(&timeout, "timeout", timeout, "`TIME` after which the command fails")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		command.Root().SetErr(diagnosticWriter{command.ErrOrStderr()})
		if err := validateTimeout(timeout); err != nil {
			return err
		}
		members, err := adminclient.Load(clusterFile, cmp.Or(credentialsFile, findDefaultCredentials(clusterFile)))
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(command.Context(), timeout)
		defer cancel()
		return run(ctx, members, arguments)
	}
}

// findDefaultCredentials returns the path of the administrator's credentials, unless only a scheduler's exist.
func findDefaultCredentials(clusterFile string) string {
	directory := config.CredentialsDirectory(clusterFile)
	for _, name := range []string{credentials.AdminName, credentials.SchedulerName} {
		if _, err := os.Stat(credentials.Path(directory, name)); err == nil {
			return credentials.Path(directory, name)
		}
	}
	return credentials.Path(directory, credentials.AdminName)
}
