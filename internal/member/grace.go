package member

import "go.etcd.io/raft/v3/raftpb"

// A large batch is copied several times on every member's loop, which on a starved
// machine takes longer than the election timeout. An election then makes the client
// send the batch again, which causes the next one. So a member announces a large
// batch before it touches it, and all members suspend their failure timeouts until
// they have applied it, or for a time proportional to its size. A closed connection
// still starts an election at once.
const (
	largeBatchBytes   = 2 * maxEntryBytes
	graceBytesPerTick = 256 << 10
	maxGraceTicks     = 128
)

func countGraceTicks(data []byte) int {
	if len(data) < largeBatchBytes {
		return 0
	}
	return len(data) / graceBytesPerTick
}

func (r *Replica) extendGrace(tickCount int) {
	r.graceTicks = min(r.graceTicks+tickCount, maxGraceTicks)
}

// announceLargeBatches sends one notice for proposals, and reports whether they needed one.
func (r *Replica) announceLargeBatches(proposals []proposal) bool {
	tickCount := 0
	for _, proposed := range proposals {
		tickCount += countGraceTicks(proposed.batch)
	}
	if tickCount == 0 {
		return false
	}
	r.extendGrace(tickCount)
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
	r.extendGrace(int(message.tickCount))
	return nil
}

// shortenGrace ends the grace of the large entries among those that were just applied.
func (r *Replica) shortenGrace(entries []*raftpb.Entry) {
	for _, entry := range entries {
		r.graceTicks = max(r.graceTicks-countGraceTicks(entry.GetData()), 0)
	}
}
