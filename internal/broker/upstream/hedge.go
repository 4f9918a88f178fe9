package upstream

import (
	"slices"
	"time"

	"holloway.example/rootcast/internal/broker/role"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/flow"
)

// MaxHedgedKeys keeps wide reads on the tree, where the brokers of a job share them.
const MaxHedgedKeys = 64

// Hedgeable is a request to the parent that may be repeated on another link. sequence tells the uses of a recycled one apart.
type Hedgeable interface {
	IsOpen(sequence uint64) bool
	SendHedge(standby *Link)
}

type hedgeCandidate struct {
	request  Hedgeable
	sequence uint64
	sendTime time.Duration
}

// Hedger repeats the late requests of one kind. See journal/parent-choice.md.
//
// Invariant: the timer is set unless candidates is empty.
type Hedger struct {
	loop     event.Loop
	standbys *standbySet
	burst    *BurstDetector
	counters *LinkCounters
	// skipsBursts excludes the requests that were sent during a burst.
	skipsBursts bool
	// getPreferredLink, if set, returns a link that takes precedence over the standbys, or nil.
	getPreferredLink func() *Link

	budget flow.HedgeBudget
	// candidates[firstIndex:] is in order of sendTime.
	candidates []hedgeCandidate
	firstIndex int
	timer      event.Timer
}

func newHedger(standbys *standbySet, burst *BurstDetector, counters *LinkCounters) *Hedger {
	h := &Hedger{loop: standbys.loop, standbys: standbys, burst: burst, counters: counters}
	h.timer = h.loop.NewTimer(h.sendDueHedges)
	return h
}

// AddCandidate takes a request that was just sent to the parent.
func (h *Hedger) AddCandidate(request Hedgeable, sequence uint64, now time.Duration) {
	if len(h.candidates) == 0 {
		h.timer.Reset(h.budget.ComputeDelay())
	}
	h.candidates = append(h.candidates, hedgeCandidate{request, sequence, now})
	h.standbys.countRequest(now)
}

// ObserveReply is called when the parent has answered a candidate, which is then no longer open.
func (h *Hedger) ObserveReply(sendTime time.Duration) {
	now := h.loop.TurnTime()
	h.budget.ObserveReply(now-sendTime, now)
	if h.budget.IsLinkSuspect() && !h.burst.isActive(sendTime) {
		h.standbys.scheduleRound()
	}
	h.dropFinished()
}

// dropFinished reports whether an open candidate remains, which is then at firstIndex.
func (h *Hedger) dropFinished() bool {
	for h.firstIndex < len(h.candidates) && !h.candidates[h.firstIndex].request.IsOpen(h.candidates[h.firstIndex].sequence) {
		h.firstIndex++
	}
	if 2*h.firstIndex >= len(h.candidates) {
		h.candidates, h.firstIndex = slices.Delete(h.candidates, 0, h.firstIndex), 0
	}
	if len(h.candidates) == 0 {
		h.timer.Stop()
	}
	return len(h.candidates) > 0
}

func (h *Hedger) sendDueHedges() {
	now := h.loop.Now()
	for h.dropFinished() {
		oldest := h.candidates[h.firstIndex]
		if remaining := oldest.sendTime + h.budget.ComputeDelay() - now; remaining > 0 {
			h.timer.Reset(remaining)
			return
		}
		h.firstIndex++
		if h.skipsBursts && h.burst.isActive(oldest.sendTime) {
			continue
		}
		if standby := h.selectLink(); standby != nil && h.budget.TakeHedge() {
			h.counters.Hedges++
			oldest.request.SendHedge(standby)
		}
	}
}

// selectLink may return nil.
func (h *Hedger) selectLink() *Link {
	if h.getPreferredLink != nil {
		if preferred := h.getPreferredLink(); preferred != nil {
			return preferred
		}
	}
	if !h.budget.HasReply() {
		return nil
	}
	return h.standbys.selectHedgeLink()
}

// CheckParent is called before a hedge answers a request that was sent on parent at sendTime. If that has been
// silent since, it may have stalled, and a quiet relay has no further request to start a round.
func (h *Hedger) CheckParent(parent *Link, sendTime time.Duration) {
	if parent.config.Role == role.TopRelay && parent.lastHeard <= sendTime {
		h.standbys.startRound()
	}
}

// ObserveWonHedge compares the parents, since an alternative has just been faster.
func (h *Hedger) ObserveWonHedge() {
	h.counters.WonHedges++
	h.standbys.startDueRound()
}
