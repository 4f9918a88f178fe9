package member

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"holloway.example/rootcast/internal/event"
	"holloway.example/rootcast/internal/member/apply"
	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/peernet"
	"holloway.example/rootcast/internal/statemachine"
	"holloway.example/rootcast/internal/storage"
	"holloway.example/rootcast/internal/tree"
)

// The checkpoint policy. journal/storage-engine.md has the measurements.
const (
	// partDivisor is the ratio of the data size to the size limit of a checkpoint's parts.
	partDivisor = 64
	// writeAmplification is the most data that a checkpoint writes for each byte of log that it replaces.
	writeAmplification = 4
	// maxCheckpointSeconds raises the pace of a large checkpoint, which bounds the log that accumulates meanwhile.
	maxCheckpointSeconds = 64
	// checkpointStepBytes is written between two pauses. It is one synced block, so a log sync queues behind at most one.
	checkpointStepBytes = 256 << 10
	// largeLogFactor times CheckpointLogBytes is a log that replays in seconds. A
	// large store lets it grow so far, however little of the data has changed.
	largeLogFactor = 16
	// keptLogFactor times CheckpointLogBytes bounds the log that is kept only for absent members.
	keptLogFactor = 32
)

var errExportStopped = errors.New("export stopped")

// exportCursor reads the records of a State a chunk at a time, so that no worker
// waits for the pace or for a peer. It belongs to the background worker.
type exportCursor struct {
	export func(visit func(record []byte) error) error
	next   func() ([]byte, bool)
	stop   func()
	err    error
}

