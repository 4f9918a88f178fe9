package server

import (
	"math"
	"slices"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/wire"
)

// findGrantBoundary returns the least StartVersion above since of a grant that covers target, if entries, the
// target's changes after since, have a deletion. Otherwise it returns math.MaxUint64. A deletion has no version, so
// a watcher at or above the boundary could learn from entries the name of a key that was deleted before its grant.
func (s *Server) findGrantBoundary(target kv.WatchTarget, since uint64, entries []wire.ListEntry) uint64 {
	boundary := uint64(math.MaxUint64)
	if s.policy.Version <= since || !slices.ContainsFunc(entries, func(entry wire.ListEntry) bool { return !entry.Item.Exists() }) {
		return boundary
	}
	for grant := range s.policy.FindEnclosingGrants(target.Key) {
		if grant.StartVersion > since {
			boundary = min(boundary, grant.StartVersion)
		}
	}
	return boundary
}
