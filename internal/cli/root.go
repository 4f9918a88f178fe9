// Package cli implements the rootcast command.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"holloway.example/rootcast/internal/platform/release"
)

// Run executes the command line, without the program's name, and returns the exit status.
func Run(ctx context.Context, arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	root := newRootCommand()
	// Cobra reads os.Args if the slice is nil.
	root.SetArgs(append([]string{}, arguments...))
	root.SetIn(stdin)
	root.SetOut(stdout)
	root.SetErr(stderr)
	defer flushOutput(root)
	err := root.ExecuteContext(ctx)
	if err == nil {
		return 0
	}
	catchSIGPIPE() // The exit status tells whether a write was applied.
	fmt.Fprintln(root.ErrOrStderr(), "rootcast:", err)
	return getExitStatus(err)
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "rootcast",
		Short: "A replicated key-value store in which every read says how fresh it must be",
		Example: `  rootcast dev --dir /tmp/rootcast &
  export ROOTCAST_ENDPOINT=/tmp/rootcast/broker1.sock
  token=$(rootcast put job/7/1/address/0 10.0.0.5:9000)
  rootcast get job/7/1/address/0 --token "$token"`,
		Version:       formatVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,
		PersistentPreRun: func(command *cobra.Command, _ []string) {
			if isNode := command.Flags().Lookup("log-format") != nil; isNode {
				queueOutput(command.Root())
			}
		},
	}
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		if unknown, ok := errors.AsType[*pflag.NotExistError](err); ok && unknown.GetSpecifiedShortnames() != "" {
			err = fmt.Errorf("%w; put -- before an argument that starts with a dash", err)
		}
		return fmt.Errorf("%w (see \"%s --help\")", err, command.CommandPath())
	})
	addCommandGroup(root, "Client commands, which use a broker's socket:",
		newPutCommand(), newGetCommand(), newDeleteCommand(), newListCommand(), newTxnCommand(), newAddCommand(), newAppendCommand(),
		newMoveCommand(), newCopyCommand(), newLockCommand(), newExportCommand(), newImportCommand(),
		newBarrierCommand(), newFenceCommand(), newAllgatherCommand(), newLeaseCommand(), newWatchCommand(), newStatusCommand(), newExecCommand())
	addCommandGroup(root, "Commands that set up and run nodes:",
		newDevCommand(), newDemoCommand(), newInitCommand(), newTopologyCommand(), newCertCommand(), newMemberCommand(), newBrokerCommand())
	addCommandGroup(root, "Commands that use an administrator's certificate:",
		newGrantCommand(), newRevokeCommand(), newGrantsCommand(), newQuotaCommand(), newDeleteEverythingCommand(),
		newBackupCommand(), newRestoreCommand(), newTopCommand())
	addCommandGroup(root, "Commands for a scheduler and its jobs:", newJobCommand())
	root.AddCommand(newVersionCommand())
	return root
}

// addCommandGroup adds commands that the help lists under one title.
func addCommandGroup(parent *cobra.Command, title string, commands ...*cobra.Command) {
	parent.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
	}
	parent.AddCommand(commands...)
}

// newParentCommand returns a command that only has subcommands, and fails on an unknown one.
func newParentCommand(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	command := &cobra.Command{
		Use: name, Short: summary, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(subcommands...)
	return command
}

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version of this program",
		Args:  requireArguments(0, 0),
		RunE: func(command *cobra.Command, _ []string) error {
			_, err := fmt.Fprintln(command.OutOrStdout(), "rootcast version", formatVersion())
			return err
		},
	}
}

func formatVersion() string {
	return fmt.Sprintf("%s %s %s/%s", release.FormatVersion(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
}
