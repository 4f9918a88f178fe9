package server

import (
	"math"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/budget"
	"holloway.example/rootcast/internal/platform/event"
)

// connectionOverheadBytes estimates the memory of a connection besides its buffers.
const connectionOverheadBytes = 1024

// dormantHeadroomDivisor sets the part of the watches' limit that dormant watches beyond their share leave free for other holders.
const dormantHeadroomDivisor = 16

// memoryLedger holds the sizes of a server's tables, in total and for each share, and reports their sum to the memory budget.
// Each of its checks applies budget.IsWithinShare.
type memoryLedger struct {
	memoryBudget *budget.MemoryBudget
	// limitBytes is Options.PendingBytes, from which each table derives its own bound.
	limitBytes int
	// pendingBytes is the cost of the requests other than watches, and includes commitBodyBytes.
	pendingBytes, commitBodyBytes int
	// watchBytes is the cost of the Watch requests, the feeds and the reservations of the pausedWatchTable.
	watchBytes                 int
	callBytes, connectionCount int
	// openWatchBytes is the part of watchBytes that is known to have callers. See withdrawsWatches.
	openWatchBytes int
	// stepBytes is the cost of the feeds' changes, and comparisonBytes that of the replies that a comparisonTable
	// caches. They belong to no share, so they have bounds of their own and never cause a refusal.
	stepBytes, comparisonBytes int
	// pausedRecordBytes is the memory of the pausedWatchTable, which also has its own bound.
	pausedRecordBytes int

	userShares map[uint32]*share
	// expiryTimer calls expireShares, and runs while isExpiryScheduled.
	expiryTimer       event.Timer
	isExpiryScheduled bool
}

// countAdmittedBytes omits the bodies of commits, which the backend has copied or handed to the transport.
func (m *memoryLedger) countAdmittedBytes() int {
	return m.pendingBytes - m.commitBodyBytes + m.watchBytes + m.callBytes + m.connectionCount*connectionOverheadBytes
}

func (m *memoryLedger) countBytes() int {
	return m.countAdmittedBytes() + m.stepBytes + m.comparisonBytes + m.pausedRecordBytes
}

// chargeCall adds the cost of a backend call, or releases it if addedBytes is negative.
func (m *memoryLedger) chargeCall(opener *share, addedBytes int) {
	m.callBytes += addedBytes
	opener.callBytes += addedBytes
}

// checkCapacity returns an error unless a new request of holder fits.
func (m *memoryLedger) checkCapacity(holder *share, messageType wire.Type, bodyBytes int) error {
	heldBytes := holder.pendingBytes
	if messageType != wire.TypeCommit || bodyBytes <= wire.MaxSmallCommitBytes {
		heldBytes -= holder.largeCommitBytes
	}
	if !budget.IsWithinShare(heldBytes+bodyBytes+requestOverheadBytes, m.pendingBytes, m.limitBytes) {
		return kv.Errorf(kv.CodeOverloaded, "unanswered requests take %d of %d bytes, %d of them from %s",
			m.pendingBytes, m.limitBytes, holder.pendingBytes, holder.describeHolder())
	}
	switch messageType {
	case wire.TypeCommit:
		return m.checkRequest(holder, requestOverheadBytes)
	case wire.TypeWaitKey:
		return m.checkLongLived(holder, holder.measureLongLivedBytes(), bodyBytes+requestOverheadBytes, m.watchBytes)
	default:
		return m.checkRequest(holder, bodyBytes+requestOverheadBytes)
	}
}

// checkRequest returns an error unless the requests of holder may retain addedBytes more.
func (m *memoryLedger) checkRequest(holder *share, addedBytes int) error {
	return m.checkMemory(holder, holder.measureRequestBytes(), addedBytes, m.memoryBudget.GetRequestLimit(m.watchBytes))
}

// checkConnection returns an error unless holder may open another connection.
func (m *memoryLedger) checkConnection(holder *share) error {
	heldBytes := holder.measureRequestBytes() + holder.connectionCount*connectionOverheadBytes
	return m.checkMemory(holder, heldBytes, connectionOverheadBytes, m.memoryBudget.GetRequestLimit(m.watchBytes))
}

// checkLongLived is checkMemory for what may wait without end. That leaves an eighth of the usual limit to reads and commits, even
// of its own holder. watchBytes is the argument of budget.MemoryBudget.GetRequestLimit.
func (m *memoryLedger) checkLongLived(holder *share, heldBytes, addedBytes, watchBytes int) error {
	return m.checkMemory(holder, heldBytes, addedBytes, m.memoryBudget.GetRequestLimit(watchBytes)-m.memoryBudget.GetRequestLimit(0)/8)
}

func (m *memoryLedger) getWatchLimit() int {
	return min(m.limitBytes/8*7, m.memoryBudget.GetWatchLimit())
}

