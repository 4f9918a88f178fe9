package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/harness/checker"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/platform/poll"
)

const (
	keyPrefix = "faults/"
	// sessionCount is the number of sessions that last as long as the load. Each waits for its last call.
	sessionCount = 12
	maxThinkTime = 12 * time.Millisecond
	// moveInterval is the mean number of a session's calls between its moves to another client.
	moveInterval = 10
	// Short sessions start at a fixed rate, so that calls keep arriving while others are blocked.
	shortSessionInterval  = 10 * time.Millisecond
	shortSessionCallCount = 2
	maxShortSessionCount  = 256

	defaultRecoveryTimeout = 30 * time.Second
	// progressDuration is the least time for which the load continues on a healed cluster.
	progressDuration = time.Second
	// deadlineSlack is how late a call may return. It covers the scheduling of this process on a loaded machine.
	deadlineSlack = 2 * time.Second
)

// callTimeouts are the timeouts before healing. Short ones leave outcomes unknown, and long ones allow retries.
var callTimeouts = []time.Duration{20 * time.Millisecond, 200 * time.Millisecond, 200 * time.Millisecond, time.Second, 3 * time.Second}

// LoadConfig describes a Load.
type LoadConfig struct {
	// Endpoints are the sockets of the brokers.
	Endpoints []string
	Seed      uint64
	// Clock must differ between the Loads of one store.
	Clock checker.ClockID
	// RecoveryTimeout bounds each wait of a healed cluster: for its members, and for each call. Zero selects 30 s.
	RecoveryTimeout time.Duration
	// Drivers holds a command for each further client implementation. See driver.
	Drivers []string
	// AbandonsArrivals adds barrier calls that end early after the faults have healed, which takes about 6 s.
	AbandonsArrivals bool
	// HasPreviousRelease limits the load to the operations that the previous release has.
	HasPreviousRelease bool
}

// Load runs the checker's workload through the public client, and records it.
type Load struct {
	config    LoadConfig
	startTime time.Time
	workload  *checker.Workload
	recorder  *checker.Recorder
	// directClients has a client for each endpoint. allClients adds those that fail over between endpoints.
	directClients, allClients []*client.Client
	monitor                   *monitor

	sessions      sync.WaitGroup
	watchers      watchers
	lastSessionID atomic.Uint32
	// lastCommitStart is the highest start time of a successful commit, as a time since startTime.
	lastCommitStart atomic.Int64

	mutex    sync.Mutex
	isHealed bool
	// stopTime is when Finish began to stop the sessions. Sessions continue while ranks wait for them at a barrier.
	stopTime           time.Time
	isStopped          bool
	barrierWaiterCount int
	waiterCountsByName map[string]int
	err                error
}

// DialLoad connects to the brokers. The caller must call Close.
func DialLoad(ctx context.Context, config LoadConfig) (*Load, error) {
	config.RecoveryTimeout = cmp.Or(config.RecoveryTimeout, defaultRecoveryTimeout)
	ctx, cancel := context.WithTimeout(ctx, config.RecoveryTimeout)
	defer cancel()
	longSessionCount := sessionCount + pipelinedSessionCount + driverSessionCount*len(config.Drivers)
	// That group consists of blocking Go sessions. The others are the last of each driver.
	allgatherGroups := []int{2}
	for index := range config.Drivers {
		allgatherGroups = append(allgatherGroups, checker.FindGroup(checker.SessionID(longSessionCount-1-index*driverSessionCount)))
	}
	if config.HasPreviousRelease {
		allgatherGroups = nil
	}
	load := &Load{
		config: config, startTime: time.Now(), waiterCountsByName: map[string]int{},
		workload: checker.NewWorkload(checker.WorkloadConfig{
			Seed: config.Seed, Prefix: keyPrefix, Clock: config.Clock,
			SessionCount: longSessionCount, OmitsLevel7Kinds: config.HasPreviousRelease, HasFences: true,
			AllgatherGroups: allgatherGroups,
		}),
	}
	load.recorder = checker.NewRecorder(config.Clock, load.readTime)
	load.lastSessionID.Store(uint32(longSessionCount - 1))
	for index := range config.Endpoints {
		rotated := slices.Concat(config.Endpoints[index:], config.Endpoints[:index])
		for _, paths := range [][]string{rotated, rotated[:1]} {
			connected, err := client.Dial(ctx, paths...)
			if err != nil {
				load.closeClients()
				return nil, err
			}
			load.allClients = append(load.allClients, connected)
		}
		load.directClients = append(load.directClients, load.allClients[len(load.allClients)-1])
	}
	load.monitor = startMonitor(load.directClients, config.RecoveryTimeout)
	return load, nil
}

