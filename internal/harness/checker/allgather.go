package checker

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"holloway.example/rootcast/internal/model/kv"
)

const (
	// versionsPerRound are a round's release and the deletion of its values. Each rank's put takes one more.
	versionsPerRound = 2
	// versionsPerFailedAllgather are the call's put, the deletion of that, and a round that no rank heard of.
	versionsPerFailedAllgather = 2 + versionsPerRound
	// The store keeps a value for at least minGatheredValueTTL, so a round whose calls were all shorter was not repeated.
	minGatheredValueTTL = 500 * time.Millisecond
)

// IsAllgather reports whether the request is a call of Allgather: one of KindBarrier with a Contribution.
func (r *Request) IsAllgather() bool { return r.Kind == KindBarrier && r.Contribution != nil }

// drawAllgather names the round outside the workload's prefix, because listings would see the values of an open round.
func (w *Workload) drawAllgather(barrier Barrier, sequence int) Request {
	barrier.Name = "allgather/" + barrier.Name
	value := fmt.Appendf(nil, "%d.%d;", barrier.Rank, sequence)
	if w.drawChance(8) {
		value = bytes.Repeat(value, kv.MaxInlineBytes)
	}
	return Request{Kind: KindBarrier, Barrier: barrier, Contribution: value}
}

func (c *checker) listAllgathers() []*Operation {
	return slices.DeleteFunc(slices.Clone(c.history.Operations), func(call *Operation) bool { return !call.IsAllgather() })
}

// countAllgatherVersions bounds the versions that allgathers take, which no call returns.
// A round with a long call counts twice, for a repetition or a recall of its values.
func (c *checker) countAllgatherVersions() (totalCount uint64) {
	countsByRound := map[string]uint64{}
	for _, call := range c.listAllgathers() {
		if !call.hasSucceeded() {
			totalCount += versionsPerFailedAllgather
			continue
		}
		round, count := fmt.Sprintf("%q %q", call.Barrier.Name, call.Gathered), uint64(call.Barrier.Size+versionsPerRound)
		if call.End-call.Start >= minGatheredValueTTL {
			count *= 2
		}
		countsByRound[round] = max(countsByRound[round], count)
	}
	for _, count := range countsByRound {
		totalCount += count
	}
	return totalCount
}

// mayResumeAllgather reports whether call follows a failed allgather of its session, whose round may have completed long ago.
func (c *checker) mayResumeAllgather(call *Operation) bool {
	var previous *Operation
	for _, other := range c.listAllgathers() {
		if other.getSessionKey() == call.getSessionKey() && other.Start < call.Start && (previous == nil || other.Start > previous.Start) {
			previous = other
		}
	}
	return call.IsAllgather() && previous != nil && previous.hasFailed()
}

type contributionKey struct {
	barrier Barrier
	value   string
}

// checkAllgathers identifies each round by its values, since a call does not return the version of its completion.
func (c *checker) checkAllgathers() {
	calls, contributors := c.listAllgathers(), map[contributionKey]*Operation{}
	for _, call := range calls {
		contributors[contributionKey{call.Barrier, string(call.Contribution)}] = call
	}
	// receivers has, for each call whose value was gathered, a call that got it.
	receivers := map[*Operation]*Operation{}
	for _, call := range calls {
		if !call.hasSucceeded() {
			continue
		}
		if len(call.Gathered) != call.Barrier.Size {
			c.addViolation(RuleAllgather, call, "it returned %d values", len(call.Gathered))
			continue
		}
		for rank, value := range call.Gathered {
			contributor := contributors[contributionKey{Barrier{call.Barrier.Name, rank, call.Barrier.Size}, string(value)}]
			if contributor == nil {
				c.addViolation(RuleAllgather, call, "no call of rank %d has the value %.32q", rank, value)
				continue
			}
			c.checkContribution(call, contributor, receivers[contributor])
			receivers[contributor] = call
		}
	}
	for _, group := range groupBarriers(calls) {
		for _, call := range group.failed[0] {
			c.checkBarrierProgress(group, call)
		}
	}
}

// checkContribution checks that call may have got the value of contributor, which otherReceiver has got too unless it is nil.
func (c *checker) checkContribution(call, contributor, otherReceiver *Operation) {
	hasOtherValues := func(other *Operation) bool {
		return other != nil && other.hasSucceeded() && !slices.EqualFunc(other.Gathered, call.Gathered, bytes.Equal)
	}
	knownVersion, source := c.times.findSessionVersion(contributor)
	switch {
	case contributor.Clock == call.Clock && contributor.Start > call.End:
		c.addViolation(RuleBarrierEarly, call, "it returned the value of the later %v", contributor)
	case hasOtherValues(otherReceiver):
		c.addViolation(RuleAllgather, call, "the value of %v is also among the different values of %v", contributor, otherReceiver)
	case hasOtherValues(contributor):
		c.addViolation(RuleAllgather, call, "it has the value of %v, which returned different values", contributor)
	case contributor.Barrier.Rank == call.Barrier.Rank && contributor != call && !contributor.hasFailed():
		c.addViolation(RuleAllgather, call, "its own rank has the value of %v, which it cannot have resumed", contributor)
	case call.Token.Version <= knownVersion:
		c.addViolation(RuleBarrierToken, call, "the session's token does not cover %v, which preceded %v", source, contributor)
	}
}
