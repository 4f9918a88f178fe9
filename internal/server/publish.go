package server

import (
	"bytes"
	"slices"
	"strings"

	"github.com/RaduBerinde/btreemap"

	"holloway.example/rootcast/internal/model/kv"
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
// It costs a few map lookups for each key, however many other keys are watched.
func (s *Server) PublishChanges(transition *Transition) { s.watches.publishChanges(transition) }

func (t *watchTable) publishChanges(transition *Transition) {
	isContiguous := transition.From == t.publishedVersion
	t.publishedVersion = transition.To
	if len(t.feeds) == 0 {
		return
	}
	if !isContiguous {
		for _, f := range t.listFeeds() {
			f.restart(transition.To)
			t.dispatchWatchers(f)
		}
		return
	}
	for _, f := range t.findAffectedFeeds(transition) {
		keys := f.touchedKeys
		f.touchedKeys = nil
		if f.start >= transition.To {
			continue
		}
		if entries, fits := readChanges(transition, keys); fits {
			t.addStep(f, transition.To, entries)
		} else {
			// The watchers compare snapshots instead, a page at a time. Nothing changed while they waited.
			for _, w := range f.watchers {
				w.message.Since = max(w.message.Since, transition.From)
			}
			f.restart(transition.To)
			t.dispatchWatchers(f)
		}
	}
}

// findAffectedFeeds fills the touchedKeys of the feeds that it returns, up to one more than fit in a reply.
func (t *watchTable) findAffectedFeeds(transition *Transition) (affected []*feed) {
	touchKey := func(f *feed, key string) (hasSpace bool) {
		if len(f.touchedKeys) == 0 {
			affected = append(affected, f)
		}
		hasSpace = len(f.touchedKeys) <= wire.MaxPageEntries
		if hasSpace {
			f.touchedKeys = append(f.touchedKeys, key)
		}
		return hasSpace
	}
	touchPrefix := func(f *feed, prefix string) {
		if len(f.touchedKeys) > wire.MaxPageEntries {
			return
		}
		for key := range transition.Before.All([]byte(prefix)) {
			if !bytes.HasPrefix(key, []byte(prefix)) || !touchKey(f, string(key)) {
				return
			}
		}
	}
	for _, key := range transition.Keys {
		if f := t.feeds[kv.WatchTarget{Key: key}]; f != nil {
			touchKey(f, key)
		}
		t.visitEnclosingFeeds(key, func(f *feed) { touchKey(f, key) })
	}
	// A key that was created and then deleted with its prefix is in Keys.
	for _, prefix := range transition.Prefixes {
		t.visitEnclosingFeeds(prefix[:len(prefix)-1], func(f *feed) { touchPrefix(f, prefix) })
		for target, f := range t.orderedFeeds.Ascend(btreemap.GE(kv.WatchTarget{Key: prefix}), btreemap.Max[kv.WatchTarget]()) {
			if !strings.HasPrefix(target.Key, prefix) {
				break
			}
			if target.IsPrefix {
				touchPrefix(f, target.Key)
			} else if getItem(transition.Before, target.Key).Exists() {
				touchKey(f, target.Key)
			}
		}
	}
	return affected
}

// visitEnclosingFeeds visits the feeds of the prefixes of key, itself included.
func (t *watchTable) visitEnclosingFeeds(key string, visit func(*feed)) {
	for _, size := range t.prefixSizes {
		if size > len(key) {
			continue
		}
		if f := t.feeds[kv.WatchTarget{Key: key[:size], IsPrefix: true}]; f != nil {
			visit(f)
		}
	}
}

func getItem(content tree.Tree, key string) kv.Item {
	item, _, _ := content.View().Get([]byte(key))
	return item
}

// readChanges returns the new items of keys, and whether they fit in a reply.
func readChanges(transition *Transition, keys []string) (entries []wire.ListEntry, fits bool) {
	if len(keys) > wire.MaxPageEntries {
		return nil, false
	}
	slices.Sort(keys)
	totalBytes := 0
	for _, key := range slices.Compact(keys) {
		entry := wire.ListEntry{Key: []byte(key), Item: getItem(transition.After, key)}
		// A key that is absent at both ends may have been present at a version in between.
		if !entry.Item.Exists() && transition.To == transition.From+1 && !getItem(transition.Before, key).Exists() {
			continue
		}
		totalBytes += wire.MeasureChange(entry.Key, entry.Item)
		if totalBytes > wire.MaxWatchReplyBytes {
			return nil, false
		}
		// The item aliases a leaf, which the feed must not retain.
		entry.Item.Data = bytes.Clone(entry.Item.Data)
		entries = append(entries, entry)
	}
	return entries, true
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
