package kv

import (
	"cmp"
	"hash/maphash"
	"iter"
	"math"
	"strings"
)

// ruleKey orders rules by group, prefix and user. A search by prefix stays within one group.
type ruleKey struct {
	prefix      string
	group, user uint32
}

func (k ruleKey) compare(other ruleKey) int {
	return cmp.Or(cmp.Compare(k.group, other.group), strings.Compare(k.prefix, other.prefix), cmp.Compare(k.user, other.user))
}

// ruleTree is an immutable treap, and nil if it is empty. A change copies one path. Priorities are hashes
// of the keys, so trees with the same keys have the same shape within a process. No result depends on that shape.
type ruleTree[Rule comparable] struct {
	key         ruleKey
	left, right *ruleTree[Rule]
	priority    uint64
	rule        Rule
}

var prioritySeed = maphash.MakeSeed()

func newRuleNode[Rule comparable](key ruleKey, rule Rule) *ruleTree[Rule] {
	return &ruleTree[Rule]{key: key, rule: rule, priority: maphash.Comparable(prioritySeed, key)}
}

// buildRuleTree allocates one node for each of rules, which are in key order.
func buildRuleTree[Rule comparable](rules []Rule, getKey func(Rule) ruleKey) (root *ruleTree[Rule]) {
	for _, rule := range rules {
		added, link := newRuleNode(getKey(rule), rule), &root
		for *link != nil && (*link).priority > added.priority {
			link = &(*link).right
		}
		added.left, *link = *link, added
	}
	return root
}

func (t *ruleTree[Rule]) withChildren(left, right *ruleTree[Rule]) *ruleTree[Rule] {
	if left != t.left || right != t.right {
		t = new(*t)
		t.left, t.right = left, right
	}
	return t
}

// split returns the trees of the lower and the higher keys, and the node of key, if any.
func (t *ruleTree[Rule]) split(key ruleKey) (left, match, right *ruleTree[Rule]) {
	if t == nil {
		return nil, nil, nil
	}
	switch order := key.compare(t.key); {
	case order < 0:
		left, match, right = t.left.split(key)
		return left, match, t.withChildren(right, t.right)
	case order > 0:
		left, match, right = t.right.split(key)
		return t.withChildren(t.left, left), match, right
	}
	return t.left, t, t.right
}

// join appends right, whose keys are all higher.
func (t *ruleTree[Rule]) join(right *ruleTree[Rule]) *ruleTree[Rule] {
	switch {
	case t == nil || right == nil:
		return cmp.Or(t, right)
	case t.priority > right.priority:
		return t.withChildren(t.left, t.right.join(right))
	}
	return right.withChildren(t.join(right.left), right.right)
}

func (t *ruleTree[Rule]) put(key ruleKey, rule Rule) *ruleTree[Rule] {
	left, _, right := t.split(key)
	return left.join(newRuleNode(key, rule)).join(right)
}

func (t *ruleTree[Rule]) remove(key ruleKey) *ruleTree[Rule] {
	left, _, right := t.split(key)
	return left.join(right)
}

func (t *ruleTree[Rule]) find(key ruleKey) (rule Rule, isFound bool) {
	if floor := findFloor(t, key.group, key.prefix, key.user); floor != nil && floor.key == key {
		return floor.rule, true
	}
	return rule, false
}

// findGroup returns the smallest subtree that has all rules of group, or nil if there is none.
func (t *ruleTree[Rule]) findGroup(group uint32) *ruleTree[Rule] {
	for t != nil && t.key.group != group {
		if group < t.key.group {
			t = t.left
		} else {
			t = t.right
		}
	}
	return t
}

// findFloor returns the last node that is not above the key of group, prefix and user.
func findFloor[Rule comparable, Key string | []byte](t *ruleTree[Rule], group uint32, prefix Key, user uint32) (floor *ruleTree[Rule]) {
	for t != nil {
		isAbove := t.key.group > group
		if t.key.group == group {
			isAbove = t.key.prefix > string(prefix) || t.key.user > user && t.key.prefix == string(prefix)
		}
		if isAbove {
			t = t.left
		} else {
			floor, t = t, t.right
		}
	}
	return floor
}

// findLongestPrefix is findFloor among the nodes of group whose prefix starts key. It searches again whenever findFloor returns another prefix.
func findLongestPrefix[Rule comparable, Key string | []byte](t *ruleTree[Rule], group uint32, key Key, user uint32) *ruleTree[Rule] {
	for {
		floor := findFloor(t, group, key, user)
		if floor == nil || floor.key.group != group {
			return nil
		}
		prefix, commonSize := floor.key.prefix, 0
		for commonSize < min(len(prefix), len(key)) && prefix[commonSize] == key[commonSize] {
			commonSize++
		}
		if commonSize == len(prefix) {
			return floor
		}
		// A prefix of key that sorts before this rule's is also a prefix of what the two share.
		key, user = key[:commonSize], math.MaxUint32
	}
}

// findNextEnclosing returns the node before previous whose prefix starts that of previous.
func (t *ruleTree[Rule]) findNextEnclosing(previous ruleKey) *ruleTree[Rule] {
	switch {
	case previous.user > 0:
		return findLongestPrefix(t, previous.group, previous.prefix, previous.user-1)
	case previous.prefix == "":
		return nil
	}
	return findLongestPrefix(t, previous.group, previous.prefix[:len(previous.prefix)-1], math.MaxUint32)
}

// findEnclosing yields each rule of group whose prefix starts key, longest first.
func findEnclosing[Rule comparable, Key string | []byte](t *ruleTree[Rule], group uint32, key Key) iter.Seq[Rule] {
	return func(yield func(Rule) bool) {
		for found := findLongestPrefix(t, group, key, math.MaxUint32); found != nil && yield(found.rule); {
			found = t.findNextEnclosing(found.key)
		}
	}
}

// findWithin yields in order each rule of group whose prefix starts with prefix.
func (t *ruleTree[Rule]) findWithin(group uint32, prefix string) iter.Seq[Rule] {
	return func(yield func(Rule) bool) {
		t.visitFrom(ruleKey{group: group, prefix: prefix}, func(key ruleKey) bool { return key.group == group && strings.HasPrefix(key.prefix, prefix) }, yield)
	}
}

// visitFrom visits in order the rules from start on, up to the first whose key is not in range.
func (t *ruleTree[Rule]) visitFrom(start ruleKey, isInRange func(ruleKey) bool, visit func(Rule) bool) bool {
	switch {
	case t == nil:
		return true
	case t.key.compare(start) < 0:
		return t.right.visitFrom(start, isInRange, visit)
	case !isInRange(t.key):
		return t.left.visitFrom(start, isInRange, visit)
	}
	return t.left.visitFrom(start, isInRange, visit) && visit(t.rule) && t.right.visitFrom(start, isInRange, visit)
}

// diff appends in order the rules that only t has to removed, and those that only next has to added. It skips shared subtrees.
func (t *ruleTree[Rule]) diff(next *ruleTree[Rule], removed, added *[]Rule) {
	if t == next {
		return
	}
	if t == nil || next != nil && next.priority > t.priority {
		t, next, removed, added = next, t, added, removed
	}
	left, match, right := next.split(t.key)
	t.left.diff(left, removed, added)
	if match == nil {
		*removed = append(*removed, t.rule)
	} else if match.rule != t.rule {
		*removed, *added = append(*removed, t.rule), append(*added, match.rule)
	}
	t.right.diff(right, removed, added)
}
