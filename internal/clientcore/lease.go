package clientcore

import (
	"sync/atomic"

	"holloway.example/rootcast/internal/kv"
)

// grantHistory records the store in which a client's sessions were granted leases.
type grantHistory struct {
	firstStore       atomic.Uint64
	hasSeveralStores atomic.Bool
}

// RecordLeaseGrant follows a grant that the session has committed.
func (s *Session) RecordLeaseGrant() {
	grants, store := &s.Client.grants, s.store.Load()
	if !grants.firstStore.CompareAndSwap(0, store) && grants.firstStore.Load() != store {
		grants.hasSeveralStores.Store(true)
	}
}

// bindLeaseStore must succeed before the session sends id. A restored store reuses lease IDs, so a session without
// a token must not adopt the broker's store. It takes the store of the client's grants, if there is exactly one.
func (s *Session) bindLeaseStore(id kv.LeaseID) error {
	if s.store.Load() != 0 {
		return nil
	}
	grants := &s.Client.grants
	store := grants.firstStore.Load()
	if store == 0 || grants.hasSeveralStores.Load() {
		return kv.Errorf(kv.CodeInvalidArgument, "the store of lease %d is unknown: expected a session that has observed a token of that store", id)
	}
	s.bindStore(kv.StoreID(store))
	return nil
}
