package checker

import (
	"bytes"
	"cmp"
	"slices"

	"holloway.example/rootcast/internal/model/kv"
)

// plainReads infers the versions of KindPlainRead. Each GET takes the lowest version that has its value, that its
// session's other calls allow, and that is not below the previous GET's. That leaves later GETs the widest range of versions.
type plainReads struct {
	// unresolved holds each session's remaining reads, in order.
	unresolved map[sessionKey][]*Operation
	// pending holds those whose lower bound the replay has reached.
	pending  []*plainRead
	resolved []*Operation
}

type plainRead struct {
	observation
	matchedCount int // of Entries
}

func compareStarts(a, b *Operation) int { return cmp.Compare(a.Start, b.Start) }

func newPlainReads(operations []*Operation) plainReads {
	unresolved := map[sessionKey][]*Operation{}
	for _, operation := range operations {
		if key := operation.getSessionKey(); operation.Kind == KindPlainRead && operation.hasSucceeded() {
			unresolved[key] = append(unresolved[key], operation)
		}
	}
	for _, reads := range unresolved {
		slices.SortFunc(reads, compareStarts)
	}
	return plainReads{unresolved: unresolved}
}

// resolvePlainReads matches the pending reads with the model. It rejects
// those that ended before the next commit began, or all others if next is nil.
func (r *replay) resolvePlainReads(next *Operation) {
	reads := &r.plainReads
	slices.SortFunc(reads.pending, func(a, b *plainRead) int { return compareStarts(a.Operation, b.Operation) })
	reads.pending = slices.DeleteFunc(reads.pending, func(read *plainRead) bool {
		key := read.getSessionKey()
		if reads.unresolved[key][0] != read.Operation {
			return false
		}
		switch {
		case read.matchEntries(r.model):
			resolved := *read.Operation
			resolved.Token = kv.Token{Store: r.final.Token.Store, Version: max(read.version, r.version)}
			reads.resolved = append(reads.resolved, &resolved)
		case read.mayFollow(next):
			return false
		default:
			r.addViolation(RulePlainRead, read.Operation, "entry %d is %s, which no version has from %d, or from the session's previous GET, until the read's end",
				read.matchedCount, describeEntry(read.Entries, read.matchedCount), read.version)
		}
		reads.unresolved[key] = reads.unresolved[key][1:]
		return true
	})
}

// matchEntries advances past the entries that equal m, and reports whether every key is matched.
func (p *plainRead) matchEntries(m *model) bool {
	for ; p.matchedCount < min(len(p.Keys), len(p.Entries)); p.matchedCount++ {
		entry, item := &p.Entries[p.matchedCount], m.getItem(p.Keys[p.matchedCount])
		if entry.Found != (item.version != 0) || !bytes.Equal(entry.Value, item.value) {
			break
		}
	}
	return p.matchedCount == len(p.Keys)
}