// visitChunk visits about maxBytes of records, each valid only during its call.
func (e *exportCursor) visitChunk(maxBytes int, visit func(record []byte) error) (isLast bool, err error) {
	if e.next == nil {
		e.next, e.stop = iter.Pull(func(yield func([]byte) bool) {
			e.err = e.export(func(record []byte) error {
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

// checkpointer decides when to write a checkpoint. A checkpoint stores the tree in parts, and
// writes only those that the previous one lacks. Some log before it is kept, so a
// member that was briefly away needs no transfer.
type checkpointer struct {
	job       *checkpointJob // nil unless one is being written
	timer     event.Timer    // paces job
	retryTick int
	// changedBytes is the data that a checkpoint had to write when the log had measuredLogBytes.
	changedBytes, measuredLogBytes int64
}

// checkpointJob belongs to the background worker, once it has its state.
type checkpointJob struct {
	info   storage.CheckpointInfo
	cursor exportCursor
	writer *storage.CheckpointWriter
	// state and parts retain each of their nodes that a later commit replaces, so they are released once written.
	state *statemachine.State
	parts []tree.Tree
}

func (j *checkpointJob) exportRecords(visit func(record []byte) error) error {
	err := j.state.ExportHead(visit)
	j.state = nil
	for index := 0; index < len(j.parts) && err == nil; index++ {
		var isStored bool
		if isStored, err = j.writer.StartPart(j.parts[index].Root()); err == nil && !isStored {
			err = statemachine.ExportTree(j.parts[index], visit)
		}
	}
	j.parts = nil
	return err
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

func (c *consensus) splitTree(whole tree.Tree) []tree.Tree {
	return whole.Split(max(uint64(c.Config.CheckpointLogBytes), whole.DataBytes()/partDivisor))
}

// measureChangedBytes updates changedBytes, once for each CheckpointLogBytes of log.
func (c *consensus) measureChangedBytes(logBytes int64) {
	k := &c.checkpointer
	if logBytes >= k.measuredLogBytes && logBytes < k.measuredLogBytes+c.Config.CheckpointLogBytes {
		return
	}
	k.changedBytes, k.measuredLogBytes = 0, logBytes
	for _, part := range c.splitTree(c.replica.applied.Snapshot.Tree) {
		if !c.Store.HasPart(part.Root()) {
			k.changedBytes += int64(part.DataBytes())
		}
	}
}

// computeCheckpointThreshold returns the log size that triggers a checkpoint. It
// grows with the changed data, which bounds write amplification, and differs between members.
func (c *consensus) computeCheckpointThreshold() int64 {
	leastBytes, dataBytes := c.Config.CheckpointLogBytes, int64(c.replica.applied.Snapshot.Tree.DataBytes())
	threshold := max(leastBytes, min(dataBytes/2, largeLogFactor*leastBytes), c.checkpointer.changedBytes/writeAmplification)
	position := slices.IndexFunc(c.Config.Members, func(peer Peer) bool { return peer.Name == c.Config.Name })
	return threshold + threshold*int64(position)/int64(4*len(c.Config.Members))
}

// isCheckpointOverdue reports whether the log has grown so far that pacing must yield.
func (c *consensus) isCheckpointOverdue() bool {
	return c.Store.LogBytes() >= 3*c.computeCheckpointThreshold()
}

func (c *consensus) tickCheckpointer() {
	r, k := c.replica, &c.checkpointer
	if k.job != nil || r.env.TickCount < k.retryTick || r.applied.Snapshot.Index <= c.Store.Checkpoint().Metadata.GetIndex() {
		return
	}
	logBytes := c.Store.LogBytes()
	c.measureChangedBytes(logBytes)
	threshold := c.computeCheckpointThreshold()
	// A checkpoint slows a member's syncs, which commits notice only if a majority is slow.
	if slices.ContainsFunc(r.network.Peers, func(peer *peernet.Peer) bool { return c.remotes[peer].checkpointTick > r.env.TickCount }) {
		threshold += threshold / 4
	}
	// The first release skips the commands of a later feature level, but it refuses a checkpoint of one.
	if logBytes < threshold && r.applier.GetMachine().State().LevelIndex <= c.Store.Checkpoint().Metadata.GetIndex() {
		return
	}
	job := new(checkpointJob)
	k.job = job
	k.timer = c.Loop.NewTimer(c.continueCheckpoint)
	c.applies.CaptureState(func(captured apply.Captured) {
		job.info, job.cursor.export = captured.DescribeCheckpoint(), job.exportRecords
		job.state, job.parts = captured.State, c.splitTree(captured.State.Tree)
		c.continueCheckpoint()
	})
	c.sendReports()
}

func (c *consensus) continueCheckpoint() {
	job, chunkBytes, startTime := c.checkpointer.job, min(c.Config.GetChunkBytes(), checkpointStepBytes), c.Loop.Now()
	var isLast bool
	var err error
	c.RunBackground(func() { isLast, err = job.writeChunk(c.Store, chunkBytes) }, func() {
		switch {
		case err != nil:
			c.finishCheckpoint(err)
		case isLast:
			c.commitCheckpoint()
		case c.isCheckpointOverdue():
			c.continueCheckpoint()
		default:
			bytesPerSecond := max(c.Config.CheckpointBytesPerSecond, c.checkpointer.changedBytes/maxCheckpointSeconds)
			interval := time.Duration(chunkBytes) * time.Second / time.Duration(bytesPerSecond)
			c.checkpointer.timer.Reset(max(startTime+interval-c.Loop.Now(), 0))
		}
	})
}

func (c *consensus) commitCheckpoint() {
	job := c.checkpointer.job
	if c.node.BasicStatus().Applied < job.info.Metadata.GetIndex() {
		// The state was applied ahead of the log's sync.
		c.checkpointer.timer = c.Loop.NewTimer(c.commitCheckpoint)
		c.checkpointer.timer.Reset(c.Config.TickInterval)
		return
	}
	truncateIndex := c.findTruncateIndex()
	var err error
	c.RunBackground(func() { err = c.Store.CommitCheckpoint(job.writer, truncateIndex) }, func() {
		c.finishCheckpoint(err)
		// The next append would fail too, but a follower that needs a checkpoint makes none.
		if failure := c.Store.GetFailure(); failure != nil {
			c.replica.suspend(fmt.Errorf("commit checkpoint: %w", failure))
		}
	})
}

func (c *consensus) finishCheckpoint(err error) {
	if err == nil {
		c.replica.env.Counters.Checkpoints.Add(1)
		c.Logger.Info("wrote a checkpoint", "index", c.checkpointer.job.info.Metadata.GetIndex(), "bytes", c.Store.CheckpointBytes(),
			"changed_bytes", c.checkpointer.changedBytes)
		c.checkpointer.changedBytes, c.checkpointer.measuredLogBytes = 0, 0
	} else if !errors.Is(err, storage.ErrStaleCheckpoint) {
		c.Logger.Error("writing a checkpoint failed", "error", err)
		c.checkpointer.retryTick = c.replica.env.TickCount + base.RetryTicks
	}
	c.abortCheckpoint()
}

// abortCheckpoint releases the job, and deletes its files unless they were committed.
func (c *consensus) abortCheckpoint() {
	if k := &c.checkpointer; k.job != nil {
		k.timer.Stop()
		c.replica.env.BackgroundWorker.Do(k.job.close, nil)
		k.job = nil
	}
}
