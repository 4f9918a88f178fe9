// Package logqueue decouples a process from the destination of its log, which may block or fail.
package logqueue

import (
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// maxQueuedBytes bounds the records that the destination has not accepted. A record that would exceed it is dropped.
const maxQueuedBytes = 1 << 20

var totalDroppedCount atomic.Uint64

// CountDroppedRecords returns the number of records that all Writers of the process have dropped.
func CountDroppedRecords() uint64 { return totalDroppedCount.Load() }

// Writer passes each Write, as one record and in order, to a destination. It is safe for concurrent use.
// One goroutine writes to the destination while records are queued, and never holds mutex meanwhile.
type Writer struct {
	destination io.Writer
	reportDrops func(droppedCount uint64)

	mutex           sync.Mutex
	records         [][]byte
	queuedBytes     int
	unreportedCount uint64
	// drained is closed when the goroutine ends. It is nil while there is none.
	drained chan struct{}

	// hasPartialLine belongs to the goroutine. It is set if the destination accepted only a part of a record.
	hasPartialLine bool
}

// NewWriter returns a Writer that calls reportDrops once destination has caught up after a loss. reportDrops may call Write.
func NewWriter(destination io.Writer, reportDrops func(droppedCount uint64)) *Writer {
	return &Writer{destination: destination, reportDrops: reportDrops}
}

// Write queues or drops record. It never blocks and never fails.
func (w *Writer) Write(record []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.queuedBytes+len(record) > maxQueuedBytes {
		w.countDrop()
		return len(record), nil
	}
	w.records = append(w.records, slices.Clone(record))
	w.queuedBytes += len(record)
	if w.drained == nil {
		w.drained = make(chan struct{})
		go w.drainQueue()
	}
	return len(record), nil
}

// Flush waits until the queue is empty, for at most timeout.
func (w *Writer) Flush(timeout time.Duration) {
	w.mutex.Lock()
	drained := w.drained
	w.mutex.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(timeout):
		}
	}
}

func (w *Writer) countDrop() {
	w.unreportedCount++
	totalDroppedCount.Add(1)
}

func (w *Writer) drainQueue() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(w.records) > 0 {
		record := w.records[0]
		w.records[0] = nil
		w.records = w.records[1:]
		w.mutex.Unlock()
		err := w.writeRecord(record)
		w.mutex.Lock()
		w.queuedBytes -= len(record)
		if err != nil {
			w.countDrop()
		} else if droppedCount := w.unreportedCount; droppedCount > 0 && len(w.records) == 0 {
			w.unreportedCount = 0
			w.mutex.Unlock()
			w.reportDrops(droppedCount)
			w.mutex.Lock()
		}
	}
	close(w.drained)
	w.records, w.drained = nil, nil
}

func (w *Writer) writeRecord(record []byte) error {
	if w.hasPartialLine {
		record = append([]byte{'\n'}, record...)
	}
	writtenBytes, err := w.destination.Write(record)
	if writtenBytes > 0 {
		w.hasPartialLine = err != nil && record[writtenBytes-1] != '\n'
	}
	return err
}
