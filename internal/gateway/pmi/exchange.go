package pmi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/model/kv"
)

// maxPendingPuts keeps one commit below the limit on its size, at the longest keys and values.
const maxPendingPuts = client.MaxCommitBytes/(client.MaxKeyBytes+maxValueBytes) - 1

// maxMappingBytes is the longest value that MPICH can receive. It lowers the advertised
// limit until a put, with 30 bytes of syntax, fits its lines of 1,024 bytes.
const maxMappingBytes = 1024 - maxNameBytes - maxKeyBytes - 30 - 1

// errBarrierBroken fails a rank's barrier in a preempted job, and not the job.
var errBarrierBroken = errors.New("the barrier cannot complete, because a rank has exited")

// exchange is the state that a node's ranks share.
type exchange struct {
	// events has capacity for one arrival and one exit of each rank, so a send never blocks.
	events chan rankEvent
	// allExited is closed once the ranks of all nodes have exited.
	allExited chan struct{}
	// broken is closed once no barrier can complete, because a rank of a preempted job has exited while another waited.
	broken chan struct{}
	// exitCount is the number of exit events that serveBarriers has received.
	exitCount int
	// initializedCount is the number of the node's ranks that have sent init.
	initializedCount atomic.Int64
	// isLatestBarrierEmpty is set if the node had no puts for its latest barrier, as in MPI_Finalize and unlike at the end of MPI_Init.
	isLatestBarrierEmpty atomic.Bool
	// hasNodeExited is set once all of the node's ranks have exited.
	hasNodeExited atomic.Bool

	mutex sync.Mutex
	// pendingPuts holds the puts since the last barrier, by PMI key.
	pendingPuts map[string]string
}

// rankEvent is the arrival at a barrier of rankCount ranks, starting at rank, or their exit if release is nil.
type rankEvent struct {
	rank, rankCount int
	release         chan struct{}
	// mayBeLate marks a PMIx fence without data. Open MPI can skip the fences of MPI_Init, and the first is then that of MPI_Finalize.
	mayBeLate bool
	// puts holds the data of a PMIx fence.
	puts []client.Operation
}

func (l *launcher) putValue(key, value string) error {
	e := &l.exchange
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if err := kv.CheckLimit("count of a node's puts between barriers", len(e.pendingPuts)+1, maxPendingPuts); err != nil {
		return err
	}
	if e.pendingPuts == nil {
		e.pendingPuts = map[string]string{}
	}
	e.pendingPuts[key] = value
	return nil
}

// getValue does not wait for an absent key. The session's token covers every put before the last barrier.
func (l *launcher) getValue(key string) (value string, isFound bool, err error) {
	if key == "PMI_process_mapping" {
		// Flux RFC 13 prescribes an empty value for a mapping that is too long, which fails
		// MPI_Init in MPICH 4.0. If the key is absent, MPICH exchanges host names instead.
		value = l.Layout.formatMapping()
		return value, len(value) <= maxMappingBytes, nil
	}
	l.exchange.mutex.Lock()
	value, isFound = l.exchange.pendingPuts[key]
	l.exchange.mutex.Unlock()
	if isFound {
		return value, true, nil
	}
	return l.readKey(l.formatName("kvs/" + key))
}

func (l *launcher) readKey(key string) (value string, isFound bool, err error) {
	ctx, cancel := l.newRequestContext()
	defer cancel()
	entries, err := l.session.GetMany(ctx, []string{key})
	if err != nil {
		return "", false, fmt.Errorf("read key %q: %w", key, err)
	}
	return string(entries[0].Value), entries[0].Found, nil
}

// enterBarrier returns once all ranks of the job have entered.
func (l *launcher) enterBarrier(arrival rankEvent) error {
	arrival.release = make(chan struct{})
	select {
	case l.exchange.events <- arrival:
	case <-l.exchange.broken:
	}
	select {
	case <-arrival.release:
		return nil
	case <-l.exchange.broken:
	case <-l.job.Done():
		return context.Cause(l.job)
	}
	select {
	case <-arrival.release: // A later round is the broken one.
		return nil
	default:
		return errBarrierBroken
	}
}

// serveBarriers returns nil once every rank of the job has exited without failing it. After a broken barrier, it waits only for the node's ranks.
func (l *launcher) serveBarriers() error {
	for round := 0; ; round++ {
		first, err := l.receiveEvent(l.job)
		if err == nil {
			err = l.completeRound(round, first)
		}
		if errors.Is(err, errBarrierBroken) {
			return l.waitForRankExits()
		}
		if err != nil || first.release == nil {
			return err
		}
	}
}

