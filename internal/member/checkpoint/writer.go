package checkpoint

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"holloway.example/rootcast/internal/member/apply"
	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/storage"
	"holloway.example/rootcast/internal/member/treefiles"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/state/statemachine"
)

// The checkpoint policy. journal/storage-engine.md and journal/checkpoint-runs.md have the measurements.
const (
	// writeAmplification is the most data that a checkpoint rewrites for each byte of log that it replaces.
	writeAmplification = 4
	// maxCheckpointSeconds raises the pace of a large checkpoint, which bounds the log that accumulates meanwhile.
	maxCheckpointSeconds = 64
	// checkpointStepBytes is written and synced between two pauses, so a log sync queues behind at most one step.
	checkpointStepBytes = 256 << 10
	// urgentStepFactor enlarges the steps of a checkpoint that does not pause, whose speed the syncs would otherwise bound.
	urgentStepFactor = 4
	// largeLogFactor times CheckpointLogBytes is a log that replays in seconds. A
	// large store lets it grow so far, however little of the data has changed.
	largeLogFactor = 16
	// Work beyond CheckpointLogBytes counts largeWorkFactor times. A large store's log of puts is replayed in large batches,
	// and that much faster than its cost says, but moves and TTLs are not.
	largeWorkFactor = 4
)

// CaptureFunc passes the current replicated state to done, unless Raft stops first.
type CaptureFunc func(done func(apply.Captured))

// Writer decides when to write a checkpoint, which package treefiles divides into files. Some log before
// it is kept, so a member that was briefly away needs no transfer.
type Writer struct {
	*base.Instance
	Applied *statemachine.Snapshot // read-only
	Work    *apply.WorkLog         // read-only
	Capture CaptureFunc
	Layout  *atomic.Pointer[treefiles.Layout]
	// FindTruncateIndex returns the index up to which the checkpoint at index lets the log be dropped.
	// isDurable is false while the state is applied ahead of the log's sync.
	FindTruncateIndex func(index uint64) (truncateIndex uint64, isDurable bool)

	scrubber  scrubber
	job       *writeJob   // nil unless one is being written
	timer     event.Timer // paces job
	RetryTick int         // no checkpoint starts before it
	// isRequired is set from an abort for lack of memory until a checkpoint succeeds. A required checkpoint is not
	// paced, and a shortage advances it while commits wait: the log is bounded even if no second tree fits.
	isRequired bool
	// rewrittenBytes is the data that a checkpoint had to rewrite when the log had measuredLogBytes.
	rewrittenBytes, measuredLogBytes int64
	// headBytes is the size of the last checkpoint's state outside the tree, which each one rewrites. Its deduplication records grow with the commit rate.
	headBytes int64
}

// writeJob belongs to the background worker, once it has its state, except that a shortage of memory advances it from any goroutine.
type writeJob struct {
	info   storage.CheckpointInfo
	cursor *Cursor
	plan   *treefiles.Plan
	// startLogBytes is the size of the log at the capture.
	startLogBytes int64
	// writtenBytes is the size of the records so far, and headBytes that of those before the tree.
	writtenBytes, headBytes atomic.Int64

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
		j.writer.BatchSyncs(int64(max(maxBytes-checkpointStepBytes/2, 0)))
		if j.isLast, j.err = j.cursor.VisitChunk(maxBytes, j.addRecord); j.isLast && j.err == nil {
			j.err = j.writer.Finish()
		}
	}
	return j.isLast, j.err
}

func (j *writeJob) addRecord(record []byte) error {
	j.writtenBytes.Add(int64(len(record)))
	return j.writer.Add(record)
}

