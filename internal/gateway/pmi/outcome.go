package pmi

// The launchers of a job agree on its outcome through pmi/abort:
//
//   - The first commit of the key decides the failure. A launcher whose own commit loses reports the stored one.
//   - Only a launcher whose node key exists can commit it. Any failure after a cancellation is a consequence of that.
//   - A launcher whose rank died of SIGTERM waits for a preemption. Meanwhile its claim in pmi/reserve makes the others wait for its commit.
//   - A preempted launcher commits the key before the barrier pmi/done. The job has succeeded if the key is absent after it.
//   - A launcher whose ranks have exited only requests a preemption, in pmi/reserve. One that still has ranks commits it.
//   - A failure that is committed after SIGINT or SIGHUP ends the grace period of a launcher whose preemption has lost the commit.
//   - A launcher deletes its node key once it knows the failure and, in a preempted job, its processes have ended.
//     The author of pmi/abort keeps it until no node key is left.
//     So a node key that is gone while its lease lives means that the job was canceled, which also ends a grace period.

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"holloway.example/rootcast/client"
)

// nodePollInterval is how often a launcher that waits at pmi/done checks the next node, once its key is gone.
const nodePollInterval = time.Second

// preemptionRequestPrefix starts a value of pmi/reserve that gives the reason for a requested preemption.
const preemptionRequestPrefix = "preempt: "

// errNodeKeyDeleted means that the launcher is no longer part of the job.
var errNodeKeyDeleted = errors.New("the launcher's node key was deleted")

// watchAbort applies the failure that a launcher published.
func (l *launcher) watchAbort() {
	if entry, err := l.session.WaitForKey(l.job, l.formatName("abort")); err != nil {
		l.fail(err)
	} else {
		_ = l.applyFailure(entry.Value)
	}
}

// applyFailure stops the job with the failure that value, from pmi/abort, encodes.
func (l *launcher) applyFailure(value []byte) *JobError {
	failure := new(JobError)
	if json.Unmarshal(value, failure) != nil || failure.Status < 1 || failure.Status > 255 {
		failure = l.convertToJobError(fmt.Errorf("key %q was set to %.256q", l.formatName("abort"), value))
	}
	if failure.IsInterrupted {
		l.endGracePeriod()
	}
	if failure.IsPreemption {
		l.preemptJob(failure)
	} else {
		l.fail(failure)
	}
	return failure
}

func (l *launcher) convertToJobError(cause error) *JobError {
	if failure, ok := errors.AsType[*JobError](cause); ok {
		return failure
	}
	return &JobError{Status: failureStatus, NodeIndex: l.NodeIndex, Reason: cause.Error()}
}

// publishPreemption tells the other launchers of a preemption without waiting for this node's ranks.
func (l *launcher) publishPreemption() {
	defer close(l.preemptionPublished)
	select {
	case <-l.exchange.allExited:
	case <-l.running.Done():
	}
	if l.isPreempted.Load() && l.job.Err() == nil {
		<-l.running.Done() // preemptJob sets isPreempted first.
		ctx, cancel := l.newRequestContext()
		defer cancel()
		l.preemption, l.preemptionErr = l.publishFailure(ctx)
	}
}

// requestPreemption handles a SIGTERM after the exit of the node's ranks. It fails the job only if another node still has ranks,
// or would ignore the request.
func (l *launcher) requestPreemption(failure *JobError) {
	request := fmt.Sprintf("%s%s on node %d", preemptionRequestPrefix, failure.Reason, l.NodeIndex)
	if l.writeReserve(request, l.requireNodeKey()) == nil && !l.isWatcherMissing() {
		select {
		case <-l.preemptionPublished: // From now on, preemptJob affects only this node's processes.
		case <-time.After(l.Timeout):
		}
	}
	l.preemptJob(failure)
}

// isWatcherMissing reports whether a node has no key under pmi/watcher/. It returns false if the store does not answer.
func (l *launcher) isWatcherMissing() bool {
	ctx, cancel := l.newRequestContext()
	defer cancel()
	watcherCount := 0
	for _, err := range l.session.List(ctx, l.formatName("watcher/")) {
		if err != nil {
			return false
		}
		watcherCount++
	}
	return watcherCount < l.Layout.nodeCount
}

// watchExitedNodes applies another node's enforceFinalizeTimeout or requestPreemption, if this node still has ranks.
func (l *launcher) watchExitedNodes() {
	for batch, err := range l.session.Watch(l.running, client.WatchKey(l.formatName("reserve"))) {
		if err != nil || l.exchange.hasNodeExited.Load() {
			return
		}
		for _, entry := range batch.Entries {
			text := strings.TrimSpace(string(entry.Value))
			if reason, isOverdue := strings.CutPrefix(text, overdueExitPrefix); isOverdue {
				l.fail(fmt.Errorf("on another node: %q", reason))
			} else if reason, isRequest := strings.CutPrefix(text, preemptionRequestPrefix); isRequest {
				l.preemptJob(&JobError{Status: failureStatus, NodeIndex: l.NodeIndex, Reason: reason, IsPreemption: true})
			}
		}
	}
}

