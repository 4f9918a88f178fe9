package promises

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/testcluster"
	"holloway.example/rootcast/internal/platform/poll"
)

// The subtests share one cluster, and use distinct prefixes.
func TestJobPatterns(t *testing.T) {
	t.Parallel()
	shared := startFixture(t, devcluster.Options{BrokerCount: 2, Fanout: 1})
	for name, run := range map[string]func(*fixture){
		"connection storm":              (*fixture).checkConnectionStorm,
		"restarted job":                 (*fixture).checkRestartedJob,
		"write to a large directory":    (*fixture).checkLargeDirectory,
		"commit during a subscription":  (*fixture).checkCommitDuringSubscription,
		"calls beside a huge operation": (*fixture).checkHugeTransaction,
	} {
		t.Run(name, func(t *testing.T) {
			run(&fixture{testcluster.NewFixture(t, shared.Cluster)})
		})
	}
}

// checkConnectionStorm starts all ranks, each with its own connection, while their broker is still starting.
func (f *fixture) checkConnectionStorm() {
	const size = 2000
	broker := f.Brokers[1]
	f.KillNodes(broker)
	f.StartNodes(broker)
	ranks, ctx := errgroup.WithContext(f.Ctx)
	for rank := range size {
		ranks.Go(func() error {
			connection, err := client.Dial(ctx, broker.Endpoint)
			if err != nil {
				return err
			}
			defer connection.Close()
			session := connection.NewSession()
			if _, err := session.Put(ctx, fmt.Sprint("storm/", rank), nil); err != nil {
				return err
			}
			if _, err := session.Barrier(ctx, "storm/start", rank, size); err != nil {
				return err
			}
			return dropResult(session.Get(ctx, fmt.Sprint("storm/", (rank+1)%size)))
		})
	}
	requireNoError(f.T, ranks.Wait())
}

// checkRestartedJob reuses the keys and the barrier name of an attempt whose last round is still open.
func (f *fixture) checkRestartedJob() {
	const prefix, name = "job/7/", "job/7/start"
	exchangeAddresses := func(attempt string) {
		ranks, ctx := errgroup.WithContext(f.Ctx)
		for rank, session := range []*client.Session{f.openSession(), f.openSession()} {
			ranks.Go(func() error {
				if rank == 1 {
					poll.Sleep(ctx, 4*pollInterval) // Rank 0 must wait for this rank, not count its predecessor.
				}
				_, putErr := session.Put(ctx, fmt.Sprint(prefix, rank), []byte(attempt))
				_, barrierErr := session.Barrier(ctx, name, rank, 2)
				peer, err := session.Get(ctx, fmt.Sprint(prefix, 1-rank))
				if err == nil && string(peer.Value) != attempt {
					err = fmt.Errorf("rank %d of attempt %q read the address %q", rank, attempt, peer.Value)
				}
				return errors.Join(putErr, barrierErr, err)
			})
		}
		requireNoError(f.T, ranks.Wait())
	}
	exchangeAddresses("first")
	exchangeAddresses("second")

	aborted := make(chan error, 1)
	survivor, scheduler := f.openSession(), f.openSession()
	go func() { aborted <- dropResult(survivor.Barrier(f.Ctx, name, 1, 2)) }()
	waitUntil(f.Ctx, f.T, func() error {
		if f.CommitOperations(scheduler, client.DeletePrefixOperation(prefix)); len(aborted) == 0 {
			return errors.New("the surviving rank still waits")
		}
		return nil
	})
	if err := <-aborted; !errors.Is(err, client.ErrBarrierAborted) {
		f.T.Fatalf("the surviving rank got %v, expected ErrBarrierAborted", err)
	}
	exchangeAddresses("third")
}

// checkLargeDirectory requires that many writes add less to a member's disk than a few copies of their directory.
func (f *fixture) checkLargeDirectory() {
	const keyCount, valueBytes, writeCount = 10_000, 100, 100
	session := f.openSession()
	operations, _ := buildPuts("large/", keyCount, []byte(strings.Repeat("v", valueBytes)))
	f.waitForVoters(f.CommitOperations(session, operations...).Version)
	measureDisk := func() (totalBytes int64) {
		for _, path := range f.listFiles(f.Members[0], "") {
			if info, err := os.Stat(path); err == nil { // The member may have just renamed the file.
				totalBytes += info.Size()
			}
		}
		return totalBytes
	}
	initialBytes := measureDisk()
	for index := range writeCount {
		f.CommitOperations(session, operations[index*keyCount/writeCount])
	}
	// Preallocating the next log file can double the directory.
	if finalBytes := measureDisk(); finalBytes > 3*initialBytes+keyCount*valueBytes {
		f.T.Errorf("%d writes grew the data directory from %d to %d bytes", writeCount, initialBytes, finalBytes)
	}
}

// checkCommitDuringSubscription makes the store's last commit while a broker connects. Eventual reads pull nothing.
func (f *fixture) checkCommitDuringSubscription() {
	writer, err := client.Dial(f.Ctx, f.Brokers[0].Endpoint)
	requireNoError(f.T, err)
	defer writer.Close()
	reader := f.openSession()
	for range 5 {
		f.KillNodes(f.Brokers[1])
		f.StartNodes(f.Brokers[1])
		var last client.Token
		subscribed := make(chan error, 1)
		go func() { subscribed <- dropResult(reader.GetMany(f.Ctx, []string{"idle"}, client.Eventual())) }()
		for last.IsZero() || len(subscribed) == 0 {
			last = f.CommitOperations(writer.NewSession(), client.PutOperation("idle", nil))
		}
		requireNoError(f.T, <-subscribed)
		waitUntil(f.Ctx, f.T, func() error {
			entry, err := reader.Get(f.Ctx, "idle", client.Eventual())
			if entry.ModifiedVersion != last.Version {
				return errors.Join(err, fmt.Errorf("the broker has version %d of the key, expected %d", entry.ModifiedVersion, last.Version))
			}
			return nil
		})
	}
}

// checkHugeTransaction has no timing assertion. TestGreedyClientDoesNotStarveAnother measures the delay.
func (f *fixture) checkHugeTransaction() {
	const operationCount = 100_000
	huge, other := f.openSession(), f.openSession()
	operations := make([]client.Operation, operationCount+1)
	for index := range operations {
		operations[index] = client.AppendOperation("huge/log", []byte{'.'})
	}
	if _, err := huge.Commit(f.Ctx, client.Txn{Operations: operations}); !errors.Is(err, client.ErrTooLarge) {
		f.T.Fatalf("%d operations returned %v, expected ErrTooLarge", len(operations), err)
	}
	result := make(chan error, 1)
	go func() { result <- dropResult(huge.Commit(f.Ctx, client.Txn{Operations: operations[1:]})) }()
	for isDone := false; !isDone; {
		isDone = len(result) > 0
		f.CommitOperations(other, client.PutOperation("huge/other", nil))
		entries, err := other.GetMany(f.Ctx, []string{"huge/log"})
		requireNoError(f.T, err)
		if size := len(entries[0].Value); size != operationCount && (size != 0 || isDone) {
			f.T.Fatalf("the value has %d bytes, expected %d, or 0 before the commit", size, operationCount)
		}
	}
	requireNoError(f.T, <-result)
}
