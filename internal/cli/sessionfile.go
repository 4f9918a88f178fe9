package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/model/kv"
)

const (
	sessionFileFormat   = 1
	maxSessionFileBytes = 64 << 20
	sessionLockTimeout  = 30 * time.Second
	sessionLockInterval = 5 * time.Millisecond
	unsavedTokensSuffix = ".unsaved"
)

// sessionFile keeps a session between invocations, and may be shared by concurrent ones.
//
// A save locks the file, merges with the file's current contents and replaces the
// file atomically, so the token never moves backward and a crash leaves no partial
// file. The lock is not held while a command waits for the store.
//
// A save that cannot lock or read the file appends its token to PATH.unsaved, and every reader merges those tokens.
// Emptying the file would not do, because the lock's holder may be about to write an older token.
type sessionFile struct {
	path string
	// state is what this process last loaded or saved.
	state client.SessionState
	// lockTimeout bounds the wait for the lock in save.
	lockTimeout time.Duration
}

type sessionRecord struct {
	Format int `json:"format"`
	client.SessionState
}

// loadSessionFile reads the file at path. An absent or empty file, as mktemp creates, is a new session.
func loadSessionFile(ctx context.Context, path string) (*sessionFile, error) {
	// Saving replaces the file, which must not be the link itself or a device.
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	if info, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		_ = os.Remove(path + unsavedTokensSuffix) // It belongs to a deleted session, possibly of another store.
	} else if err == nil && (!info.Mode().IsRegular() || info.Size() > maxSessionFileBytes) {
		return nil, fmt.Errorf("session file %q is not a regular file of at most %d bytes", path, maxSessionFileBytes)
	}
	file := &sessionFile{path: path, lockTimeout: sessionLockTimeout}
	// While saves fail, the stored token may be outdated. So that is checked before the command reads or writes.
	if isMountPoint(path) {
		return nil, fmt.Errorf("session file %q is a mount point, which cannot be replaced: mount its directory instead", path)
	}
	if err := checkDirectoryAcceptsData(filepath.Dir(path)); err != nil {
		return nil, fmt.Errorf("directory of session file %q: %w", path, err)
	}
	return file, file.runLocked(ctx, func(_ *os.File, stored client.SessionState) error {
		file.state = stored
		return nil
	})
}

// isMountPoint reports false if the kernel does not provide the attribute, as before Linux 5.8.
func isMountPoint(path string) bool {
	var status unix.Statx_t
	return unix.Statx(unix.AT_FDCWD, path, 0, 0, &status) == nil && status.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0
}

// checkDirectoryAcceptsData fails for a read-only directory, a full disk and an exhausted disk quota.
func checkDirectoryAcceptsData(directory string) error {
	probe, err := os.CreateTemp(directory, ".rootcast")
	if err != nil {
		return err
	}
	_, err = probe.WriteString("\n")
	return errors.Join(err, probe.Close(), os.Remove(probe.Name()))
}

// runLocked calls action with the locked file and its contents.
func (f *sessionFile) runLocked(ctx context.Context, action func(locked *os.File, stored client.SessionState) error) (err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("session file %q: %w", f.path, err)
		}
	}()
	// Other programs may lock PATH.lock, which is never replaced. In a shared directory, another user can have created that name.
	if createOwnFile(f.path + ".lock") {
		sharedLock, err := lockFile(ctx, f.path+".lock", os.O_CREATE)
		if err != nil {
			return err
		}
		defer sharedLock.Close()
	}
	locked, err := lockFile(ctx, f.path, os.O_CREATE)
	if err != nil {
		return err
	}
	defer locked.Close()
	contents, err := io.ReadAll(locked)
	if err != nil {
		return err
	}
	record := sessionRecord{Format: sessionFileFormat}
	if len(contents) > 0 {
		record.Format = 0
		if err := json.Unmarshal(contents, &record); err != nil {
			return fmt.Errorf("corrupt contents (%w); delete the file to start a new session", err)
		}
	}
	if record.Format != sessionFileFormat {
		return fmt.Errorf("corrupt contents or unknown format %d, expected %d", record.Format, sessionFileFormat)
	}
	if len(contents) > 0 || f.predatesUnsavedTokens(locked) {
		if record.Token, err = f.mergeUnsavedTokens(record.Token); err != nil {
			return err
		}
	}
	return action(locked, record.SessionState)
}

// predatesUnsavedTokens distinguishes an empty file whose first save failed from one that was emptied to start a new session.
func (f *sessionFile) predatesUnsavedTokens(locked *os.File) bool {
	info, err := locked.Stat()
	unsaved, unsavedErr := os.Lstat(f.path + unsavedTokensSuffix)
	return err != nil || unsavedErr != nil || info.ModTime().Before(unsaved.ModTime())
}

// mergeUnsavedTokens returns the newest of token and those in PATH.unsaved. It skips partial lines and the tokens of other stores.
func (f *sessionFile) mergeUnsavedTokens(token client.Token) (client.Token, error) {
	if !isOwnFile(f.path + unsavedTokensSuffix) {
		return token, nil
	}
	contents, err := os.ReadFile(f.path + unsavedTokensSuffix)
	for line := range strings.FieldsSeq(string(contents)) {
		if unsaved, err := client.ParseToken(line); err == nil {
			if merged, err := token.Merge(unsaved); err == nil {
				token = merged
			}
		}
	}
	return token, err
}

