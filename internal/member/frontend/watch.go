package frontend

import (
	"cmp"

	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/server"
)

// Watch implements server.Backend by comparing snapshots of the history.
func (s *Frontend) Watch(message *wire.Watch, done func(*wire.WatchReply, error)) {
	// Only a comparison of several pages needs its snapshots to stay.
	mustPin := message.Until != 0
	before, err := s.findTree(message.Since, mustPin)
	after := s.applied.Tree
	if err == nil && mustPin {
		after, err = s.findTree(message.Until, true)
	}
	if err != nil {
		done(nil, err)
		return
	}
	done(server.CompareSnapshots(message, before, after, cmp.Or(message.Until, s.applied.Version)), nil)
}

// findTree returns the tree at version. Members batch differently, so a version
// from another member may lie inside one of this member's updates, and need a pin.
func (s *Frontend) findTree(version uint64, mustPin bool) (tree.Tree, error) {
	if content, isPublished := s.replica.History().Lookup(version); isPublished && !mustPin {
		return content, nil
	}
	return s.replica.History().PinLocally(version, s.loop.Now())
}
