// Package history keeps a member's recent and pinned snapshots, and computes the versions between
// those that were published. Nothing in it is replicated by the log.
package history

import (
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree"
)

// Update is the step from one published snapshot to the next. It is immutable.
type Update struct {
	Store                    kv.StoreID
	PreviousVersion, Version uint64
	Tree                     tree.Tree
	// IsReset means that Commits may not lead from the previous tree to Tree.
	IsReset bool
	// IsProtected keeps the versions since PreviousVersion for the whole Limits.Window, even past Limits.WindowBytes.
	// They then count against the limits of the pins.
	IsProtected bool
	// Keys and Prefixes were written or deleted since PreviousVersion. They may repeat.
	Keys, Prefixes []string
	Commits        CommitList
	// EntryBytes is the size of the log entries that Commits refers to.
	EntryBytes uint64
	// Replaced describes the previous tree's nodes that Tree does not share.
	Replaced tree.Replacement
}
