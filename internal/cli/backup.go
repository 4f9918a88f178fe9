package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"holloway.example/rootcast/internal/client/adminclient"
	"holloway.example/rootcast/internal/member/backup"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/node"
)

const (
	defaultBackupTimeout = time.Hour
	progressInterval     = 2 * time.Second
)

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup FILE",
		Short: "Write a consistent backup of the running store, or verify one",
		Long: `Write one snapshot, with every commit that was acknowledged before the command began,
to FILE, and print its token. A follower sends it, if there is one. FILE must not exist,
and appears only once it is complete and synced. It has mode 0600, and is not encrypted.

With --data-dir, read a stopped member's data directory instead of the cluster. That backup
lacks the commits that the member had not received. Use it when the store cannot recover.

With --verify, check an existing FILE instead: rebuild the store in memory and compare
its root hash. That needs no cluster and no credentials.`,
		Example: `  rootcast backup /backup/rootcast-$(date +%F)
  rootcast backup --verify /backup/rootcast-$(date +%F)`,
		Args: requireArguments(1, 1),
	}
	configureAdminCommand(command, defaultBackupTimeout, func(ctx context.Context, admin *adminclient.Client, arguments []string) error {
		ctx, stop := notifyOnStopSignalOrHangup(ctx)
		defer stop()
		var description backup.Description
		err := createFileAtomically(arguments[0], moveWithoutReplacing, func(output io.Writer) (err error) {
			description, err = downloadBackup(ctx, admin, output, command.ErrOrStderr())
			return err
		})
		if err != nil {
			return fmt.Errorf("backup %q: %w", arguments[0], err)
		}
		return printToken(command, description.Token)
	})
	isVerifying := command.Flags().Bool("verify", false, "check an existing FILE, and do not contact the cluster")
	dataDirectory := command.Flags().String("data-dir", "", "read the data directory `DIR` of a stopped member, and do not contact the cluster")
	witnessDirectory := command.Flags().String("witness-dir", "", "with --data-dir, the member's witness directory `DIR`, unless it is the default or that of the systemd unit")
	command.MarkFlagsMutuallyExclusive("verify", "data-dir")
	writeBackup := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		switch {
		case command.Flags().Changed("data-dir"):
			return backUpDataDirectory(command, *dataDirectory, *witnessDirectory, arguments[0])
		case command.Flags().Changed("witness-dir"):
			return newUsageError(command, "--witness-dir needs --data-dir")
		case !*isVerifying:
			return writeBackup(command, arguments)
		}
		return readBackupFile(arguments[0], "Verifying", command.ErrOrStderr(), func(reader *backup.Reader) error {
			if err := reader.Verify(); err != nil {
				return err
			}
			return printToken(command, reader.Description.Token)
		})
	}
	return command
}

func backUpDataDirectory(command *cobra.Command, dataDirectory, witnessDirectory, path string) error {
	catchSIGPIPE()
	ctx, stop := notifyOnStopSignalOrHangup(command.Context())
	defer stop()
	var token kv.Token
	err := createFileAtomically(path, moveWithoutReplacing, func(output io.Writer) error {
		// The replay of the log cannot be canceled, so after a signal it ends with the process.
		result := make(chan error, 1)
		if err := node.EnforceMemoryLimit(ctx, result); err != nil {
			return err
		}
		go func() {
			var err error
			token, err = node.BackUpDataDirectory(dataDirectory, witnessDirectory, output)
			result <- err
		}()
		select {
		case err := <-result:
			return err
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	})
	if err != nil {
		return fmt.Errorf("backup %q: %w", path, err)
	}
	return printToken(command, token)
}

// readBackupFile calls read with the backup at path, and reports the progress of activity.
func readBackupFile(path, activity string, progress io.Writer, read func(*backup.Reader) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return readBackup(file, path, activity, progress, read)
}

// readBackup calls read with the backup in input, which its errors call path.
func readBackup(input io.Reader, path, activity string, progress io.Writer, read func(*backup.Reader) error) error {
	reader, err := openBackup(input, activity, progress)
	if err == nil {
		err = read(reader)
	}
	if err != nil {
		return fmt.Errorf("backup %q: %w", path, err)
	}
	return nil
}

func openBackup(input io.Reader, activity string, progress io.Writer) (*backup.Reader, error) {
	reader, err := backup.NewReader(io.TeeReader(input, &progressCounter{output: progress, reportTime: time.Now()}))
	if err != nil {
		return nil, err
	}
	d := reader.Description
	fmt.Fprintf(progress, "%s snapshot %s: %d keys, %s of keys and values, root hash %s\n",
		activity, d.Token, d.KeyCount, humanize.IBytes(d.DataBytes), d.RootHash)
	return reader, nil
}

// progressCounter prints the number of bytes written to it, once each progressInterval.
type progressCounter struct {
	output     io.Writer
	byteCount  uint64
	reportTime time.Time
}

func (p *progressCounter) Write(data []byte) (int, error) {
	p.byteCount += uint64(len(data))
	if time.Since(p.reportTime) >= progressInterval {
		p.reportTime = time.Now()
		fmt.Fprintf(p.output, "  %s read\n", humanize.IBytes(p.byteCount))
	}
	return len(data), nil
}

// createFileAtomically creates path, with mode 0600, only if write succeeds. It never replaces a file.
func createFileAtomically(path string, move func(oldPath, newPath string) error, write func(io.Writer) error) error {
	if path == "" {
		return errors.New("the file name is empty")
	} else if _, err := os.Lstat(path); err == nil {
		return fs.ErrExist
	}
	file, err := os.CreateTemp(filepath.Dir(path), ".rootcast-backup-*")
	if err != nil {
		return err
	}
	if err = checkMove(file.Name(), move); err == nil {
		err = write(file)
	}
	if err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = move(file.Name(), path)
	}
	if err != nil {
		err = errors.Join(err, os.Remove(file.Name()))
	}
	return errors.Join(err, syncDirectories(filepath.Dir(path)))
}

// checkMove moves an empty file beside temporaryPath, so that an unsuitable file system fails before the transfer.
func checkMove(temporaryPath string, move func(oldPath, newPath string) error) error {
	oldPath, newPath := temporaryPath+".old", temporaryPath+".new"
	file, err := os.OpenFile(oldPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	if err = file.Close(); err == nil {
		err = move(oldPath, newPath)
	}
	if err != nil {
		return errors.Join(err, os.Remove(oldPath))
	}
	return os.Remove(newPath)
}

// moveWithoutReplacing fails if newPath exists. NFS lacks RENAME_NOREPLACE, and FAT lacks hard links.
func moveWithoutReplacing(oldPath, newPath string) error {
	renameErr := unix.Renameat2(unix.AT_FDCWD, oldPath, unix.AT_FDCWD, newPath, unix.RENAME_NOREPLACE)
	if renameErr == nil || errors.Is(renameErr, fs.ErrExist) {
		return renameErr
	}
	if err := os.Link(oldPath, newPath); err != nil {
		return fmt.Errorf("rename without replacing: %w; %w", renameErr, err)
	}
	return os.Remove(oldPath)
}

// downloadBackup copies a backup to output, and checks each block's checksum.
func downloadBackup(ctx context.Context, admin *adminclient.Client, output, progress io.Writer) (backup.Description, error) {
	source, err := admin.OpenBackup(ctx)
	if err != nil {
		return backup.Description{}, err
	}
	defer source.Close()
	reader, err := openBackup(io.TeeReader(source, output), "Member "+source.MemberName()+" sends", progress)
	if err != nil {
		return backup.Description{}, err
	}
	return reader.Description, reader.VerifyChecksums()
}
