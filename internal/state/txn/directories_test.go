package txn

import (
	"fmt"
	"testing"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/state/replicated"
	"holloway.example/rootcast/internal/state/statetest"
)

func requireDeletedUnder(t *testing.T, keyspace *Keyspace, afterVersion uint64, expected map[string]bool) {
	t.Helper()
	for directory, isDeleted := range expected {
		actual, _ := keyspace.directories.mayHaveDeletedUnder(directory, afterVersion, &keyspace.deletions)
		statetest.RequireEqual(t, "deletion under "+directory, actual, isDeleted)
	}
}

func TestTrimmingAffectsNoOtherDirectory(t *testing.T) {
	for level, isAffected := range map[replicated.Level]bool{replicated.LevelCapacity: true, replicated.NewestLevel: false} {
		keyspace := new(Keyspace)
		for version := uint64(2); version < MaxDirectoryRecords+2; version++ {
			keyspace.recordDeletion(kv.FormatSequentialKey("events/", version), true, version, level)
		}
		requireDeletedUnder(t, keyspace, 1, map[string]bool{"config/": isAffected, "events/": true})
	}
}

func TestRawPrefixCoversOnlyItsDirectories(t *testing.T) {
	keyspace := new(Keyspace)
	keyspace.recordDeletion("job/7", true, 5, replicated.NewestLevel)
	keyspace.recordDeletion("top", true, 5, replicated.NewestLevel)
	requireDeletedUnder(t, keyspace, 4, map[string]bool{"job/": true, "job/7/": true, "job/70/a/": true, "job/8/": false, "topics/a/": true, "other/": false})
	requireDeletedUnder(t, keyspace, 5, map[string]bool{"job/": false, "job/7/": false})
}

func TestDeletedDirectoryTakesOneRecord(t *testing.T) {
	keyspace := new(Keyspace)
	for version := uint64(2); version < 2*MaxDeletionCount; version++ {
		keyspace.recordDeletion(fmt.Sprintf("job/%d/", version%(MaxDeletionCount-1)), true, version, replicated.NewestLevel)
	}
	requireDeletedUnder(t, keyspace, 1, map[string]bool{"config/": false, "job/": true, "job/7/": true, "job/7/a/": true})
}
