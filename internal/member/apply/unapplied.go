package apply

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/membership"
)

// UnappliedLog lets a member apply committed entries before its own sync ends, so that one slow disk
// delays neither commits nor reads. A committed entry is durable on a majority, whether or not that
// includes this member. Raft itself releases only durable entries, which are then skipped.
//
// The applied state can therefore be ahead of the store. A checkpoint of it waits for the log, and
// after a disk failure Raft starts from the store's last entry.
//
// Invariant: entries is a suffix of the node's log as of its last Ready, above takenIndex.
type UnappliedLog struct {
	Entries []*raftpb.Entry
	// takenIndex is the last index that the apply worker was given.
	takenIndex uint64
}

// ObserveReady takes the changes of the node's log.
func (u *UnappliedLog) ObserveReady(ready *raft.Ready) {
	if !raft.IsEmptySnap(ready.Snapshot) {
		u.Entries = nil
	}
	u.Entries = base.MergeEntries(u.Entries, ready.Entries)
}

// GetLastIndex returns the last index of the node's log.
func (u *UnappliedLog) GetLastIndex() uint64 {
	if len(u.Entries) == 0 {
		return u.takenIndex
	}
	return u.Entries[len(u.Entries)-1].GetIndex()
}

// HasUncommitted reports whether the log has an entry above CommitIndex.
func (u *UnappliedLog) HasUncommitted(commitIndex uint64) bool {
	return len(u.Entries) > 0 && u.Entries[len(u.Entries)-1].GetIndex() > commitIndex
}

// takeEntries returns the next entries to apply: those of durable that were not taken before, and then
// others up to CommitIndex. A membership change or the first entry after appliedTerm must be durable, because
// the member acts on those as if Raft had applied them.
func (u *UnappliedLog) takeEntries(durable []*raftpb.Entry, commitIndex, appliedTerm uint64) (taken []*raftpb.Entry) {
	takeEntry := func(entry *raftpb.Entry) { taken, u.takenIndex = append(taken, entry), entry.GetIndex() }
	for _, entry := range durable {
		if entry.GetIndex() > u.takenIndex {
			takeEntry(entry)
		}
	}
	count := 0
	for ; count < len(u.Entries); count++ {
		entry := u.Entries[count]
		if index := entry.GetIndex(); index <= u.takenIndex {
			continue
		} else if index > min(u.takenIndex+1, commitIndex) || entry.GetTerm() != appliedTerm || membership.IsChange(entry) {
			break
		}
		takeEntry(entry)
	}
	u.Entries = slices.Delete(u.Entries, 0, count)
	return taken
}

// MeasureUncommitted returns the size of the entries above CommitIndex.
func (u *UnappliedLog) MeasureUncommitted(commitIndex uint64) int {
	uncommittedCount := min(u.GetLastIndex()-min(commitIndex, u.GetLastIndex()), uint64(len(u.Entries)))
	return base.MeasureEntries(u.Entries[len(u.Entries)-int(uncommittedCount):])
}

// DeferredAppends holds the appends that arrive while the state machine is too far behind. Unacknowledged, they
// fill the leader's window. If they were dropped, the leader would send them again as fast as its link allows.
// See journal/catch-up.md.
type DeferredAppends struct {
	Messages  []*raftpb.Message
	byteCount int
	// commitIndex is the highest that the leader of term has sent meanwhile.
	term, commitIndex uint64
}

// Defer reports whether it has taken message. It drops an empty one, which the next heartbeat repeats.
func (d *DeferredAppends) Defer(message *raftpb.Message, isApplyBehind bool) bool {
	if message.GetType() != raftpb.MsgApp || len(d.Messages) == 0 && !isApplyBehind {
		return false
	}
	if message.GetTerm() > d.term {
		d.term, d.commitIndex = message.GetTerm(), 0
	}
	if message.GetTerm() == d.term {
		d.commitIndex = max(d.commitIndex, message.GetCommit())
	}
	if byteCount := base.MeasureEntries(message.GetEntries()); byteCount > 0 && d.byteCount+byteCount <= base.MaxBacklogBytes {
		d.Messages, d.byteCount = append(d.Messages, message), d.byteCount+byteCount
	}
	return true
}

// TakeMessages removes the oldest appends, until their entries have at least minBytes. Each has the newest commit index of
// its term, since the follower would otherwise apply nothing until a heartbeat. Raft limits that index to the append's last entry.
func (d *DeferredAppends) TakeMessages(minBytes int) (taken []*raftpb.Message) {
	for takenBytes := 0; len(d.Messages) > 0 && takenBytes < minBytes; {
		message := d.Messages[0]
		if message.GetTerm() == d.term {
			message.Commit = new(d.commitIndex)
		}
		byteCount := base.MeasureEntries(message.GetEntries())
		d.Messages[0], d.Messages, d.byteCount = nil, d.Messages[1:], d.byteCount-byteCount
		taken, takenBytes = append(taken, message), takenBytes+byteCount
	}
	return taken
}
