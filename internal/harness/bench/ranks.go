package bench

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"holloway.example/rootcast/internal/harness/bench/keyspace"
	"holloway.example/rootcast/internal/harness/bench/report"
	"holloway.example/rootcast/internal/model/kv"
)

const (
	exchangePeerCount = 16
	// exchangeBarrierName follows the prefix of the job.
	exchangeBarrierName = "addresses"
)

// exchangeMode selects the calls with which ranks publish their addresses.
type exchangeMode string

const (
	modePut       exchangeMode = "put"
	modeFence     exchangeMode = "fence"
	modeAllgather exchangeMode = "allgather"
)

// exchangePlan describes the callers of a job's address exchange that one process runs. Its fields are exported for gob.
type exchangePlan struct {
	Mode exchangeMode
	// Size is the number of the job's ranks, and CallerCount that of its callers, over all processes.
	// They differ only in modeAllgather, where a caller acts for consecutive ranks.
	Size, CallerCount int
	Callers           []exchangeCaller
	// A node leader lists all addresses if ReadsAll is set, and otherwise reads those of LeaderRanks.
	ReadsAll    bool
	LeaderRanks []int
}

type exchangeCaller struct {
	// Index is the caller's rank at the barrier.
	Index         int
	EndpointIndex int
	// IsNodeLeader is true of one caller on each endpoint.
	IsNodeLeader bool
}

// exchangeOutcome is the result of the callers of one process.
type exchangeOutcome struct {
	Times report.Exchange
	// EndpointTimes divides Times by the callers' endpoints, if the exchange has an endpointCount.
	EndpointTimes []report.Exchange
	// Written and Released hold each caller's versions in modePut, or 0 for a call that failed or was not made.
	Written, Released []uint64
}

func (o *exchangeOutcome) addTimes(caller exchangeCaller, times report.Exchange) {
	o.Times.Extend(times)
	if len(o.EndpointTimes) > 0 {
		o.EndpointTimes[caller.EndpointIndex].Extend(times)
	}
}

// exchange is one address exchange of a job.
type exchange struct {
	*exchangePlan
	job keyspace.Job
	// listedRanks holds all ranks in the order of their keys, if ReadsAll is set.
	listedRanks   []int
	endpointCount int

	barrierName string
	// fenceWrite is the ID of all writes in modeFence.
	fenceWrite keyspace.WriteID
	// pool, unless it is nil, has a goroutine for each caller.
	pool *rankPool
}

// sortRanksByKey returns the ranks of a job in the order in which a listing has their keys.
func sortRanksByKey(size int) []int {
	ranks, names := listRanks(size), make([]string, size)
	for rank := range names {
		names[rank] = keyspace.NewJob(keyspace.KindExchange, 0, 0).Key(rank, keyspace.SlotAddress).String()
	}
	slices.SortFunc(ranks, func(left, right int) int { return strings.Compare(names[left], names[right]) })
	return ranks
}

// begin completes the exchange for callerCount callers of g, and returns their empty outcome.
func (e *exchange) begin(g *generator, callerCount int) (outcome exchangeOutcome) {
	e.barrierName = e.job.Prefix() + exchangeBarrierName
	outcome.EndpointTimes = make([]report.Exchange, e.endpointCount)
	switch e.Mode {
	case modeFence:
		// A fence does not return the version of its writes.
		e.fenceWrite = g.newWriteID()
		g.ledger.AddUnknownWrite(e.fenceWrite)
	case modePut:
		outcome.Written, outcome.Released = make([]uint64, callerCount), make([]uint64, callerCount)
	default:
	}
	return outcome
}

// runCallers starts all callers at once, each on its element of sessions. The times run from r.scheduled.
func (e exchange) runCallers(r *request, sessions []*session) exchangeOutcome {
	outcome, times := e.begin(r.generator, len(sessions)), make([]report.Exchange, len(sessions))
	outcome.Times.HasFailed = !e.pool.runBurst(r, len(sessions), func(child *request, index int) bool {
		caller, participant, own := e.Callers[index], sessions[index], &times[index]
		own.Started = time.Since(r.scheduled)
		defer func() { own.Read = child.callStart.Sub(r.scheduled) }()
		if e.Mode == modeAllgather {
			return e.gatherAddresses(child, participant, caller)
		}
		var version uint64
		e.setAddressKeys(child, caller.Index)
		if e.Mode == modeFence {
			child.beginCall(call{session: participant, isWrite: true})
			version = child.finishBarrier(participant.Fence(child.ctx, e.barrierName, caller.Index, e.Size, child.buildPuts(e.fenceWrite)))
		} else if outcome.Written[index] = child.writeKeys(participant); outcome.Written[index] != 0 {
			own.Published = child.callStart.Sub(r.scheduled)
			version = child.arriveAtBarrier(participant, e.barrierName, caller.Index, e.Size)
			outcome.Released[index] = version
		}
		own.Released = child.callStart.Sub(r.scheduled)
		own.Completed = own.Released
		return version != 0 && e.readAddresses(child, participant, caller, version, func() { own.PeersRead = child.callStart.Sub(r.scheduled) })
	})
	for index, own := range times {
		outcome.addTimes(e.Callers[index], own)
	}
	return outcome
}

