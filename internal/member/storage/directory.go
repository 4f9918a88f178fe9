package storage

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	lockName         = "LOCK"
	manifestName     = "MANIFEST"
	newManifestName  = "MANIFEST.new"
	incompleteName   = "INCOMPLETE" // while it exists, the directory counts as empty
	quarantineName   = "quarantine"
	segmentPrefix    = "log-"
	sparePrefix      = "spare-"
	checkpointPrefix = "checkpoint-"

	directoryMode = 0o700
)

func formatFileName(prefix string, number uint64) string {
	return fmt.Sprintf("%s%010d", prefix, number)
}

// isDataFile reports whether name is a manifest, a segment or a checkpoint.
func isDataFile(name string) bool {
	return slices.ContainsFunc([]string{manifestName, segmentPrefix, sparePrefix, checkpointPrefix},
		func(prefix string) bool { return strings.HasPrefix(name, prefix) })
}

// directory runs file operations on names relative to one path.
type directory struct {
	fs   vfs.FS
	path string
}

func (d directory) join(name string) string { return d.fs.PathJoin(d.path, name) }

// create makes the directory and its missing ancestors durably.
func (d directory) create() error {
	parent := directory{d.fs, d.fs.PathDir(d.fs.PathJoin(d.path))}
	_, err := d.fs.Stat(parent.path)
	if errors.Is(err, fs.ErrNotExist) {
		err = parent.create()
	}
	if err != nil {
		return err
	}
	if err := d.fs.MkdirAll(d.path, directoryMode); err != nil {
		return err
	}
	return parent.sync()
}

// acquireLock locks the directory and returns its sorted file names.
func (d directory) acquireLock() (io.Closer, []string, error) {
	lock, err := d.fs.Lock(d.join(lockName))
	if err != nil {
		// vfs has no sentinel error for a lock that the calling process holds.
		if errors.Is(err, syscall.EAGAIN) || err.Error() == "lock held by current process" {
			err = ErrLocked
		}
		return nil, nil, err
	}
	names, err := d.fs.List(d.path)
	if err != nil {
		return nil, nil, errors.Join(err, lock.Close())
	}
	slices.Sort(names)
	return lock, names, nil
}

// restrictModes makes the lock file and the data files among names private, if they are files of the operating system.
func (d directory) restrictModes(names []string) error {
	for _, name := range names {
		if name != lockName && !isDataFile(name) {
			continue
		}
		info, err := d.fs.Stat(d.join(name))
		if err != nil {
			return err
		}
		status, isOnDisk := info.Sys().(*syscall.Stat_t)
		if !isOnDisk {
			return nil
		}
		if mode := info.Mode().Perm(); mode&0o077 != 0 && int(status.Uid) == os.Geteuid() {
			if err := os.Chmod(d.join(name), mode&0o700); err != nil {
				return err
			}
		}
	}
	return nil
}

func (d directory) sync() error {
	file, err := d.fs.OpenDir(d.path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// openForWrite opens name for positional writes, and creates it if it is absent.
func (d directory) openForWrite(name string) (vfs.File, error) {
	return d.fs.OpenReadWrite(d.join(name), vfs.WriteCategoryUnspecified)
}

// openExpected opens a file that must exist and be expectedBytes long.
func (d directory) openExpected(name string, expectedBytes int64) (vfs.File, error) {
	file, err := d.fs.Open(d.join(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, newCorruptionError("file %q is missing", name)
	} else if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err == nil && info.Size() != expectedBytes {
		err = newCorruptionError("file %q has %d bytes, expected %d", name, info.Size(), expectedBytes)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (d directory) readFile(name string) ([]byte, error) {
	file, err := d.fs.Open(d.join(name))
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(file)
	return content, errors.Join(err, file.Close())
}

// writeFile replaces name and syncs its content, but not its directory entry.
func (d directory) writeFile(name string, content []byte) error {
	file, err := d.fs.Create(d.join(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.Write(content); err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// remove deletes name, with any children. An absent name is no error.
func (d directory) remove(name string) error { return d.fs.RemoveAll(d.join(name)) }

// removeGradually deletes a large file that nobody reads. Freeing all its blocks at
// once would stall log syncs behind the discard. See journal/storage-engine.md.
func (d directory) removeGradually(name string) error {
	file, err := d.openForWrite(name)
	if err != nil {
		return err
	}
	return errors.Join(shrinkFile(file), file.Close(), d.remove(name))
}

// shrinkFile empties an operating-system file in synced steps, unless it has another hard link.
func shrinkFile(file vfs.File) error {
	const stepBytes = 8 << 20
	truncater, isOnDisk := file.(interface{ Truncate(size int64) error })
	if !isOnDisk {
		return nil
	}
	info, err := file.Stat()
	if err != nil || info.Sys().(*syscall.Stat_t).Nlink > 1 {
		return err
	}
	for size := info.Size() - stepBytes; size > 0 && err == nil; size -= stepBytes {
		err = errors.Join(truncater.Truncate(size), file.Sync())
	}
	return err
}

// removeDataFiles deletes the data files among names, except those in keptNames.
func (d directory) removeDataFiles(names []string, keptNames map[string]bool) error {
	for _, name := range names {
		if isDataFile(name) && !keptNames[name] {
			if err := d.remove(name); err != nil {
				return err
			}
		}
	}
	return nil
}

// markIncomplete durably makes the directory count as empty.
func (d directory) markIncomplete() error {
	if err := d.writeFile(incompleteName, nil); err != nil {
		return err
	}
	return d.sync()
}

// readRange fills content from offset in name.
func (d directory) readRange(name string, content []byte, offset int64) error {
	file, err := d.fs.Open(d.join(name))
	if err != nil {
		return err
	}
	_, err = file.ReadAt(content, offset)
	return errors.Join(err, file.Close())
}

// isMissingData reports whether a read failed because its file is absent or too short.
func isMissingData(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
}

// closeOnce closes *file, if it is not nil, and sets it to nil.
func closeOnce(file *vfs.File) error {
	closed := *file
	*file = nil
	if closed == nil {
		return nil
	}
	return closed.Close()
}

// CheckUnlocked returns ErrLocked if another process has the directory at path open, and otherwise nil. It creates no file.
func CheckUnlocked(fileSystem vfs.FS, path string) error {
	d := directory{fs: fileSystem, path: path}
	if _, err := fileSystem.Stat(d.join(lockName)); err != nil {
		return nil
	}
	lock, _, err := d.acquireLock()
	if errors.Is(err, ErrLocked) {
		return err
	} else if err == nil {
		_ = lock.Close()
	}
	return nil
}
