package tree

import (
	"bytes"
	"runtime"

	"holloway.example/rootcast/internal/model/kv"
)

// predecessorPadding follows a decremented key, so that the result is above nearly all keys below the original.
const predecessorPadding = "\xff\xff\xff\xff\xff\xff\xff\xff"

// ReverseScanner visits the keys of a span in descending order. It retains the nodes
// on the path to its position, so it ends however few nodes the Source holds at once.
type ReverseScanner struct {
	// span holds the keys that were not visited yet. The scanner owns span.End.
	span Span
	// path leads from the root to the current node. Only the encoding of the last element may be nil.
	path      []pathNode
	pathBytes int
	key       []byte
}

type pathNode struct {
	view     View
	encoding encoding
}

// NewReverseScanner returns a scanner of the keys of v in span.
func NewReverseScanner(v View, span Span) *ReverseScanner {
	span.End = bytes.Clone(span.End)
	return &ReverseScanner{span: span, path: []pathNode{{view: v}}}
}

// GetEnd returns the exclusive bound of the keys that remain. It is valid until the next Scan.
func (s *ReverseScanner) GetEnd() []byte { return s.span.End }

// GetPathBytes returns the size of the nodes that the scanner retains.
func (s *ReverseScanner) GetPathBytes() int { return s.pathBytes }

// Scan continues until the span ends or visit returns nil, and returns false if it stopped at a miss. Otherwise visit
// returns key or a prefix of it, and the scan continues below that. key and item are valid only during the visit.
func (s *ReverseScanner) Scan(visit func(key []byte, item kv.Item) (end []byte)) (isComplete bool) {
	for len(s.path) > 0 && (s.span.End == nil || bytes.Compare(s.span.Start, s.span.End) < 0) {
		current := &s.path[len(s.path)-1]
		if current.encoding == nil {
			e := current.view.load()
			if e == nil || !e.hasKeys() {
				return false
			}
			current.encoding = e
			s.pathBytes += len(e)
		}
		e, child := current.encoding, current.view
		switch index := s.findLastIndex(e); {
		case index < 0:
			s.path, s.pathBytes = s.path[:len(s.path)-1], s.pathBytes-len(e)
		case e.kind() == kindInner:
			child.descend(e, index)
			s.path = append(s.path, pathNode{view: child})
		case !s.visitEntry(e, index, visit):
			s.path = s.path[:0]
		}
		runtime.KeepAlive(child.handle)
	}
	return true
}

func (s *ReverseScanner) visitEntry(e encoding, index int, visit func([]byte, kv.Item) []byte) (shouldContinue bool) {
	if s.key = e.appendKey(s.key[:0], index); bytes.Compare(s.key, s.span.Start) < 0 {
		return false
	}
	end := visit(s.key, decodePayload(e.payload(index)))
	if end != nil {
		s.span.End = append(s.span.End[:0], end...)
	}
	return end != nil
}

// findLastIndex returns the index of the last key of e below span.End, or -1.
func (s *ReverseScanner) findLastIndex(e encoding) int {
	if s.span.End == nil {
		return e.count() - 1
	}
	index, _ := e.search(s.span.End)
	return index - 1
}

// ListMisses follows a Scan that returned false. The first miss leads to the next key. Collect reads ahead
// only in ascending order, so the others are the first keys of about readAheadBytes of whole subtrees before it.
func (s *ReverseScanner) ListMisses(readAheadBytes int) []Miss {
	missing := s.path[len(s.path)-1].view
	misses := []Miss{{Hash: missing.root, Key: estimatePredecessor(s.span.End)}}
	if len(s.path) == 1 {
		return misses
	}
	parent := s.path[len(s.path)-2].encoding
	index, meanChildBytes := s.findLastIndex(parent), parent.estimateSubtreeBytes()/parent.count()
	if firstKey := parent.appendKey(nil, index); bytes.Compare(misses[0].Key, firstKey) < 0 {
		misses[0].Key = firstKey
	}
	for ; index >= parent.findChild(s.span.Start) && readAheadBytes >= meanChildBytes; index-- {
		if hash := *parent.childHash(index); missing.source.Node(hash) == nil {
			misses = append(misses, Miss{Hash: hash, Key: parent.appendKey(nil, index)})
		}
		readAheadBytes -= meanChildBytes
	}
	return misses
}

// estimatePredecessor returns a key just below end, which is nil or not empty.
func estimatePredecessor(end []byte) []byte {
	key := bytes.Clone(end)
	if last := len(key) - 1; last >= 0 && key[last] == 0 {
		return key[:last]
	} else if last >= 0 {
		key[last]--
	}
	return append(key, predecessorPadding...)
}
