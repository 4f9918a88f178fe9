// Package pmi starts one node's ranks of a job and serves them PMI-1 and PMIx, through the public client.
// The wire protocol of PMIx is served by an optional helper process, cmd/rootcast-pmix.
//
// The launchers of a job share these names under the job's prefix. Every key belongs to
// the lease of the launcher that wrote it, so none outlives the job even if all are killed.
//
//	pmi/node/INDEX    the launcher's layout; each launcher watches the next one's
//	pmi/watcher/INDEX whether the launcher is suspended; it applies a request for preemption in pmi/reserve, unlike those of 0.7.0 and earlier
//	pmi/nonce         random text, from which the PMI key space gets its name
//	pmi/kvs/KEY       the ranks' puts
//	pmi/fence/G/S/N   the PMIx data of node N, for fence number S of the group of ranks G
//	pmi/rank/E/R      the PMIx data of rank R, published on request after E fences of the whole job
//	pmi/request/N/K   asks node N to publish pmi/K
//	pmi/exit          the round of pmi/exchange at which a node had no ranks left
//	pmi/abort         the first failure; every launcher watches it
//	pmi/refusal       why no more MPI programs can start in a preempted job
//	pmi/reserve       padding, which the commit of pmi/abort deletes; or the node that has the first claim to pmi/abort;
//	                  or an exit without finalize whose timeout has passed; or a SIGTERM to a launcher whose ranks have exited
//	pmi/start         barrier: every launcher has registered
//	pmi/exchange      barrier: each PMI barrier or PMIx fence of the whole job, and then the exit of all ranks
//	pmi/fence/G       barrier: each PMIx fence of a list of ranks
//	pmi/done          barrier: no launcher watches another any more
//
// Node 0 creates pmi/nonce, pmi/exit and pmi/reserve when it registers. So the end of a job adds no bytes, and a full quota cannot refuse it.
package pmi

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/platform/proctree"
)

const (
	// failureStatus is the exit status of a failure that has none of its own.
	failureStatus  = 2
	cleanupTimeout = 15 * time.Second
	// maxRoundBytes and maxFailureBytes bound the values of pmi/exit and pmi/abort.
	maxRoundBytes   = 19
	maxFailureBytes = 1024
)

// Options describes one launcher of a job.
type Options struct {
	Layout    Layout
	NodeIndex int
	// Prefix is the same for all launchers of one attempt of the job.
	Prefix      string
	Argv        []string
	Environment []string
	// PMIxHelper is the path of rootcast-pmix. If it is empty, only PMI-1 is served.
	PMIxHelper string
	// Stdin goes to rank 0. All three should be files, which the ranks inherit.
	Stdin          io.Reader
	Stdout, Stderr io.Writer
	// Timeout bounds the wait for the other launchers, the first PMI barrier, and each request to the store.
	Timeout time.Duration
	// LeaseTTL is the longest outage of its broker that a launcher is sure to outlast. The others detect a killed one within 1.5 times that.
	LeaseTTL time.Duration
	// GracePeriod is the time from SIGTERM to SIGKILL in a preempted job.
	GracePeriod time.Duration
	// FinalizeTimeout bounds the rest of the job after the exit of a rank that may not have called MPI_Finalize.
	FinalizeTimeout time.Duration
	// Signals has the launcher's signals. SIGUSR1 and SIGUSR2 go to the node's ranks, SIGTERM preempts the job, and any other fails it.
	Signals <-chan os.Signal
	// SuspensionNotices has the signals that announce a SIGSTOP to the whole job. It may be nil.
	SuspensionNotices <-chan os.Signal
}

// JobError is the failure of a job, on any node.
type JobError struct {
	// Status is the exit status of every launcher. It is not 0.
	Status    int    `json:"status"`
	NodeIndex int    `json:"node_index"`
	Reason    string `json:"reason"`
	// IsPreemption means that a launcher got SIGTERM, and that all ranks get the grace period.
	IsPreemption bool `json:"is_preemption,omitempty"`
	// IsInterrupted means that the launcher had SIGINT or SIGHUP when it committed the failure. Release 0.9.0 ignores it.
	IsInterrupted bool `json:"is_interrupted,omitempty"`
}

func (e *JobError) Error() string {
	return fmt.Sprintf("the job failed on node %d: %s", e.NodeIndex, e.Reason)
}

