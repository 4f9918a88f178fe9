package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"
	"unsafe"

	"holloway.example/rootcast/internal/harness/bench/keyspace"
	"holloway.example/rootcast/internal/harness/bench/ledger"
	"holloway.example/rootcast/internal/harness/bench/report"
	"holloway.example/rootcast/internal/harness/bench/target"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/platform/prefetch"
)

// request is one scheduled unit of work: a sequence of calls, each of which is
// timed and checked. The caller sets keys before a call. It belongs to one goroutine.
type request struct {
	generator *generator
	// ctx ends at the request's timeout.
	ctx context.Context
	// phase is the phase in which the request was scheduled.
	phase     *phase
	scheduled time.Time
	// lateness is the time from scheduled to the actual start, or 0 before recordLateness.
	lateness time.Duration
	// callStart is when the next call is due: the scheduled time, and then the end of the previous call.
	callStart time.Time
	random    *rand.Rand
	source    rand.PCG
	keys      []keyspace.Key
	// call is the read or write in progress.
	call call

	// shardHint selects a shard of each phase. The pool tends to keep a request on one processor, and so the shard too.
	shardHint uint32
	// hotSpans, unless it is nil, holds the last span that the goroutine added for each hot key.
	// It keeps most reads of these keys off cache lines that all goroutines write.
	hotSpans *[hotKeyCount]ledger.Span
	// Buffers, which the pool retains.
	names      []string
	nameBytes  []byte
	bytes      []byte
	operations []kv.Operation
}

// call describes one read or write of a request's keys.
type call struct {
	session *session
	isWrite bool
	// A read passes the token of handedVersion, unless it is 0.
	handedVersion uint64
	// isLatest makes a read linearizable. It must then reach handedVersion without being passed it.
	isLatest bool
	expected presence
	// maxModifiedVersion, unless it is 0, is the version of a barrier that covers the last write of each key that is read.
	maxModifiedVersion uint64
	// receiver, unless it is nil, makes a write a handoff: it reads the keys with the write's token.
	receiver *session
	// job, unless it is nil, is released after the call.
	job *job

	// floor is the newest version that the session had seen or was handed when the call began.
	floor uint64
	write keyspace.WriteID
}

func (g *generator) newRequest(ctx context.Context, scheduled time.Time, seed uint64) *request {
	r, isReused := g.requests.Get().(*request)
	if !isReused {
		r = &request{}
		r.initialize(g, rand.Uint32())
	}
	r.reset(ctx, scheduled, seed)
	return r
}

func (r *request) initialize(g *generator, shardHint uint32) {
	r.generator, r.shardHint, r.random = g, shardHint, rand.New(&r.source)
}

func (r *request) reset(ctx context.Context, scheduled time.Time, seed uint64) {
	r.ctx, r.phase, r.scheduled, r.callStart, r.keys = ctx, r.generator.findPhase(scheduled), scheduled, scheduled, r.keys[:0]
	r.lateness, r.call.session = 0, nil
	r.source.Seed(seed, keyspace.Mix(seed))
}

func (r *request) release() { r.generator.requests.Put(r) }

func (r *request) recordLateness(metric report.Metric) {
	r.lateness = time.Since(r.scheduled)
	r.recordLatency(metric, r.lateness)
}

func (r *request) recordLatency(metric report.Metric, latency time.Duration) {
	shard := r.phase.lockShard(r.shardHint)
	shard.recordLatency(r.generator.findSecond(r.scheduled), metric, latency)
	shard.mutex.Unlock()
}

// buildNames returns the names of the keys. They alias a buffer, and are valid until the next buildNames.
func (r *request) buildNames() []string {
	r.nameBytes, r.names = r.nameBytes[:0], r.names[:0]
	var namer keyspace.Namer
	for _, key := range r.keys {
		start := len(r.nameBytes)
		r.nameBytes = namer.AppendName(r.nameBytes, key)
		r.names = append(r.names, unsafe.String(&r.nameBytes[start], len(r.nameBytes)-start))
	}
	return r.names
}

