package frontend

import (
	"cmp"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/server"
	"holloway.example/rootcast/internal/state/history"
)

// Watch implements server.Backend by comparing snapshots of the history.
func (s *Frontend) Watch(message *wire.Watch, done func(*wire.WatchReply, error)) {
	s.findWatchedTree(message, message.Since, done, func(before tree.Tree) {
		if message.Until == 0 {
			done(server.CompareSnapshots(message, before, s.applied.Tree, s.applied.Version), nil)
			return
		}
		s.findWatchedTree(message, message.Until, done, func(after tree.Tree) {
			done(server.CompareSnapshots(message, before, after, message.Until), nil)
		})
	})
}

// findWatchedTree passes the tree at version to onFound, or an error to done. Members batch differently, so a version from
// another member may lie inside one of this member's updates, and need a pin. So does a comparison of several pages.
// A watch can restart at a newer version, so its pin is transient. Those that name no user have a turn of their own in the replayQueue.
func (s *Frontend) findWatchedTree(message *wire.Watch, version uint64, done func(*wire.WatchReply, error), onFound func(tree.Tree)) {
	if content, isFound := s.replica.History().Lookup(version); isFound && message.Until == 0 {
		onFound(content)
		return
	}
	s.replays.pinVersion(replay{user: cmp.Or(message.User, kv.UnmappedUser), key: message.Target.Key, pin: func(pinner history.Pinner) (tree.Tree, error) {
		return pinner.PinTransiently(version, s.loop.Now())
	}, done: func(content tree.Tree, err error) {
		if err != nil {
			done(nil, err)
		} else {
			onFound(content)
		}
	}})
}