func (e exchange) setAddressKeys(r *request, ranks ...int) {
	r.keys = r.keys[:0]
	for _, rank := range ranks {
		r.keys = append(r.keys, e.job.Key(rank, keyspace.SlotAddress))
	}
}

func (e exchange) setPeerKeys(r *request) {
	var peers [exchangePeerCount]int
	for index := range peers {
		// A job that has no more ranks than that reads each of them once.
		if peers[index] = index; e.Size > len(peers) {
			peers[index] = r.random.IntN(e.Size)
		}
	}
	e.setAddressKeys(r, peers[:min(len(peers), e.Size)]...)
}

// newAddressRead describes a read of a rank that the barrier released at releasedVersion.
func newAddressRead(reader *session, releasedVersion uint64) call {
	return call{session: reader, expected: expectPresent, maxModifiedVersion: releasedVersion}
}

// readAddresses makes the reads of a rank that the barrier released at releasedVersion.
func (e exchange) readAddresses(r *request, reader *session, caller exchangeCaller, releasedVersion uint64, onPeersRead func()) bool {
	read := newAddressRead(reader, releasedVersion)
	if e.ReadsAll {
		if !caller.IsNodeLeader {
			return true
		}
		e.setAddressKeys(r, e.listedRanks...)
		return r.runListing(read, e.job.Prefix())
	}
	e.setPeerKeys(r)
	hasSucceeded := r.runRead(read)
	onPeersRead()
	if caller.IsNodeLeader {
		for ranks := range slices.Chunk(e.LeaderRanks, kv.MaxReadKeys) {
			e.setAddressKeys(r, ranks...)
			hasSucceeded = hasSucceeded && r.runRead(read)
		}
	}
	return hasSucceeded
}

// computeRankRange returns the ranks [first, end) for which a caller acts.
func (e exchange) computeRankRange(callerIndex int) (first, end int) {
	return callerIndex * e.Size / e.CallerCount, (callerIndex + 1) * e.Size / e.CallerCount
}

// gatherAddresses contributes the concatenated addresses of the caller's ranks, and checks those of all callers.
func (e exchange) gatherAddresses(r *request, participant *session, caller exchangeCaller) bool {
	r.bytes = r.bytes[:0]
	for rank, end := e.computeRankRange(caller.Index); rank < end; rank++ {
		r.bytes = r.generator.values.Append(r.bytes, e.job.Key(rank, keyspace.SlotAddress), keyspace.LoadWriteID)
	}
	values, err := participant.Allgather(r.ctx, e.barrierName, caller.Index, e.CallerCount, r.bytes)
	if !r.finishCall(report.MetricRead, e.Size, err) {
		return false
	}
	if err := e.checkGatheredValues(r.generator.values, values); err != nil {
		r.generator.recordViolation(fmt.Errorf("allgather %q of caller %d: %w", e.barrierName, caller.Index, err))
	}
	return true
}

func (e exchange) checkGatheredValues(expected keyspace.Values, values [][]byte) error {
	if len(values) != e.CallerCount {
		return fmt.Errorf("it returned %d values, expected %d", len(values), e.CallerCount)
	}
	for callerIndex, value := range values {
		rank, end := e.computeRankRange(callerIndex)
		if size := (end - rank) * keyspace.ExchangeValueBytes; len(value) != size {
			return fmt.Errorf("value %d has %d bytes, expected %d", callerIndex, len(value), size)
		}
		for address := range slices.Chunk(value, keyspace.ExchangeValueBytes) {
			if write, isValid := expected.Identify(e.job.Key(rank, keyspace.SlotAddress), address); !isValid || write != keyspace.LoadWriteID {
				return fmt.Errorf("value %d does not have the address of rank %d: %.32x", callerIndex, rank, address)
			}
			rank++
		}
	}
	return nil
}
