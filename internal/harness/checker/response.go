package checker

import (
	"maps"
	"slices"
	"time"

	"holloway.example/rootcast/internal/model/kv"
)

// checkResponses applies the rules that need no model: stores, error classes, deadlines and progress.
func (c *checker) checkResponses(deadlineSlack time.Duration) {
	lastTimes := map[ClockID]time.Duration{}
	for _, operation := range c.history.Operations {
		lastTimes[operation.Clock] = max(lastTimes[operation.Clock], operation.Start, operation.End)
	}
	var store kv.StoreID
	hasCommitted := map[ClockID]bool{}
	for _, operation := range c.history.Operations {
		if store == 0 {
			store = operation.Token.Store
		}
		if !operation.Token.IsZero() && operation.Token.Store != store {
			c.addViolation(RuleOneStore, operation, "the token is of store %s, and earlier ones are of store %s", operation.Token.Store, store)
		}
		c.checkResponseForm(operation)
		end := operation.End
		if !operation.hasReturned() {
			end = lastTimes[operation.Clock]
		}
		if operation.Deadline != 0 && end > operation.Deadline+deadlineSlack {
			c.addViolation(RuleDeadline, operation, "the call was still running %v after its deadline", end-operation.Deadline)
		}
		c.checkProgress(operation)
		if operation.Kind == KindCommit && operation.hasSucceeded() && c.isAfterHealing(operation) {
			hasCommitted[operation.Clock] = true
		}
	}
	for _, clock := range slices.Sorted(maps.Keys(c.history.HealedAt)) {
		if !hasCommitted[clock] {
			c.addViolation(RuleProgress, nil, "no commit of clock %d began after %v and succeeded", clock, c.history.HealedAt[clock])
		}
	}
}

func (c *checker) checkResponseForm(operation *Operation) {
	isConditionFailure := operation.Code == kv.CodeConditionFailed
	if operation.hasSucceeded() || isConditionFailure {
		c.report.SuccessCounts[operation.Kind]++
		mayLackToken := operation.Kind == KindObserve || operation.Kind == KindRenew || operation.Kind == KindPlainRead ||
			operation.Kind == KindList && len(operation.Entries) == 0 && !operation.Range.IsCount
		if operation.Token.IsZero() && !mayLackToken {
			c.addViolation(RuleInvalidHistory, operation, "the response has no token")
		}
	} else {
		c.report.FailureCounts[operation.Kind]++
	}
	if operation.hasFailed() && !c.isAllowedError(operation) {
		c.addViolation(RuleErrorClass, operation, "a %s must not fail with the class %q", operation.Kind, operation.Code)
	}
	for _, entry := range operation.Entries {
		if entry.Snapshot != operation.Token {
			c.addViolation(RuleTornRead, operation, "key %q is from snapshot %s, expected %s", entry.Key, entry.Snapshot, operation.Token)
			break
		}
	}
}

func (c *checker) isAllowedError(operation *Operation) bool {
	if operation.IsLeaseUnconfirmed {
		return operation.Kind == KindLock
	}
	switch operation.Code {
	case kv.CodeNotFresh, kv.CodeUnavailable, kv.CodeOverloaded:
		return operation.Kind != KindObserve
	case kv.CodeConditionFailed, kv.CodeOutcomeUnknown:
		return operation.Kind == KindCommit || operation.Kind == KindLeaseCommit || operation.Kind == KindUnlock && operation.Code == kv.CodeOutcomeUnknown
	case kv.CodeQuotaExceeded:
		return c.history.MayExceedQuota && (operation.Kind == KindCommit || operation.Kind == KindLeaseCommit || operation.IsAllgather())
	case kv.CodeKeyExists:
		return operation.mayFindExistingKey()
	case kv.CodeLeaseExpired:
		return operation.Kind == KindRenew || operation.Kind == KindLock || operation.isLeaseOperation(kv.OperationPut)
	case kv.CodeSnapshotExpired:
		// The later pages of a listing need a pin, which a failover can lose.
		return operation.Kind == KindList || operation.IsAllgather() || operation.Freshness.Mode == ModeExact
	case kv.CodeBarrierAborted:
		return operation.Kind == KindBarrier
	default:
		return false
	}
}

func (c *checker) isAfterHealing(operation *Operation) bool {
	healedAt, ok := c.history.HealedAt[operation.Clock]
	return ok && operation.Start >= healedAt
}

func (c *checker) checkProgress(operation *Operation) {
	// A healthy store also gives these answers. checkBarriers finds the rounds that should have completed.
	isAnswer := operation.Code == kv.CodeConditionFailed || operation.Code == kv.CodeBarrierAborted || operation.Code == kv.CodeLeaseExpired ||
		operation.IsLeaseUnconfirmed || operation.Code == kv.CodeKeyExists || operation.Code == kv.CodeSnapshotExpired && (operation.Freshness.Mode == ModeExact || c.mayResumeAllgather(operation))
	if operation.hasFailed() && !isAnswer && c.isAfterHealing(operation) {
		c.addViolation(RuleProgress, operation, "the call began after the faults healed at %v, and failed", c.history.HealedAt[operation.Clock])
	}
}
