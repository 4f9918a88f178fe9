package base

import (
	"sync/atomic"

	"holloway.example/rootcast/internal/platform/histogram"
)

// Counters holds totals since the process started.
type Counters struct {
	// Elections counts the elections that this member won.
	Elections                                          atomic.Uint64
	ProposedEntries, ProposedChanges, LogSyncs         atomic.Uint64
	Checkpoints, SentCheckpoints, InstalledCheckpoints atomic.Uint64
	DiskFailures, DigestMismatches, Recoveries         atomic.Uint64
	// SparePromotions counts the promotions of spares that this member applied while it served.
	SparePromotions atomic.Uint64
	// SlowLeaderHandovers counts the handovers that this member started because it was slow.
	SlowLeaderHandovers atomic.Uint64
	// AppendWaits counts the times at which a lagging follower's next append had no congestion window.
	AppendWaits atomic.Uint64
	// WithdrawnCommits counts the large commits that were dropped because their callers had given up.
	WithdrawnCommits atomic.Uint64

	// These belong to the member's loop.
	LogSyncDurations histogram.Histogram
	StageDurations   StageDurations
	// LossCount increases whenever a proposal may have been lost without being refused.
	LossCount     uint64
	LeaderChanges [LeaderChangeReasonCount]uint64

	// The frontends add to these on every read. They come last, so that they share no cache line with what the loop uses.
	FetchedNodes, FetchRequests, ReadKeys atomic.Uint64
}

// Collect returns the atomic counters, by their names in kv.MemberStatus.
func (c *Counters) Collect() map[string]uint64 {
	return map[string]uint64{
		"fetched_nodes":         c.FetchedNodes.Load(),
		"fetch_requests":        c.FetchRequests.Load(),
		"read_keys":             c.ReadKeys.Load(),
		"elections":             c.Elections.Load(),
		"proposed_entries":      c.ProposedEntries.Load(),
		"proposed_changes":      c.ProposedChanges.Load(),
		"spare_promotions":      c.SparePromotions.Load(),
		"log_syncs":             c.LogSyncs.Load(),
		"checkpoints":           c.Checkpoints.Load(),
		"sent_checkpoints":      c.SentCheckpoints.Load(),
		"installed_checkpoints": c.InstalledCheckpoints.Load(),
		"disk_failures":         c.DiskFailures.Load(),
		"recoveries":            c.Recoveries.Load(),
		"digest_mismatches":     c.DigestMismatches.Load(),
		"append_waits":          c.AppendWaits.Load(),
		"withdrawn_commits":     c.WithdrawnCommits.Load(),
		"slow_leader_handovers": c.SlowLeaderHandovers.Load(),
	}
}

// StageDurations holds the times that log entries spent in each stage.
type StageDurations struct {
	// Queue runs from the arrival of the oldest waiting batch until the batches are proposed, staged or forwarded.
	Queue histogram.Histogram
	// Replication runs, on the leader, from an entry's proposal to its commit.
	Replication histogram.Histogram
	// Apply runs from when the member knows that an entry is committed until it has published its snapshot.
	Apply histogram.Histogram
}

// LeaderChangeReason is why the previous leader's term ended, as far as one member knows.
type LeaderChangeReason uint8

// The reasons, whose names are labels of a metric.
const (
	ReasonStart LeaderChangeReason = iota
	ReasonDisconnected
	ReasonSilent
	ReasonHandover
	ReasonNewTerm
	// Only the previous leader knows the remaining reasons.
	ReasonNoQuorum
	ReasonSlow
	ReasonStalledDisk
	ReasonShutdown
	ReasonAdministrator
	ReasonWallClock
	LeaderChangeReasonCount
)

func (r LeaderChangeReason) String() string {
	return [LeaderChangeReasonCount]string{
		"start", "disconnected", "silent", "handover", "new_term", "no_quorum", "slow", "stalled_disk", "shutdown", "administrator", "wall_clock",
	}[r]
}
