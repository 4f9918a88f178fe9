package operations

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/harness/testcluster"
)

const (
	jobPrefix   = "coordinated/"
	jobLeaseTTL = 20 * time.Second
)

// coordinatedJob keeps a barrier, a lease and a watch in use on every broker. In each step, every rank writes the step's number
// under its lease, passes the barrier, and reads its neighbor's number. Any error, stale number or lost key fails the test.
type coordinatedJob struct {
	deployment *deployment
	// watchedSteps holds, for each rank, the last number that its watch of its neighbor's key has delivered.
	watchedSteps []atomic.Int64
	ctx          context.Context
	stop         func()
}

func formatRankKey(rank int) string { return fmt.Sprint(jobPrefix, "rank/", rank) }

func (d *deployment) startCoordinatedJob() *coordinatedJob {
	ctx, cancel := context.WithCancel(d.Ctx)
	group, groupContext := errgroup.WithContext(ctx)
	job := &coordinatedJob{deployment: d, watchedSteps: make([]atomic.Int64, len(d.Brokers)), ctx: groupContext}
	for rank, broker := range d.Brokers {
		connection := testcluster.Dial(d.T, broker)
		group.Go(func() error { return job.runRank(connection.NewSession(), rank) })
		group.Go(func() error { return job.watchNeighbor(connection.NewSession(), rank) })
	}
	job.stop = func() {
		if groupContext.Err() != nil && ctx.Err() == nil {
			d.T.Error(context.Cause(groupContext))
		}
		cancel()
		_ = group.Wait() // The cancellation fails every call.
	}
	d.T.Cleanup(job.stop)
	job.waitForProgress()
	return job
}

func (j *coordinatedJob) getNeighborKey(rank int) string {
	return formatRankKey((rank + 1) % len(j.watchedSteps))
}

func (j *coordinatedJob) runRank(session *client.Session, rank int) error {
	lease, err := session.GrantLease(j.ctx, jobLeaseTTL)
	if err != nil {
		return err
	}
	defer lease.Close()
	for step := 1; ; step++ {
		put := client.PutWithLeaseOperation(formatRankKey(rank), []byte(strconv.Itoa(step)), lease.ID())
		_, commitErr := session.Commit(j.ctx, client.Txn{Operations: []client.Operation{put}})
		_, barrierErr := session.Barrier(j.ctx, jobPrefix+"step", rank, len(j.watchedSteps))
		entry, readErr := session.Get(j.ctx, j.getNeighborKey(rank))
		if err := errors.Join(commitErr, barrierErr, readErr, lease.Err()); err != nil {
			return fmt.Errorf("rank %d, step %d: %w", rank, step, err)
		}
		if neighborStep, _ := strconv.Atoi(string(entry.Value)); neighborStep != step && neighborStep != step+1 {
			return fmt.Errorf("rank %d read step %q after the barrier of step %d", rank, entry.Value, step)
		}
		time.Sleep(loadInterval)
	}
}

func (j *coordinatedJob) watchNeighbor(session *client.Session, rank int) error {
	for batch, err := range session.Watch(j.ctx, client.WatchKey(j.getNeighborKey(rank))) {
		if err != nil {
			return fmt.Errorf("watch of rank %d: %w", rank, err)
		}
		for _, entry := range batch.Entries {
			step, _ := strconv.ParseInt(string(entry.Value), 10, 64)
			if previous := j.watchedSteps[rank].Swap(step); step < previous {
				return fmt.Errorf("the watch of rank %d delivered step %d after step %d", rank, step, previous)
			}
		}
	}
	return nil
}

// waitForProgress returns once every watch has delivered a step that began after the call.
func (j *coordinatedJob) waitForProgress() {
	d := j.deployment
	for rank := range j.watchedSteps {
		expected := j.watchedSteps[rank].Load() + 3
		waitUntil(d.Ctx, d.T, func() error {
			requireNoError(d.T, context.Cause(j.ctx))
			if step := j.watchedSteps[rank].Load(); step < expected {
				return fmt.Errorf("the watch of rank %d is at step %d, expected %d", rank, step, expected)
			}
			return nil
		})
	}
}
