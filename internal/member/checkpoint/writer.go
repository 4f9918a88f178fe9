package checkpoint

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"holloway.example/rootcast/internal/member/apply"
	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/storage"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/state/statemachine"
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
)

// CaptureFunc passes the current replicated state to done, unless Raft stops first.
type CaptureFunc func(done func(apply.Captured))

// Writer decides when to write a checkpoint. A checkpoint stores the tree in parts, and
// writes only those that the previous one lacks. Some log before it is kept, so a
// member that was briefly away needs no transfer.
type Writer struct {
	*base.Instance
	Applied *statemachine.Snapshot // read-only
	Capture CaptureFunc
	// FindTruncateIndex returns the index up to which the checkpoint at index lets the log be dropped.
	// isDurable is false while the state is applied ahead of the log's sync.
	FindTruncateIndex func(index uint64) (truncateIndex uint64, isDurable bool)

	job       *writeJob   // nil unless one is being written
	timer     event.Timer // paces job
	RetryTick int         // no checkpoint starts before it
	// isRequired is set from an abort for lack of memory until a checkpoint succeeds. A required checkpoint is not
	// paced, and a shortage completes it while commits wait: the log is bounded even if no second tree fits.
	isRequired bool
	// changedBytes is the data that a checkpoint had to write when the log had measuredLogBytes.
	changedBytes, measuredLogBytes int64
}

// writeJob belongs to the background worker, once it has its state, except that a shortage of memory completes it from any goroutine.
type writeJob struct {
	info   storage.CheckpointInfo
	cursor *Cursor

	mutex  sync.Mutex
	writer *storage.CheckpointWriter
	// isLast and err are the result of the last chunk. Either ends the job.
	isLast bool
	err    error
}

func (j *writeJob) writeChunk(store *storage.Store, maxBytes int) (isLast bool, err error) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if j.writer == nil && j.err == nil {
		j.writer, j.err = store.NewCheckpoint(j.info)
	}
	if !j.isLast && j.err == nil {
		if j.isLast, j.err = j.cursor.VisitChunk(maxBytes, j.writer.Add); j.isLast && j.err == nil {
			j.err = j.writer.Finish()
		}
	}
	return j.isLast, j.err
}

// writeRemainder releases the snapshot. The worker's next writeChunk returns the result.
func (j *writeJob) writeRemainder(store *storage.Store) {
	for {
		if isLast, err := j.writeChunk(store, checkpointStepBytes); isLast || err != nil {
			j.cursor.abort()
			return
		}
	}
}

func (j *writeJob) close() {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.err = errExportStopped
	j.cursor.Close()
	if j.writer != nil {
		j.writer.Abort()
	}
}

// IsWriting reports whether a checkpoint is in progress.
func (w *Writer) IsWriting() bool { return w.job != nil }

// measureChangedBytes updates changedBytes, once for each CheckpointLogBytes of log.
func (w *Writer) measureChangedBytes(logBytes int64) {
	if logBytes >= w.measuredLogBytes && logBytes < w.measuredLogBytes+w.Config.CheckpointLogBytes {
		return
	}
	w.changedBytes, w.measuredLogBytes = 0, logBytes
	for _, part := range splitTree(&w.Config, w.Applied.Tree) {
		if !w.Store.HasPart(part.computeID()) {
			w.changedBytes += int64(part.measureDataBytes())
		}
	}
}

// computeThreshold returns the log size that triggers a checkpoint. It
// grows with the changed data, which bounds write amplification, and differs between members.
func (w *Writer) computeThreshold() int64 {
	leastBytes, dataBytes := w.Config.CheckpointLogBytes, int64(w.Applied.Tree.DataBytes())
	threshold := max(leastBytes, min(dataBytes/2, largeLogFactor*leastBytes), w.changedBytes/writeAmplification)
	position := slices.IndexFunc(w.Config.Members, func(peer base.Peer) bool { return peer.Name == w.Config.Name })
	return threshold + threshold*int64(position)/int64(4*len(w.Config.Members))
}

