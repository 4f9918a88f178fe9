package server

import (
	"math"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/budget"
)

// connectionOverheadBytes estimates the memory of a connection besides its buffers.
const connectionOverheadBytes = 1024

// memoryLedger holds the sizes of a server's tables, and reports their sum to the memory budget. Each table updates its own fields.
type memoryLedger struct {
	memoryBudget *budget.MemoryBudget
	// limitBytes is Options.PendingBytes, from which each table derives its own bound.
	limitBytes int
	// pendingBytes is the cost of the requests other than watches, and includes commitBodyBytes.
	pendingBytes, commitBodyBytes int
	// watchBytes is the cost of the watches and their feeds, and stepBytes that of the feeds' changes.
	watchBytes, stepBytes         int
	keyWaitBytes, connectionCount int
	// openWatchBytes is the part of watchBytes that is known to have callers. See withdrawsWatches.
	openWatchBytes int
	// comparisonBytes is the cost of the replies that a comparisonTable caches.
	comparisonBytes int
}

// share is the part of the server's bounded tables that one party holds: a
// connection with full access, or all connections of a restricted user.
type share struct {
	pendingBytes int // the total cost of the unanswered requests
	watchBytes   int // that of the watches, which pendingBytes omits
	keyWaitBytes int // that of the backend calls that its key waits opened
	feedBytes    int // that of the feeds and comparisons that its watches opened
	// largeCommitBytes is the part of pendingBytes that is the bodies of large commits.
	largeCommitBytes int
	// accountConnectionCount is the number of a restricted user's connections, and zero for full access.
	accountConnectionCount int
	// arrivalCounts holds, by barrier name, the arrivals that the backend has not answered.
	arrivalCounts map[string]int
	pins          clientPins
}

// measureLongLivedBytes returns what counts against a new watch or key wait. Feeds and backend calls outlive their
// requests. A connection with full access is charged for them only to the extent that they exceed its open requests.
func (s *share) measureLongLivedBytes() int {
	requestBytes, backendBytes := s.pendingBytes-s.largeCommitBytes+s.watchBytes, s.feedBytes+s.keyWaitBytes
	if s.accountConnectionCount == 0 {
		return max(requestBytes, backendBytes)
	}
	return requestBytes + backendBytes + s.accountConnectionCount*connectionOverheadBytes
}

// chargeFeed adds the cost of a feed or of a comparison's call, or releases it if addedBytes is negative.
func (m *memoryLedger) chargeFeed(opener *share, addedBytes int) {
	m.watchBytes += addedBytes
	opener.feedBytes += addedBytes
}

// isWithinShare lets a share hold no more of a budget than remains free, so
// one party always leaves memory for the others.
func isWithinShare(connectionBytes, totalBytes, limitBytes int) bool {
	return connectionBytes <= limitBytes-totalBytes
}

// countBytes omits the bodies of commits, which the backend has copied or handed to the transport.
func (m *memoryLedger) countBytes() int {
	return m.pendingBytes - m.commitBodyBytes + m.watchBytes + m.stepBytes + m.comparisonBytes + m.keyWaitBytes + m.connectionCount*connectionOverheadBytes
}

// checkCapacity returns an error unless a new request of c fits.
func (m *memoryLedger) checkCapacity(c *connection, messageType wire.Type, bodyBytes int) error {
	holder := c.share
	if messageType == wire.TypeWatch && c.withdrawsWatches() {
		if err := m.checkWatchLimit(holder, bodyBytes+requestOverheadBytes); err != nil {
			return err
		}
	}
	heldBytes := holder.pendingBytes
	if messageType != wire.TypeCommit || bodyBytes <= wire.MaxSmallCommitBytes {
		// One large commit can exceed a share, and must not block its holder's other requests.
		heldBytes -= holder.largeCommitBytes
	}
	if !isWithinShare(heldBytes+bodyBytes+requestOverheadBytes, m.pendingBytes, m.limitBytes) {
		return kv.Errorf(kv.CodeOverloaded, "unanswered requests take %d of %d bytes, %d of them from this connection",
			m.pendingBytes, m.limitBytes, holder.pendingBytes)
	}
	if messageType == wire.TypeCommit {
		bodyBytes = 0
	}
	return m.checkMemory(holder, messageType, bodyBytes+requestOverheadBytes)
}

// checkWatchLimit counts only what lasts as long as clients keep watching. Its error is final, because a retry could wait without end.
func (m *memoryLedger) checkWatchLimit(holder *share, addedBytes int) error {
	totalBytes := m.openWatchBytes + m.connectionCount*connectionOverheadBytes
	if limit := min(m.limitBytes/8*7, m.memoryBudget.GetWatchLimit()); !isWithinShare(holder.watchBytes+addedBytes, totalBytes, limit) {
		return kv.Errorf(kv.CodeQuotaExceeded, "too many watches: with the connections they take %d of a server's %d bytes, and "+
			"this client's requests, which take %d, may not exceed what remains free", totalBytes, limit, holder.watchBytes)
	}
	return nil
}

// checkMemory applies the budget that all tables share to a request of holder that would retain addedBytes.
// See journal/broker-memory.md.
func (m *memoryLedger) checkMemory(holder *share, messageType wire.Type, addedBytes int) error {
	heldBytes, totalBytes, limit := holder.pendingBytes-holder.largeCommitBytes, m.countBytes(), m.memoryBudget.GetRequestLimit(m.watchBytes)
	if messageType == wire.TypeWatch || messageType == wire.TypeWaitKey {
		heldBytes = holder.measureLongLivedBytes()
		if messageType == wire.TypeWatch {
			// Like checkWatchLimit, this counts a restricted user's watch and its feed as one.
			heldBytes, limit = heldBytes/min(1+holder.accountConnectionCount, 2), m.memoryBudget.GetRequestLimit(math.MaxInt)
		}
		// Both are long-lived, so they leave an eighth of the usual limit to reads and commits, even of their own connection.
		limit -= m.memoryBudget.GetRequestLimit(0) / 8
	}
	if !isWithinShare(heldBytes+addedBytes, totalBytes, limit) {
		return kv.Errorf(kv.CodeOverloaded, "requests, watches and connections take %d of %d bytes, %d of them from this connection",
			totalBytes, limit, heldBytes)
	}
	m.memoryBudget.SetRequestBytes(totalBytes + addedBytes)
	return nil
}

// CountRequestBytes returns the memory that counts against budget.Limits.RequestBytes.
func (s *Server) CountRequestBytes() int { return s.memory.countBytes() }

// DropReadScratch releases the items of the last lookup and of the last large reply. A read in progress keeps its Lookup.
func (s *Server) DropReadScratch() { s.reads.lookup, s.sender.sharedItems = new(Lookup), sharedItems{} }

func (r *Request) addCost(addedBytes int) {
	r.cost += addedBytes
	r.table.memory.pendingBytes += addedBytes
	r.connection.pendingBytes += addedBytes
}

// raiseCost charges the request for addedBytes more, or fails it. It reports whether the request goes on.
func (r *Request) raiseCost(addedBytes int) bool {
	if r.proceed(r.table.memory.checkMemory(r.connection.share, r.messageType, addedBytes)) {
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
		r.connection.largeCommitBytes += sign * r.commitBodyBytes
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
