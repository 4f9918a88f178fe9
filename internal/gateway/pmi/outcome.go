package pmi

// The launchers of a job agree on its outcome through pmi/abort:
//
//   - The first commit of the key decides the failure. A launcher whose own commit loses reports the stored one.
//   - A preempted launcher commits the key before the barrier pmi/done. The job has succeeded if the key is absent after it.
//   - A launcher deletes its node key once it knows the failure. The author of pmi/abort keeps it until no node key is left.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"holloway.example/rootcast/client"
)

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

// agreeOnOutcome returns nil if the job, all of whose ranks have exited, has succeeded.
func (l *launcher) agreeOnOutcome() error {
	<-l.preemptionPublished
	if l.preemptionErr != nil {
		return l.preemptionErr
	}
	ctx, cancel := l.newRequestContext()
	defer cancel()
	if err := l.waitForNodes(ctx, "done"); err != nil {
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

// publishFailure returns the job's first failure, and tells the other launchers if that is on this node.
// With an error, it returns why this node stopped running.
func (l *launcher) publishFailure(ctx context.Context) (*JobError, error) {
	failure, key := l.convertToJobError(context.Cause(l.running)), l.formatName("abort")
	if failure.NodeIndex != l.NodeIndex {
		return failure, nil
	}
	err := l.putIfAbsent(ctx, key, encodeFailure(*failure), client.DeleteOperation(l.formatName("reserve")))
	if !errors.Is(err, client.ErrConditionFailed) {
		return failure, err
	}
	// The wait is bounded separately, because a cancellation of the job can delete the key.
	ctx, cancel := context.WithTimeout(ctx, cleanupTimeout)
	defer cancel()
	entry, err := l.session.WaitForKey(ctx, key)
	if err != nil {
		return failure, err
	}
	return l.applyFailure(entry.Value), nil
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
	ctx, cancel := context.WithTimeout(l.cleanup, max(l.Timeout, cleanupTimeout))
	defer cancel()
	failure, err := l.publishFailure(ctx)
	_, _ = l.session.Delete(ctx, l.formatNodeKey(l.NodeIndex))
	if failure.NodeIndex == l.NodeIndex {
		if err == nil {
			l.waitForNodeKeyDeletion(ctx)
		}
		_, _ = l.session.DeletePrefix(ctx, l.formatName(""))
	}
	return failure
}

// waitForNodeKeyDeletion returns once every launcher has read pmi/abort or lost its lease.
func (l *launcher) waitForNodeKeyDeletion(ctx context.Context) {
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
