package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path"
	"slices"
	"syscall"

	"holloway.example/rootcast/client"
)

// jobWrapperScript runs the job in $1, and kills its process group when standard input closes: once the job has ended
// or was canceled, or the worker has died. Otherwise the job's children could run beside its next attempt.
const jobWrapperScript = `exec 3<&0 </dev/null; ( (read -r _ <&3; kill -KILL 0) & ); exec sh -c "$1" 3<&-`

type worker struct {
	session *client.Session
	// name is the lease's ID, so no later process has it.
	name string
	// isAlive holds until the lease ends. A paused process can lose its lease between checking it and writing, so every commit has this condition.
	isAlive client.Condition
}

func runWorker(ctx context.Context, session *client.Session, lease *client.Lease) error {
	w := worker{session: session, name: fmt.Sprint(lease.ID())}
	registration := client.PutWithLeaseOperation(workersPrefix+w.name+aliveSuffix, nil, lease.ID())
	result, err := session.Commit(ctx, client.Txn{Operations: []client.Operation{registration}})
	if err != nil {
		return err
	}
	w.isAlive = client.IfVersion(registration.Key, result.Token.Version)
	log.Printf("worker %s is ready", w.name)
	// After any error the process exits, and the scheduler requeues what it may have claimed.
	for {
		key, err := w.claimJob(ctx)
		if err == nil {
			err = w.runJob(ctx, key)
		}
		if err != nil {
			return err
		}
	}
}

func (w *worker) formatPrefix() string { return workersPrefix + w.name + jobsInfix }

func (w *worker) commitOperations(ctx context.Context, operations ...client.Operation) (client.CommitResult, error) {
	return w.session.Commit(ctx, client.Txn{Conditions: []client.Condition{w.isAlive}, Operations: operations})
}

// claimJob waits for the oldest job, and returns its new key. Claims never conflict.
func (w *worker) claimJob(ctx context.Context) (key string, err error) {
	for {
		result, err := w.commitOperations(ctx, client.MoveOperation(pendingPrefix, w.formatPrefix(), 1))
		if err != nil {
			return "", err
		}
		if keys := result.Results[0].Keys; len(keys) > 0 {
			return keys[0], nil
		}
		for batch, err := range w.session.WatchAfter(ctx, client.WatchPrefix(pendingPrefix), result.Token) {
			if err != nil {
				return "", err
			}
			if slices.ContainsFunc(batch.Entries, func(entry client.Entry) bool { return entry.Found }) {
				break
			}
		}
	}
}

func (w *worker) runJob(ctx context.Context, key string) error {
	job := path.Base(key)
	entry, err := w.session.Get(ctx, key)
	if err != nil {
		return err
	}
	if _, err := w.commitOperations(ctx, buildEvent("started", job, w.name)); err != nil {
		return err
	}
	command := exec.CommandContext(ctx, "sh", "-c", jobWrapperScript, "sh", string(entry.Value))
	command.Stdout, command.Stderr, command.SysProcAttr = os.Stdout, os.Stderr, &syscall.SysProcAttr{Setpgid: true}
	if _, err := command.StdinPipe(); err != nil {
		return err
	}
	outcome := "succeeded"
	if command.Run() != nil {
		outcome = "failed"
	}
	_, err = w.commitOperations(ctx, client.MoveOperation(w.formatPrefix(), finishedPrefix, client.AllKeys), buildEvent(outcome, job, w.name))
	return err
}
