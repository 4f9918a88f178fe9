package apply

import (
	"holloway.example/rootcast/internal/statemachine"
	"holloway.example/rootcast/internal/storage"
)

// UpgradeFormat lets store write the newest format that every member can read at the applied level.
func UpgradeFormat(store *storage.Store, level statemachine.FeatureLevel) {
	if level >= statemachine.LevelFencing {
		store.EnablePadding()
	}
}
