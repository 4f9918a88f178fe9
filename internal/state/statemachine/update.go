package statemachine

import (
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/barrier"
	"holloway.example/rootcast/internal/state/history"
	"holloway.example/rootcast/internal/state/txn"
)

// Digest summarizes all replicated state. It detects divergence and corruption, not forgery.
type Digest = [32]byte

// Snapshot is the store after the Raft entry at Index. Every field is a function
// of the log up to Index, wherever Publish was called.
type Snapshot struct {
	Store   kv.StoreID
	Index   uint64
	Version uint64
	// BarrierTime is log time plus the pauses and elections that it omits. It is the clock of wire.Hold.LogTime.
	BarrierTime time.Duration
	Tree        tree.Tree
	Digest      Digest
	Level       FeatureLevel
	Policy      *kv.Policy
	// StagedBytes is the size of the applied fragments of an incomplete batch.
	StagedBytes int
	// Timelines is nil until a leader has started one.
	Timelines *wire.Timelines

	// startedStore is the last store that the log has started. It is 0 below LevelAccounting.
	startedStore kv.StoreID
}

// Update is the effect of the entries between two calls of Publish. It is immutable.
type Update struct {
	Snapshot
	PreviousVersion uint64
	// Keys and Prefixes were written or deleted since PreviousVersion. They may repeat, and alias log entries.
	Keys     []string
	Prefixes []string
	// KeyFingerprints is the result of fingerprint.Hasher.AppendKey for Keys. It is arbitrary if IsReset.
	KeyFingerprints []byte
	// Commits, Barriers and Renewals are in log order.
	Commits  []CommitEvent
	Barriers []BarrierEvent
	Renewals []RenewalEvent
	// NextDeadline is the log time until a round, lease or key may expire, if HasDeadline.
	// The leader then proposes an entry, so that log time advances.
	NextDeadline time.Duration
	HasDeadline  bool
	// ExpiredCount counts the deadlines that passed and the keys that they deleted since PreviousVersion.
	ExpiredCount int
	// Cost is that of the commands since the previous update.
	Cost txn.Cost
	// IsReset marks the first update of a new or imported machine, of a new store ID, of a store's first version, or
	// after Machine.OnRelease. Events and keys before it may have been skipped.
	IsReset bool

	writes history.CommitList
	// entryBytes is the size of the entries that writes refers to.
	entryBytes uint64
	// replaced describes the previous tree's nodes that Tree does not share.
	replaced tree.Replacement
	// hasGatheredValues is set if a version since PreviousVersion has the only copy of an allgather's values.
	hasGatheredValues bool
}

// GetHistoryUpdate returns the part of u that a history.History records.
func (u *Update) GetHistoryUpdate() *history.Update {
	return &history.Update{
		Store: u.Store, PreviousVersion: u.PreviousVersion, Version: u.Version, Tree: u.Tree, IsReset: u.IsReset,
		Keys: u.Keys, Prefixes: u.Prefixes, Commits: u.writes, EntryBytes: u.entryBytes, Replaced: u.replaced, IsProtected: u.hasGatheredValues,
	}
}

// CommitEvent is the result of one attempt of a commit.
type CommitEvent struct {
	Tag   uint64
	Reply wire.CommitReply
}

// BarrierEvent is the result of an arrival, or the end of a round.
type BarrierEvent = barrier.Event
