// Package checkpoint moves a member's whole state: Writer to its disk, Sender to a follower, and Receiver from
// the leader. They belong to the loop of one Raft instance, and do their I/O on the background worker.
package checkpoint

import (
	"errors"
	"iter"
	"time"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/statemachine"
	"holloway.example/rootcast/internal/tree"
)

const maxChunkRecords = 1 << 16

var errExportStopped = errors.New("export stopped")

// Cursor reads the records of a State a chunk at a time, so that no worker
// waits for the pace or for a peer. It belongs to the background worker.
type Cursor struct {
	export func(visit func(record []byte) error) error
	next   func() ([]byte, bool)
	stop   func()
	err    error
}

// VisitChunk visits about maxBytes of records, each valid only during its call.
func (e *Cursor) VisitChunk(maxBytes int, visit func(record []byte) error) (isLast bool, err error) {
	if e.next == nil {
		e.next, e.stop = iter.Pull(func(yield func([]byte) bool) {
			e.err = e.export(func(record []byte) error {
				if !yield(record) {
					return errExportStopped
				}
				return nil
			})
		})
	}
	for count, byteCount := 0, 0; count < maxChunkRecords && byteCount < maxBytes; count++ {
		record, hasRecord := e.next()
		if !hasRecord {
			return true, e.err
		}
		if err := visit(record); err != nil {
			return false, err
		}
		byteCount += len(record)
	}
	return false, nil
}

// Close ends the export's coroutine.
func (e *Cursor) Close() {
	if e.stop != nil {
		e.stop()
	}
}

// NewPartCursor returns a Cursor that exports state's tree in parts, except those for which startPart returns true.
// It releases state and each part once exported, because they retain every node that later commits replace.
func NewPartCursor(config *base.Config, state *statemachine.State, startPart func(root tree.Hash) (isStored bool, err error)) Cursor {
	parts := splitTree(config, state.Tree)
	return Cursor{export: func(visit func(record []byte) error) error {
		err := state.ExportHead(visit)
		state = nil
		for index := 0; index < len(parts) && err == nil; index++ {
			var isStored bool
			if isStored, err = startPart(parts[index].Root()); err == nil && !isStored {
				err = statemachine.ExportTree(parts[index], visit)
			}
			parts[index] = tree.Tree{}
		}
		return err
	}}
}

func splitTree(config *base.Config, whole tree.Tree) []tree.Tree {
	return whole.Split(max(uint64(config.CheckpointLogBytes), whole.DataBytes()/partDivisor))
}

// ComputeInterval returns the time that one chunk of an export of totalBytes should take.
func ComputeInterval(config *base.Config, chunkBytes int, totalBytes int64) time.Duration {
	return time.Duration(chunkBytes) * time.Second / time.Duration(max(config.CheckpointBytesPerSecond, totalBytes/maxCheckpointSeconds))
}
