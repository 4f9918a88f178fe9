// Package prefixset finds the last deleted prefix that covers a key.
package prefixset

import (
	"iter"
	"strings"

	"github.com/RaduBerinde/btreemap"

	"holloway.example/rootcast/internal/model/kv"
)

const degree = 16

// Set holds deleted prefixes, each with the position of its last deletion in some sequence. An operation compares its
// key a logarithmic number of times, amortized, however the prefixes nest. The zero value is empty. It retains the prefixes.
type Set struct {
	// intervals divides the keys. Each interval extends from its map key to the next one.
	intervals *btreemap.BTreeMap[string, interval]
}

// interval is zero if no prefix covers its keys.
type interval struct {
	position int
	// outermost is the shortest prefix that covers the keys.
	outermost string
}

// IsEmpty reports whether no prefix was added.
func (s *Set) IsEmpty() bool { return s.intervals == nil }

// Add records prefix at position, which is positive and not below any earlier one.
func (s *Set) Add(prefix string, position int) {
	if s.IsEmpty() {
		s.intervals = btreemap.New[string, interval](degree, strings.Compare)
	}
	added, limit := interval{position, prefix}, btreemap.Max[string]()
	if covering := s.findInterval(prefix); covering.position != 0 {
		added.outermost = covering.outermost
	}
	if end := string(kv.PrefixEnd([]byte(prefix))); end != "" {
		s.intervals.ReplaceOrInsert(end, s.findInterval(end))
		limit = btreemap.LT(end)
	}
	var supersededStarts []string
	for start := range s.intervals.Ascend(btreemap.GT(prefix), limit) {
		supersededStarts = append(supersededStarts, start)
	}
	for _, start := range supersededStarts {
		s.intervals.Delete(start)
	}
	s.intervals.ReplaceOrInsert(prefix, added)
}

// FindPosition returns the highest position of a prefix of key, or zero if there is none.
func (s *Set) FindPosition(key string) int {
	if s.IsEmpty() {
		return 0
	}
	return s.findInterval(key).position
}

// FindOutermost returns the shortest prefix of key in the set, if there is one.
func (s *Set) FindOutermost(key string) (prefix string, isFound bool) {
	if s.IsEmpty() {
		return "", false
	}
	found := s.findInterval(key)
	return found.outermost, found.position != 0
}

func (s *Set) findInterval(key string) (found interval) {
	s.intervals.DescendFunc(btreemap.LE(key), btreemap.Min[string](), func(_ string, next interval) bool {
		found = next
		return false
	})
	return found
}

// Outermost yields in order the prefixes that do not start with another.
func (s *Set) Outermost() iter.Seq[string] {
	return func(yield func(string) bool) {
		if s.IsEmpty() {
			return
		}
		for start, next := range s.intervals.Ascend(btreemap.Min[string](), btreemap.Max[string]()) {
			if next.position != 0 && start == next.outermost && !yield(start) {
				return
			}
		}
	}
}
