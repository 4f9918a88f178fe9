package tree

import (
	"encoding/binary"
	"math/bits"

	"holloway.example/rootcast/internal/platform/shabatch"
)

// A builder leaves the hashes of its new leaves and inner nodes zero, in subtrees and in parents, until it computes many
// together. A node that the build takes apart before then is never hashed.
//
// Invariant: below a hash that is not zero, no hash is zero.

// maxPooledHeight bounds the lists that an idle builder keeps in unhashed.
const maxPooledHeight = 64

func isUnhashed(hash *Hash) bool { return binary.LittleEndian.Uint64(hash[:]) == 0 && *hash == Hash{} }

// listUnhashed adds tree's nodes without a hash to those of hashListedNodes. *tree must not move until then.
func (b *builder) listUnhashed(tree *subtree) {
	if tree.node != nil && isUnhashed(&tree.hash) {
		b.listNode(tree.node, &tree.hash)
	}
}

// listNode lists n and the unhashed nodes below it, and returns the number of levels that they form.
func (b *builder) listNode(n *node, hash *Hash) int {
	e, height := n.encoding(), 0
	if e.kind() == kindInner {
		// A mask of the likely children avoids a mispredicted branch for each.
		count, candidates := e.count(), uint32(0)
		hashes := e[len(e)-count*hashBytes:]
		for index := range count {
			candidates |= uint32(maskIfLess(binary.LittleEndian.Uint64(hashes[index*hashBytes:]), 1)) & (1 << (index % maxChildCount))
		}
		for ; candidates != 0; candidates &= candidates - 1 {
			index := bits.TrailingZeros32(candidates)
			if childHash := (*Hash)(hashes[index*hashBytes:]); isUnhashed(childHash) {
				height = max(height, b.listNode(n.links()[index], childHash))
			}
		}
	}
	if height == len(b.unhashed) {
		b.unhashed = append(b.unhashed, nil)
	}
	b.unhashed[height] = append(b.unhashed[height], shabatch.Task{Message: e, Digest: hash})
	return height + 1
}

// hashListedNodes hashes children before their parents.
func (b *builder) hashListedNodes() {
	for height, tasks := range b.unhashed {
		if len(tasks) == 0 {
			break
		}
		shabatch.ComputeDigests(tasks)
		clear(tasks)
		b.unhashed[height] = tasks[:0]
	}
	if len(b.unhashed) > maxPooledHeight || len(b.unhashed) > 0 && cap(b.unhashed[0]) > maxPooledNodes {
		b.unhashed = nil
	}
}

// completeHashes returns tree with all of its hashes.
func (b *builder) completeHashes(tree subtree) subtree {
	b.hashedRoot = tree
	b.listUnhashed(&b.hashedRoot)
	b.hashListedNodes()
	return b.hashedRoot
}
