// Package mutation names deliberate faults, which prove that the tests catch real bugs.
//
// Without the build tag "mutation", Enabled is constant false and the compiler
// removes the faulty branches. With the tag, the environment variable
// ROOTCAST_MUTATION or Set selects one fault.
package mutation

// EnvironmentVariable selects the fault of a process that was built with the tag.
const EnvironmentVariable = "ROOTCAST_MUTATION"

// Fault is a deliberate bug. Its value is its name in EnvironmentVariable.
type Fault string

// The faults.
const (
	// None selects correct behavior.
	None Fault = ""
	// AcknowledgeBeforeSync acknowledges log entries before they are durable.
	AcknowledgeBeforeSync Fault = "acknowledge-before-sync"
	// SkipTokenCheck serves a read without waiting for its minimum version.
	SkipTokenCheck Fault = "skip-token-check"
	// SkipDeduplication applies every attempt of a commit.
	SkipDeduplication Fault = "skip-deduplication"
	// VoteWithRolledBackDisk starts Raft on a disk that is behind its witness.
	VoteWithRolledBackDisk Fault = "vote-with-rolled-back-disk"
	// StaleLeaderLatest serves Latest without confirming leadership with a majority.
	StaleLeaderLatest Fault = "stale-leader-latest"
	// DropFingerprint omits a written key from an announcement.
	DropFingerprint Fault = "drop-fingerprint"
	// CommitAnnouncedIndex commits the index of an announced membership, even if an unsynced entry has replaced that change.
	CommitAnnouncedIndex Fault = "commit-announced-index"
	// HedgeWithoutVersion answers a hedged read from whatever version the standby has.
	HedgeWithoutVersion Fault = "hedge-without-version"
	// IgnoreHedgedCommit reports that a commit was not applied, although its hedge may have been.
	IgnoreHedgedCommit Fault = "ignore-hedged-commit"
	// KeepFilteredCache keeps a leaf's entries when it moves to a faster parent, whose filter does not cover them.
	KeepFilteredCache Fault = "keep-filtered-cache"
	// DropStagedFragments loads a checkpoint without the fragments of its incomplete batch.
	DropStagedFragments Fault = "drop-staged-fragments"
	// SkipWithdrawal keeps the epoch of a hold whose caller has left, so the caller counts until the hold expires.
	SkipWithdrawal Fault = "skip-withdrawal"
	// SkipLockRecheck gives a contender the lock once its predecessor has left, although an earlier one may hold it.
	SkipLockRecheck Fault = "skip-lock-recheck"
	// SkipSequencePage makes the follower of a sequence wait for changes after the first page of a listing.
	SkipSequencePage Fault = "skip-sequence-page"
)
