package apply

import (
	"holloway.example/rootcast/internal/member/storage"
	"holloway.example/rootcast/internal/state/statemachine"
)

// UpgradeFormat makes release 0.8.0 refuse store once it lacks the applied level. A lower level
// must not do that, because this member may only lag behind a cluster to which that release can return.
func UpgradeFormat(store *storage.Store, applied *statemachine.Snapshot) {
	if applied.Level >= statemachine.LevelCapacity {
		store.ExcludeEarlierReleases()
	}
}
