// Package checker checks what clients sent and got back against the store's promises.
//
// A runner drives each session with a Workload, and records it with a Recorder:
//
//	request := workload.Next(session)
//	operation := recorder.Begin(session, request, timeout)
//	recorder.Finish(operation, execute(request))
//	workload.Learn(operation)
//
// After the last fault it calls Recorder.MarkHealed, and runs on for longer than
// the recovery timeout. Once every call has returned, it records
// Workload.BuildFinalListing in a new session, again if that fails, and calls Check.
//
// # Convention
//
// The first operation of every transaction writes a marker: it puts "1", or adds
// 1, to a key that nothing else writes or deletes. The final listing then shows
// whether each transaction applied, how often and at which version, even if its
// outcome was unknown. So the checker rebuilds the one possible order of commits
// without a search, and replays it once on a model.
//
// The history must hold every write since version 0, its keys must start
// absent, and the final listing must cover them. Its requests must be valid and,
// without History.MayExceedQuota, within the quota. All calls of one barrier name must have the same size.
package checker

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"holloway.example/rootcast/internal/model/kv"
)

// Rule names a promise that a history can violate.
type Rule string

// The rules.
const (
	RuleInvalidHistory    Rule = "invalid-history"    // the history follows the package's convention
	RuleOneStore          Rule = "one-store"          // every token has the same store ID
	RuleLostWrite         Rule = "lost-write"         // whatever was acknowledged or read is in the final snapshot
	RuleAppliedTwice      Rule = "applied-twice"      // a commit applies once, at the version that it returned
	RuleRefusedWrite      Rule = "refused-write"      // a commit that was "not applied" is never visible
	RuleVersionReused     Rule = "version-reused"     // commits and barrier completions have distinct versions
	RuleVersionGap        Rule = "version-gap"        // every version belongs to one of them
	RuleCommitOrder       Rule = "commit-order"       // a commit is ordered after everything that ended before it began
	RuleCondition         Rule = "condition"          // conditions hold, or first fail, and conditional puts apply, where the response says
	RuleSum               Rule = "sum"                // adds return the model's sums
	RuleMove              Rule = "move"               // moves, copies and sequential puts report the model's keys, and overwrite none unasked
	RuleSnapshot          Rule = "snapshot"           // reads, listings and watches equal the model at their version
	RulePlainRead         Rule = "plain-read"         // GETs equal the model at fresh enough versions that do not decrease
	RuleTornRead          Rule = "torn-read"          // the entries of a read or listing name one snapshot
	RuleExactVersion      Rule = "exact-version"      // a snapshot handle reads at exactly its version
	RuleSession           Rule = "session"            // a session never reads older than it wrote, read or observed
	RuleToken             Rule = "token"              // a read is at least as new as its handed-off token
	RuleLatest            Rule = "latest"             // Latest, and a new session, see everything that ended before
	RuleMaxStaleness      Rule = "max-staleness"      // MaxStaleness sees everything that ended before its bound
	RuleBarrierEarly      Rule = "barrier-early"      // a round completes only after every rank has called
	RuleBarrierToken      Rule = "barrier-token"      // a round's version is above its participants' earlier writes
	RuleBarrierWithdrawal Rule = "barrier-withdrawal" // on a healed store, a call that has failed soon stops counting
	RuleAllgather         Rule = "allgather"          // the ranks of a round get the same values, each from one call of that round
	RuleWatchOrder        Rule = "watch-order"        // a watch's batches are in version order
	RuleLeaseEarly        Rule = "lease-early"        // a lease lasts for its TTL after a renewal was sent, unless it is revoked
	RuleLeaseAtomic       Rule = "lease-atomic"       // a lease's keys are deleted in one commit
	RuleLeaseRevived      Rule = "lease-revived"      // a lease that has ended stays ended
	RuleLockOrder         Rule = "lock-order"         // a lock's fencing tokens grow with each holder
	RuleLockExclusion     Rule = "lock-exclusion"     // a holder acquires only after each predecessor released, or its lease can have ended
	RuleLockHandover      Rule = "lock-handover"      // a holder's session is at least as new as each predecessor's release
	RuleErrorClass        Rule = "error-class"        // an error has a class that its operation may return
	RuleDeadline          Rule = "deadline"           // a call returns by its deadline
	RuleProgress          Rule = "progress"           // calls succeed once the faults have healed
)

// maxExplainedViolations bounds the violations of each rule that a Report explains.
const maxExplainedViolations = 5

// Violation is one broken promise.
type Violation struct {
	Rule        Rule
	Explanation string
	// Operation is the operation that shows it, or nil if the whole history does.
	Operation *Operation
}

// String returns the rule, the explanation and the operation in one line.
func (v Violation) String() string {
	if v.Operation == nil {
		return fmt.Sprintf("%s: %s", v.Rule, v.Explanation)
	}
	return fmt.Sprintf("%s: %s; in %v", v.Rule, v.Explanation, v.Operation)
}

