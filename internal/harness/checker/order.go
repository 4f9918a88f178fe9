package checker

import (
	"cmp"
	"slices"

	"holloway.example/rootcast/internal/model/kv"
)

// commit is a transaction and the evidence of its outcome.
type commit struct {
	*Operation
	// version is where it applied, or 0. witness is the commit itself, or the read that showed its marker.
	version uint64
	witness *Operation
	isFinal bool // its marker is in the final listing
	isTwice bool // RuleAppliedTwice was reported
}

// orderCommits decides the outcome of every commit from the markers that reads saw, and sets applied.
func (c *checker) orderCommits() {
	var commits []*commit
	for _, operation := range c.history.Operations {
		if operation.Kind == KindCommit {
			next := c.commits[operation.getMarker()]
			commits = append(commits, next)
			if operation.hasSucceeded() {
				next.version, next.witness = operation.Token.Version, operation
			}
		}
	}
	for _, operation := range c.history.Operations {
		for index := range operation.Entries {
			if entry := &operation.Entries[index]; entry.Found && !entry.IsPrefix && operation.Kind != KindPlainRead {
				c.addSighting(operation, entry)
			}
		}
		if operation.Kind != KindCommit && operation.Token.Version > c.final.Token.Version {
			c.addViolation(RuleLostWrite, operation, "the final snapshot has only version %d", c.final.Token.Version)
		}
	}
	for _, next := range commits {
		c.checkOutcome(next)
		if next.version != 0 {
			c.applied = append(c.applied, next)
		}
	}
	slices.SortStableFunc(c.applied, func(a, b *commit) int { return cmp.Compare(a.version, b.version) })
}

func (c *checker) addSighting(read *Operation, entry *kv.Entry) {
	seen := c.commits[entry.Key]
	if seen == nil {
		return
	}
	seen.isFinal = seen.isFinal || read == c.final
	if seen.version == 0 {
		seen.version, seen.witness = entry.ModifiedVersion, read
	}
	switch {
	case seen.isTwice:
	case !read.KeysOnly && string(entry.Value) != markerValue:
		seen.isTwice = true
		c.addViolation(RuleAppliedTwice, seen.Operation, "its marker has the value %.32q in %v", entry.Value, read)
	case entry.ModifiedVersion != seen.version:
		seen.isTwice = true
		c.addViolation(RuleAppliedTwice, seen.Operation, "it applied at version %d, and its marker has version %d in %v",
			seen.version, entry.ModifiedVersion, read)
	}
}

func (c *checker) checkOutcome(next *commit) {
	isApplied := next.version != 0
	switch {
	case next.isRefused() && isApplied:
		c.addViolation(RuleRefusedWrite, next.Operation, "its marker has version %d in %v", next.version, next.witness)
	case !next.isRefused() && !next.hasSucceeded():
		c.report.UnknownCount++
		if isApplied {
			c.report.UnknownAppliedCount++
		}
	}
	if isApplied && !next.isFinal {
		c.addViolation(RuleLostWrite, next.Operation, "it applied at version %d, and its marker is absent from the final snapshot, version %d",
			next.version, c.final.Token.Version)
	}
	known, source := c.times.findCommitted(next.Operation, 0)
	if isApplied && next.version <= known {
		c.addViolation(RuleCommitOrder, next.Operation, "its version %d is not above that of the earlier %v", next.version, source)
	} else if next.Code == kv.CodeConditionFailed && next.Token.Version < known {
		c.addViolation(RuleCommitOrder, next.Operation, "its condition was evaluated at version %d, below that of the earlier %v",
			next.Token.Version, source)
	}
}

// claim assigns a version to the operation that created it.
type claim struct {
	version uint64
	owner   *Operation
}

// checkVersions checks that each version has exactly one owner. A version without
// a known owner may be a barrier completion that no rank heard of, the expiry of a lease, or a step of an allgather or of a failed lock call.
func (c *checker) checkVersions(barriers []*barrierGroup) {
	claims, unobservedLockCount := c.listLockClaims()
	for _, next := range c.applied {
		claims = append(claims, claim{next.version, next.Operation})
	}
	leaseCommits, unobservedCount := c.listLeaseCommits()
	unobservedCount += c.countAllgatherVersions() + unobservedLockCount
	for _, next := range leaseCommits {
		claims = append(claims, claim{next.Token.Version, next})
	}
	for _, group := range barriers {
		unobservedCount += uint64(group.maxUnobservedCount)
		for _, release := range group.releases {
			claims = append(claims, claim{release.Token.Version, release})
		}
	}
	// The sentinel exposes a gap after the last claim.
	claims = append(claims, claim{version: c.final.Token.Version + 1})
	slices.SortStableFunc(claims, func(a, b claim) int { return cmp.Compare(a.version, b.version) })
	var gapCount, firstGap uint64
	previous := claim{version: kv.InferFirstVersion(claims[0].version)}
	// A snapshot that was served below the inferred version exposes a gap before the first claim.
	for _, operation := range c.history.Operations {
		if operation.hasSucceeded() && !operation.Token.IsZero() && operation.Token.Store == c.final.Token.Store {
			previous.version = min(previous.version, operation.Token.Version)
		}
	}
	for _, next := range claims {
		if next.owner == nil && next.version <= previous.version {
			continue
		}
		if next.version <= previous.version {
			c.addViolation(RuleVersionReused, next.owner, "version %d also belongs to %s", next.version, describeOwner(previous.owner))
			continue
		}
		if next.version > previous.version+1 {
			gapCount += next.version - previous.version - 1
			firstGap = cmp.Or(firstGap, previous.version+1)
		}
		previous = next
		if next.owner == nil {
			break
		}
	}
	if gapCount > unobservedCount {
		c.addViolation(RuleVersionGap, nil, "%d versions belong to no commit, the first being %d, and unobserved barrier completions and leases explain at most %d",
			gapCount, firstGap, unobservedCount)
	}
}

func describeOwner(owner *Operation) string {
	if owner == nil {
		return "the store before the history"
	}
	return owner.String()
}