func (l *launcher) waitForRankExits() error {
	for l.exchange.exitCount < l.rankCount {
		if _, err := l.receiveEvent(l.job); err != nil {
			return err
		}
	}
	return nil
}

func (l *launcher) receiveEvent(ctx context.Context) (rankEvent, error) {
	select {
	case event := <-l.exchange.events:
		if event.release == nil {
			l.exchange.exitCount++
		}
		return event, nil
	case <-ctx.Done():
		return rankEvent{}, ctx.Err()
	}
}

// completeRound waits until every rank of the job has done the same as first. A node whose ranks have exited
// arrives at the same barrier as one whose ranks wait, so that this mismatch is a failure and not a deadlock.
// In a preempted job the mismatch is errBarrierBroken.
func (l *launcher) completeRound(round int, first rankEvent) error {
	ctx, isExit := l.job, first.release == nil
	// On a single node, MPI_Init of MPICH 5 has no barrier. The first is that of MPI_Finalize, which ranks may reach hours apart.
	hasStarted := l.Layout.nodeCount == 1 && l.exchange.initializedCount.Load() >= int64(l.rankCount)
	if round == 0 && !isExit && !hasStarted && !first.mayBeLate {
		var cancel context.CancelFunc
		ctx, cancel = l.newRequestContext()
		defer cancel()
	}
	events := []rankEvent{first}
	for arrivedCount := first.rankCount; arrivedCount < l.rankCount; {
		event, err := l.receiveEvent(ctx)
		if err != nil {
			return fmt.Errorf("start-up: only %d of the node's %d ranks entered the first barrier within %s", arrivedCount, l.rankCount, l.Timeout)
		}
		if isMismatch := isExit != (event.release == nil); isMismatch && l.isPreempted.Load() {
			close(l.exchange.broken)
			return cmp.Or(l.announceExit(round), errBarrierBroken)
		} else if isMismatch {
			return fmt.Errorf("of ranks %d and %d, one has exited while the other waits in a barrier", first.rank, event.rank)
		}
		events, arrivedCount = append(events, event), arrivedCount+event.rankCount
	}
	if isExit {
		l.exchange.hasNodeExited.Store(true)
		if l.mpich.hasAmbiguousExit.Load() {
			if err := l.checkSharedMemoryReleased(); err != nil && !l.isPreempted.Load() {
				return err
			}
		}
		return l.announceExit(round)
	}
	puts := l.takePuts()
	l.exchange.isLatestBarrierEmpty.Store(len(puts) == 0)
	if err := l.waitForNodes(ctx, "exchange", append(puts, first.puts...)...); err != nil {
		return err
	}
	if err := l.checkRemoteExit(round); err != nil {
		return err
	}
	for _, event := range events {
		close(event.release)
	}
	return nil
}

// announceExit arrives at round for a node with an exited rank. A preemption is published first, so that checkRemoteExit finds it.
func (l *launcher) announceExit(round int) error {
	if l.isPreempted.Load() {
		<-l.preemptionPublished
	}
	return l.waitForNodes(l.job, "exchange", append(l.takePuts(), l.newPutOperation("exit", []byte(strconv.Itoa(round))))...)
}

// checkRemoteExit returns an error if another node has called announceExit for round.
func (l *launcher) checkRemoteExit(round int) error {
	exitRound, _, err := l.readKey(l.formatName("exit"))
	if err != nil || exitRound != strconv.Itoa(round) {
		return err
	}
	if value, isFound, _ := l.readKey(l.formatName("abort")); isFound {
		_ = l.applyFailure([]byte(value))
	}
	if !l.isPreempted.Load() {
		return errors.New("the ranks of another node have exited while this node's wait in a barrier")
	}
	close(l.exchange.broken)
	return errBarrierBroken
}

// takePuts returns the node's writes since the previous round.
func (l *launcher) takePuts() (puts []client.Operation) {
	l.exchange.mutex.Lock()
	defer l.exchange.mutex.Unlock()
	for key, value := range l.exchange.pendingPuts {
		puts = append(puts, l.newPutOperation("kvs/"+key, []byte(value)))
	}
	clear(l.exchange.pendingPuts)
	return puts
}

func (l *launcher) commitOperations(operations ...client.Operation) error {
	ctx, cancel := l.newRequestContext()
	defer cancel()
	_, err := l.session.Commit(ctx, client.Txn{Operations: operations})
	return err
}
