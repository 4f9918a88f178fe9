// Package tree implements the store's persistent, ordered, content-addressed
// hash tree. It performs no I/O.
//
// A member holds a whole Tree and changes it through an Editor. A broker holds
// some nodes in a Source and reads them through a View, with the same code.
//
// The root hash is a function of the seed and the entries (key, value, version),
// whatever the order and batching of the writes. shape.go defines that function,
// encoding.go the format of a node, node.go its layout in a member's memory, and
// generation.go when that memory is freed.
package tree

import (
	"crypto/sha256"
	"iter"
	"runtime"

	"holloway.example/rootcast/internal/model/kv"
)

// Hash is the SHA-256 of a node's encoding.
type Hash = [sha256.Size]byte

// Tree is an immutable set of entries, safe for concurrent use. The zero Tree
// is not usable: call New.
type Tree struct {
	seed      uint64
	root      subtree
	totals    totals
	footprint uint64
	handle    *handle
}

// subtree is the canonical tree of a run of entries. Its node is nil if the run is empty.
type subtree struct {
	node *node
	// hash is zero until a parent or a Tree needs it. A node that its own build takes apart again is thus never hashed.
	hash  Hash
	shape shape
}

// completeHash sets hash, unless the subtree has one or is empty.
func (t *subtree) completeHash() {
	if t.hash == (Hash{}) && t.node != nil {
		t.hash = t.node.computeHash()
	}
}

// New returns an empty tree whose node boundaries depend on seed.
func New(seed uint64) Tree { return buildFirst(seed, func(*builder) subtree { return subtree{} }) }

// Root returns the hash of the root node.
func (t Tree) Root() Hash { return t.root.hash }

// Seed returns the seed that was given to New.
func (t Tree) Seed() uint64 { return t.seed }

// KeyCount returns the number of keys.
func (t Tree) KeyCount() uint64 { return t.totals.keyCount }

// DataBytes returns the total size of the keys and values.
func (t Tree) DataBytes() uint64 { return t.totals.dataBytes }

// View returns a view of the whole tree, which never reports a miss.
func (t Tree) View() View { return View{root: t.root.hash, resident: t.root.node, handle: t.handle} }

// Locate returns a view rooted at the node with the given hash, if that node is
// on the path to key, or is the manifest or a chunk of key's value.
func (t Tree) Locate(hash Hash, key []byte) (View, bool) {
	defer runtime.KeepAlive(t.handle)
	current, currentHash := t.root.node, t.root.hash
	for currentHash != hash && current.encoding().kind() == kindInner {
		index := current.encoding().findChild(key)
		current, currentHash = current.links()[index], *current.encoding().childHash(index)
	}
	if currentHash == hash {
		return View{root: hash, resident: current, handle: t.handle}, true
	}
	item, manifest := current.findItem(key)
	if manifest == nil {
		return View{}, false
	}
	if Hash(item.Data) == hash {
		return View{root: hash, resident: manifest, handle: t.handle}, true
	}
	for index, chunk := range manifest.links() {
		if *manifest.encoding().childHash(index) == hash {
			return View{root: hash, resident: chunk, handle: t.handle}, true
		}
	}
	return View{}, false
}

// Value returns key's whole value, which the caller must not modify, and its item.
func (t Tree) Value(key []byte) ([]byte, kv.Item) {
	defer runtime.KeepAlive(t.handle)
	return t.root.node.copyValue(key)
}

// All iterates in order over the keys from start on. A key is valid only during its iteration.
func (t Tree) All(start []byte) iter.Seq2[[]byte, kv.Item] {
	return func(yield func([]byte, kv.Item) bool) { t.View().Scan(start, yield) }
}
