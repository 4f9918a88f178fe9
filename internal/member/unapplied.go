package member

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// unappliedLog lets a member apply committed entries before its own sync ends, so that one slow disk
// delays neither commits nor reads. A committed entry is durable on a majority, whether or not that
// includes this member. Raft itself releases only durable entries, which are then skipped.
//
// The applied state can therefore be ahead of the store. A checkpoint of it waits for the log, and
// after a disk failure Raft starts from the store's last entry.
//
// Invariant: entries is a suffix of the node's log as of its last Ready, above takenIndex.
type unappliedLog struct {
	entries []*raftpb.Entry
	// takenIndex is the last index that the apply worker was given.
	takenIndex uint64
}

func (u *unappliedLog) observeReady(ready *raft.Ready) {
	if !raft.IsEmptySnap(ready.Snapshot) {
		u.entries = nil
	}
	u.entries = mergeEntries(u.entries, ready.Entries)
}

// getLastIndex returns the last index of the node's log.
func (u *unappliedLog) getLastIndex() uint64 {
	if len(u.entries) == 0 {
		return u.takenIndex
	}
	return u.entries[len(u.entries)-1].GetIndex()
}

// hasUncommitted reports whether the log has an entry above commitIndex.
func (u *unappliedLog) hasUncommitted(commitIndex uint64) bool {
	return len(u.entries) > 0 && u.entries[len(u.entries)-1].GetIndex() > commitIndex
}

// takeEntries returns the next entries to apply: those of durable that were not taken before, and then
// others up to commitIndex. A membership change or the first entry after appliedTerm must be durable, because
// the member acts on those as if Raft had applied them.
func (u *unappliedLog) takeEntries(durable []*raftpb.Entry, commitIndex, appliedTerm uint64) (taken []*raftpb.Entry) {
	takeEntry := func(entry *raftpb.Entry) { taken, u.takenIndex = append(taken, entry), entry.GetIndex() }
	for _, entry := range durable {
		if entry.GetIndex() > u.takenIndex {
			takeEntry(entry)
		}
	}
	count := 0
	for ; count < len(u.entries); count++ {
		entry := u.entries[count]
		if index := entry.GetIndex(); index <= u.takenIndex {
			continue
		} else if index > min(u.takenIndex+1, commitIndex) || entry.GetTerm() != appliedTerm || isConfChange(entry) {
			break
		}
		takeEntry(entry)
	}
	u.entries = slices.Delete(u.entries, 0, count)
	return taken
}

// measureUncommitted returns the size of the entries above commitIndex.
func (u *unappliedLog) measureUncommitted(commitIndex uint64) int {
	uncommittedCount := min(u.getLastIndex()-min(commitIndex, u.getLastIndex()), uint64(len(u.entries)))
	return measureEntries(u.entries[len(u.entries)-int(uncommittedCount):])
}
