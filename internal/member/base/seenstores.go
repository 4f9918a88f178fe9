package base

import (
	"sync"

	"holloway.example/rootcast/internal/kv"
)

// SeenStores holds the stores that peers and brokers have reported to this process. It is safe for concurrent use.
type SeenStores struct {
	mutex  sync.Mutex
	stores kv.StoreList
}

// AddID ignores 0 and a known store.
func (s *SeenStores) AddID(store kv.StoreID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if store != 0 && !s.stores.Contains(store) {
		s.stores = s.stores.PrependID(store)
	}
}

// ListIDs returns the newest store first.
func (s *SeenStores) ListIDs() []kv.StoreID {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.stores.ListIDs()
}