// launcher is the state of Run. Its fields are constant once ranks run, except for keys, exchange, mpich and those of a preemption.
type launcher struct {
	Options
	storeClient          *client.Client
	session              *client.Session
	firstRank, rankCount int
	keys                 leasedKeys
	nonce                string
	exchange             exchange
	mpich                mpichState
	refusal              *programRefusal
	processes            *proctree.Tree
	// nullDevice is the standard input of every rank but 0.
	nullDevice *os.File
	// pmix is nil if PMIx is not served.
	pmix *pmixServer
	// guards has capacity for one guard of each rank.
	guards chan proctree.Guard

	// job ends at the first failure, which is its cause.
	job  context.Context
	fail context.CancelCauseFunc
	// running ends with job, or earlier at a preemption. The node's processes then get SIGTERM.
	running         context.Context
	stopRunning     context.CancelCauseFunc
	isPreempted     atomic.Bool
	monitors, ranks sync.WaitGroup
	// interrupted ends at SIGINT or SIGHUP.
	interrupted context.Context
	interrupt   context.CancelFunc
	// terminatedRank is the failure of a rank that SIGTERM ended while the job was running. It precedes the node's other failures.
	terminatedRank atomic.Pointer[JobError]
	// gracePeriod ends when the node's processes get SIGKILL.
	gracePeriod context.Context
	kill        context.CancelFunc
	// cleanup outlasts job, and ends cleanupTimeout after SIGINT or SIGHUP.
	cleanup     context.Context
	stopCleanup context.CancelFunc
	// preemptionPublished and processesEnded are closed when publishPreemption and superviseProcesses return.
	preemptionPublished, processesEnded chan struct{}
	// preemption and preemptionErr are the results of publishPreemption, valid once preemptionPublished is closed.
	preemption    *JobError
	preemptionErr error
}

// Run returns once the ranks of all nodes have exited, or with a *JobError once the job has
// failed and this node's ranks have ended. Any other error means that it did not join the job.
// Run reaps all children of the calling process, which may call it only once.
func Run(ctx context.Context, storeClient *client.Client, session *client.Session, options Options) error {
	if err := kv.ValidatePrefix(options.Prefix); err != nil {
		return err
	}
	l := &launcher{Options: options, storeClient: storeClient, session: session, keys: leasedKeys{puts: map[string]leasedPut{}}}
	if err := kv.CheckLimit("prefix size in bytes", len(options.Prefix), kv.MaxKeyBytes-len("pmi/kvs/")-maxKeyBytes); err != nil {
		return err
	}
	var err error
	l.firstRank, l.rankCount, err = options.Layout.findRanks(options.NodeIndex)
	if err != nil {
		return err
	}
	l.processes, err = proctree.New()
	if err != nil {
		return err
	}
	if l.nullDevice, err = proctree.OpenNullDevice(); err != nil {
		return fmt.Errorf("open %s: %w", os.DevNull, err)
	}
	defer l.nullDevice.Close()
	if l.PMIxHelper != "" {
		if helper, err := l.startHelper(); err != nil {
			l.disablePMIx(err)
		} else {
			defer helper.close()
			// The helper must outlast every descendant of the ranks.
			l.processes.ExcludeChild(helper.process.Pid)
			l.pmix = l.newPMIxServer(helper)
		}
	}
	l.guards = make(chan proctree.Guard, l.rankCount)
	l.job, l.fail = context.WithCancelCause(ctx)
	l.running, l.stopRunning = context.WithCancelCause(l.job)
	defer l.fail(nil)
	l.cleanup, l.stopCleanup = context.WithCancel(context.Background())
	defer l.stopCleanup()
	l.interrupted, l.interrupt = context.WithCancel(context.Background())
	l.gracePeriod, l.kill = context.WithCancel(context.Background())
	defer l.kill()
	l.preemptionPublished, l.processesEnded, l.exchange.allExited = make(chan struct{}), make(chan struct{}), make(chan struct{})
	l.mpich.anyExited, l.exchange.broken = make(chan struct{}), make(chan struct{})
	l.refusal = newProgramRefusal(l.rankCount)
	l.ranks.Go(l.superviseProcesses)
	l.ranks.Go(l.killRefusedPrograms)
	defer l.revokeLeases()
	if err := l.register(); err != nil {
		if failure, ok := errors.AsType[*JobError](context.Cause(l.running)); ok {
			return failure
		}
		return err
	}
	lease := l.keys.lease
	l.monitors.Go(func() { l.keepLease(lease) })
	registered, unregister := context.WithCancel(l.cleanup)
	l.monitors.Go(func() { l.handleSuspensions(registered, l.SuspensionNotices) })
	l.monitors.Go(l.watchAbort)
	l.monitors.Go(l.publishPreemption)
	defer l.monitors.Wait()
	defer unregister()
	defer l.waitForProcesses()
	if err := l.runJob(); err != nil {
		l.fail(err)
		return l.abortJob()
	}
	l.processes.WaitForDescendants(l.running)
	l.fail(nil)
	return nil
}

func (l *launcher) waitForProcesses() {
	l.ranks.Wait()
	close(l.guards)
	for guard := range l.guards {
		guard.Close()
	}
}

func (l *launcher) formatName(name string) string { return l.Prefix + "pmi/" + name }

func formatNodeName(nodeIndex int) string { return "node/" + strconv.Itoa(nodeIndex) }

func (l *launcher) formatNodeKey(nodeIndex int) string {
	return l.formatName(formatNodeName(nodeIndex))
}

func (l *launcher) getNextNodeIndex() int { return (l.NodeIndex + 1) % l.Layout.nodeCount }

func (l *launcher) newRequestContext() (context.Context, context.CancelFunc) {
	return context.WithTimeout(l.job, l.Timeout)
}

