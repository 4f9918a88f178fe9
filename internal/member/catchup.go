package member

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// This file bounds what a member that is far behind costs the others. See journal/catch-up.md.

const (
	// While the leader commits, it sends old entries and checkpoints at up to catchUpFactor times the rate
	// at which its log grows, or minCatchUpBytesPerSecond if that is more.
	catchUpFactor            = 4
	minCatchUpBytesPerSecond = 64 << 20
	// maxUnappliedBytes is the apply backlog at which a follower stops taking entries.
	maxUnappliedBytes = 2 * maxBacklogBytes
)

// catchUpPacer is a token bucket that all lagging members share. Unpaced, they fill the leader's network
// queue, which every commit crosses twice. Without commits in the last tick it sets no limit, because the
// store is then idle, or waits for a lagging member.
type catchUpPacer struct {
	isActive bool
	// The bucket is empty until readyTime.
	readyTime      time.Duration
	bytesPerSecond int
	// appliedBytes counts from the last tick.
	appliedBytes int
}

func (p *catchUpPacer) tick(interval time.Duration) {
	commitBytesPerSecond := int(float64(p.appliedBytes) / interval.Seconds())
	p.bytesPerSecond = max(catchUpFactor*commitBytesPerSecond, minCatchUpBytesPerSecond)
	p.isActive, p.appliedBytes = p.appliedBytes > 0, 0
}

// measureDelay returns the time until more may be sent.
func (p *catchUpPacer) measureDelay(now time.Duration) time.Duration {
	return max(p.readyTime-now, 0)
}

// addSentBytes keeps the credit of at most one interval, for a sender that is woken only once a tick.
func (p *catchUpPacer) addSentBytes(byteCount int, now, interval time.Duration) {
	if p.isActive {
		p.readyTime = max(p.readyTime, now-interval) + time.Duration(byteCount)*time.Second/time.Duration(p.bytesPerSecond)
	}
}

// deferredAppends holds the appends that arrive while the state machine is too far behind. Unacknowledged, they
// fill the leader's window. If they were dropped, the leader would send them again as fast as its link allows.
type deferredAppends struct {
	messages  []*raftpb.Message
	byteCount int
}

func (c *consensus) isApplyBehind() bool {
	return c.log.unappliedBytes > maxUnappliedBytes && c.applyJobCount > 0
}

// deferAppend reports whether it has taken message. It drops an empty one, which the next heartbeat repeats.
func (c *consensus) deferAppend(message *raftpb.Message) bool {
	d := &c.deferred
	if message.GetType() != raftpb.MsgApp || len(d.messages) == 0 && !c.isApplyBehind() {
		return false
	}
	if byteCount := measureEntries(message.GetEntries()); byteCount > 0 && d.byteCount+byteCount <= maxBacklogBytes {
		d.messages, d.byteCount = append(d.messages, message), d.byteCount+byteCount
	}
	return true
}

// resumeAppends steps the deferred appends, which to Raft is a delay in the network.
func (c *consensus) resumeAppends() {
	if len(c.deferred.messages) == 0 || c.isApplyBehind() {
		return
	}
	messages := c.deferred.messages
	c.deferred = deferredAppends{}
	for _, message := range messages {
		message.Entries = c.dropOwnRemoval(message.Entries)
		c.step(message)
	}
}

// findTruncateIndex returns the index up to which a new checkpoint lets the log be dropped.
//
// The log after the previous checkpoint stays, up to a bound. So does the log that a peer has not applied, while it is
// smaller than the checkpoint that the peer would otherwise get. Only a live peer's may exceed the bound. Every member
// keeps it, since any may become the leader.
func (c *consensus) findTruncateIndex() uint64 {
	boundIndex := c.store.FindTailStart(keptLogFactor * c.config.CheckpointLogBytes)
	truncateIndex := max(c.store.Checkpoint().Metadata.GetIndex(), boundIndex)
	cheaperIndex := c.store.FindTailStart(c.store.CheckpointBytes())
	for _, peer := range c.replica.peers {
		receiver := c.remotes[peer]
		isLive := c.replica.tickCount-receiver.reportTick <= retryTicks
		if sending := receiver.transfer; sending != nil && !sending.hasFailed {
			// The receiver of a transfer needs the entries that follow it.
			truncateIndex = min(truncateIndex, sending.index)
		} else if index := receiver.appliedIndex; index >= max(cheaperIndex, c.store.FirstIndex()-1) && (isLive || index >= boundIndex) {
			truncateIndex = min(truncateIndex, index)
		}
	}
	return truncateIndex
}