// agreeOnOutcome returns nil if the job, all of whose ranks have exited, has succeeded. publishPreemption must have returned.
func (l *launcher) agreeOnOutcome() error {
	if l.preemptionErr != nil {
		return l.preemptionErr
	}
	if err := l.waitAtLastBarrier(); err != nil {
		return err
	}
	value, isFound, err := l.readKey(l.formatName("abort"))
	if isFound {
		return l.applyFailure([]byte(value))
	}
	if l.preemption != nil {
		return l.preemption
	}
	return err
}

// waitAtLastBarrier waits at pmi/done, unless the next node has died without arriving. A release takes precedence.
func (l *launcher) waitAtLastBarrier() error {
	ctx, cancel := l.newPeerContext(l.job, l.Timeout)
	defer cancel()
	nodeIndex := l.getNextNodeIndex()
	var isLost atomic.Bool
	l.monitors.Go(func() {
		// The first delay spares a prompt release the watch. The watch passes a loss around the ring without a delay for each node.
		for sleepUnlessDone(ctx, nodePollInterval) {
			_ = l.watchNode(ctx, nodeIndex)
			if l.hasLeftBeforeLastBarrier(ctx, nodeIndex) {
				isLost.Store(true)
				cancel()
			}
		}
	})
	err := l.waitForNodes(ctx, "done")
	if err != nil && isLost.Load() {
		return l.describeDeletedNode(nodeIndex)
	}
	return err
}

// hasLeftBeforeLastBarrier returns false if the store does not answer. The absence of the node's key alone proves
// nothing: a released launcher deletes it, and an outage can delay this launcher's release for any time.
func (l *launcher) hasLeftBeforeLastBarrier(ctx context.Context, nodeIndex int) bool {
	if _, err := l.session.Get(ctx, l.formatNodeKey(nodeIndex)); !errors.Is(err, client.ErrNotFound) {
		return false
	}
	inspection, err := l.storeClient.InspectPrefix(ctx, l.formatName(""))
	return err == nil && slices.ContainsFunc(inspection.Barriers, func(barrier client.OpenBarrier) bool {
		return barrier.Name == l.formatName("done") && slices.Contains(barrier.MissingRanks, uint32(nodeIndex))
	})
}

// claimFailure writes this node's index to pmi/reserve. If that fails, the first commit of pmi/abort counts.
func (l *launcher) claimFailure() { l.replacePadding(strconv.Itoa(l.NodeIndex)) }

// replacePadding writes text to pmi/reserve and keeps its size. It does nothing if another text is there, or the store does not answer.
func (l *launcher) replacePadding(text string) { _ = l.writeReserve(text, l.requireNoClaim()) }

func (l *launcher) writeReserve(text string, condition client.Condition) error {
	ctx, cancel := context.WithTimeout(l.running, l.Timeout)
	defer cancel()
	_, err := l.session.Commit(ctx, client.Txn{
		Conditions: []client.Condition{condition},
		Operations: []client.Operation{l.newPutOperation("reserve", fmt.Appendf(nil, "%*s", maxFailureBytes, text))},
	})
	return err
}

func (l *launcher) requireNodeKey() client.Condition {
	return client.IfValue(l.formatNodeKey(l.NodeIndex), []byte(l.Layout.formatMapping()))
}

func (l *launcher) requireNoClaim() client.Condition {
	return client.IfValue(l.formatName("reserve"), buildPadding(maxFailureBytes))
}

// publishFailure returns the job's first failure, and tells the other launchers if that is on this node.
// With an error, it returns why this node stopped running.
func (l *launcher) publishFailure(ctx context.Context) (*JobError, error) {
	failure := l.convertToJobError(context.Cause(l.running))
	if failure.NodeIndex != l.NodeIndex {
		return failure, nil
	}
	abortKey, nodeKey, reserveKey := l.formatName("abort"), l.formatNodeKey(l.NodeIndex), l.formatName("reserve")
	membership := []client.Condition{client.IfAbsent(abortKey), l.requireNodeKey()}
	conditions := membership
	if !failure.IsPreemption {
		failure = cmp.Or(l.terminatedRank.Load(), failure)
		conditions = append(conditions, l.requireNoClaim())
	}
	for ; ; conditions = membership {
		published := *failure
		published.IsInterrupted = l.interrupted.Err() != nil
		operations := []client.Operation{client.DeleteOperation(reserveKey), l.newPutOperation("abort", encodeFailure(published))}
		_, err := l.session.Commit(ctx, client.Txn{Conditions: conditions, Operations: operations})
		if err == nil {
			return failure, nil
		}
		// A commit that is in flight at the end of the job's grant has an unknown outcome, so only the read shows that end.
		entries, readErr := l.session.GetMany(ctx, []string{abortKey, nodeKey, reserveKey})
		if errors.Is(readErr, client.ErrPermissionDenied) {
			return l.describeCancellation(failure), errNodeKeyDeleted
		}
		isExpired := errors.Is(err, client.ErrLeaseExpired)
		if !isExpired && !errors.Is(err, client.ErrConditionFailed) {
			return failure, err
		}
		if readErr != nil {
			return failure, readErr
		}
		switch abort, node, reserve := entries[0], entries[1], entries[2]; {
		case abort.Found:
			return l.applyFailure(abort.Value), nil
		case isExpired || string(node.Value) != l.Layout.formatMapping():
			return l.describeCancellation(failure), errNodeKeyDeleted
		default:
			l.waitForClaimant(ctx, reserve.Value)
		}
	}
}

