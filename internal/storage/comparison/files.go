package main

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/time/rate"

	"holloway.example/rootcast/internal/storage"
)

type fileEngine struct {
	options   storage.Options
	store     *storage.Store
	workers   sync.WaitGroup
	isWriting atomic.Bool
	isClosing atomic.Bool
}

func newInfo(index uint64) storage.CheckpointInfo {
	return storage.CheckpointInfo{Metadata: &raftpb.SnapshotMetadata{Index: &index, Term: new(uint64(1))}}
}

func openFiles(fs vfs.FS, path string) (engine, error) {
	options := storage.Options{FS: fs, Directory: path, WitnessFS: vfs.NewMem(), WitnessDirectory: "witness"}
	store, err := storage.Create(options, storage.Seed{Checkpoint: newInfo(1), Export: exportRecords})
	if err != nil {
		return nil, err
	}
	return &fileEngine{options: options, store: store}, store.CreateWitness()
}

func (e *fileEngine) appendEntry(data []byte) error {
	index := e.store.LastIndex() + 1
	if err := e.store.Append(nil, []*raftpb.Entry{{Index: &index, Term: new(uint64(1)), Data: data}}); err != nil {
		return err
	}
	if *prepares && e.store.NeedsSegment() {
		e.workers.Go(func() { _ = e.store.PrepareSegment() }) // optional, so a full disk is no error
	}
	if !e.isWriting.Load() && e.store.LogBytes() > e.store.CheckpointBytes()*int64(*logPercent)/100 {
		e.isWriting.Store(true)
		e.workers.Go(func() {
			if err := e.writeCheckpoint(index); !errors.Is(err, context.Canceled) {
				requireNoError(err)
			}
			e.isWriting.Store(false)
		})
	}
	return nil
}

func (e *fileEngine) writeCheckpoint(index uint64) error {
	limiter := rate.NewLimiter(rate.Limit(*paceMBs*1e6), 2<<20)
	w, err := e.store.NewCheckpoint(newInfo(index), func(byteCount int) error {
		if e.isClosing.Load() {
			return context.Canceled
		}
		return limiter.WaitN(context.Background(), min(byteCount, limiter.Burst()))
	})
	if err != nil {
		return err
	}
	defer w.Abort()
	if err := errors.Join(exportRecords(w.Add), w.Finish()); err != nil {
		return err
	}
	return e.store.CommitCheckpoint(w, index)
}

func (e *fileEngine) isCheckpointing() bool { return e.isWriting.Load() }

func (e *fileEngine) close() error {
	e.isClosing.Store(true)
	e.workers.Wait()
	return e.store.Close()
}

func (e *fileEngine) loadRecords() (recordCount int, err error) {
	store, err := storage.Open(e.options)
	if err != nil {
		return 0, err
	}
	defer store.Close()
	reader, err := store.OpenCheckpoint()
	if err != nil {
		return 0, err
	}
	defer reader.Close()
	for _, err = reader.Next(); err == nil; _, err = reader.Next() {
		recordCount++
	}
	if !errors.Is(err, io.EOF) {
		return 0, err
	}
	for index := store.FirstIndex(); index <= store.LastIndex(); {
		entries, err := store.Entries(index, store.LastIndex()+1, 4<<20)
		if err != nil {
			return 0, err
		}
		for _, entry := range entries {
			recordCount += len(entry.GetData()) / recordBytes
			index++
		}
	}
	return recordCount, nil
}
