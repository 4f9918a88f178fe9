package upstream

import (
	"errors"
	"time"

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

// isUnrelated reports whether the store of welcome differs from the current one, and has no record of replacing it.
func (h *storeHistory) isUnrelated(welcome *wire.Welcome) bool {
	return h.current != 0 && welcome.Store != h.current && !h.isSuccessor(welcome)
}

// confirmStore keeps l as a candidate until a majority of its store has answered a request. The quorum age is no
// proof: a process that resumes from a pause reports the heartbeats that were queued in its socket as new.
// A candidate discards its announcements, so a second connection to the same peer becomes the parent.
func (u *Upstream) confirmStore(l *Link) {
	u.candidates = append(u.candidates, l)
	Call(l, &wire.Confirm{Timeout: time.Duration(u.getPass()) * dialTimeout}, func(_ *wire.ConfirmReply, err error) {
		switch {
		case l.isClosed:
			return
		case err != nil:
			l.close(err)
		default:
			l.close(errReplaced)
			confirmed := u.dial(l.parentIndex, parentLink)
			confirmed.confirmedStore = l.store
			u.candidates = append(u.candidates, confirmed)
		}
		u.updateLinks()
	})
}
