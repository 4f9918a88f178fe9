// Package checkpoint moves a member's whole state: Writer to its disk, Sender to a follower, and Receiver from
// the leader. They belong to the loop of one Raft instance, and do their I/O on the background worker.
package checkpoint

import (
	"crypto/sha256"
	"time"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/state/statemachine"
)

// maxSubtreePartCount is exceeded only by a tree that chosen keys have made deep.
const maxSubtreePartCount = 4096

// NewPartCursor returns a Cursor that exports state's tree in parts, except those for which startPart returns true.
// It releases state and each part once exported, because they retain every node that later commits replace.
func NewPartCursor(config *base.Config, state *statemachine.State, startPart func(root tree.Hash) (isStored bool, err error)) *Cursor {
	parts := splitTree(config, state.Tree)
	return NewCursor(config, func(visit func(record []byte) error) error {
		err := state.ExportHead(visit)
		state = nil
		for index := 0; index < len(parts) && err == nil; index++ {
			var isStored bool
			isStored, err = startPart(parts[index].computeID())
			for _, subtree := range parts[index] {
				if err == nil && !isStored {
					err = statemachine.ExportTree(subtree, visit)
				}
			}
			parts[index] = nil
		}
		return err
	})
}

// part is a run of adjacent subtrees.
type part []tree.Tree

// computeID returns the root of a single subtree, or else the hash of all roots.
func (p part) computeID() tree.Hash {
	if len(p) == 1 {
		return p[0].Root()
	}
	hasher := sha256.New()
	for _, subtree := range p {
		root := subtree.Root()
		hasher.Write(root[:])
	}
	return tree.Hash(hasher.Sum(nil))
}

func (p part) measureDataBytes() (dataBytes uint64) {
	for _, subtree := range p {
		dataBytes += subtree.DataBytes()
	}
	return dataBytes
}

// splitTree gives each subtree a part of its own, which later checkpoints can reuse, unless there are more than maxSubtreePartCount.
func splitTree(config *base.Config, whole tree.Tree) (parts []part) {
	maxDataBytes := max(uint64(config.CheckpointLogBytes), whole.DataBytes()/partDivisor)
	subtrees, partBytes := whole.Split(maxDataBytes), uint64(0)
	for _, subtree := range subtrees {
		partBytes += subtree.DataBytes()
		if len(parts) == 0 || len(subtrees) <= maxSubtreePartCount || partBytes > maxDataBytes {
			parts, partBytes = append(parts, nil), subtree.DataBytes()
		}
		parts[len(parts)-1] = append(parts[len(parts)-1], subtree)
	}
	return parts
}

// ComputeInterval returns the time that one chunk of an export of totalBytes should take.
func ComputeInterval(config *base.Config, chunkBytes int, totalBytes int64) time.Duration {
	return time.Duration(chunkBytes) * time.Second / time.Duration(max(config.CheckpointBytesPerSecond, totalBytes/maxCheckpointSeconds))
}
