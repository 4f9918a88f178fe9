package checker

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// timeline holds the operations that raised the highest revealed version, in order of End.
type timeline []*Operation

// findNewest returns the highest version that an operation revealed before
// moment, and that operation. It returns 0 and nil if there is none.
func (t timeline) findNewest(moment time.Duration) (uint64, *Operation) {
	count := sort.Search(len(t), func(index int) bool { return t[index].End >= moment })
	if count == 0 {
		return 0, nil
	}
	return t[count-1].getRevealedVersion(), t[count-1]
}

func (t timeline) appendIfNewer(operation *Operation) timeline {
	if len(t) > 0 && t[len(t)-1].getRevealedVersion() >= operation.getRevealedVersion() {
		return t
	}
	return append(t, operation)
}

type sessionKey struct {
	clock   ClockID
	session SessionID
}

func (o *Operation) getSessionKey() sessionKey { return sessionKey{o.Clock, o.Session} }

// timelines says what each clock's and each session's clients knew, and when.
type timelines struct {
	clocks   map[ClockID]timeline
	sessions map[sessionKey]timeline
}

func buildTimelines(operations []*Operation) timelines {
	revealing := slices.DeleteFunc(slices.Clone(operations), func(operation *Operation) bool {
		return !operation.hasReturned() || operation.getRevealedVersion() == 0
	})
	slices.SortFunc(revealing, func(a, b *Operation) int { return cmp.Compare(a.End, b.End) })
	times := timelines{clocks: map[ClockID]timeline{}, sessions: map[sessionKey]timeline{}}
	for _, operation := range revealing {
		key := operation.getSessionKey()
		times.sessions[key] = times.sessions[key].appendIfNewer(operation)
		times.clocks[key.clock] = times.clocks[key.clock].appendIfNewer(operation)
	}
	return times
}

// findCommitted returns the highest version known on operation's clock, staleness before it began.
func (t timelines) findCommitted(operation *Operation, staleness time.Duration) (uint64, *Operation) {
	return t.clocks[operation.Clock].findNewest(operation.Start - staleness)
}

// findSessionVersion returns the highest version that operation's session knew when it began.
func (t timelines) findSessionVersion(operation *Operation) (uint64, *Operation) {
	return t.sessions[operation.getSessionKey()].findNewest(operation.Start)
}