// describeCancellation replaces the status of a rank that failed after the job was canceled.
func (l *launcher) describeCancellation(failure *JobError) *JobError {
	if failure.Status == failureStatus {
		return failure
	}
	return l.convertToJobError(l.describeDeletedNode(l.NodeIndex))
}

// waitForClaimant gives another node that reserve names the time to commit pmi/abort. That node may have died.
func (l *launcher) waitForClaimant(ctx context.Context, reserve []byte) {
	if nodeIndex, err := strconv.Atoi(strings.TrimSpace(string(reserve))); err == nil && nodeIndex != l.NodeIndex {
		ctx, cancel := context.WithTimeout(ctx, cleanupTimeout/2)
		defer cancel()
		_, _ = l.session.WaitForKey(ctx, l.formatName("abort"))
	}
}

// encodeFailure truncates the reason until the result fits maxFailureBytes.
func encodeFailure(failure JobError) []byte {
	for {
		if encoded, _ := json.Marshal(failure); len(encoded) <= maxFailureBytes {
			return encoded
		}
		failure.Reason = failure.Reason[:len(failure.Reason)*3/4]
	}
}

// abortJob returns the job's first failure. The launcher on whose node that was deletes the job's keys.
// Errors are dropped: if the store does not get a commit, the lease expires, which also fails the job.
func (l *launcher) abortJob() *JobError {
	timeout := max(l.Timeout, cleanupTimeout)
	ctx, cancel := context.WithTimeout(l.cleanup, timeout)
	defer cancel()
	failure, err := l.publishFailure(ctx)
	if l.isPreempted.Load() {
		l.superviseGracePeriod()
		ctx, cancel = l.newPeerContext(l.cleanup, timeout)
		defer cancel()
	}
	if failure.IsPreemption && l.interrupted.Err() != nil {
		// The cancellation ends the grace period on the other nodes.
		_, _ = l.session.DeletePrefix(ctx, l.formatName(""))
		return failure
	}
	_, _ = l.session.Delete(ctx, l.formatNodeKey(l.NodeIndex))
	if failure.NodeIndex != l.NodeIndex {
		return failure
	}
	if err == nil {
		l.waitForNodeKeyDeletion(ctx)
	} else if failure.IsPreemption || errors.Is(err, errNodeKeyDeleted) {
		return failure // The other launchers may be in their grace period.
	}
	_, _ = l.session.DeletePrefix(ctx, l.formatName(""))
	return failure
}

// superviseGracePeriod returns once the node's processes have ended, the launcher is interrupted, or its node key is gone.
// If that is a cancellation, it ends the grace period.
func (l *launcher) superviseGracePeriod() {
	ctx, cancel := context.WithCancel(l.interrupted)
	defer cancel()
	go func() {
		<-l.processesEnded
		cancel()
	}()
	_ = l.watchNode(ctx, l.NodeIndex)
	if l.isCanceled(ctx) {
		l.endGracePeriod()
	}
}

// isCanceled reports whether the launcher's node key was deleted, and not by the end of its lease.
func (l *launcher) isCanceled(ctx context.Context) bool {
	if _, err := l.session.Get(ctx, l.formatNodeKey(l.NodeIndex)); !errors.Is(err, client.ErrNotFound) {
		return false
	}
	return l.renewLease(ctx, l.keys.getLeaseID()) == nil
}

// waitForNodeKeyDeletion returns once every launcher has read pmi/abort or lost its lease.
// After an interrupt, it leaves half of cleanupTimeout for the cancellation, because a node keeps its key during a grace period.
func (l *launcher) waitForNodeKeyDeletion(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(l.interrupted, func() { time.AfterFunc(cleanupTimeout/2, cancel) })()
	// The ring of watches has ended.
	for index := 0; index < l.Layout.nodeCount; index += client.MaxReadKeys {
		l.monitors.Go(func() { l.expireSuspendedNodes(ctx, index, min(client.MaxReadKeys, l.Layout.nodeCount-index)) })
	}
	keys := map[string]bool{}
	for batch, err := range l.session.Watch(ctx, client.WatchPrefix(l.formatName("node/"))) {
		if err != nil {
			return
		}
		if batch.IsReset {
			clear(keys)
		}
		for _, entry := range batch.Entries {
			if entry.Found {
				keys[entry.Key] = true
			} else {
				delete(keys, entry.Key)
			}
		}
		if len(keys) == 0 {
			return
		}
	}
}
