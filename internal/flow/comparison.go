package flow

import (
	"math/bits"
	"time"
)

// Round is one probe that is sent to several nodes at once. An answer is timely if it is not clearly later than the
// first, so a slowdown of all nodes, or of the prober, makes none late.
type Round struct {
	StartTime time.Duration
	// deadline is zero until the first answer.
	deadline time.Duration
}

// RecordAnswer reports whether an answer that arrives now is timely.
func (r *Round) RecordAnswer(now time.Duration) bool {
	if r.deadline == 0 {
		r.deadline = r.StartTime + AddMargin(now-r.StartTime)
	}
	return now <= r.deadline
}

// IsDecided reports whether every further answer is late.
func (r *Round) IsDecided(now time.Duration) bool { return r.deadline != 0 && now > r.deadline }

// Score has one bit for each of a node's last 32 rounds, newest lowest, which is set if its answer was late or is missing.
type Score uint32

const (
	// decisiveLead is half of the rounds. Nodes that are late at random, equally often, differ by a quarter of that.
	decisiveLead = 16
	// recentRounds selects the last four rounds.
	recentRounds Score = 0b1111
)

// StartRound adds a round without an answer.
func (s *Score) StartRound() { *s = *s<<1 | 1 }

// MarkTimely records a timely answer in the newest round.
func (s *Score) MarkTimely() { *s &^= 1 }

// CountLateRounds returns the number of rounds without a timely answer.
func (s Score) CountLateRounds() int { return bits.OnesCount32(uint32(s)) }

// IsDecisivelyBetter reports whether traffic should move from the node with score other to this one.
func (s Score) IsDecisivelyBetter(other Score) bool { return s.hasLead(other, decisiveLead) }

func (s Score) hasLead(other Score, roundCount int) bool {
	return other.CountLateRounds()-s.CountLateRounds() >= roundCount && other.HasRecentLoss(s)
}

// MayBecomeBetter reports whether this node leads in a third of the last roundCount rounds, so that further ones may be decisive.
func (s Score) MayBecomeBetter(other Score, roundCount int) bool {
	roundCount = min(roundCount, 32)
	mask := ^Score(0) >> (32 - roundCount)
	return 3*((other&mask).CountLateRounds()-(s&mask).CountLateRounds()) >= roundCount
}

// IsNoWorse reports whether traffic may return to this node from the one with score other.
func (s Score) IsNoWorse(other Score) bool {
	return (s << decisiveLead).CountLateRounds() <= (other<<decisiveLead).CountLateRounds()+1
}

// HasRecentLoss reports whether this node was late in a recent round in which the node with score other was timely.
func (s Score) HasRecentLoss(other Score) bool { return s&^other&recentRounds != 0 }

// The bounds of a Backoff's delay.
const (
	minLeaderBackoff = 5 * time.Second
	// MinParentBackoff is 100 times the slow period that a wrong return causes, which keeps those periods out of the p99.
	MinParentBackoff = 40 * time.Second
	maxBackoff       = 20 * time.Minute
)

// Backoff spaces the moves that load itself can undo: a node that is slow only under load looks fast without it.
// The delay grows with each move that follows soon after the last delay. The zero value has no delay.
type Backoff struct {
	delay, endTime time.Duration
}

// RecordMove starts a delay of about minDelay or more, unless one is running.
func (b *Backoff) RecordMove(minDelay, now time.Duration) {
	if !b.HasEnded(now) {
		return
	}
	if now < b.endTime+2*b.delay {
		b.delay = min(4*b.delay, maxBackoff)
	} else {
		b.delay = minDelay
	}
	b.endTime = now + b.delay
}

// HasEnded reports whether the delay has passed.
func (b *Backoff) HasEnded(now time.Duration) bool { return now >= b.endTime }
