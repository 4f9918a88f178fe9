package checkpoint

import (
	"errors"
	"io"
	"iter"
	"sync"
	"sync/atomic"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/model/kv"
)

const maxChunkRecords = 1 << 16

var (
	errExportStopped = errors.New("export stopped")
	errExportAborted = kv.Errorf(kv.CodeOverloaded, "the member released the exported snapshot, because it is at its memory limit")
)

// Cursor reads the records of a State a chunk at a time, so that no worker waits for the pace or for a peer.
// It belongs to the background worker, except that a shortage of memory aborts it from any goroutine.
type Cursor struct {
	unregister func()
	isAborted  atomic.Bool

	mutex sync.Mutex
	// export retains the snapshot. It is nil once that is released.
	export func(visit func(record []byte) error) error
	next   func() ([]byte, bool)
	stop   func()
	err    error
}

// NewCursor returns a Cursor for the records that export visits.
func NewCursor(config *base.Config, export func(visit func(record []byte) error) error) *Cursor {
	c := &Cursor{export: export}
	c.unregister = config.Memory.AddExport(c.abort)
	return c
}

// VisitChunk visits about maxBytes of records, each valid only during its call.
func (c *Cursor) VisitChunk(maxBytes int, visit func(record []byte) error) (isLast bool, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isAborted.Load() {
		return false, errExportAborted
	}
	if c.next == nil {
		c.next, c.stop = iter.Pull(func(yield func([]byte) bool) {
			c.err = c.export(func(record []byte) error {
				if !yield(record) {
					return errExportStopped
				}
				return nil
			})
		})
	}
	isLast, err = visitRecords(maxBytes, func() ([]byte, error) {
		if record, hasRecord := c.next(); hasRecord {
			return record, nil
		}
		return nil, io.EOF
	}, visit)
	if isLast {
		c.releaseSnapshot()
		return true, c.err
	}
	return false, err
}

// abort waits for a chunk in progress. Otherwise the slabs would grow until the snapshot is released.
func (c *Cursor) abort() {
	c.isAborted.Store(true)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.releaseSnapshot()
}

// replaceAbort makes a shortage of memory call advance, as in base.Memory.AddRequiredExport. It precedes the first chunk.
func (c *Cursor) replaceAbort(memory base.Memory, advance func(byteCount int) (isReleased bool)) {
	c.unregister()
	c.unregister = memory.AddRequiredExport(advance)
}

func (c *Cursor) releaseSnapshot() {
	if c.stop != nil {
		c.stop()
	}
	c.export, c.next, c.stop = nil, nil, nil
}

// Close releases the snapshot, and ends the export's coroutine. c may be nil.
func (c *Cursor) Close() {
	if c != nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.unregister()
		c.releaseSnapshot()
	}
}
