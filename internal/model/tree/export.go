package tree

import (
	"bytes"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"holloway.example/rootcast/internal/platform/slab"
)

const (
	// segmentBytes is the size of the nodes that one goroutine of an Importer takes.
	segmentBytes = 1 << 20
	// importBufferBytes holds a whole segment, unless its last leaf has large values.
	importBufferBytes = segmentBytes + segmentBytes/4
)

// Importer rebuilds a tree from the nodes that Sweep.Export visited. One goroutine owns
// it. Its workers end by themselves, so it may be abandoned at any time.
type Importer struct {
	seed uint64
	// The input of the next segment. The nodes are in buffer and its full predecessors, so that
	// the page faults of allocating them fall on a worker.
	nodes     []encoding
	nodeBytes int
	buffer    []byte
	segments  []*segment // each belongs to a worker until workers.Wait returns
	workers   errgroup.Group
	// spareBuffers holds the buffers that workers have finished with.
	spareBuffers chan []byte
}

// segment is the result of importing a run of nodes that ends with a leaf.
type segment struct {
	tree    Tree
	lastKey []byte
	err     error
}

// NewImporter returns an importer for a tree that was created with seed.
func NewImporter(seed uint64) *Importer {
	workerCount := runtime.GOMAXPROCS(0)
	importer := &Importer{seed: seed, spareBuffers: make(chan []byte, workerCount+1)}
	importer.workers.SetLimit(workerCount)
	return importer
}

// Add copies the next node. It checks only the header: Finish reports any other error.
func (i *Importer) Add(node []byte) error {
	if err := checkHeader(node); err != nil {
		return newMalformedError(node, err)
	}
	// Growing the buffer would copy it, and nodes would retain each outgrown array.
	if len(node) > cap(i.buffer)-len(i.buffer) {
		i.buffer = make([]byte, 0, max(importBufferBytes, len(node)))
	}
	i.buffer = append(i.buffer, node...)
	i.nodes = append(i.nodes, i.buffer[len(i.buffer)-len(node):])
	i.nodeBytes += len(node)
	if i.nodeBytes >= segmentBytes && encoding(node).kind() == kindLeaf {
		i.startSegment()
	}
	return nil
}

// startSegment hands the input to a worker. It blocks while all are busy.
func (i *Importer) startSegment() {
	nodes, buffer, result := i.nodes, i.buffer, new(segment)
	i.segments = append(i.segments, result)
	i.workers.Go(func() error {
		result.tree = buildFirst(i.seed, func(b *builder) subtree { return result.importNodes(b, nodes) })
		select {
		case i.spareBuffers <- buffer[:0]:
		default:
		}
		return result.err
	})
	i.nodes, i.nodeBytes = make([]encoding, 0, len(nodes)), 0
	select {
	case i.buffer = <-i.spareBuffers:
	default:
		i.buffer = nil
	}
}

// Finish returns the tree. The caller should compare its root with the expected one.
func (i *Importer) Finish() (Tree, error) {
	if len(i.nodes) > 0 {
		i.startSegment()
	}
	_ = i.workers.Wait() // The loop below reports the first error in the order of the input.
	defer runtime.KeepAlive(i)
	trees := make([]Tree, 0, len(i.segments))
	var lastKey []byte
	for _, next := range i.segments {
		if next.err != nil {
			return Tree{}, next.err
		}
		if err := checkOrder(lastKey, next.tree.root.node.encoding()); err != nil {
			return Tree{}, err
		}
		trees, lastKey = append(trees, next.tree), next.lastKey
	}
	return Concatenate(i.seed, trees), nil
}

// checkOrder checks that the first key of e is above lastKey.
func checkOrder(lastKey []byte, e encoding) error {
	if compareSplitKey(e.prefix(), e.suffix(0), lastKey) <= 0 {
		return fmt.Errorf("imported key %q is not above the preceding key %q", e.appendKey(nil, 0), lastKey)
	}
	return nil
}

