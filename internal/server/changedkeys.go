package server

import (
	"bytes"
	"iter"
	"slices"
	"strings"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/prefixset"
	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/model/wire"
)

// changedKeys is the ordered set of the keys that a Transition has written or deleted, without some that no feed has.
// It does not list the keys of a deleted prefix, which may be millions.
type changedKeys struct {
	*Transition
	// writtenKeys is sorted and distinct. It also has the keys that were created and then deleted with their prefix.
	writtenKeys []string
	// deletedPrefixes is sorted. Each has a key in Before, and none starts with another.
	deletedPrefixes []string
}

func newChangedKeys(transition *Transition, feeds *feedIndex) *changedKeys {
	c := &changedKeys{Transition: transition}
	for _, key := range transition.Keys {
		if feeds.mayAffectFeed(key) {
			c.writtenKeys = append(c.writtenKeys, key)
		}
	}
	slices.Sort(c.writtenKeys)
	c.writtenKeys = slices.Compact(c.writtenKeys)
	var prefixes prefixset.Set
	for index, prefix := range transition.Prefixes {
		prefixes.Add(prefix, index+1)
	}
	for prefix := range prefixes.Outermost() {
		for key := range transition.Before.All([]byte(prefix)) {
			if bytes.HasPrefix(key, []byte(prefix)) {
				c.deletedPrefixes = append(c.deletedPrefixes, prefix)
			}
			break
		}
	}
	return c
}

// iterateKeys yields the keys from start on, in order.
func (c *changedKeys) iterateKeys(start string) iter.Seq[string] {
	return func(yield func(string) bool) {
		keyIndex, _ := slices.BinarySearch(c.writtenKeys, start)
		written := c.writtenKeys[keyIndex:]
		for deleted := range c.iterateDeletedKeys(start) {
			for ; len(written) > 0 && written[0] <= deleted; written = written[1:] {
				if written[0] != deleted && !yield(written[0]) {
					return
				}
			}
			if !yield(deleted) {
				return
			}
		}
		slices.Values(written)(yield)
	}
}

func (c *changedKeys) iterateDeletedKeys(start string) iter.Seq[string] {
	return func(yield func(string) bool) {
		index, _ := slices.BinarySearch(c.deletedPrefixes, start)
		if index > 0 && strings.HasPrefix(start, c.deletedPrefixes[index-1]) {
			index--
		}
		for _, prefix := range c.deletedPrefixes[index:] {
			for borrowed := range c.Before.All([]byte(max(start, prefix))) {
				if key := string(borrowed); !strings.HasPrefix(key, prefix) {
					break
				} else if !yield(key) {
					return
				}
			}
		}
	}
}

// readChanges returns the new items of the changed keys of target, and the sum of their wire.MeasureChange.
// It stops once that exceeds maxBytes, and entries is then incomplete.
func (c *changedKeys) readChanges(target kv.WatchTarget, maxBytes int) (entries []wire.ListEntry, totalBytes int) {
	for key := range c.iterateKeys(target.Key) {
		if key != target.Key && (!target.IsPrefix || !strings.HasPrefix(key, target.Key)) {
			break
		}
		entry := wire.ListEntry{Key: []byte(key), Item: getItem(c.After, key)}
		if totalBytes += wire.MeasureChange(entry.Key, entry.Item); totalBytes > maxBytes {
			break
		}
		// A key that is absent at both ends may have been present at a version in between.
		if entry.Item.Exists() || c.To != c.From+1 || getItem(c.Before, key).Exists() {
			// The item aliases a leaf, which the feed must not retain.
			entry.Item.Data = bytes.Clone(entry.Item.Data)
			entries = append(entries, entry)
		}
	}
	return entries, totalBytes
}

func getItem(content tree.Tree, key string) kv.Item {
	item, _, _ := content.View().Get([]byte(key))
	return item
}

// changeCursor moves forward over changedKeys. It starts before the first key.
type changeCursor struct {
	changes *changedKeys
	// key is empty before the first key and after the last.
	key    string
	isDone bool
}

// seekKey advances to the first key that is not below start, unless it is past that. It reports whether the key starts with prefix.
func (c *changeCursor) seekKey(start, prefix string) bool {
	if !c.isDone && (c.key == "" || c.key < start) {
		c.key, c.isDone = "", true
		for key := range c.changes.iterateKeys(start) {
			c.key, c.isDone = key, false
			break
		}
	}
	return !c.isDone && strings.HasPrefix(c.key, prefix)
}
