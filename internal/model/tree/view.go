package tree

import (
	"bytes"
	"fmt"
	"math"
	"runtime"

	"holloway.example/rootcast/internal/model/kv"
)

// Source holds some of a tree's nodes.
type Source interface {
	// Node returns the node with that hash, which has passed Verify, or nil if it is not held.
	Node(hash Hash) []byte
}

// Miss names the first node that a read needed and its Source did not hold.
type Miss struct {
	Hash Hash
	// Key is a key whose path passes through the node. It may alias the read's argument.
	Key []byte
	// Only Scan sets these. Depth counts the node's ancestors in the view. End is the
	// view's first key after the node's keys, or nil if there is none.
	Depth int
	End   []byte
}

// View reads the nodes below one root, which may be a node of any kind. It is as
// safe for concurrent use as its Source. The caller must not modify any slice
// that a view returns or visits. Those alias the Source's nodes, or are copies of a Tree's.
//
// A manifest or chunk where a lookup needs keys is reported as a miss, never as an absent key.
type View struct {
	root     Hash
	source   Source  // nil if resident is set
	resident *node   // the root in a member's memory
	handle   *handle // of the tree that has resident
}

// NewView returns a view of the nodes in source below root.
func NewView(root Hash, source Source) View { return View{root: root, source: source} }

// OpenSubtree returns the view below the node of a Miss of v.
func (v View) OpenSubtree(hash Hash) View { return NewView(hash, v.source) }

// load returns the encoding of the view's root, or nil if it is not held.
func (v *View) load() encoding {
	if v.resident != nil {
		return v.resident.encoding()
	}
	return v.source.Node(v.root)
}

// detach returns the encoding e of the view's root in a form that outlives the view.
func (v *View) detach(e encoding) encoding {
	if v.resident != nil {
		return bytes.Clone(e)
	}
	return e
}

// descend moves the view to a child of its root, whose encoding is e.
func (v *View) descend(e encoding, index int) {
	v.root = *e.childHash(index)
	if v.resident != nil {
		v.resident = v.resident.links()[index]
	}
}

// Get returns key's item and true, or a miss and false. With a Source, it does not allocate.
func (v View) Get(key []byte) (kv.Item, Miss, bool) {
	defer runtime.KeepAlive(v.handle)
	if v.resident != nil && v.resident.encoding().hasKeys() {
		return v.resident.copyItem(key), Miss{}, true
	}
	e := v.load()
	for e != nil && e.kind() == kindInner {
		v.descend(e, e.findChild(key))
		e = v.load()
	}
	if e == nil || e.kind() != kindLeaf {
		return kv.Item{}, Miss{Hash: v.root, Key: key}, false
	}
	if index, found := e.search(key); found {
		return decodePayload(e.payload(index)), Miss{}, true
	}
	return kv.Item{}, Miss{}, true
}

// Scan visits the keys from start on, in order, until visit returns false. A key
// is valid only during its visit. Scan returns false if it stopped at a miss; a
// scan from Miss.Key then continues with the first key that was not visited.
func (v View) Scan(start []byte, visit func(key []byte, item kv.Item) bool) (Miss, bool) {
	defer runtime.KeepAlive(v.handle)
	scan := scanner{visit: visit}
	scan.scanNode(v, start)
	return scan.miss, !scan.hasMiss
}

type scanner struct {
	visit   func(key []byte, item kv.Item) bool
	key     []byte
	miss    Miss
	hasMiss bool
	// borrowsItems spares the copy of each resident leaf. An item is then valid only during its visit.
	borrowsItems bool
}

// scanBorrowed is All for a visitor that keeps no item.
func (t Tree) scanBorrowed(start []byte, visit func(key []byte, item kv.Item) bool) {
	view, scan := t.View(), scanner{visit: visit, borrowsItems: true}
	scan.scanNode(view, start)
	runtime.KeepAlive(view.handle)
}

// scanNode reports whether the scan continues after the keys below v.
func (s *scanner) scanNode(v View, start []byte) bool {
	e := v.load()
	if e == nil || !e.hasKeys() {
		s.miss, s.hasMiss = Miss{Hash: v.root, Key: start}, true
		return false
	}
	if e.kind() == kindLeaf {
		if !s.borrowsItems {
			e = v.detach(e)
		}
		return s.scanLeaf(e, start)
	}
	for index := e.findChild(start); index < e.count(); index++ {
		child := v
		child.descend(e, index)
		if !s.scanNode(child, start) {
			if s.hasMiss {
				s.miss.addAncestor(e, index, start)
			}
			return false
		}
		start = nil
	}
	return true
}

// addAncestor records that a scan from start missed a node below the child of e at index.
func (m *Miss) addAncestor(e encoding, index int, start []byte) {
	m.Depth++
	if start == nil && m.Key == nil {
		m.Key = e.appendKey(nil, index)
	}
	if m.End == nil && index+1 < e.count() {
		m.End = e.appendKey(nil, index+1)
	}
}

