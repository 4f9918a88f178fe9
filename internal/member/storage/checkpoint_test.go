package storage

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// commitParts commits a checkpoint at index 1 whose records are the words of texts.
func commitParts(s *Store, texts string) error {
	return useCheckpoint(s, newInfo(1, 1), bytes.Fields([]byte(texts)), func(w *CheckpointWriter) error {
		return s.CommitCheckpoint(w, 1)
	})
}

func requireCheckpoint(t *testing.T, s *Store, options Options, expectedTexts string, expectedNumbers ...uint64) {
	t.Helper()
	actual, err := readModel(s)
	requireNoError(t, err)
	if texts := string(bytes.Join(actual.records, []byte(" "))); texts != expectedTexts {
		t.Fatalf("records are %q, expected %q", texts, expectedTexts)
	}
	var expectedNames []string
	for _, number := range expectedNumbers {
		expectedNames = append(expectedNames, formatFileName(checkpointPrefix, number))
	}
	names := slices.DeleteFunc(listFiles(t, options), func(name string) bool { return !strings.HasPrefix(name, checkpointPrefix) })
	if !slices.Equal(names, expectedNames) {
		t.Fatalf("files are %q, expected %q", names, expectedNames)
	}
}

func TestCheckpointWritesOnlyNewParts(t *testing.T) {
	options := newOptions(vfs.NewMem(), vfs.NewMem())
	s, _ := createStore(t, options)
	requireNoError(t, commitParts(s, "head a b c"))
	requireCheckpoint(t, s, options, "head a b c", 2, 3, 4, 5)
	requireNoError(t, s.Close())

	s, err := Open(options)
	requireNoError(t, err)
	requireNoError(t, commitParts(s, "head a d c"))
	requireCheckpoint(t, s, options, "head a d c", 3, 5, 6, 7)
	if partBytes := s.ListPartBytes(); partBytes[sha256.Sum256([]byte("a"))] == 0 || partBytes[sha256.Sum256([]byte("b"))]+partBytes[PartID{}] != 0 {
		t.Fatal("ListPartBytes does not match the checkpoint's parts")
	}
}

func TestAbortKeepsSharedParts(t *testing.T) {
	options := newOptions(vfs.NewMem(), vfs.NewMem())
	s, _ := createStore(t, options)
	requireNoError(t, commitParts(s, "head a"))
	requireNoError(t, useCheckpoint(s, newInfo(1, 1), bytes.Fields([]byte("head a b")), func(*CheckpointWriter) error { return nil }))
	requireCheckpoint(t, s, options, "head a", 2, 3)
}

func TestCheckpointWithReleasedPartIsStale(t *testing.T) {
	options := newOptions(vfs.NewMem(), vfs.NewMem())
	s, _ := createStore(t, options)
	requireNoError(t, commitParts(s, "head a"))
	requireNoError(t, useCheckpoint(s, newInfo(1, 1), bytes.Fields([]byte("head a")), func(w *CheckpointWriter) error {
		requireNoError(t, commitParts(s, "head b"))
		requireError(t, s.CommitCheckpoint(w, 1), ErrStaleCheckpoint)
		requireError(t, s.Install(Installation{Checkpoint: w}), ErrStaleCheckpoint)
		return nil
	}))
	requireCheckpoint(t, s, options, "head b", 5, 6)
}

func TestReaderDefersRemovalOfParts(t *testing.T) {
	options := newOptions(vfs.NewMem(), vfs.NewMem())
	s, _ := createStore(t, options)
	requireNoError(t, commitParts(s, "head a"))
	reader, err := s.OpenCheckpoint()
	requireNoError(t, err)
	requireNoError(t, commitParts(s, "head b"))
	if records, err := readRecords(reader.Next); err != nil || string(bytes.Join(records, nil)) != "heada" {
		t.Fatalf("the reader got records %q and error %v, expected those of the replaced checkpoint", records, err)
	}
	requireNoError(t, reader.Close())
	requireNoError(t, commitParts(s, "head b"))
	requireCheckpoint(t, s, options, "head b", 5, 6)
}

// removalObserver calls onRemove before it removes a checkpoint file.
type removalObserver struct {
	vfs.FS
	onRemove func()
}

func (r *removalObserver) RemoveAll(path string) error {
	if r.onRemove != nil && strings.HasPrefix(r.PathBase(path), checkpointPrefix) {
		r.onRemove()
	}
	return r.FS.RemoveAll(path)
}

func TestRiseOfFormatAwaitsNoRemovalOfCheckpoint(t *testing.T) {
	observer := &removalObserver{FS: vfs.NewMem()}
	options := newOptions(observer, vfs.NewMem())
	s, _ := createStore(t, options)
	observer.onRemove = func() {
		if !s.manifestMutex.TryLock() {
			t.Fatal("manifestMutex is held, so the next append would block")
		}
		s.manifestMutex.Unlock()
		s.ExcludeEarlierReleases(IntegrityVersion)
		requireNoError(t, appendText(s, "during the removal"))
	}
	requireNoError(t, commitParts(s, "head a"))
	if m, err := s.directory.readManifest(); err != nil || m.Version != IntegrityVersion {
		t.Errorf("the manifest is %+v with error %v, expected version %d", m, err, IntegrityVersion)
	}
	requireCheckpoint(t, s, options, "head a", 2, 3)
}

func TestFindTailStartKeepsRequestedBytes(t *testing.T) {
	s, _ := createStore(t, newOptions(vfs.NewMem(), vfs.NewMem()))
	for range 100 {
		requireNoError(t, appendText(s, strings.Repeat("x", 1000)))
	}
	if count := s.LastIndex() - s.FindTailStart(40_000); count < 35 || count > 56 {
		t.Fatalf("a tail of 40,000 bytes has %d entries of 1,000 bytes", count)
	}
	if index := s.FindTailStart(1 << 20); index != s.FirstIndex()-1 {
		t.Fatalf("a tail longer than the log starts after index %d, expected %d", index, s.FirstIndex()-1)
	}
}