// register sets the lease, if it was granted, even with an error.
func (l *launcher) register() error {
	ctx, cancel := context.WithTimeout(l.running, l.Timeout)
	defer cancel()
	lease, err := l.session.GrantLease(ctx, l.getLeaseTTL())
	if errors.Is(err, client.ErrOutcomeUnknown) { // A lease that nobody knows has no effect.
		return fmt.Errorf("%w: no lease was confirmed, so no rank was started: %s", client.ErrUnavailable, err.Error())
	}
	if err != nil {
		return err
	}
	l.keys.setLease(lease)
	key := l.formatNodeKey(l.NodeIndex)
	operations := []client.Operation{
		l.newPutOperation(formatNodeName(l.NodeIndex), []byte(l.Layout.formatMapping())),
		l.newPutOperation(formatWatcherName(l.NodeIndex), []byte(runningState)),
	}
	if l.NodeIndex == 0 {
		operations = append(operations,
			l.newPutOperation("nonce", []byte(rand.Text())), l.reserveBytes("exit", maxRoundBytes), l.reserveBytes("reserve", maxFailureBytes))
	}
	_, err = l.session.Commit(ctx, client.Txn{Conditions: []client.Condition{client.IfAbsent(key)}, Operations: operations})
	if errors.Is(err, client.ErrConditionFailed) {
		err = fmt.Errorf("key %q exists: another launcher has node index %d, or an earlier attempt had this prefix", key, l.NodeIndex)
	}
	return err
}

func (l *launcher) reserveBytes(name string, byteCount int) client.Operation {
	return l.newPutOperation(name, buildPadding(byteCount))
}

func buildPadding(byteCount int) []byte { return bytes.Repeat([]byte{'-'}, byteCount) }

// waitForNodes commits puts, and arrives at a barrier whose ranks are the nodes.
func (l *launcher) waitForNodes(ctx context.Context, name string, puts ...client.Operation) error {
	_, err := l.session.Fence(ctx, l.formatName(name), l.NodeIndex, l.Layout.nodeCount, puts...)
	if aborted, ok := errors.AsType[*client.BarrierError](err); ok && aborted.MissingCount > 0 && errors.Is(context.Cause(ctx), context.DeadlineExceeded) {
		return fmt.Errorf("%d of %d nodes did not reach barrier %q within %s; missing node indexes: %v",
			aborted.MissingCount, l.Layout.nodeCount, aborted.Name, l.Timeout, aborted.Missing[:min(len(aborted.Missing), 32)])
	}
	return err
}

func (l *launcher) runJob() error {
	// A launcher that was slow to arrive can miss both the abort key and the deletion of the barrier, but not that of its own key.
	stopWatch := l.startNodeWatch(l.NodeIndex)
	startCtx, cancel := context.WithTimeout(l.running, l.Timeout)
	defer cancel()
	err := l.waitForNodes(startCtx, "start")
	stopWatch()
	if err == nil {
		l.nonce, _, err = l.readKey(l.formatName("nonce"))
	}
	if err != nil {
		return fmt.Errorf("start-up: %w", err)
	}
	// The ring of watches covers every launcher with one watch each.
	stopWatch = l.startNodeWatch(l.getNextNodeIndex())
	defer stopWatch()
	if l.Layout.nodeCount > 1 {
		l.monitors.Go(l.watchExitedNodes)
		l.monitors.Go(l.shareRefusal)
		l.monitors.Go(func() { l.expireSuspendedNodes(l.job, l.getNextNodeIndex(), 1) })
	}
	l.exchange.events = make(chan rankEvent, 2*l.rankCount)
	if l.pmix != nil {
		if err := l.pmix.startServing(); err != nil {
			return err
		}
	}
	for rank := l.firstRank; rank < l.firstRank+l.rankCount; rank++ {
		l.ranks.Go(func() {
			// After a preemption any exit is expected, and the other ranks still need PMI.
			if err := l.runRank(rank); err != nil && !l.isPreempted.Load() {
				l.fail(err)
			} else {
				l.exchange.events <- rankEvent{rank: rank, rankCount: 1}
			}
		})
	}
	if err := l.serveBarriers(); err != nil {
		return err
	}
	close(l.exchange.allExited)
	if <-l.preemptionPublished; l.preemption != nil {
		// The ranks' descendants have the grace period too, and the watch sees a cancellation that ends it.
		select {
		case <-l.processesEnded:
		case <-l.job.Done():
		}
	}
	// After the next barrier, launchers delete their keys.
	stopWatch()
	return l.agreeOnOutcome()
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
			return l.describeDeletedNode(nodeIndex)
		case string(batch.Entries[0].Value) != mapping:
			return fmt.Errorf("node %d has the layout %.128q: expected %.128q", nodeIndex, batch.Entries[0].Value, mapping)
		}
	}
	return ctx.Err()
}

func (l *launcher) describeDeletedNode(nodeIndex int) error {
	return fmt.Errorf("key %q was deleted: the launcher of node %d has ended, or the job was canceled", l.formatNodeKey(nodeIndex), nodeIndex)
}
