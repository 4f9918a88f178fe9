package statemachine

import "holloway.example/rootcast/internal/model/kv"

// StartRestoredStore continues a machine that was imported from a backup as the store with ID store.
// It aborts the open barrier rounds, whose arrivals belong to sessions of the old store and must not
// release a later job. Leases stay, so that their keys are deleted unless a holder renews them.
// The store starts at firstVersion, unless the backup's version is higher.
func (m *Machine) StartRestoredStore(store kv.StoreID, firstVersion uint64) {
	m.SetStoreID(store)
	m.version = max(m.version, firstVersion)
	if m.level >= OldestServingLevel {
		m.startedStore = store
	}
	m.abortRounds("", 0)
	m.Publish()
}
