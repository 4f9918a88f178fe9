package kv

import (
	"iter"
	"slices"
	"strings"
)

// PrefixSet is a radix tree of deleted prefixes, each with the position of its last deletion in
// some sequence. An operation takes time proportional to the size of its key, however many
// prefixes there are. The zero value is empty. It retains the prefixes.
type PrefixSet struct {
	// prefix is common to this node and all below it.
	prefix string
	// position is zero unless prefix itself was added.
	position int
	// branchBytes holds, in order, the byte that follows prefix in each child.
	branchBytes []byte
	children    []*PrefixSet
}

// IsEmpty reports whether no prefix was added.
func (s *PrefixSet) IsEmpty() bool { return s.position == 0 && len(s.children) == 0 }

// Add records prefix at position, which is positive and not below any earlier one.
func (s *PrefixSet) Add(prefix string, position int) {
	for len(s.prefix) < len(prefix) {
		index, isFound := slices.BinarySearch(s.branchBytes, prefix[len(s.prefix)])
		if !isFound {
			s.branchBytes = slices.Insert(s.branchBytes, index, prefix[len(s.prefix)])
			s.children = slices.Insert(s.children, index, &PrefixSet{prefix: prefix})
		}
		child := s.children[index]
		if commonSize := len(s.prefix); !strings.HasPrefix(prefix[commonSize:], child.prefix[commonSize:]) {
			for commonSize < len(prefix) && prefix[commonSize] == child.prefix[commonSize] {
				commonSize++
			}
			s.children[index] = &PrefixSet{prefix: prefix[:commonSize], branchBytes: []byte{child.prefix[commonSize]}, children: []*PrefixSet{child}}
		}
		s = s.children[index]
	}
	// The new position supersedes those of all longer prefixes.
	s.position, s.branchBytes, s.children = position, nil, nil
}

// FindPosition returns the highest position of a prefix of key, or zero if there is none.
func (s *PrefixSet) FindPosition(key string) int {
	position := s.position
	for size := 0; size < len(key); size = len(s.prefix) {
		index, isFound := slices.BinarySearch(s.branchBytes, key[size])
		if !isFound || !strings.HasPrefix(key[size:], s.children[index].prefix[size:]) {
			break
		}
		s = s.children[index]
		position = max(position, s.position)
	}
	return position
}

// Outermost yields in order the prefixes that do not start with another.
func (s *PrefixSet) Outermost() iter.Seq[string] {
	return func(yield func(string) bool) { s.visitOutermost(yield) }
}

func (s *PrefixSet) visitOutermost(visit func(string) bool) bool {
	if s.position != 0 {
		return visit(s.prefix)
	}
	return !slices.ContainsFunc(s.children, func(child *PrefixSet) bool { return !child.visitOutermost(visit) })
}
