package member

import (
	"time"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/proposal"
)

// This file decides when the leader holds proposals for a larger entry. Each entry costs every member
// a sync, a tree build and several wakeups, and each committing broker a reply. See journal/member-commit-path.md.

// A busy entry has at least busyEntryBatches and busyEntryBytes, and the next follows after
// busyEntryInterval. A lightly loaded store or a sequential client therefore never waits.
const (
	busyEntryBatches  = 4
	busyEntryBytes    = 8 << 10
	busyEntryInterval = time.Millisecond
)

// paceEntries is called with each group that the leader has proposed.
func (c *consensus) paceEntries(group []proposal.Batch) {
	if len(group) >= busyEntryBatches && proposal.MeasureBatches(group) >= busyEntryBytes {
		c.proposer.isPacing = true
		c.proposer.paceTimer.Reset(busyEntryInterval)
	}
}

func (c *consensus) finishPacing() {
	c.proposer.isPacing = false
	c.ScheduleFlush()
}

// isBatching reports whether the leader is pacing entries, or its sync is in progress and has neither
// stalled nor been overtaken by a majority's. A flush follows whatever ends that.
func (c *consensus) isBatching() bool {
	isAwaitingSync := c.appender.HasRecentWrite() && c.applies.Unapplied.HasUncommitted(c.hardState.GetCommit())
	return c.isLeader() && (isAwaitingSync || c.proposer.isPacing)
}

// minMassExpiryCount, in one update, takes longer to apply than an entry takes to commit.
const minMassExpiryCount = 1024

// isAwaitingExpiry reports whether a mass expiry is in progress, and the leader has an unapplied entry. Each entry
// then ends many keys, so entries at the usual rate would queue commits behind all of them (journal/slow-corners.md).
func (c *consensus) isAwaitingExpiry() bool {
	applied, commitIndex := c.replica.applied, c.hardState.GetCommit()
	return applied.ExpiredCount >= minMassExpiryCount && c.isLeader() && c.hasRecentQuorum() &&
		(commitIndex > applied.Snapshot.Index || c.applies.Unapplied.HasUncommitted(commitIndex))
}

func (c *consensus) shouldHoldProposals() bool {
	if c.isLeader() && c.proposer.isPacing || c.isAwaitingExpiry() {
		return proposal.MeasureBatches(c.proposer.queue) < base.MaxEntryBytes
	}
	return c.isBatching() && proposal.MeasureBatches(c.proposer.queue) < proposal.MaxHeldBytes
}
