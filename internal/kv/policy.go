package kv

import (
	"cmp"
	"iter"
	"sort"
	"strings"
)

// Policy is what administrators have decided for a store. It is replicated with the
// keys, and every server holds the grants of its newest snapshot. It is immutable.
type Policy struct {
	// Version is the store's version at the last change.
	Version uint64
	// Grants is in order of user and then prefix, with at most one for each pair.
	Grants []Grant
	// Quotas is in prefix order, with at most one for each prefix. Only members have them.
	Quotas []Quota
}

// Grant lets a Unix user read the keys that start with Prefix, and write them if IsWritable.
type Grant struct {
	User       uint32
	Prefix     string
	IsWritable bool
	// StartVersion is the oldest snapshot that the grant covers: User has been able to read Prefix since then.
	// It is zero for a grant that was made without lifetimes. See ApplyChanges.
	StartVersion uint64
}

// Quota bounds the size of the keys that start with Prefix and of their values, whoever writes them.
type Quota struct {
	Prefix string
	Bytes  uint64
	// EndsWithGrants marks a quota that was created with a grant. It is removed with the last grant within Prefix.
	EndsWithGrants bool
}

// GetPrefix implements Prefixed.
func (g Grant) GetPrefix() string { return g.Prefix }

// GetPrefix implements Prefixed.
func (q Quota) GetPrefix() string { return q.Prefix }

func compareGrants(a, b Grant) int {
	return cmp.Or(cmp.Compare(a.User, b.User), strings.Compare(a.Prefix, b.Prefix))
}

func compareQuotas(a, b Quota) int { return strings.Compare(a.Prefix, b.Prefix) }

// Prefixed is a rule for the keys that start with a prefix.
type Prefixed interface{ GetPrefix() string }

// FindEnclosing yields the index of each rule whose prefix starts key, longest first.
// rules is in prefix order. It takes a binary search for each result and for each near miss.
func FindEnclosing[Rule Prefixed](rules []Rule, key string) iter.Seq[int] {
	return func(yield func(int) bool) {
		for index := findLongestPrefix(rules, key); index >= 0 && yield(index); {
			index = findLongestPrefix(rules[:index], key)
		}
	}
}

// findLongestPrefix returns the index of the rule with the longest prefix of key, or -1.
func findLongestPrefix[Rule Prefixed, Key string | []byte](rules []Rule, key Key) int {
	for {
		index := sort.Search(len(rules), func(index int) bool { return rules[index].GetPrefix() > string(key) }) - 1
		if index < 0 {
			return -1
		}
		prefix, commonSize := rules[index].GetPrefix(), 0
		for commonSize < min(len(prefix), len(key)) && prefix[commonSize] == key[commonSize] {
			commonSize++
		}
		if commonSize == len(prefix) {
			return index
		}
		// A prefix of key that sorts before this rule's is also a prefix of what the two share.
		rules, key = rules[:index], key[:commonSize]
	}
}

// GetAccess returns what user may do, unless it is root or the broker's own user.
func (p *Policy) GetAccess(user uint32) Access {
	start := sort.Search(len(p.Grants), func(index int) bool { return p.Grants[index].User >= user })
	end := sort.Search(len(p.Grants), func(index int) bool { return p.Grants[index].User > user })
	return Access{user: user, grants: p.Grants[start:end]}
}
