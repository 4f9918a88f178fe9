package member

import (
	"bytes"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/member/apply"
	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/peernet"
)

// transferWindow bounds the chunks of a transfer that are being built, sent or written.
const transferWindow = 8

// transfer streams the leader's state, from memory, to a follower whose next
// entry has left the log. Raft pauses replication to it until the outcome is reported.
type transfer struct {
	link   peernet.Link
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

func (c *consensus) startTransfer(peer *peernet.Peer, message *raftpb.Message) {
	c.endTransfer(peer)
	t := &transfer{raftID: message.GetTo(), index: message.GetSnapshot().GetMetadata().GetIndex()}
	t.link = c.replica.network.NewLink(peer, peernet.ChannelTransfer, func(err error) {
		c.Logger.Warn("sending a checkpoint failed", "peer", peer.Name, "error", err)
		t.hasFailed, t.reportTick = true, c.replica.env.TickCount+base.RetryTicks
	})
	t.link.OnChunkReply = func() {
		t.unansweredCount--
		c.continueTransfer(t)
	}
	receiver := c.remotes[peer]
	receiver.transfer = t
	c.applies.CaptureState(func(captured apply.Captured) {
		if receiver.transfer != t {
			return
		}
		c.Logger.Info("sending a checkpoint", "peer", peer.Name, "index", captured.Index)
		info := captured.DescribeCheckpoint()
		t.index, t.cursor.export = captured.Index, captured.State.Export
		message.Snapshot = &raftpb.Snapshot{Metadata: info.Metadata, Data: info.Extra}
		t.link.Dial()
		t.link.Send(c.replica.network.Codec.EncodeRaft(peernet.FrameTransferStart, message, peernet.Freshness{}))
		c.continueTransfer(t)
	})
}

func (c *consensus) continueTransfer(t *transfer) {
	if t.hasSentLast && t.unansweredCount == 0 {
		c.replica.env.Counters.SentCheckpoints.Add(1)
		c.remotes[t.link.Peer].appliedIndex = t.index
		c.node.ReportSnapshot(t.raftID, raft.SnapshotFinish)
		c.endTransfer(t.link.Peer)
		return
	}
	if t.isExporting || t.hasSentLast || t.unansweredCount >= transferWindow {
		return
	}
	if c.credit.RequestBytes(t.unansweredCount*c.Config.GetChunkBytes(), c.Loop.Now()) == 0 {
		return
	}
	t.isExporting = true
	var frame []byte
	var chunk chunkMessage
	var err error
	c.RunBackground(func() {
		chunk.isLast, err = t.cursor.visitChunk(c.Config.GetChunkBytes(), func(record []byte) error {
			chunk.records = append(chunk.records, bytes.Clone(record))
			return nil
		})
		frame = new(peernet.Codec).Encode(peernet.FrameChunk, &chunk)
	}, func() {
		if err != nil {
			t.link.HandleClose(err)
		}
		if t.link.Conn == nil {
			return
		}
		t.isExporting, t.hasSentLast = false, chunk.isLast
		t.unansweredCount++
		t.link.Send(frame)
		c.credit.RecordSent(len(frame))
		c.continueTransfer(t)
	})
}

func (c *consensus) tickTransfers() {
	for _, peer := range c.replica.network.Peers {
		switch t := c.remotes[peer].transfer; {
		case t == nil:
		case t.link.Conn != nil:
			t.link.Tick()
		case t.hasFailed && c.replica.env.TickCount >= t.reportTick:
			c.node.ReportSnapshot(t.raftID, raft.SnapshotFailure)
			c.endTransfer(peer)
		}
	}
}

func (c *consensus) endTransfer(peer *peernet.Peer) {
	if t := c.remotes[peer].transfer; t != nil {
		c.remotes[peer].transfer = nil
		t.link.Close()
		c.replica.env.BackgroundWorker.Do(t.cursor.close, nil)
	}
}

func (c *consensus) abortTransfers() {
	for _, peer := range c.replica.network.Peers {
		c.endTransfer(peer)
	}
}
