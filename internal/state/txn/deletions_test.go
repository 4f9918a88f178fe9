package txn

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"holloway.example/rootcast/internal/state/replicated"
)

// The count of hashed prefixes can refuse a commit. A member that never restarted still has the tags of evicted and compacted records.
func TestHashedPrefixesDoNotDependOnRestart(t *testing.T) {
	const versionCount, lengthCount = 3 * MaxDeletionCount, 300
	var running, restarted Keyspace
	random := rand.New(rand.NewPCG(1, 0))
	for version := uint64(1); version <= versionCount; version++ {
		// The prefixes shorten, so the records of the longest are gone. Some are raw, and some repeat.
		name := fmt.Sprint(strings.Repeat("x", int((versionCount-version)*lengthCount/versionCount)), random.IntN(2000), "/"[:min(random.IntN(4), 1)])
		running.recordDeletion(name, true, version, replicated.LevelIntegrity)
	}
	restarted.deletions.restoreLog(&running.deletions.deletionLog)
	restarted.directories.restoreLog(&running.directories.deletionLog)
	if running.deletions.tagVersions == restarted.deletions.tagVersions || running.directories.tagVersions == restarted.directories.tagVersions {
		t.Fatal("a table has lost no tag in the restart")
	}
	name := strings.Repeat("k", 2*lengthCount) + "/"
	evaluateConditions := func(k *Keyspace, version uint64) string {
		return fmt.Sprint(k.deletions.mayHaveDeleted(name, version, replicated.LevelIntegrity)) + fmt.Sprint(k.directories.mayHaveDeletedUnder(name, version, &k.deletions))
	}
	versions := []uint64{running.deletions.horizon - 1, running.deletions.horizon, running.directories.horizon - 1, running.directories.horizon}
	for range 1000 {
		versions = append(versions, random.Uint64N(versionCount))
	}
	for _, version := range versions {
		if actual, expected := evaluateConditions(&restarted, version), evaluateConditions(&running, version); actual != expected {
			t.Fatalf("conditions at version %d give %s after a restart, expected %s", version, actual, expected)
		}
	}
}
