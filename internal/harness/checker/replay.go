package checker

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"holloway.example/rootcast/internal/model/kv"
)

// observation is a response that must equal the model at version.
type observation struct {
	*Operation
	version uint64
}

// mayFollow reports whether the observation may include next, which is nil after the last commit.
func (o observation) mayFollow(next *Operation) bool {
	return next != nil && (next.Clock != o.Clock || next.Start <= o.End)
}

// replay advances a model through the applied commits.
type replay struct {
	*checker
	model *model
	// emptyListings have no token. Each waits for a version at which its prefix is empty.
	emptyListings []observation
	plainReads    plainReads
	expected      []kv.Entry
	// version is that of the last applied commit.
	version uint64
}

// replayCommits compares every response with the model at its version. It returns
// copies of the plain reads, each with the lowest version that explains it as its token.
func (c *checker) replayCommits() []*Operation {
	r := replay{checker: c, model: newModel(), plainReads: newPlainReads(c.history.Operations)}
	observations := c.listObservations()
	checkObservationsBelow := func(version uint64) {
		for ; len(observations) > 0 && observations[0].version < version; observations = observations[1:] {
			r.checkObservation(observations[0])
		}
	}
	for _, next := range c.applied {
		checkObservationsBelow(next.version)
		r.resolveEmptyListings(next.Operation)
		r.resolvePlainReads(next.Operation)
		r.applyCommit(next)
	}
	checkObservationsBelow(math.MaxUint64)
	r.resolveEmptyListings(nil)
	r.resolvePlainReads(nil)
	return r.plainReads.resolved
}

// listObservations returns the observations in version order. A read
// without a token gets the lowest version that it may have read.
func (c *checker) listObservations() []observation {
	var observations []observation
	for _, operation := range c.history.Operations {
		isRead := (operation.isRead() || operation.Kind == KindWatch) && operation.hasSucceeded()
		if !isRead && (operation.Kind != KindCommit || operation.Code != kv.CodeConditionFailed) {
			continue
		}
		next := observation{operation, operation.Token.Version}
		if isRead && operation.Token.IsZero() {
			next.version = operation.Freshness.Token.Version
			for _, required := range c.listRequirements(nil, operation) {
				next.version = max(next.version, required.version)
			}
		}
		observations = append(observations, next)
	}
	slices.SortFunc(observations, func(a, b observation) int { return cmp.Compare(a.version, b.version) })
	return observations
}

func (r *replay) applyCommit(next *commit) {
	r.version = next.version
	if index := r.model.findFalseCondition(next.Txn.Conditions); index >= 0 {
		r.addViolation(RuleCondition, next.Operation, "it applied at version %d, although condition %d was false: %v",
			next.version, index, next.Txn.Conditions[index])
	}
	expected, err := r.model.applyOperations(next.Txn.Operations, next.version)
	switch {
	case errors.Is(err, errKeyExists):
		r.addViolation(RuleMove, next.Operation, "it applied at version %d, although %v", next.version, err)
	case err != nil:
		r.addViolation(RuleSum, next.Operation, "it applied at version %d, although an add must fail: %v", next.version, err)
	case !next.hasSucceeded():
	case !slices.Equal(next.Sums, expected.Sums):
		r.addViolation(RuleSum, next.Operation, "the sums are %v, expected %v", next.Sums, expected.Sums)
	case !slices.Equal(next.Applied, expected.Applied):
		r.addViolation(RuleCondition, next.Operation, "the conditional puts report %v, expected %v", next.Applied, expected.Applied)
	case !slices.EqualFunc(next.Created, expected.Created, slices.Equal):
		r.addViolation(RuleMove, next.Operation, "the created keys are %q, expected %q", next.Created, expected.Created)
	}
}

func (r *replay) checkObservation(seen observation) {
	switch {
	case seen.Kind == KindCommit:
		index := r.model.findFalseCondition(seen.Txn.Conditions)
		isEarly := (index < 0 || seen.FailedCondition < index) && seen.FailedCondition < len(seen.Txn.Conditions)
		if index != seen.FailedCondition && (!isEarly || !r.model.mayFail(seen.Txn.Conditions[seen.FailedCondition])) {
			r.addViolation(RuleCondition, seen.Operation, "condition %d failed at version %d, where the first false one is %d (-1 is none)",
				seen.FailedCondition, seen.version, index)
		}
	case seen.Kind == KindPlainRead:
		r.plainReads.pending = append(r.plainReads.pending, &plainRead{observation: seen})
	case seen.Kind == KindList && seen.Token.IsZero() && seen.Freshness.Mode != ModeExact:
		r.emptyListings = append(r.emptyListings, seen)
	default:
		r.checkEntries(seen)
	}
}

func (r *replay) checkEntries(seen observation) {
	r.expected = r.model.appendEntries(r.expected[:0], &seen.Request)
	if seen.Range.IsCount {
		if seen.KeyCount != len(r.expected) {
			r.addViolation(RuleSnapshot, seen.Operation, "the count is %d, and version %d has %d", seen.KeyCount, seen.version, len(r.expected))
		}
		return
	}
	for index := range max(len(seen.Entries), len(r.expected)) {
		if index >= min(len(seen.Entries), len(r.expected)) || !isSameEntry(&seen.Entries[index], &r.expected[index]) {
			r.addViolation(RuleSnapshot, seen.Operation, "entry %d is %s, and version %d has %s",
				index, describeEntry(seen.Entries, index), seen.version, describeEntry(r.expected, index))
			return
		}
	}
	if seen.Kind == KindWaitKey && slices.ContainsFunc(seen.Entries, func(entry kv.Entry) bool { return !entry.Found }) {
		r.addViolation(RuleSnapshot, seen.Operation, "the wait returned an absent key")
	}
}

// resolveEmptyListings accepts the empty listings that match the model. It rejects
// those that ended before the next commit began, or all others if next is nil.
func (r *replay) resolveEmptyListings(next *Operation) {
	r.emptyListings = slices.DeleteFunc(r.emptyListings, func(seen observation) bool {
		for key := range r.model.scanPrefix(seen.Prefix) {
			if !seen.Range.containsKey(key) {
				continue
			}
			if seen.mayFollow(next) {
				return false
			}
			r.addViolation(RuleSnapshot, seen.Operation, "the listing is empty, and no snapshot from version %d until its end is; the last has key %q",
				seen.version, key)
			break
		}
		return true
	})
}

func isSameEntry(a, b *kv.Entry) bool {
	return a.Key == b.Key && a.Found == b.Found && a.IsPrefix == b.IsPrefix &&
		a.ModifiedVersion == b.ModifiedVersion && bytes.Equal(a.Value, b.Value)
}

func describeEntry(entries []kv.Entry, index int) string {
	if index >= len(entries) {
		return "missing"
	}
	switch entry := entries[index]; {
	case entry.IsPrefix:
		return fmt.Sprintf("the prefix %q", entry.Key)
	case !entry.Found:
		return fmt.Sprintf("%q absent", entry.Key)
	default:
		return fmt.Sprintf("%q = %.48q (%d bytes, modified at version %d)", entry.Key, entry.Value, len(entry.Value), entry.ModifiedVersion)
	}
}