// require makes a shortage of memory write a part of the job instead of aborting it. The worker's next writeChunk returns the result.
func (j *writeJob) require(memory base.Memory, store *storage.Store) {
	j.cursor.replaceAbort(memory, func(byteCount int) (isReleased bool) {
		for ; byteCount > 0; byteCount -= urgentStepFactor * checkpointStepBytes {
			if isLast, err := j.writeChunk(store, urgentStepFactor*checkpointStepBytes); isLast || err != nil {
				j.cursor.abort()
				return true
			}
		}
		return false
	})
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

func (w *Writer) planCheckpoint(snapshot *statemachine.Snapshot) *treefiles.Plan {
	return treefiles.NewPlan(w.Layout.Load(), w.Store.ListPartBytes(), snapshot, uint64(w.Config.CheckpointLogBytes))
}

// measureLog returns what a restart must replay: the size of the log after the checkpoint, or its work if that is more.
func (w *Writer) measureLog() int64 {
	workBytes := w.Work.MeasureSince(w.Store.Checkpoint().Metadata.GetIndex())
	return max(w.Store.LogBytes(), workBytes+(largeWorkFactor-1)*max(workBytes-w.Config.CheckpointLogBytes, 0))
}

// measureRewrittenBytes updates rewrittenBytes, once for each CheckpointLogBytes of log.
func (w *Writer) measureRewrittenBytes(logBytes int64) {
	if logBytes < w.measuredLogBytes || logBytes >= w.measuredLogBytes+w.Config.CheckpointLogBytes {
		w.rewrittenBytes, w.measuredLogBytes = w.planCheckpoint(w.Applied).RewrittenBytes, logBytes
	}
}

// computeThreshold returns the log size that triggers a checkpoint. It
// grows with the rewritten data, which bounds write amplification, and differs between members.
func (w *Writer) computeThreshold() int64 {
	leastBytes, dataBytes := w.Config.CheckpointLogBytes, int64(w.Applied.Tree.DataBytes())
	threshold := max(leastBytes, min(dataBytes/2+w.headBytes, largeLogFactor*leastBytes), w.rewrittenBytes/writeAmplification)
	position := slices.IndexFunc(w.Config.Members, func(peer base.Peer) bool { return peer.Name == w.Config.Name })
	return threshold + threshold*int64(position)/int64(4*len(w.Config.Members))
}

// StartIfDue reports whether it has started a checkpoint. One is due at once if the last precedes minIndex, or is damaged. Call it at each tick.
func (w *Writer) StartIfDue(isPeerWriting bool, minIndex uint64) bool {
	w.scrubber.tick(w.Instance)
	isDamaged, lastIndex := w.Store.HasDamagedFile(), w.Store.Checkpoint().Metadata.GetIndex()
	if w.job != nil || w.TickCount < w.RetryTick || w.Applied.Index < lastIndex || w.Applied.Index == lastIndex && !isDamaged {
		return false
	}
	logBytes := w.measureLog()
	w.measureRewrittenBytes(logBytes)
	threshold := w.computeThreshold()
	// A checkpoint slows a member's syncs, which commits notice only if a majority is slow.
	if isPeerWriting {
		threshold += threshold / 4
	}
	if logBytes < threshold && minIndex <= lastIndex && !isDamaged {
		return false
	}
	job := new(writeJob)
	w.job = job
	w.timer = w.Loop.NewTimer(w.continueCheckpoint)
	w.Capture(func(captured apply.Captured) {
		if w.job != job {
			return
		}
		job.info, job.plan, job.startLogBytes = captured.DescribeCheckpoint(), w.planCheckpoint(&captured.State.Snapshot), w.measureLog()
		job.cursor = newSweepCursor(&w.Config, captured.State, func(sweep *tree.Sweep, visit func(record []byte) error) error {
			job.headBytes.Store(job.writtenBytes.Load())
			return job.plan.Export(sweep, job.writer.StartPart, visit)
		})
		if w.isRequired {
			job.require(w.Config.Memory, w.Store)
		}
		w.continueCheckpoint()
	})
	return true
}

// isUrgent reports whether the job must not pause: memory is short, or the next restart would have too much log to replay.
// A job that writes writeAmplification times as fast as the log grows ends before the next one is due.
func (w *Writer) isUrgent() bool {
	return w.isRequired || w.job.writtenBytes.Load() < writeAmplification*(w.measureLog()-w.job.startLogBytes)
}

func (w *Writer) continueCheckpoint() {
	job, chunkBytes, startTime := w.job, min(w.Config.GetChunkBytes(), checkpointStepBytes), w.Loop.Now()
	if w.isUrgent() {
		chunkBytes *= urgentStepFactor
	}
	var isLast bool
	var err error
	w.RunBackground(func() { isLast, err = job.writeChunk(w.Store, chunkBytes) }, func() {
		switch {
		case err != nil:
			w.finishCheckpoint(err)
		case isLast:
			w.commitCheckpoint()
		case w.isUrgent():
			w.continueCheckpoint()
		default:
			interval := ComputeInterval(&w.Config, chunkBytes, job.plan.RewrittenBytes)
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
			"written_bytes", w.job.writtenBytes.Load())
		w.Layout.Store(w.job.plan.Commit())
		w.rewrittenBytes, w.measuredLogBytes, w.headBytes, w.isRequired = 0, 0, w.job.headBytes.Load(), false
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
