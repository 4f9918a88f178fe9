package server

import (
	"slices"
	"strings"

	"holloway.example/rootcast/internal/model/kv"
)

// maxFilterDepth bounds the nodes that mayAffectFeed visits for one key.
const maxFilterDepth = 16

// feedIndex is a radix tree of feeds, by target. The zero value is empty.
//
// Invariant: every node but the root has a feed, or at least two children.
type feedIndex struct {
	// prefix is common to this node and all below it.
	prefix              string
	keyFeed, prefixFeed *feed
	// branchBytes holds, in order, the byte that follows prefix in each child.
	branchBytes []byte
	children    []*feedIndex
}

// searchChild returns the index of the first child whose byte after n.prefix is not below that of key, and whether they are equal.
func (n *feedIndex) searchChild(key string) (index int, isFound bool) {
	return slices.BinarySearch(n.branchBytes, key[len(n.prefix)])
}

// setFeed sets the feed of target, whose key starts with n.prefix. A nil f removes it.
func (n *feedIndex) setFeed(target kv.WatchTarget, f *feed) {
	key, size := target.Key, len(n.prefix)
	if len(key) == size {
		if target.IsPrefix {
			n.prefixFeed = f
		} else {
			n.keyFeed = f
		}
		return
	}
	index, isFound := n.searchChild(key)
	if !isFound {
		n.branchBytes = slices.Insert(n.branchBytes, index, key[size])
		n.children = slices.Insert(n.children, index, &feedIndex{prefix: key})
	}
	child := n.children[index]
	if !child.hasKey(key, size+1) {
		for size < len(key) && key[size] == child.prefix[size] {
			size++
		}
		child = &feedIndex{prefix: strings.Clone(key[:size]), branchBytes: []byte{child.prefix[size]}, children: []*feedIndex{child}}
		n.children[index] = child
	}
	switch child.setFeed(target, f); {
	case child.keyFeed != nil || child.prefixFeed != nil:
	case len(child.children) == 0:
		n.branchBytes, n.children = slices.Delete(n.branchBytes, index, index+1), slices.Delete(n.children, index, index+1)
	case len(child.children) == 1:
		n.children[index] = child.children[0]
	}
}

// appendFeeds appends all feeds, in the order of their targets.
func (n *feedIndex) appendFeeds(feeds []*feed) []*feed {
	for _, f := range [...]*feed{n.keyFeed, n.prefixFeed} {
		if f != nil {
			feeds = append(feeds, f)
		}
	}
	for _, child := range n.children {
		feeds = child.appendFeeds(feeds)
	}
	return feeds
}

// hasKey reports whether key starts with n.prefix, given that their first commonSize bytes are equal.
func (n *feedIndex) hasKey(key string, commonSize int) bool {
	return strings.HasPrefix(key[commonSize:], n.prefix[commonSize:])
}

// mayAffectFeed returns false only if no feed's target includes key.
func (n *feedIndex) mayAffectFeed(key string) bool {
	for range maxFilterDepth {
		size := len(n.prefix)
		if n.prefixFeed != nil || len(key) == size {
			return n.prefixFeed != nil || n.keyFeed != nil
		}
		index, isFound := n.searchChild(key)
		if !isFound || !n.children[index].hasKey(key, size+1) {
			return false
		}
		n = n.children[index]
	}
	return true
}

// appendAffectedFeeds appends the feeds whose targets include a changed key. cursor is at the first that starts with n.prefix.
// It visits each node at most once, and only if a changed key is under its parent.
func (n *feedIndex) appendAffectedFeeds(feeds []*feed, cursor *changeCursor) []*feed {
	if n.keyFeed != nil && len(cursor.key) == len(n.prefix) {
		feeds = append(feeds, n.keyFeed)
	}
	if n.prefixFeed != nil {
		feeds = append(feeds, n.prefixFeed)
	}
	for index := 0; index < len(n.children) && cursor.seekKey(n.children[index].prefix, n.prefix); index++ {
		if index, _ = n.searchChild(cursor.key); index == len(n.children) {
			break
		}
		if child := n.children[index]; cursor.seekKey(child.prefix, child.prefix) {
			feeds = child.appendAffectedFeeds(feeds, cursor)
		}
	}
	return feeds
}
