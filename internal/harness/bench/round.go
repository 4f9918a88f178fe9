package bench

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"holloway.example/rootcast/internal/model/kv"
)

// round has each session write keys, meet the others at a barrier, and read keys.
type round struct {
	sessions                    []*session
	barrierName                 string
	setWrittenKeys, setReadKeys func(child *request, rank int)
	// written and released hold each rank's versions, or 0 for a call that failed or was not made.
	written, released []uint64

	// These are used on pipelines. parent does not change until unfinishedRanks is zero.
	parent          *request
	unfinishedRanks sync.WaitGroup
	hasFailed       atomic.Bool
}

// runRound returns the barrier's version, or 0 if any call failed.
func (r *request) runRound(sessions []*session, barrierName string, setWrittenKeys, setReadKeys func(*request, int)) uint64 {
	current := &round{
		sessions: sessions, barrierName: barrierName, setWrittenKeys: setWrittenKeys, setReadKeys: setReadKeys,
		written: make([]uint64, len(sessions)), released: make([]uint64, len(sessions)), parent: r,
	}
	var hasSucceeded bool
	if drivers := r.generator.roundDrivers; len(drivers) > 0 {
		hasSucceeded = current.runOnPipelines(drivers)
	} else {
		hasSucceeded = r.runBurst(len(sessions), current.runRank)
	}
	r.generator.checkBarrier(barrierName, current.written, current.released)
	if !hasSucceeded {
		return 0
	}
	return slices.Max(current.released)
}

// runRank makes the blocking calls of one rank, and reports whether they succeeded.
func (o *round) runRank(child *request, rank int) bool {
	caller := o.sessions[rank]
	o.setWrittenKeys(child, rank)
	o.written[rank] = child.writeKeys(caller)
	if o.written[rank] == 0 {
		return false
	}
	o.released[rank] = child.arriveAtBarrier(caller, o.barrierName, rank, len(o.sessions))
	if o.released[rank] == 0 {
		return false
	}
	o.setReadKeys(child, rank)
	return child.readKeys(caller, 0, expectPresent)
}

// runOnPipelines gives each rank to the driver of its endpoint, and reports whether all calls succeeded.
func (o *round) runOnPipelines(drivers []*pipelineDriver) bool {
	o.unfinishedRanks.Add(len(o.sessions))
	for rank, caller := range o.sessions {
		d := drivers[caller.endpointIndex%len(drivers)]
		d.inboxMutex.Lock()
		d.inbox = append(d.inbox, roundRank{o, rank})
		d.inboxMutex.Unlock()
	}
	o.unfinishedRanks.Wait()
	o.parent.callStart = time.Now()
	return !o.hasFailed.Load()
}

// roundRank is one rank of a round.
type roundRank struct {
	round *round
	rank  int
}

// startQueuedRanks starts the ranks in the inbox, however many calls are in flight.
func (d *pipelineDriver) startQueuedRanks() {
	d.inboxMutex.Lock()
	queued := d.inbox
	d.inbox = nil
	d.inboxMutex.Unlock()
	for _, next := range queued {
		d.startRank(next.round, next.rank)
	}
}

// startRank is runRank on a pipeline.
func (d *pipelineDriver) startRank(o *round, rank int) {
	caller, child := o.sessions[rank], d.newRequest(o.parent.ctx, o.parent.callStart)
	child.phase = o.parent.phase
	finishRank := func(hasSucceeded bool) {
		if !hasSucceeded {
			o.hasFailed.Store(true)
		}
		d.finishRequest(child, hasSucceeded)
		o.unfinishedRanks.Done()
	}
	onReleased := func(version uint64, err error) {
		o.released[rank] = child.finishBarrier(version, err)
		if o.released[rank] == 0 {
			finishRank(false)
			return
		}
		o.setReadKeys(&child.request, rank)
		child.beginCall(call{session: caller, expected: expectPresent})
		d.pipeline.StartRead(child.ctx, caller.Session, child.buildNames(), 0, func(entries []kv.Entry, err error) {
			finishRank(child.finishRead(entries, err))
		})
	}
	o.setWrittenKeys(&child.request, rank)
	d.pipeline.StartCommit(child.ctx, caller.Session, child.beginWrite(call{session: caller, isWrite: true}), func(version uint64, err error) {
		o.written[rank] = child.finishWrite(version, err)
		if o.written[rank] == 0 {
			finishRank(false)
			return
		}
		d.pipeline.StartBarrier(child.ctx, caller.Session, o.barrierName, rank, len(o.sessions), onReleased)
	})
}
