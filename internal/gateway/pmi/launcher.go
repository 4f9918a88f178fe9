// Package pmi starts one node's ranks of a job and serves them PMI-1, through the public client.
//
// The launchers of a job share these names under the job's prefix. Every key belongs to
// the lease of the launcher that wrote it, so none outlives the job even if all are killed.
//
//	pmi/node/INDEX    the launcher's layout; each launcher watches the next one's
//	pmi/kvs/KEY       the ranks' puts
//	pmi/exit          the round of pmi/exchange at which a node had no ranks left
//	pmi/abort         the first failure; every launcher watches it
//	pmi/start         barrier: every launcher has registered
//	pmi/exchange      barrier: each PMI barrier, and then the exit of all ranks
//	pmi/done          barrier: no launcher watches another any more
//	pmi/aborted       barrier: every launcher has seen the failure
package pmi

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"strconv"
	"sync"
	"time"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/kv"
)

const (
	// failureStatus is the exit status of a failure that has none of its own.
	failureStatus = 2
	// abortBarrierTimeout is how long the reason of a failure is kept for launchers that may be dead.
	abortBarrierTimeout = 3 * time.Second
	cleanupTimeout      = 15 * time.Second
)

// Options describes one launcher of a job.
type Options struct {
	Layout    Layout
	NodeIndex int
	// Prefix is the same for all launchers of one attempt of the job.
	Prefix      string
	Argv        []string
	Environment []string
	// Stdin goes to rank 0. Stdout and Stderr must be safe for concurrent use.
	Stdin          io.Reader
	Stdout, Stderr io.Writer
	// Timeout bounds the wait for the other launchers, the first PMI barrier, and each request to the store.
	Timeout time.Duration
	// LeaseTTL is how long after its death a launcher is missed.
	LeaseTTL time.Duration
}

// JobError is the failure of a job, on any node.
type JobError struct {
	// Status is the exit status of every launcher. It is not 0.
	Status    int    `json:"status"`
	NodeIndex int    `json:"node_index"`
	Reason    string `json:"reason"`
}

func (e *JobError) Error() string {
	return fmt.Sprintf("the job failed on node %d: %s", e.NodeIndex, e.Reason)
}

// launcher is the state of Run. Its fields are constant once ranks run, except for those of exchange.
type launcher struct {
	Options
	session              *client.Session
	firstRank, rankCount int
	leaseID              client.LeaseID
	exchange             exchange

	// job ends at the first failure, which is its cause.
	job             context.Context
	fail            context.CancelCauseFunc
	monitors, ranks sync.WaitGroup
}

// Run returns once the ranks of all nodes have exited, or with a *JobError once the job has
// failed and this node's ranks have ended. Any other error means that it did not join the job.
func Run(ctx context.Context, session *client.Session, options Options) error {
	if err := kv.ValidatePrefix(options.Prefix); err != nil {
		return err
	}
	l := &launcher{Options: options, session: session}
	if err := kv.CheckLimit("prefix size in bytes", len(options.Prefix), kv.MaxKeyBytes-len("pmi/kvs/")-maxKeyBytes); err != nil {
		return err
	}
	var err error
	if l.firstRank, l.rankCount, err = options.Layout.findRanks(options.NodeIndex); err != nil {
		return err
	}
	l.job, l.fail = context.WithCancelCause(ctx)
	defer l.fail(nil)
	lease, err := l.register()
	if lease != nil {
		defer l.revokeLease(lease)
	}
	if err != nil {
		return err
	}
	l.monitors.Go(func() { l.fail(l.keepLease(lease)) })
	l.monitors.Go(func() { l.fail(l.watchAbort()) })
	defer l.monitors.Wait()
	if err = l.runJob(); err == nil {
		l.fail(nil)
		return nil
	}
	l.fail(err)
	return l.abortJob()
}

func (l *launcher) formatName(name string) string { return l.Prefix + "pmi/" + name }

func (l *launcher) formatNodeKey(nodeIndex int) string {
	return l.formatName("node/" + strconv.Itoa(nodeIndex))
}

func (l *launcher) newRequestContext() (context.Context, context.CancelFunc) {
	return context.WithTimeout(l.job, l.Timeout)
}

// register returns the lease, if it was granted, even with an error.
func (l *launcher) register() (*client.Lease, error) {
	ctx, cancel := l.newRequestContext()
	defer cancel()
	lease, err := l.session.GrantLease(ctx, l.LeaseTTL)
	if err != nil {
		return nil, err
	}
	l.leaseID = lease.ID()
	key := l.formatNodeKey(l.NodeIndex)
	err = l.putIfAbsent(ctx, key, []byte(l.Layout.formatMapping()))
	if errors.Is(err, client.ErrConditionFailed) {
		err = fmt.Errorf("key %q exists: another launcher has node index %d, or an earlier attempt had this prefix", key, l.NodeIndex)
	}
	return lease, err
}

func (l *launcher) putIfAbsent(ctx context.Context, key string, value []byte) error {
	_, err := l.session.Commit(ctx, client.Txn{
		Conditions: []client.Condition{client.IfAbsent(key)},
		Operations: []client.Operation{client.PutWithLeaseOperation(key, value, l.leaseID)},
	})
	return err
}

func (l *launcher) revokeLease(lease *client.Lease) {
	ctx, cancel := context.WithTimeout(context.Background(), cleanupTimeout)
	defer cancel()
	if _, err := lease.Revoke(ctx); err != nil {
		slog.Warn("the job's keys remain until their lease expires", "prefix", l.Prefix, "error", err)
	}
}

