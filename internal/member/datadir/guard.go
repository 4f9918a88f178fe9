package datadir

import (
	"fmt"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/storage"
)

// A store names its files by path. After a mount, an unmount or a rename, the path is that of another directory, whose files the
// store would mix with its own. So each operation of LockRetainer that changes or syncs a directory first checks the lock file.

// lockIdentity identifies a lock file of the operating system. The file is open, so its inode is not reused.
type lockIdentity struct {
	path          string
	device, inode uint64
}

// identifyLock returns nil for a file that is not the operating system's.
func identifyLock(fs vfs.FS, path string) (*lockIdentity, error) {
	info, err := fs.Stat(path)
	if err != nil {
		return nil, err
	}
	status, isOnDisk := info.Sys().(*syscall.Stat_t)
	if !isOnDisk {
		return nil, nil //nolint:nilnil // Such a file needs no check.
	}
	return &lockIdentity{path, status.Dev, status.Ino}, nil
}

// checkDirectory fails if the path of the open store no longer leads to its lock file.
func (r *LockRetainer) checkDirectory() error {
	expected := r.openLock.Load()
	if expected == nil {
		return nil
	}
	const format = "data directory %q was unmounted, mounted over, moved or deleted while in use: %v"
	actual, err := identifyLock(r.FS, expected.path)
	if err != nil {
		return fmt.Errorf(format, r.PathDir(expected.path), err) // A wrapped fs.ErrNotExist would count as corruption.
	} else if *actual != *expected {
		return fmt.Errorf(format, r.PathDir(expected.path), "it has another lock file")
	}
	return nil
}

// findMountPoint returns the nearest mount point at or above path, or "" if it cannot tell.
func findMountPoint(path string) string {
	path, err := filepath.Abs(path)
	if err == nil {
		path, err = filepath.EvalSymlinks(path)
	}
	for ; err == nil && path != "/"; path = filepath.Dir(path) {
		if isMountPoint(path) {
			return path
		}
	}
	return ""
}

// isMountPoint misses a bind mount within one file system before Linux 5.8.
func isMountPoint(path string) bool {
	var own, parent unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, 0, &own) != nil || unix.Statx(unix.AT_FDCWD, filepath.Dir(path), 0, 0, &parent) != nil {
		return false
	}
	return own.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0 || own.Dev_major != parent.Dev_major || own.Dev_minor != parent.Dev_minor
}

// checkVolume fails while nothing is mounted where this process last had its data directory, unless the unmount has uncovered a store.
// A recovery into the bare mount point would make the volume, which has lost nothing, a bad disk.
func checkVolume(config *base.Config) error {
	retainer, isRetainer := config.FS.(*LockRetainer)
	if !isRetainer || retainer.mountPoint == "" || isMountPoint(retainer.mountPoint) {
		return nil
	}
	if sizes, err := storage.ListFileSizes(config.BuildStorageOptions()); err != nil || len(sizes) > 0 {
		return err
	}
	retainer.ReleaseLock()
	return fmt.Errorf("the volume at %q is not mounted; mount it or a new one, or restart the member to recover without it", retainer.mountPoint)
}

// CheckEmpty is storage.CheckEmpty, which would accept a bare mount point and make the process forget its volume.
func CheckEmpty(config *base.Config) error {
	if err := checkVolume(config); err != nil {
		return err
	}
	return storage.CheckEmpty(config.BuildStorageOptions())
}

// Create implements vfs.FS.
func (r *LockRetainer) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := r.checkDirectory(); err != nil {
		return nil, err
	}
	return r.FS.Create(name, category)
}

// OpenReadWrite implements vfs.FS.
func (r *LockRetainer) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	if err := r.checkDirectory(); err != nil {
		return nil, err
	}
	return r.FS.OpenReadWrite(name, category, options...)
}

// OpenDir implements vfs.FS.
func (r *LockRetainer) OpenDir(name string) (vfs.File, error) {
	if err := r.checkDirectory(); err != nil {
		return nil, err
	}
	return r.FS.OpenDir(name)
}

// Rename implements vfs.FS.
func (r *LockRetainer) Rename(oldName, newName string) error {
	if err := r.checkDirectory(); err != nil {
		return err
	}
	return r.FS.Rename(oldName, newName)
}

// RemoveAll implements vfs.FS.
func (r *LockRetainer) RemoveAll(name string) error {
	if err := r.checkDirectory(); err != nil {
		return err
	}
	return r.FS.RemoveAll(name)
}

// PollOpenStore reports a disk failure once the open store's directory is replaced, even if the store creates no file.
// It also logs why the log is written through the page cache. It checks at most once in RetryTicks.
func (d *Directory) PollOpenStore() {
	retainer, isRetainer := d.Config.FS.(*LockRetainer)
	if d.Store == nil || d.IsBusy || d.isPolling || d.TickCount%base.RetryTicks != 0 || !isRetainer || retainer.openLock.Load() == nil {
		return
	}
	store := d.Store
	if err := store.GetDirectError(); err != nil && !d.hasLoggedDirectError {
		d.hasLoggedDirectError = true
		d.Logger.Info("the file system refuses direct I/O, so the log is written through the page cache", "error", err)
	}
	var err error
	d.isPolling = true
	d.BackgroundWorker.Do(func() { err = retainer.checkDirectory() }, func() {
		if d.isPolling = false; err != nil && d.Store == store && !d.IsBusy {
			d.Suspend(err)
		}
	})
}