// importNodes returns the tree of nodes whose headers have been checked. If it sets s.err, that tree is empty.
func (s *segment) importNodes(b *builder, nodes []encoding) subtree {
	copies := make([]subtree, 0, len(nodes))
	for _, e := range nodes {
		var hash Hash
		hash, s.err = verifyImported(e)
		if s.err != nil {
			break
		}
		copies = append(copies, subtree{node: b.copyEncoding(e), hash: hash})
	}
	var leaves []subtree
	if s.err == nil {
		leaves, s.err = s.linkNodes(b, copies)
	}
	if s.err != nil {
		for _, unused := range copies {
			b.retire(unused.node)
		}
	}
	return b.concatenate(leaves)
}

// verifyImported is Verify for the nodes that Sweep.Export can visit.
func verifyImported(e encoding) (Hash, error) {
	hash, err := Verify(e)
	switch {
	case err != nil:
		return hash, err
	case e.kind() == kindInner || e.kind() == kindLeaf && e.count() == 0:
		return hash, fmt.Errorf("imported node %x is an inner node or an empty leaf", hash)
	case e.count()*pointerBytes+metadataBytes+len(e) > slab.MaxBytes:
		return hash, fmt.Errorf("imported node %x has %d bytes and %d entries, more than any valid leaf", hash, len(e), e.count())
	}
	return hash, nil
}

// linkNodes sets the links of verified nodes, and returns the leaves among them.
func (s *segment) linkNodes(b *builder, nodes []subtree) (leaves []subtree, err error) {
	var unlinked []subtree // chunks and manifests that no later node has referred to yet
	for _, imported := range nodes {
		e := imported.node.encoding()
		if unlinked, err = resolveLinks(imported, unlinked); err != nil {
			return nil, err
		}
		if e.kind() != kindLeaf {
			unlinked = append(unlinked, imported)
			continue
		}
		if len(unlinked) > 0 {
			break
		}
		if err := errors.Join(checkOrder(s.lastKey, e), b.computeLeafShape(&imported)); err != nil {
			return nil, err
		}
		s.lastKey = e.appendKey(s.lastKey[:0], e.count()-1)
		leaves = append(leaves, imported)
	}
	if len(unlinked) > 0 {
		return nil, fmt.Errorf("no imported leaf refers to node %x", unlinked[0].hash)
	}
	return leaves, nil
}

// resolveLinks sets parent's links from the end of unlinked, and returns the rest of unlinked.
func resolveLinks(parent subtree, unlinked []subtree) ([]subtree, error) {
	e, links := parent.node.encoding(), parent.node.links()
	for index := range slices.Backward(links) {
		var hash []byte
		expectedKind := kindChunk
		if e.kind() == kindManifest {
			hash = e.childHash(index)[:]
		} else if item := decodePayload(e.payload(index)); item.IsChunked() {
			hash, expectedKind = item.Data, kindManifest
		} else {
			continue
		}
		last := len(unlinked) - 1
		if last < 0 || !bytes.Equal(unlinked[last].hash[:], hash) || unlinked[last].node.encoding().kind() != expectedKind {
			return nil, fmt.Errorf("imported node %x refers to node %x, which does not precede it", parent.hash, hash)
		}
		links[index], unlinked = unlinked[last].node, unlinked[:last]
	}
	return unlinked, nil
}

// computeLeafShape sets the shape and the footprint of a leaf that is not empty. The builder must be empty.
func (b *builder) computeLeafShape(leaf *subtree) error {
	weight, footprint := 0, uint64(0)
	for index := range leaf.node.count() {
		footprint += leaf.node.encoding().measureEntry(index).Footprint
		entry := b.readRecord(leaf.node, index).shape
		if index == 0 {
			leaf.shape.firstPriority = entry.firstPriority
		} else {
			leaf.shape.innerPriority = max(leaf.shape.innerPriority, entry.firstPriority)
		}
		weight += int(entry.weight)
	}
	b.scratch = b.scratch[:0]
	if weight > maxLeafWeight && leaf.node.count() > 1 {
		return fmt.Errorf("imported leaf %x has weight %d, and the limit is %d", leaf.hash, weight, maxLeafWeight)
	}
	leaf.shape.weight, *leaf.node.footprint() = uint16(weight), footprint
	return nil
}
