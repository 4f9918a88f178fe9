package apply

import (
	"holloway.example/rootcast/internal/statemachine"
	"holloway.example/rootcast/internal/storage"
)

// UpgradeFormat makes earlier releases refuse store, unless applied is of a cluster that release 0.8.0 may still join.
// They would serve a lower level without the entry that raises it.
func UpgradeFormat(store *storage.Store, applied *statemachine.Snapshot) {
	if applied.Index > 0 && applied.Level != statemachine.LevelProvenance {
		store.ExcludeEarlierReleases()
	}
}
