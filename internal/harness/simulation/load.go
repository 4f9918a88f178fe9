package simulation

import (
	"context"
	"slices"
	"time"

	"holloway.example/rootcast/internal/client/retry"
	"holloway.example/rootcast/internal/harness/checker"
	"holloway.example/rootcast/internal/model/kv"
)

const (
	// sessionCount sessions last for the whole schedule, and the first three of them
	// meet at barriers. One more client runs short sessions.
	sessionCount = 6
	// In one of allgatherScheduleRatio schedules, allgathers replace the barriers of several ranks.
	allgatherScheduleRatio = 4
	// healedCallTimeout is the deadline of a call that must succeed.
	healedCallTimeout = 20 * time.Second
	// minHealedCallCount is the number of calls that each client must complete after the faults.
	minHealedCallCount = 5
)

// load drives the clients with a checker.Workload, and records their history.
type load struct {
	*schedule
	workload *checker.Workload
	recorder *checker.Recorder
	clients  []*client

	lastSession         checker.SessionID
	isHealed, isStopped bool
	// Until rapidCallsEnd, calls are frequent, time out early and change brokers, so
	// that clients see both sides of a short partition instead of blocking on one.
	rapidCallsEnd time.Duration
	// healedCallCounts holds, for each client, the calls that began and ended after healing.
	healedCallCounts []int
	// hasCommitted and hasReleased are set by a commit and a barrier call among those.
	hasCommitted, hasReleased bool
	runningCount              int
	finalVersion              uint64
}

func (l *load) start(s *schedule) {
	l.schedule, l.lastSession = s, sessionCount
	config := checker.WorkloadConfig{Seed: s.random.Uint64(), Prefix: workloadPrefix, SessionCount: sessionCount, HasFences: true}
	if config.Seed%allgatherScheduleRatio == 0 {
		config.AllgatherGroups = []int{0}
	}
	l.workload = checker.NewWorkload(config)
	l.recorder = checker.NewRecorder(0, s.world.Now)
	l.healedCallCounts, l.runningCount = make([]int, sessionCount+1), sessionCount+1
	for index := range sessionCount + 1 {
		l.clients = append(l.clients, startClient(s, index, func(c *client) { l.runClient(c, index) }))
	}
	l.startWatchersAndLeases()
}

// addClient starts a client that need not make progress after the faults, though its calls must then succeed.
func (l *load) addClient(run func(*client)) {
	l.runningCount++
	l.clients = append(l.clients, startClient(l.schedule, len(l.clients), func(c *client) {
		run(c)
		l.finishClient(c)
	}))
}

// runClient is the coroutine of one client.
func (l *load) runClient(c *client, index int) {
	current := c.newSession(checker.SessionID(index))
	for !l.isStopped && !c.isClosed {
		if index == sessionCount && l.drawChance(3) {
			current = l.newSession(c)
		}
		if l.drawChance(8) || l.makesRapidCalls() {
			c.preferBroker(l.random.IntN(len(l.brokers)))
		}
		isHealed := l.isHealed
		operation := l.runCall(current, l.workload.Next(current.id))
		if isHealed {
			l.healedCallCounts[index]++
			l.hasCommitted = l.hasCommitted || operation.Kind == checker.KindCommit && operation.Code == kv.CodeOK
			l.hasReleased = l.hasReleased || operation.Barrier.Size > 1 && operation.Code == kv.CodeOK
		}
		// Calls come in simultaneous bursts, so that a low rate still causes races.
		if interval := l.settings.BurstInterval; l.drawChance(3) && (!l.makesRapidCalls() || l.drawChance(10)) {
			c.sleepBetweenCalls(interval - l.world.Now()%interval)
		}
	}
	l.finishClient(c)
}

// finishClient records the final listing if c is the last client to end.
func (l *load) finishClient(c *client) {
	if l.runningCount > 1 {
		l.runningCount--
		return
	}
	c.takeFullAccess()
	l.finalVersion = l.runCall(l.newSession(c), l.workload.BuildFinalListing()).Token.Version
	l.runningCount = 0
}

func (l *load) makesRapidCalls() bool { return l.world.Now() < l.rapidCallsEnd }

func (l *load) newSession(c *client) *session {
	l.lastSession++
	return c.newSession(l.lastSession)
}

func (l *load) runCall(caller *session, request checker.Request) *checker.Operation {
	c, timeout := caller.client, healedCallTimeout
	if !l.isHealed && !request.IsFinal {
		timeout = choose(l.random, 100*time.Millisecond, 500*time.Millisecond, time.Second, 4*time.Second)
		if l.makesRapidCalls() {
			timeout = 10*l.settings.MaxNetworkLatency + 3*l.settings.MaxWorkLatency + 10*time.Millisecond
		}
	}
	operation := l.recorder.Begin(caller.id, request, timeout)
	c.deadline, c.isArriving, c.maxPageEntries = l.world.Now()+timeout, false, 0
	if !request.IsFinal && l.drawChance(4) {
		c.maxPageEntries = 5
	}
	c.core.FirstAttemptTimeout = l.settings.FirstAttemptTimeout
	// Past a small deduplication window, a retry's outcome is unknown even in a healthy store.
	if l.isHealed && l.settings.Limits.CommitRecordCount != 0 {
		c.core.FirstAttemptTimeout = retry.FirstAttemptTimeout
	}
	l.recorder.Finish(operation, caller.executeRequest(callContext{context.Background(), c}, &request))
	l.workload.Learn(operation)
	l.logger.Debug("call returned", "operation", operation)
	l.countEvent("wide read", len(request.Keys) > 64 && operation.Code == kv.CodeOK)
	outcome := "succeeded"
	if operation.Code != kv.CodeOK {
		outcome = operation.Code.String()
	}
	l.coverage["call: "+string(request.Kind)+", "+outcome]++
	return operation
}

func (l *load) markHealed() {
	l.logger.Info("the cluster has recovered")
	l.isHealed = true
	l.recorder.MarkHealed(0)
}

func (l *load) hasProgressed() bool {
	return l.hasCommitted && l.hasReleased && slices.Min(l.healedCallCounts) >= minHealedCallCount
}

// stop lets the calls in progress end, and cancels barrier calls, whose other ranks may never come.
func (l *load) stop() {
	l.isStopped = true
	for _, c := range l.clients {
		c.cancelsArrivals = true
		c.loop.Post(c.resume)
	}
}

func (l *load) isFinished() bool { return l.runningCount == 0 }

// close ends the clients' coroutines.
func (l *load) close() {
	for _, c := range l.clients {
		c.stop()
	}
}