// waitForNodes arrives at a barrier whose ranks are the nodes.
func (l *launcher) waitForNodes(ctx context.Context, name string) error {
	_, err := l.session.Barrier(ctx, l.formatName(name), l.NodeIndex, l.Layout.nodeCount)
	if aborted, ok := errors.AsType[*client.BarrierError](err); ok && aborted.MissingCount > 0 && errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("%d of %d nodes did not reach barrier %q within %s; missing node indexes: %v",
			aborted.MissingCount, l.Layout.nodeCount, aborted.Name, l.Timeout, aborted.Missing[:min(len(aborted.Missing), 32)])
	}
	return err
}

func (l *launcher) runJob() error {
	// A launcher that was slow to arrive can miss both the abort key and the deletion of the barrier, but not that of its own key.
	stopWatch := l.startNodeWatch(l.NodeIndex)
	startCtx, cancel := l.newRequestContext()
	defer cancel()
	err := l.waitForNodes(startCtx, "start")
	if stopWatch(); err != nil {
		return fmt.Errorf("start-up: %w", err)
	}
	// The ring of watches covers every launcher with one watch each.
	stopWatch = l.startNodeWatch((l.NodeIndex + 1) % l.Layout.nodeCount)
	defer stopWatch()
	l.exchange.events = make(chan rankEvent, 2*l.rankCount)
	for rank := l.firstRank; rank < l.firstRank+l.rankCount; rank++ {
		l.ranks.Go(func() {
			if err := l.runRank(rank); err != nil {
				l.fail(err)
			} else {
				l.exchange.events <- rankEvent{rank: rank}
			}
		})
	}
	if err := l.serveBarriers(); err != nil {
		return err
	}
	// After the next barrier, launchers delete their keys.
	stopWatch()
	doneCtx, cancel := l.newRequestContext()
	defer cancel()
	return l.waitForNodes(doneCtx, "done")
}

// keepLease returns once the lease is lost or the job has ended. The job outlasts an outage
// of the store that is shorter than Timeout, during which no lease expires.
func (l *launcher) keepLease(lease *client.Lease) error {
	for {
		select {
		case <-l.job.Done():
			return nil
		case <-lease.Done():
		}
		ctx, cancel := l.newRequestContext()
		resumed, err := l.session.ResumeLease(ctx, l.leaseID)
		cancel()
		if err != nil {
			return fmt.Errorf("renew the launcher's lease: %w", err)
		}
		context.AfterFunc(l.job, resumed.Close)
		lease = resumed
	}
}

// watchAbort returns the failure that a launcher published.
func (l *launcher) watchAbort() error {
	entry, err := l.session.WaitForKey(l.job, l.formatName("abort"))
	if err != nil {
		return err
	}
	failure := new(JobError)
	if json.Unmarshal(entry.Value, failure) != nil || failure.Status < 1 || failure.Status > 255 {
		return fmt.Errorf("key %q was set to %.256q", entry.Key, entry.Value)
	}
	return failure
}

// startNodeWatch fails the job if a launcher's key is gone before stop is called.
func (l *launcher) startNodeWatch(nodeIndex int) (stop context.CancelFunc) {
	ctx, stop := context.WithCancel(l.job)
	l.monitors.Go(func() {
		if err := l.watchNode(ctx, nodeIndex); ctx.Err() == nil {
			l.fail(err)
		}
	})
	return stop
}

func (l *launcher) watchNode(ctx context.Context, nodeIndex int) error {
	key, mapping := l.formatNodeKey(nodeIndex), l.Layout.formatMapping()
	for batch, err := range l.session.Watch(ctx, client.WatchKey(key)) {
		switch {
		case err != nil:
			return err
		case len(batch.Entries) == 0 && !batch.IsReset:
		case len(batch.Entries) == 0 || !batch.Entries[0].Found:
			return fmt.Errorf("key %q was deleted: the launcher of node %d has ended, or the job was canceled", key, nodeIndex)
		case string(batch.Entries[0].Value) != mapping:
			return fmt.Errorf("node %d has the layout %.128q: expected %.128q", nodeIndex, batch.Entries[0].Value, mapping)
		}
	}
	return ctx.Err()
}

// abortJob tells the other launchers of the failure, waits for this node's ranks, and deletes the job's
// keys. A launcher that misses the abort key finds that the next node's key is gone.
func (l *launcher) abortJob() *JobError {
	cause := context.Cause(l.job)
	failure, ok := errors.AsType[*JobError](cause)
	if !ok {
		failure = &JobError{Status: failureStatus, NodeIndex: l.NodeIndex, Reason: cause.Error()}
	}
	defer l.ranks.Wait()
	ctx, cancel := context.WithTimeout(context.Background(), cleanupTimeout)
	defer cancel()
	// Errors are dropped: if the store does not get these requests, the lease expires, which has the same effect.
	if failure.NodeIndex == l.NodeIndex {
		description, _ := json.Marshal(failure)
		_ = l.putIfAbsent(ctx, l.formatName("abort"), description)
	}
	barrierCtx, cancel := context.WithTimeout(ctx, abortBarrierTimeout)
	defer cancel()
	_ = l.waitForNodes(barrierCtx, "aborted")
	_, _ = l.session.DeletePrefix(ctx, l.formatName(""))
	return failure
}
