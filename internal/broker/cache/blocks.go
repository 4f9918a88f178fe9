package cache

import (
	"container/list"
	"encoding/binary"

	"holloway.example/rootcast/internal/model/tree"
)

// blockNodeOverheadBytes estimates the memory of a BlockNode and of its entry in blockCache.locations.
const blockNodeOverheadBytes = 80

// BlockNode is a node that tree.Verify accepted, and its range in the encoding of a block.
type BlockNode struct {
	Hash       tree.Hash
	Start, End uint32
}

// block is a large reply to a fetch of nodes. A relay sends its encoding to each child that repeats the request.
type block struct {
	request  string
	encoding []byte
	nodes    []BlockNode
	id       uint32
	element  *list.Element
	// useEpoch is blockCache.epoch at the last use.
	useEpoch uint64
}

func (b *block) countBytes() int {
	return len(b.request) + cap(b.encoding) + len(b.nodes)*blockNodeOverheadBytes + nodeOverheadBytes
}

type nodeLocation struct{ blockID, index uint32 }

// blockCache indexes blocks without a pointer for each node, since those would make each garbage collection take tens of milliseconds.
type blockCache struct {
	order     *list.List // of *block, least recently used first
	byID      map[uint32]*block
	byRequest map[string]*block
	// locations is keyed by shortenHash. A node that is in several blocks is located in the newest.
	locations  map[uint64]nodeLocation
	totalBytes int
	lastID     uint32
	epoch      uint64
	// A scan reads a block's nodes in order, so its next one is probably lastUsed.nodes[nextIndex].
	lastUsed  *block
	nextIndex uint32
}

func newBlockCache() blockCache {
	return blockCache{order: list.New(), byID: map[uint32]*block{}, byRequest: map[string]*block{}, locations: map[uint64]nodeLocation{}}
}

func shortenHash(hash *tree.Hash) uint64 { return binary.LittleEndian.Uint64(hash[:]) }

func (c *blockCache) add(added *block) {
	for c.lastID++; c.byID[c.lastID] != nil; {
		c.lastID++
	}
	added.id, added.element, added.useEpoch = c.lastID, c.order.PushBack(added), c.epoch
	c.byID[added.id], c.byRequest[added.request] = added, added
	c.totalBytes += added.countBytes()
	for index := range added.nodes {
		c.locations[shortenHash(&added.nodes[index].Hash)] = nodeLocation{added.id, uint32(index)}
	}
}

// findNode returns the node with hash, or nil.
func (c *blockCache) findNode(hash *tree.Hash) []byte {
	found, index := c.lastUsed, c.nextIndex
	if found == nil || int(index) >= len(found.nodes) || found.nodes[index].Hash != *hash {
		location, exists := c.locations[shortenHash(hash)]
		if found, index = c.byID[location.blockID], location.index; !exists || found.nodes[index].Hash != *hash {
			return nil
		}
	}
	c.recordUse(found)
	c.lastUsed, c.nextIndex = found, index+1
	node := &found.nodes[index]
	return found.encoding[node.Start:node.End:node.End]
}

func (c *blockCache) recordUse(used *block) {
	used.useEpoch = c.epoch
	c.order.MoveToBack(used.element)
}

func (c *blockCache) getOldest() *block { return c.order.Front().Value.(*block) }

func (c *blockCache) evictOldest() {
	oldest := c.getOldest()
	c.order.Remove(oldest.element)
	delete(c.byID, oldest.id)
	c.totalBytes -= oldest.countBytes()
	if c.byRequest[oldest.request] == oldest {
		delete(c.byRequest, oldest.request)
	}
	if c.lastUsed == oldest {
		c.lastUsed = nil
	}
	for index := range oldest.nodes {
		if key := shortenHash(&oldest.nodes[index].Hash); c.locations[key].blockID == oldest.id {
			delete(c.locations, key)
		}
	}
}
