//go:build mutation

package mutation

import (
	"fmt"
	"os"
	"sync/atomic"
)

var selected atomic.Pointer[Fault]

func init() { Set(Fault(os.Getenv(EnvironmentVariable))) }

// Enabled reports whether fault is selected.
func Enabled(fault Fault) bool { return *selected.Load() == fault }

// Set selects the fault of the whole process, and returns a function that
// restores the previous one. It panics on an unknown fault, because a misspelled
// name would otherwise test the correct code.
func Set(fault Fault) (restore func()) {
	switch fault {
	case None, AcknowledgeBeforeSync, SkipTokenCheck, SkipDeduplication,
		VoteWithRolledBackDisk, StaleLeaderLatest, DropFingerprint, CommitAnnouncedIndex,
		HedgeWithoutVersion, IgnoreHedgedCommit, KeepFilteredCache, DropStagedFragments, SkipWithdrawal,
		SkipLockRecheck, SkipSequencePage:
	default:
		panic(fmt.Sprintf("mutation: unknown fault %q", fault))
	}
	previous := selected.Swap(&fault)
	return func() { selected.Store(previous) }
}
