package server

import (
	"bytes"
	"cmp"
	"maps"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
)

// maxMissesPerFetch bounds one fetch to about what one reply can hold.
const maxMissesPerFetch = 256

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
	valuePage  []byte // scratch space
}

// maxClientPins keeps one client to half of a member's pins, so that it cannot evict the others'.
const maxClientPins = 2048

// walkFunc reads a snapshot. It calls retry with an error from the backend that stops it.
type walkFunc func(snapshot Snapshot, retry func(error))

// openSnapshot calls walk with a snapshot that satisfies freshness. Unless the
// version is exact, a snapshot that expires under the walk is replaced by a newer one.
func (t *treeReader) openSnapshot(r *Request, freshness wire.Freshness, walk walkFunc) {
	t.confirmer.resolveFreshness(r, freshness, func() {
		if freshness.Mode != wire.ModeExact {
			t.walkHead(r, r.minVersion, walk)
			return
		}
		if !freshness.IsTransient && !r.proceed(r.connection.reservePin(freshness.Version, t.loop.Now())) {
			return
		}
		t.waiters.WaitForVersion(r, freshness.Version, func() {
			r.enterStage(stagePin)
			r.retain()
			pin := wire.Pin{Version: freshness.Version, User: cmp.Or(r.GetRestrictedUser(), r.forwardedUser), IsTransient: freshness.IsTransient}
			t.backend.Pin(pin, func(snapshot Snapshot, err error) {
				r.Release()
				switch {
				case r.isFinished:
				case err != nil:
					t.forwardOrFail(r, &wire.Fetch{Version: freshness.Version}, err)
				default:
					walk(snapshot, r.Fail)
				}
			})
		})
	})
}

// reservePin counts version against a client's share of the pins, until the pin would expire.
func (c *connection) reservePin(version uint64, now time.Duration) error {
	if c.isBroker() {
		return nil
	}
	if c.pinExpiries == nil {
		c.pinExpiries = map[uint64]time.Duration{}
	}
	if _, isPinned := c.pinExpiries[version]; !isPinned && len(c.pinExpiries) >= maxClientPins {
		maps.DeleteFunc(c.pinExpiries, func(_ uint64, expiry time.Duration) bool { return expiry <= now })
		if len(c.pinExpiries) >= maxClientPins {
			return kv.Errorf(kv.CodeOverloaded, "this connection has pinned %d versions within %s", maxClientPins, wire.PinDuration)
		}
	}
	c.pinExpiries[version] = now + wire.PinDuration
	return nil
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

func (t *treeReader) servePin(r *Request, message *wire.Pin) {
	if r.connection.isBroker() {
		// A relay of release 0.8.0 names this user for a child of 0.3.0, which would show the snapshot to later users of a prefix.
		if message.User == kv.UnmappedUser {
			r.Fail(wire.NewOldReleaseError("a broker below the child"))
			return
		}
		r.forwardedUser = message.User
	}
	t.openSnapshot(r, wire.Freshness{Mode: wire.ModeExact, Version: message.Version, IsTransient: message.IsTransient}, func(snapshot Snapshot, _ func(error)) {
		r.reply(&wire.PinReply{Root: snapshot.Root})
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
