package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"holloway.example/rootcast/internal/bench/keyspace"
	"holloway.example/rootcast/internal/bench/ledger"
	"holloway.example/rootcast/internal/bench/report"
	"holloway.example/rootcast/internal/kv"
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
	// callStart is when the next call is due: the scheduled time, and then the end of the previous call.
	callStart time.Time
	random    *rand.Rand
	source    rand.PCG
	keys      []keyspace.Key

	// shardHint selects a shard of each phase. The pool tends to keep a request on one processor, and so the shard too.
	shardHint uint32
	// Buffers, which the pool retains.
	names      []string
	nameEnds   []int
	bytes      []byte
	operations []kv.Operation
}

func (g *generator) newRequest(ctx context.Context, scheduled time.Time, seed uint64) *request {
	r, isReused := g.requests.Get().(*request)
	if !isReused {
		r = &request{generator: g, shardHint: rand.Uint32()}
		r.random = rand.New(&r.source)
	}
	r.ctx, r.phase, r.scheduled, r.callStart, r.keys = ctx, g.findPhase(scheduled), scheduled, scheduled, r.keys[:0]
	r.source.Seed(seed, keyspace.Mix(seed))
	return r
}

func (r *request) release() { r.generator.requests.Put(r) }

func (r *request) recordLateness(metric report.Metric) {
	lateness := time.Since(r.scheduled)
	shard := r.phase.lockShard(r.shardHint)
	shard.traffic.Latencies[metric].Record(lateness)
	shard.mutex.Unlock()
}

// buildNames returns the names of the keys, which share one allocation.
func (r *request) buildNames() []string {
	r.bytes, r.nameEnds, r.names = r.bytes[:0], r.nameEnds[:0], r.names[:0]
	for _, key := range r.keys {
		r.bytes = key.AppendName(r.bytes)
		r.nameEnds = append(r.nameEnds, len(r.bytes))
	}
	joined, start := string(r.bytes), 0
	for _, end := range r.nameEnds {
		r.names, start = append(r.names, joined[start:end]), end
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
	now := time.Now()
	latency := now.Sub(r.callStart)
	r.callStart = now
	if err != nil {
		r.generator.recordFailure(r.phase, metric, err)
		return false
	}
	shard := r.phase.lockShard(r.shardHint)
	shard.traffic.Latencies[metric].Record(latency)
	// Rates count completions, so a store that falls behind does not report the offered rate.
	if current := r.generator.phase.Load(); current != r.phase {
		shard.mutex.Unlock()
		shard = current.lockShard(r.shardHint)
	}
	shard.traffic.CheckedCount += int64(answerCount)
	switch metric {
	case report.MetricCommit:
		shard.traffic.CommitCount++
	case report.MetricRead:
		shard.traffic.ReadCount += int64(answerCount)
	default:
	}
	shard.mutex.Unlock()
	return true
}

// commit applies operations, and checks that their version is above the session's floor.
func (r *request) commit(writer *session, operations []kv.Operation) (uint64, error) {
	floor := writer.floor.Load()
	version, err := writer.Commit(r.ctx, operations)
	if !r.finishCall(report.MetricCommit, 1, err) {
		return 0, err
	}
	if version <= floor {
		r.generator.recordViolation(fmt.Errorf("commit of %q returned version %d to a session that had seen version %d",
			operations[0].Key, version, floor))
	}
	writer.raiseFloor(version)
	return version, nil
}

// writeKeys gives the keys new values in one commit. It returns the version, or 0 on failure.
func (r *request) writeKeys(writer *session) uint64 {
	g := r.generator
	write := keyspace.NewWriteID(g.config.generatorIndex, g.writeSequence.Add(1))
	version, err := r.commit(writer, r.buildPuts(write))
	if err != nil {
		if !kv.IsRetryable(err) {
			g.ledger.AddUnknownWrite(write)
		}
		return 0
	}
	for _, key := range r.keys {
		if err := g.ledger.Add(ledger.Span{Key: key, Write: write, From: version, To: version, IsAcknowledged: true}); err != nil {
			g.recordViolation(err)
		}
	}
	return version
}

// deletePrefix returns the version of the deletion, or 0 on failure.
func (r *request) deletePrefix(writer *session, prefix string) uint64 {
	// commit records the error.
	version, _ := r.commit(writer, []kv.Operation{{Kind: kv.OperationDeletePrefix, Key: prefix}})
	return version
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
	floor := max(reader.floor.Load(), handedVersion)
	entries, err := reader.Read(r.ctx, r.buildNames(), handedVersion)
	return r.finishRead(reader, floor, expected, entries, err)
}

// listKeys is readKeys for a prefix that holds exactly the keys, which must be in name order.
func (r *request) listKeys(reader *session, handedVersion uint64, prefix string) bool {
	floor := max(reader.floor.Load(), handedVersion)
	r.buildNames()
	entries, err := reader.List(r.ctx, prefix, handedVersion)
	return r.finishRead(reader, floor, expectPresent, entries, err)
}

func (r *request) finishRead(reader *session, floor uint64, expected presence, entries []kv.Entry, err error) bool {
	if !r.finishCall(report.MetricRead, len(r.keys), err) {
		return false
	}
	if err := r.checkEntries(entries, floor, expected); err != nil {
		r.generator.recordViolation(err)
	} else {
		reader.raiseFloor(entries[0].Snapshot.Version)
	}
	return true
}

// arriveAtBarrier returns the barrier's version, or 0 on failure.
func (r *request) arriveAtBarrier(participant *session, name string, rank, size int) uint64 {
	version, err := participant.Barrier(r.ctx, name, rank, size)
	if !r.finishCall(report.MetricBarrier, 1, err) {
		return 0
	}
	participant.raiseFloor(version)
	return version
}

// handOff writes the keys in one session, and reads them with the commit's token in another.
func (r *request) handOff(writer, reader *session) {
	version := r.writeKeys(writer)
	r.finishHandoff(version != 0 && r.readKeys(reader, version, expectPresent))
}

// finishHandoff records the time from the scheduled start to the end of the last call.
func (r *request) finishHandoff(hasSucceeded bool) {
	shard := r.phase.lockShard(r.shardHint)
	defer shard.mutex.Unlock()
	if latency := &shard.traffic.Latencies[report.MetricHandoff]; hasSucceeded {
		latency.Record(r.callStart.Sub(r.scheduled))
	} else {
		latency.RecordFailure()
	}
}