// StartIfDue reports whether it has started a checkpoint. One is due at once if the last precedes minIndex.
func (w *Writer) StartIfDue(isPeerWriting bool, minIndex uint64) bool {
	if w.job != nil || w.TickCount < w.RetryTick || w.Applied.Index <= w.Store.Checkpoint().Metadata.GetIndex() {
		return false
	}
	logBytes := w.Store.LogBytes()
	w.measureChangedBytes(logBytes)
	threshold := w.computeThreshold()
	// A checkpoint slows a member's syncs, which commits notice only if a majority is slow.
	if isPeerWriting {
		threshold += threshold / 4
	}
	if logBytes < threshold && minIndex <= w.Store.Checkpoint().Metadata.GetIndex() {
		return false
	}
	job := new(writeJob)
	w.job = job
	w.timer = w.Loop.NewTimer(w.continueCheckpoint)
	w.Capture(func(captured apply.Captured) {
		if w.job != job {
			return
		}
		job.info = captured.DescribeCheckpoint()
		job.cursor = NewPartCursor(&w.Config, captured.State, func(root tree.Hash) (bool, error) { return job.writer.StartPart(root) })
		if store := w.Store; w.isRequired {
			job.cursor.replaceAbort(w.Config.Memory, func() { job.writeRemainder(store) })
		}
		w.continueCheckpoint()
	})
	return true
}

func (w *Writer) continueCheckpoint() {
	job, chunkBytes, startTime := w.job, min(w.Config.GetChunkBytes(), checkpointStepBytes), w.Loop.Now()
	var isLast bool
	var err error
	w.RunBackground(func() { isLast, err = job.writeChunk(w.Store, chunkBytes) }, func() {
		switch {
		case err != nil:
			w.finishCheckpoint(err)
		case isLast:
			w.commitCheckpoint()
		case w.isRequired, w.Store.LogBytes() >= 3*w.computeThreshold(): // The log has grown too far for pacing.
			w.continueCheckpoint()
		default:
			interval := ComputeInterval(&w.Config, chunkBytes, w.changedBytes)
			w.timer.Reset(max(startTime+interval-w.Loop.Now(), 0))
		}
	})
}

func (w *Writer) commitCheckpoint() {
	job := w.job
	truncateIndex, isDurable := w.FindTruncateIndex(job.info.Metadata.GetIndex())
	if !isDurable {
		w.timer = w.Loop.NewTimer(w.commitCheckpoint)
		w.timer.Reset(w.Config.TickInterval)
		return
	}
	var err error
	w.RunBackground(func() { err = w.Store.CommitCheckpoint(job.writer, truncateIndex) }, func() {
		w.finishCheckpoint(err)
		// The next append would fail too, but a follower that needs a checkpoint makes none.
		if failure := w.Store.GetFailure(); failure != nil {
			w.Suspend(fmt.Errorf("commit checkpoint: %w", failure))
		}
	})
}

func (w *Writer) finishCheckpoint(err error) {
	if err == nil {
		w.Counters.Checkpoints.Add(1)
		w.Logger.Info("wrote a checkpoint", "index", w.job.info.Metadata.GetIndex(), "bytes", w.Store.CheckpointBytes(),
			"changed_bytes", w.changedBytes)
		w.changedBytes, w.measuredLogBytes, w.isRequired = 0, 0, false
	} else if !errors.Is(err, storage.ErrStaleCheckpoint) {
		w.Logger.Error("writing a checkpoint failed", "error", err)
		w.RetryTick = w.TickCount + base.RetryTicks
		w.isRequired = w.isRequired || errors.Is(err, kv.ErrOverloaded)
	}
	w.Abort()
}

// Abort releases the job, and deletes its files unless they were committed.
func (w *Writer) Abort() {
	if w.job != nil {
		w.timer.Stop()
		w.BackgroundWorker.Do(w.job.close, nil)
		w.job = nil
	}
}
