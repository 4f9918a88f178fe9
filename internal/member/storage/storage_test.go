package storage

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"
)

func appendText(s *Store, text string) error {
	return s.Append(nil, []*raftpb.Entry{newEntry(s.LastIndex()+1, 1, []byte(text))})
}

// commitCheckpoint commits an empty checkpoint of term 1 and truncates the log up to it.
func commitCheckpoint(s *Store, index uint64) error {
	return useCheckpoint(s, newInfo(index, 1), nil, func(w *CheckpointWriter) error { return s.CommitCheckpoint(w, index) })
}

func listFiles(t *testing.T, options Options) []string {
	names, err := options.FS.List(options.Directory)
	requireNoError(t, err)
	slices.Sort(names)
	return names
}

func newDiskOptions(t testing.TB) Options {
	return Options{FS: vfs.Default, Directory: t.TempDir() + "/data/member/", WitnessFS: vfs.Default, WitnessDirectory: t.TempDir()}
}

func TestDirectoryLifecycleOnDisk(t *testing.T) {
	options := newDiskOptions(t)
	_, err := Open(options)
	requireError(t, err, ErrEmpty)

	s, m := createStore(t, options)
	_, err = Open(options)
	requireError(t, err, ErrLocked)
	requireError(t, Wipe(options), ErrLocked)
	generator := newWorkload(1)
	for range 100 {
		current := generator.generateStep(m)
		requireNoError(t, current.run(s))
		m = current.after
	}
	requireNoError(t, s.Close())
	requireError(t, appendText(s, "late"), errClosed)
	m.hardState.Commit = m.pendingCommit
	_, err = Create(options, Seed{})
	requireError(t, err, ErrNotEmpty)
	requireRecovery(t, options, "clean restart", m)

	requireNoError(t, Wipe(options))
	s, err = Create(options, Seed{Identity: m.identity})
	requireNoError(t, err)
	requireNoError(t, s.Close())
	s, err = Open(options)
	requireNoError(t, err)
	defer s.Close()
	_, err = s.OpenCheckpoint()
	requireError(t, err, ErrEmpty)
	if s.FirstIndex() != 1 || s.LastIndex() != 0 || s.HasWitness() {
		t.Fatalf("new store has entries [%d, %d], HasWitness %v", s.FirstIndex(), s.LastIndex(), s.HasWitness())
	}
	_, err = s.directory.readFile(quarantineName + "/" + manifestName)
	requireNoError(t, err)
	requireNoError(t, s.CreateWitness())
	if names := listFiles(t, options); slices.Contains(names, quarantineName) {
		t.Fatalf("CreateWitness left %q", names)
	}
}

func TestReplacedCheckpointSurvivesForReaderAndHardLink(t *testing.T) {
	s, _ := createStore(t, newDiskOptions(t))
	defer s.Close()
	expected := [][]byte{bytes.Repeat([]byte("x"), 9<<20)}
	replaceCheckpoint := func() {
		requireNoError(t, useCheckpoint(s, newInfo(1, 1), expected, func(w *CheckpointWriter) error {
			return s.CommitCheckpoint(w, 1)
		}))
	}
	replaceCheckpoint()
	reader, err := s.OpenCheckpoint()
	requireNoError(t, err)
	replaceCheckpoint()
	fromReader, err := readRecords(reader.Next)
	requireNoError(t, errors.Join(err, reader.Close()))

	requireNoError(t, vfs.Default.Link(s.directory.join(s.checkpoint.Files[0].getFileName()), s.directory.join("backup")))
	replaceCheckpoint()
	replaceCheckpoint()
	content, err := s.directory.readFile("backup")
	requireNoError(t, err)
	_, fromLink, err := decodeStream(content)
	requireNoError(t, err)
	if !slices.EqualFunc(fromReader, expected, bytes.Equal) || !slices.EqualFunc(fromLink, expected, bytes.Equal) {
		t.Fatal("a replaced checkpoint lost its records")
	}
}