func (s *scanner) scanLeaf(e encoding, start []byte) bool {
	s.key = append(s.key[:0], e.prefix()...)
	prefixBytes := len(s.key)
	for index, _ := e.search(start); index < e.count(); index++ {
		s.key = append(s.key[:prefixBytes], e.suffix(index)...)
		if !s.visit(s.key, decodePayload(e.payload(index))) {
			return false
		}
	}
	return true
}

// RootOnly is the read-ahead with which Collect visits only the view's root.
const RootOnly = 1

// Collect visits the view's root and the nodes down to key's leaf, and then the
// following nodes below the root, parents first, until it has visited
// readAheadBytes more. Below a manifest those are its chunks; below a leaf there are none.
// It then completes the subtrees of up to readAheadBytes that it has entered, within twice that many further bytes.
//
// Collect returns false only for a miss on the path to key. A miss ends the read-ahead silently.
func (v View) Collect(key []byte, readAheadBytes int, visit func(hash Hash, node []byte)) (Miss, bool) {
	defer runtime.KeepAlive(v.handle)
	collect := collector{visit: visit, readAheadBytes: readAheadBytes, remainingBytes: readAheadBytes}
	return collect.collectPath(v, key)
}

type collector struct {
	visit                          func(hash Hash, node []byte)
	readAheadBytes, remainingBytes int
}

func (c *collector) collectPath(v View, key []byte) (Miss, bool) {
	e := v.load()
	if e == nil {
		return Miss{Hash: v.root, Key: key}, false
	}
	c.visit(v.root, v.detach(e))
	if c.readAheadBytes == RootOnly {
		return Miss{}, true
	}
	nextIndex := 0
	if e.kind() == kindInner {
		index, child := e.findChild(key), v
		child.descend(e, index)
		if miss, isComplete := c.collectPath(child, key); !isComplete {
			return miss, false
		}
		nextIndex = index + 1
	}
	c.readAhead(v, e, nextIndex)
	return Miss{}, true
}

// readAhead visits the subtrees of the children of v, whose encoding is e, from index on.
func (c *collector) readAhead(v View, e encoding, index int) {
	if e.kind() == kindLeaf {
		return
	}
	minRemainingBytes := 0
	if e.kind() == kindInner && e.estimateSubtreeBytes() <= c.readAheadBytes {
		minRemainingBytes = -2 * c.readAheadBytes
	}
	for ; index < e.count() && c.remainingBytes > minRemainingBytes; index++ {
		child := v
		child.descend(e, index)
		childEncoding := child.load()
		if childEncoding == nil {
			c.remainingBytes = math.MinInt
			return
		}
		c.visit(child.root, child.detach(childEncoding))
		c.remainingBytes -= len(childEncoding)
		c.readAhead(child, childEncoding, 0)
	}
}

// ReadManifest appends to buffer the manifest that is the view's root. If that is not held, it returns its hash.
func (v View) ReadManifest(buffer []byte) ([]byte, []Hash, error) {
	defer runtime.KeepAlive(v.handle)
	manifest, missing, err := v.loadManifest()
	return append(buffer, manifest...), missing, err
}

// loadManifest returns exactly one of the view's root, its hash if it is not held, and an error.
func (v *View) loadManifest() (encoding, []Hash, error) {
	manifest := v.load()
	if manifest == nil {
		return nil, []Hash{v.root}, nil
	}
	if manifest.kind() != kindManifest {
		return nil, nil, kv.Errorf(kv.CodeInvalidArgument, "node %x is not a manifest", v.root)
	}
	return manifest, nil, nil
}

// ReadValue appends to buffer up to size bytes, from offset on, of the value whose
// manifest is the view's root. If the manifest or chunks in that range are not
// held, it appends nothing and returns their hashes.
func (v View) ReadValue(buffer []byte, offset, size int) ([]byte, []Hash, error) {
	defer runtime.KeepAlive(v.handle)
	manifest, missing, err := v.loadManifest()
	if manifest == nil {
		return buffer, missing, err
	}
	valueSize := manifest.valueSize()
	if offset < 0 || offset > valueSize || size < 0 {
		return buffer, nil, kv.Errorf(kv.CodeInvalidArgument,
			"offset %d and size %d are invalid for a value of %d bytes", offset, size, valueSize)
	}
	result := buffer
	for end := offset + min(size, valueSize-offset); offset < end; offset = (offset/ChunkBytes + 1) * ChunkBytes {
		index, child := offset/ChunkBytes, v
		child.descend(manifest, index)
		switch chunk := child.load(); {
		case chunk == nil:
			missing = append(missing, child.root)
		case chunk.kind() != kindChunk || len(chunk.chunkData()) != computeChunkBytes(valueSize, index):
			return buffer, nil, fmt.Errorf("node %x does not fit as chunk %d of manifest %x", child.root, index, v.root)
		case missing == nil:
			data := chunk.chunkData()[offset%ChunkBytes:]
			result = append(result, data[:min(len(data), end-offset)]...)
		}
	}
	if missing != nil {
		return buffer, missing, nil
	}
	return result, nil, nil
}