func (r *request) buildPuts(write keyspace.WriteID) []kv.Operation {
	names := r.buildNames()
	r.bytes, r.operations = r.bytes[:0], r.operations[:0]
	for index, key := range r.keys {
		start := len(r.bytes)
		r.bytes = r.generator.values.Append(r.bytes, key, write)
		r.operations = append(r.operations, kv.Operation{Kind: kv.OperationPut, Key: names[index], Value: r.bytes[start:]})
	}
	return r.operations
}

// finishCall records a call's latency or failure, and reports whether it succeeded.
// answerCount is the number of keys of a read, and 1 otherwise.
func (r *request) finishCall(metric report.Metric, answerCount int, err error) bool {
	latency, second := time.Since(r.callStart), r.generator.findSecond(r.callStart)
	r.callStart = r.callStart.Add(latency)
	if err != nil {
		// The end of its phase cancels the calls of a heavy user.
		if !r.phase.isHeavyUser || !errors.Is(r.ctx.Err(), context.Canceled) {
			stage := report.StageCalled
			if r.lateness > r.generator.config.timeout/2 {
				stage = report.StageLate
			}
			r.generator.recordSessionFailure(r.phase, r.scheduled, metric, r.call.session, stage, err)
		}
		return false
	}
	shard := r.phase.lockShard(r.shardHint)
	shard.recordLatency(second, metric, latency)
	// Rates count completions, so a store that falls behind does not report the offered rate.
	if current := r.generator.phase.Load(); current != r.phase && !r.phase.isHeavyUser {
		shard.mutex.Unlock()
		shard = current.lockShard(r.shardHint)
	}
	shard.traffic.CheckedCount += int64(answerCount)
	switch metric {
	case report.MetricCommit:
		shard.traffic.CommitCount++
	case report.MetricRead:
		shard.traffic.ReadCount += int64(answerCount)
	case report.MetricOperation:
		shard.traffic.OperationCount++
	default:
	}
	shard.mutex.Unlock()
	return true
}

// countCompletion applies add to the counts of the current phase.
func (r *request) countCompletion(add func(*report.Traffic)) {
	shard := r.generator.phase.Load().lockShard(r.shardHint)
	defer shard.mutex.Unlock()
	add(&shard.traffic)
}

// finishCommit records the outcome of r.call, and checks that its version is above the
// session's floor. It returns the version, or 0 on failure.
func (r *request) finishCommit(firstKey string, version uint64, err error) uint64 {
	if !r.finishCall(report.MetricCommit, 1, err) {
		return 0
	}
	if version <= r.call.floor {
		r.generator.recordViolation(fmt.Errorf("commit of %q returned version %d to a session that had seen version %d",
			firstKey, version, r.call.floor))
	}
	r.call.session.raiseFloor(version)
	return version
}

// beginCall sets r.call.
func (r *request) beginCall(next call) {
	r.call = next
	r.call.floor = max(next.session.floor.Load(), next.handedVersion)
	r.phase = r.phase.selectForSession(next.session).selectForSession(next.receiver)
}

// beginWrite sets r.call, and returns the operations that give the keys new values.
func (r *request) beginWrite(next call) []kv.Operation {
	r.beginCall(next)
	r.call.write = r.generator.newWriteID()
	return r.buildPuts(r.call.write)
}

func (g *generator) newWriteID() keyspace.WriteID {
	return keyspace.NewWriteID(g.config.generatorIndex, g.writeSequence.Add(1))
}

// finishWrite is finishCommit for beginWrite's operations.
func (r *request) finishWrite(version uint64, err error) uint64 {
	g, write := r.generator, r.call.write
	if r.finishCommit(r.names[0], version, err) == 0 {
		if !kv.IsRetryable(err) {
			g.ledger.AddUnknownWrite(write)
		}
		return 0
	}
	r.prefetchLedger()
	for _, key := range r.keys {
		if err := g.ledger.Add(ledger.Span{Key: key, Write: write, From: version, To: version, IsAcknowledged: true}); err != nil {
			g.recordViolation(err)
		}
	}
	return version
}

// writeKeys gives the keys new values in one commit. It returns the version, or 0 on failure.
func (r *request) writeKeys(writer *session) uint64 {
	return r.finishWrite(writer.Commit(r.ctx, r.beginWrite(call{session: writer, isWrite: true})))
}

