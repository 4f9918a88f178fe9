package bench

import (
	"sync"
	"time"

	"holloway.example/rootcast/internal/harness/bench/keyspace"
	"holloway.example/rootcast/internal/harness/bench/report"
	"holloway.example/rootcast/internal/model/kv"
)

const (
	// A connection of pipelined ranks has as many calls in flight as the client allows blocking ranks.
	maxLaneCommits, maxLaneReads = 512, 1024 / exchangePeerCount
	// rankStartsPerPoll keeps the requests that one poll sends in the CPU cache.
	rankStartsPerPoll = 256
)

// rankPipeline runs the ranks that share connections, from one goroutine. With a goroutine for each
// rank, their cache misses took more of the machine's CPU time than the store did. See journal/fence-at-scale.md.
type rankPipeline struct {
	*pipelineDriver
	// writers has a request for each rank, as a rank's process exists before its first call.
	writers []request
}

// rankLane starts the calls of one kind on one connection in order.
type rankLane struct {
	waiting   []func()
	freeCount int
}

func (l *rankLane) submitCall(start func()) {
	if l.freeCount == 0 {
		l.waiting = append(l.waiting, start)
		return
	}
	l.freeCount--
	start()
}

func (l *rankLane) finishCall() {
	if l.freeCount++; len(l.waiting) > 0 {
		start := l.waiting[0]
		l.waiting = l.waiting[1:]
		l.submitCall(start)
	}
}

func newRankPipeline(d *pipelineDriver, rankCount int) *rankPipeline {
	p := &rankPipeline{pipelineDriver: d, writers: make([]request, rankCount)}
	for index := range p.writers {
		p.writers[index].initialize(d.generator, 0)
		p.writers[index].reserveWriteBuffers()
	}
	return p
}

// openLinks makes the pipeline connect beside each of sessions. It dials during a first call, which it makes as a blocking one.
func (p *rankPipeline) openLinks(sessions []*session) (err error) {
	ctx, keys := p.deadlines.getContext(time.Now()), []string{keyspace.NewKey(keyspace.KindAbsent, 0).String()}
	for range 2 {
		for _, caller := range sessions {
			p.pipeline.StartRead(ctx, caller.Session, keys, 0, func(_ []kv.Entry, readErr error) {
				if readErr != nil {
					err = readErr
				}
			})
		}
		p.waitForCalls()
	}
	return err
}

func (p *rankPipeline) waitForCalls() {
	for p.pipeline.Len() > 0 {
		p.pipeline.Poll(maxSleep)
	}
}

// pipelinedExchange is exchange.runCallers on a rankPipeline.
type pipelinedExchange struct {
	exchange
	*rankPipeline
	parent   *request
	sessions []*session
	outcome  exchangeOutcome
	// The lanes are indexed by connection.
	commitLanes, readLanes []rankLane
	// Node leaders make their reads as blocking calls, and record them in leaderTimes, by the caller's index, under leaderMutex.
	leaders     sync.WaitGroup
	leaderMutex sync.Mutex
	leaderTimes map[int]report.Exchange
}

// runCallers is e.runCallers for sessions that are on connectionCount connections in turn.
func (p *rankPipeline) runCallers(e exchange, r *request, sessions []*session, connectionCount int) exchangeOutcome {
	x := &pipelinedExchange{rankPipeline: p, parent: r, sessions: sessions, outcome: e.begin(r.generator, len(sessions))}
	x.exchange, x.leaderTimes = e, map[int]report.Exchange{}
	for range connectionCount {
		x.commitLanes, x.readLanes = append(x.commitLanes, rankLane{freeCount: maxLaneCommits}), append(x.readLanes, rankLane{freeCount: maxLaneReads})
	}
	for index := range sessions {
		if index%rankStartsPerPoll == 0 {
			p.pipeline.Poll(0)
		}
		x.startWrite(index)
	}
	// The endpoints' ranks start in turn, so the last ones start together.
	started := time.Since(r.scheduled)
	p.waitForCalls()
	x.leaders.Wait()
	for index, caller := range x.Callers {
		if !caller.IsNodeLeader {
			break
		}
		x.outcome.addTimes(caller, report.Exchange{Started: started})
		x.outcome.addTimes(caller, x.leaderTimes[index])
	}
	return x.outcome
}

