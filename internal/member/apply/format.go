package apply

import (
	"holloway.example/rootcast/internal/member/storage"
	"holloway.example/rootcast/internal/state/statemachine"
)

// SelectFormat returns the manifest's version by which the releases that lack level refuse a directory, or zero.
func SelectFormat(level statemachine.FeatureLevel) uint32 {
	switch {
	case level >= statemachine.LevelIntegrity:
		return storage.IntegrityVersion
	case level >= statemachine.LevelCapacity:
		return storage.CapacityVersion
	}
	return 0
}

// UpgradeFormat excludes no release that has the applied level, because this member may only lag behind a cluster to which that release can return.
func UpgradeFormat(store *storage.Store, applied *statemachine.Snapshot) {
	store.ExcludeEarlierReleases(SelectFormat(applied.Level))
}
