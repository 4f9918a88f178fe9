package datadir

import (
	"errors"
	"io"
	"io/fs"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// LockRetainer is a file system that keeps the data directory locked while no store is open: while
// the directory is empty or corrupt, and after a disk failure. Calls of Lock and ReleaseLock must not overlap.
type LockRetainer struct {
	vfs.FS
	lock io.Closer
	// openLock is set from Lock until its result is closed. See checkDirectory.
	openLock atomic.Pointer[lockIdentity]
	// mountPoint is that of the last lock file, or empty. See checkVolume.
	mountPoint string
}

// storeLock is the result of LockRetainer.Lock.
type storeLock struct{ retainer *LockRetainer }

func (l storeLock) Close() error {
	l.retainer.openLock.Store(nil)
	return nil
}

// Lock replaces the retained lock, because a mount or a deletion may have replaced its file. Closing the result keeps it.
func (r *LockRetainer) Lock(name string) (io.Closer, error) {
	r.ReleaseLock()
	lock, err := r.FS.Lock(name)
	if err != nil {
		return nil, err
	}
	r.lock = lock
	identity, err := identifyLock(r.FS, name)
	if err != nil && !errors.Is(err, fs.ErrNotExist) { // A simulated lock has no file.
		return nil, err
	}
	if r.openLock.Store(identity); identity != nil {
		r.mountPoint = findMountPoint(r.PathDir(name))
	}
	return storeLock{r}, nil
}

// ReleaseLock releases the retained lock, if there is one.
func (r *LockRetainer) ReleaseLock() {
	if r.lock != nil {
		_ = r.lock.Close() // The file is empty, and a failed close also releases the lock.
		r.lock = nil
	}
}
