package member

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// A large batch is copied several times on every member's loop, which on a starved
// machine takes longer than the election timeout. An election then makes the client
// send the batch again, which causes the next one. So a member announces a large
// batch before it touches it, and all members suspend their failure timeouts until
// they have applied it, or for a time proportional to its size. A closed connection
// still starts an election at once.
const (
	largeBatchBytes   = 2 * maxEntryBytes
	graceBytesPerTick = 128 << 10
	maxGraceTicks     = 250
)

func countGraceTicks(data []byte) int {
	if len(data) < largeBatchBytes {
		return 0
	}
	return len(data) / graceBytesPerTick
}

// gracePeriod is the time during which large batches are in flight.
type gracePeriod struct {
	remainingTicks int
	// silenceTicks is the largest notice of the period. Notices do not add up to a
	// longer silence, or a client that retries could prevent the replacement of a dead leader.
	silenceTicks int
}

func (g *gracePeriod) extend(tickCount int) {
	g.remainingTicks = min(g.remainingTicks+tickCount, maxGraceTicks)
	g.silenceTicks = min(max(g.silenceTicks, tickCount), maxGraceTicks)
}

func (g *gracePeriod) shorten(tickCount int) {
	if g.remainingTicks -= tickCount; g.remainingTicks <= 0 {
		*g = gracePeriod{}
	}
}

// measureGrace returns the longest silence that the large batches in flight can explain.
func (r *Replica) measureGrace() time.Duration {
	return time.Duration(r.grace.silenceTicks) * r.config.TickInterval
}

// hasGrace reports whether failure timeouts are suspended.
func (r *Replica) hasGrace() bool { return r.loop.Now()-r.quorumTime < r.measureGrace() }

// announceLargeBatches sends one notice for proposals, and reports whether they needed one.
func (r *Replica) announceLargeBatches(proposals []proposal) bool {
	tickCount := 0
	for _, proposed := range proposals {
		tickCount += countGraceTicks(proposed.batch)
	}
	if tickCount == 0 {
		return false
	}
	r.grace.extend(tickCount)
	frame := r.codec.encode(frameGrace, &graceMessage{tickCount: uint8(min(tickCount, maxGraceTicks))})
	for _, peer := range r.peers {
		peer.control.send(frame)
	}
	return true
}

func (r *Replica) handleGrace(body []byte) error {
	var message graceMessage
	if err := r.codec.Parse(body, &message); err != nil {
		return err
	}
	r.grace.extend(int(message.tickCount))
	return nil
}

// shortenGrace ends the grace of the large entries among those that were just applied.
func (r *Replica) shortenGrace(entries []*raftpb.Entry) {
	for _, entry := range entries {
		r.grace.shorten(countGraceTicks(entry.GetData()))
	}
}