func TestInvalidAppendChangesNothing(t *testing.T) {
	s, expected := createStore(t, newOptions(vfs.NewMem(), vfs.NewMem()))
	for _, indexes := range [][]uint64{{0}, {1}, {3}, {2, 4}} {
		var entries []*raftpb.Entry
		for _, index := range indexes {
			entries = append(entries, newEntry(index, 1, nil))
		}
		if err := s.Append(newHardState(hardState{Term: 9}), entries); err == nil {
			t.Fatalf("Append accepted indexes %v", indexes)
		}
	}
	expected.entries = []*raftpb.Entry{newEntry(2, 2, []byte("new"))}
	requireNoError(t, s.Append(nil, []*raftpb.Entry{newEntry(2, 1, nil), newEntry(3, 1, nil), expected.entries[0]}))
	if actual, err := readModel(s); err != nil || !actual.isEqual(expected) {
		t.Fatalf("store has %v with error %v, expected %v", actual, err, expected)
	}
}

func TestReadBounds(t *testing.T) {
	s, _ := createStore(t, newOptions(vfs.NewMem(), vfs.NewMem()))
	for range 40 {
		requireNoError(t, appendText(s, strings.Repeat("x", 1000)))
	}
	requireNoError(t, commitCheckpoint(s, 5))
	for maxBytes, expectedCount := range map[uint64]int{0: 1, 2500: 2, 1 << 20: 36} {
		if entries, err := s.Entries(6, 42, maxBytes); err != nil || len(entries) != expectedCount {
			t.Fatalf("maxBytes %d: %d entries and error %v, expected %d", maxBytes, len(entries), err, expectedCount)
		}
	}
	if size := s.LogBytes(); size < 36_000 || size > 42_000 {
		t.Fatalf("LogBytes is %d for 36 entries of 1000 bytes", size)
	}
	_, err := s.Entries(5, 7, 0)
	requireError(t, err, raft.ErrCompacted)
	_, err = s.Entries(6, 43, 0)
	requireError(t, err, raft.ErrUnavailable)
	_, err = s.Term(4)
	requireError(t, err, raft.ErrCompacted)
	_, err = s.Term(42)
	requireError(t, err, raft.ErrUnavailable)
}

func TestCommitCheckpointRefusals(t *testing.T) {
	s, _ := createStore(t, newOptions(vfs.NewMem(), vfs.NewMem()))
	requireNoError(t, appendText(s, "value"))
	for _, info := range []CheckpointInfo{newInfo(3, 1), newInfo(2, 2)} {
		if useCheckpoint(s, info, nil, func(w *CheckpointWriter) error { return s.CommitCheckpoint(w, 0) }) == nil {
			t.Fatalf("checkpoint %v is not in the log, but was accepted", info.Metadata)
		}
	}
	unfinished, err := s.NewCheckpoint(newInfo(2, 1))
	requireNoError(t, err)
	if s.CommitCheckpoint(unfinished, 0) == nil || s.Install(Installation{Checkpoint: unfinished}) == nil {
		t.Fatal("an unfinished checkpoint was accepted")
	}
	requireNoError(t, commitCheckpoint(s, 2))
	requireError(t, commitCheckpoint(s, 1), ErrStaleCheckpoint)
	requireNoError(t, useCheckpoint(s, newInfo(2, 1), nil, func(w *CheckpointWriter) error {
		return s.Install(Installation{Checkpoint: w})
	}))
	requireNoError(t, unfinished.Finish())
	requireError(t, s.CommitCheckpoint(unfinished, 0), ErrStaleCheckpoint)
}

func TestAbortDeletesCheckpointFiles(t *testing.T) {
	options := newOptions(vfs.NewMem(), vfs.NewMem())
	s, _ := createStore(t, options)
	expectedNames := listFiles(t, options)
	w, err := s.NewCheckpoint(newInfo(1, 1))
	requireNoError(t, err)
	requireNoError(t, w.Add(make([]byte, syncStepBytes)))
	w.Abort()
	if names := listFiles(t, options); !slices.Equal(names, expectedNames) {
		t.Fatalf("files are %q, expected %q", names, expectedNames)
	}
}

