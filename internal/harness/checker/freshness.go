package checker

import (
	"cmp"
	"slices"
)

// requirement is a lower bound on the snapshot of a read.
type requirement struct {
	rule    Rule
	version uint64
	// source revealed version, and is nil if the read itself carries it.
	source *Operation
}

// listRequirements appends the lower bounds that the mode of read promises.
func (c *checker) listRequirements(requirements []requirement, read *Operation) []requirement {
	mode := read.Freshness.Mode
	if mode == ModeAtLeast {
		requirements = append(requirements, requirement{rule: RuleToken, version: read.Freshness.Token.Version})
	}
	if mode != ModeEventual && mode != ModeExact {
		rule := RuleSession
		version, source := c.times.findSessionVersion(read)
		if source != nil && source.Kind == KindObserve {
			rule = RuleToken
		}
		requirements = append(requirements, requirement{rule, version, source})
	}
	switch {
	case mode == ModeLatest || c.firstReads[read]:
		version, source := c.times.findCommitted(read, 0)
		requirements = append(requirements, requirement{RuleLatest, version, source})
	case mode == ModeMaxStaleness:
		version, source := c.times.findCommitted(read, read.Freshness.Staleness)
		requirements = append(requirements, requirement{RuleMaxStaleness, version, source})
	}
	return requirements
}

func (c *checker) checkFreshness() {
	var requirements []requirement
	for _, read := range c.history.Operations {
		if !read.isRead() || !read.hasSucceeded() || read.Token.IsZero() {
			continue
		}
		if read.Freshness.Mode == ModeExact && read.Token.Version != read.Freshness.Token.Version {
			c.addViolation(RuleExactVersion, read, "expected exactly version %d", read.Freshness.Token.Version)
		}
		requirements = c.listRequirements(requirements[:0], read)
		for _, required := range requirements {
			switch {
			case read.Token.Version >= required.version:
			case required.source == nil:
				c.addViolation(required.rule, read, "the snapshot is older than the read's token, version %d", required.version)
			default:
				c.addViolation(required.rule, read, "the snapshot is older than the earlier %v", required.source)
			}
		}
	}
}

// findFirstReads returns the reads in ModeSession that must act as Latest, because
// nothing can have given their session a starting point before they ended.
func findFirstReads(operations []*Operation) map[*Operation]bool {
	// earliest holds each session's first two operations that may give it a starting point.
	earliest := map[sessionKey][]*Operation{}
	for _, operation := range operations {
		mode := operation.Freshness.Mode
		if mode == ModeEventual || operation.isRead() && mode == ModeSession && !operation.hasSucceeded() {
			continue
		}
		key := operation.getSessionKey()
		if kept := earliest[key]; len(kept) < 2 || operation.Start < kept[1].Start {
			kept = append(kept, operation)
			slices.SortFunc(kept, func(a, b *Operation) int { return cmp.Compare(a.Start, b.Start) })
			earliest[key] = kept[:min(len(kept), 2)]
		}
	}
	firstReads := map[*Operation]bool{}
	for _, kept := range earliest {
		if first := kept[0]; first.isRead() && first.Freshness.Mode == ModeSession && (len(kept) == 1 || kept[1].Start > first.End) {
			firstReads[first] = true
		}
	}
	return firstReads
}
