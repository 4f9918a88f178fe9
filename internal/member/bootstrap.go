package member

import (
	"cmp"
	"errors"

	"holloway.example/rootcast/internal/member/datadir"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/state/statemachine"
)

// BootstrapIndex is the log index of a new store's first checkpoint. Package rejoin can
// replace the store's ID until the first election, which every later entry follows.
const BootstrapIndex = 1

// Bootstrap creates the data directory of a new store, and refuses one that is
// not empty. Only members that were given the same store, tree seed, limits and member list form a store, whose ID is new.
// The directory is provisional: package rejoin discards it if the store already has a history.
func Bootstrap(config ReplicaConfig, store kv.StoreID, limits statemachine.Limits) error {
	if err := config.Resolve(); err != nil {
		return err
	}
	if store == 0 {
		return errors.New("store ID is 0, expected a nonzero value")
	}
	// The first checkpoint stands for one committed entry, so a member with an empty log always gets a transfer.
	machine := statemachine.New(store, cmp.Or(config.TreeSeed, uint64(store)), limits)
	machine.Apply(BootstrapIndex, statemachine.EncodeEntry(0, statemachine.AppendLevel(nil, statemachine.NewestLevel)))
	machine.Publish()
	config.StoreGeneration = kv.ComputeNextGeneration(config.StoreGeneration, config.ReadWallClock())
	_, err := datadir.CreateStore(&config, machine, true)
	return err
}