// commit applies operations, which the ledger does not record.
func (r *request) commit(writer *session, operations []kv.Operation) (uint64, error) {
	r.beginCall(call{session: writer, isWrite: true})
	version, err := writer.Commit(r.ctx, operations)
	return r.finishCommit(operations[0].Key, version, err), err
}

// deletePrefix returns the version of the deletion, or 0 on failure.
func (r *request) deletePrefix(writer *session, prefix string) uint64 {
	// commit records the error.
	version, _ := r.commit(writer, []kv.Operation{{Kind: kv.OperationDeletePrefix, Key: prefix}})
	return version
}

// runCall makes a blocking call, or the two of a handoff.
func (r *request) runCall(next call) {
	switch {
	case next.receiver != nil:
		version := r.writeKeys(next.session)
		r.finishHandoff(version != 0 && r.readKeys(next.receiver, version, expectPresent))
	case next.isWrite:
		r.writeKeys(next.session)
	default:
		r.runRead(next)
	}
	next.releaseJob()
}

func (c *call) getSentVersion() uint64 {
	if c.isLatest {
		return target.Latest
	}
	return c.handedVersion
}

func (c *call) releaseJob() {
	if c.job != nil {
		c.job.release()
	}
}

// presence is what a read expects of its keys. The workloads read a key only
// when it is present, or absent, in every snapshot that the session may see.
type presence bool

const (
	expectPresent presence = true
	expectAbsent  presence = false
)

// readKeys reads the keys, with the token of handedVersion unless it is 0, and reports whether the call succeeded.
func (r *request) readKeys(reader *session, handedVersion uint64, expected presence) bool {
	return r.runRead(call{session: reader, handedVersion: handedVersion, expected: expected})
}

func (r *request) runRead(next call) bool {
	r.beginCall(next)
	return r.finishRead(next.session.Read(r.ctx, r.buildNames(), next.getSentVersion()))
}

// listKeys is readKeys for a prefix that holds exactly the keys, which must be in name order.
func (r *request) listKeys(reader *session, handedVersion uint64, prefix string) bool {
	return r.runListing(call{session: reader, handedVersion: handedVersion, expected: expectPresent}, prefix)
}

func (r *request) runListing(next call, prefix string) bool {
	r.beginCall(next)
	r.buildNames()
	return r.finishRead(next.session.List(r.ctx, prefix, next.handedVersion))
}

// finishRead records and checks the answer to r.call.
func (r *request) finishRead(entries []kv.Entry, err error) bool {
	prefetch.ValueForWrite(r.call.session)
	prefetch.ValueForWrite(r.call.job)
	r.prefetchLedger()
	if !r.finishCall(report.MetricRead, len(r.keys), err) {
		return false
	}
	if err := r.checkEntries(entries, r.call.floor, r.call.expected); err != nil {
		r.generator.recordViolation(err)
	} else {
		r.call.session.raiseFloor(entries[0].Snapshot.Version)
	}
	return true
}

// arriveAtBarrier returns the barrier's version, or 0 on failure.
func (r *request) arriveAtBarrier(participant *session, name string, rank, size int) uint64 {
	r.beginCall(call{session: participant})
	return r.finishBarrier(participant.Barrier(r.ctx, name, rank, size))
}

func (r *request) finishBarrier(version uint64, err error) uint64 {
	if !r.finishCall(report.MetricBarrier, 1, err) {
		return 0
	}
	r.call.session.raiseFloor(version)
	return version
}

func (r *request) finishHandoff(hasSucceeded bool) {
	r.finishRequest(report.MetricHandoff, hasSucceeded)
}

// finishRequest records the time from the scheduled start to the end of the last call.
func (r *request) finishRequest(metric report.Metric, hasSucceeded bool) {
	shard := r.phase.lockShard(r.shardHint)
	defer shard.mutex.Unlock()
	if second := r.generator.findSecond(r.scheduled); hasSucceeded {
		shard.recordLatency(second, metric, r.callStart.Sub(r.scheduled))
	} else {
		shard.recordInfiniteLatency(second, metric)
	}
}
