package member

import (
	"bytes"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// transferWindow bounds the chunks of a transfer that are being built, sent or written.
const transferWindow = 8

// transfer streams the leader's state, from memory, to a follower whose next
// entry has left the log. Raft pauses replication to it until the outcome is reported.
type transfer struct {
	link   link
	raftID uint64
	index  uint64 // a lower bound until the state is captured
	cursor exportCursor

	unansweredCount int
	isExporting     bool
	hasSentLast     bool
	// hasFailed is set while the failure waits for reportTick, which spaces Raft's retries.
	hasFailed  bool
	reportTick int
}

func (c *consensus) startTransfer(peer *peerState, message *raftpb.Message) {
	c.endTransfer(peer)
	t := &transfer{raftID: message.GetTo(), index: message.GetSnapshot().GetMetadata().GetIndex()}
	t.link = link{
		replica: c.replica, peer: peer, channel: channelTransfer,
		onClose: func(err error) {
			c.logger.Warn("sending a checkpoint failed", "peer", peer.Name, "error", err)
			t.hasFailed, t.reportTick = true, c.replica.tickCount+retryTicks
		},
		onChunkReply: func() {
			t.unansweredCount--
			c.continueTransfer(t)
		},
	}
	receiver := c.remotes[peer]
	receiver.transfer = t
	c.captureState(func(captured capturedState) {
		if receiver.transfer != t {
			return
		}
		c.logger.Info("sending a checkpoint", "peer", peer.Name, "index", captured.index)
		info := captured.describeCheckpoint()
		t.index, t.cursor.export = captured.index, captured.state.Export
		message.Snapshot = &raftpb.Snapshot{Metadata: info.Metadata, Data: info.Extra}
		t.link.dial()
		t.link.send(c.replica.codec.encodeRaft(frameTransferStart, message, freshness{}))
		c.continueTransfer(t)
	})
}

func (c *consensus) continueTransfer(t *transfer) {
	if t.hasSentLast && t.unansweredCount == 0 {
		c.replica.counters.SentCheckpoints.Add(1)
		c.remotes[t.link.peer].appliedIndex = t.index
		c.node.ReportSnapshot(t.raftID, raft.SnapshotFinish)
		c.endTransfer(t.link.peer)
		return
	}
	if t.isExporting || t.hasSentLast || t.unansweredCount >= transferWindow {
		return
	}
	if c.credit.RequestBytes(t.unansweredCount*c.config.getChunkBytes(), c.loop.Now()) == 0 {
		return
	}
	t.isExporting = true
	var frame []byte
	var chunk chunkMessage
	var err error
	c.runBackground(func() {
		chunk.isLast, err = t.cursor.visitChunk(c.config.getChunkBytes(), func(record []byte) error {
			chunk.records = append(chunk.records, bytes.Clone(record))
			return nil
		})
		frame = new(frameCodec).encode(frameChunk, &chunk)
	}, func() {
		if err != nil {
			t.link.HandleClose(err)
		}
		if t.link.conn == nil {
			return
		}
		t.isExporting, t.hasSentLast = false, chunk.isLast
		t.unansweredCount++
		t.link.send(frame)
		c.credit.RecordSent(len(frame))
		c.continueTransfer(t)
	})
}

func (c *consensus) tickTransfers() {
	for _, peer := range c.replica.peers {
		switch t := c.remotes[peer].transfer; {
		case t == nil:
		case t.link.conn != nil:
			t.link.tick()
		case t.hasFailed && c.replica.tickCount >= t.reportTick:
			c.node.ReportSnapshot(t.raftID, raft.SnapshotFailure)
			c.endTransfer(peer)
		}
	}
}

func (c *consensus) endTransfer(peer *peerState) {
	if t := c.remotes[peer].transfer; t != nil {
		c.remotes[peer].transfer = nil
		t.link.close()
		c.replica.backgroundWorker.Do(t.cursor.close, nil)
	}
}

func (c *consensus) abortTransfers() {
	for _, peer := range c.replica.peers {
		c.endTransfer(peer)
	}
}