// appendUnsavedToken needs no lock. No reader removes the token, since that could also remove one that is being appended.
func (f *sessionFile) appendUnsavedToken(token client.Token) error {
	path := f.path + unsavedTokensSuffix
	if !createOwnFile(path) {
		return fmt.Errorf("cannot create %q as this user's file", path)
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|syscall.O_NOFOLLOW, 0)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(file, "\n%s\n", token) // The first newline ends a partial line.
	return errors.Join(err, file.Sync(), file.Close(), syncDirectories(filepath.Dir(path)))
}

// createOwnFile creates the file at path if it is absent, and reports whether it is a regular file of this user.
func createOwnFile(path string) bool {
	if file, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL, 0o600); err == nil {
		_ = file.Close()
	}
	return isOwnFile(path)
}

func isOwnFile(path string) bool {
	var status syscall.Stat_t
	return syscall.Lstat(path, &status) == nil && int(status.Uid) == os.Geteuid() && status.Mode&syscall.S_IFMT == syscall.S_IFREG
}

// lockFile opens path with the further flags. It retries if the lock's previous holder has replaced or removed the file.
// Closing the result releases the lock. All I/O must use that descriptor, because the lock is mandatory on SMB.
func lockFile(ctx context.Context, path string, flags int) (*os.File, error) {
	for {
		file, err := openAndLock(ctx, path, flags)
		if err != nil {
			return nil, err
		}
		locked, err := file.Stat()
		if current, currentErr := os.Lstat(path); err == nil && currentErr == nil && os.SameFile(locked, current) {
			return file, nil
		}
		if err = errors.Join(err, file.Close()); err != nil {
			return nil, err
		}
	}
}

func openAndLock(ctx context.Context, path string, flags int) (*os.File, error) {
	file, err := os.OpenFile(path, flags|os.O_RDWR|syscall.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	for ; ctx.Err() == nil; time.Sleep(sessionLockInterval) {
		if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err == nil {
			return file, nil
		} else if !errors.Is(err, unix.EWOULDBLOCK) && !errors.Is(err, unix.EINTR) {
			return nil, errors.Join(&fs.PathError{Op: "flock", Path: path, Err: err}, file.Close())
		}
	}
	_ = file.Close()
	return nil, kv.Errorf(kv.CodeUnavailable, "another process holds the lock of %q", path)
}

// save merges state into the file. It runs even if ctx has ended.
func (f *sessionFile) save(ctx context.Context, state client.SessionState) error {
	joined, resolved := subtractRounds(state.Barriers, f.state.Barriers), subtractRounds(f.state.Barriers, state.Barriers)
	if state.Token == f.state.Token && state.IsEstablished == f.state.IsEstablished && len(joined)+len(resolved) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), f.lockTimeout)
	defer cancel()
	wasLocked := false
	err := f.runLocked(ctx, func(locked *os.File, stored client.SessionState) (err error) {
		wasLocked = true
		stored.Token, err = stored.Token.Merge(state.Token)
		if err != nil {
			return err
		}
		stored.IsEstablished = stored.IsEstablished || state.IsEstablished
		// Other rounds belong to the other processes that share the file.
		stored.Barriers = append(subtractRounds(stored.Barriers, slices.Concat(resolved, joined)), joined...)
		contents, err := json.Marshal(sessionRecord{Format: sessionFileFormat, SessionState: stored})
		if err != nil {
			return err
		}
		contents = append(contents, '\n')
		if err := renameio.WriteFile(f.path, contents, 0o600, renameio.WithTempDir(filepath.Dir(f.path))); err != nil {
			if overwriteContents(locked, contents) != nil {
				return errors.Join(err, discardToken(locked, len(stored.Barriers)+len(resolved) > 0))
			}
		}
		f.state = state
		return syncDirectories(filepath.Dir(f.path))
	})
	if wasLocked || state.Token == f.state.Token {
		return err
	}
	if appendErr := f.appendUnsavedToken(state.Token); appendErr != nil {
		// The file's rounds are unknown, so it is left corrupt, as in discardToken.
		return errors.Join(err, appendErr, os.Truncate(f.path, 1))
	}
	return err
}

// overwriteContents needs no free space on most file systems. It is not atomic, but readers wait for the lock, which the caller holds.
func overwriteContents(locked *os.File, contents []byte) error {
	if _, err := locked.WriteAt(contents, 0); err != nil {
		return err
	}
	return errors.Join(locked.Truncate(int64(len(contents))), locked.Sync())
}

// discardToken keeps later commands from reading with an outdated token. An empty file is a new session, which reads at Latest.
// A file with barrier rounds is left corrupt, because a new session would join the wrong round.
func discardToken(locked *os.File, hasRounds bool) error {
	if hasRounds {
		return locked.Truncate(1)
	}
	return locked.Truncate(0)
}

// subtractRounds returns the elements of rounds that are not in excluded.
func subtractRounds(rounds, excluded []client.BarrierRound) []client.BarrierRound {
	return slices.DeleteFunc(slices.Clone(rounds), func(round client.BarrierRound) bool {
		return slices.ContainsFunc(excluded, func(other client.BarrierRound) bool {
			return other.Rank == round.Rank && other.Round == round.Round && other.Ticket == round.Ticket && bytes.Equal(other.Name, round.Name)
		})
	})
}
