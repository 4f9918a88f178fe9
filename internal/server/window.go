package server

import (
	"cmp"
	"time"

	"holloway.example/rootcast/internal/flow"
	"holloway.example/rootcast/internal/wire"
)

const (
	// The least windows of 64 relays together are about 15 ms of the leader's output at 200 MB/s.
	defaultMinCommitWindow = 32
	fetchWindowRatio       = 32 // keys for each commit
	// A commit costs one more unit of its window for each commitUnitBytes.
	commitUnitBytes = 1 << 10
)

var (
	relayWindowPolicy = flow.WindowPolicy{MinLimit: defaultMinCommitWindow, Interval: 5 * time.Second}
	// The least windows of 16 leaves together are about 2 ms of a member's work. See journal/dense-tail.md.
	leafWindowPolicy = flow.WindowPolicy{MinLimit: 24, Interval: 100 * time.Millisecond, CountsBursts: true}
)

// configureWindows applies s.options. Requests in flight and queued ones stay.
func (s *Server) configureWindows() {
	policy := leafWindowPolicy
	if s.options.HasSendWindows {
		policy = relayWindowPolicy
	}
	policy.MinLimit = cmp.Or(s.options.MinCommitWindow, policy.MinLimit)
	s.commitWindow.SetPolicy(policy)
	policy.MinLimit *= fetchWindowRatio
	s.fetchWindow.SetPolicy(policy)
}

// SetCommitsPaused makes the commits that the send window applies to wait in its queue, or ends that.
func (s *Server) SetCommitsPaused(isPaused bool) { s.commitWindow.SetPaused(isPaused) }

// waitForWindow calls resume when window has space, unless r has finished. r's memory stays counted until then.
// user is zero for a read, because a relay does not know it.
func (r *request) waitForWindow(window *flow.Window, user uint32, key []byte, cost int, resume func()) {
	r.enterStage(stageQueue)
	r.connection.server.counters.PacedRequests++
	window.Queue.Push(user, key, cost, r.retainUntil(resume))
}

// retainUntil returns a function that must be called once, and that calls resume unless r has finished.
func (r *request) retainUntil(resume func()) func() {
	r.retain()
	return func() {
		if r.release(); !r.isFinished {
			resume()
		}
	}
}

// measureCommitCost returns zero for a commit that no window applies to. The leader paces large ones.
func (s *Server) measureCommitCost(message *wire.Commit) int {
	if !s.options.HasSendWindows && !s.options.HasLeafWindow || len(message.Body) > wire.MaxSmallCommitBytes {
		return 0
	}
	return 1 + len(message.Body)/commitUnitBytes
}
