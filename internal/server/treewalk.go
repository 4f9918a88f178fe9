package server

import (
	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/wire"
)

// maxMissesPerFetch bounds one fetch to about what one reply can hold.
const maxMissesPerFetch = 256

// walkKeys returns a walk that looks up all keys in one snapshot. Items that were
// found are kept across fetches, so eviction from the node cache cannot undo progress.
func (s *Server) walkKeys(r *request, keys [][]byte, done func(*wire.ReadReply)) walkFunc {
	return func(snapshot Snapshot, retry func(error)) {
		reply := &wire.ReadReply{Version: snapshot.Root.Version, Items: make([]kv.Item, len(keys))}
		resolvedCount := 0 // the length of the prefix of keys whose items are final
		var step func()
		step = func() {
			var misses []Miss
			for index := resolvedCount; index < len(keys) && len(misses) < maxMissesPerFetch; index++ {
				item, miss, isComplete := snapshot.View.Get(keys[index])
				if !isComplete {
					misses = append(misses, Miss{miss.Hash, wire.Locator{Hash: miss.Hash, Key: keys[index]}})
				} else if len(misses) == 0 {
					reply.Items[index] = item
					resolvedCount++
				}
			}
			if len(misses) == 0 {
				done(reply)
				return
			}
			s.fetchNodes(r, reply.Version, misses, 0, step, retry)
		}
		step()
	}
}

// fetchNodes calls resume or onError after a fetch, unless the request has finished meanwhile.
func (s *Server) fetchNodes(r *request, version uint64, misses []Miss, readAheadBytes uint32, resume func(), onError func(error)) {
	r.enterStage(stageNodes)
	r.retain()
	s.fetcher.FetchNodes(version, misses, readAheadBytes, func(err error) {
		switch r.release(); {
		case r.isFinished:
		case err != nil:
			onError(err)
		default:
			resume()
		}
	})
}
