package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"strings"

	"holloway.example/rootcast/client"
)

// runScheduler waits for its turn, and then requeues the jobs of dead workers. It acts on
// the state and not on events, so it also finds workers that died while no scheduler was active.
func runScheduler(ctx context.Context, session *client.Session, lease *client.Lease) error {
	log.Print("standing by")
	lock, err := session.Lock(ctx, schedulerLock, lease)
	if err != nil {
		return err
	}
	log.Printf("active with fencing token %d", lock.FencingToken())
	keys := map[string]bool{}
	for batch, err := range session.Watch(ctx, client.WatchPrefix(workersPrefix)) {
		if err != nil {
			return err
		}
		for _, entry := range batch.Entries {
			if delete(keys, entry.Key); entry.Found {
				keys[entry.Key] = true
			}
		}
		for key := range keys {
			prefix, job, isJob := strings.Cut(key, jobsInfix)
			if isJob && !keys[prefix+aliveSuffix] {
				err = errors.Join(err, requeueJob(ctx, session, lock, strings.TrimPrefix(prefix, workersPrefix), job, batch.Snapshot))
			}
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

// requeueJob moves the only job of a dead worker back, as of snapshot. It keeps its name, and so its position in the queue.
func requeueJob(ctx context.Context, session *client.Session, lock *client.Lock, worker, job string, snapshot client.Token) error {
	_, err := session.Commit(ctx, client.Txn{
		Conditions: []client.Condition{lock.IfHeld(), client.IfPrefixUnchangedSince(workersPrefix+worker+"/", snapshot.Version)},
		Operations: []client.Operation{client.MoveOperation(workersPrefix+worker+jobsInfix, pendingPrefix, client.AllKeys), buildEvent("requeued", job, worker)},
	})
	failure, isConditionFailure := errors.AsType[*client.ConditionError](err)
	switch {
	case err == nil:
		log.Printf("worker %q died: requeued job %q", worker, job)
	case isConditionFailure && failure.Index == 0:
		return fmt.Errorf("deposed: %w", err)
	case isConditionFailure:
		return nil // The next batch has the change.
	}
	return err
}
