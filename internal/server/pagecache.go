package server

import (
	"bytes"

	"holloway.example/rootcast/internal/model/wire"
)

const (
	// cachedPageCount bounds a pageCache at about 2 MiB. That holds an allgather of about 15,000 addresses.
	cachedPageCount = 16
	// minCachedPageBytes keeps small listings, which are cheap, from evicting the others.
	minCachedPageBytes = 8 << 10
)

// pageCache holds the last large pages that were requested twice, because all ranks of a node list the same keys after
// a barrier. A page depends only on its root and its request. Grants and freshness are checked before the lookup.
type pageCache struct {
	slots     [cachedPageCount]cachedPage
	nextIndex int
}

type cachedPage struct {
	root    wire.Root
	request wire.List
	// reply is nil until the second request, so that a single reader retains no page.
	reply *wire.EncodedListReply
}

func (c *pageCache) findSlot(root wire.Root, request *wire.List) *cachedPage {
	for index := range c.slots {
		slot := &c.slots[index]
		if slot.root == root && isSameRange(&slot.request, request) {
			return slot
		}
	}
	return nil
}

func isSameRange(left, right *wire.List) bool {
	return bytes.Equal(left.Prefix, right.Prefix) && bytes.Equal(left.Start, right.Start) && bytes.Equal(left.End, right.End) &&
		left.OneLevel == right.OneLevel && left.KeysOnly == right.KeysOnly && left.IsReverse == right.IsReverse && left.MaxEntries == right.MaxEntries
}

// findPage returns the reply to request, which the caller must not modify, or nil.
func (c *pageCache) findPage(root wire.Root, request *wire.List) *wire.EncodedListReply {
	if slot := c.findSlot(root, request); slot != nil {
		return slot.reply
	}
	return nil
}

// recordPage follows the walk that built reply. It retains no memory of its arguments.
func (c *pageCache) recordPage(root wire.Root, request *wire.List, reply *wire.EncodedListReply) {
	if len(reply.Entries) < minCachedPageBytes || request.IsReverse {
		return
	}
	if slot := c.findSlot(root, request); slot != nil {
		slot.reply = new(*reply)
		slot.reply.Entries, slot.reply.Next = bytes.Clone(reply.Entries), bytes.Clone(reply.Next)
		return
	}
	slot := &c.slots[c.nextIndex]
	*slot = cachedPage{root: root, request: *request}
	slot.request.Prefix, slot.request.Start, slot.request.End = bytes.Clone(request.Prefix), bytes.Clone(request.Start), bytes.Clone(request.End)
	c.nextIndex = (c.nextIndex + 1) % cachedPageCount
}
