// Package cache holds a broker's caches. They do no I/O and are not safe for concurrent use.
package cache

import "holloway.example/rootcast/internal/model/tree"

// nodeOverheadBytes estimates the memory of a cached node besides its bytes.
const nodeOverheadBytes = 160

// Nodes is a byte-bounded cache of tree nodes by hash. It implements tree.Source.
//
// A new node enters a probation queue, and moves to the protected queue only if
// it was used more than once by the time it reaches the front. A scan uses each
// leaf once, so it evicts only other nodes on probation.
type Nodes struct {
	nodes                map[tree.Hash]*cachedNode
	probation, protected nodeQueue
	// limitBytes is maxBytes, less the last argument of Shrink.
	limitBytes, maxBytes int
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
	return &Nodes{nodes: map[tree.Hash]*cachedNode{}, limitBytes: limitBytes, maxBytes: limitBytes}
}

// Shrink lowers the cache's limit by byteCount until the next call, but to no less than an eighth of its size.
func (c *Nodes) Shrink(byteCount int) {
	c.limitBytes = max(c.maxBytes-byteCount, c.maxBytes/8)
	c.Trim()
}

// Node returns the node with the given hash, or nil. The bytes stay valid after eviction.
func (c *Nodes) Node(hash tree.Hash) []byte {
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
	for c.probation.totalBytes+c.protected.totalBytes > c.limitBytes {
		queue, requiredUses := &c.protected, 1
		if c.probation.totalBytes > c.limitBytes/2 {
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
