package bench

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	"holloway.example/rootcast/internal/harness/bench/keyspace"
	"holloway.example/rootcast/internal/harness/bench/report"
)

// Shares of the commit rate. The rest are state updates at independent times.
const (
	handoffShare = 0.25
	// burstShare is the commits of job starts and job steps, in which all ranks write at once.
	burstShare = 0.15
)

const (
	maxReadKeyCount = 16
	// meanReadKeyCount is the mean of drawReadKeyCount.
	meanReadKeyCount = 5
	// hotWriteShare is the share of state updates that overwrite a hot key.
	hotWriteShare = 0.001
)

// drawReadKeyCount returns 1 for half of the requests, and 2 to 16 for the rest.
func drawReadKeyCount(random *rand.Rand) int {
	if random.IntN(2) == 0 {
		return 1
	}
	return 2 + random.IntN(maxReadKeyCount-1)
}

func drawUpdateKeyCount(random *rand.Rand) int { return 1 + random.IntN(keyspace.StateSlotCount) }

func (g *generator) runJobs(ctx context.Context) error {
	jobs, err := g.connectJobs(ctx, noEndpoint)
	if err != nil {
		return err
	}
	return g.runTraffic(ctx, jobs.listStreams(), func() error {
		return g.measurePhase(ctx, report.Phase{Name: "jobs", IsHeadline: true}, g.config.duration)
	})
}

// runSoak measures consecutive intervals, which show growth and the effect of checkpoints.
func (g *generator) runSoak(ctx context.Context) error {
	const interval = 10 * time.Second
	jobs, err := g.connectJobs(ctx, noEndpoint)
	if err != nil {
		return err
	}
	return g.runTraffic(ctx, jobs.listStreams(), func() error {
		for offset := time.Duration(0); offset < g.config.duration; offset += interval {
			description := report.Phase{Name: "at_" + offset.String(), IsHeadline: true}
			if err := g.measurePhase(ctx, description, min(interval, g.config.duration-offset)); err != nil {
				return err
			}
		}
		return nil
	})
}

// runCold runs jobs on brokers that have just restarted. With --endpoints, the caller has restarted them.
func (g *generator) runCold(ctx context.Context) error {
	if !g.config.isAttached() {
		if len(g.cluster.Brokers()) == 0 {
			return g.newNoRelayError()
		}
		if err := g.restartBrokers(ctx, nil); err != nil {
			return err
		}
	}
	jobs, err := g.connectJobs(ctx, noEndpoint)
	if err != nil {
		return err
	}
	startDuration := min(5*time.Second, g.config.duration/6)
	return g.runTraffic(ctx, jobs.listStreams(), func() error {
		return cmp.Or(
			g.measurePhase(ctx, report.Phase{Name: "start", IsHeadline: true}, startDuration),
			g.measurePhase(ctx, report.Phase{Name: "after_start", IsHeadline: true}, 2*startDuration),
			g.measurePhase(ctx, report.Phase{Name: "steady", IsHeadline: true, IsBaseline: true}, g.config.duration-3*startDuration),
		)
	})
}

// runTraffic runs the streams for the warm-up, and then until measure returns.
func (g *generator) runTraffic(ctx context.Context, streams []stream, measure func() error) error {
	running, err := g.startOpenLoop(ctx, streams...)
	if err != nil {
		return err
	}
	defer running.stop()
	if err := sleep(ctx, g.config.warmup); err != nil {
		return err
	}
	defer g.endPhase(ctx)
	return measure()
}

// connectJobs starts jobs on all of this generator's sessions, and waits for the common start.
func (g *generator) connectJobs(ctx context.Context, excludedEndpointIndex int) (*jobSet, error) {
	return g.connectJobsAt(ctx, g.listEndpoints(excludedEndpointIndex))
}

func (g *generator) connectJobsAt(ctx context.Context, endpointIndexes []int) (*jobSet, error) {
	sessions, err := g.connectSessions(ctx, endpointIndexes, g.config.getSessionShare())
	if err != nil {
		return nil, err
	}
	jobs, err := g.startJobs(ctx, sessions)
	if err != nil {
		return nil, err
	}
	return jobs, g.waitForStart(ctx)
}

func (s *jobSet) listStreams() []stream {
	commitRate := s.generator.config.getCommitShare()
	return []stream{
		newCallStream(report.MetricHandoff, handoffShare*commitRate, callSource{s.sessions, s.planHandoff}),
		newCallStream(report.MetricCommit, (1-handoffShare-burstShare)*commitRate, callSource{s.sessions, (*request).planUpdate}),
		newCallStream(report.MetricRead, s.generator.config.getReadShare()/meanReadKeyCount, callSource{s.sessions, (*request).planRead}),
		{metric: report.MetricCommit, rate: burstShare * commitRate, plan: s.planBurst},
	}
}

