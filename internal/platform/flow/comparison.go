package flow

import (
	"math"
	"math/bits"
	"slices"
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
	// UnmeasuredScore is for a node that took part in no recent round. It passes IsNoWorse only after a series of timely answers.
	UnmeasuredScore Score = 0b1111_1111 << 4
)

// StartRound adds a round without an answer.
func (s *Score) StartRound() { *s = *s<<1 | 1 }

// MarkTimely records a timely answer in the newest round.
func (s *Score) MarkTimely() { *s &^= 1 }

// CountLateRounds returns the number of rounds without a timely answer.
func (s Score) CountLateRounds() int { return bits.OnesCount32(uint32(s)) }

// IsConstantlyLate reports whether the node was late in each of the last eight rounds, as behind a queue.
func (s Score) IsConstantlyLate() bool { return uint8(s) == math.MaxUint8 }

// IsDecisivelyBetter reports whether the node with score other is slow beside this one.
func (s Score) IsDecisivelyBetter(other Score) bool { return s.hasLead(other, decisiveLead) }

func (s Score) hasLead(other Score, roundCount int) bool {
	return other.CountLateRounds()-s.CountLateRounds() >= roundCount && other.HasRecentLoss(s)
}

// IsNoWorse reports whether traffic may return to this node from the one with score other.
func (s Score) IsNoWorse(other Score) bool {
	return (s << decisiveLead).CountLateRounds() <= (other<<decisiveLead).CountLateRounds()+1
}

// HasRecentLoss reports whether this node was late in a recent round in which the node with score other was timely.
func (s Score) HasRecentLoss(other Score) bool { return s&^other&recentRounds != 0 }

const (
	// sufficientGain repays a move, which starts at decisiveGain.
	sufficientGain = Gain(200 * time.Millisecond)
	decisiveGain   = sufficientGain * 5 / 4
	// initialGain outlasts a few rounds that a node which stalls intermittently passes.
	initialGain = Gain(20 * time.Millisecond)
)

// Gain is the latency that an alternative would have saved over the node in use, summed over the rounds since
// that sum was last zero (a CUSUM test). A large difference is therefore decisive soon, and a small one never.
type Gain time.Duration

// AddRound takes the latencies of both nodes. That of a missing answer is the duration of the round.
// The margin is widened, because the alternative will be slower with the traffic than it is without.
func (g *Gain) AddRound(current, alternative time.Duration) {
	saved := Gain(current - AddMargin(alternative) - schedulingNoise)
	if *g == 0 && saved > 0 {
		*g = initialGain
	}
	*g = min(max(*g+saved, 0), decisiveGain)
}

// AddChildRound is AddRound for the child of an overloaded parent, whose sufficient gain only grows. When the first child
// leaves, its siblings have sufficient gains too and follow. They would otherwise stay, just within the margin.
func (g *Gain) AddChildRound(current, alternative time.Duration) {
	previous := *g
	g.AddRound(current, alternative)
	if previous.IsSufficient() {
		*g = min(max(*g, previous+Gain(schedulingNoise)), decisiveGain)
	}
}

// IsSufficient reports whether the node in use is slow.
func (g Gain) IsSufficient() bool { return g >= sufficientGain }

// IsDecisive reports whether a broker should move to the alternative.
func (g Gain) IsDecisive() bool { return g == decisiveGain }

const (
	// A Jitter moves by 1/jitterSteps of its distance to each sample.
	jitterSteps = 32
	// The noise of a comparison is jitterFactor times the jitter, from schedulingNoise to maxNoise.
	jitterFactor = 6
	maxNoise     = 3 * schedulingNoise
)

// Jitter is the mean difference between the consecutive latencies of an alternative. On contended hosts, the node in use
// has bursts of steal time that a fixed margin would count as a gain. The zero value has no sample.
type Jitter struct {
	mean, lastLatency time.Duration
}

// AddLatency ignores zero, which is a missing answer.
func (j *Jitter) AddLatency(latency time.Duration) {
	if latency != 0 && j.lastLatency != 0 {
		j.mean += (min((latency-j.lastLatency).Abs(), maxNoise) - j.mean) / jitterSteps
	}
	j.lastLatency = latency
}

// ComputeExcessNoise returns the noise above the schedulingNoise that Gain allows for. It is zero on quiet hosts.
func (j *Jitter) ComputeExcessNoise() time.Duration {
	return min(max(jitterFactor*j.mean, schedulingNoise), maxNoise) - schedulingNoise
}

const (
	// A Baseline keeps one sample for each baselineInterval, and reports the one that baselineRank samples reach.
	baselineInterval                  = 250 * time.Millisecond
	baselineSampleCount, baselineRank = 16, 4
	// Jitter covers the variation of latencies below minBaseline.
	minBaseline = 2 * maxNoise
)

// Baseline is the latency that a node reached in a quarter of the last 4 s. If it is faster now, it may be as slow
// a moment later, so a move to it gains nothing. A short stall does not raise it. The zero value has no sample.
type Baseline struct {
	// samples is indexed by the number of the interval, and nextInterval follows that of the newest one.
	samples      [baselineSampleCount]time.Duration
	nextInterval int64
}

// AddSample gives latency, which ends now, to the last two intervals that it spans, unless they have a sample.
func (b *Baseline) AddSample(latency, now time.Duration) {
	b.fillIntervals(0, now-min(latency, baselineInterval)-baselineInterval)
	b.fillIntervals(latency, now)
}

// fillIntervals stores latency from nextInterval up to the interval of lastTime.
func (b *Baseline) fillIntervals(latency, lastTime time.Duration) {
	lastInterval := int64(lastTime / baselineInterval)
	for b.nextInterval = max(b.nextInterval, lastInterval-baselineSampleCount); b.nextInterval <= lastInterval; b.nextInterval++ {
		b.samples[b.nextInterval%baselineSampleCount] = latency
	}
}

// ComputeLatency returns the baseline, or zero if it is low.
func (b Baseline) ComputeLatency(now time.Duration) time.Duration {
	b.fillIntervals(0, now-baselineInterval)
	slices.Sort(b.samples[:])
	if baseline := b.samples[baselineSampleCount-baselineRank]; baseline >= minBaseline {
		return baseline
	}
	return 0
}

// The bounds of a Backoff's delay.
const (
	minLeaderBackoff = 5 * time.Second
	// MinFollowerBackoff is 100 times the slow period that a wrong return causes, which keeps those periods out of the p99.
	MinFollowerBackoff = 40 * time.Second
	// MinRelayBackoff is longer: a relay's leaves spread over all other relays, so a return gains little, and it costs a cache.
	MinRelayBackoff = 10 * time.Minute
	maxBackoff      = 20 * time.Minute
)

// Backoff spaces the moves that load itself can undo: a node that is slow only under load looks fast without it.
// The delay grows with each move that follows soon after the last delay. The zero value has no delay.
type Backoff struct {
	delay, endTime time.Duration
}

// RecordMove starts a delay of minDelay or more, or restarts the running one.
func (b *Backoff) RecordMove(minDelay, now time.Duration) {
	if now >= b.endTime+2*b.delay {
		b.delay = minDelay
	} else if b.HasEnded(now) {
		b.delay = min(4*b.delay, maxBackoff)
	}
	b.endTime = now + b.delay
}

// HasEnded reports whether the delay has passed.
func (b *Backoff) HasEnded(now time.Duration) bool { return now >= b.endTime }
