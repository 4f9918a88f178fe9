package tree

import (
	"crypto/sha256"
	"encoding/binary"
	"unsafe"

	"holloway.example/rootcast/internal/model/tree/valuehash"
	"holloway.example/rootcast/internal/platform/slab"
)

// node is the header of an encoding in a member's memory. Each node is one block outside the Go heap:
//
//	links       count pointers, if hasLinks
//	allocation
//	footprint   the sum over the entries below a leaf or an inner node
//	encoding    starts where the *node points
//	shapes      one for each child of an inner node
//
// The links are an inner node's children, a manifest's chunks, or for each entry
// of a leaf its manifest or nil. One block means one dependent cache miss for each
// level of a lookup.
//
// A node is immutable once it is hashed, and valid while a handle of a tree that contains it is
// reachable (see generation.go). All pointer arithmetic is in this file and heads.go.
type node [headerBytes]byte

// allocation is what freeing a node needs to know.
type allocation struct {
	// birth is the number of the first generation that has the node. No link leads to a higher one.
	birth uint64
	block slab.Block
}

const (
	pointerBytes   = int(unsafe.Sizeof(uintptr(0)))
	footprintBytes = int(unsafe.Sizeof(uint64(0)))
	// metadataBytes is the size of the allocation and the footprint.
	metadataBytes = int(unsafe.Sizeof(allocation{})) + footprintBytes
	shapeBytes    = int(unsafe.Sizeof(shape{}))
	shapeAlign    = int(unsafe.Alignof(shape{}))
)

// newNode allocates a node whose encoding has size bytes, and writes its header.
// Its links are nil, and the caller must write every other byte.
func (b *builder) newNode(nodeKind kind, count, size int, hasLinks bool) *node {
	linksBytes, bodyBytes := 0, size
	if hasLinks {
		linksBytes = count * pointerBytes
	}
	if nodeKind == kindInner {
		bodyBytes = roundUp(size, shapeAlign) + count*shapeBytes
	}
	memory, block := b.allocator.Allocate(linksBytes + metadataBytes + bodyBytes)
	// The write barrier reads a link before it is set, and would take arbitrary bytes for a pointer.
	clear(memory[:linksBytes])
	result := (*node)(memory[linksBytes+metadataBytes:])
	*result.allocation() = allocation{birth: b.build.number, block: block}
	valuehash.WriteHeader(result[:], byte(nodeKind), count, size, hasLinks)
	return result
}

// copyEncoding returns a node with a copy of the well-formed source. Its links are nil.
func (b *builder) copyEncoding(source encoding) *node {
	result := b.newNode(source.kind(), source.count(), len(source), source.hasLinks())
	copy(result.encoding(), source)
	return result
}

// roundUp rounds value up to a multiple of step, which is a power of two.
func roundUp(value, step int) int { return (value + step - 1) &^ (step - 1) }

func (n *node) size() int  { return int(binary.LittleEndian.Uint32(n[sizeOffset:])) }
func (n *node) count() int { return int(binary.LittleEndian.Uint16(n[countOffset:])) }

func (n *node) encoding() encoding { return unsafe.Slice(&n[0], n.size()) }

func (n *node) computeHash() Hash { return sha256.Sum256(n.encoding()) }

func (n *node) allocation() *allocation {
	return (*allocation)(unsafe.Add(unsafe.Pointer(n), -metadataBytes))
}

func (n *node) footprint() *uint64 { return (*uint64)(unsafe.Add(unsafe.Pointer(n), -footprintBytes)) }

func (n *node) links() []*node {
	if n[hasLinksOffset] == 0 {
		return nil
	}
	return unsafe.Slice((**node)(unsafe.Add(unsafe.Pointer(n), -metadataBytes-n.count()*pointerBytes)), n.count())
}

// shapes returns the shapes of an inner node's children.
func (n *node) shapes() []shape {
	return unsafe.Slice((*shape)(unsafe.Add(unsafe.Pointer(n), roundUp(n.size(), shapeAlign))), n.count())
}

// borrowBytes returns the bytes of text without a copy. The caller must not modify them.
func borrowBytes(text string) []byte { return unsafe.Slice(unsafe.StringData(text), len(text)) }

// borrowString returns data as a string without a copy. data must never change.
func borrowString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }
