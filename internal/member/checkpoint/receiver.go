package checkpoint

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/member/apply"
	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/membership"
	"holloway.example/rootcast/internal/member/peernet"
	"holloway.example/rootcast/internal/member/storage"
	"holloway.example/rootcast/internal/state/statemachine"
)

// receivedSyncBytes is as much as one log sync of a follower can cover. So a disk with slow syncs takes a checkpoint as fast
// as the log, which would otherwise outgrow what the leader keeps. The receiver has no log syncs that this could delay.
const receivedSyncBytes = 16 << 20

// Receiver runs at most one Reception.
type Receiver struct {
	*base.Instance
	Codec *peernet.Codec
	// Offer steps the MsgSnap of a complete checkpoint, and reports whether Raft has queued its installation.
	Offer   func(message *raftpb.Message, members membership.Set) bool
	Current *Reception // nil unless a checkpoint is arriving
	// queuedCount is the number of chunks that wait for the disk, including those of aborted receptions.
	queuedCount int
	// IsLoading is set while the state of an installed checkpoint is loaded from the disk.
	IsLoading bool
}

// Reception is a checkpoint that arrives from the leader. It goes to a new file and
// a new state machine, and Raft sees it only once it is complete, verified and
// durable. Until the installation, the member's state is unchanged.
//
// If the new state machine does not fit beside the current one, the checkpoint goes only to the file. It is then
// loaded and verified after the installation, as at a restart, in the memory that the previous state has freed.
type Reception struct {
	// Owned by the loop.
	inbound      *peernet.Inbound
	message      *raftpb.Message // the MsgSnap
	members      membership.Set
	queuedCount  int
	hasLastChunk bool
	// isAccepted means that Raft has restored it, so it must be installed even if the connection closes.
	isAccepted bool

	// Owned by the background worker until the last chunk is written.
	info     storage.CheckpointInfo
	writer   *storage.CheckpointWriter
	importer *statemachine.Importer // nil once it has run out of memory
	history  statemachine.CheckpointHistory
	imported apply.Replicated
	err      error
}

// Start handles a FrameTransferStart, which must be addressed to raftID and not precede term.
func (r *Receiver) Start(inbound *peernet.Inbound, body []byte, raftID, term uint64) error {
	message, _, err := r.Codec.DecodeRaft(body)
	if err != nil {
		return err
	}
	if inbound.Hello.Channel != peernet.ChannelTransfer || message.GetType() != raftpb.MsgSnap || message.GetTo() != raftID ||
		message.GetFrom() != inbound.Hello.Identity.RaftID || message.GetTerm() < term {
		return fmt.Errorf("unexpected %s of term %d for Raft ID %d", message.GetType(), message.GetTerm(), message.GetTo())
	}
	if r.queuedCount > transferWindow {
		return fmt.Errorf("the disk has not yet written %d chunks of earlier checkpoints", r.queuedCount)
	}
	if r.IsLoading {
		return errors.New("the previous checkpoint is being loaded")
	}
	snapshot := message.GetSnapshot()
	members, err := membership.Decode(snapshot.GetData())
	if err != nil {
		return err
	}
	if previous := r.Current; previous != nil {
		if previous.isAccepted || previous.inbound == inbound {
			return errors.New("another checkpoint is being installed")
		}
		previous.inbound.HandleClose(nil)
	}
	r.Current = &Reception{
		inbound: inbound, message: message, members: members, importer: statemachine.NewImporter(),
		info: storage.CheckpointInfo{Metadata: snapshot.GetMetadata(), Extra: snapshot.GetData()},
	}
	return nil
}

// HandleChunk handles the body of a FrameChunk.
func (r *Receiver) HandleChunk(inbound *peernet.Inbound, body []byte) error {
	received := r.Current
	if received == nil || received.inbound != inbound || received.hasLastChunk || received.queuedCount >= transferWindow {
		return errors.New("unexpected checkpoint chunk")
	}
	var chunk chunkMessage
	if err := r.Codec.Parse(bytes.Clone(body), &chunk); err != nil {
		return err
	}
	received.queuedCount++
	r.queuedCount++
	received.hasLastChunk = chunk.isLast
	var err error
	r.RunBackground(func() {
		if received.err == nil {
			received.err = received.writeChunk(r.Store, r.Config.Memory, chunk)
		}
		err = received.err
	}, func() {
		received.queuedCount--
		r.queuedCount--
		switch {
		case r.Current != received:
		case errors.Is(err, statemachine.ErrNewerFormat):
			r.Halt(err)
		case err != nil:
			r.Logger.Error("receiving a checkpoint failed", "peer", inbound.Peer.Name, "error", err)
			inbound.HandleClose(err)
		case chunk.isLast:
			r.offerReception(received)
		default:
			received.acknowledgeChunk()
		}
	})
	return nil
}

func (r *Reception) acknowledgeChunk() { r.inbound.Conn.Send([]byte{byte(peernet.FrameChunkReply)}) }

func (r *Reception) writeChunk(store *storage.Store, memory base.Memory, chunk chunkMessage) (err error) {
	if r.writer == nil {
		r.writer, err = store.NewCheckpoint(r.info)
		if err != nil {
			return err
		}
		r.writer.BatchSyncs(receivedSyncBytes)
	}
	for _, record := range chunk.records {
		if err = cmp.Or(r.history.AddRecord(record), r.writer.Add(record)); err == nil && r.importer != nil {
			err = r.importer.Add(record)
		}
		if err != nil {
			return err
		}
	}
	if r.importer != nil && memory.CheckImport() != nil {
		r.importer = nil
	}
	if !chunk.isLast {
		return nil
	}
	r.imported = apply.Replicated{Index: r.info.Metadata.GetIndex(), Term: r.info.Metadata.GetTerm(), Members: r.members}
	if r.importer != nil {
		if r.imported.Machine, err = r.importer.Finish(); err != nil {
			return err
		}
	}
	return r.writer.Finish()
}

// close deletes the file unless it was installed.
func (r *Reception) close() {
	if r.writer != nil {
		r.writer.Abort()
	}
}

func (r *Receiver) offerReception(received *Reception) {
	received.isAccepted = r.Offer(received.message, received.members)
	if !received.isAccepted {
		received.acknowledgeChunk()
		r.Abort(received.inbound)
	}
}

// IsCatchingUp reports whether a checkpoint is being installed, or arrives from leader.
// A transfer from a former leader may have stalled permanently, so it does not count.
func (r *Receiver) IsCatchingUp(leader *peernet.Peer) bool {
	return r.IsLoading || r.Current != nil && (r.Current.isAccepted || r.Current.inbound.Peer == leader)
}

// IsWriting reports whether a chunk waits for the disk.
func (r *Receiver) IsWriting() bool { return r.queuedCount > 0 }

// GetOfferedHistory describes the checkpoint that Offer is called with.
func (r *Receiver) GetOfferedHistory() statemachine.CheckpointHistory { return r.Current.history }

// GetCheckpoint returns the checkpoint that Offer has accepted.
func (r *Receiver) GetCheckpoint() *storage.CheckpointWriter { return r.Current.writer }

// Finish returns the state of the checkpoint that the store has installed. Its Machine is nil if
// it must be loaded from there. The caller calls onPublished once it is the member's state.
func (r *Receiver) Finish() (imported *apply.Replicated, onPublished func()) {
	received := r.Current
	r.Current, r.IsLoading = nil, received.imported.Machine == nil
	r.Logger.Info("installed a checkpoint", "index", received.imported.Index, "fits_beside_state", !r.IsLoading)
	r.Counters.InstalledCheckpoints.Add(1)
	if !r.IsLoading {
		return &received.imported, received.acknowledgeChunk
	}
	// A load can outlast the leader's timeout. The leader keeps the later log only for a transfer that has succeeded.
	received.acknowledgeChunk()
	return &received.imported, func() { r.IsLoading = false }
}

// Abort discards the checkpoint that is arriving on inbound, unless Raft depends on it.
func (r *Receiver) Abort(inbound *peernet.Inbound) {
	if received := r.Current; received != nil && received.inbound == inbound && !received.isAccepted {
		r.Current = nil
		r.BackgroundWorker.Do(received.close, nil)
	}
}

// Close ends the Reception of a stopped Raft instance.
func (r *Receiver) Close() {
	if received := r.Current; received != nil {
		received.inbound.Conn.Close()
		// The disk worker may be installing the file.
		r.DiskWorker.Do(func() {}, func() { r.BackgroundWorker.Do(received.close, nil) })
	}
}
