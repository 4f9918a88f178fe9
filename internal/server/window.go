package server

import (
	"cmp"
	"math"
	"slices"
	"time"

	"holloway.example/rootcast/internal/wire"
)

const (
	// The least windows of 64 relays together are about 50 ms of the members' output at 200 MB/s each.
	defaultMinCommitWindow = 128
	fetchWindowRatio       = 8 // keys for each commit
	// A commit costs one more unit of its window for each commitUnitBytes. Larger commits than maxPacedCommitBytes are not paced.
	commitUnitBytes     = 1 << 10
	maxPacedCommitBytes = 32 << 10
	// Whatever the latency, a window grows until it carries usualRateFactor times its usual rate.
	usualRateFactor = 2
)

// windowPolicy holds the parameters of a sendWindow.
type windowPolicy struct {
	minLimit int
	// queuingAllowance, plus the base latency, is the queuing delay upstream above which a window shrinks.
	queuingAllowance time.Duration
	// interval is how long the least latency is remembered, within a factor of two, and the period of the usual rate.
	interval time.Duration
	// countsBursts includes queued requests in the usual rate, so that a burst is held back only for a few intervals.
	countsBursts bool
}

var (
	relayWindowPolicy = windowPolicy{minLimit: defaultMinCommitWindow, queuingAllowance: 15 * time.Millisecond, interval: 5 * time.Second}
	// The least windows of 16 leaves together are about 2 ms of a member's work. See journal/dense-tail.md.
	leafWindowPolicy = windowPolicy{
		minLimit: 24, queuingAllowance: 500 * time.Microsecond, interval: 100 * time.Millisecond, countsBursts: true,
	}
)

// sendWindow bounds the cost of the requests that a broker has in flight to a member. A burst then waits in the
// broker, where other jobs' requests can pass it, and not in the member's socket buffers, where it also delays Raft.
//
// The limit doubles in each round trip while more than half of it is used and the latency is near the least recent one,
// and otherwise halves. So it does not bound throughput, whatever the round trip is. While it carries less than the usual
// traffic needs, it ignores the latency, which other traffic may raise, and does not shrink. See journal/send-windows.md.
//
// Invariant: outside resumeRequests, the queue is empty unless the window is full or paused.
type sendWindow struct {
	windowPolicy
	limit, inFlight      int
	queue                fairQueue
	isResuming, isPaused bool
	// leastLatencies holds the least latency of the previous interval and of the one that started at intervalStart.
	leastLatencies [2]time.Duration
	intervalStart  time.Duration
	// usualCosts holds, for the last two complete intervals and the current one, the finished cost that counts toward the usual rate.
	usualCosts [3]int
	// burstCost finished in the current interval while requests were queued. It counts once that interval ends.
	burstCost int
}

func newSendWindow() sendWindow {
	return sendWindow{leastLatencies: [2]time.Duration{math.MaxInt64, math.MaxInt64}}
}

// configureWindows applies s.options. Requests in flight and queued ones stay.
func (s *Server) configureWindows() {
	policy := leafWindowPolicy
	if s.options.HasSendWindows {
		policy = relayWindowPolicy
	}
	policy.minLimit = cmp.Or(s.options.MinCommitWindow, policy.minLimit)
	s.commitWindow.setPolicy(policy)
	policy.minLimit *= fetchWindowRatio
	s.fetchWindow.setPolicy(policy)
}

func (w *sendWindow) setPolicy(policy windowPolicy) {
	w.windowPolicy, w.limit = policy, max(w.limit, policy.minLimit)
}

func (w *sendWindow) isFull() bool { return w.inFlight >= w.limit || w.isPaused }

// PauseCommits makes the commits that the send window applies to wait in its queue until ResumeCommits.
func (s *Server) PauseCommits() { s.commitWindow.isPaused = true }

// ResumeCommits ends the pause, if there is one.
func (s *Server) ResumeCommits() {
	s.commitWindow.isPaused = false
	s.commitWindow.resumeRequests()
}

// enqueue calls resume when the window has space, unless r has finished. r's memory stays counted until then.
func (w *sendWindow) enqueue(r *request, key []byte, resume func()) {
	r.retain()
	r.connection.server.counters.PacedRequests++
	w.queue.push(key, func() {
		if r.release(); !r.isFinished {
			resume()
		}
	})
}

// finishRequest returns cost, which the caller added to inFlight at startTime, and resumes queued requests.
func (w *sendWindow) finishRequest(cost int, startTime, now time.Duration, err error) {
	if err == nil {
		w.adaptLimit(cost, now-startTime, now)
	}
	w.inFlight -= cost
	w.resumeRequests()
}

func (w *sendWindow) adaptLimit(cost int, latency, now time.Duration) {
	least := &w.leastLatencies
	if now-w.intervalStart >= w.interval {
		w.intervalStart, *least = now, [2]time.Duration{least[1], latency}
		w.usualCosts, w.burstCost = [3]int{w.usualCosts[1], w.usualCosts[2] + w.burstCost}, 0
	}
	least[1] = min(least[1], latency)
	if w.queue.isEmpty() {
		w.usualCosts[2] += cost
	} else if w.countsBursts {
		w.burstCost += cost
	}
	isBelowUsualRate := time.Duration(w.limit)*w.interval < usualRateFactor*time.Duration(slices.Max(w.usualCosts[:]))*latency
	if 2*w.inFlight > w.limit && (latency <= 2*min(least[0], least[1])+w.queuingAllowance || isBelowUsualRate) {
		w.limit += cost
	} else if !isBelowUsualRate {
		w.limit = max(w.minLimit, w.limit-(cost+1)/2)
	}
}

// resumeRequests does not recurse when a resumed request fails at once.
func (w *sendWindow) resumeRequests() {
	if w.isResuming {
		return
	}
	w.isResuming = true
	for !w.queue.isEmpty() && !w.isFull() {
		w.queue.pop()()
	}
	w.isResuming = false
}

// measureCommitCost returns zero for a commit that no window applies to.
func (s *Server) measureCommitCost(message *wire.Commit) int {
	if !s.options.HasSendWindows && !s.options.HasLeafWindow || len(message.Body) > maxPacedCommitBytes {
		return 0
	}
	return 1 + len(message.Body)/commitUnitBytes
}

// findCommitKey returns the key of the first operation, if there is one.
func (s *Server) findCommitKey(message *wire.Commit) []byte {
	var body wire.CommitBody
	if s.codec.ParseImmutable(message.Body, &body) != nil || len(body.Txn.Operations) == 0 {
		return nil
	}
	return []byte(body.Txn.Operations[0].Key)
}
