package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/valkey-io/valkey-go"

	"holloway.example/rootcast/internal/model/kv"
)

const (
	// versionKey counts the commits.
	versionKey = "bench/version"
	// writerCount is the number of connections that each have one batch in flight, since WAITAOF blocks its connection.
	// One has the lowest latency, and more have a higher rate, so all but the first wait for a queue of backlogCommitCount.
	writerCount             = 8
	backlogCommitCount      = 512
	waitTimeoutMilliseconds = 1
	// A batch takes no further commit once it has this many operations.
	maxBatchOperationCount = 4096
	// A stored value ends with a tag of tagBytes: the ID of its batch, above commitIndexBits that have the index of its commit.
	tagBytes        = 8
	commitIndexBits = 16
)

// committer sends all waiting commits in one transaction, with one WAITAOF. Versions thus cost the server one command for each batch.
// It is safe for concurrent use.
type committer struct {
	queue chan *commit
	// backlog wakes a writer other than the first.
	backlog chan struct{}
	// replicaCount replicas form a majority with the primary.
	replicaCount int
	keys         keyIndex
	lastBatchID  atomic.Uint64
	batches      sync.Map // ID -> *batch
}

type commit struct {
	// operations has values with room for a tag.
	operations []kv.Operation
	// finished receives the commit's tag.
	finished chan uint64
}

// batch is immutable once finished is closed.
type batch struct {
	finished     chan struct{}
	firstVersion uint64
	err          error
}

func (c *committer) start(ctx context.Context, writers *sync.WaitGroup, client valkey.Client, replicaCount int) {
	c.queue, c.backlog, c.replicaCount = make(chan *commit, maxBatchOperationCount), make(chan struct{}), replicaCount
	for index := range writerCount {
		writers.Go(func() {
			connection, release := client.Dedicate()
			defer release()
			for ctx.Err() == nil {
				if commits := c.takeCommits(ctx, index == 0); len(commits) > 0 {
					c.sendBatch(ctx, connection, commits)
				}
			}
		})
	}
}

// takeCommits waits for a commit or a backlog, and returns the queued commits, which may be none.
func (c *committer) takeCommits(ctx context.Context, isFirstWriter bool) (commits []*commit) {
	queue, operationCount := c.queue, 0
	if !isFirstWriter {
		queue = nil
	}
	select {
	case first := <-queue:
		commits, operationCount = append(commits, first), len(first.operations)
	case <-c.backlog:
	case <-ctx.Done():
		return nil
	}
	for operationCount < maxBatchOperationCount {
		select {
		case next := <-c.queue:
			commits, operationCount = append(commits, next), operationCount+len(next.operations)
		default:
			return commits
		}
	}
	return commits
}

func (c *committer) sendBatch(ctx context.Context, connection valkey.DedicatedClient, commits []*commit) {
	id, sent := c.lastBatchID.Add(1), &batch{finished: make(chan struct{})}
	c.batches.Store(id, sent)
	builder := connection.B()
	commands := valkey.Commands{builder.Multi().Build(), builder.Incrby().Key(versionKey).Increment(int64(len(commits))).Build()}
	var pairs []string
	flushPuts := func() {
		if len(pairs) > 0 {
			commands, pairs = append(commands, builder.Arbitrary("MSET").Args(pairs...).Build()), nil
		}
	}
	for index, next := range commits {
		for _, operation := range next.operations {
			if operation.Kind == kv.OperationPut {
				c.keys.addKey(operation.Key)
				pairs = append(pairs, operation.Key, valkey.BinaryString(binary.LittleEndian.AppendUint64(operation.Value, id<<commitIndexBits|uint64(index))))
			} else if keys := c.keys.removePrefix(operation.Key); len(keys) > 0 {
				flushPuts()
				commands = append(commands, builder.Unlink().Key(keys...).Build())
			}
		}
	}
	flushPuts()
	replies := connection.DoMulti(ctx, append(commands, builder.Exec().Build(), buildReceiptWait(connection, c.replicaCount))...)
	lastVersion, err := parseTransactionReply(replies[len(commands)])
	sent.firstVersion = lastVersion + 1 - uint64(len(commits))
	sent.err = errors.Join(err, waitForSyncs(ctx, connection, c.replicaCount))
	close(sent.finished)
	for index, next := range commits {
		next.finished <- id<<commitIndexBits | uint64(index)
	}
}

// parseTransactionReply returns the result of the transaction's first command, unless any command failed.
func parseTransactionReply(reply valkey.ValkeyResult) (uint64, error) {
	results, err := reply.ToArray()
	for _, result := range results {
		err = errors.Join(err, result.Error())
	}
	if err != nil {
		return 0, err
	}
	return results[0].AsUint64()
}

// buildReceiptWait returns the WAIT that precedes waitForSyncs. A replica answers the first request for its offsets before it syncs.
func buildReceiptWait(connection valkey.DedicatedClient, replicaCount int) valkey.Completed {
	return connection.B().Wait().Numreplicas(int64(replicaCount)).Timeout(waitTimeoutMilliseconds).Build()
}

// waitForSyncs returns when the primary and replicaCount replicas have synced the connection's writes.
// Each WAITAOF requests the replicas' offsets, which they otherwise report only once a second.
func waitForSyncs(ctx context.Context, connection valkey.DedicatedClient, replicaCount int) error {
	for {
		command := connection.B().Waitaof().Numlocal(1).Numreplicas(int64(replicaCount)).Timeout(waitTimeoutMilliseconds).Build()
		counts, err := connection.Do(ctx, command).AsIntSlice()
		if err != nil || len(counts) == 2 && counts[0] >= 1 && counts[1] >= int64(replicaCount) {
			return err
		}
	}
}

// commitOperations implements target.Session.Commit.
func (c *committer) commitOperations(ctx context.Context, operations []kv.Operation) (uint64, error) {
	queued := &commit{operations: slices.Clone(operations), finished: make(chan uint64, 1)}
	for index := range queued.operations {
		operation := &queued.operations[index]
		if operation.Kind != kv.OperationPut && operation.Kind != kv.OperationDeletePrefix {
			return 0, fmt.Errorf("operation kind %d is not supported", operation.Kind)
		}
		operation.Key, operation.Value = strings.Clone(operation.Key), append(make([]byte, 0, len(operation.Value)+tagBytes), operation.Value...)
	}
	select {
	case c.queue <- queued:
	case <-ctx.Done():
		return 0, context.Cause(ctx)
	}
	if len(c.queue) >= backlogCommitCount {
		select {
		case c.backlog <- struct{}{}:
		default:
		}
	}
	select {
	case tag := <-queued.finished:
		return c.findVersion(ctx, tag)
	case <-ctx.Done():
		return 0, context.Cause(ctx)
	}
}

// findVersion returns the version of the commit that has tag, once that is durable.
func (c *committer) findVersion(ctx context.Context, tag uint64) (uint64, error) {
	stored, _ := c.batches.Load(tag >> commitIndexBits)
	sent, isKnown := stored.(*batch)
	if !isKnown {
		return 0, fmt.Errorf("no batch has the tag %#x", tag)
	}
	// A receive that does not block takes no lock, unlike a select on the context that many sessions share.
	select {
	case <-sent.finished:
	default:
		select {
		case <-sent.finished:
		case <-ctx.Done():
			return 0, context.Cause(ctx)
		}
	}
	return sent.firstVersion + tag%(1<<commitIndexBits), sent.err
}
