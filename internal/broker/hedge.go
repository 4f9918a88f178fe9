package broker

import (
	"bytes"
	"slices"
	"time"

	"holloway.example/rootcast/internal/broker/role"
	"holloway.example/rootcast/internal/event"
	"holloway.example/rootcast/internal/flow"
	"holloway.example/rootcast/internal/mutation"
	"holloway.example/rootcast/internal/wire"
)

// maxHedgedKeys keeps wide reads on the tree, where the brokers of a job share them.
const maxHedgedKeys = 64

// hedgeable is a request to the parent that may be repeated on another link. sequence tells the uses of a recycled one apart.
type hedgeable interface {
	isOpen(sequence uint64) bool
	sendHedge(standby *link)
}

type hedgeCandidate struct {
	request  hedgeable
	sequence uint64
	sendTime time.Duration
}

// hedger repeats the late requests of one kind. See journal/parent-choice.md.
//
// Invariant: the timer is set unless candidates is empty.
type hedger struct {
	broker *Broker
	budget flow.HedgeBudget
	// candidates[firstIndex:] is in order of sendTime.
	candidates []hedgeCandidate
	firstIndex int
	timer      event.Timer
}

func (h *hedger) init(b *Broker) {
	h.broker, h.timer = b, b.loop.NewTimer(h.sendDueHedges)
}

func (h *hedger) addCandidate(request hedgeable, sequence uint64, now time.Duration) {
	if len(h.candidates) == 0 {
		h.timer.Reset(h.budget.ComputeDelay())
	}
	h.candidates = append(h.candidates, hedgeCandidate{request, sequence, now})
	h.broker.standbys.countRequest(now)
}

// observeReply is called when the parent has answered a candidate, which is then no longer open.
func (h *hedger) observeReply(sendTime time.Duration) {
	now := h.broker.loop.TurnTime()
	h.budget.ObserveReply(now-sendTime, now)
	if h.budget.IsLinkSuspect() && !h.broker.burst.isActive(sendTime) {
		h.broker.standbys.scheduleRound()
	}
	h.dropFinished()
}

// dropFinished reports whether an open candidate remains, which is then at firstIndex.
func (h *hedger) dropFinished() bool {
	for h.firstIndex < len(h.candidates) && !h.candidates[h.firstIndex].request.isOpen(h.candidates[h.firstIndex].sequence) {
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

func (h *hedger) sendDueHedges() {
	b, now := h.broker, h.broker.loop.Now()
	for h.dropFinished() {
		oldest := h.candidates[h.firstIndex]
		if remaining := oldest.sendTime + h.budget.ComputeDelay() - now; remaining > 0 {
			h.timer.Reset(remaining)
			return
		}
		h.firstIndex++
		if h == &b.fetchHedger && b.burst.isActive(oldest.sendTime) {
			continue
		}
		if standby := h.selectLink(); standby != nil && h.budget.TakeHedge() {
			b.counters.Hedges++
			oldest.request.sendHedge(standby)
		}
	}
}

// selectLink may return nil. A relay repeats a pull at the leader, which has the version of every commit that it has answered.
func (h *hedger) selectLink() *link {
	b := h.broker
	if h == &b.pullHedger && b.config.Role == role.TopRelay {
		if leader := b.upstream.getLeaderLink(); leader != nil {
			return leader
		}
	}
	if !h.budget.HasReply() {
		return nil
	}
	return b.standbys.selectHedgeLink()
}

// observeWonHedge compares the parents, since an alternative has just been faster.
func (b *Broker) observeWonHedge() {
	b.counters.WonHedges++
	b.standbys.startDueRound()
}

func (f *keyFetch) isOpen(sequence uint64) bool { return f.sequence == sequence && f.done != nil }

// sendHedge asks for all keys of the read. The reply is not of this broker's version, and the parent would not announce
// changes of its keys. So it fills no cache, and answers only the read that started the fetch.
func (f *keyFetch) sendHedge(standby *link) {
	b, sequence := f.broker, f.sequence
	request := &wire.Read{Timeout: sharedRequestTimeout, Freshness: wire.Freshness{Version: f.minVersion}, Keys: f.readKeys}
	if mutation.Enabled(mutation.HedgeWithoutVersion) {
		request.Freshness.Version = 0
	}
	call(b, standby, request, func(reply *wire.ReadReply, err error) {
		if err != nil || !f.isOpen(sequence) || len(reply.Items) != len(f.readKeys) || !b.isAuthorizedAt(standby, f.readKeys) {
			return
		}
		if mutation.Enabled(mutation.HedgeWithoutVersion) {
			reply.Version = max(reply.Version, f.minVersion)
		}
		// The parent's reply still fills the cache, after the read has released its keys.
		keys := make([][]byte, len(f.keys))
		for index, key := range f.keys {
			keys[index] = bytes.Clone(key)
		}
		f.keys = keys
		if b.config.Role == role.TopRelay && f.parent.lastHeard <= f.sendTime {
			// The follower may have stalled, and a quiet relay has no further request to start a round.
			b.standbys.startRound()
		}
		f.finishRead(reply, nil)
		b.observeWonHedge()
	})
}

// isAuthorizedAt reports whether the reads of keys that this broker's policy admits may see the snapshot of the
// last reply on standby. A policy that has never changed has no grant to revoke.
func (b *Broker) isAuthorizedAt(standby *link, keys [][]byte) bool {
	policy := b.server.Policy()
	return policy.Version == 0 || policy.IsUnrevokedAt(standby.policy, keys)
}