// Close ends all calls, and waits for the sessions.
func (l *Load) Close() {
	l.mutex.Lock()
	l.isStopped = true
	l.mutex.Unlock()
	l.closeClients()
	l.sessions.Wait()
	if l.watchers.cancel != nil {
		l.watchers.cancel()
	}
	l.watchers.running.Wait()
	l.monitor.stop()
}

func (l *Load) closeClients() {
	for _, connected := range l.allClients {
		_ = connected.Close()
	}
}

func (l *Load) readTime() time.Duration { return time.Since(l.startTime) }

// History returns the calls so far.
func (l *Load) History() checker.History { return l.recorder.History() }

// Start starts the sessions.
func (l *Load) Start() {
	l.startWatchersAndLeases()
	for index := range gatewayReadKindCount * gatewaySessionCount {
		l.sessions.Go(func() { l.runGatewaySession(l.allocateSessionID(), index/gatewaySessionCount) })
	}
	l.sessions.Go(l.runPipeline)
	if !l.config.HasPreviousRelease {
		for range lockSessionCount {
			l.sessions.Go(func() { l.runLockContender(l.allocateSessionID()) })
		}
	}
	for id := range checker.SessionID(sessionCount) {
		l.sessions.Go(func() { l.runSession(id, -1) })
	}
	l.sessions.Go(func() {
		slots := make(chan struct{}, maxShortSessionCount)
		for !l.hasStopped() {
			slots <- struct{}{}
			l.sessions.Go(func() {
				l.runSession(l.allocateSessionID(), shortSessionCallCount)
				<-slots
			})
			time.Sleep(shortSessionInterval)
		}
	})
}

func (l *Load) allocateSessionID() checker.SessionID {
	return checker.SessionID(l.lastSessionID.Add(1))
}

// runSession makes callCount calls, or calls until the load stops if callCount is negative.
func (l *Load) runSession(id checker.SessionID, callCount int) {
	random := rand.New(rand.NewPCG(l.config.Seed, uint64(id)))
	session := drawElement(random, l.allClients).NewSession()
	for ; callCount != 0; callCount-- {
		operation := l.beginCall(id, l.workload.Next(id), drawElement(random, callTimeouts))
		if operation == nil {
			return
		}
		l.executeCall(session, operation)
		var err error
		if session, err = l.drawNextSession(random, session); err != nil {
			l.reportError(fmt.Errorf("move session %d to another broker: %w", id, err))
			return
		}
		time.Sleep(drawDuration(random, maxThinkTime))
	}
}

// drawNextSession returns session or, once in moveInterval calls, its continuation on a random client.
func (l *Load) drawNextSession(random *rand.Rand, session *client.Session) (*client.Session, error) {
	if random.IntN(moveInterval) != 0 {
		return session, nil
	}
	moved := drawElement(random, l.allClients).NewSession()
	return moved, moved.Restore(session.State())
}

func (l *Load) hasStopped() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.isStopped
}

func (l *Load) hasHealed() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.isHealed
}