// admitWatch returns an error unless a watch of r's holder fits, which is in state, takes watchBytes and opens a feed of feedBytes.
func (m *memoryLedger) admitWatch(r *Request, state watchState, watchBytes, feedBytes int) error {
	holder := r.holder
	if state == watchReserved {
		if feedBytes == 0 {
			return nil
		}
		return m.checkLongLived(holder, 0, feedBytes, math.MaxInt)
	}
	// This counts only what lasts as long as clients keep watching. Its error is final, because a retry could wait without end.
	totalBytes, limit := m.openWatchBytes+m.connectionCount*connectionOverheadBytes, m.getWatchLimit()
	maxHeldBytes := math.MaxInt
	if state == watchDormant {
		maxHeldBytes = limit / dormantHeadroomDivisor
	}
	heldBytes := min(holder.watchBytes, maxHeldBytes) + watchBytes
	if r.connection.withdrawsWatches() && !budget.IsWithinShare(heldBytes, totalBytes, limit) {
		return kv.Errorf(kv.CodeQuotaExceeded, "too many watches: with the connections they take %d of a server's %d bytes, and "+
			"those of %s, which take %d, may not exceed what remains free", totalBytes, limit, holder.describeHolder(), holder.watchBytes)
	}
	// A holder's paused watches count against its own new ones as open ones do, so that together they stay within its share.
	// One without a feed also counts for the feed that it would reopen. Beyond the share, a new watch replaces a dormant one, which has probably ended.
	dormantBytes := holder.measureDormantBytes()
	pausedBytes := holder.reservedBytes + dormantBytes
	missingFeedBytes := dormantBytes + min(holder.reservedBytes, max(holder.watchBytes+holder.reservedBytes-holder.feedBytes, 0))
	needsReplacement := state == watchNew && pausedBytes > 0 && !budget.IsWithinShare(heldBytes+pausedBytes, totalBytes+pausedBytes+missingFeedBytes, limit)
	replacedBytes := min(watchBytes, dormantBytes)
	if needsReplacement && replacedBytes == 0 {
		return kv.Errorf(kv.CodeOverloaded, "the watches of %s that are between two requests take %d bytes, the rest of its share",
			holder.describeHolder(), pausedBytes)
	}
	err := m.checkLongLived(holder, min(holder.measureLongLivedBytes(), maxHeldBytes), watchBytes, math.MaxInt)
	if err == nil && needsReplacement {
		holder.replacedBytes += replacedBytes
	}
	return err
}

// checkMemory applies the budget that all tables share to addedBytes more of holder, against which heldBytes count.
// See journal/broker-memory.md.
func (m *memoryLedger) checkMemory(holder *share, heldBytes, addedBytes, limit int) error {
	if totalBytes := m.countAdmittedBytes(); !budget.IsWithinShare(heldBytes+addedBytes, totalBytes, limit) {
		return kv.Errorf(kv.CodeOverloaded, "requests, watches and connections take %d of %d bytes, %d of them from %s",
			totalBytes, limit, heldBytes, holder.describeHolder())
	}
	m.memoryBudget.SetRequestBytes(m.countBytes() + addedBytes)
	return nil
}

// CountRequestBytes returns the memory that counts against budget.Limits.RequestBytes.
func (s *Server) CountRequestBytes() int { return s.memory.countBytes() }

// DropReadScratch releases the items of the last lookup and of the last large reply. A read in progress keeps its Lookup.
func (s *Server) DropReadScratch() { s.reads.lookup, s.sender.sharedItems = new(Lookup), sharedItems{} }

func (r *Request) addCost(addedBytes int) {
	r.cost += addedBytes
	r.table.memory.pendingBytes += addedBytes
	r.holder.pendingBytes += addedBytes
}

// raiseCost charges the request for addedBytes more, or fails it. It reports whether the request goes on.
func (r *Request) raiseCost(addedBytes int) bool {
	if r.proceed(r.table.memory.checkRequest(r.holder, addedBytes)) {
		r.addCost(addedBytes)
	}
	return !r.isFinished
}

// ChargeCommitBody counts the body of a commit as retained memory, because the caller keeps a copy of it.
func (r *Request) ChargeCommitBody() {
	r.countCommitBody(-1)
	r.commitBodyBytes = 0
}

// countCommitBody adds commitBodyBytes, times sign, to the totals that are exempt from the retained memory.
func (r *Request) countCommitBody(sign int) {
	r.table.memory.commitBodyBytes += sign * r.commitBodyBytes
	if r.commitBodyBytes > wire.MaxSmallCommitBytes {
		r.holder.largeCommitBytes += sign * r.commitBodyBytes
	}
}

// retain keeps the request charged until a matching Release, because a callback that was given to the backend refers
// to it. Otherwise a client could fill the memory with requests that time out, or whose connection it closes.
func (r *Request) retain() { r.referenceCount++ }

// StartFetch records that the request waits for keys from the parent, and retains it until Release.
func (r *Request) StartFetch() {
	r.enterStage(stageFetch)
	r.retain()
}

// Postpone records that the request waits in a queue. The result must be called once, and calls resume unless r has finished.
func (r *Request) Postpone(resume func()) func() {
	r.enterStage(stageQueue)
	r.retain()
	return func() {
		r.Release()
		if !r.isFinished {
			resume()
		}
	}
}

// PostponeWithTimeout is Postpone, but r expires if it has waited for timeout. resume gets the time that it has waited.
func (r *Request) PostponeWithTimeout(timeout time.Duration, resume func(queueTime time.Duration)) func() {
	deadline, startTime := r.deadline, r.table.loop.TurnTime()
	r.setDeadline(min(deadline, startTime+timeout))
	r.enterStage(stageQueue)
	r.retain()
	return func() {
		if r.Release(); !r.isFinished {
			r.setDeadline(deadline)
			resume(r.table.loop.TurnTime() - startTime)
		}
	}
}

func (r *Request) setDeadline(deadline time.Duration) {
	r.deadline = deadline
	r.table.deadlines.remove(r)
	r.table.deadlines.add(r, uint64(deadline))
	r.table.armTimer(deadline, r.table.loop.TurnTime())
}

// Release drops a reference. After the last one, r is valid only until the current callback of the loop returns.
func (r *Request) Release() {
	r.referenceCount--
	if r.referenceCount == 0 {
		r.ChargeCommitBody()
		r.addCost(-r.cost)
		if r.recycle != nil {
			r.recycle()
		}
	}
}
