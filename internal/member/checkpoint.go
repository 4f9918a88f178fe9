package member

import (
	"errors"
	"iter"
	"slices"
	"time"

	"holloway.example/rootcast/internal/event"
	"holloway.example/rootcast/internal/statemachine"
	"holloway.example/rootcast/internal/storage"
)

var errExportStopped = errors.New("export stopped")

// exportCursor reads the records of a State a chunk at a time, so that no worker
// waits for the pace or for a peer. It belongs to the background worker.
type exportCursor struct {
	state *statemachine.State
	next  func() ([]byte, bool)
	stop  func()
	err   error
}

// visitChunk visits about maxBytes of records, each valid only during its call.
func (e *exportCursor) visitChunk(maxBytes int, visit func(record []byte) error) (isLast bool, err error) {
	if e.next == nil {
		e.next, e.stop = iter.Pull(func(yield func([]byte) bool) {
			e.err = e.state.Export(func(record []byte) error {
				if !yield(record) {
					return errExportStopped
				}
				return nil
			})
		})
	}
	for count, byteCount := 0, 0; count < maxChunkRecords && byteCount < maxBytes; count++ {
		record, hasRecord := e.next()
		if !hasRecord {
			return true, e.err
		}
		if err := visit(record); err != nil {
			return false, err
		}
		byteCount += len(record)
	}
	return false, nil
}

func (e *exportCursor) close() {
	if e.stop != nil {
		e.stop()
	}
}

// checkpointer decides when to write a checkpoint. The log is truncated only up
// to the previous checkpoint, so a member that was briefly away needs no transfer.
type checkpointer struct {
	job       *checkpointJob // nil unless one is being written
	timer     event.Timer    // paces job
	retryTick int
}

// checkpointJob belongs to the background worker, once it has its state.
type checkpointJob struct {
	info   storage.CheckpointInfo
	cursor exportCursor
	writer *storage.CheckpointWriter
}

func (j *checkpointJob) writeChunk(store *storage.Store, maxBytes int) (isLast bool, err error) {
	if j.writer == nil {
		if j.writer, err = store.NewCheckpoint(j.info, nil); err != nil {
			return false, err
		}
	}
	if isLast, err = j.cursor.visitChunk(maxBytes, j.writer.Add); isLast && err == nil {
		err = j.writer.Finish()
	}
	return isLast, err
}

func (j *checkpointJob) close() {
	j.cursor.close()
	if j.writer != nil {
		j.writer.Abort()
	}
}

// computeCheckpointThreshold returns the log size that triggers a checkpoint. It
// grows with the data, which bounds write amplification, and differs between members.
func (c *consensus) computeCheckpointThreshold() int64 {
	threshold := max(c.config.CheckpointLogBytes, int64(c.replica.applied.snapshot.Tree.DataBytes()/2))
	position := slices.IndexFunc(c.config.Members, func(peer Peer) bool { return peer.Name == c.config.Name })
	return threshold + threshold*int64(position)/int64(4*len(c.config.Members))
}

// isCheckpointOverdue reports whether the log has grown so far that pacing and staggering must yield.
func (c *consensus) isCheckpointOverdue() bool {
	return c.store.LogBytes() >= 2*c.computeCheckpointThreshold()
}

func (c *consensus) tickCheckpointer() {
	r, k := c.replica, &c.checkpointer
	if k.job != nil || r.tickCount < k.retryTick || c.store.LogBytes() < c.computeCheckpointThreshold() ||
		r.applied.snapshot.Index <= c.store.Checkpoint().Metadata.GetIndex() {
		return
	}
	// A checkpoint slows a member's syncs, which commits notice only if a majority is slow.
	isPeerBusy := slices.ContainsFunc(r.peers, func(peer *peerState) bool { return c.remotes[peer].checkpointTick > r.tickCount })
	if isPeerBusy && !c.isCheckpointOverdue() {
		return
	}
	job := new(checkpointJob)
	k.job = job
	k.timer = c.loop.NewTimer(c.continueCheckpoint)
	c.captureState(func(captured capturedState) {
		job.info, job.cursor.state = captured.describeCheckpoint(), captured.state
		c.continueCheckpoint()
	})
	c.sendReports()
}

func (c *consensus) continueCheckpoint() {
	job, chunkBytes, startTime := c.checkpointer.job, c.config.chunkBytes(), c.loop.Now()
	var isLast bool
	var err error
	c.runBackground(func() { isLast, err = job.writeChunk(c.store, chunkBytes) }, func() {
		switch {
		case err != nil:
			c.finishCheckpoint(err)
		case isLast:
			c.commitCheckpoint()
		case c.isCheckpointOverdue():
			c.continueCheckpoint()
		default:
			interval := time.Duration(chunkBytes) * time.Second / time.Duration(c.config.CheckpointBytesPerSecond)
			c.checkpointer.timer.Reset(max(startTime+interval-c.loop.Now(), 0))
		}
	})
}

func (c *consensus) commitCheckpoint() {
	job, truncateIndex := c.checkpointer.job, c.store.Checkpoint().Metadata.GetIndex()
	for _, peer := range c.replica.peers {
		// The receiver of a transfer needs the entries that follow it.
		if sending := c.remotes[peer].transfer; sending != nil && !sending.hasFailed {
			truncateIndex = min(truncateIndex, sending.index)
		}
	}
	var err error
	c.runBackground(func() { err = c.store.CommitCheckpoint(job.writer, truncateIndex) }, func() { c.finishCheckpoint(err) })
}

func (c *consensus) finishCheckpoint(err error) {
	if err == nil {
		c.replica.counters.Checkpoints.Add(1)
		c.logger.Info("wrote a checkpoint", "index", c.checkpointer.job.info.Metadata.GetIndex(), "bytes", c.store.CheckpointBytes())
	} else if !errors.Is(err, storage.ErrStaleCheckpoint) {
		c.logger.Error("writing a checkpoint failed", "error", err)
		c.checkpointer.retryTick = c.replica.tickCount + retryTicks
	}
	c.abortCheckpoint()
}

// abortCheckpoint releases the job, and deletes its file unless that was committed.
func (c *consensus) abortCheckpoint() {
	if k := &c.checkpointer; k.job != nil {
		k.timer.Stop()
		c.replica.backgroundWorker.Do(k.job.close, nil)
		k.job = nil
	}
}
