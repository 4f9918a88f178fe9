package promises

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/platform/poll"
)

const (
	// auditUser always has a grant for markerPrefix.
	auditUser   = 54321
	quotaPrefix = "limited/"
	quotaBytes  = 20_000
)

// changePolicy returns once the command has succeeded.
func (a *audit) changePolicy(arguments ...string) {
	output, unknownCount := a.repeatAdminCommand(arguments...)
	a.updateLocked(func() { a.maxUnseenVersions += unknownCount })
	if output != "" {
		token, err := client.ParseToken(output)
		a.reportError("the token of a policy change", err)
		a.updateLocked(func() { a.otherVersions = append(a.otherVersions, token.Version) })
	}
}

// runQuotaWrites keeps quotaPrefix near its quota.
func (w *worker) runQuotaWrites(load context.Context) {
	for poll.Sleep(load, 10*time.Millisecond) {
		operation := write{pickElement(w.random, []writeKind{putKind, appendKind, deleteKind}), fmt.Sprint(quotaPrefix, w.random.IntN(12)), w.random.IntN(5000)}
		if w.allowedError = client.ErrQuotaExceeded; operation.kind == deleteKind {
			w.allowedError = nil
		}
		w.sendCommitWith("Commit under a quota", w.session.Commit, &commitRecord{id: w.lastCommitID.Add(1), writes: []write{operation}})
	}
}

// grantCycle is one grant of a new prefix, its use and its revocation.
type grantCycle struct {
	prefix               string
	hasRevocationStarted atomic.Bool

	mutex   sync.Mutex
	commits []*commitRecord
	// maxReadVersion is the highest modified version that the user has read or watched.
	maxReadVersion uint64
}

func (c *grantCycle) checkDenial(w *worker, label string, err error) {
	if errors.Is(err, client.ErrPermissionDenied) && !c.hasRevocationStarted.Load() {
		w.T.Errorf("%s under %q was denied after the grant had returned: %v", label, c.prefix, err)
	}
}

func (c *grantCycle) runCalls(ctx context.Context, w *worker) {
	key := c.prefix + "key"
	for poll.Sleep(ctx, 5*time.Millisecond) {
		read := w.readKeys("User GetMany", key)
		c.checkDenial(w, read.label, read.err)
		commit := &commitRecord{id: w.lastCommitID.Add(1), writes: []write{{putKind, key, 20}}}
		w.sendCommitWith("User Commit", w.session.Commit, commit)
		c.checkDenial(w, commit.label, commit.err)
		c.mutex.Lock()
		c.commits, c.maxReadVersion = append(c.commits, commit), max(c.maxReadVersion, read.keys[key].modifiedVersion)
		c.mutex.Unlock()
	}
}

// runWatch returns once the revocation has ended the watch.
func (c *grantCycle) runWatch(w *worker) {
	for batch, err := range w.session.Watch(w.Ctx, client.WatchPrefix(c.prefix)) {
		if c.checkDenial(w, "Watch", err); err != nil && !errors.Is(err, client.ErrPermissionDenied) {
			w.reportError("a user's watch", err)
		}
		c.mutex.Lock()
		for _, entry := range batch.Entries {
			c.maxReadVersion = max(c.maxReadVersion, entry.ModifiedVersion)
		}
		c.mutex.Unlock()
	}
}

// runGrants requires that a grant is usable at once, and that nothing is written or newly read after its revocation.
func (w *worker) runGrants(load context.Context) {
	var connections []*client.Client
	for _, broker := range w.Brokers {
		connection, err := client.DialAsUser(w.Ctx, auditUser, broker.Endpoint)
		if w.reportError("DialAsUser", err) {
			return
		}
		w.T.Cleanup(func() { _ = connection.Close() })
		connections = append(connections, connection)
	}
	for load.Err() == nil {
		w.runGrantCycle(connections)
		w.countCall("Grant cycles")
	}
}

func (w *worker) runGrantCycle(connections []*client.Client) {
	cycle := &grantCycle{prefix: fmt.Sprintf("granted/%d/", w.lastCommitID.Add(1))}
	w.changePolicy("grant", fmt.Sprint(auditUser), cycle.prefix)
	ctx, stopCalls := context.WithCancel(w.Ctx)
	defer stopCalls()
	var users sync.WaitGroup
	for _, connection := range connections {
		user := w.newWorker(w.random.Uint64())
		user.session, user.allowedError = connection.NewSession(), client.ErrPermissionDenied
		if w.random.IntN(3) == 0 {
			users.Go(func() { cycle.runWatch(user) })
		} else {
			users.Go(func() { cycle.runCalls(ctx, user) })
		}
	}
	time.Sleep(time.Duration(w.random.IntN(400)) * time.Millisecond)
	cycle.hasRevocationStarted.Store(true)
	w.changePolicy("revoke", fmt.Sprint(auditUser), cycle.prefix)
	revokedTime := time.Now()
	var later *commitRecord
	for (later == nil || later.err != nil) && w.Ctx.Err() == nil {
		later = &commitRecord{id: w.lastCommitID.Add(1), writes: []write{{putKind, cycle.prefix + "key", 30}}}
		w.sendCommit(later)
	}
	time.Sleep(200 * time.Millisecond)
	stopCalls()
	users.Wait()
	if w.Ctx.Err() != nil {
		return
	}
	for _, commit := range cycle.commits {
		if commit.revokedVersion = later.version; commit.start.After(revokedTime) {
			commit.revokedVersion = 1
		}
	}
	if cycle.maxReadVersion >= later.version {
		w.T.Errorf("the user read version %d of %q, and version %d followed the revocation", cycle.maxReadVersion, cycle.prefix, later.version)
	}
}
