package promises

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/platform/poll"
)

const (
	largeKeyCount   = 4
	commitsPerSize  = 256
	overwritePrefix = "overwritten/"
)

// The audit's load and faults run beside large commits that are canceled or lose their
// connections, concurrent reads and listings of their values, and overwrites of small values.
func TestPromisesHoldWithAbandonedCommits(t *testing.T) {
	runAudits(t, func(a *audit) {
		counters := map[string]int{}
		loads := slices.Repeat([]func(*worker, context.Context){
			(*worker).runCanceledCommits, (*worker).runDisconnectedCommits, (*worker).runLargeReads, (*worker).runOverwrites,
		}, 3)
		// A further element of loads would change the faults that a.seed selects.
		loads[0] = func(w *worker, load context.Context) {
			var workers sync.WaitGroup
			for _, isStreamed := range []bool{false, true} {
				workers.Go(func() {
					uncanceled := a.newWorker(a.seed)
					uncanceled.completeLargeCommit(load, isStreamed)
					// That success may precede every cancellation, so it does not show that they leave the store usable.
					<-load.Done()
					ctx, cancel := context.WithTimeout(a.Ctx, time.Minute)
					defer cancel()
					uncanceled.completeLargeCommit(ctx, isStreamed)
				})
			}
			w.runCanceledCommits(load)
			workers.Wait()
		}
		a.runLoadAndFaults(func(random *rand.Rand) {
			if random.IntN(3) == 0 {
				a.injectDutyCycle(random)
			}
			a.countFlowEvents(counters)
			a.injectMemberFault(random)
		}, loads...)
		a.countFlowEvents(counters)
	})
}

// generateLargeCommit has sizes from one fragment to above the largest copied frame. Some are at the end of a chunk or a page.
func (w *worker) generateLargeCommit() *commitRecord {
	id, key := w.lastCommitID.Add(1), fmt.Sprint(largePrefix, w.random.IntN(largeKeyCount))
	// Concurrent commits have similar sizes, because only those reuse each other's input buffers.
	size := 32 << 10 << (id / commitsPerSize % 8)
	size += pickElement(w.random, []int{-1, 0, 1, w.random.IntN(size / 2), w.random.IntN(size / 2)})
	second := pickElement(w.random, []write{{appendKind, eventsKey, 24}, {appendKind, key, w.random.IntN(100_000)}, {putKind, key, size / 3}})
	return &commitRecord{id: id, writes: []write{{putKind, key, size}, second}}
}

// drawAbandonDelay returns up to 256 ms, so that a commit is abandoned at any hop or in the log.
func drawAbandonDelay(random *rand.Rand) time.Duration {
	return time.Duration(random.Int64N(int64(time.Millisecond) << random.IntN(9)))
}

func (w *worker) selectCommitMethod(isStreamed bool) (label string, commit func(context.Context, client.Txn) (client.CommitResult, error)) {
	if isStreamed {
		return "Cancelable StreamCommit", w.session.StreamCommit
	}
	return "Cancelable Commit", w.session.Commit
}

// completeLargeCommit requires one success before ctx ends. On a slow machine, runCanceledCommits cancels every call before its reply.
func (w *worker) completeLargeCommit(ctx context.Context, isStreamed bool) {
	for poll.Sleep(ctx, 50*time.Millisecond) {
		w = w.newWorker(w.random.Uint64())
		label, commit := w.selectCommitMethod(isStreamed)
		record := w.generateLargeCommit()
		if w.sendCommitWith(label, commit, record); record.err == nil {
			return
		}
	}
	w.T.Errorf("no large commit with isStreamed=%t succeeded without a cancellation", isStreamed)
}

func (w *worker) runCanceledCommits(load context.Context) {
	for poll.Sleep(load, 50*time.Millisecond) {
		w = w.newWorker(w.random.Uint64())
		w.allowedError = context.Canceled
		label, commit := w.selectCommitMethod(w.random.IntN(3) == 0)
		w.sendCommitWith(label, func(ctx context.Context, txn client.Txn) (client.CommitResult, error) {
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			defer time.AfterFunc(drawAbandonDelay(w.random), cancel).Stop()
			return commit(ctx, txn)
		}, w.generateLargeCommit())
	}
}

// runDisconnectedCommits closes each connection after a delay. That withdraws the open attempt, which the client retries at a random broker.
func (w *worker) runDisconnectedCommits(load context.Context) {
	endpoint := filepath.Join(w.Directory, fmt.Sprintf("proxy%d.sock", w.random.Uint32()))
	listener, err := net.Listen("unix", endpoint)
	if w.reportError("listen", err) {
		return
	}
	defer listener.Close()
	random := rand.New(rand.NewPCG(w.seed, w.random.Uint64()))
	go runProxy(listener, func() (net.Conn, error) {
		dialed, err := net.Dial("unix", pickElement(random, w.Brokers).Endpoint)
		if err == nil {
			time.AfterFunc(2*drawAbandonDelay(random), func() { _ = dialed.Close() })
		}
		return dialed, err
	}, func() bool { return false })
	var connection *client.Client
	if poll.Until(load, pollInterval, func() error {
		connection, err = client.Dial(load, endpoint)
		return err
	}) != nil {
		return
	}
	defer connection.Close()
	w.session = connection.NewSession()
	for poll.Sleep(load, 50*time.Millisecond) {
		w.sendCommitWith("Disconnected Commit", w.session.Commit, w.generateLargeCommit())
	}
}

// runLargeReads uses one client, so that the pages of concurrent reads arrive on the same connections.
func (w *worker) runLargeReads(load context.Context) {
	w.session = w.clients[1].NewSession()
	for poll.Sleep(load, 20*time.Millisecond) {
		if w.random.IntN(3) == 0 {
			w.readPrefix("Large List", largePrefix)
		} else {
			w.readKeys("Large GetMany", fmt.Sprint(largePrefix, w.random.IntN(largeKeyCount)), fmt.Sprint(largePrefix, w.random.IntN(largeKeyCount)))
		}
	}
}

// runOverwrites grows and shrinks the inline values of adjacent keys, so that tree leaves are rewritten, split and merged.
func (w *worker) runOverwrites(load context.Context) {
	_, keys := buildPuts(overwritePrefix, 500, nil)
	for poll.Sleep(load, 5*time.Millisecond) {
		record, startIndex := &commitRecord{id: w.lastCommitID.Add(1)}, w.random.IntN(len(keys))
		for _, key := range keys[startIndex:min(startIndex+1+w.random.IntN(10), len(keys))] {
			record.writes = append(record.writes, write{putKind, key, w.random.IntN(1 << w.random.IntN(12))})
		}
		w.sendCommitWith("Overwrite", w.session.Commit, record)
		if w.random.IntN(5) == 0 {
			w.readPrefix("Overwritten List", overwritePrefix)
		}
	}
}
