package datadir

import (
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// LockRetainer is a file system that keeps the data directory locked while no store is open: while
// the directory is empty or corrupt, and after a disk failure. Calls of Lock and ReleaseLock must not overlap.
type LockRetainer struct {
	vfs.FS
	lock io.Closer
}

// Lock replaces the retained lock, because a mount or a deletion may have replaced its file. Closing the result has no effect.
func (r *LockRetainer) Lock(name string) (io.Closer, error) {
	r.ReleaseLock()
	lock, err := r.FS.Lock(name)
	if err != nil {
		return nil, err
	}
	r.lock = lock
	return io.NopCloser(nil), nil
}

// ReleaseLock releases the retained lock, if there is one.
func (r *LockRetainer) ReleaseLock() {
	if r.lock != nil {
		_ = r.lock.Close() // The file is empty, and a failed close also releases the lock.
		r.lock = nil
	}
}
