package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"holloway.example/rootcast/internal/client/adminclient"
	"holloway.example/rootcast/internal/member/backup"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/node/config"
)

func newRestoreCommand() *cobra.Command {
	var stoppedNames []string
	command := &cobra.Command{
		Use:   "restore FILE",
		Short: "Create the store from a backup, on running members with empty data directories",
		Long: `Send the backup in FILE to every member in the cluster file. Each must be running
("member run"), with an empty data directory. No member writes anything until all have
verified the whole backup. The command returns once the store serves and the running
brokers have adopted it, and prints the token of its first snapshot.

The store gets a new ID, so all earlier tokens, sessions and watches become invalid.
The command writes its generation to the cluster file: copy that to the members.
Open barrier rounds are aborted.`,
		Example: "  rootcast restore /backup/rootcast-2027-01-08",
		Args:    requireArguments(1, 1),
	}
	configureAdminCommand(command, defaultBackupTimeout, func(ctx context.Context, admin *adminclient.Client, arguments []string) error {
		records, err := openChangeRecords(command)
		if err != nil {
			return err
		}
		file, err := openFileWithContext(ctx, arguments[0])
		if err != nil {
			return markRestoreTimeout(ctx, err)
		}
		defer file.Close()
		input := io.Reader(file)
		// A denial is permanent, so a corrupt backup must not cause one.
		if len(stoppedNames) > 0 {
			verified, err := verifyAndRewindBackup(file, command.ErrOrStderr())
			if err != nil {
				return markRestoreTimeout(ctx, err)
			}
			defer verified.Close()
			input = verified
		}
		var refusal error // It is not about the file.
		err = readBackup(input, arguments[0], "Restoring", command.ErrOrStderr(), func(reader *backup.Reader) error {
			if refusal = excludeOmittedMembers(ctx, command, admin, stoppedNames); refusal != nil {
				return refusal
			}
			store := config.NewStoreID()
			restored, err := admin.RestoreBackup(ctx, reader, store, func() {
				command.PrintErrf("Every member has verified the backup, and is writing it as store %s\n", store)
			})
			if err != nil {
				return err
			}
			for _, err := range restored.MemberErrors {
				command.PrintErrf("Warning: %v\nThe store serves without that member, which catches up once it works: see \"rootcast status\"\n", err)
			}
			records.deleteAllRecords()
			completeReplacement(ctx, command, admin, restored.Token.Store, restored.Generation)
			return printToken(command, restored.Token)
		})
		return cmp.Or(refusal, markRestoreTimeout(ctx, err))
	})
	addStoppedFlag(command, &stoppedNames)
	return command
}

// openFileWithContext ends the wait for a pipe's writer, and for its data, with ctx.
func openFileWithContext(ctx context.Context, path string) (*os.File, error) {
	var file *os.File
	opened := make(chan error, 1)
	go func() { // An open that stays blocked ends with the process.
		var err error
		file, err = os.Open(path)
		opened <- err
	}()
	select {
	case <-ctx.Done():
		return nil, &os.PathError{Op: "open", Path: path, Err: os.ErrDeadlineExceeded}
	case err := <-opened:
		if err == nil {
			context.AfterFunc(ctx, func() { _ = file.SetReadDeadline(time.Now()) }) // A regular file has no deadline.
		}
		return file, err
	}
}

// markRestoreTimeout takes an error of the input, all of which precedes the members' writes.
func markRestoreTimeout(ctx context.Context, err error) error {
	if ctx.Err() != nil && errors.Is(err, os.ErrDeadlineExceeded) {
		return kv.Errorf(kv.CodeUnavailable, "the input stalled until the timeout, and the store is unchanged: %v", err)
	}
	return err
}

// verifyAndRewindBackup verifies the checksums in file, and returns file at its start or, for a pipe, an unlinked temporary copy. The caller closes the result.
func verifyAndRewindBackup(file *os.File, progress io.Writer) (*os.File, error) {
	input, rewound := io.Reader(file), file
	_, err := file.Seek(0, io.SeekStart)
	if err != nil {
		if rewound, err = os.CreateTemp("", "rootcast-restore-"); err != nil {
			return nil, fmt.Errorf("--stopped reads backup %q twice, so a pipe needs a copy in $TMPDIR: %w", file.Name(), err)
		}
		input, err = io.TeeReader(file, rewound), os.Remove(rewound.Name())
	}
	if err == nil {
		err = readBackup(input, file.Name(), "Checking", progress, (*backup.Reader).VerifyChecksums)
	}
	if err == nil {
		_, err = rewound.Seek(0, io.SeekStart)
	}
	if err != nil {
		rewound.Close()
		return nil, err
	}
	return rewound, nil
}
