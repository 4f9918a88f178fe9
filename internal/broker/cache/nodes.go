// Package cache holds a broker's caches. They do no I/O and are not safe for concurrent use.
package cache

import (
	"holloway.example/rootcast/internal/model/tree"
)

// nodeOverheadBytes estimates the memory of a cached node besides its bytes.
const nodeOverheadBytes = 160

// Nodes is a byte-bounded cache of tree nodes by hash. It implements tree.Source.
//
// A new node enters a probation queue, and moves to the protected queue only if
// it was used more than once by the time it reaches the front.
//
// The nodes of a large reply stay in one block instead. Blocks displace at most half of the other nodes,
// and otherwise use the spare bytes. The least recently used one is evicted first.
type Nodes struct {
	nodes                map[tree.Hash]*cachedNode
	probation, protected nodeQueue
	// limitBytes is maxBytes, less the last argument of Shrink.
	limitBytes, maxBytes int

	blocks blockCache
	// spareBytes is by how much blocks may exceed limitBytes.
	spareBytes int
}

type cachedNode struct {
	hash     tree.Hash
	data     []byte
	useCount int
	next     *cachedNode
}

type nodeQueue struct {
	front, back *cachedNode
	totalBytes  int
}

func (q *nodeQueue) push(node *cachedNode) {
	if q.front == nil {
		q.front = node
	} else {
		q.back.next = node
	}
	q.back = node
	q.totalBytes += len(node.data) + nodeOverheadBytes
}

func (q *nodeQueue) pop() *cachedNode {
	node := q.front
	q.front, node.next = node.next, nil
	q.totalBytes -= len(node.data) + nodeOverheadBytes
	return node
}

// NewNodes returns an empty cache.
func NewNodes(limitBytes int) *Nodes {
	return &Nodes{nodes: map[tree.Hash]*cachedNode{}, blocks: newBlockCache(), limitBytes: limitBytes, maxBytes: limitBytes}
}

// Shrink lowers the cache's limit by byteCount until the next call, but to no less than an eighth of its size.
func (c *Nodes) Shrink(byteCount int) {
	c.limitBytes = max(c.maxBytes-byteCount, c.maxBytes/8)
	c.Trim()
}

// Node returns the node with the given hash, or nil. The bytes stay valid after eviction.
func (c *Nodes) Node(hash tree.Hash) []byte {
	if data := c.blocks.findNode(&hash); data != nil {
		return data
	}
	node := c.nodes[hash]
	if node == nil {
		return nil
	}
	node.useCount++
	return node.data
}

// Add takes ownership of a node that tree.Verify accepted. It evicts nothing, so that
// the walks that waited for a reply find all its nodes, however small the cache is.
func (c *Nodes) Add(hash tree.Hash, data []byte) {
	if c.nodes[hash] != nil {
		return
	}
	node := &cachedNode{hash: hash, data: data}
	c.nodes[hash] = node
	c.probation.push(node)
}

// Trim evicts nodes until the cache is within its limit.
func (c *Nodes) Trim() {
	for c.GetBorrowedBytes() > c.spareBytes && c.blocks.totalBytes > c.limitBytes/2 {
		c.blocks.evictOldest()
	}
	limitBytes := c.limitBytes - min(c.blocks.totalBytes, c.limitBytes/2)
	for c.probation.totalBytes+c.protected.totalBytes > limitBytes {
		queue, requiredUses := &c.protected, 1
		if c.probation.totalBytes > limitBytes/2 {
			queue, requiredUses = &c.probation, 2
		}
		if oldest := queue.pop(); oldest.useCount >= requiredUses {
			oldest.useCount = 0
			c.protected.push(oldest)
		} else {
			delete(c.nodes, oldest.hash)
		}
	}
}

// AddBlock takes ownership of encoding, the reply to request, and of its nodes. Like Add, it evicts nothing.
func (c *Nodes) AddBlock(request string, encoding []byte, nodes []BlockNode) {
	c.blocks.add(&block{request: request, encoding: encoding, nodes: nodes})
}

// FindReply returns the encoding of the block of request, or nil. It never changes.
func (c *Nodes) FindReply(request []byte) []byte {
	found := c.blocks.byRequest[string(request)]
	if found == nil {
		return nil
	}
	c.blocks.recordUse(found)
	return found.encoding
}

// SetSpareBytes sets by how much blocks may exceed the cache's limit.
func (c *Nodes) SetSpareBytes(spareBytes int) {
	mustTrim := spareBytes < c.spareBytes
	if c.spareBytes = spareBytes; mustTrim {
		c.Trim()
	}
}

// GetBorrowedBytes returns by how much the cache exceeds its limit.
func (c *Nodes) GetBorrowedBytes() int {
	return max(c.probation.totalBytes+c.protected.totalBytes+c.blocks.totalBytes-c.limitBytes, 0)
}

// GetBlockCapacity returns the bytes that blocks can have in any case.
func (c *Nodes) GetBlockCapacity() int { return c.limitBytes/2 + c.spareBytes }

// ReleaseIdleBlocks evicts the blocks in the spare bytes that were not used since its previous call.
func (c *Nodes) ReleaseIdleBlocks() {
	for c.GetBorrowedBytes() > 0 && c.blocks.totalBytes > 0 && c.blocks.getOldest().useEpoch < c.blocks.epoch {
		c.blocks.evictOldest()
	}
	c.blocks.epoch++
}
