package checkpoint

import (
	"bytes"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/member/apply"
	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/peernet"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/flow"
)

const (
	// transferWindow bounds the chunks of a transfer that are being built, sent or written.
	transferWindow = 8
	// chunkTimeoutTicks bounds the wait for the next FrameChunkReply, while no chunk is arriving. A receiver whose disk hangs still answers pings.
	chunkTimeoutTicks = 600
	// A transfer advances while its replies are less than advancingTicks apart.
	advancingTicks = 60
)

var errChunkTimeout = errors.New("the receiver acknowledges no chunk")

// chunkMessage carries records of a checkpoint. Each gets one FrameChunkReply;
// the last gets it once the checkpoint is installed.
type chunkMessage struct {
	records [][]byte
	isLast  bool
}

// Code implements wire.Layout.
func (m *chunkMessage) Code(c *wire.Codec) {
	wire.Slice(c, &m.records, maxChunkRecords, (*wire.Codec).Bytes)
	c.Bool(&m.isLast)
}

// Transfer streams the leader's state to a follower whose next entry has left the log: from memory, or from a spool
// if a shortage of memory has aborted the previous one. Raft pauses replication to it until the outcome is reported.
type Transfer struct {
	Link   peernet.Link
	Index  uint64       // a lower bound until the state is captured
	source recordSource // nil until the state is captured, and after the end

	UnansweredCount int
	// waitTicks counts the ticks with an unanswered chunk since the last reply. The link was backlogged in backlogTicks of them.
	waitTicks, backlogTicks int
	isExporting             bool
	hasSentLast             bool
	// hasFailed is set while the failure waits for reportTick, which spaces Raft's retries.
	hasFailed  bool
	reportTick int
}

// Sender runs at most one Transfer to each peer.
type Sender struct {
	*base.Instance
	Network          *peernet.Network
	CongestionWindow *flow.CongestionWindow
	Capture          CaptureFunc
	// Report receives the outcome of each transfer that EndTransfer has not aborted.
	Report func(peer *peernet.Peer, index uint64, status raft.SnapshotStatus)
	// OnDelivery is called for each acknowledged chunk.
	OnDelivery func(*peernet.Peer)
	transfers  peernet.States[Transfer]
	// needsSpool has the Raft IDs of the peers whose last transfer ran out of memory.
	needsSpool map[uint64]bool
}

// GetTransfer returns the transfer to peer, which may have failed, or nil.
func (s *Sender) GetTransfer(peer *peernet.Peer) *Transfer { return s.transfers[peer] }

// IsActive reports whether t, which may be nil, is in progress.
func (t *Transfer) IsActive() bool { return t != nil && !t.hasFailed }

// IsAdvancing reports whether t, which may be nil, is in progress and has not stalled.
func (t *Transfer) IsAdvancing() bool { return t.IsActive() && t.waitTicks < advancingTicks }

// StartTransfer takes Raft's MsgSnap, and replaces any earlier transfer to peer.
func (s *Sender) StartTransfer(peer *peernet.Peer, message *raftpb.Message) {
	s.EndTransfer(peer)
	t := s.transfers.Get(peer)
	t.Index = message.GetSnapshot().GetMetadata().GetIndex()
	t.Link = s.Network.NewLink(peer, peernet.ChannelTransfer, func(err error) { s.failTransfer(t, err) })
	t.Link.OnChunkReply = func() {
		t.UnansweredCount, t.waitTicks, t.backlogTicks = t.UnansweredCount-1, 0, 0
		s.OnDelivery(peer)
		s.continueTransfer(t)
	}
	s.Capture(func(captured apply.Captured) {
		if s.transfers[peer] != t {
			return
		}
		isSpooled := s.needsSpool[peer.RaftID]
		delete(s.needsSpool, peer.RaftID)
		s.Logger.Info("sending a checkpoint", "peer", peer.Name, "index", captured.Index, "through_disk", isSpooled)
		info := captured.DescribeCheckpoint()
		t.Index, message.Snapshot = captured.Index, &raftpb.Snapshot{Metadata: info.Metadata, Data: info.Extra}
		startSending := func() {
			t.Link.Dial()
			t.Link.Send(s.Network.Codec.EncodeRaft(peernet.FrameTransferStart, message, peernet.Freshness{}))
			s.continueTransfer(t)
		}
		if isSpooled {
			s.startSpool(t, captured, startSending)
		} else {
			t.source = NewStateCursor(&s.Config, captured.State)
			startSending()
		}
	})
}

