// Command scheduler runs a queue of shell commands. Any process may be killed: no job is lost, no two live workers
// hold the same job, and each job finishes once. A job whose worker dies runs again.
//
//	queue/pending/JOB               a command. JOB is a sequential key, so the oldest sorts first
//	queue/workers/WORKER/alive      under the worker's lease
//	queue/workers/WORKER/jobs/JOB   the job that the worker has claimed
//	queue/finished/JOB              a job that has ended
//	queue/scheduler/                the lock that the active scheduler holds
//	queue/events/                   a log of "started", "succeeded", "failed" and "requeued", each with its JOB and WORKER
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"time"

	"holloway.example/rootcast/client"
)

const (
	pendingPrefix  = "queue/pending/"
	finishedPrefix = "queue/finished/"
	workersPrefix  = "queue/workers/"
	eventsPrefix   = "queue/events/"
	aliveSuffix    = "/alive"
	jobsInfix      = "/jobs/"
	schedulerLock  = "queue/scheduler"

	dialTimeout = 10 * time.Second
)

// role runs until it fails or ctx ends, which happens when lease may have ended.
type role func(ctx context.Context, session *client.Session, lease *client.Lease) error

func main() {
	ttl := flag.Duration("ttl", 10*time.Second, "time after which a silent process counts as dead")
	flag.Parse()
	run := map[string]role{"schedule": runScheduler, "work": runWorker}[flag.Arg(0)]
	if run == nil || flag.NArg() != 1 {
		log.Fatal("usage: ROOTCAST_ENDPOINT=SOCKET scheduler [-ttl DURATION] schedule|work")
	}
	log.SetOutput(os.Stdout)
	// A service manager would restart the process.
	log.Fatal(runUnderLease(context.Background(), os.Getenv("ROOTCAST_ENDPOINT"), *ttl, run))
}

func runUnderLease(ctx context.Context, endpoint string, ttl time.Duration, run role) error {
	dialCtx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	store, err := client.Dial(dialCtx, endpoint)
	if err != nil {
		return err
	}
	defer store.Close()
	session := store.NewSession()
	lease, err := session.GrantLease(ctx, ttl)
	if err != nil {
		return err
	}
	ctx, cancel = context.WithCancel(ctx)
	defer cancel()
	go func() {
		<-lease.Done()
		cancel()
	}()
	return errors.Join(run(ctx, session, lease), lease.Err())
}

// buildEvent returns the operation that logs a transition. It is part of the commit that makes the transition.
func buildEvent(transition, job, worker string) client.Operation {
	return client.PutSequentialOperation(eventsPrefix, fmt.Append(nil, transition, " ", job, " ", worker))
}