// measureTime returns when the last call of r ended.
func (x *pipelinedExchange) measureTime(r *request) time.Duration {
	return r.callStart.Sub(x.parent.scheduled)
}

func (x *pipelinedExchange) startWrite(index int) {
	r, participant, rank := &x.writers[index], x.sessions[index], x.Callers[index].Index
	r.reset(x.parent.ctx, x.parent.callStart, x.random.Uint64())
	x.setAddressKeys(r, rank)
	onReleased := func(version uint64, err error) { x.finishBarrier(index, r.finishBarrier(version, err)) }
	if x.Mode == modeFence {
		r.beginCall(call{session: participant, isWrite: true})
		x.pipeline.StartFence(r.ctx, participant.Session, x.barrierName, rank, x.Size, r.buildPuts(x.fenceWrite), onReleased)
		return
	}
	lane := &x.commitLanes[index%len(x.commitLanes)]
	lane.submitCall(func() {
		x.pipeline.StartCommit(r.ctx, participant.Session, r.beginWrite(call{session: participant, isWrite: true}), func(version uint64, err error) {
			lane.finishCall()
			x.outcome.Written[index] = r.finishWrite(version, err)
			x.outcome.addTimes(x.Callers[index], report.Exchange{Published: x.measureTime(r), Read: x.measureTime(r), HasFailed: x.outcome.Written[index] == 0})
			if x.outcome.Written[index] != 0 {
				r.beginCall(call{session: participant})
				x.pipeline.StartBarrier(r.ctx, participant.Session, x.barrierName, rank, x.Size, onReleased)
			}
		})
	})
}

// finishBarrier starts the reads of a rank, unless version is 0.
func (x *pipelinedExchange) finishBarrier(index int, version uint64) {
	writer, reader := &x.writers[index], x.sessions[index]
	releaseTime := x.measureTime(writer)
	x.outcome.addTimes(x.Callers[index], report.Exchange{Completed: releaseTime, Released: releaseTime, Read: releaseTime, HasFailed: version == 0})
	if x.Mode == modePut {
		x.outcome.Released[index] = version
	}
	switch lane := &x.readLanes[index%len(x.readLanes)]; {
	case version == 0:
	case x.Callers[index].IsNodeLeader:
		x.leaders.Go(func() {
			var peersRead time.Duration
			hasSucceeded := x.readAddresses(writer, reader, x.Callers[index], version, func() { peersRead = x.measureTime(writer) })
			x.leaderMutex.Lock()
			defer x.leaderMutex.Unlock()
			x.leaderTimes[index] = report.Exchange{PeersRead: peersRead, Read: x.measureTime(writer), HasFailed: !hasSucceeded}
		})
	case !x.ReadsAll:
		lane.submitCall(func() {
			// The reads in flight are few, so their requests stay in the CPU cache.
			r := x.newRequest(x.parent.ctx, x.parent.scheduled)
			r.callStart = x.parent.scheduled.Add(releaseTime)
			x.setPeerKeys(&r.request)
			r.beginCall(newAddressRead(reader, version))
			x.pipeline.StartRead(r.ctx, reader.Session, r.buildNames(), 0, func(entries []kv.Entry, err error) {
				hasSucceeded := r.finishRead(entries, err)
				readTime := x.measureTime(&r.request)
				x.outcome.addTimes(x.Callers[index], report.Exchange{PeersRead: readTime, Read: readTime, HasFailed: !hasSucceeded})
				x.finishRequest(r, hasSucceeded)
				lane.finishCall()
			})
		})
	}
}
