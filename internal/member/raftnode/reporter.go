package raftnode

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"

	"holloway.example/rootcast/internal/member/apply"
	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/checkpoint"
	"holloway.example/rootcast/internal/member/datadir"
	"holloway.example/rootcast/internal/member/peernet"
	"holloway.example/rootcast/internal/model/wire"
)

const reportTicks = 5

// keptLogFactor times CheckpointLogBytes bounds the log that is kept only for absent members.
const keptLogFactor = 32

// reportMessage is sent periodically to every peer.
type reportMessage struct {
	isCheckpointing bool
	// digests holds the newest sampled digest and the newest digest.
	digests [2]apply.IndexedDigest
}

// Code implements wire.Layout.
func (m *reportMessage) Code(c *wire.Codec) {
	c.Bool(&m.isCheckpointing)
	for index := range m.digests {
		c.Uint64(&m.digests[index].Index)
		c.Array(m.digests[index].Digest[:])
	}
}

// reporter exchanges reports with the peers. It compares their digests with the member's own, and keeps the log that they need.
type reporter struct {
	*raftState
	getTransfer  func(*peernet.Peer) *checkpoint.Transfer
	onDivergence func(error)
	peers        peernet.States[reportState]
}

// reportState is what one peer has reported.
type reportState struct {
	reportTick int // of the last report
	// checkpointTick is the tick until which the peer is taken to be writing a checkpoint.
	checkpointTick int
	// appliedIndex is the highest that the peer has reported, or was sent in a checkpoint.
	appliedIndex uint64
	digestComparison
}

func (r *reporter) sendReports(isCheckpointing bool) {
	applied := r.applied
	report := reportMessage{isCheckpointing: isCheckpointing}
	if count := len(applied.Samples); count > 0 {
		report.digests[0] = applied.Samples[count-1]
	}
	report.digests[1] = applied.GetDigest()
	frame := r.network.Codec.Encode(peernet.FrameReport, &report)
	for _, peer := range r.network.Peers {
		peer.Control.Send(frame)
	}
}

// handleReport stops this member if a majority of the voters has other state at an equal index.
func (r *reporter) handleReport(inbound *peernet.Inbound, report *reportMessage) {
	sender := r.peers.Get(inbound.Peer)
	sender.checkpointTick = 0
	if report.isCheckpointing {
		sender.checkpointTick = r.TickCount + 2*reportTicks
	}
	sender.appliedIndex, sender.reportTick = max(sender.appliedIndex, report.digests[1].Index), r.TickCount
	wasDiffering := sender.differingIndex != 0
	sender.compareDigests(r.applied, report.digests)
	index := sender.differingIndex
	if index == 0 {
		return
	}
	if !wasDiffering {
		r.Counters.DigestMismatches.Add(1)
		r.Logger.Error("state differs from a peer's", "peer", inbound.Peer.Name, "index", index)
	}
	var names []string
	for _, raftID := range r.network.Known.ListVoters() {
		if peer := r.network.FindID(raftID); peer != nil && r.peers.Get(peer).differingIndex != 0 {
			names = append(names, peer.Name)
		}
	}
	if len(names) >= r.network.Known.CountQuorum() {
		r.onDivergence(datadir.NewDivergenceError(&r.Config, fmt.Sprintf("state at log index %d differs from that of members %q", index, names)))
	}
}

func (r *reporter) isPeerCheckpointing() bool {
	return slices.ContainsFunc(r.network.Peers, func(peer *peernet.Peer) bool { return r.peers.Get(peer).checkpointTick > r.TickCount })
}

// findTruncateIndex returns the index up to which a new checkpoint lets the log be dropped.
//
// The log after both the previous checkpoint and boundIndex stays. So does the log after a peer's appliedIndex, while it is
// cheaper than the checkpoint that the peer would otherwise get; before boundIndex, only if the peer has reported within
// RetryTicks. Every member keeps it, since any may become the leader.
func (r *reporter) findTruncateIndex(checkpointIndex uint64) (_ uint64, isDurable bool) {
	if r.node.BasicStatus().Applied < checkpointIndex {
		return 0, false
	}
	boundIndex := r.findTailStart(keptLogFactor * r.Config.CheckpointLogBytes)
	truncateIndex := max(r.Store.Checkpoint().Metadata.GetIndex(), boundIndex)
	cheaperIndex := r.findTailStart(r.Store.CheckpointBytes())
	for _, peer := range r.network.Peers {
		receiver := r.peers.Get(peer)
		isLive := r.TickCount-receiver.reportTick <= base.RetryTicks
		if sending := r.getTransfer(peer); sending.IsActive() && sending.Index >= min(boundIndex, cheaperIndex) {
			// The receiver of a transfer needs the entries that follow it. Past both bounds, it is too slow to catch up from them.
			truncateIndex = min(truncateIndex, sending.Index)
		} else if index := receiver.appliedIndex; index >= max(cheaperIndex, r.Store.FirstIndex()-1) && (isLive || index >= boundIndex) {
			truncateIndex = min(truncateIndex, index)
		}
	}
	return truncateIndex, true
}

// findTailStart returns an index after which the log has tailBytes, in size or in work.
func (r *reporter) findTailStart(tailBytes int64) uint64 {
	// The size is measured in whole log files, so a small store keeps about one for its peers. It keeps as much work.
	return max(r.Store.FindTailStart(tailBytes), r.applied.Work.FindTailStart(max(tailBytes, r.Config.CheckpointLogBytes)))
}

// reportTransfer gives Raft the outcome of sending the checkpoint at index.
func (r *reporter) reportTransfer(peer *peernet.Peer, index uint64, status raft.SnapshotStatus) {
	if status == raft.SnapshotFinish {
		r.peers.Get(peer).appliedIndex = index
	}
	r.node.ReportSnapshot(peer.RaftID, status)
}
