// Command scheduler elects a leader, which requeues every job that has a dead rank.
//
//	scheduler/leader            the leader's name, under its lease
//	job/ID/attempt              the current attempt
//	job/ID/ATTEMPT/state/RANK   "running" or "finished"
//	job/ID/ATTEMPT/alive/RANK   under the rank's lease
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"holloway.example/rootcast/client"
)

const (
	leaderKey   = "scheduler/leader"
	leaderTTL   = 30 * time.Second
	dialTimeout = 10 * time.Second
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: ROOTCAST_ENDPOINT=SOCKET scheduler NAME")
	}
	log.SetOutput(os.Stdout)
	log.SetPrefix(os.Args[1] + " ")
	log.Fatal(runScheduler(context.Background(), os.Getenv("ROOTCAST_ENDPOINT"), os.Args[1]))
}

// runScheduler returns once it is no longer the leader. A service manager would restart it.
func runScheduler(ctx context.Context, endpoint, name string) error {
	dialCtx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	store, err := client.Dial(dialCtx, endpoint)
	if err != nil {
		return err
	}
	defer store.Close()
	session := store.NewSession()
	lease, err := session.GrantLease(ctx, leaderTTL)
	if err != nil {
		return err
	}
	ctx, cancel = context.WithCancel(ctx)
	defer cancel()
	go func() {
		<-lease.Done()
		cancel()
	}()
	fence, err := waitForLeadership(ctx, session, lease, name)
	if err == nil {
		log.Printf("elected at version %d", fence.Version)
		err = superviseJobs(ctx, session, fence)
	}
	return errors.Join(err, lease.Err())
}

// waitForLeadership returns a condition that holds only while this process is the leader. A paused
// process can lose its lease between checking it and writing, so every write carries the condition.
//
// The condition's Version is the fencing token for writes to other systems. The lease's ID is not,
// because a standby's lease can be older than that of the leader it replaces.
func waitForLeadership(ctx context.Context, session *client.Session, lease *client.Lease, name string) (client.Condition, error) {
	for batch, err := range session.Watch(ctx, client.WatchKey(leaderKey)) {
		if err != nil {
			return client.Condition{}, err
		}
		if len(batch.Entries) > 0 && batch.Entries[0].Found {
			log.Printf("standing by for %q", batch.Entries[0].Value)
			continue
		}
		result, err := session.Commit(ctx, client.Txn{
			Conditions: []client.Condition{client.IfAbsent(leaderKey)},
			Operations: []client.Operation{client.PutWithLeaseOperation(leaderKey, []byte(name), lease.ID())},
		})
		if !errors.Is(err, client.ErrConditionFailed) {
			return client.IfVersion(leaderKey, result.Token.Version), err
		}
	}
	return client.Condition{}, ctx.Err()
}

// superviseJobs acts on the state and not on events, so it also finds ranks that died while there was no leader.
func superviseJobs(ctx context.Context, session *client.Session, fence client.Condition) error {
	values := map[string]string{}
	for batch, err := range session.Watch(ctx, client.WatchPrefix("job/")) {
		if err != nil {
			return err
		}
		if batch.IsReset {
			clear(values)
		}
		for _, entry := range batch.Entries {
			if entry.Found {
				values[entry.Key] = string(entry.Value)
			} else {
				delete(values, entry.Key)
			}
		}
		for _, entry := range batch.Entries {
			if rank, isRank := parseRankKey(entry.Key); isRank && rank.isDead(values) {
				if err := requeueJob(ctx, session, fence, rank); err != nil {
					return err
				}
			}
		}
	}
	return ctx.Err()
}

type rankID struct{ job, attempt, rank string }

func parseRankKey(key string) (rank rankID, isRank bool) {
	components := strings.Split(key, "/")
	if len(components) != 5 || strings.Contains(key, "//") {
		return rankID{}, false
	}
	return rankID{job: components[1], attempt: components[2], rank: components[4]}, true
}

func (r rankID) formatPrefix() string { return "job/" + r.job + "/" + r.attempt + "/" }

func (r rankID) isDead(values map[string]string) bool {
	_, isAlive := values[r.formatPrefix()+"alive/"+r.rank]
	return !isAlive && values[r.formatPrefix()+"state/"+r.rank] == "running"
}

// requeueJob starts the next attempt once, however many ranks of this one die.
func requeueJob(ctx context.Context, session *client.Session, fence client.Condition, dead rankID) error {
	attemptKey := "job/" + dead.job + "/attempt"
	result, err := session.Commit(ctx, client.Txn{
		Conditions: []client.Condition{fence, client.IfValue(attemptKey, []byte(dead.attempt))},
		// The deletion also aborts the attempt's barriers and launchers.
		Operations: []client.Operation{client.AddOperation(attemptKey, 1), client.DeletePrefixOperation(dead.formatPrefix())},
	})
	failure, isConditionFailure := errors.AsType[*client.ConditionError](err)
	switch {
	case err == nil:
		log.Printf("rank %q of job %q died: requeued as attempt %d", dead.rank, dead.job, result.Sums[0])
	case isConditionFailure && failure.Index == 0:
		return fmt.Errorf("deposed: %w", err)
	case !isConditionFailure:
		return err
	}
	return nil
}
