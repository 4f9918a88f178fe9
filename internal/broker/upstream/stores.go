package upstream

import (
	"errors"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/wire"
)

var errObsoleteStore = errors.New("it serves a store that was replaced; only a restart lets this broker return to that store")

// storeHistory orders the stores that parents offer. The zero value belongs to a broker without a store.
type storeHistory struct {
	current kv.StoreID
	// replaced is what current records. That may lack a store that the broker has left, such as one created after a backup.
	replaced, left kv.StoreList
	// lastRefused is the last store whose refusal was logged.
	lastRefused kv.StoreID
}

// recordAdoption follows each change of the parent.
func (h *storeHistory) recordAdoption(welcome *wire.Welcome) {
	if h.current != 0 && h.current != welcome.Store {
		h.left = h.left.PrependID(h.current)
	}
	// A relay of an earlier release omits the list.
	if h.current != welcome.Store || welcome.ReplacedStores.Len() > 0 {
		h.current, h.replaced = welcome.Store, welcome.ReplacedStores
	}
}

// isSuccessor reports whether the store of welcome has replaced the current one.
func (h *storeHistory) isSuccessor(welcome *wire.Welcome) bool {
	return welcome.ReplacedStores.Contains(h.current)
}

// isObsolete reports whether the broker must not adopt the store of welcome.
func (h *storeHistory) isObsolete(welcome *wire.Welcome) bool {
	return welcome.Store != h.current && !h.isSuccessor(welcome) && (h.replaced.Contains(welcome.Store) || h.left.Contains(welcome.Store))
}

func (u *Upstream) refuseObsoleteStore(l *Link) {
	if u.stores.lastRefused != l.store {
		u.stores.lastRefused = l.store
		u.config.Logger.Warn("refused a parent", "parent", l.GetParentName(), "parent_store", l.store.String(), "error", errObsoleteStore)
	}
	l.close(errObsoleteStore)
}
