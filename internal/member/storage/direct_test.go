package storage

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sys/unix"
)

// requireRecoveryOfCopy opens a copy of the open store of options, as a process would after a crash.
func requireRecoveryOfCopy(t *testing.T, options Options, description string, candidates ...model) {
	t.Helper()
	copied := newDiskOptions(t)
	requireNoError(t, os.CopyFS(copied.Directory, os.DirFS(filepath.Clean(options.Directory))))
	requireNoError(t, os.CopyFS(copied.WitnessDirectory, os.DirFS(options.WitnessDirectory)))
	requireRecovery(t, copied, description, candidates...)
}

// Each direct write is torn, garbled and completed in turn. Half of them then count as not started, so that Finish repeats them.
func TestCrashDuringDirectAppend(t *testing.T) {
	options := newDiskOptions(t)
	options.SegmentBytes = 8 * initialSegmentBytes
	s, m := createStore(t, options)
	defer s.Close()
	requireNoError(t, s.SetIdentity(m.identity))
	if !s.log.direct.isOpen {
		t.Skip("the temporary directory has no direct I/O")
	}
	generator, directCount, scratch := newWorkload(1), 0, allocatePages(maxDirectBytes)
	const stepCount = 40
	for stepIndex := range stepCount {
		if stepIndex == stepCount/2 {
			s.ExcludeEarlierReleases(formatVersion)
		}
		if stepIndex%4 == 3 {
			other := generator.generateStep(m)
			requireNoError(t, other.run(s))
			m = other.after
		}
		after := generator.generateAppend(m, m.getLastIndex()+1).after
		pending := PendingAppend{Store: s, HardState: newHardState(after.hardState), Entries: after.entries[len(m.entries):]}
		write, isDirect := pending.PrepareWrite()
		crashAfter := func(name string, data []byte, candidates ...model) {
			_, err := unix.Pwrite(write.Descriptor, data, write.Offset)
			requireNoError(t, err)
			requireRecoveryOfCopy(t, options, fmt.Sprintf("step %d, %s write", stepIndex, name), candidates...)
		}
		if isDirect {
			directCount++
			torn := scratch[:copy(scratch, write.Data)]
			for sector := range slices.Chunk(torn, 512) {
				if generator.random.IntN(2) == 0 {
					clear(sector)
				}
			}
			crashAfter("torn", torn, m, after)
			_, _ = rand.NewChaCha8([32]byte{byte(stepIndex)}).Read(torn[:pageBytes])
			crashAfter("garbled", torn, m)
		}
		isDurable := isDirect && stepIndex%2 == 0
		if isDurable {
			crashAfter("complete", write.Data, after)
		}
		requireNoError(t, pending.Finish(isDurable))
		m = after
		requireRecoveryOfCopy(t, options, fmt.Sprint("after step ", stepIndex), m)
		// These reads fill the page cache, which later direct writes must not leave stale.
		if actual, err := readModel(s); err != nil || !actual.isEqual(m) {
			t.Fatalf("step %d: read %v with error %v, expected %v", stepIndex, actual, err, m)
		}
	}
	if directCount < stepCount/2 || directCount == stepCount {
		t.Errorf("%d of %d appends were direct, expected all but those that rotate or upgrade", directCount, stepCount)
	}
}

// countingFile counts the writes through the page cache.
type countingFile struct {
	vfs.File
	writeCount int
}

func (f *countingFile) WriteAt(content []byte, offset int64) (int, error) {
	f.writeCount++
	return f.File.WriteAt(content, offset)
}

// openDirectStore returns a store whose log has a direct descriptor.
func openDirectStore(t *testing.T) (Options, *Store, model) {
	t.Helper()
	options := newDiskOptions(t)
	options.SegmentBytes = 16 * maxDirectBytes
	s, m := createStore(t, options)
	t.Cleanup(func() { _ = s.Close() })
	requireNoError(t, s.SetIdentity(m.identity))
	if !s.log.direct.isOpen {
		t.Skip("the temporary directory has no direct I/O")
	}
	return options, s, m
}

// The kernel may write back more than the pages of a buffered write, and so rewrite acknowledged frames.
func TestNoFramePassesThroughPageCache(t *testing.T) {
	options, s, m := openDirectStore(t)
	random := rand.NewChaCha8([32]byte{})
	for _, byteCount := range []int{0, 1, 4 * maxDirectBytes, maxDirectBytes, maxDirectBytes + 1, 20 * maxDirectBytes, 1, 1} {
		file := &countingFile{File: s.log.file}
		s.log.file = file
		m.hardState.Term++
		requireNoError(t, s.Append(newHardState(m.hardState), nil))
		entry := newEntry(m.getLastIndex()+1, m.hardState.Term, make([]byte, byteCount))
		_, _ = random.Read(entry.Data)
		m.entries = append(m.entries, entry)
		requireNoError(t, s.Append(nil, []*raftpb.Entry{entry}))
		if file.writeCount != 0 {
			t.Fatalf("a vote, a seal or an entry of %d bytes passed through the page cache", byteCount)
		}
		requireRecoveryOfCopy(t, options, fmt.Sprint("after entry ", entry.GetIndex()), m)
		if actual, err := readModel(s); err != nil || !actual.isEqual(m) {
			t.Fatalf("entry %d: the log reads back differently, with error %v", entry.GetIndex(), err)
		}
	}
}

func TestErrorOfBlockingDirectWriteFailsStore(t *testing.T) {
	options, s, m := openDirectStore(t)
	full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	requireNoError(t, err)
	defer full.Close()
	requireNoError(t, unix.Dup3(int(full.Fd()), s.log.direct.descriptor, unix.O_CLOEXEC))
	err = s.Append(nil, []*raftpb.Entry{newEntry(m.getLastIndex()+1, m.hardState.Term, []byte("value"))})
	if !errors.Is(err, unix.ENOSPC) || s.GetFailure() == nil {
		t.Errorf("Append returned %v, and the store's failure is %v; expected ENOSPC", err, s.GetFailure())
	}
	requireRecoveryOfCopy(t, options, "after the error", m)
}

func TestErrorOfPreparedWriteFailsStoreUnlessItRefusesAlignment(t *testing.T) {
	for _, errno := range []unix.Errno{unix.EIO, unix.EINVAL} {
		options, s, m := openDirectStore(t)
		entry := newEntry(m.getLastIndex()+1, m.hardState.Term, []byte("value"))
		pending := PendingAppend{Store: s, Entries: []*raftpb.Entry{entry}}
		write, isDirect := pending.PrepareWrite()
		if !isDirect {
			t.Fatal("PrepareWrite returned no direct write")
		}
		*write.Error = errno
		if err := pending.Finish(false); errno == unix.EIO && (!errors.Is(err, errno) || s.GetFailure() == nil) {
			t.Errorf("Finish returned %v, and the store's failure is %v; expected %v", err, s.GetFailure(), errno)
		} else if errno == unix.EINVAL {
			requireNoError(t, err)
			m.entries = append(m.entries, entry)
			if s.log.direct.isOpen || !errors.Is(s.GetDirectError(), errno) {
				t.Errorf("direct.isOpen is %t with error %v, expected the end of direct I/O", s.log.direct.isOpen, s.GetDirectError())
			}
		}
		requireRecoveryOfCopy(t, options, errno.Error(), m)
	}
}