// planHandoff passes a new key, or a new value of a state key, to a peer on another broker.
func (s *jobSet) planHandoff(r *request, writer *session) call {
	current := writer.allocation.acquireJob()
	if r.random.IntN(2) == 0 {
		sequence := (current.messageCount.Add(1) - 1) % keyspace.RankLimit
		r.keys = append(r.keys, current.Key(int(sequence), keyspace.SlotMessage))
	} else {
		r.setStateKeys(current.Job, writer.rank, 1)
	}
	receiver := drawRemoteSession(r.random, writer, writer.allocation.sessions, s.sessions)
	return call{session: writer, isWrite: true, receiver: receiver, job: current}
}

// drawRemoteSession returns a session on another endpoint than origin: one of peers if there is any, and otherwise one of others.
func drawRemoteSession(random *rand.Rand, origin *session, peers, others []*session) *session {
	for _, candidates := range [][]*session{peers, others} {
		start := random.IntN(len(candidates))
		for offset := range candidates {
			if candidate := candidates[(start+offset)%len(candidates)]; candidate.endpointIndex != origin.endpointIndex {
				return candidate
			}
		}
	}
	panic("bench: all sessions use one endpoint")
}

func (r *request) planUpdate(writer *session) call {
	if r.random.Float64() < hotWriteShare {
		r.setHotKeys(1)
		return call{session: writer, isWrite: true}
	}
	current := writer.allocation.acquireJob()
	r.setStateKeys(current.Job, writer.rank, drawUpdateKeyCount(r.random))
	return call{session: writer, isWrite: true, job: current}
}

// planRead reads peers' keys in 60% of the requests, hot keys in 20%, absent keys in 10% and cold keys in 10%.
func (r *request) planRead(reader *session) call {
	planned := call{session: reader, expected: expectPresent}
	count := drawReadKeyCount(r.random)
	switch category := r.random.IntN(10); {
	case category < 6:
		planned.job = reader.allocation.acquireJob()
		r.setPeerKeys(planned.job.Job, reader.rank, len(reader.allocation.sessions), count)
		// The token of the job's start, which the session holds already unless it was bulk-started.
		if reader.floor.Load() < planned.job.startVersion {
			planned.handedVersion = planned.job.startVersion
		}
	case category < 8:
		r.setHotKeys(count)
	case category < 9:
		r.setUniformKeys(keyspace.KindAbsent, count)
		planned.expected = expectAbsent
	default:
		r.setUniformKeys(keyspace.KindData, count)
	}
	return planned
}

func (r *request) setStateKeys(job keyspace.Job, rank, count int) {
	r.keys = r.keys[:0]
	start := r.random.IntN(keyspace.StateSlotCount)
	for offset := range count {
		r.keys = append(r.keys, job.Key(rank, keyspace.SlotState+(start+offset)%keyspace.StateSlotCount))
	}
}

// setPeerKeys selects one slot of consecutive ranks: the address in half of the
// requests, and otherwise a state key. The ranks are among the reader's 16 nearest in
// three requests of four, and otherwise anywhere. A small job also supplies the following slots.
func (r *request) setPeerKeys(job keyspace.Job, rank, size, count int) {
	windowSize := min(size, maxReadKeyCount)
	windowStart := rank + size - windowSize/2
	if r.random.IntN(4) == 0 {
		windowStart = r.random.IntN(size)
	}
	slot := keyspace.SlotAddress
	if r.random.IntN(2) == 0 {
		slot = keyspace.SlotState + r.random.IntN(keyspace.StateSlotCount)
	}
	r.keys = r.keys[:0]
	start := r.random.IntN(windowSize)
	for offset := range count {
		peer := (windowStart + (start+offset)%windowSize) % size
		r.keys = append(r.keys, job.Key(peer, (slot+offset/windowSize)%keyspace.RankSlotCount))
	}
}

func (r *request) setHotKeys(count int) {
	r.keys = r.keys[:0]
	start := r.random.IntN(hotKeyCount)
	for offset := range count {
		r.keys = append(r.keys, keyspace.NewKey(keyspace.KindHot, (start+offset)%hotKeyCount))
	}
}

func (r *request) setUniformKeys(kind keyspace.Kind, count int) {
	r.keys = r.keys[:0]
	for range count {
		r.keys = append(r.keys, keyspace.NewKey(kind, r.random.IntN(r.generator.config.KeyCount)))
	}
}
