package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/harness/checker"
	"holloway.example/rootcast/internal/platform/poll"
)

const (
	leaseSessionCount = 3
	// A watcher stalls for up to maxStallTime after one batch in stallInterval.
	stallInterval = 40
	maxStallTime  = time.Second
)

// watchers is the watches of a Load, which end after its sessions.
type watchers struct {
	running sync.WaitGroup
	cancel  context.CancelFunc
	// probeVersions holds the version of each watcher whose target has the probe's key.
	probeVersions []*atomic.Uint64
	// followerCount counts the followers that have not read the end of their stream.
	followerCount atomic.Int32
}

// startWatchersAndLeases watches each target through two clients, so that watchers at different versions share feeds.
func (l *Load) startWatchersAndLeases() {
	ctx, cancel := context.WithCancel(context.Background())
	l.watchers.cancel = cancel
	l.sessions.Go(func() { l.runStreams(ctx) })
	if !l.config.HasPreviousRelease {
		l.watchers.running.Go(func() { l.runFollower(ctx, l.workload.NewQueueCursor(), l.followThroughClient) })
	}
	for range 2 {
		for index, mirror := range l.workload.NewMirrors() {
			id, version := l.allocateSessionID(), l.watchers.allocateVersion(index)
			l.watchers.running.Go(func() { l.runWatcher(ctx, id, mirror, version) })
		}
	}
	for range leaseSessionCount {
		l.sessions.Go(func() { l.runLeases(l.allocateSessionID()) })
	}
	l.startDrivers(ctx)
}

// allocateVersion returns where the watcher of the mirror at mirrorIndex stores its version.
func (w *watchers) allocateVersion(mirrorIndex int) *atomic.Uint64 {
	version := new(atomic.Uint64)
	if mirrorIndex == 0 {
		w.probeVersions = append(w.probeVersions, version)
	}
	return version
}

// runWatcher runs one watch through all faults. Its last operation never returns.
func (l *Load) runWatcher(ctx context.Context, id checker.SessionID, mirror *checker.Mirror, version *atomic.Uint64) {
	random := rand.New(rand.NewPCG(l.config.Seed, uint64(id)))
	session := drawElement(random, l.allClients).NewSession()
	operation := l.recorder.Begin(id, mirror.BuildRequest(), 0)
	for batch, err := range session.Watch(ctx, mirror.Target, client.Eventual()) {
		if err != nil {
			l.reportWatchEnd(ctx, mirror.Target.Key, err)
			return
		}
		l.recorder.Finish(operation, mirror.ApplyBatch(batch.Snapshot, batch.IsReset, batch.Entries))
		if version.Store(batch.Snapshot.Version); random.IntN(stallInterval) == 0 {
			poll.Sleep(ctx, drawDuration(random, maxStallTime))
		}
		operation = l.recorder.Begin(id, mirror.BuildRequest(), 0)
	}
}

// reportWatchEnd fails the run unless the load itself ended the watch.
func (l *Load) reportWatchEnd(ctx context.Context, key string, err error) {
	if ctx.Err() == nil && !errors.Is(err, client.ErrClosed) {
		l.reportError(fmt.Errorf("watch of %q ended: %w", key, err))
	}
}

// finishWatchers requires that the watchers receive one last change, and ends them.
func (l *Load) finishWatchers(ctx context.Context) error {
	defer l.watchers.running.Wait()
	defer l.watchers.cancel()
	probe := l.recorder.Begin(l.allocateSessionID(), l.workload.BuildFinalWatchedWrite(), l.config.RecoveryTimeout)
	l.executeCall(l.allClients[0].NewSession(), probe)
	for _, version := range l.watchers.probeVersions {
		waitUntil(ctx, l.config.RecoveryTimeout, func() bool { return version.Load() >= probe.Token.Version })
		if version.Load() < probe.Token.Version {
			return fmt.Errorf("a watcher is at version %d, %v after a change at version %d", version.Load(), l.config.RecoveryTimeout, probe.Token.Version)
		}
	}
	waitUntil(ctx, l.config.RecoveryTimeout, func() bool { return l.watchers.followerCount.Load() == 0 })
	if count := l.watchers.followerCount.Load(); count > 0 {
		return fmt.Errorf("%d followers have not read the end of their stream within %v", count, l.config.RecoveryTimeout)
	}
	return nil
}

func (l *Load) runLeases(id checker.SessionID) {
	random := rand.New(rand.NewPCG(l.config.Seed, uint64(id)))
	session := drawElement(random, l.allClients).NewSession()
	l.runLeaseScript(id, random, func(operation *checker.Operation) { l.executeCall(session, operation) })
}

// runLeaseScript runs a checker.LeaseScript until the load has stopped and the last lease has ended.
func (l *Load) runLeaseScript(id checker.SessionID, random *rand.Rand, executeCall func(*checker.Operation)) {
	script := checker.NewLeaseScript(random, !l.config.HasPreviousRelease)
	runCall := func(operation *checker.Operation) {
		executeCall(operation)
		script.Learn(operation)
		time.Sleep(drawDuration(random, checker.LeaseCallInterval))
	}
	for {
		operation := l.beginCall(id, script.Next(false), drawElement(random, callTimeouts))
		if operation == nil {
			break
		}
		runCall(operation)
	}
	isHealed := l.hasHealed()
	for deadline := time.Now().Add(l.config.RecoveryTimeout); isHealed && !script.IsIdle(); {
		if runCall(l.recorder.Begin(id, script.Next(true), l.config.RecoveryTimeout)); !script.IsIdle() && time.Now().After(deadline) {
			l.reportError(fmt.Errorf("the abandoned lease of session %d did not expire within %v", id, l.config.RecoveryTimeout))
			return
		}
	}
}

func (l *Load) reportError(err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.err = errors.Join(l.err, err)
}

func renewLease(ctx context.Context, session *client.Session, id client.LeaseID) error {
	lease, err := session.ResumeLease(ctx, id)
	if err == nil {
		lease.Close()
	}
	return err
}
