package server

import (
	"bytes"

	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/model/wire"
)

// Transition is the step between two snapshots of a member.
type Transition struct {
	From, To      uint64
	Before, After tree.Tree
	// Keys were written or deleted, and Prefixes deleted, at the versions in (From, To].
	Keys, Prefixes []string
}

// HasWatches reports whether PublishChanges may have a request to answer.
func (s *Server) HasWatches() bool { return len(s.watches.feeds) > 0 }

// PublishChanges answers the watches that a member's step to its head affects. Call it after each Advance.
// It visits only the affected feeds, once each, and collects no more changes than the watchQueue allows.
func (s *Server) PublishChanges(transition *Transition) { s.watches.publishChanges(transition) }

func (t *watchTable) publishChanges(transition *Transition) {
	isContiguous := transition.From == t.publishedVersion
	t.publishedVersion = transition.To
	if len(t.feeds) == 0 {
		return
	}
	if !isContiguous {
		for _, f := range t.index.appendFeeds(nil) {
			t.restartFeed(f, transition.To)
		}
		return
	}
	changes := newChangedKeys(transition, &t.index)
	cursor := changeCursor{changes: changes}
	if !cursor.seekKey("", "") {
		return
	}
	for _, f := range t.index.appendAffectedFeeds(nil, &cursor) {
		if f.start >= transition.To {
			continue
		}
		if maxBytes := t.queue.getStepLimit(); maxBytes > 0 {
			entries, changeBytes := changes.readChanges(f.target, maxBytes)
			if t.queue.chargeWork(changeBytes); changeBytes <= maxBytes {
				t.addStep(f, transition.To, entries)
				continue
			}
		}
		// The watchers compare snapshots instead, a page at a time. Nothing changed while they waited.
		for _, w := range f.watchers {
			w.message.Since = max(w.message.Since, transition.From)
		}
		t.restartFeed(f, transition.To)
	}
}

// restartFeed drops the changes of a member's feed up to version. It closes one without watchers, so that
// later transitions do not visit it, and their work beyond the limit is in proportion to the requests.
func (t *watchTable) restartFeed(f *feed, version uint64) {
	if len(f.watchers) == 0 {
		t.closeFeed(f)
		return
	}
	f.restart(version)
	t.dispatchWatchers(f)
}

// CompareSnapshots answers message with a page of the differences between the trees at message.Since and at version.
func CompareSnapshots(message *wire.Watch, before, after tree.Tree, version uint64) *wire.WatchReply {
	reply := &wire.WatchReply{ListReply: wire.ListReply{Version: version}, Base: message.Since}
	start, end := message.Target.GetBounds()
	if bytes.Compare(message.Start, start) > 0 {
		start = message.Start
	}
	totalBytes := 0
	for key, item := range tree.Diff(before, after, start, end) {
		key = bytes.Clone(key)
		totalBytes += wire.MeasureChange(key, item)
		if totalBytes > wire.MaxWatchReplyBytes {
			reply.Next = key
			break
		}
		reply.Entries = append(reply.Entries, wire.ListEntry{Key: key, Item: item})
	}
	return reply
}