func TestFileCountStaysFlat(t *testing.T) {
	options := newOptions(vfs.NewMem(), vfs.NewMem())
	s, _ := createStore(t, options)
	for range 50 {
		for range 8 {
			requireNoError(t, appendText(s, strings.Repeat("x", 1000)))
			requireNoError(t, s.PrepareSegment())
		}
		requireNoError(t, commitCheckpoint(s, s.LastIndex()))
	}
	if names := listFiles(t, options); len(names) > 8 || s.NeedsSegment() {
		t.Fatalf("files are %q, and NeedsSegment is %v", names, s.NeedsSegment())
	}
}

func TestSpareIsFilledAtThePaceOfTheLog(t *testing.T) {
	options := newOptions(vfs.NewMem(), vfs.NewMem())
	options.SegmentBytes = 16 * syncStepBytes
	s, _ := createStore(t, options)
	for s.log.tail.Bytes < options.SegmentBytes || s.measureTailProgress() < 0.5 {
		requireNoError(t, appendText(s, strings.Repeat("x", 8000)))
		requireNoError(t, s.PrepareSegment())
		if limitBytes := 4*s.log.tailOffset + syncStepBytes; s.pool.filledBytes > limitBytes {
			t.Fatalf("filledBytes is %d at tailOffset %d, expected at most %d", s.pool.filledBytes, s.log.tailOffset, limitBytes)
		}
	}
	if len(s.pool.spares) != 1 || s.pool.spares[0].size != options.SegmentBytes {
		t.Fatalf("spares are %v when the tail is half full, expected one of %d bytes", s.pool.spares, options.SegmentBytes)
	}
	file, err := s.directory.openExpected(s.pool.spares[0].name, options.SegmentBytes)
	requireNoError(t, err)
	requireNoError(t, file.Close())
}

func TestConcurrentAppendsReadsAndCheckpoints(t *testing.T) {
	options := newOptions(vfs.NewMem(), vfs.NewMem())
	s, _ := createStore(t, options)
	generateText := func(index uint64) string { return strings.Repeat(fmt.Sprint(index, " "), 400) }
	checkEntries := func() error {
		entries, err := s.Entries(s.FirstIndex(), s.LastIndex()+1, 50_000)
		for _, entry := range entries {
			if !bytes.Equal(entry.GetData(), []byte(generateText(entry.GetIndex()))) {
				return fmt.Errorf("entry %d has wrong data", entry.GetIndex())
			}
		}
		if errors.Is(err, raft.ErrCompacted) {
			return nil
		}
		return err
	}
	readCheckpoint := func() error {
		reader, err := s.OpenCheckpoint()
		if err != nil {
			return err
		}
		_, err = readRecords(reader.Next)
		return errors.Join(err, reader.Close())
	}
	var group errgroup.Group
	var isDone atomic.Bool
	for _, task := range []func() error{
		checkEntries, readCheckpoint, s.PrepareSegment, func() error { return commitCheckpoint(s, s.LastIndex()) },
	} {
		group.Go(func() (err error) {
			for err == nil && !isDone.Load() {
				err = task()
			}
			return err
		})
	}
	var err error
	for index := uint64(2); index < 2000 && err == nil; index++ {
		err = appendText(s, generateText(index))
	}
	isDone.Store(true)
	requireNoError(t, errors.Join(err, group.Wait()))
	expected, err := readModel(s)
	requireNoError(t, errors.Join(err, s.Close()))
	requireRecovery(t, options, "restart", expected)
}

func TestSmallSpareDoesNotBlockReuse(t *testing.T) {
	small, large := spareFile{"small", initialSegmentBytes}, spareFile{"large", defaultSegmentBytes}
	pool := segmentPool{maxBytes: defaultSegmentBytes, spares: []spareFile{small, large}}
	if taken := pool.takeFile(1 << 20); taken != large || len(pool.spares) != 1 || pool.spares[0] != small {
		t.Errorf("took %v and kept %v, expected %v and %v", taken, pool.spares, large, small)
	}
}