// Report is the result of Check.
type Report struct {
	// Violations holds the first few of each rule, and ViolationCounts counts them all.
	Violations      []Violation
	ViolationCounts map[Rule]int
	// SuccessCounts and FailureCounts show how much the history exercised. A failed
	// condition counts as a success.
	SuccessCounts, FailureCounts map[Kind]int
	// UnknownCount counts the commits of unknown outcome, and UnknownAppliedCount those that applied.
	UnknownCount, UnknownAppliedCount int
}

// Err returns nil if there is no violation, and otherwise an error that explains them.
func (r *Report) Err() error {
	if len(r.Violations) == 0 {
		return nil
	}
	var text strings.Builder
	for _, rule := range slices.Sorted(maps.Keys(r.ViolationCounts)) {
		fmt.Fprintf(&text, " %s=%d", rule, r.ViolationCounts[rule])
	}
	for _, violation := range r.Violations {
		fmt.Fprintf(&text, "\n  %v", violation)
	}
	return fmt.Errorf("history has violations:%s", text.String())
}

// checker holds the state of one Check.
type checker struct {
	history History
	report  Report
	// final is the successful final listing with the highest version.
	final *Operation
	// commits indexes the commits by marker, and applied holds those that applied, in version order.
	commits map[string]*commit
	applied []*commit
	times   timelines
	// firstReads holds the reads in ModeSession that must act as Latest.
	firstReads map[*Operation]bool
}

// Check checks history against every rule, in O(n log n) time plus the size of
// its listings. A call may return deadlineSlack after its deadline, which allows
// for the scheduling of the client's process.
func Check(history History, deadlineSlack time.Duration) *Report {
	c := &checker{history: history, report: Report{
		ViolationCounts: map[Rule]int{}, SuccessCounts: map[Kind]int{}, FailureCounts: map[Kind]int{},
	}}
	c.splitFences()
	history = c.history
	isValid := c.validateHistory()
	c.times, c.firstReads = buildTimelines(history.Operations), findFirstReads(history.Operations)
	c.checkResponses(deadlineSlack)
	c.checkWatchOrder()
	c.checkLeases()
	c.checkLocks()
	barriers := groupBarriers(slices.DeleteFunc(slices.Clone(history.Operations), (*Operation).IsAllgather))
	c.checkAllgathers()
	c.checkBarriers(barriers, ComputeWithdrawalDelay(deadlineSlack))
	if isValid {
		c.orderCommits()
		c.checkVersions(barriers)
		// Later reads must also be as new as the versions that the replay infers for plain reads.
		c.times = buildTimelines(slices.Concat(history.Operations, c.replayCommits()))
	}
	c.checkFreshness()
	return &c.report
}

func (c *checker) addViolation(rule Rule, operation *Operation, format string, arguments ...any) {
	c.report.ViolationCounts[rule]++
	if c.report.ViolationCounts[rule] <= maxExplainedViolations {
		c.report.Violations = append(c.report.Violations,
			Violation{Rule: rule, Explanation: fmt.Sprintf(format, arguments...), Operation: operation})
	}
}

func findFinalListing(operations []*Operation) (final *Operation) {
	for _, operation := range operations {
		if operation.IsFinal && operation.hasSucceeded() && (final == nil || operation.Token.Version > final.Token.Version) {
			final = operation
		}
	}
	return final
}

// validateHistory sets final and commits, and reports whether the order of commits can be rebuilt.
func (c *checker) validateHistory() bool {
	c.final = findFinalListing(c.history.Operations)
	if c.final == nil || c.final.Kind != KindList || c.final.OneLevel || c.final.KeysOnly {
		c.addViolation(RuleInvalidHistory, c.final, "there is no successful final listing that is recursive and has values")
		return false
	}
	c.commits = map[string]*commit{}
	for _, operation := range c.history.Operations {
		if operation.Kind != KindCommit {
			continue
		}
		switch {
		case !hasMarker(operation.Txn) || !strings.HasPrefix(operation.getMarker(), c.final.Prefix):
			c.addViolation(RuleInvalidHistory, operation, "the first operation is no marker under the prefix %q", c.final.Prefix)
		case c.commits[operation.getMarker()] != nil:
			c.addViolation(RuleInvalidHistory, operation, "another commit has the same marker")
		default:
			c.commits[operation.getMarker()] = &commit{Operation: operation}
		}
	}
	return len(c.report.Violations) == 0
}

// markerValue is the value of a marker whose transaction applied once.
const markerValue = "1"

func hasMarker(txn kv.Txn) bool {
	if len(txn.Operations) == 0 {
		return false
	}
	marker := txn.Operations[0]
	return marker.Kind == kv.OperationPut && string(marker.Value) == markerValue ||
		marker.Kind == kv.OperationAdd && marker.Delta == 1
}
