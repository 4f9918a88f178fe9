package main

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	stateMemTableBytes = 256 << 20
	// The state is flushed, and the log truncated, after this much log. It fits in one memtable.
	flushIntervalBytes = 160 << 20
)

// pebbleEngine keeps the log in one instance, and the records, without a WAL, in another.
type pebbleEngine struct {
	fs         vfs.FS
	path       string
	log, state *pebble.DB
	lastIndex  uint64
	applyQueue chan []byte
	workers    sync.WaitGroup
	jobCount   atomic.Int32
}

func openPebble(fs vfs.FS, path string) (engine, error) {
	e := &pebbleEngine{fs: fs, path: path, applyQueue: make(chan []byte, 1000)}
	if err := e.openInstances(); err != nil {
		return nil, err
	}
	err := exportRecords(func(record []byte) error { return e.state.Set(record[:keyBytes], record[keyBytes:], pebble.NoSync) })
	if err = errors.Join(err, e.state.Compact(context.Background(), []byte{0}, []byte{0xff}, true)); err != nil {
		return nil, err
	}
	e.workers.Go(e.applyEntries)
	return e, nil
}

func (e *pebbleEngine) openInstances() (err error) {
	newOptions := func(memTableBytes uint64, listener *pebble.EventListener) *pebble.Options {
		options := &pebble.Options{
			FS: e.fs, MemTableSize: memTableBytes, MemTableStopWritesThreshold: 4, LBaseMaxBytes: 512 << 20,
			L0StopWritesThreshold: 1000, FormatMajorVersion: pebble.FormatNewest, EventListener: listener,
			CompactionConcurrencyRange: func() (int, int) { return 1, 3 },
		}
		options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
		return options
	}
	if e.log, err = pebble.Open(e.path+"/log", newOptions(64<<20, nil)); err != nil {
		return err
	}
	options := newOptions(stateMemTableBytes, &pebble.EventListener{
		FlushBegin:      func(pebble.FlushInfo) { e.jobCount.Add(1) },
		FlushEnd:        func(pebble.FlushInfo) { e.jobCount.Add(-1) },
		CompactionBegin: func(pebble.CompactionInfo) { e.jobCount.Add(1) },
		CompactionEnd:   func(pebble.CompactionInfo) { e.jobCount.Add(-1) },
	})
	options.DisableWAL = true
	e.state, err = pebble.Open(e.path+"/state", options)
	return err
}

func encodeIndex(index uint64) []byte { return binary.BigEndian.AppendUint64(nil, index) }

func (e *pebbleEngine) appendEntry(data []byte) error {
	e.lastIndex++
	if err := e.log.Set(encodeIndex(e.lastIndex), data, pebble.Sync); err != nil {
		return err
	}
	e.applyQueue <- data
	return nil
}

func (e *pebbleEngine) applyEntries() {
	var appliedIndex uint64
	unflushedBytes := 0
	for data := range e.applyQueue {
		appliedIndex++
		batch := e.state.NewBatch()
		for record := range slices.Chunk(data, recordBytes) {
			requireNoError(batch.Set(record[:keyBytes], record[keyBytes:], nil))
		}
		requireNoError(batch.Set([]byte("applied"), encodeIndex(appliedIndex), nil))
		requireNoError(errors.Join(batch.Commit(pebble.NoSync), batch.Close()))
		if unflushedBytes += len(data); unflushedBytes >= flushIntervalBytes {
			unflushedBytes = 0
			flushed, err := e.state.AsyncFlush()
			requireNoError(err)
			end := encodeIndex(appliedIndex + 1)
			e.workers.Go(func() {
				<-flushed
				requireNoError(e.log.DeleteRange(encodeIndex(0), end, pebble.NoSync))
			})
		}
	}
}

func (e *pebbleEngine) isCheckpointing() bool { return e.jobCount.Load() > 0 }

func (e *pebbleEngine) close() error {
	close(e.applyQueue)
	e.workers.Wait()
	return errors.Join(e.log.Close(), e.state.Close())
}

func (e *pebbleEngine) loadRecords() (recordCount int, err error) {
	if err := e.openInstances(); err != nil {
		return 0, err
	}
	for _, instance := range []*pebble.DB{e.state, e.log} {
		iterator, err := instance.NewIter(nil)
		if err != nil {
			return 0, err
		}
		for iterator.First(); iterator.Valid(); iterator.Next() {
			recordCount += (len(iterator.Value()) + keyBytes) / recordBytes
		}
		if err := iterator.Close(); err != nil {
			return 0, err
		}
	}
	return recordCount, nil // the process exits next; Close would add the wait for compactions to the load time
}
