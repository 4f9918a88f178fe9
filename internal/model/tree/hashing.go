package tree

import "holloway.example/rootcast/internal/platform/shabatch"

// A batch of writes leaves the hashes of its new leaves and inner nodes zero, in subtrees and in parents, until
// hashSubtrees computes many together. A node that the build replaces again is then never hashed.

// maxUnhashedNodes keeps the nodes in the CPU's cache until they are hashed.
const maxUnhashedNodes = 256

// startHash returns the hash of a new leaf or inner node, or zero if the build defers it.
func (b *builder) startHash(n *node) Hash {
	if !b.build.defersHashes {
		return n.computeHash()
	}
	b.unhashedCount++
	return Hash{}
}

// addUnhashed lists n if hash is zero, and the unhashed nodes below it. It returns the number of levels that they form.
func (b *builder) addUnhashed(n *node, hash *Hash) (levelCount int) {
	if n == nil || *hash != (Hash{}) {
		return 0
	}
	e := n.encoding()
	if e.kind() == kindInner {
		hashes := e[len(e)-e.count()*hashBytes:]
		for index, child := range n.links() {
			if childHash := (*Hash)(hashes[index*hashBytes:]); *childHash == (Hash{}) {
				levelCount = max(levelCount, b.addUnhashed(child, childHash))
			}
		}
	}
	if levelCount == len(b.unhashed) {
		b.unhashed = append(b.unhashed, nil)
	}
	b.unhashed[levelCount] = append(b.unhashed[levelCount], shabatch.Task{Message: e, Digest: hash})
	return levelCount + 1
}

// hashListedNodes computes the hashes of addUnhashed, children first.
func (b *builder) hashListedNodes() {
	for level, tasks := range b.unhashed {
		b.hasher.ComputeDigests(tasks)
		clear(tasks)
		b.unhashed[level] = tasks[:0]
	}
}

// hashSubtree returns tree with all of its hashes.
func (b *builder) hashSubtree(tree subtree) subtree {
	replacements := [...]replacement{{tree: tree}}
	b.hashReplacements(replacements[:])
	return replacements[0].tree
}

// hashReplacements completes the hashes of at most maxChildCount replacements.
func (b *builder) hashReplacements(replacements []replacement) {
	for index := range replacements {
		b.rootHashes[index] = replacements[index].tree.hash
		b.addUnhashed(replacements[index].tree.node, &b.rootHashes[index])
	}
	b.hashListedNodes()
	for index := range replacements {
		replacements[index].tree.hash = b.rootHashes[index]
	}
}