// beginCall records the start of a call, or returns nil if the load has stopped. A read may replace the barrier call of a group.
func (l *Load) beginCall(id checker.SessionID, request checker.Request, timeout time.Duration) *checker.Operation {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.stopTime.IsZero() && (l.barrierWaiterCount == 0 || time.Since(l.stopTime) > l.config.RecoveryTimeout) {
		l.isStopped = true
	}
	if l.isStopped {
		return nil
	}
	if l.isHealed {
		timeout = l.config.RecoveryTimeout
	}
	// A stopping load opens no new round, or some of its groups would nearly always be waiting.
	if request.Barrier.Size > 1 && !l.stopTime.IsZero() && l.waiterCountsByName[request.Barrier.Name] == 0 {
		request = checker.Request{Kind: checker.KindRead, Keys: []string{keyPrefix + "counter/0"}}
	}
	if request.Kind == checker.KindBarrier {
		l.barrierWaiterCount++
		l.waiterCountsByName[request.Barrier.Name]++
	}
	return l.recorder.Begin(id, request, timeout)
}

func (l *Load) executeCall(session *client.Session, operation *checker.Operation) {
	ctx, cancel := l.newCallContext(operation)
	defer cancel()
	l.finishCall(operation, executeRequest(ctx, session, operation.Request))
}

func (l *Load) newCallContext(operation *checker.Operation) (context.Context, context.CancelFunc) {
	return context.WithDeadline(context.Background(), l.startTime.Add(operation.Deadline))
}

func (l *Load) finishCall(operation *checker.Operation, response checker.Response) {
	l.recorder.Finish(operation, response)
	l.workload.Learn(operation)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if operation.Kind == checker.KindBarrier {
		l.barrierWaiterCount--
		l.waiterCountsByName[operation.Barrier.Name]--
	}
	if operation.Kind == checker.KindCommit && response.Error == "" {
		l.lastCommitStart.Store(max(l.lastCommitStart.Load(), int64(operation.Start)))
	}
}

// waitForCommit waits up to timeout until a commit has started and succeeded.
func (l *Load) waitForCommit(ctx context.Context, timeout time.Duration) {
	now := l.readTime()
	waitUntil(ctx, timeout, func() bool { return time.Duration(l.lastCommitStart.Load()) > now })
}

// Finish ends the load after the last fault. It waits until every member serves,
// requires all later calls to succeed, and stops the sessions. It returns how long the members took.
func (l *Load) Finish(ctx context.Context) (recoveryTime time.Duration, err error) {
	healTime := time.Now()
	err = l.monitor.waitForStatus(ctx, checkMembersServe)
	recoveryTime = time.Since(healTime)
	if err == nil {
		l.mutex.Lock()
		l.isHealed = true
		l.recorder.MarkHealed(0)
		l.mutex.Unlock()
		// Every broker must serve. The checker reports it if one of these calls fails.
		read := checker.Request{Kind: checker.KindRead, Keys: []string{keyPrefix + "counter/0"}, Freshness: checker.Freshness{Mode: checker.ModeLatest}}
		for _, direct := range l.directClients {
			operation := l.recorder.Begin(l.allocateSessionID(), read, l.config.RecoveryTimeout)
			l.sessions.Go(func() { l.executeCall(direct.NewSession(), operation) })
		}
		l.waitForCommit(ctx, l.config.RecoveryTimeout)
		poll.Sleep(ctx, progressDuration)
		if l.config.AbandonsArrivals {
			l.abandonArrivals(ctx)
		}
	}
	l.mutex.Lock()
	l.stopTime, l.isStopped = time.Now(), err != nil
	l.mutex.Unlock()
	l.sessions.Wait()
	if err == nil {
		err = l.finishWatchers(ctx)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return recoveryTime, errors.Join(err, l.err, l.monitor.checkDivergence())
}

// RecordFinalListing records the listing that ends a history, and waits until all
// members have the same root. All load on the store must have finished.
func (l *Load) RecordFinalListing(ctx context.Context) error {
	operation := l.recorder.Begin(l.allocateSessionID(), l.workload.BuildFinalListing(), l.config.RecoveryTimeout)
	l.executeCall(l.allClients[0].NewSession(), operation)
	if operation.Code != kv.CodeOK {
		return fmt.Errorf("final listing: %s", operation.Error)
	}
	return l.monitor.waitForStatus(ctx, checkMembersAgree)
}

// CheckHistory checks a history of Loads on a store that nothing else has written.
func CheckHistory(history checker.History) *checker.Report {
	return checker.Check(history, deadlineSlack)
}
