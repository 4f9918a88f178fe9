package server

import (
	"bytes"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
)

// maxMissesPerFetch bounds one fetch to about what one reply can hold.
const maxMissesPerFetch = 256

// One batch of events builds pages of up to maxPageWorkBytes. A listing's key counts as scanWorkBytes more, and a seek as seekWorkBytes.
const maxPageWorkBytes, scanWorkBytes, seekWorkBytes = 16 << 20, 64, 1 << 10

// treeReader serves the requests that walk the hash tree of one snapshot: listings, large values, pins and fetches of nodes.
// A walk that meets a missing node has broker fetch it, and then continues. Only a broker's tree has missing nodes.
type treeReader struct {
	loop       event.Loop
	head       *Head
	backend    TreeSource
	broker     BrokerBackend // nil on a member
	confirmer  *confirmer
	waiters    *WaiterTable
	background *event.BackgroundQueue
	pins       pinHolders
	// pages paces the pages of listings and of values.
	pages *workQueue
	// valuePage and listPage are scratch space. A listing owns the latter until it has answered.
	valuePage, listPage []byte
}

// walkFunc reads a snapshot. It calls retry with an error from the backend that stops it.
type walkFunc func(snapshot Snapshot, retry func(error))

// openSnapshot calls walk with a snapshot that satisfies freshness. Unless the
// version is exact, a snapshot that expires under the walk is replaced by a newer one.
func (t *treeReader) openSnapshot(r *Request, freshness wire.Freshness, walk walkFunc) {
	t.confirmer.resolveFreshness(r, freshness, func() {
		if freshness.Mode == wire.ModeExact {
			t.walkVersion(r, freshness, walk)
		} else {
			t.walkHead(r, r.minVersion, walk)
		}
	})
}

// openFallback returns BrokerBackend.OpenFallback if that satisfies minVersion. A child broker has its own, so c must be a client.
func (t *treeReader) openFallback(c *connection, minVersion uint64) (snapshot Snapshot, exists bool) {
	if t.broker == nil || c.isBroker() {
		return Snapshot{}, false
	}
	snapshot, exists = t.broker.OpenFallback()
	return snapshot, exists && snapshot.Root.Version >= minVersion
}

func (t *treeReader) walkHead(r *Request, minVersion uint64, walk walkFunc) {
	t.waiters.WaitForVersion(r, minVersion, func() {
		head, isFallback := t.openFallback(r.connection, minVersion)
		if !isFallback {
			head = t.head.Snapshot
		}
		walk(head, func(err error) {
			if kv.CodeOf(err) == kv.CodeSnapshotExpired {
				t.walkHead(r, head.Root.Version+1, walk)
			} else {
				r.Fail(err)
			}
		})
	})
}

// walkKeys returns a walk that looks up all keys in one snapshot. Items that were
// found are kept across fetches, so eviction from the node cache cannot undo progress.
func (t *treeReader) walkKeys(r *Request, keys [][]byte, done func(*wire.ReadReply)) walkFunc {
	return func(snapshot Snapshot, retry func(error)) {
		reply := &wire.ReadReply{Version: snapshot.Root.Version, Items: make([]kv.Item, len(keys))}
		resolvedCount := 0 // the length of the prefix of keys whose items are final
		// nextView is where the lookup of the next key continues, because its whole path may exceed a reply and the cache.
		nextView := snapshot.View
		var step func()
		step = func() {
			var misses []Miss
			for index := resolvedCount; index < len(keys) && len(misses) < maxMissesPerFetch; index++ {
				view := snapshot.View
				if len(misses) == 0 {
					view, nextView = nextView, snapshot.View
				}
				item, miss, isComplete := view.Get(keys[index])
				if !isComplete {
					if len(misses) == 0 {
						nextView = view.OpenSubtree(miss.Hash)
					}
					misses = append(misses, Miss{miss.Hash, wire.Locator{Hash: miss.Hash, Key: keys[index]}})
				} else if len(misses) == 0 {
					if t.broker != nil && len(keys) > MaxNarrowReadKeys {
						// The item aliases its node. Retaining all of those would leave a leaf no memory for the reply.
						item.Data = bytes.Clone(item.Data)
					}
					reply.Items[index] = item
					resolvedCount++
				}
			}
			if len(misses) == 0 {
				done(reply)
				return
			}
			t.fetchNodes(r, reply.Version, misses, 0, step, retry)
		}
		step()
	}
}

// fetchNodes calls resume or onError after a fetch, unless the request has finished meanwhile.
func (t *treeReader) fetchNodes(r *Request, version uint64, misses []Miss, readAheadBytes uint32, resume func(), onError func(error)) {
	r.enterStage(stageNodes)
	r.retain()
	t.broker.FetchNodes(version, misses, readAheadBytes, func(err error) {
		r.Release()
		switch {
		case r.isFinished:
		case err != nil:
			onError(err)
		default:
			resume()
		}
	})
}