// startSpool calls done once the spool is written, unless the transfer has ended.
func (s *Sender) startSpool(t *Transfer, captured apply.Captured, done func()) {
	spooled := newSpool(s.Instance, captured)
	t.source = spooled
	// The footprint exceeds the file, so the log keeps some space.
	neededBytes := captured.State.Tree.Size().Footprint
	var isLast bool
	var err error
	var continueSpool func()
	continueSpool = func() {
		switch {
		case s.transfers[t.Link.Peer] != t:
		case err != nil:
			s.failTransfer(t, fmt.Errorf("write it to the disk: %w", err))
		case isLast:
			done()
		default:
			s.RunBackground(func() { isLast, err = spooled.job.writeChunk(s.Store, urgentStepFactor*checkpointStepBytes) }, continueSpool)
		}
	}
	s.RunBackground(func() { err = s.Store.CheckFreeSpace(neededBytes) }, continueSpool)
}

func (s *Sender) failTransfer(t *Transfer, err error) {
	s.Logger.Warn("sending a checkpoint failed", "peer", t.Link.Peer.Name, "error", err)
	t.hasFailed, t.reportTick = true, s.TickCount+base.RetryTicks
	if errors.Is(err, errExportAborted) {
		if s.needsSpool == nil {
			s.needsSpool = map[uint64]bool{}
		}
		s.needsSpool[t.Link.Peer.RaftID] = true
	}
	s.closeSource(t)
}

// closeSource follows the work that is queued for t.
func (s *Sender) closeSource(t *Transfer) {
	if t.source != nil {
		s.BackgroundWorker.Do(t.source.Close, nil)
		t.source = nil
	}
}

func (s *Sender) continueTransfer(t *Transfer) {
	if t.hasSentLast && t.UnansweredCount == 0 {
		s.Counters.SentCheckpoints.Add(1)
		s.Report(t.Link.Peer, t.Index, raft.SnapshotFinish)
		s.EndTransfer(t.Link.Peer)
		return
	}
	if t.isExporting || t.hasSentLast || t.UnansweredCount >= transferWindow {
		return
	}
	if s.CongestionWindow.RequestBytes(t.UnansweredCount*s.Config.GetChunkBytes(), s.Loop.Now()) == 0 {
		return
	}
	t.isExporting = true
	source := t.source
	var frame []byte
	var chunk chunkMessage
	var err error
	s.RunBackground(func() {
		chunk.isLast, err = source.VisitChunk(s.Config.GetChunkBytes(), func(record []byte) error {
			chunk.records = append(chunk.records, bytes.Clone(record))
			return nil
		})
		frame = new(peernet.Codec).Encode(peernet.FrameChunk, &chunk)
	}, func() {
		if err != nil {
			t.Link.HandleClose(err)
		}
		if t.Link.Conn == nil {
			return
		}
		t.isExporting, t.hasSentLast = false, chunk.isLast
		t.UnansweredCount++
		t.Link.Send(frame)
		s.CongestionWindow.RecordSent(len(frame))
		s.continueTransfer(t)
	})
}

// Tick pings the receivers, ends stalled transfers, and reports the failures that are due.
func (s *Sender) Tick() {
	for _, peer := range s.Network.Peers {
		switch t := s.transfers[peer]; {
		case t == nil:
		case t.Link.Conn != nil && t.waitTicks-t.backlogTicks >= chunkTimeoutTicks:
			t.Link.HandleClose(errChunkTimeout)
		case t.Link.Conn != nil:
			t.waitTicks += min(t.UnansweredCount, 1)
			if t.Link.IsBacklogged() {
				t.backlogTicks++
			}
			t.Link.Tick()
		case t.hasFailed && s.TickCount >= t.reportTick:
			s.Report(peer, t.Index, raft.SnapshotFailure)
			s.EndTransfer(peer)
		}
	}
}

// EndTransfer closes the transfer to peer, if there is one, without a Report.
func (s *Sender) EndTransfer(peer *peernet.Peer) {
	if t := s.transfers[peer]; t != nil {
		delete(s.transfers, peer)
		t.Link.Close()
		s.closeSource(t)
	}
}

// AbortTransfers is EndTransfer for every peer.
func (s *Sender) AbortTransfers() {
	for _, peer := range s.Network.Peers {
		s.EndTransfer(peer)
	}
}
