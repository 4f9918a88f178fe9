// Package checkpoint moves a member's whole state: Writer to its disk, Sender to a follower, and Receiver from
// the leader. They belong to the loop of one Raft instance, and do their I/O on the background worker.
package checkpoint

import (
	"time"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/state/statemachine"
)

// NewStateCursor returns a Cursor for the records of state.Export.
func NewStateCursor(config *base.Config, state *statemachine.State) *Cursor {
	return newSweepCursor(config, state, statemachine.ExportTree)
}

// newSweepCursor returns a Cursor for the head of state, and then for the records of exportTree.
// It releases state after the head, because that retains every node that later commits replace.
func newSweepCursor(config *base.Config, state *statemachine.State, exportTree func(*tree.Sweep, func(record []byte) error) error) *Cursor {
	return NewCursor(config, func(visit func(record []byte) error) error {
		sweep, err := state.Tree.NewSweep(), state.ExportHead(visit)
		if state = nil; err != nil {
			return err
		}
		return exportTree(sweep, visit)
	})
}

// ComputeInterval returns the time that one chunk of an export of totalBytes should take.
func ComputeInterval(config *base.Config, chunkBytes int, totalBytes int64) time.Duration {
	return time.Duration(chunkBytes) * time.Second / time.Duration(max(config.CheckpointBytesPerSecond, totalBytes/maxCheckpointSeconds))
}
