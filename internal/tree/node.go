package tree

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"reflect"
	"sync"
	"unsafe"
)

// node is the header of an encoding in a member's memory. Each node is one allocation:
//
//	links     count pointers, if hasLinks; they end where the *node points
//	encoding
//	shapes    one for each child of an inner node
//
// The links are an inner node's children, a manifest's chunks, or for each entry
// of a leaf its manifest or nil. A node without links is never scanned by the
// garbage collector. One allocation also means one dependent cache miss for each
// level of a lookup.
//
// A node is immutable once it is hashed. All pointer arithmetic is in this file.
type node [headerBytes]byte

const (
	pointerBytes = int(unsafe.Sizeof(uintptr(0)))
	shapeBytes   = int(unsafe.Sizeof(shape{}))
	shapeAlign   = int(unsafe.Alignof(shape{}))
)

// newNode allocates a node whose encoding has size bytes, and writes its header.
func newNode(nodeKind kind, count, size int, hasLinks bool) *node {
	var result *node
	switch {
	case nodeKind == kindInner:
		result = allocateWithLinks(count, roundUp(size, shapeAlign)+count*shapeBytes)
	case hasLinks:
		result = allocateWithLinks(count, size)
	default:
		result = (*node)(make([]byte, size))
	}
	result[0] = byte(nodeKind)
	if hasLinks {
		result[hasLinksOffset] = 1
	}
	binary.LittleEndian.PutUint16(result[countOffset:], uint16(count))
	binary.LittleEndian.PutUint32(result[sizeOffset:], uint32(size))
	return result
}

// copyEncoding returns a node with a copy of the well-formed source. Its links are nil.
func copyEncoding(source encoding) *node {
	result := newNode(source.kind(), source.count(), len(source), source.hasLinks())
	copy(result.encoding(), source)
	return result
}

// linkedTypes maps a size class, as pointerCount<<32 | byteCount, to the reflect.Type
// of a struct of that many pointers followed by that many bytes. The classes are
// geometric, which bounds its size.
var linkedTypes sync.Map

func allocateWithLinks(linkCount, byteCount int) *node {
	linkCount, byteCount = roundToClass(linkCount, 4), roundToClass(byteCount, 32)
	class := uint64(linkCount)<<32 | uint64(byteCount)
	linkedType, found := linkedTypes.Load(class)
	if !found {
		linkedType = reflect.StructOf([]reflect.StructField{
			{Name: "Links", Type: reflect.ArrayOf(linkCount, reflect.TypeFor[*node]())},
			{Name: "Bytes", Type: reflect.ArrayOf(byteCount, reflect.TypeFor[byte]())},
		})
		linkedTypes.Store(class, linkedType)
	}
	return (*node)(unsafe.Add(reflect.New(linkedType.(reflect.Type)).UnsafePointer(), linkCount*pointerBytes))
}

// roundToClass rounds value up to a multiple of minStep that has at most five significant bits.
func roundToClass(value, minStep int) int {
	return roundUp(value, max(minStep, 1<<bits.Len(uint(value))>>5))
}

// roundUp rounds value up to a multiple of step, which is a power of two.
func roundUp(value, step int) int { return (value + step - 1) &^ (step - 1) }

func (n *node) size() int  { return int(binary.LittleEndian.Uint32(n[sizeOffset:])) }
func (n *node) count() int { return int(binary.LittleEndian.Uint16(n[countOffset:])) }

func (n *node) encoding() encoding { return unsafe.Slice(&n[0], n.size()) }

func (n *node) computeHash() Hash { return sha256.Sum256(n.encoding()) }

func (n *node) links() []*node {
	if n[hasLinksOffset] == 0 {
		return nil
	}
	return unsafe.Slice((**node)(unsafe.Add(unsafe.Pointer(n), -n.count()*pointerBytes)), n.count())
}

// shapes returns the shapes of an inner node's children.
func (n *node) shapes() []shape {
	return unsafe.Slice((*shape)(unsafe.Add(unsafe.Pointer(n), roundUp(n.size(), shapeAlign))), n.count())
}

// borrowBytes returns the bytes of text without a copy. The caller must not modify them.
func borrowBytes(text string) []byte { return unsafe.Slice(unsafe.StringData(text), len(text)) }

// borrowString returns data as a string without a copy. data must never change.
func borrowString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }
