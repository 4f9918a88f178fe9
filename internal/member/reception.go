package member

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/member/apply"
	"holloway.example/rootcast/internal/member/membership"
	"holloway.example/rootcast/internal/member/peernet"
	"holloway.example/rootcast/internal/statemachine"
	"holloway.example/rootcast/internal/storage"
)

// reception is a checkpoint that arrives from the leader. It goes to a new file and
// a new state machine, and Raft sees it only once it is complete, verified and
// durable. Until the installation, the member's state is unchanged.
type reception struct {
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
	importer *statemachine.Importer
	imported apply.Replicated
	err      error
}

func (c *consensus) startReception(inbound *peernet.Inbound, body []byte) error {
	message, _, err := c.replica.network.Codec.DecodeRaft(body)
	if err != nil {
		return err
	}
	if inbound.Hello.Channel != peernet.ChannelTransfer || message.GetType() != raftpb.MsgSnap || message.GetTo() != c.raftID ||
		message.GetFrom() != inbound.Hello.Identity.RaftID || message.GetTerm() < c.hardState.GetTerm() {
		return fmt.Errorf("unexpected %s of term %d for Raft ID %d", message.GetType(), message.GetTerm(), message.GetTo())
	}
	snapshot := message.GetSnapshot()
	members, err := membership.Decode(snapshot.GetData())
	if err != nil {
		return err
	}
	if previous := c.reception; previous != nil {
		if previous.isAccepted || previous.inbound == inbound {
			return errors.New("another checkpoint is being installed")
		}
		previous.inbound.HandleClose(nil)
	}
	c.reception = &reception{
		inbound: inbound, message: message, members: members, importer: statemachine.NewImporter(),
		info: storage.CheckpointInfo{Metadata: snapshot.GetMetadata(), Extra: snapshot.GetData()},
	}
	return nil
}

func (c *consensus) handleChunk(inbound *peernet.Inbound, body []byte) error {
	received := c.reception
	if received == nil || received.inbound != inbound || received.hasLastChunk || received.queuedCount >= transferWindow {
		return errors.New("unexpected checkpoint chunk")
	}
	var chunk chunkMessage
	if err := c.replica.network.Codec.Parse(bytes.Clone(body), &chunk); err != nil {
		return err
	}
	received.queuedCount++
	received.hasLastChunk = chunk.isLast
	var err error
	c.RunBackground(func() {
		if received.err == nil {
			received.err = received.writeChunk(c.Store, chunk)
		}
		err = received.err
	}, func() {
		received.queuedCount--
		switch {
		case c.reception != received:
		case errors.Is(err, statemachine.ErrNewerFormat):
			c.replica.halt(err)
		case err != nil:
			c.Logger.Error("receiving a checkpoint failed", "peer", inbound.Peer.Name, "error", err)
			inbound.HandleClose(err)
		case chunk.isLast:
			c.offerReception(received)
		default:
			received.acknowledgeChunk()
		}
	})
	return nil
}

func (r *reception) acknowledgeChunk() { r.inbound.Conn.Send([]byte{byte(peernet.FrameChunkReply)}) }

func (r *reception) writeChunk(store *storage.Store, chunk chunkMessage) (err error) {
	if r.writer == nil {
		if r.writer, err = store.NewCheckpoint(r.info, nil); err != nil {
			return err
		}
	}
	for _, record := range chunk.records {
		if err := errors.Join(r.writer.Add(record), r.importer.Add(record)); err != nil {
			return err
		}
	}
	if !chunk.isLast {
		return nil
	}
	if r.imported, err = apply.FinishImport(r.importer, r.info, r.members); err != nil {
		return err
	}
	return r.writer.Finish()
}

// close deletes the file unless it was installed.
func (r *reception) close() {
	if r.writer != nil {
		r.writer.Abort()
	}
}

// offerReception steps the MsgSnap. Raft either queues an installation, or has no use for it.
func (c *consensus) offerReception(received *reception) {
	c.step(received.message)
	c.drainReady()
	received.isAccepted = slices.ContainsFunc(c.appender.queue, func(message *raftpb.Message) bool {
		return message.GetSnapshot() != nil
	})
	if received.isAccepted {
		c.members = received.members
	} else {
		received.acknowledgeChunk()
		c.abortReception(received.inbound)
	}
}

// adoptReception replaces the log's tail and the state machine, once the store has installed received.
func (c *consensus) adoptReception(received *reception) {
	c.Logger.Info("installed a checkpoint", "index", received.imported.Index)
	c.replica.env.Counters.InstalledCheckpoints.Add(1)
	c.reception = nil
	c.log.reset(received.imported.Index, received.imported.Term)
	c.applies.StartJob(c.hardState.GetCommit()) // Older entries must reach the worker first.
	c.applies.PublishReset(&received.imported, received.acknowledgeChunk)
	c.replica.env.Counters.LossCount++ // The results of proposals in the skipped entries are never published.
}

// abortReception discards the checkpoint that is arriving on inbound, unless Raft depends on it.
func (c *consensus) abortReception(inbound *peernet.Inbound) {
	if received := c.reception; received != nil && received.inbound == inbound && !received.isAccepted {
		c.reception = nil
		c.replica.env.BackgroundWorker.Do(received.close, nil)
	}
}
