package broker

import (
	"time"

	"holloway.example/rootcast/internal/event"
	"holloway.example/rootcast/internal/wire"
)

const (
	// maxHedgesInFlight bounds the read load that one relay adds to the leader.
	maxHedgesInFlight = 16
	// maxHedgeCandidates bounds the queue. Later fetches only wait for the parent.
	maxHedgeCandidates = 4096
	minHedgeDelay      = time.Millisecond
	// commitLatencyWeight is the inverse of one sample's weight in the moving average.
	commitLatencyWeight = 16
)

// hedger repeats a fetch on the link to the leader if it needs a version that the parent, a follower,
// is slow to deliver. The leader has applied the version of every commit that it has answered.
//
// The delay is half of the recent commit latency, which exceeds a round trip and grows with the
// leader's load. The leader's reply may be newer than this broker, so it fills no cache, and answers only the
// read that started the fetch. Reads that joined it wait for the parent. See journal/lagging-members.md.
type hedger struct {
	broker        *Broker
	commitLatency time.Duration
	candidates    []hedgeCandidate // in order of arrival
	inFlightCount int
	timer         event.Timer
	isTimerSet    bool
}

type hedgeCandidate struct {
	fetch *keyFetch
	// keys includes those that fetch omits.
	keys   [][]byte
	sentAt time.Duration
}

func (h *hedger) init(b *Broker) {
	h.broker = b
	h.timer = b.loop.NewTimer(func() {
		h.isTimerSet = false
		h.sendDueHedges()
	})
}

// observeCommit records the latency of a commit on the link to the leader.
func (h *hedger) observeCommit(latency time.Duration) {
	if h.commitLatency == 0 {
		h.commitLatency = latency
	}
	h.commitLatency += (latency - h.commitLatency) / commitLatencyWeight
}

// addCandidate is called for a fetch whose version this broker has not reached.
func (h *hedger) addCandidate(fetch *keyFetch, keys [][]byte) {
	if b := h.broker; b.config.AvoidLeader && b.upstream.getLeaderLink() != nil && len(h.candidates) < maxHedgeCandidates {
		fetch.isHedgeCandidate = true
		h.candidates = append(h.candidates, hedgeCandidate{fetch, keys, b.loop.Now()})
		h.sendDueHedges()
	}
}

func (h *hedger) sendDueHedges() {
	for len(h.candidates) > 0 && h.inFlightCount < maxHedgesInFlight && !h.isTimerSet {
		oldest := h.candidates[0]
		remaining := oldest.sentAt + max(h.commitLatency/2, minHedgeDelay) - h.broker.loop.Now()
		if oldest.fetch.done != nil && remaining > 0 {
			h.isTimerSet = true
			h.timer.Reset(remaining)
			return
		}
		h.candidates[0], h.candidates = hedgeCandidate{}, h.candidates[1:]
		if oldest.fetch.done != nil {
			h.sendHedge(oldest)
		}
	}
}

func (h *hedger) sendHedge(candidate hedgeCandidate) {
	b, fetch := h.broker, candidate.fetch
	leader := b.upstream.getLeaderLink()
	if leader == nil {
		return
	}
	h.inFlightCount++
	b.counters.HedgedReads++
	request := &wire.Read{Timeout: sharedRequestTimeout, Freshness: wire.Freshness{Version: fetch.minVersion}, Keys: candidate.keys}
	call(b, leader, request, func(reply *wire.ReadReply, err error) {
		h.inFlightCount--
		if err == nil && fetch.done != nil && len(reply.Items) == len(candidate.keys) && b.isAuthorizedAt(leader, candidate.keys) {
			fetch.finishRead(reply, nil)
			b.upstream.observeOvertaking()
		}
		if !h.isTimerSet && len(h.candidates) > 0 {
			// A closing link must not be given calls from its own callbacks.
			h.isTimerSet = true
			h.timer.Reset(0)
		}
	})
}

// isAuthorizedAt reports whether the reads of keys that this broker's policy admits may see the snapshot of the
// leader's last reply. A policy that has never changed has no grant to revoke.
func (b *Broker) isAuthorizedAt(leader *link, keys [][]byte) bool {
	policy := b.server.Policy()
	return policy.Version == 0 || policy.IsUnrevokedAt(leader.policy, keys)
}

// needsLeaderPolicy is false until the policy has changed, which proves that every member understands
// a Hello that asks for the policy without announcements.
func (b *Broker) needsLeaderPolicy() bool {
	return b.config.AvoidLeader && b.server.Policy().Version > 0
}
